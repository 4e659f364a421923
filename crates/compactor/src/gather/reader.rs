//! Tailing one replica's log, on the gatherer's behalf.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{Header, Seal, Segment};
use tidemark_bucket::log::{Found, Log, Tail, is_lost_segment};
use tidemark_bucket::{Bucket, Error, Key, Task};
use tidemark_crdt::{LogId, Op, Position, Seq, TideNo};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};

/// Segments read but not yet in a tide. When tides cannot be stored, reading stops here.
const BACKLOG: usize = 32;
/// It also stops when the large segments of all logs together have this many bytes of operations.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// A segment of up to this size is not counted, so that it never waits behind large ones.
const SMALL_SEGMENT: usize = 32 << 10;
/// About this many bytes of an operation are names that a sorted tide shares with its neighbours.
/// The rest are assumed not to compress.
const SHARED_OP_BYTES: usize = 32;
const MIN_STORED_OP_SIZE: usize = 6;
const WIDEST_WINDOW: u64 = 16;
/// After a large segment, a log's window is narrowed to about this many bytes.
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// The readers share this many probes in flight for each log. That is enough for busy logs on the far
/// side of the world.
const PROBES_PER_LOG: usize = 4;
/// A small fleet gets this many, so that all its logs can catch up at once.
const MIN_PROBE_LIMIT: usize = 1200;
/// The logs being sealed at once. Each needs a few dozen probes to rule out a hole.
const SEAL_CONCURRENCY: usize = 16;
const SEAL_INTERVAL: Duration = Duration::from_millis(500);
/// A log that needs repair is examined again this often.
const DAMAGE_RECHECK_INTERVAL: Duration = Duration::from_secs(2);

/// What a reader has found, in the order in which it did.
pub(super) enum Report {
    /// A segment, and when it came.
    Segment(Segment, Instant),
    /// All that the log held when this tide was cut has been reported.
    ReadToEnd(TideNo),
    /// The next segment is lost or unusable, so the log cannot be read to its end.
    Damaged,
    Sealed,
}

impl Report {
    /// The bytes of the operations in it.
    fn size(&self) -> usize {
        self.ops().map(Op::size).sum()
    }

    /// About how many bytes it adds to a tide.
    pub fn stored_size(&self) -> usize {
        self.ops().map(|op| op.size().saturating_sub(SHARED_OP_BYTES).max(MIN_STORED_OP_SIZE)).sum()
    }

    fn ops(&self) -> impl Iterator<Item = &Op> {
        let writes = if let Self::Segment(segment, _) = self { &segment.writes[..] } else { &[] };
        writes.iter().flat_map(|write| &write.ops)
    }
}

/// A report that waits to be taken, and the memory that it holds until then.
type Buffered = (Report, Option<OwnedSemaphorePermit>);

/// What the gatherer wants of a reader, besides reading.
#[derive(Clone, Copy, Default, PartialEq)]
struct Orders {
    /// Find the end of the log, now that this tide has been cut.
    drain_after: TideNo,
    seal: bool,
    /// The least time between two probes while the log is quiet.
    quiet_interval: Duration,
}

/// The readers of all live logs. A standby starts them before it takes over.
pub(super) struct Readers {
    pub by_log: BTreeMap<LogId, Reader>,
    /// The header of the last tide cut.
    pub last_cut: watch::Sender<Arc<Header>>,
    bucket: Bucket,
    /// Each request takes one of these.
    permits: Arc<Semaphore>,
    /// How many `permits` there are. The number follows the most logs that were live at once.
    probe_limit: usize,
    /// Each attempt to seal a log takes one of these.
    sealing: Arc<Semaphore>,
    /// One permit for each byte of [`MAX_BUFFERED_BYTES`].
    memory: Arc<Semaphore>,
}

impl Readers {
    /// Reads every log that is live in `header`, from the first segment that it does not include.
    pub fn start(bucket: &Bucket, header: &Arc<Header>) -> Self {
        let mut readers = Self {
            by_log: BTreeMap::new(),
            last_cut: watch::Sender::new(header.clone()),
            bucket: bucket.clone(),
            permits: Arc::new(Semaphore::new(MIN_PROBE_LIMIT)),
            probe_limit: MIN_PROBE_LIMIT,
            sealing: Arc::new(Semaphore::new(SEAL_CONCURRENCY)),
            memory: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
        };
        header.vector.logs.iter().for_each(|(&log, &included)| readers.add(log, included));
        readers
    }

    /// Reads `log` from the segment after `included`.
    pub fn add(&mut self, log: LogId, included: Seq) {
        let (sender, reports) = mpsc::channel(BACKLOG);
        let (orders, receiver) = watch::channel(Orders::default());
        let tail = Tail::new(self.bucket.clone(), Log::Replica(log), included + 1, WIDEST_WINDOW)
            .taking_turns(self.permits.clone());
        let (bucket, last_cut) = (self.bucket.clone(), self.last_cut.subscribe());
        let (sealing, memory) = (self.sealing.clone(), self.memory.clone());
        let reader = ReaderTask { bucket, log, tail, last_cut, sealing, memory };
        let task = self.bucket.env().spawn(reader.run(receiver, sender));
        self.by_log.insert(log, Reader { reports, orders, _task: task });
        let more = (PROBES_PER_LOG * self.by_log.len()).saturating_sub(self.probe_limit);
        self.permits.add_permits(more);
        self.probe_limit += more;
    }
}

pub(super) struct Reader {
    reports: mpsc::Receiver<Buffered>,
    orders: watch::Sender<Orders>,
    _task: Task<Option<()>>,
}

impl Reader {
    pub fn take(&mut self) -> Option<Report> {
        self.reports.try_recv().ok().map(|(report, _)| report)
    }

    pub fn drain(&self, after: TideNo) {
        self.orders.send_modify(|orders| orders.drain_after = after);
    }

    pub fn instruct(&self, seal: bool, quiet_interval: Duration) {
        self.orders.send_if_modified(|orders| {
            let new = Orders { seal, quiet_interval, ..*orders };
            std::mem::replace(orders, new) != new
        });
    }
}

struct ReaderTask {
    bucket: Bucket,
    log: LogId,
    tail: Tail<Segment>,
    last_cut: watch::Receiver<Arc<Header>>,
    sealing: Arc<Semaphore>,
    memory: Arc<Semaphore>,
}

impl ReaderTask {
    /// Returns at the seal, or when nobody listens any more.
    async fn run(
        mut self,
        mut orders: watch::Receiver<Orders>,
        reports: mpsc::Sender<Buffered>,
    ) -> Option<()> {
        let (mut drain_after, mut draining_since) = (0, None);
        let (mut next_seal, mut hole) = (Instant::now(), None);
        loop {
            let found = tokio::select! {
                biased;
                changed = orders.changed() => {
                    changed.ok()?;
                    self.tail.set_quiet_interval(orders.borrow().quiet_interval);
                    if std::mem::replace(&mut drain_after, orders.borrow().drain_after) != drain_after {
                        draining_since = Some(self.tail.hurry());
                    }
                    continue;
                }
                found = self.tail.next() => found,
            };
            match found {
                Found::Entry(segment, _) if self.last_cut.borrow().rules_out(segment.applied) => {
                    reports.send((Report::Damaged, None)).await.ok()?;
                    self.reject_last_segment().await?;
                    draining_since = draining_since.map(|_| self.tail.hurry());
                }
                Found::Entry(segment, _) => {
                    let report = Report::Segment(segment, Instant::now());
                    let memory = self.reserve(report.size()).await;
                    reports.send((report, memory)).await.ok()?
                }
                // If this seal is false, a later gatherer has passed us, and no tide of ours counts.
                Found::Seal(_) => return reports.send((Report::Sealed, None)).await.ok(),
                Found::Nothing(asked) => {
                    let head = self.tail.head();
                    if hole == Some(head) {
                        reports.send((Report::Damaged, None)).await.ok()?;
                    } else if draining_since.take_if(|since| asked >= *since).is_some() {
                        reports.send((Report::ReadToEnd(drain_after), None)).await.ok()?;
                    }
                    if orders.borrow().seal && Instant::now() >= next_seal {
                        hole = self.seal_unless_hole().await.unwrap_or(hole);
                        let pause =
                            if hole.is_some() { DAMAGE_RECHECK_INTERVAL } else { SEAL_INTERVAL };
                        next_seal = Instant::now() + pause;
                    }
                }
                Found::Corrupt(_) => reports.send((Report::Damaged, None)).await.ok()?,
            }
        }
    }

    /// Waits for room for a segment of `size` bytes, and expects the next ones to be as large.
    async fn reserve(&mut self, size: usize) -> Option<OwnedSemaphorePermit> {
        self.tail.set_max_window(
            (MAX_WINDOW_BYTES / size.max(1)).clamp(2, WIDEST_WINDOW as usize) as u64
        );
        if size <= SMALL_SEGMENT {
            return None;
        }
        self.memory.clone().acquire_many_owned(size.min(MAX_BUFFERED_BYTES) as u32).await.ok()
    }

    /// Tries to seal the first free slot. Returns that slot instead if the bucket has lost its segment.
    async fn seal_unless_hole(&mut self) -> tidemark_bucket::Result<Option<Seq>> {
        let position = Position { log: self.log, seq: self.tail.head() };
        let key = Key::Segment(position);
        let _permit = self.sealing.acquire().await;
        if is_lost_segment(&self.bucket, position).await? {
            Error::lost(key).raise_alarm();
            return Ok(Some(position.seq));
        }
        // Whether the seal or the owner's segment wins the slot, the tail will see it.
        self.bucket.create(key, Seal::FINAL.encode(key)).await.map(|_| None)
    }

    /// Goes back to the segment just read, which was stamped after tides that are not in this
    /// gatherer's chain. The log stops there until `repair` has rewritten the segment.
    async fn reject_last_segment(&mut self) -> Option<()> {
        let position = Position { log: self.log, seq: self.tail.head() - 1 };
        // The usual cause is that this gatherer has been replaced. Then no later tide is stored.
        let cut = self.last_cut.borrow().tide;
        self.last_cut.wait_for(|header| header.acknowledged > cut).await.ok()?;
        let why = "it was written after tides that the bucket no longer has";
        Error::corrupt(Key::Segment(position), why).raise_alarm();
        sleep(DAMAGE_RECHECK_INTERVAL).await;
        self.tail.skip_to(position.seq);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tidemark_bucket::{Env, Nonce};
    use tidemark_crdt::{Change, Json, RowKey, Write};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_segments_wait_in_the_bucket_and_small_ones_pass_them() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let header = Arc::new(Header::first(Nonce(1)));
        let value = Json::of(&"x".repeat(60_000)).unwrap();
        let row = RowKey::new("table", "key").unwrap();
        let op = Op { row, change: Change::Set { field: "field".into(), value } };
        let store = async |log, seq, ops: usize| {
            let writes = vec![Arc::new(Write::new(1, 1, vec![op.clone(); ops]))];
            let (segment, at) =
                (Segment { writes, ..Segment::empty(header.id()) }, Position { log, seq });
            bucket.put(Key::Segment(at), segment.encode(at)).await.unwrap();
        };
        for seq in 1..=24 {
            store(1, seq, 60).await;
        }
        store(2, 1, 0).await;
        let mut readers = Readers::start(&bucket, &header);
        for log in [1, 2] {
            readers.add(log, 0);
            sleep(Duration::from_secs(10)).await;
        }
        let mut take_all = |log| {
            let reader = readers.by_log.get_mut(&log).unwrap();
            std::iter::from_fn(|| reader.take()).count()
        };
        let buffered = MAX_BUFFERED_BYTES / (60 * op.size());
        assert_eq!((take_all(2), take_all(1)), (1, buffered));
        sleep(Duration::from_secs(10)).await;
        assert_eq!(take_all(1), 24 - buffered);
    }

    #[tokio::test(start_paused = true)]
    async fn every_log_of_a_large_fleet_is_read_in_one_round_trip() {
        let (logs, round_trip) = (3000, Duration::from_millis(80));
        let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let bucket = Bucket::new(store.clone(), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let header = Arc::new(Header::first(Nonce(1)));
        for at in (1..=logs).map(|log| Position { log, seq: 1 }) {
            bucket.put(Key::Segment(at), Segment::empty(header.id()).encode(at)).await.unwrap();
        }
        store.config_mut(|config| config.wait_get_per_call = round_trip);

        let mut readers = Readers::start(&bucket, &header);
        (1..=logs).for_each(|log| readers.add(log, 0));
        sleep(round_trip * 3 / 2).await;
        assert_eq!(readers.by_log.values_mut().filter_map(Reader::take).count(), logs as usize);
    }
}
