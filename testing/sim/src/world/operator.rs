//! What an operator does: `verify`, `repair`, `configure`, backups, and starting a database afresh.

use std::sync::Arc;

use tidemark_admin::configure::{Configured, set_remember};
use tidemark_admin::repair::{Finding, repair};
use tidemark_admin::stranded::{self, KeptWrites};
use tidemark_admin::verify::{Problem, verify};
use tidemark_bucket::{Bucket, ObjectKey};
use tidemark_places::Places;
use tokio::time::{Duration, Instant, sleep};

use super::{OPERATOR, World};
use crate::machine::{Process, WallClock};
use crate::oracle::{Oracle, ensure};
use crate::store::{NodeLink, Objects};
use crate::{Region, Request, Violation};

/// On a healthy network, every request has landed this long after it was sent.
const DRAIN_TIME: Duration = Duration::from_secs(2);

/// A copy of the bucket at one instant.
pub struct Backup {
    objects: Objects,
    oracle: Oracle,
    taken: Instant,
}

impl World {
    /// Runs the real `verify`, and returns the problems that it finds.
    pub async fn verify(&self) -> tidemark_admin::Result<Vec<Problem>> {
        let command = |places| async move { verify(&places, Arc::new(())).await };
        let problems = self.run_command(command).await.map(|report| report.problems);
        tracing::info!("verify finds {problems:?}");
        problems
    }

    /// Runs the real `verify`, and returns the writes that it names as kept.
    pub async fn kept_writes(&self) -> tidemark_admin::Result<Vec<KeptWrites>> {
        let command = |places| async move { verify(&places, Arc::new(())).await };
        self.run_command(command).await.map(|report| report.kept_writes)
    }

    /// Gives those writes up, as `repair --accept-loss` does.
    pub async fn give_up_kept_writes(&self) -> tidemark_admin::Result<()> {
        let command = |places: Places| async move {
            let store = (&places).into();
            for kept in stranded::find(&store).await? {
                kept.give_up(&store, &()).await?;
            }
            Ok(())
        };
        self.run_command(command).await
    }

    /// Checks that `verify` finds nothing wrong with any object that is still needed.
    pub async fn is_intact(&self) -> Result<(), Violation> {
        let problems = self.verify().await;
        let is_intact = problems.as_ref().is_ok_and(|all| all.iter().all(|it| !it.needed));
        ensure!(is_intact, Loss, "verify finds {problems:?}");
        Ok(())
    }

    /// Runs the real `repair`, which only says what it would do.
    pub async fn plan_repair(&self) -> tidemark_admin::Result<Vec<Finding>> {
        self.run_command(|places| async move { repair(&places, false, Arc::new(())).await }).await
    }

    /// Runs the real `repair --accept-loss`.
    pub async fn repair(&self) -> tidemark_admin::Result<Vec<Finding>> {
        let command = |places| async move { repair(&places, true, Arc::new(())).await };
        let findings = self.run_command(command).await;
        tracing::info!("repair reports {findings:?}");
        let applied = findings.iter().flatten().filter(|finding| finding.applied);
        self.context.oracle.lock().tally.repairs += applied.count() as u64;
        findings
    }

    /// Runs the real `repair --accept-loss`, and kills it just after it has sent this many `puts`,
    /// unless it ends first.
    pub async fn interrupt_repair(&self, mut puts: u64) {
        let (process, link, bucket) = self.start_operator();
        let losses = self.needed_losses().len();
        let has_sent = link.set_pause_trigger(true, move |request| {
            puts -= u64::from(matches!(request, Request::Put { .. }));
            puts == 0
        });
        let run = process.env().spawn(async move { repair(&bucket, true, Arc::new(())).await });
        tokio::select! {
            biased;
            _ = has_sent => tracing::info!("FAULT: repair is killed"),
            findings = run => tracing::info!("repair reports {findings:?}"),
        }
        process.kill();
        sleep(DRAIN_TIME).await;
        let has_repaired = self.needed_losses().len() < losses;
        self.context.oracle.lock().tally.repairs += u64::from(has_repaired);
    }

    /// Runs the real `configure`.
    pub async fn set_remember(&self, remember: Duration) -> tidemark_admin::Result<Configured> {
        tracing::info!("`remember` is set to {remember:?}");
        self.run_command(|places| async move { set_remember(places, remember).await }).await
    }

    /// Runs `command` in a process of its own, next to the bucket.
    async fn run_command<T: Send + 'static, F>(
        &self,
        command: impl FnOnce(Places) -> F,
    ) -> tidemark_admin::Result<T>
    where
        F: Future<Output = tidemark_admin::Result<T>> + Send + 'static,
    {
        // Before `repair` puts a manifest back, it asks whether a mirror has been promoted.
        let needs_mirrors =
            self.plan().mirrors && self.needed_losses().contains(&ObjectKey::Manifest);
        if self.is_quorum() || needs_mirrors {
            return self.run_on_places(command).await;
        }
        let (process, _, bucket) = self.start_operator();
        process.env().spawn(command(bucket.into())).await
    }

    pub(super) fn start_operator(&self) -> (Arc<Process>, Arc<NodeLink>, Bucket) {
        let (scheduler, rng) = (self.context.scheduler.clone(), self.context.rng.fork());
        let process = Process::start(OPERATOR, scheduler, WallClock::new(), rng);
        let link = Arc::new(NodeLink::new(OPERATOR, Region::UsEast));
        let bucket = self.context.connect(&process, &link);
        (process, link, bucket)
    }

    /// Copies the bucket.
    pub fn back_up(&self) -> Backup {
        tracing::info!("the bucket is backed up");
        let objects = self.context.home().objects.lock().clone();
        Backup { objects, oracle: self.context.oracle.lock().clone(), taken: Instant::now() }
    }

    /// Restores `backup` as the runbook says: with every process stopped. They stay stopped.
    pub async fn restore(&self, backup: &Backup) {
        self.stop_everything().await;
        self.roll_back(backup);
    }

    /// Puts `backup` in place without stopping anything. The oracle checks nothing from then on,
    /// until [`Self::restore`].
    pub fn restore_carelessly(&self, backup: &Backup) {
        self.roll_back(backup);
        self.context.oracle.lock().suspend();
    }

    /// Puts the manifest of `backup` over the present one, and changes nothing else. The oracle
    /// takes that for the loss of the manifest, which may cost no write.
    pub fn put_back_old_manifest(&self, backup: &Backup) {
        tracing::info!("FAULT: an old manifest is put back");
        self.context.home().replace_manifest(&backup.objects);
    }

    /// Puts the object `key` of `backup` in the bucket, and changes nothing else.
    pub fn put_back_old_object(&self, backup: &Backup, key: ObjectKey) {
        tracing::info!("FAULT: an old {key} is put back");
        self.context.home().replace(key, &backup.objects);
    }

    fn roll_back(&self, backup: &Backup) {
        tracing::info!("FAULT: the bucket is rolled back");
        *self.context.home().objects.lock() = backup.objects.clone();
        let (mut oracle, next) =
            (self.context.oracle.lock(), self.context.scheduler.next_process());
        oracle.replace_history(backup.oracle.clone(), Some(backup.taken), next);
    }

    /// Deletes everything in the bucket. [`Self::init`] must come before the next use of it.
    pub fn empty_bucket(&self) {
        tracing::info!("FAULT: the bucket is emptied");
        // A process that has not read a manifest yet belongs to whichever database comes next.
        let starting: Vec<_> = self.nodes().filter(|node| node.is_starting()).collect();
        starting.iter().for_each(|node| node.kill());
        self.context.home().empty();
        let next = self.context.scheduler.next_process();
        self.context.oracle.lock().replace_history(Oracle::default(), None, next);
        starting.iter().for_each(|node| node.start());
    }

    /// Creates a new database in the empty bucket.
    pub fn init(&self) {
        tracing::info!("a new database is created");
        self.context.create_database();
    }

    /// Stops every process, cleanly or not, and waits until none of their requests is on its way.
    async fn stop_everything(&self) {
        self.context.buckets.heal();
        for node in self.nodes() {
            node.reconnect();
            node.resume();
            if self.rng().chance(0.5) { node.shut_down().await } else { node.kill() }
        }
        sleep(DRAIN_TIME).await;
    }

    /// Names a process that started before the bucket was last rolled back or emptied, if any
    /// lives.
    pub fn outdated_have_stopped(&self) -> Result<(), String> {
        let outdated = self.nodes().find(|node| node.is_outdated());
        outdated.map_or(Ok(()), |node| Err(format!("{} has not stopped", node.name())))
    }
}
