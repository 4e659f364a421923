//! One term of gathering.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tidemark_bucket::format::{Role, Tide, Timing};
use tidemark_bucket::log::{Holder, Progress, fill};
use tidemark_bucket::{Key, Nonce, Task};
use tidemark_crdt::{LogId, Op, TideNo, Write, gather};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep_until};

use super::joins::{Joins, watch_joins};
use super::ledger::Ledger;
use super::reader::{Reader, Report};
use super::rhythm::{HEARTBEAT, Rhythm};
use super::standby::Standby;

/// Tides being stored at once.
const PIPELINE: usize = 24;
/// Enough for 300 busy logs from the far side of the world.
const PROBES_AT_ONCE: usize = 1200;
/// A tide stops taking segments at this size, so that a backlog comes out in pieces.
const LARGEST_TIDE: usize = 4 << 20;
/// A gatherer that cannot read must not look alive, or nobody would replace it.
const BLIND_FOR: Duration = Duration::from_secs(2);
const UNLISTED_FOR: Duration = Duration::from_secs(15);
/// Recent tides are kept up to this many bytes, to write one again if it is found damaged.
const SPARE_COPIES: usize = 8 << 20;

pub(super) struct Reign<'a> {
    process: &'a Standby,
    term: Nonce,
    first_tide: TideNo,
    began: Instant,
    ledger: Ledger,
    rhythm: Rhythm,
    readers: BTreeMap<LogId, Reader>,
    turns: Arc<Semaphore>,
    /// The log that the next tide takes from first, so that large tides starve none.
    first_served: LogId,
    joins: watch::Receiver<Joins>,
    _listing: Task<()>,
    /// Each yields what holds its slot, and the beat of its tide.
    storing: FuturesOrdered<Task<(Holder, Instant)>>,
    last_stored: Instant,
    copies: VecDeque<(Key, Bytes)>,
    mending: Option<(Instant, Task<()>)>,
}

/// What the readers have found since the last beat.
#[derive(Default)]
struct Haul {
    writes: Vec<(LogId, Arc<Write>)>,
    /// When the last segment of each steady log came.
    arrivals: BTreeMap<LogId, Instant>,
    any_log_ended: bool,
}

impl<'a> Reign<'a> {
    pub fn new(process: &'a Standby, term: Nonce, after: Progress) -> Self {
        let Standby { bucket, config, .. } = process;
        let (joins, listing) = watch_joins(bucket, term);
        let turns = Arc::new(Semaphore::new(PROBES_AT_ONCE));
        let logs = after.header.vector.logs.iter();
        Self {
            process,
            term,
            first_tide: after.header.tide + 1,
            began: Instant::now(),
            ledger: Ledger::new(&after.header, term, config),
            rhythm: Rhythm::new(config.tide_gap),
            readers: logs
                .map(|(&log, &seq)| (log, Reader::start(bucket, log, seq, &turns)))
                .collect(),
            turns,
            first_served: 0,
            joins,
            _listing: listing,
            storing: FuturesOrdered::new(),
            last_stored: Instant::now(),
            copies: VecDeque::new(),
            mending: None,
        }
    }

    /// Gathers until it must stop, and says why.
    pub async fn run(mut self) -> &'static str {
        loop {
            tokio::select! {
                biased;
                Some((holder, beat)) = self.storing.next() => {
                    if holder != Holder::Us {
                        return "another gatherer has sealed this term";
                    }
                    self.on_stored(beat);
                }
                () = sleep_until(self.rhythm.beat()) => {
                    if let Some(why) = self.reason_to_stop() {
                        return why;
                    }
                    self.on_beat();
                }
            }
        }
    }

    fn reason_to_stop(&self) -> Option<&'static str> {
        let (at, joins) = (self.process.progress.borrow(), self.joins.borrow());
        let last_read = self.process.bucket.last_read().unwrap_or(self.began);
        if at.header.tide >= self.first_tide && at.term != self.term {
            Some("another gatherer has taken over")
        } else if joins.handover && self.process.config.gatherer.role == Role::Replica {
            Some("a compactor asked for the job")
        } else if last_read.elapsed() > BLIND_FOR || joins.listed_at.elapsed() > UNLISTED_FOR {
            Some("the bucket cannot be read")
        } else {
            None
        }
    }

    fn on_stored(&mut self, beat: Instant) {
        self.rhythm.stored(beat);
        // In an outage no replica can raise its floor, so that time must not count against them.
        self.ledger.age(self.last_stored.elapsed().min(HEARTBEAT.mul_f64(1.1)));
        self.last_stored = Instant::now();
    }

    fn on_beat(&mut self) {
        let beat = self.rhythm.step(self.readers.len());
        self.mend();
        if self.storing.len() >= PIPELINE {
            return;
        }
        let admitted = self.admit();
        let haul = self.collect();
        let news =
            admitted || haul.any_log_ended || !haul.writes.is_empty() || self.ledger.is_awaited();
        if news || self.rhythm.owes_tide(beat) {
            self.cut(beat, &haul);
        }
        if let Some(after) = self.ledger.begin_drain() {
            self.readers.values().for_each(|reader| reader.drain(after));
        }
    }

    /// Admits whoever is waiting, and says whether anyone was.
    fn admit(&mut self) -> bool {
        let before = self.readers.len();
        if self.joins.has_changed().unwrap_or(false) {
            for (&nonce, join) in &self.joins.borrow_and_update().waiting {
                if let Some(log) = self.ledger.admit(nonce, join.clone()) {
                    tracing::info!(log, name = %join.name, "admitting a replica");
                    self.readers
                        .insert(log, Reader::start(&self.process.bucket, log, 0, &self.turns));
                }
            }
        }
        self.readers.len() > before
    }

    /// Takes what the readers have found.
    fn collect(&mut self) -> Haul {
        let (mut haul, mut size) = (Haul::default(), 0);
        let mut logs: Vec<_> = self.readers.keys().copied().collect();
        let turn = logs.partition_point(|&log| log < self.first_served);
        logs.rotate_left(turn);
        for log in logs {
            while size < LARGEST_TIDE
                && let Some(report) = self.readers.get_mut(&log).and_then(Reader::take)
            {
                self.first_served = log + 1;
                match report {
                    Report::Segment(segment, arrived) => {
                        self.ledger.include(log, &segment);
                        match segment.pulse.steady {
                            true => haul.arrivals.insert(log, arrived),
                            false => haul.arrivals.remove(&log),
                        };
                        size +=
                            segment.writes.iter().flat_map(|w| &w.ops).map(Op::size).sum::<usize>();
                        haul.writes.extend(segment.writes.into_iter().map(|write| (log, write)));
                    }
                    Report::ReadToEnd(after) => self.ledger.read_to_end(log, after),
                    Report::Sealed => {
                        tracing::info!(log, "retiring a log");
                        self.ledger.retire(log);
                        self.readers.remove(&log);
                        haul.any_log_ended = true;
                    }
                }
            }
            if let Some(reader) = self.readers.get(&log) {
                let retire_after = self.process.config.settings.retire_after;
                reader.set_sealing(self.ledger.is_overdue(log, retire_after));
            }
        }
        haul
    }

    fn cut(&mut self, beat: Instant, Haul { writes, arrivals, .. }: &Haul) {
        let header = self.ledger.cut();
        let pulse = self.rhythm.pulse(beat, !writes.is_empty());
        let timing = Timing::new(pulse, &header, |log| Some(beat - *arrivals.get(&log)?));
        let rows = gather(header.tide, writes.iter().map(|(log, write)| (*log, &**write)));
        let (key, bytes) = (Key::Tide(self.term, header.tide), Tide::encode(&header, timing, rows));
        metrics::counter!("tidemark_tides_total").increment(1);
        metrics::counter!("tidemark_gathered_writes_total").increment(writes.len() as u64);
        metrics::gauge!("tidemark_tide_spread_seconds").set(f64::from(pulse.spread_ms) / 1000.0);

        self.keep_copy(key, bytes.clone());
        let bucket = self.process.bucket.clone();
        let store = async move { (fill(&bucket, key, bytes).await, beat) };
        self.storing.push_back(self.process.bucket.env().spawn(store));
    }

    fn keep_copy(&mut self, key: Key, bytes: Bytes) {
        let size = |copies: &VecDeque<(Key, Bytes)>| copies.iter().map(|copy| copy.1.len()).sum();
        while self.copies.len() >= 256 || SPARE_COPIES < size(&self.copies) {
            self.copies.pop_front();
        }
        self.copies.push_back((key, bytes));
    }

    /// Writes a tide of ours again, if our own follower has found it damaged.
    fn mend(&mut self) {
        self.mending.take_if(|(since, _)| since.elapsed() > Duration::from_secs(5));
        let Some(corrupt) = self.process.progress.borrow().corrupt else { return };
        // An unacknowledged slot may hold a rival's seal, and must not be overwritten.
        let acknowledged = self.copies.len().saturating_sub(self.storing.len());
        let copy = self.copies.iter().take(acknowledged).find(|(key, _)| *key == corrupt);
        if let (Some((key, bytes)), None) = (copy.cloned(), &self.mending) {
            tracing::warn!(%key, "writing a damaged tide again");
            let bucket = self.process.bucket.clone();
            let put = async move { bucket.put(key, bytes).await.unwrap_or(()) };
            self.mending = Some((Instant::now(), self.process.bucket.env().spawn(put)));
        }
    }
}
