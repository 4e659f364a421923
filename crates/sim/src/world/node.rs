//! A machine that runs a replica or a compactor, one life after another.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::Task;
use tidemark_crdt::LogId;
use tidemark_replica::{Hold, Replica};

use super::Stage;
use super::program::{Program, supervise};
use crate::machine::{Process, WallClock};
use crate::store::{Disk, Lag, Line, Objects};
use crate::{CpuCost, Cut, Region, ReplicaPlan, Request};

/// A machine. Clones share it.
#[derive(Clone)]
pub struct Node(pub(super) Arc<Machine>);

pub(super) struct Machine {
    pub stage: Arc<Stage>,
    pub name: String,
    /// Absent for a compactor.
    pub plan: Option<ReplicaPlan>,
    clock: Arc<WallClock>,
    cpu_cost: Mutex<CpuCost>,
    pub line: Arc<Line>,
    pub disk: Arc<Disk>,
    backup: Mutex<Objects>,
    pub life: Mutex<Option<Life>>,
}

pub(super) struct Life {
    process: Arc<Process>,
    /// Absent while it starts.
    pub program: Option<Program>,
    supervisor: Option<Task<()>>,
}

impl Drop for Life {
    fn drop(&mut self) {
        self.process.kill();
    }
}

impl Node {
    pub(super) fn new(stage: &Arc<Stage>, name: String, plan: Option<ReplicaPlan>) -> Self {
        let region = plan.map_or(Region::UsEast, |plan| plan.region);
        let allowance = plan.filter(|plan| plan.hold != Hold::All).map_or(u64::MAX, |it| it.disk);
        Self(Arc::new(Machine {
            stage: stage.clone(),
            name,
            plan,
            clock: WallClock::new(),
            cpu_cost: Mutex::default(),
            line: Arc::new(Line::new(region)),
            disk: Arc::new(Disk::new(stage.dice.fork(), allowance)),
            backup: Mutex::default(),
            life: Mutex::default(),
        }))
    }

    /// Its name.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// Starts its program, unless that is running.
    pub fn start(&self) {
        let Machine { stage, name, clock, cpu_cost, life, .. } = &*self.0;
        life.lock().get_or_insert_with(|| {
            tracing::info!("{name} starts");
            let (scheduler, dice) = (stage.scheduler.clone(), stage.dice.fork());
            let process = Process::start(name, scheduler, clock.clone(), dice);
            process.set_cpu_cost(*cpu_cost.lock());
            let supervisor = process.env().spawn(supervise(self.clone(), process.clone()));
            Life { process, program: None, supervisor: Some(supervisor) }
        });
    }

    /// Ends its program at once, as `SIGKILL` does.
    pub fn kill(&self) {
        if self.0.life.lock().take().is_some() {
            tracing::info!("FAULT: {} is killed", self.name());
        }
    }

    /// Kills its program, and starts it in a new process.
    pub fn restart(&self) {
        self.kill();
        self.start();
    }

    /// Ends its program cleanly, as `SIGTERM` does. Dropping the future kills it.
    pub async fn shut_down(&self) {
        let Some(mut life) = self.0.life.lock().take() else { return };
        tracing::info!("{} shuts down", self.name());
        life.supervisor = None;
        let program = life.program.take();
        let farewell = async move {
            match program {
                Some(Program::Replica(replica)) => replica.shutdown().await,
                Some(Program::Compactor(compactor, reaper)) => {
                    if let Some(reaper) = reaper {
                        reaper.shutdown().await;
                    }
                    compactor.shutdown().await;
                }
                None => {}
            }
        };
        life.process.env().spawn(farewell).await;
    }

    /// Stops its program until [`Self::thaw`], as `SIGSTOP` does.
    pub fn freeze(&self) {
        self.freeze_after(0);
    }

    /// The same, once its tasks have taken so many more `steps`.
    pub fn freeze_after(&self, steps: usize) {
        tracing::info!("FAULT: {} freezes", self.name());
        self.process().inspect(|process| process.freeze_after(steps));
    }

    /// The same, at its next request that `matches`, just before or after that is `sent`. Returns
    /// when it is frozen.
    pub async fn freeze_at(
        &self,
        sent: bool,
        matches: impl FnMut(&Request) -> bool + Send + 'static,
    ) {
        self.0.line.set_tripwire(sent, matches).await.ok();
    }

    /// Lets a frozen program go on, and calls off a freeze that has yet to come.
    pub fn thaw(&self) {
        self.0.line.clear_tripwire();
        tracing::info!("{} wakes", self.name());
        self.process().inspect(|process| process.thaw());
    }

    /// Cuts its line to the bucket.
    pub fn cut_off(&self, cut: Cut) {
        tracing::info!("FAULT: {} is cut off: {cut:?}", self.name());
        *self.0.line.cut.lock() = Some(cut);
    }

    /// Until [`Self::reconnect`], each request that `matches` lands on time, but is answered only
    /// `after` it was sent.
    pub fn delay_answers(
        &self,
        after: Duration,
        matches: impl Fn(&Request) -> bool + Send + 'static,
    ) {
        tracing::info!("FAULT: some answers to {} take {after:?}", self.name());
        *self.0.line.lag.lock() = Some(Lag { matches: Box::new(matches), by: after });
    }

    /// Until [`Self::reconnect`], each request that `matches` vanishes on its way.
    pub fn lose_requests(&self, matches: fn(&Request) -> bool) {
        tracing::info!("FAULT: some requests of {} are lost", self.name());
        *self.0.line.loses.lock() = Some(matches);
    }

    /// Until [`Self::reconnect`], this `share` of its requests gets a 503, as from a failing proxy.
    pub fn refuse_requests(&self, share: f64) {
        tracing::info!("FAULT: some requests of {} get a 503", self.name());
        *self.0.line.unavailable.lock() = Some(share);
    }

    /// Mends its line to the bucket.
    pub fn reconnect(&self) {
        self.0.line.unavailable.lock().take();
        self.0.line.loses.lock().take();
        self.0.line.lag.lock().take();
        if self.0.line.cut.lock().take().is_some() {
            tracing::info!("{} is reconnected", self.name());
        }
    }

    /// Limits its line to so many bytes a second in each direction, or lifts the limit.
    pub fn set_bandwidth(&self, bytes_per_second: Option<u64>) {
        tracing::info!("the bandwidth of {} is {bytes_per_second:?}", self.name());
        self.0.line.upload.set(bytes_per_second);
        self.0.line.download.set(bytes_per_second);
    }

    /// Makes computation take time, for this program and those that follow it.
    pub fn set_cpu_cost(&self, cost: CpuCost) {
        tracing::info!("{} has a {cost:?}", self.name());
        *self.0.cpu_cost.lock() = cost;
        self.process().inspect(|process| process.set_cpu_cost(cost));
    }

    /// Sets its wall clock ahead of the true time, or behind it.
    pub fn skew_clock(&self, skew_ms: i64) {
        tracing::info!("FAULT: the clock of {} is off by {skew_ms} ms", self.name());
        self.0.stage.referee.oracle().clocks.machine_skewed(self.name(), skew_ms);
        self.0.clock.set_skew(skew_ms);
    }

    /// Makes every write to its disk fail, or work again.
    pub fn set_disk_full(&self, full: bool) {
        tracing::info!("the disk of {} is {}", self.name(), if full { "FULL" } else { "not full" });
        self.0.disk.set_full(full);
    }

    /// Damages or loses about this `share` of the files on its disk.
    pub fn damage_disk(&self, share: f64) {
        tracing::info!("FAULT: the disk of {} is damaged", self.name());
        self.0.disk.damage(share);
    }

    /// Empties its disk.
    pub fn wipe_disk(&self) {
        tracing::info!("FAULT: the disk of {} is wiped", self.name());
        *self.0.disk.files.lock() = Objects::default();
    }

    /// Takes a copy of its disk.
    pub fn back_up_disk(&self) {
        *self.0.backup.lock() = self.0.disk.files.lock().clone();
    }

    /// Puts the last copy of its disk back.
    pub fn roll_back_disk(&self) {
        tracing::info!("FAULT: the disk of {} is rolled back", self.name());
        *self.0.disk.files.lock() = self.0.backup.lock().clone();
    }

    /// Whether it is a replica that takes writes.
    pub fn is_ready(&self) -> bool {
        self.replica().is_some_and(|(_, replica)| replica.is_ready())
    }

    /// Its log, if it is a replica that has one.
    pub fn home(&self) -> Option<LogId> {
        self.replica()?.1.home()
    }

    /// What it says of itself, if it is a running replica.
    pub fn replica_status(&self) -> Option<tidemark_replica::Status> {
        self.replica().map(|(_, replica)| replica.status())
    }

    /// What it says of itself, if it is a running compactor.
    pub fn compactor_status(&self) -> Option<tidemark_compactor::Status> {
        match &self.0.life.lock().as_ref()?.program {
            Some(Program::Compactor(compactor, _)) => Some(compactor.status()),
            _ => None,
        }
    }

    pub(super) fn is_starting(&self) -> bool {
        self.0.life.lock().as_ref().is_some_and(|life| life.program.is_none())
    }

    /// Whether its process started before the bucket was last rolled back or emptied.
    pub(super) fn is_outdated(&self) -> bool {
        self.process().is_some_and(|process| self.0.stage.referee.oracle().is_outdated(&process))
    }

    pub(super) fn process(&self) -> Option<Arc<Process>> {
        self.0.life.lock().as_ref().map(|life| life.process.clone())
    }

    fn replica(&self) -> Option<(Arc<Process>, Replica)> {
        match self.0.life.lock().as_ref()? {
            Life { process, program: Some(Program::Replica(replica)), .. } => {
                Some((process.clone(), replica.clone()))
            }
            _ => None,
        }
    }

    /// Runs a client's `call` inside the replica's process, where it is frozen or killed with the
    /// rest. `None` means that nothing is listening.
    pub(super) fn serve<F>(
        &self,
        call: impl FnOnce(Replica, Arc<Process>) -> F,
    ) -> Option<Task<F::Output>>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let (process, replica) = self.replica()?;
        Some(process.env().spawn(call(replica, process.clone())))
    }
}
