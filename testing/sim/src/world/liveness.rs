//! The liveness phase, which ends a run: heal every fault, check convergence, and then check that
//! the bucket holds no garbage.

use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::Seal;
use tidemark_replica::{Hold, Pull};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Node, World};
use crate::oracle::ensure;
use crate::{Promise, Region, ReplicaPlan, RequestKind, Violation, trace};

const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A LIST that was sent during an outage is given up within this time.
const HUNG_LIST_TIMEOUT: Duration = Duration::from_secs(4);
/// Beyond what the settings call for, compacting and sweeping get this long.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(60);
/// A tiny file takes a merge several round trips, and may go through several merges.
const CLEANUP_TIME_PER_FILE: Duration = Duration::from_secs(2);
/// A merge that is still going publishes a new file at least this often.
const MERGE_STEP: Duration = Duration::from_secs(15);
/// A digest goes through the files one after another: from Sydney, up to three round trips each.
const DIGEST_PER_FILE: Duration = Duration::from_secs(1);
/// A row whose deadline is this near must be gone before the bucket counts as compact.
const NEAR_DEADLINE_MS: u64 = 30_000;
pub(super) const MAX_DIGEST_TIMEOUT: Duration = Duration::from_secs(120);

impl World {
    /// Runs the whole liveness phase: heals, converges and sweeps. Writes must have stopped.
    pub async fn quiesce(&self) -> Result<(), Violation> {
        self.heal();
        self.converge().await?;
        self.sweep().await
    }

    /// Ends every fault, and starts the replicas that are down. Dead compactors stay dead.
    pub fn heal(&self) {
        tracing::info!("everything heals");
        self.context.buckets.heal();
        self.restore_damaged_objects();
        for node in self.nodes() {
            node.reconnect();
            node.resume();
        }
        for replica in &self.replicas {
            replica.set_disk_full(false);
            replica.start();
        }
    }

    /// Checks that in 10 s every replica takes writes, and shows every write there has been.
    pub async fn converge(&self) -> Result<(), Violation> {
        sleep(CONVERGENCE_TIMEOUT).await;
        for replica in &self.replicas {
            ensure!(replica.is_ready(), Convergence, "{} takes no writes", replica.name());
        }
        if self.has_dead_log_without_list() {
            let shows = |replica| self.shows_everything(replica, Pull::None);
            try_join_all(self.replicas.iter().map(shows)).await?;
            // A strong read may wait for LIST. If it answers, the oracle checks the answer.
            self.client().read(&self.replicas[0], Vec::new(), Pull::Strong).await.ok();
            tracing::info!("LIST is served again");
            self.context.home().outages.lock().retain(|outage| outage.0 != RequestKind::List);
            sleep(HUNG_LIST_TIMEOUT).await;
        }
        let shows = |replica| async move {
            self.shows_everything(replica, Pull::None).await?;
            self.shows_everything(replica, Pull::Strong).await
        };
        try_join_all(self.replicas.iter().map(shows)).await.map(drop)
    }

    /// Whether LIST fails while a live log has no running owner.
    fn has_dead_log_without_list(&self) -> bool {
        let outages = self.context.home().outages.lock().clone();
        let tide = self.newest_tide();
        let has_reaper = self.compactors.iter().any(|node| {
            let name = format!("{}/reaper", node.name());
            node.compactor_status().is_some()
                && tide.owners.values().any(|it| *it.join.name == *name)
        });
        !self.is_quorum()
            && outages.iter().any(|outage| outage.0 == RequestKind::List)
            && tide.owners.len() > self.replicas.len() + usize::from(has_reaper)
    }

    /// Checks that within `limit` every replica has applied the writes that are in the bucket now.
    pub async fn catches_up_within(&self, limit: Duration) -> Result<(), Violation> {
        let everything = self.context.oracle.lock().counted_from_clients();
        let has_caught_up = |replica: &Node| {
            let tide = replica.replica_status().map(|status| status.tide);
            let applied = tide.and_then(|tide| self.context.oracle.lock().writes_up_to(tide));
            let missing = everything.missing_from(&applied.unwrap_or_default());
            missing.map_or(Ok(()), |id| Err(format!("{} lacks write {id}", replica.name())))
        };
        let all_have = || self.replicas.iter().try_for_each(has_caught_up);
        self.within(limit, Promise::Progress, all_have).await
    }

    /// Checks that a write to each replica is saved, and shown by all of them, within `limit`.
    pub async fn flows_within(&self, limit: Duration) -> Result<(), Violation> {
        try_join_all(self.replicas.iter().map(|from| self.flows_from(from, limit))).await.map(drop)
    }

    async fn flows_from(&self, from: &Node, limit: Duration) -> Result<(), Violation> {
        let (name, deadline) = (from.name(), Instant::now() + limit);
        let saved = self.client().write(from, Vec::new()).await.map_err(|error| Violation {
            promise: Promise::Available,
            detail: format!("{name} does not save a write: {error:?}"),
        })?;
        sleep_until(deadline).await;
        for to in &self.replicas {
            let answer = self.client().read(to, Vec::new(), Pull::None).await;
            let shown = answer.is_ok_and(|answer| answer.version.vector().includes(saved.position));
            ensure!(shown, Available, "{} lacks {:?} after {limit:?}", to.name(), saved.position);
        }
        Ok(())
    }

    /// Checks that a new session at `replica` is shown every write that is in the bucket.
    pub async fn shows_everything(&self, replica: &Node, pull: Pull) -> Result<(), Violation> {
        let (name, mut client) = (replica.name(), self.client());
        let everything = self.context.oracle.lock().counted_from_clients();
        let keys = self.context.oracle.lock().row_keys().cloned().collect();
        let failure = client.read(replica, keys, pull).await.err();
        ensure!(failure.is_none(), Convergence, "a {pull:?} read at {name} fails: {failure:?}");
        let missing = everything.missing_from(&client.known);
        ensure!(missing.is_none(), Convergence, "{name} does not show write {missing:?}");

        client.timeout = MAX_DIGEST_TIMEOUT.min(client.timeout + DIGEST_PER_FILE * self.files());
        let failure = client.digest(replica, Pull::None).await.err();
        ensure!(failure.is_none(), Convergence, "a digest at {name} fails: {failure:?}");
        Ok(())
    }

    /// Checks that with a compactor running, the bucket shrinks to the live rows, and that a new
    /// replica finds them all there.
    pub async fn sweep(&self) -> Result<(), Violation> {
        if self.compactors.iter().all(|node| node.compactor_status().is_none()) {
            self.compactors.iter().take(1).for_each(Node::start);
        }
        // A clock that is behind delays expiry by its whole lag. All other clocks stay as they are.
        if self.plan().expire || !self.context.keyed_writes.lock().is_empty() {
            let is_behind = |node: &&Node| node.wall_clock_ms() < self.true_time_ms();
            self.nodes().filter(is_behind).for_each(|node| node.skew_clock(0));
        }
        self.outlive_plain_keys().await?;
        let settings = self.plan().settings;
        let limit = CLEANUP_TIMEOUT + 2 * (settings.retire_after + settings.keep);
        self.compacts_within(limit).await?;
        if self.is_quorum() {
            self.places_recover_within(limit + CLEANUP_TIME_PER_FILE * self.files()).await?;
            self.newcomer_shows_everything(self.rng().pick(&Region::ALL)).await?;
            return self.context.oracle.lock().check_alarms(&trace::alarmed_keys());
        }

        // An idle cluster still writes heartbeats, so only what is here by now has to go.
        let mut suspects = self.objects();
        let is_clean = || {
            suspects.retain(|&key| self.context.home().objects.lock().contains(key));
            let garbage = suspects.iter().find(|&&key| !self.may_stay(key));
            garbage.map_or(Ok(()), |key| Err(format!("{key} is still in the bucket")))
        };
        self.within(limit, Promise::Bounded, is_clean).await?;

        self.newcomer_shows_everything(self.home()).await?;
        if self.plan().mirrors {
            self.mirrors_recover_within(limit + CLEANUP_TIME_PER_FILE * self.files()).await?;
        }
        self.context.oracle.lock().check_alarms(&trace::alarmed_keys())
    }

    /// Checks that a new replica in `region` starts in time, and shows every write. Then kills it.
    pub(super) async fn newcomer_shows_everything(
        &self,
        region: Region,
    ) -> Result<Node, Violation> {
        let newcomer = self.start_newcomer(region).await?;
        self.shows_everything(&newcomer, Pull::Recent).await?;
        newcomer.kill();
        Ok(newcomer)
    }

    /// Checks that a new replica in `region` starts in time.
    pub(super) async fn start_newcomer(&self, region: Region) -> Result<Node, Violation> {
        let plan = ReplicaPlan::roomy(region, Hold::Hot);
        let newcomer = Node::new_replica(&self.context, "newcomer".into(), plan);
        newcomer.start();
        // If the gatherer must give way first, a standby in London needs longer than a read waits.
        let is_up = || match self.compactors.iter().any(|it| it.region() != self.home()) {
            true => newcomer.is_ready(),
            false => newcomer.replica_status().is_some(),
        };
        let is_up = || is_up().then_some(()).ok_or("a newcomer is not up".into());
        self.within(CONVERGENCE_TIMEOUT, Promise::Convergence, is_up).await?;
        Ok(newcomer)
    }

    /// Many files earn more time than `limit`, but only for as long as merges keep replacing them.
    async fn compacts_within(&self, limit: Duration) -> Result<(), Violation> {
        let files = || self.manifest().files().map(|file| file.key()).collect::<Vec<_>>();
        // The files are counted once they hold the tides that were waiting to be folded.
        let (began, backlog) = (Instant::now(), self.newest_tide().tide);
        let is_folded = || match self.manifest().header.tide {
            folded if folded >= backlog => Ok(()),
            _ => Err(format!("tide {backlog} is not in the snapshot")),
        };
        self.within(limit, Promise::Bounded, is_folded).await?;
        let deadline = began + limit + CLEANUP_TIME_PER_FILE * self.files();
        let rest = limit.saturating_sub(began.elapsed());
        let mut outcome = self.within(rest, Promise::Bounded, || self.is_compact()).await;
        while outcome.is_err() && Instant::now() < deadline {
            let (before, more) = (files(), MERGE_STEP.min(deadline - Instant::now()));
            outcome = self.within(more, Promise::Bounded, || self.is_compact()).await;
            if files() == before {
                break;
            }
        }
        outcome
    }

    fn files(&self) -> u32 {
        self.manifest().files().count() as u32
    }

    /// Whether only running processes have logs, and the snapshot is the live rows, all value-only.
    fn is_compact(&self) -> Result<(), String> {
        let oracle = self.context.oracle.lock();
        let (manifest, everything) = (oracle.manifest(), oracle.counted());
        let logs = manifest.header.owners.len();
        let expires = self.plan().expire;
        if let Some(row) = oracle.row_due_within(NEAR_DEADLINE_MS).filter(|_| expires) {
            return Err(format!("{row:?} has not expired"));
        }
        // The reaper has a log too.
        if logs != self.replicas.len() + usize::from(expires) {
            return Err(format!("{logs} logs are live"));
        }
        let folded = oracle.writes_up_to(manifest.header.tide).unwrap_or_default();
        if let Some(write) = everything.missing_from(&folded) {
            return Err(format!("write {write} is not in the snapshot"));
        }
        if let Some(file) = manifest.files().find(|file| file.meta.rows_with_metadata > 0) {
            return Err(format!("{} still holds metadata", file.key()));
        }
        let stored: usize = manifest.files().map(|file| file.meta.rows as usize).sum();
        match oracle.rows(&everything).count() {
            live if live == stored => Ok(()),
            live => Err(format!("the snapshot stores {stored} rows for {live} that exist")),
        }
    }

    fn may_stay(&self, key: ObjectKey) -> bool {
        let is_seal = self.context.home().objects.lock().size_of(key) == Some(Seal::SIZE);
        let oracle = self.context.oracle.lock();
        match key {
            ObjectKey::Manifest | ObjectKey::NewestCopy | ObjectKey::LossReport(_) => true,
            ObjectKey::File(_) | ObjectKey::FileTwin(_) => oracle.keeps(key),
            ObjectKey::Tide(..) | ObjectKey::TideCopy(..) => is_seal,
            ObjectKey::Segment(position) if is_seal => oracle.may_leave_seal(position),
            ObjectKey::Segment(position) => {
                let objects = self.context.home().objects.lock();
                oracle.may_leave_segment(position, |at| objects.has_entry(ObjectKey::Segment(at)))
            }
            ObjectKey::GenerationMark(mark) => {
                tidemark_bucket::generation_marks::is_needed(mark, oracle.manifest().generation)
            }
            // A command that was interrupted while it tested the store.
            ObjectKey::Scratch(_) => true,
            ObjectKey::SavedMark(log) => !oracle.newest_tide().vector.is_retired(log),
            _ => false,
        }
    }
}
