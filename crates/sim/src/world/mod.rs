//! A cluster to tell a story in.
//!
//! A story starts, freezes, cuts off and kills [`Node`]s, and talks to them through [`Client`]s and
//! [`Watcher`]s. It need not check what they are told: the oracle sees every answer. `calm` is how
//! stories end, with everything healed, converged and swept. `losses`, `operator` and `probes` are
//! for stories in which the bucket loses objects or is replaced.

mod calm;
mod client;
mod keyed;
mod losses;
mod node;
mod operator;
mod probes;
mod program;
mod watcher;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::format::{Header, Manifest, Seal};
use tidemark_bucket::{Bucket, Key, Nonce, StoreClock, Task};
use tidemark_crdt::LogId;
use tokio::time::{Instant, sleep};

pub use self::client::Client;
pub use self::keyed::KeyedWrite;
pub use self::node::Node;
pub use self::operator::Backup;
pub use self::probes::Probes;
pub use self::watcher::Watcher;
use crate::machine::{Process, Scheduler, WallClock};
use crate::oracle::Referee;
use crate::store::{Adapter, Line, Link, Network, Throttle};
use crate::{
    Broken, Damage, Dice, Failure, Partition, Plan, Promise, Request, RequestKind, Tally, Weather,
    trace,
};

/// The name of the process that runs an operator's command.
pub(crate) const OPERATOR: &str = "operator";

/// What all of a world's nodes and clients share.
struct Stage {
    plan: Plan,
    dice: Dice,
    scheduler: Arc<Scheduler>,
    referee: Arc<Referee>,
    network: Arc<Network>,
    /// Runs the simulator's own tasks, and never fails.
    simulator: Arc<Process>,
    keyed_writes: Mutex<Vec<KeyedWrite>>,
}

impl Stage {
    fn create_database(&self) {
        let (database, term) = (Nonce(self.dice.bits()), Nonce(self.dice.bits()));
        self.network.create_database(&Manifest::new(database, term, self.plan.settings));
    }

    /// A new client of the bucket, for `process`.
    fn connect(&self, process: &Arc<Process>, line: &Arc<Line>) -> Bucket {
        let (network, clock) = (self.network.clone(), StoreClock::new(process.env()));
        let link =
            Link { network, line: line.clone(), process: process.clone(), clock: clock.clone() };
        Bucket::with_clock(Arc::new(Adapter(Arc::new(link))), process.env(), clock)
    }
}

/// A bucket, and the nodes around it. Clones share it.
#[derive(Clone)]
pub struct World {
    stage: Arc<Stage>,
    /// The replicas, in the order of the plan.
    pub replicas: Vec<Node>,
    /// The compactors.
    pub compactors: Vec<Node>,
}

impl World {
    /// Creates the database, and starts every node.
    pub(crate) fn new(
        plan: Plan,
        dice: Dice,
        scheduler: Arc<Scheduler>,
        referee: Arc<Referee>,
    ) -> Self {
        let simulator = Process::start("·", scheduler.clone(), WallClock::new(), dice.fork());
        let network =
            Arc::new(Network::new(simulator.clone(), referee.clone(), plan.latency, dice.fork()));
        let keyed_writes = Mutex::default();
        let stage =
            Arc::new(Stage { plan, dice, scheduler, referee, network, simulator, keyed_writes });
        stage.create_database();
        let replica = |(at, &plan)| Node::new(&stage, format!("replica-{at}"), Some(plan));
        let compactor = |at| Node::new(&stage, format!("compactor-{at}"), None);
        let world = Self {
            replicas: stage.plan.replicas.iter().enumerate().map(replica).collect(),
            compactors: (0..stage.plan.compactors).map(compactor).collect(),
            stage,
        };
        world.nodes().for_each(Node::start);
        world
    }

    /// How it was set up.
    pub fn plan(&self) -> &Plan {
        &self.stage.plan
    }

    /// For a story's own choices.
    pub fn dice(&self) -> &Dice {
        &self.stage.dice
    }

    /// Every node.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.replicas.iter().chain(&self.compactors)
    }

    /// Runs `work` beside the story, until the task is dropped.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.stage.simulator.env().spawn(work)
    }

    /// Waits until `holds`. If that takes longer than `limit`, `promise` is broken.
    pub async fn within(
        &self,
        limit: Duration,
        promise: Promise,
        mut holds: impl FnMut() -> Result<(), String>,
    ) -> Result<(), Broken> {
        let deadline = Instant::now() + limit;
        while let Err(why) = holds() {
            if Instant::now() >= deadline {
                return Err(Broken { promise, detail: format!("after {limit:?}, {why}") });
            }
            sleep((limit / 200).min(deadline - Instant::now())).await;
        }
        Ok(())
    }

    /// Sets how often requests meet with mishaps.
    pub fn set_weather(&self, weather: Weather) {
        tracing::info!("{weather:?}");
        self.stage.referee.oracle().damage_done |= weather.garbled > 0.0;
        *self.stage.network.weather.lock() = weather;
    }

    /// Limits the rate of requests, until everything heals.
    pub fn throttle(&self, partition: Partition) {
        tracing::info!("FAULT: the bucket is one {partition:?}");
        *self.stage.network.throttle.lock() = Some(Throttle::new(partition));
    }

    /// Makes every request of one `kind` fail, until that is ended or everything heals.
    pub fn fail_requests(&self, kind: RequestKind, failure: Failure) {
        tracing::info!("FAULT: every {kind:?} meets with {failure:?}");
        self.stage.network.outages.lock().push((kind, failure));
    }

    /// Ends what [`Self::fail_requests`] began.
    pub fn serve_all_requests(&self) {
        tracing::info!("every kind of request is served");
        self.stage.network.outages.lock().clear();
    }

    /// Sets the store's clock ahead of the true time, or behind it.
    pub fn skew_store_clock(&self, skew_ms: i64) {
        tracing::info!("FAULT: the clock of the store is off by {skew_ms} ms");
        self.stage.referee.oracle().clocks.store_skewed(skew_ms);
        self.stage.network.clock.set_skew(skew_ms);
    }

    /// What a correct clock shows, in milliseconds since 1970.
    pub fn true_time_ms(&self) -> u64 {
        self.stage.referee.oracle().clocks.true_ms()
    }

    /// Damages an object in the bucket.
    pub fn damage(&self, key: Key, damage: Damage) {
        self.stage.referee.oracle().damage_done = true;
        self.stage.network.damage(key, damage);
    }

    /// Undoes the damage to the bucket, as an operator with a backup would.
    pub fn restore_damaged_objects(&self) {
        self.stage.network.restore();
    }

    /// Seals a replica's log from outside, as a gatherer that thinks it overdue does.
    pub fn seal(&self, log: LogId) {
        tracing::info!("FAULT: log {log} is sealed");
        let key = self.stage.referee.oracle().end_of(log);
        self.stage.network.land(&self.stage.simulator, &Request::seal(key, Seal::FINAL));
    }

    /// What is in the bucket.
    pub fn objects(&self) -> Vec<Key> {
        self.stage.network.objects.lock().keys()
    }

    /// False between emptying the bucket and initialising it again.
    pub fn has_database(&self) -> bool {
        self.stage.referee.oracle().has_database()
    }

    /// The manifest.
    pub fn manifest(&self) -> Arc<Manifest> {
        self.stage.referee.oracle().manifest().clone()
    }

    /// The header of the newest tide.
    pub fn newest_tide(&self) -> Arc<Header> {
        self.stage.referee.oracle().newest_tide().clone()
    }

    /// How much has happened so far.
    pub fn tally(&self) -> Tally {
        self.stage.referee.oracle().tally
    }

    /// Whether an alarm has named the object `key`.
    pub fn has_alarm_about(&self, key: Key) -> bool {
        trace::alarmed_keys().contains(&key)
    }

    /// How many alarms the nodes have raised.
    pub fn alarms(&self) -> u64 {
        trace::alarms()
    }
}
