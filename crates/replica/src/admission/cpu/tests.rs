use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use tidemark_bucket::Env;
use tokio::sync::oneshot::Receiver;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::time::Instant;

use super::queues::{Entry, Queues};
use super::{Background, CpuLoad, RequestKind, Requester};

const KINDS: [RequestKind; 3] = [RequestKind::Write, RequestKind::Read, RequestKind::ColdRead];

fn index(kind: RequestKind) -> usize {
    KINDS.iter().position(|it| *it == kind).unwrap()
}

/// A thread that takes 1 ms for each turn, and serves its queues as `Rounds::run` does.
struct Model {
    queues: Queues,
    now: Instant,
    round_began: Instant,
    /// The requests that arrive in a second, for each of [`KINDS`].
    rates: [u32; 3],
    pending_arrivals: [f64; 3],
    /// The turns that have been given, and whose time has not passed yet.
    turns: u32,
    waiting: Vec<(RequestKind, Instant, Receiver<()>)>,
    /// Each background task asks for its next turn as soon as it has had one.
    background: Vec<(Background, Receiver<()>)>,
    stats: Stats,
}

#[derive(Debug, Default)]
struct Stats {
    served: [u32; 3],
    refused: [u32; 3],
    background_turns: [u32; 2],
    had_pressure: bool,
    /// The longest time from a request's arrival to its turn or its refusal.
    longest_wait: Duration,
}

impl Model {
    fn new(rates: [u32; 3]) -> Self {
        let (queues, now) = (Queues::new(1), Instant::now());
        let (pending_arrivals, waiting, background, stats) = Default::default();
        Self {
            queues,
            now,
            round_began: now,
            rates,
            pending_arrivals,
            turns: 0,
            waiting,
            background,
            stats,
        }
    }

    /// Lets `ms` go by with no new round, and takes in the requests that arrive meanwhile.
    fn pass(&mut self, ms: u32) {
        self.now += Duration::from_millis(ms.into());
        for kind in KINDS.into_iter().rev() {
            let pending_arrivals = &mut self.pending_arrivals[index(kind)];
            *pending_arrivals += f64::from(self.rates[index(kind)] * ms) / 1000.0;
            while *pending_arrivals >= 1.0 {
                *pending_arrivals -= 1.0;
                match self.queues.enter(kind, Requester::default()) {
                    Entry::Begin => {
                        self.stats.served[index(kind)] += 1;
                        self.turns += 1;
                    }
                    Entry::Wait(turn) => self.waiting.push((kind, self.now, turn)),
                }
            }
        }
    }

    /// Runs for `ms`, and returns what has happened since the last run.
    fn run(&mut self, ms: u64) -> Stats {
        let end = self.now + Duration::from_millis(ms);
        while self.now < end {
            self.queues.start_round(self.round_began, self.now);
            self.round_began = self.now;
            self.stats.had_pressure |= self.queues.is_under_pressure(self.now);
            self.waiting.retain_mut(|(kind, arrived, turn)| {
                match turn.try_recv() {
                    Err(TryRecvError::Empty) => return true,
                    Err(TryRecvError::Closed) => self.stats.refused[index(*kind)] += 1,
                    Ok(()) => {
                        self.stats.served[index(*kind)] += 1;
                        self.turns += 1;
                    }
                }
                self.stats.longest_wait = self.stats.longest_wait.max(self.now - *arrived);
                false
            });
            for (kind, turn) in &mut self.background {
                if turn.try_recv().is_ok() {
                    *turn = self.queues.enter_background(*kind);
                    self.stats.background_turns[*kind as usize] += 1;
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
        std::mem::take(&mut self.stats)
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
fn a_busy_machine_and_a_long_pause_refuse_nothing() {
    let mut model = Model::new([30, 50, 20]);
    for stall in [3, 45, 80, 25, 400, 30, 60, 9].repeat(20) {
        model.pass(stall);
        assert_eq!(model.run(100).refused, [0; 3]);
    }
    // Clients stop sending to a paused replica, here after 5 s.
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
fn sustained_overload_refuses_the_lowest_priority_first_until_the_load_falls() {
    for (rates, is_refused) in [
        ([300, 400, 600], [false, false, true]),
        ([500, 900, 100], [false, true, true]),
        ([1500, 200, 200], [true, true, true]),
    ] {
        let mut model = Model::new(rates);
        let stats = model.run(20_000);
        assert_eq!(stats.refused.map(|count| count > 0), is_refused, "{stats:?}");
        assert!(stats.had_pressure && stats.served.iter().sum::<u32>() > 19_000, "{stats:?}");

        model.rates = [100; 3];
        model.run(1500);
        assert_eq!(model.run(1500).refused, [0; 3]);
        let stats = model.run(5000);
        assert!(stats.refused == [0; 3] && !stats.had_pressure, "{stats:?}");
    }
}

#[test]
fn at_three_times_the_capacity_every_request_is_served_or_refused_promptly() {
    for rates in [[1000, 1700, 300], [3000, 0, 0], [300, 300, 2400], [1500, 1000, 500]] {
        let mut model = Model::new(rates);
        assert!(model.run(3000).longest_wait < Duration::from_millis(1600));
        let stats = model.run(20_000);
        assert!(stats.longest_wait < Duration::from_millis(300), "{stats:?}");
        assert!(stats.served.iter().sum::<u32>() > 19_000, "{stats:?}");
    }
}

#[test]
fn a_flood_of_reads_is_refused_and_other_clients_are_not() {
    let same_token = Requester { token: 0, connection: u64::MAX };
    let other_token = Requester { token: 1, ..same_token };
    for (connections, client) in [(1, same_token), (100, same_token), (100_000, other_token)] {
        for kind in [RequestKind::Read, RequestKind::ColdRead] {
            let (mut model, mut refused) = (Model::new([0; 3]), 0);
            for second in 0..10 {
                for number in 3000 * second..3000 * (second + 1) {
                    let from = Requester { token: 0, connection: number % connections };
                    if let Entry::Wait(turn) = model.queues.enter(RequestKind::Read, from) {
                        model.waiting.push((RequestKind::Read, model.now, turn));
                    }
                }
                let Entry::Wait(mut turn) = model.queues.enter(kind, client) else {
                    panic!("a flood on {connections} connections got a {kind:?} refused");
                };
                refused += model.run(1000).refused[RequestKind::Read as usize];
                assert!(turn.try_recv().is_ok());
            }
            assert!(refused > 10_000, "{refused}");
        }
    }
}

/// Runs one round, in which each request takes `cost`. Returns the numbers of those that began.
fn run_costly_round(
    queues: &mut Queues,
    waiting: &mut Vec<(usize, RequestKind, Receiver<()>)>,
    cost: Duration,
) -> Vec<usize> {
    let (mut now, mut begun) = (Instant::now(), Vec::new());
    queues.start_round(now - cost, now);
    waiting.retain_mut(|(number, kind, turn)| match turn.try_recv() {
        Err(error) => error == TryRecvError::Empty,
        Ok(()) => {
            let Entry::Wait(next) = queues.use_turn(*kind, Duration::ZERO, now) else {
                begun.push(*number);
                now += cost;
                return false;
            };
            *turn = next;
            true
        }
    });
    begun
}

#[test]
fn costly_requests_begin_one_in_a_round_and_keep_their_priority_order_and_age() {
    let mut queues = Queues::new(1);
    while let Entry::Begin = queues.enter(RequestKind::Read, Requester::default()) {}
    let mut waiting = Vec::from_iter((0..100).map(|number| {
        let kind = [RequestKind::LargeWrite, RequestKind::ColdRead][number / 50];
        let Entry::Wait(turn) = queues.enter(kind, Requester::default()) else { panic!() };
        (number, kind, turn)
    }));
    for round in 0..29 {
        let begun = run_costly_round(&mut queues, &mut waiting, Duration::from_millis(50));
        let read = (round % 15 == 0).then_some(50 + round / 15);
        assert_eq!(begun, Vec::from_iter([round].into_iter().chain(read)));
        assert!(queues.steps_owed() > 0);
    }
    run_costly_round(&mut queues, &mut waiting, Duration::from_millis(50));
    assert!(waiting.is_empty(), "{} wait for longer than 1.5 s", waiting.len());
}

#[test]
fn the_long_steps_of_a_watch_cost_no_cold_read() {
    let mut model = Model::new([0, 0, 300]);
    for _ in 0..200 {
        // One step reads dozens of rows.
        model.pass(30);
        model.queues.start_round(model.round_began, model.now);
        model.round_began = model.now;
    }
    assert_eq!(model.stats.refused, [0; 3]);
}

#[test]
fn background_work_slows_down_and_costs_no_request() {
    let mut model = Model::new([300, 300, 100]);
    for kind in [Background::Watch, Background::Anonymous] {
        model.background.extend((0..1500).map(|_| (kind, model.queues.enter_background(kind))));
    }
    let stats = model.run(10_000);
    assert!(stats.refused == [0; 3] && !stats.had_pressure, "{stats:?}");
    assert!(stats.background_turns.iter().all(|&turns| turns > 1000), "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn other_tasks_do_not_wait_behind_a_flood_of_requests() {
    let (load, served) = (Arc::new(CpuLoad::new()), Arc::new(AtomicUsize::new(0)));
    let (env, rounds) = (Env::system(0), load.clone());
    let _rounds = env.spawn(async move { rounds.main.run().await });
    let request = |_| {
        let (load, served) = (load.clone(), served.clone());
        env.spawn(async move {
            load.admit(RequestKind::Write, Instant::now() + Duration::from_secs(5)).await.unwrap();
            served.fetch_add(1, Ordering::Relaxed);
        })
    };
    let requests: Vec<_> = (0..1000).map(request).collect();
    let count = served.clone();
    let pull = async move { count.load(Ordering::Relaxed) };
    assert!(env.spawn(pull).await < 200);
    futures::future::join_all(requests).await;
}

#[test]
fn a_backlog_on_one_serving_thread_delays_no_other_and_is_reported() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let (load, deadline) = (CpuLoad::new(), Instant::now() + Duration::from_secs(60));
    let flooded = std::thread::scope(|scope| {
        let flood = scope.spawn(|| {
            let (runtime, rounds) = (runtime(), load.add_thread());
            let _entered = runtime.enter();
            let admit = |_| Box::pin(load.admit(RequestKind::Read, deadline));
            let mut requests = Vec::from_iter((0..100).map(admit));
            requests.retain_mut(|it| it.now_or_never().is_none());
            assert!(!requests.is_empty());
            rounds
        });
        flood.join().unwrap()
    });
    assert_eq!(load.admit(RequestKind::Read, deadline).now_or_never(), Some(Ok(())));

    let now = Instant::now();
    flooded.queues.lock().start_round(now - Duration::from_millis(50), now);
    assert!(load.is_busy());
}
