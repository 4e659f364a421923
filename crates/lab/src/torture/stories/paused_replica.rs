//! The hardest thing that happens to a replica: it freezes in mid-write, the world moves on and
//! sweeps up after itself, and then it wakes as if nothing had happened.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::cluster::{Cluster, Node};
use crate::torture::api::{Op, Outcome, Pull, Query, RowId, Slot};
use crate::torture::mark::Mark;
use crate::torture::workload::noise;
use crate::torture::{Listing, Promise, Trial, Verdict, within};

/// The one in Sydney, where the most writes are in flight at any moment.
const SLEEPER: usize = 2;
const ELSEWHERE: usize = 0;

/// Half of what the doomed rows' random keys take, however well they are compressed.
const SNAPSHOT_WITHOUT_TOMBSTONES: u64 = 8 << 10;
const SWEEP_ALLOWANCE: Duration = Duration::from_secs(45);

/// A replica is paused with writes in flight and more queued in its sockets. Its rows are deleted
/// elsewhere, and the segments, tides and tombstones that it never read are swept. When it wakes,
/// no saved write is lost, no row returns, and it is current within 10 s.
///
/// The pause lasts for `at_least`, and up to 45 s more if the sweeping needs it.
pub async fn paused_replica(cluster: &Cluster, at_least: Duration) -> Result<Verdict> {
    Trial::run("paused-replica", cluster, 1, async |trial| {
        let story = Story::begin(trial, at_least + SWEEP_ALLOWANCE).await?;
        let before = trial.bucket.list("").await?;

        let (earlier, log) = (story.send_writes(40).await, story.sleepers_slot.log);
        cluster.pause(Node::Replica(SLEEPER))?;
        let paused = trial.now();
        let in_flight = earlier.iter().filter(|write| !write.outcome.is_finished()).count();
        trial.note(format!("paused log {log} with {in_flight} writes unanswered"));
        ensure!(in_flight > 0, "the pause caught no write in flight");
        sleep(Duration::from_millis(100)).await;
        let queued = story.send_writes(40).await;

        story.delete_elsewhere().await?;
        story.wait_until_swept(&before).await?;
        sleep(at_least.saturating_sub(trial.since(paused))).await;

        trial.note(format!("waking it after {:.0?}", trial.since(paused)));
        story.wake().await?;
        story.nothing_came_back(earlier, queued).await
    })
    .await
}

struct Story<'a> {
    trial: &'a Trial<'a>,
    /// The rows that will be deleted behind the sleeper's back.
    doomed: Vec<RowId>,
    /// Takes a mark from each write, and is not deleted.
    ledger: RowId,
    sleepers_slot: Slot,
    longest_pause: Duration,
}

struct SentWrite {
    mark: Op,
    outcome: JoinHandle<Outcome>,
}

impl<'a> Story<'a> {
    /// The sleeper writes the rows, and everyone reads them.
    async fn begin(trial: &'a Trial<'a>, longest_pause: Duration) -> Result<Self> {
        let mut rng = trial.rng();
        let doomed: Vec<_> = (0..1000).map(|_| RowId::new("doomed", noise(&mut rng, 32))).collect();
        let bookings = doomed.iter().map(|row| row.set("status", "booked"));
        let sleepers_slot = trial.session().write(SLEEPER, bookings).await.saved()?;
        trial.converge().await?;
        let ledger = RowId::new("ledger", "sleeper");
        Ok(Self { trial, doomed, ledger, sleepers_slot, longest_pause })
    }

    /// Sends the sleeper writes to doomed rows in quick succession, each from a client of its own.
    /// Half of the clients wait for as long as it takes, and the others soon hang up.
    async fn send_writes(&self, count: usize) -> Vec<SentWrite> {
        let mut sent = Vec::new();
        for (index, row) in self.doomed.iter().take(count).enumerate() {
            sleep(Duration::from_millis(10)).await;
            let mut client = self.trial.session();
            client.timeout = Duration::from_secs(20);
            client.patience = match index % 2 {
                0 => Duration::from_secs(2),
                _ => self.longest_pause + Duration::from_secs(30),
            };
            let mark = self.trial.workload.mark(&self.ledger);
            let ops = [row.set("status", "loaded"), row.incr("scans", 1), mark.clone()];
            let outcome = tokio::spawn(async move { client.write(SLEEPER, ops).await });
            sent.push(SentWrite { mark, outcome });
        }
        sent
    }

    async fn delete_elsewhere(&self) -> Result<()> {
        let mut session = self.trial.session();
        session.write(ELSEWHERE, self.doomed.iter().map(RowId::delete)).await.saved()?;
        // Another replica can only answer this session once the delete is in a tide.
        session.get(ELSEWHERE + 1, &self.doomed[0]).await?;
        self.trial.note("its rows are deleted");
        Ok(())
    }

    async fn wait_until_swept(&self, before_pause: &Listing) -> Result<()> {
        let mut missed = self.trial.bucket.list("").await?;
        missed.retain(|name, _| !before_pause.contains_key(name));
        let mut session = self.trial.session();
        within(self.longest_pause, async || {
            sleep(Duration::from_millis(500)).await;
            let version = session.get(ELSEWHERE, &self.ledger).await?.version;
            ensure!(!version.logs.contains_key(&self.sleepers_slot.log), "it is not retired");
            let now = self.trial.bucket.list("").await?;
            let left: Vec<_> = missed.keys().filter(|&name| now.contains_key(name)).collect();
            ensure!(left.len() <= 1, "more than a seal is left of what it missed: {left:?}");
            let snapshot = self.trial.bucket.bytes("snapshots/").await?;
            ensure!(snapshot < SNAPSHOT_WITHOUT_TOMBSTONES, "the snapshot has {snapshot} bytes");
            Ok(())
        })
        .await?;
        self.trial.note(format!("it is retired, and {} objects are swept", missed.len()));
        Ok(())
    }

    /// From its first instant awake, it may answer from its old state only if it calls that stale.
    async fn wake(&self) -> Result<()> {
        let trial = self.trial;
        trial.cluster.resume(Node::Replica(SLEEPER))?;
        let woke = trial.now();
        let is_current = async || {
            let answer = trial.session().get(SLEEPER, &self.doomed[0]).await?;
            if answer.row().is_some() && !answer.stale {
                trial.broken(Promise::CutOff, "a read from before the pause is not marked stale");
            }
            ensure!(answer.row().is_none(), "the sleeper still shows a deleted row");
            Ok(())
        };
        let saves = async || {
            let write = [trial.workload.mark(&self.ledger)];
            Ok(trial.session().write(SLEEPER, write).await.saved()?)
        };
        let ten_seconds = Duration::from_secs(10);
        let (current, saving) = tokio::join!(
            trial.demand(Promise::Convergence, woke, ten_seconds, is_current),
            trial.demand(Promise::Recovery, woke, ten_seconds, saves),
        );
        current.and(saving)?;
        trial.converge_since(woke).await.map(drop)
    }

    /// That each saved write is there and each refused one is not is left to the checker.
    async fn nothing_came_back(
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

        // A strong read makes sure that anything which the sleeper slipped in has arrived.
        let ledger = Query::Get(self.ledger.clone());
        let ledger = self.trial.session().read(ELSEWHERE, ledger, Pull::Strong).await?;
        let marks = queued_marks.iter().filter_map(|op| Mark::of(&op.change));
        let stamped = marks.filter(|mark| mark.times_in(ledger.row()) > 0).count();
        ensure!(stamped == 0, "{stamped} writes that had waited in its sockets took effect");

        let rows = self.trial.converge_since(self.trial.now()).await?.rows;
        ensure!(rows == 1, "{}: there are {rows} rows, not just the ledger", Promise::Deleted);
        self.trial.verify().await;
        Ok(())
    }
}
