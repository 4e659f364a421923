//! A machine with unlimited threads, a virtual clock and buckets in memory.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use futures::future::BoxFuture;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shuttle::{Config, FailurePersistence, MaxSteps, Runner};
use tidemark_bucket::{Bucket, Env, Host};
use tokio::runtime::Builder;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use crate::scheduler::Preempting;

const TICK: Duration = Duration::from_millis(4);
const STORE_LATENCY: Duration = Duration::from_millis(12);
/// The limit on a run in virtual time. A run that takes longer has deadlocked, or lost a wake-up.
const RUN_TIMEOUT: Duration = Duration::from_secs(600);
/// The limit on a run in real time. A run blocks forever if a thread is descheduled while it holds
/// a lock that is not Shuttle's, such as one of the `bucket` crate.
const REAL_TIMEOUT: Duration = Duration::from_secs(120);

/// What a scenario runs on.
#[derive(Clone)]
pub struct Machine {
    stores: [InMemory; 3],
    env: Env,
    preempting: Arc<AtomicBool>,
}

/// Runs `scenario` once for each of `runs` seeds, and panics if any of its threads does.
pub fn explore<F: Future<Output = ()> + 'static>(runs: u64, scenario: fn(Machine) -> F) {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().expect("a number"));
    let all = 0..number("RACES_RUNS").unwrap_or(runs);
    for seed in number("RACES_SEED").map_or(all, |seed| seed..seed + 1) {
        let (passed, outcome) = mpsc::channel();
        std::thread::spawn(move || {
            run_seed(seed, scenario);
            passed.send(())
        });
        assert!(outcome.recv_timeout(REAL_TIMEOUT).is_ok(), "failed with RACES_SEED={seed}");
    }
}

fn run_seed<F: Future<Output = ()> + 'static>(seed: u64, scenario: fn(Machine) -> F) {
    let preempting = Arc::new(AtomicBool::new(true));
    let mut config = Config::new();
    config.stack_size = 1 << 20;
    config.max_steps = MaxSteps::None;
    config.failure_persistence = FailurePersistence::None;
    let runner = Runner::new(Preempting::new(seed, preempting.clone()), config);
    // Shuttle's threads all run on this system thread, so they all see this runtime's timers.
    let timers = Builder::new_current_thread().enable_time().start_paused(true).build();
    let timers = timers.expect("a runtime without I/O can be built");
    let handle = timers.handle().clone();
    let _entered = handle.enter();

    // This is the clock's thread. It returns when the scenario and all its tasks have ended.
    runner.run(move || {
        let (began, running) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
        let env = Env::new(Arc::new(Threads::start(seed, running.clone())));
        let stores = [(); 3].map(|()| InMemory::new());
        let machine = Machine { stores, env, preempting: preempting.clone() };
        let scenario = shuttle::future::spawn_local(scenario(machine));
        while !scenario.is_finished() || running.load(Ordering::Relaxed) > 0 {
            assert!(began.elapsed() < RUN_TIMEOUT, "the scenario does not end");
            shuttle::thread::yield_now();
            timers.block_on(tokio::time::advance(TICK));
        }
    });
}

impl Machine {
    /// Starts tasks on threads of their own.
    pub fn env(&self) -> &Env {
        &self.env
    }

    /// A new client of the first bucket.
    pub fn bucket(&self) -> Bucket {
        self.place(0)
    }

    /// A new client of one of the three buckets.
    pub fn place(&self, index: usize) -> Bucket {
        let latency = ThrottleConfig {
            wait_get_per_call: STORE_LATENCY,
            wait_put_per_call: STORE_LATENCY,
            wait_list_per_call: STORE_LATENCY,
            ..ThrottleConfig::default()
        };
        Bucket::new(
            Arc::new(ThrottledStore::new(self.stores[index].clone(), latency)),
            self.env.clone(),
        )
    }

    /// A new, empty disk.
    pub fn disk(&self) -> Bucket {
        Bucket::local(Arc::new(InMemory::new()), self.env.clone())
    }

    /// Undoes [`Self::stop_preempting`].
    pub fn start_preempting(&self) {
        self.preempting.store(true, Ordering::Relaxed);
    }

    /// Deschedules no more threads, so that calls can be expected to finish in time.
    pub fn stop_preempting(&self) {
        self.preempting.store(false, Ordering::Relaxed);
    }
}

struct Threads {
    began: Instant,
    random: Mutex<SmallRng>,
    running: Arc<AtomicUsize>,
    new_tasks: UnboundedSender<BoxFuture<'static, ()>>,
}

impl Threads {
    /// Shuttle may switch threads when one is spawned, and the caller may hold a lock that is not
    /// Shuttle's. So all threads are spawned from one thread that holds none.
    fn start(seed: u64, running: Arc<AtomicUsize>) -> Self {
        let (new_tasks, mut tasks) = unbounded_channel::<BoxFuture<'static, ()>>();
        shuttle::future::spawn(async move {
            while let Some(task) = tasks.recv().await {
                shuttle::future::spawn(task);
            }
        });
        let random = Mutex::new(SmallRng::seed_from_u64(!seed));
        Self { began: Instant::now(), random, running, new_tasks }
    }
}

impl Host for Threads {
    fn wall_clock_ms(&self) -> u64 {
        1_800_000_000_000 + self.began.elapsed().as_millis() as u64
    }

    fn random(&self) -> u64 {
        self.random.lock().expect("drawing a number does not panic").random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let running = self.running.clone();
        running.fetch_add(1, Ordering::Relaxed);
        let counted = async move {
            task.await;
            running.fetch_sub(1, Ordering::Relaxed);
        };
        self.new_tasks.send(Box::pin(counted)).ok();
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
}
