//! A long process pause. A replica is paused in mid-write, the other nodes go on and sweep all that
//! it missed, and then it resumes with its old state.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::cluster::{Cluster, Node};
use crate::torture::api::{Op, Outcome, Pull, Query, RowId, Slot};
use crate::torture::mark::Mark;
use crate::torture::workload::noise;
use crate::torture::{Listing, Promise, TestRun, Verdict, within};

/// The replica in Sydney, where the most writes are in flight at any moment.
const PAUSED: usize = 2;
const ELSEWHERE: usize = 0;

/// Half of what the random keys of the deleted rows take, however well they are compressed.
const SNAPSHOT_WITHOUT_TOMBSTONES: u64 = 8 << 10;
/// Every other object of a log is larger.
const SEAL_SIZE: u64 = 22;
const SWEEP_ALLOWANCE: Duration = Duration::from_secs(45);

/// A replica is paused with writes in flight and more queued in its sockets. Its rows are deleted
/// elsewhere, and the segments, tides and tombstones that it never read are swept. When it resumes,
/// no saved write is lost, no row returns, and it is current within 10 s.
///
/// The pause lasts for `at_least`, and up to 45 s more if the sweeping needs it.
pub async fn paused_replica(cluster: &Cluster, at_least: Duration) -> Result<Verdict> {
    TestRun::run("paused-replica", cluster, 1, async |test| {
        let scenario = Scenario::begin(test, at_least + SWEEP_ALLOWANCE).await?;
        let before = test.bucket.list("").await?;

        let (earlier, log) = (scenario.send_writes(40).await, scenario.first_slot.log);
        cluster.pause(Node::Replica(PAUSED))?;
        let paused = test.now();
        let in_flight = earlier.iter().filter(|write| !write.outcome.is_finished()).count();
        test.note(format!("paused log {log} with {in_flight} writes unanswered"));
        ensure!(in_flight > 0, "the pause caught no write in flight");
        sleep(Duration::from_millis(100)).await;
        let queued = scenario.send_writes(40).await;

        scenario.delete_elsewhere().await?;
        scenario.wait_until_swept(&before).await?;
        sleep(at_least.saturating_sub(test.since(paused))).await;

        test.note(format!("resuming it after {:.0?}", test.since(paused)));
        scenario.resume().await?;
        scenario.check_rows_stay_deleted(earlier, queued).await
    })
    .await
}

struct Scenario<'a> {
    test: &'a TestRun<'a>,
    /// The rows that will be deleted while the replica is paused.
    to_delete: Vec<RowId>,
    /// The row that takes a mark from each write, and is not deleted.
    ledger: RowId,
    /// Where the replica saved the rows, before its pause.
    first_slot: Slot,
    max_pause: Duration,
}

/// The `missed` objects that are still there `now`, besides the seals that must stay: the pair that
/// ends the paused `log`, and one seal and one copy for each term.
fn unswept<'a>(missed: &'a Listing, now: &Listing, log: u64) -> Vec<&'a String> {
    let (log, mut log_seals) = (log.to_string(), 0);
    let (mut sealed_terms, mut copied_seals) = (BTreeSet::new(), BTreeSet::new());
    let mut is_needed_seal = |name: &str| match name.split('/').collect::<Vec<_>>()[..] {
        ["tides", .., term, _] => sealed_terms.insert(term.to_owned()),
        ["copies", .., last] if last.starts_with("tide-") => {
            copied_seals.insert(last.rsplit('-').next().map(str::to_owned))
        }
        ["logs", .., owner, _] if owner == log => {
            log_seals += 1;
            log_seals <= 2
        }
        _ => false,
    };
    let is_left = |name: &&String| {
        now.get(*name).is_some_and(|&size| !(size == SEAL_SIZE && is_needed_seal(name)))
    };
    missed.keys().filter(is_left).collect()
}

struct SentWrite {
    mark: Op,
    outcome: JoinHandle<Outcome>,
}

impl<'a> Scenario<'a> {
    /// The replica that will be paused writes the rows, and every replica reads them.
    async fn begin(test: &'a TestRun<'a>, max_pause: Duration) -> Result<Self> {
        let mut rng = test.rng();
        let to_delete: Vec<_> =
            (0..1000).map(|_| RowId::new("doomed", noise(&mut rng, 32))).collect();
        let bookings = to_delete.iter().map(|row| row.set("status", "booked"));
        let first_slot = test.session().write(PAUSED, bookings).await.saved()?;
        test.converge().await?;
        let ledger = RowId::new("ledger", "sleeper");
        Ok(Self { test, to_delete, ledger, first_slot, max_pause })
    }

    /// Sends that replica writes to the rows in quick succession, each from a client of its own.
    /// Half of the clients wait for as long as it takes, and the others soon disconnect.
    async fn send_writes(&self, count: usize) -> Vec<SentWrite> {
        let mut sent = Vec::new();
        for (index, row) in self.to_delete.iter().take(count).enumerate() {
            sleep(Duration::from_millis(10)).await;
            let mut client = self.test.session();
            client.timeout = Duration::from_secs(20);
            client.client_timeout = match index % 2 {
                0 => Duration::from_secs(2),
                _ => self.max_pause + Duration::from_secs(30),
            };
            let mark = self.test.workload.mark(&self.ledger);
            let ops = [row.set("status", "loaded"), row.incr("scans", 1), mark.clone()];
            let outcome = tokio::spawn(async move { client.write(PAUSED, ops).await });
            sent.push(SentWrite { mark, outcome });
        }
        sent
    }

    async fn delete_elsewhere(&self) -> Result<()> {
        let mut session = self.test.session();
        session.write(ELSEWHERE, self.to_delete.iter().map(RowId::delete)).await.saved()?;
        // Another replica can only answer this session once the delete is in a tide.
        session.get(ELSEWHERE + 1, &self.to_delete[0]).await?;
        self.test.note("its rows are deleted");
        Ok(())
    }

    async fn wait_until_swept(&self, before_pause: &Listing) -> Result<()> {
        let mut missed = self.test.bucket.list("").await?;
        missed.retain(|name, _| !before_pause.contains_key(name));
        let mut session = self.test.session();
        within(self.max_pause, async || {
            sleep(Duration::from_millis(500)).await;
            let version = session.get(ELSEWHERE, &self.ledger).await?.version;
            ensure!(!version.logs.contains_key(&self.first_slot.log), "it is not retired");
            let now = self.test.bucket.list("").await?;
            let mut left = unswept(&missed, &now, self.first_slot.log);
            // A live log has one mark, which its owner overwrites. No other replica reads it.
            left.retain(|name| {
                !version.logs.keys().any(|log| name.ends_with(&format!("/saved-{log}")))
            });
            ensure!(left.is_empty(), "more than seals are left of what it missed: {left:?}");
            let snapshot = self.test.bucket.bytes("snapshots/").await?;
            ensure!(snapshot < SNAPSHOT_WITHOUT_TOMBSTONES, "the snapshot has {snapshot} bytes");
            Ok(())
        })
        .await?;
        self.test.note(format!("it is retired, and {} objects are swept", missed.len()));
        Ok(())
    }

    /// Once resumed, the replica may answer from its old state only if it marks the answer stale.
    async fn resume(&self) -> Result<()> {
        let test = self.test;
        test.cluster.resume(Node::Replica(PAUSED))?;
        let resumed = test.now();
        let is_current = async || {
            let answer = test.session().get(PAUSED, &self.to_delete[0]).await?;
            if answer.row().is_some() && !answer.stale {
                test.broken(Promise::CutOff, "a read from before the pause is not marked stale");
            }
            ensure!(answer.row().is_none(), "the resumed replica still shows a deleted row");
            Ok(())
        };
        let saves = async || {
            let write = [test.workload.mark(&self.ledger)];
            Ok(test.session().write(PAUSED, write).await.saved()?)
        };
        let ten_seconds = Duration::from_secs(10);
        let (current, saving) = tokio::join!(
            test.demand(Promise::Convergence, resumed, ten_seconds, is_current),
            test.demand(Promise::Recovery, resumed, ten_seconds, saves),
        );
        current.and(saving)?;
        test.converge_since(resumed).await.map(drop)
    }

    /// The history checker verifies that each saved write is there, and each refused one is not.
    async fn check_rows_stay_deleted(
        &self,
        earlier: Vec<SentWrite>,
        queued: Vec<SentWrite>,
    ) -> Result<()> {
        let mut queued_marks = Vec::new();
        for write in earlier {
            write.outcome.await?;
        }
        for write in queued {
            write.outcome.await?;
            queued_marks.push(write.mark);
        }

        // A strong read makes sure that any write which the resumed replica saved has arrived.
        let ledger = Query::Get(self.ledger.clone());
        let ledger = self.test.session().read(ELSEWHERE, ledger, Pull::Strong).await?;
        let marks = queued_marks.iter().filter_map(|op| Mark::of(&op.change));
        let stamped = marks.filter(|mark| mark.times_in(ledger.row()) > 0).count();
        ensure!(stamped == 0, "{stamped} writes that had waited in its sockets took effect");

        let rows = self.test.converge_since(self.test.now()).await?.rows;
        ensure!(rows == 1, "{}: there are {rows} rows, not just the ledger", Promise::Deleted);
        self.test.verify().await;
        Ok(())
    }
}
