//! Liveness checks: what must become true of a cluster once the faults have ended.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::sleep;

use super::api::{Digest, Outcome, Pull, Query, Row, RowId, Slot};
use super::history::{Call, Event, Exchange, Micros};
use super::promise::Promise;
use super::test_run::{TestRun, within};
use crate::cluster::Node;

const CONVERGENCE_DEADLINE: Duration = Duration::from_secs(10);
const RECOVERY_DEADLINE: Duration = Duration::from_secs(10);
const SHRINK_DEADLINE: Duration = Duration::from_secs(15);
/// A missed deadline has already failed the test run. Waiting this much longer shows whether the
/// cluster is late or stuck.
const GRACE_PERIOD: Duration = Duration::from_secs(30);

/// "Almost nothing": a manifest, some seals, and a few seconds of empty tides and segments.
const EMPTY_BUCKET_BYTES: u64 = 64 << 10;
/// Less than the keys of the deleted ballast, so that their tombstones cannot hide in it.
const EMPTY_SNAPSHOT_BYTES: u64 = 4 << 10;

impl TestRun<'_> {
    /// Declares that no fault is left on the running replicas, and gives each the time that it is
    /// allowed to save a write. The load must be running.
    pub async fn recover(&self) {
        let at = self.now();
        let replicas = self.running_replicas();
        for &replica in &replicas {
            self.recorder.record(Event::Healed { replica, at });
        }
        while self.time_left(at, RECOVERY_DEADLINE) > Duration::ZERO {
            if replicas.iter().all(|&replica| self.has_saved_since(replica, at)) {
                return self.note(format!("every replica has saved, after {:.1?}", self.since(at)));
            }
            sleep(Duration::from_millis(100)).await;
        }
        self.note("some replica has not saved within 10 s");
    }

    /// Demands that the running replicas agree within 10 s of the last write, and then reads every
    /// row from each of them for the checker.
    pub async fn converge(&self) -> Result<Digest> {
        self.converge_since(self.last_write()).await
    }

    /// Like [`converge`](Self::converge), for when a fault outlasted the last write.
    pub async fn converge_since(&self, since: Micros) -> Result<Digest> {
        let agree = async || self.common_digest().await;
        let digest = self.demand(Promise::Convergence, since, CONVERGENCE_DEADLINE, agree).await?;
        self.note(format!(
            "the replicas agree on {} rows, after {:.1?}",
            digest.rows,
            self.since(since)
        ));

        let replicas = self.running_replicas();
        let scans = join_all(replicas.iter().map(|&replica| self.read_everything(replica))).await;
        // A write of unknown outcome may yet have landed between the digest and the scans.
        let unchanged = self.common_digest().await.is_ok_and(|again| again == digest);
        for (replica, rows) in replicas.iter().zip(scans) {
            let rows = rows.with_context(|| format!("cannot scan replica {replica}"))?.len() as u64;
            if unchanged && rows != digest.rows {
                let detail = format!("replica {replica} has {rows} rows, but not by its digest");
                self.broken(Promise::Vector, detail);
            }
        }
        Ok(digest)
    }

    /// Scans every table that was ever written to.
    pub async fn read_everything(&self, replica: usize) -> Result<Vec<Row>> {
        let tables: BTreeSet<String> = self.rows_written().into_iter().map(|id| id.table).collect();
        let (mut session, mut rows) = (self.session(), Vec::new());
        for table in tables {
            rows.extend(session.scan_table(replica, &table, Pull::Recent).await?);
        }
        Ok(rows)
    }

    /// Deletes every row, and demands that within 15 s the bucket holds almost nothing, in at most
    /// this many objects. The database must have [short intervals](super::short_intervals).
    pub async fn empty_the_database(&self, objects: usize) -> Result<()> {
        self.note(format!("deleting every row from {} bytes", self.bucket.bytes("").await?));
        let mut session = self.session();
        for rows in Vec::from_iter(self.rows_written()).chunks(1000) {
            let outcome = session.write(0, rows.iter().map(RowId::delete)).await;
            outcome.saved().context("cannot delete the rows")?;
        }
        let deleted = self.now();

        let shrunk = async || {
            let listing = self.bucket.list("").await?;
            let (count, bytes) = (listing.len(), listing.values().sum::<u64>());
            let snapshot = listing.iter().filter(|(name, _)| name.starts_with("snapshots/"));
            let snapshot: u64 = snapshot.map(|(_, size)| size).sum();
            let size = format!("{count} objects of {bytes} bytes, {snapshot} in the snapshot");
            let small = bytes <= EMPTY_BUCKET_BYTES && snapshot <= EMPTY_SNAPSHOT_BYTES;
            ensure!(small && count <= objects, "with no row left, the bucket holds {size}");
            self.note(format!("after {:.1?} the bucket holds {size}", self.since(deleted)));
            Ok(())
        };
        let (shrunk, digest) = tokio::join!(
            self.demand(Promise::Bounded, deleted, SHRINK_DEADLINE, shrunk),
            self.converge_since(deleted)
        );
        let rows = digest?.rows.max(self.common_digest().await?.rows);
        ensure!(rows == 0, "{}: {rows} rows are left", Promise::Deleted);
        shrunk
    }

    /// Demands that `tidemark verify` finds nothing wrong.
    pub async fn verify(&self) {
        if let Err(error) = self.cluster.run_tool("verify", &[]).await {
            self.broken(Promise::Interface, format!("{error:#}"));
        }
    }

    /// Demands that `tidemark export` writes the rows that the replicas show, once they agree.
    pub async fn export_is_complete(&self) -> Result<()> {
        let replica = *self.running_replicas().first().context("no replica is running")?;
        // Only what is in a tide has to be exported, and a strong read waits for that.
        let before = self.session().read(replica, Query::Digest, Pull::Strong).await?;
        let export = self.cluster.run_tool("export", &[]).await?;
        let shown = self.read_everything(replica).await?;
        let after = self.session().read(replica, Query::Digest, Pull::Strong).await?;

        let exported = export.lines().map(serde_json::from_str::<Row>);
        let mut exported = exported.collect::<Result<Vec<_>, _>>().context("a bad export")?;
        exported.sort_by_key(Row::id);
        if before.digest != after.digest {
            self.note("a late write has landed, so the export cannot be compared");
        } else if exported != shown {
            let first = exported.iter().zip(&shown).find(|(exported, shown)| exported != shown);
            let counts = format!("{} rows are exported and {} shown", exported.len(), shown.len());
            self.broken(Promise::Vector, format!("{counts}; the first to differ: {first:?}"));
        }
        Ok(())
    }

    /// Waits until compactor processes are doing both of their jobs, and returns the gatherer.
    pub async fn wait_for_compactors(&self) -> Result<Node> {
        within(GRACE_PERIOD, async || {
            self.cluster.compactor_that_is("compacting").await.context("no compactor compacts")?;
            self.cluster.compactor_that_is("gathering").await.context("no compactor gathers")
        })
        .await
    }

    /// Reports `promise` as broken unless `attempt` succeeds within `limit` of `since`.
    pub async fn demand<T>(
        &self,
        promise: Promise,
        since: Micros,
        limit: Duration,
        mut attempt: impl AsyncFnMut() -> Result<T>,
    ) -> Result<T> {
        match within(self.time_left(since, limit), &mut attempt).await {
            Ok(value) => Ok(value),
            Err(error) => {
                let waited = self.since(since);
                self.broken(promise, format!("not done in {limit:?} ({waited:.1?} in): {error:#}"));
                within(GRACE_PERIOD, attempt).await.with_context(|| promise.to_string())
            }
        }
    }

    /// The time that has passed since a moment of the test run.
    pub fn since(&self, then: Micros) -> Duration {
        Duration::from_micros(self.now() - then)
    }

    fn time_left(&self, since: Micros, limit: Duration) -> Duration {
        limit.saturating_sub(self.since(since))
    }

    /// The digest of all running replicas, if they have the same one and every saved write.
    async fn common_digest(&self) -> Result<Digest> {
        let replicas = self.running_replicas();
        let ask = async |&replica| self.session().read(replica, Query::Digest, Pull::Recent).await;
        let answers = join_all(replicas.iter().map(ask)).await;

        let (saved, mut digests) = (self.saved_slots(), Vec::new());
        for (replica, answer) in replicas.iter().zip(answers) {
            let answer = answer.with_context(|| format!("replica {replica} gives no digest"))?;
            let lacking = saved.iter().find(|&&slot| !answer.version.includes(slot));
            ensure!(lacking.is_none(), "replica {replica} lacks {lacking:?}: {:?}", answer.version);
            digests.extend(answer.digest);
        }
        ensure!(digests.windows(2).all(|pair| pair[0] == pair[1]), "digests differ: {digests:?}");
        digests.pop().context("no replica is running")
    }

    fn has_saved_since(&self, replica: usize, since: Micros) -> bool {
        let history = self.recorder.history();
        let mut recent = history.calls.iter().rev().take_while(|call| call.answered >= since);
        recent.any(|call| call.replica == replica && call.sent >= since && saved(call).is_some())
    }

    fn saved_slots(&self) -> Vec<Slot> {
        self.recorder.history().calls.iter().filter_map(saved).collect()
    }

    fn last_write(&self) -> Micros {
        let history = self.recorder.history();
        let last = history.calls.iter().rfind(|call| matches!(call.exchange, Exchange::Write(..)));
        last.map_or(0, |call| call.answered)
    }

    fn rows_written(&self) -> BTreeSet<RowId> {
        let history = self.recorder.history();
        let writes = history.calls.iter().filter_map(|call| match &call.exchange {
            Exchange::Write(write, _) => Some(write),
            _ => None,
        });
        writes.flat_map(|write| &write.ops).map(|op| op.row.clone()).collect()
    }
}

fn saved(call: &Call) -> Option<Slot> {
    match call.exchange {
        Exchange::Write(_, Outcome::Saved(slot)) => Some(slot),
        _ => None,
    }
}
