//! Load shedding by queue delay, as in CoDel, with one queue for each priority.
//!
//! Requests begin in *rounds*, each of which has a fixed number of *turns* and a time slice. Between
//! two rounds the thread polls its sockets and runs every task that is ready. Pulling and pushing need
//! no turn, so they wait for one round at most.
//!
//! A backlog of requests builds up here, where it can be ordered and measured, and not in the
//! runtime. So a read that has waited for a tide queues again for another turn.
//!
//! The only signal is how long the oldest request has been in the queue. That grows only while this
//! replica has more requests than it can serve, which is also the only time when a refusal helps. A
//! replica that is merely stalled empties its queues as soon as it runs again.
//!
//! A server's [serving threads](Replica::add_serving_thread) each have queues and rounds of their own,
//! since a request waits only for the thread of its connection.
//!
//! `queues` has the rules, without I/O. Within one priority, `fair_queue` lets readers take turns.

mod fair_queue;
mod queues;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_crdt::RowKey;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

pub use self::fair_queue::Requester;
use self::queues::{Entry, Queues};
use crate::shared::Shared;
use crate::status::TICK_INTERVAL;
use crate::{Error, Replica};

/// A queue that is this long is more than a burst that a few rounds serve.
const MIN_SHORTAGE_DELAY: Duration = Duration::from_millis(20);

/// A kind of request, from the highest priority to the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestKind {
    /// A write, with all the rows that it must read.
    Write,
    /// A read of rows that are cached.
    Read,
    /// The parsing of a large write, which is most of its cost.
    LargeWrite,
    /// Any other read, a scan, a digest, or the start of a watch.
    ColdRead,
}

/// Low-priority work. It is delayed but never refused, and its delay does not count as overload.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Background {
    /// One step of a watch.
    Watch,
    /// Anything for a client that has shown no valid token.
    Anonymous,
    /// The load of an index or a filter that no read waits for.
    Prefetch,
    /// A condition's comparison of two large values.
    Comparison,
}

impl RequestKind {
    const ALL: [Self; 4] = [Self::Write, Self::Read, Self::LargeWrite, Self::ColdRead];

    fn count_refusals(self, refusals: u64) {
        let kind = ["write", "read", "large_write", "cold_read"][self as usize];
        metrics::counter!("tidemark_shed_requests_total", "work" => kind).increment(refusals);
    }
}

impl Replica {
    /// Waits until a request of `kind` may begin, or refuses it if the CPU is overloaded.
    ///
    /// A server should call this before each call that a client asks for.
    pub async fn admit(
        &self,
        kind: RequestKind,
        from: Requester,
        deadline: Instant,
    ) -> Result<(), Error> {
        self.shared.cpu.admit_from(kind, from, deadline).await
    }

    /// Declares that the calling thread has a single-threaded runtime of its own, on which it serves
    /// this replica and no other. The result must be run there. It admits the thread's requests, and
    /// lets the replica notice if only this thread is paused.
    pub fn add_serving_thread(&self) -> impl Future<Output = ()> + use<> {
        let (shared, rounds) = (self.shared.clone(), self.shared.cpu.add_thread());
        drop(shared.lock());
        let run_ticks = async move {
            loop {
                sleep(TICK_INTERVAL).await;
                drop(shared.lock());
            }
        };
        async move {
            tokio::join!(rounds.run(), run_ticks);
        }
    }

    /// Waits until the server may do a little work for a client that has shown no valid token.
    pub async fn admit_anonymous(&self) {
        self.shared.cpu.background_turn(Background::Anonymous).await;
    }

    /// Whether this thread's requests are waiting for the CPU, and not only for the next round.
    pub fn is_short_of_cpu(&self) -> bool {
        self.shared.cpu.own_rounds().queues.lock().delay() >= MIN_SHORTAGE_DELAY
    }

    /// The kind of request that a read of `keys` would be now.
    pub fn read_kind(&self, keys: &[RowKey]) -> RequestKind {
        let state = self.shared.lock();
        if keys.iter().all(|key| state.row_cache().contains(key)) {
            RequestKind::Read
        } else {
            RequestKind::ColdRead
        }
    }
}

/// The task that serves the replica's queues.
pub(crate) async fn run_rounds(shared: Arc<Shared>) {
    shared.cpu.main.run().await;
}

thread_local! {
    /// On a serving thread, its number and its queues.
    static SERVING: OnceCell<(usize, Arc<Rounds>)> = const { OnceCell::new() };
}

/// The number of the calling thread among the serving threads, from 1. Every other thread has 0.
pub(crate) fn serving_thread() -> usize {
    SERVING.with(|it| it.get().map_or(0, |(number, _)| *number))
}

/// The queues of one replica. [`run_rounds`] must be running.
pub(crate) struct CpuLoad {
    /// For the runtime on which the replica was started.
    main: Arc<Rounds>,
    serving: Mutex<Vec<Arc<Rounds>>>,
}

/// The queues of one runtime.
struct Rounds {
    queues: Mutex<Queues>,
    has_waiters: Notify,
}

impl CpuLoad {
    pub fn new() -> Self {
        // An alert on a counter's rate misses the first refusals unless it has seen a zero.
        RequestKind::ALL.iter().for_each(|kind| kind.count_refusals(0));
        let runtime = tokio::runtime::Handle::try_current();
        let threads = runtime.map_or(1, |it| it.metrics().num_workers());
        Self { main: Rounds::new(threads), serving: Mutex::default() }
    }

    fn add_thread(&self) -> Arc<Rounds> {
        let (rounds, mut serving) = (Rounds::new(1), self.serving.lock());
        serving.push(rounds.clone());
        let is_new = SERVING.with(|it| it.set((serving.len(), rounds.clone())).is_ok());
        assert!(is_new, "a thread serves one replica");
        rounds
    }

    fn own_rounds(&self) -> Arc<Rounds> {
        SERVING.with(|it| it.get().map_or(&self.main, |(_, rounds)| rounds).clone())
    }

    /// The highest value that `measure` gives for the queues of any runtime.
    fn worst<T: Ord>(&self, measure: impl Fn(&Queues) -> T) -> T {
        let measure = |rounds: &Arc<Rounds>| measure(&rounds.queues.lock());
        self.serving.lock().iter().map(measure).fold(measure(&self.main), T::max)
    }

    /// Whether the replica should signal backpressure, which lengthens the push and tide gaps.
    pub fn is_under_pressure(&self) -> bool {
        self.worst(|queues| queues.is_under_pressure(Instant::now()))
    }

    /// Whether requests have waited for the CPU lately, so that none is left for making writes show sooner.
    pub fn is_busy(&self) -> bool {
        self.worst(|queues| queues.is_busy(Instant::now()))
    }

    /// How long the oldest request has been waiting for its turn.
    pub fn delay(&self) -> Duration {
        self.worst(Queues::delay)
    }

    pub async fn admit(&self, kind: RequestKind, deadline: Instant) -> Result<(), Error> {
        self.admit_from(kind, Requester::default(), deadline).await
    }

    async fn admit_from(
        &self,
        kind: RequestKind,
        from: Requester,
        deadline: Instant,
    ) -> Result<(), Error> {
        let rounds = self.own_rounds();
        let (arrived, mut entry) = {
            let mut queues = rounds.queues.lock();
            (queues.clock(), queues.enter(kind, from))
        };
        while let Entry::Wait(turn) = entry {
            rounds.has_waiters.notify_one();
            // Boxed, so that a request which does not wait does not carry the state of a timer.
            let turn = Box::pin(timeout_at(deadline, turn)).await.map_err(|_| Error::Timeout)?;
            turn.inspect_err(|_| kind.count_refusals(1)).map_err(|_| Error::Overloaded)?;
            entry = rounds.queues.lock().use_turn(kind, arrived, Instant::now());
        }
        Ok(())
    }

    /// Waits until one step of background work may begin.
    pub async fn background_turn(&self, kind: Background) {
        let rounds = self.own_rounds();
        let turn = rounds.queues.lock().enter_background(kind);
        rounds.has_waiters.notify_one();
        turn.await.ok();
    }
}

impl Rounds {
    fn new(threads: usize) -> Arc<Self> {
        Arc::new(Self { queues: Mutex::new(Queues::new(threads)), has_waiters: Notify::new() })
    }

    /// Starts one round after another, for as long as anything waits.
    async fn run(&self) {
        loop {
            self.has_waiters.notified().await;
            while self.queues.lock().has_waiters() {
                let began = Instant::now();
                // The runtime polls its sockets and timers, and runs all other tasks that are
                // ready.
                tokio::task::yield_now().await;
                let steps = self.queues.lock().steps_owed();
                for _ in 0..steps {
                    tokio::task::yield_now().await;
                }
                self.queues.lock().start_round(began, Instant::now());
            }
        }
    }
}
