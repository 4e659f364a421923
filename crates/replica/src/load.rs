//! Slowing down in an orderly way when the CPU is short.
//!
//! The signal is *scheduling delay*: how long a task that is ready waits before it runs. It rises
//! whether the cause is this replica's own requests or other processes on the machine. As it stays
//! high, three things happen in turn:
//!
//! 1. Requests queue in [`Replica::admit`], so that pulling and pushing do not wait behind them.
//! 2. The replica reports *pressure* in its segments. When enough replicas do, the gatherer
//!    stretches the gaps between tides and between pushes, which saves CPU and refuses nothing.
//! 3. A share of the requests is refused: first cold reads and scans, then warm reads, then writes.
//!
//! A delay that comes and goes, as on any busy machine, causes only the first.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use crate::{Error, Replica};

/// Each thread lets this many requests begin before it runs everything else that is ready.
const REQUESTS_PER_TURN: u32 = 16;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A probe is late if it was delayed by this much.
const LATE: Duration = Duration::from_millis(20);
/// There is pressure while this many of the last eight probes were late.
const LATE_FOR_PRESSURE: u32 = 6;
/// Pressure ends when no more than this many of them were.
const LATE_FOR_RELIEF: u32 = 2;
/// Nothing is refused until pressure has lasted this long, so that longer gaps can help first.
const SHED_AFTER: Duration = Duration::from_secs(2);
/// Three probes in a row that are this late start pressure and refusals without those waits, since
/// the backlog would by then take a long time to clear.
const SEVERE: Duration = Duration::from_millis(300);
/// Some writes are always taken, since the replica's reports of pressure travel with them.
const MAX_WRITES_SHED: f64 = 0.9;

/// A kind of request. When the CPU is short, they are refused in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A scan, a digest, or a read of rows that must be fetched.
    ColdRead,
    /// A read of rows by their keys.
    Read,
    /// A write.
    Write,
}

impl Work {
    /// The delays in ms at which the first of these requests is refused, and the last.
    fn shed_range(self) -> (f64, f64) {
        match self {
            Self::ColdRead => (80.0, 140.0),
            Self::Read => (140.0, 300.0),
            Self::Write => (400.0, 1000.0),
        }
    }

    /// Counts a refusal unless the request `is_admitted`, and passes that on.
    fn count_unless(self, is_admitted: bool) -> bool {
        if !is_admitted {
            self.count_refusals(1);
        }
        is_admitted
    }

    fn count_refusals(self, refusals: u64) {
        let work = ["cold_read", "read", "write"][self as usize];
        metrics::counter!("tidemark_shed_requests_total", "work" => work).increment(refusals);
    }
}

impl Replica {
    /// Waits until a request for `work` may begin, or refuses it because the CPU is short.
    ///
    /// A server should call this before each call that a client asks for, from a task that is never
    /// left unpolled. A read that turns out to be cold may still be refused later.
    pub async fn admit(&self, work: Work) -> Result<(), Error> {
        let cpu = &self.shared.cpu;
        let is_admitted = cpu.admits(work) && cpu.admits_after(work, cpu.wait_for_turn().await);
        is_admitted.then_some(()).ok_or(Error::Overloaded)
    }
}

pub(crate) struct CpuLoad {
    /// One permit for each thread that serves requests.
    turns: Semaphore,
    requests: AtomicU32,
    delays: Mutex<Delays>,
}

impl CpuLoad {
    pub fn new() -> Arc<Self> {
        // An alert on a counter's rate misses the first refusals unless it has seen a zero.
        [Work::ColdRead, Work::Read, Work::Write].iter().for_each(|work| work.count_refusals(0));
        let runtime = tokio::runtime::Handle::try_current();
        let turns = Semaphore::new(runtime.map_or(1, |it| it.metrics().num_workers()));
        Arc::new(Self { turns, requests: AtomicU32::new(0), delays: Mutex::default() })
    }

    /// Whether the CPU has been short for long enough to ask the fleet to slow down.
    pub fn is_under_pressure(&self) -> bool {
        self.delays.lock().pressure_since.is_some()
    }

    /// The recent scheduling delay.
    pub fn delay(&self) -> Duration {
        self.delays.lock().median()
    }

    /// Decides about a request that has just arrived.
    pub fn admits(&self, work: Work) -> bool {
        let is_admitted = self.delays.lock().admits(work);
        work.count_unless(is_admitted)
    }

    /// Decides again after it has `waited`, so that a backlog from before the refusals began clears.
    fn admits_after(&self, work: Work, waited: Duration) -> bool {
        let mut delays = self.delays.lock();
        delays.last_wait = waited;
        work.count_unless(
            !delays.is_shedding || waited.as_secs_f64() * 1000.0 < work.shed_range().1,
        )
    }

    /// Requests pass one at a time, so those that wait are here and not in the runtime's queue.
    /// Returns how long this one waited.
    async fn wait_for_turn(&self) -> Duration {
        let arrived = Instant::now();
        let _turn = self.turns.acquire().await;
        if self.requests.fetch_add(1, Ordering::Relaxed).is_multiple_of(REQUESTS_PER_TURN) {
            // This also lets the runtime look at its sockets and timers.
            tokio::task::yield_now().await;
        }
        arrived.elapsed()
    }

    /// Keeps measuring the delay: a timer's lateness, plus the latest request's wait for its turn.
    /// A probe that queued with the requests would report least often when the delay is longest.
    pub async fn probe_for_ever(self: Arc<Self>) {
        loop {
            let due = Instant::now() + PROBE_INTERVAL;
            sleep_until(due).await;
            let mut delays = self.delays.lock();
            let delay = due.elapsed() + std::mem::take(&mut delays.last_wait);
            delays.record(delay, Instant::now());
        }
    }
}

/// The latest probes, and what follows from them. No I/O.
#[derive(Default)]
struct Delays {
    latest: [Duration; 3],
    /// How long the latest request since the last probe waited for its turn.
    last_wait: Duration,
    /// One bit for each of the last eight probes, set if it was late.
    late: u8,
    pressure_since: Option<Instant>,
    is_shedding: bool,
    /// For each kind of work, the fraction of a request that is still to be refused.
    owed: [f64; 3],
}

impl Delays {
    fn record(&mut self, delay: Duration, now: Instant) {
        self.latest.rotate_right(1);
        self.latest[0] = delay;
        self.late = self.late << 1 | u8::from(delay >= LATE);
        let is_severe = self.latest.iter().all(|&delay| delay >= SEVERE);
        match self.late.count_ones() {
            _ if is_severe => drop(self.pressure_since.get_or_insert(now)),
            LATE_FOR_PRESSURE.. => drop(self.pressure_since.get_or_insert(now)),
            ..=LATE_FOR_RELIEF => self.pressure_since = None,
            _ => {}
        }
        let must_shed = |since| self.is_shedding || is_severe || now - since >= SHED_AFTER;
        self.is_shedding = self.pressure_since.is_some_and(must_shed);
    }

    fn median(&self) -> Duration {
        let mut sorted = self.latest;
        sorted.sort_unstable();
        sorted[1]
    }

    fn admits(&mut self, work: Work) -> bool {
        if !self.is_shedding {
            return true;
        }
        let ((first, last), delay) = (work.shed_range(), self.median().as_secs_f64() * 1000.0);
        let most = if work == Work::Write { MAX_WRITES_SHED } else { 1.0 };
        let owed = &mut self.owed[work as usize];
        *owed += ((delay - first) / (last - first)).clamp(0.0, most);
        let is_refused = *owed >= 1.0;
        *owed -= f64::from(is_refused);
        !is_refused
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    /// For each probe's delay in ms, how many of 100 cold reads, reads and writes are then refused.
    fn refusals(delays_ms: impl IntoIterator<Item = u64>) -> Vec<[usize; 3]> {
        let (mut delays, mut now) = (Delays::default(), Instant::now());
        let after_probe = |delay| {
            now += PROBE_INTERVAL + delay;
            delays.record(delay, now);
            let refused = |work| (0..100).filter(|_| !delays.admits(work)).count();
            [Work::ColdRead, Work::Read, Work::Write].map(refused)
        };
        delays_ms.into_iter().map(Duration::from_millis).map(after_probe).collect()
    }

    #[test]
    fn a_busy_machine_a_burst_and_a_freeze_cause_no_refusal() {
        let busy = [3, 45, 80, 25, 400, 30, 60, 9].repeat(20);
        let (burst, freeze) = ([vec![0; 8], vec![150; 12]].concat(), vec![0, 0, 60_000, 900, 0]);
        for delays in [busy, burst, freeze] {
            assert!(refusals(delays).iter().all(|refused| *refused == [0; 3]));
        }
    }

    #[test]
    fn sustained_delay_sheds_work_in_order_and_relief_ends_that() {
        let sustained = |delay| *refusals([delay; 30]).last().unwrap();
        assert_eq!(sustained(110), [50, 0, 0]);
        assert_eq!(sustained(220), [100, 50, 0]);
        assert_eq!(sustained(700), [100, 100, 50]);
        assert_eq!(refusals([0, 400, 700, 700]).last(), Some(&[100, 100, 50]));
        assert!(sustained(5000)[2] < 100);
        assert_eq!(refusals([[900; 30].as_slice(), &[1, 1]].concat()).last(), Some(&[0; 3]));
    }

    #[tokio::test(start_paused = true)]
    async fn other_tasks_do_not_wait_behind_a_flood_of_requests() {
        let (load, served) = (CpuLoad::new(), Arc::new(AtomicUsize::new(0)));
        let request = |_| {
            let (load, served) = (load.clone(), served.clone());
            tidemark_bucket::Env::system(0).spawn(async move {
                load.wait_for_turn().await;
                served.fetch_add(1, Ordering::Relaxed);
            })
        };
        let _requests: Vec<_> = (0..1000).map(request).collect();
        let count = served.clone();
        let pull = async move { count.load(Ordering::Relaxed) };
        assert!(tidemark_bucket::Env::system(0).spawn(pull).await < 200);
    }
}
