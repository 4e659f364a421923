//! Tailing one replica's log, on the gatherer's behalf.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{Seal, Segment};
use tidemark_bucket::log::{Found, Log, Probing, Tail};
use tidemark_bucket::{Bucket, Task};
use tidemark_crdt::{LogId, Seq, TideNo};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::Instant;

/// Segments read but not yet in a tide. When tides cannot be stored, reading stops here.
const BACKLOG: usize = 32;
const WIDEST_WINDOW: u64 = 16;
const SEAL_EVERY: Duration = Duration::from_millis(500);

/// What a reader has found, in the order in which it did.
pub(super) enum Report {
    /// A segment, and when it came.
    Segment(Segment, Instant),
    /// All that the log held when this tide was cut has been reported.
    ReadToEnd(TideNo),
    Sealed,
}

/// What the gatherer wants of a reader, besides reading.
#[derive(Clone, Copy, Default, PartialEq)]
struct Orders {
    /// Find the end of the log, now that this tide has been cut.
    drain_after: TideNo,
    seal: bool,
}

pub(super) struct Reader {
    reports: mpsc::Receiver<Report>,
    orders: watch::Sender<Orders>,
    _task: Task<()>,
}

impl Reader {
    /// Reads `log` from the segment after `included`. Each request takes one of `turns`.
    pub fn start(bucket: &Bucket, log: LogId, included: Seq, turns: &Arc<Semaphore>) -> Self {
        let (sender, reports) = mpsc::channel(BACKLOG);
        let (orders, receiver) = watch::channel(Orders::default());
        let log = Log::Replica(log);
        let tail = Tail::new(bucket.clone(), log, included + 1, Probing::Creeping, WIDEST_WINDOW);
        let work = read(bucket.clone(), log, tail.taking_turns(turns.clone()), receiver, sender);
        Self { reports, orders, _task: bucket.env().spawn(async { work.await.unwrap_or(()) }) }
    }

    pub fn take(&mut self) -> Option<Report> {
        self.reports.try_recv().ok()
    }

    pub fn drain(&self, after: TideNo) {
        self.orders.send_modify(|orders| orders.drain_after = after);
    }

    pub fn set_sealing(&self, seal: bool) {
        self.orders.send_if_modified(|orders| std::mem::replace(&mut orders.seal, seal) != seal);
    }
}

/// Returns at the seal, or when nobody listens any more.
async fn read(
    bucket: Bucket,
    log: Log,
    mut tail: Tail<Segment>,
    mut orders: watch::Receiver<Orders>,
    reports: mpsc::Sender<Report>,
) -> Option<()> {
    let (mut drain_after, mut draining_since) = (0, None);
    let mut next_seal = Instant::now();
    loop {
        let found = tokio::select! {
            biased;
            changed = orders.changed() => {
                changed.ok()?;
                if std::mem::replace(&mut drain_after, orders.borrow().drain_after) != drain_after {
                    draining_since = Some(tail.hurry());
                }
                continue;
            }
            found = tail.next() => found,
        };
        match found {
            Found::Entry(segment, _) => {
                reports.send(Report::Segment(segment, Instant::now())).await.ok()?
            }
            // If this seal is false, a later gatherer has passed us, and no tide of ours counts.
            Found::Seal(_) => return reports.send(Report::Sealed).await.ok(),
            Found::Nothing(asked) => {
                if draining_since.take_if(|since| asked >= *since).is_some() {
                    reports.send(Report::ReadToEnd(drain_after)).await.ok()?;
                }
                if orders.borrow().seal && Instant::now() >= next_seal {
                    // Whether the seal or the owner's segment wins the slot, the tail will see it.
                    let key = log.slot(tail.head());
                    bucket.create(key, Seal::FINAL.encode(key)).await.ok();
                    next_seal = Instant::now() + SEAL_EVERY;
                }
            }
            Found::Corrupt(_) => {}
        }
    }
}
