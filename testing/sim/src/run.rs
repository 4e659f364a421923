//! The entry point of a simulation, and its report.

use std::any::Any;
use std::fmt;
use std::ops::{ControlFlow, Range};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::sleep;
use tracing::Level;

use crate::machine::Scheduler;
use crate::oracle::SharedOracle;
use crate::{Plan, Promise, SimRng, Tally, Violation, World, trace};

/// The limit on a run, in virtual time. Timers always fire, so a stuck scenario would otherwise
/// never end.
const SCENARIO_TIMEOUT: Duration = Duration::from_secs(3600);

/// How a run went.
#[derive(Debug)]
pub struct Report {
    /// The run's seed.
    pub seed: u64,
    /// The first promise that was broken, if any was.
    pub violation: Option<Violation>,
    /// How much happened.
    pub tally: Tally,
    /// What happened, line by line.
    pub trace: String,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.violation {
            Some(violation) => write!(f, "seed {} breaks {violation}", self.seed),
            None => write!(f, "seed {} keeps every promise", self.seed),
        }
    }
}

/// Starts the cluster of `plan` and runs `scenario` in it, until that ends or a promise is broken.
/// The trace has the lines of `level` and above, and has no effect on what happens.
pub fn simulate(
    seed: u64,
    plan: Plan,
    level: Level,
    scenario: impl AsyncFnOnce(&World) -> Result<(), Violation>,
) -> Report {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime without I/O needs nothing from the system");
    let _clock = runtime.enter();
    trace::begin(
        std::env::var("SCENARIO_TRACE").ok().and_then(|it| it.parse().ok()).unwrap_or(level),
    );
    tracing::info!("{plan:?}");

    let rng = SimRng::new(seed).fork();
    let scheduler = Arc::new(Scheduler::new(rng.fork()));
    let oracle = Arc::new(SharedOracle::default());
    let world = World::new(plan, rng, scheduler.clone(), oracle.clone());
    let run = async {
        tokio::select! {
            biased;
            () = oracle.wait_for_violation() => None,
            ended = scenario(&world) => ended.err(),
            spin = scheduler.run() => Some(spin),
            () = sleep(SCENARIO_TIMEOUT) => Some(crash("the scenario never ends")),
        }
    };
    let ended = catch_unwind(AssertUnwindSafe(|| runtime.block_on(run)));
    let violation =
        oracle.violation().or(ended.unwrap_or_else(|panic| Some(crash(message(&*panic)))));
    let (trace, tally) = (trace::end(), oracle.lock().tally);
    drop(world);
    scheduler.clear();
    Report { seed, violation, tally, trace }
}

fn crash(detail: &str) -> Violation {
    Violation { promise: Promise::NoCrash, detail: detail.into() }
}

fn message(panic: &(dyn Any + Send)) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("a panic")
}

/// Calls `work` with each of `numbers`, on so many `threads`, until one call says to stop.
pub fn for_each_in_parallel(
    numbers: Range<u64>,
    threads: usize,
    work: impl Fn(u64) -> ControlFlow<()> + Sync,
) {
    let next = AtomicU64::new(numbers.start);
    let worker = || {
        let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&n| n < numbers.end);
        if std::iter::from_fn(take).try_for_each(&work).is_break() {
            next.store(numbers.end, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(worker))));
}
