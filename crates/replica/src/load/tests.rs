use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tidemark_bucket::Env;
use tokio::sync::oneshot::Receiver;
use tokio::time::Instant;

use super::queues::{Entry, Queues};
use super::{Background, CpuLoad, Work};

/// A thread that takes 1 ms for each turn, and serves its queues as `run_rounds` does.
struct Model {
    queues: Queues,
    now: Instant,
    round_began: Instant,
    /// The requests that arrive in a second, by [`Work`].
    rates: [u32; 3],
    owed: [f64; 3],
    /// The turns that have been given, and whose time has not passed yet.
    turns: u32,
    waiting: Vec<(Work, Receiver<()>)>,
    /// Each asks for its next turn as soon as it has had one.
    background: Vec<(Background, Receiver<()>)>,
    seen: Seen,
}

#[derive(Debug, Default)]
struct Seen {
    served: [u32; 3],
    refused: [u32; 3],
    background_turns: [u32; 2],
    had_pressure: bool,
}

impl Model {
    fn new(rates: [u32; 3]) -> Self {
        let (queues, now) = (Queues::new(1), Instant::now());
        let (owed, waiting, background, seen) = Default::default();
        Self { queues, now, round_began: now, rates, owed, turns: 0, waiting, background, seen }
    }

    /// Lets `ms` go by with no new round, and takes in the requests that arrive meanwhile.
    fn pass(&mut self, ms: u32) {
        self.now += Duration::from_millis(ms.into());
        for work in Work::ALL.into_iter().rev() {
            let owed = &mut self.owed[work as usize];
            *owed += f64::from(self.rates[work as usize] * ms) / 1000.0;
            while *owed >= 1.0 {
                *owed -= 1.0;
                match self.queues.enter(work) {
                    Entry::Begin => {
                        self.seen.served[work as usize] += 1;
                        self.turns += 1;
                    }
                    Entry::Wait(turn) => self.waiting.push((work, turn)),
                    Entry::Refuse => self.seen.refused[work as usize] += 1,
                }
            }
        }
    }

    /// Runs for `ms`, and returns what has happened since the last run.
    fn run(&mut self, ms: u64) -> Seen {
        let end = self.now + Duration::from_millis(ms);
        while self.now < end {
            self.queues.start_round(self.round_began, self.now);
            self.round_began = self.now;
            self.seen.had_pressure |= self.queues.is_under_pressure(self.now);
            for (work, _) in self.waiting.extract_if(.., |(_, turn)| turn.try_recv().is_ok()) {
                self.seen.served[work as usize] += 1;
                self.turns += 1;
            }
            for (kind, turn) in &mut self.background {
                if turn.try_recv().is_ok() {
                    *turn = self.queues.enter_background(*kind);
                    self.seen.background_turns[*kind as usize] += 1;
                    self.turns += 1;
                }
            }
            if self.turns == 0 {
                self.pass(1);
            }
            while let turns @ 1.. = std::mem::take(&mut self.turns) {
                self.pass(turns);
            }
        }
        std::mem::take(&mut self.seen)
    }
}

#[test]
fn stalls_of_a_replica_that_has_room_refuse_nothing() {
    let mut model = Model::new([30, 50, 20]);
    for (stall, running) in [[(200, 50); 40].as_slice(), &[(5000, 2000); 2]].concat() {
        model.pass(stall);
        assert_eq!(model.run(running).refused, [0; 3]);
    }
}

#[test]
fn a_busy_machine_and_a_long_freeze_refuse_nothing() {
    let mut model = Model::new([30, 50, 20]);
    for stall in [3, 45, 80, 25, 400, 30, 60, 9].repeat(20) {
        model.pass(stall);
        assert_eq!(model.run(100).refused, [0; 3]);
    }
    // Clients stop sending to a frozen replica, here after 5 s.
    model.pass(5000);
    model.now += Duration::from_secs(55);
    assert_eq!(model.run(5000).refused, [0; 3]);
}

#[test]
fn a_short_stall_does_not_ask_for_longer_gaps() {
    let mut model = Model::new([100, 150, 50]);
    for _ in 0..10 {
        model.pass(300);
        assert!(!model.run(1000).had_pressure);
    }
}

#[test]
fn a_burst_is_queued_and_not_refused() {
    let mut model = Model::new([1000, 1000, 1000]);
    let burst = model.run(200);
    model.rates = [30, 50, 20];
    assert_eq!((burst.refused, model.run(3000).refused), ([0; 3], [0; 3]));
}

#[test]
fn lasting_overload_refuses_the_lowest_priority_first_and_relief_ends_that() {
    for (rates, is_refused) in [
        ([300, 400, 600], [false, false, true]),
        ([500, 900, 100], [false, true, true]),
        ([1500, 200, 200], [true, true, true]),
    ] {
        let mut model = Model::new(rates);
        let seen = model.run(20_000);
        assert_eq!(seen.refused.map(|count| count > 0), is_refused, "{seen:?}");
        assert!(seen.had_pressure && seen.served.iter().sum::<u32>() > 19_000, "{seen:?}");

        model.rates = [100; 3];
        model.run(1500);
        assert_eq!(model.run(1500).refused, [0; 3]);
        let seen = model.run(5000);
        assert!(seen.refused == [0; 3] && !seen.had_pressure, "{seen:?}");
    }
}

#[test]
fn background_work_slows_down_and_costs_no_request() {
    let mut model = Model::new([300, 300, 100]);
    for kind in [Background::Watch, Background::Anonymous] {
        model.background.extend((0..1500).map(|_| (kind, model.queues.enter_background(kind))));
    }
    let seen = model.run(10_000);
    assert!(seen.refused == [0; 3] && !seen.had_pressure, "{seen:?}");
    assert!(seen.background_turns.iter().all(|&turns| turns > 1000), "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn other_tasks_do_not_wait_behind_a_flood_of_requests() {
    let (load, served) = (Arc::new(CpuLoad::new()), Arc::new(AtomicUsize::new(0)));
    let (env, rounds) = (Env::system(0), load.clone());
    let _rounds = env.spawn(async move { rounds.run_rounds().await });
    let request = |_| {
        let (load, served) = (load.clone(), served.clone());
        env.spawn(async move {
            load.admit(Work::Write, Instant::now() + Duration::from_secs(5)).await.unwrap();
            served.fetch_add(1, Ordering::Relaxed);
        })
    };
    let requests: Vec<_> = (0..1000).map(request).collect();
    let count = served.clone();
    let pull = async move { count.load(Ordering::Relaxed) };
    assert!(env.spawn(pull).await < 200);
    futures::future::join_all(requests).await;
}
