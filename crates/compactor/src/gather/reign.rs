//! One term of gathering.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tidemark_bucket::format::{Role, Tide, TideId, Timing};
use tidemark_bucket::log::{Holder, Progress, fill};
use tidemark_bucket::{Bucket, Key, Nonce, Task};
use tidemark_crdt::{Dot, LogId, TideNo, Write, gather};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::grace::{Grace, LARGE_TIDE};
use super::joins::{Joins, watch_joins};
use super::ledger::Ledger;
use super::pressure::Shortage;
use super::proposals::Proposals;
use super::reader::{Readers, Report};
use super::rhythm::{HEARTBEAT, Rhythm};
use super::standby::Standby;

/// Tides being stored at once.
const PIPELINE: usize = 24;
/// The gap stretches when one live log in this many reports pressure.
const PRESSED_ONE_IN: usize = 8;
/// A log's report of pressure stands for this long, unless a later segment withdraws it.
const PRESSURE_LIFETIME: Duration = Duration::from_secs(1);
/// A tide stops taking segments at this size, so that a backlog comes out in pieces.
const LARGEST_TIDE: usize = 4 << 20;
/// A gatherer that cannot read must not look alive, or nobody would replace it.
const BLIND_FOR: Duration = Duration::from_secs(2);

pub(super) struct Reign<'a> {
    process: &'a Standby,
    term: Nonce,
    first_tide: TideNo,
    began: Instant,
    ledger: Ledger,
    proposals: Proposals,
    rhythm: Rhythm,
    readers: Readers,
    /// The logs whose last segment reported pressure, and when it came.
    pressed: BTreeMap<LogId, Instant>,
    grace: Grace,
    /// What the readers have found, while it waits for the standbys to be warned of its size.
    deferred: Option<Collected>,
    /// The log that the next tide takes from first, so that large tides starve none.
    first_served: LogId,
    joins: watch::Receiver<Joins>,
    _listing: Task<()>,
    storing: FuturesOrdered<Task<StoredTide>>,
    /// The PUTs of the tides' second copies. Nothing waits for them.
    copying: VecDeque<Task<()>>,
    last_stored: Instant,
}

/// The end of an attempt to store a tide.
struct StoredTide {
    holder: Holder,
    beat: Instant,
    stored_at: Instant,
    is_large: bool,
}

/// The readers' reports since the last tide, and the bytes of operations in them.
#[derive(Default)]
struct Collected {
    reports: Vec<(LogId, Report)>,
    size: usize,
}

/// What goes into a tide.
#[derive(Default)]
struct Haul {
    writes: Vec<(Dot, Arc<Write>)>,
    /// When the last segment of each steady log came.
    arrivals: BTreeMap<LogId, Instant>,
    any_log_ended: bool,
    is_large: bool,
}

impl<'a> Reign<'a> {
    pub fn new(process: &'a Standby, term: Nonce, after: Progress, readers: Readers) -> Self {
        let Standby { bucket, config, .. } = process;
        let (joins, listing) = watch_joins(bucket, term, process.progress.clone());
        Self {
            process,
            term,
            first_tide: after.header.tide + 1,
            began: Instant::now(),
            ledger: Ledger::new(&after.header, after.clock, term, config),
            proposals: Proposals::new(after.header.tide),
            rhythm: Rhythm::new(config.tide_gap, after.pulse),
            readers,
            pressed: BTreeMap::new(),
            grace: Grace::inherit(after.header.grace_ms),
            deferred: None,
            first_served: 0,
            joins,
            _listing: listing,
            storing: FuturesOrdered::new(),
            copying: VecDeque::new(),
            last_stored: Instant::now(),
        }
    }

    /// Gathers until it must stop, and says why.
    pub async fn run(mut self) -> &'static str {
        loop {
            tokio::select! {
                biased;
                Some(stored) = self.storing.next() => {
                    if stored.holder != Holder::Us {
                        return "another gatherer has sealed this term";
                    }
                    self.on_stored(stored);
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
        } else if last_read.elapsed() > BLIND_FOR {
            Some("the bucket cannot be read")
        } else {
            None
        }
    }

    fn on_stored(&mut self, StoredTide { beat, stored_at, is_large, .. }: StoredTide) {
        self.rhythm.stored(beat, stored_at);
        if is_large {
            self.grace.large_tide_stored(beat.elapsed());
        }
        // In an outage no replica can raise its floor, so that time must not count against them.
        self.ledger.tide_stored(self.last_stored.elapsed().min(HEARTBEAT.mul_f64(1.1)));
        self.last_stored = Instant::now();
    }

    fn on_beat(&mut self) {
        let shortage = self.shortage();
        let beat = self.rhythm.step(self.readers.by_log.len(), shortage);
        if self.storing.len() >= PIPELINE {
            return;
        }
        let admitted = self.admit();
        let collected = self.deferred.take().unwrap_or_else(|| self.collect());
        let is_first = self.readers.last_cut.borrow().term != self.term;
        if collected.size > LARGE_TIDE && !self.grace.request_large_tide(is_first) {
            self.deferred = Some(collected);
            return self.cut(beat, Haul::default());
        }
        let haul = self.include(collected);
        let news =
            admitted || haul.any_log_ended || !haul.writes.is_empty() || self.ledger.is_awaited();
        if news {
            self.rhythm.note_news(beat);
        }
        if news || self.rhythm.owes_tide(beat) {
            self.cut(beat, haul);
        }
        if let Some(after) = self.ledger.begin_drain() {
            self.readers.by_log.values().for_each(|reader| reader.drain(after));
        }
    }

    /// Whether the store or the fleet needs fewer tides and segments.
    fn shortage(&mut self) -> Shortage {
        self.pressed.retain(|_, reported| reported.elapsed() < PRESSURE_LIFETIME);
        let bucket = &self.process.bucket;
        if bucket.is_throttling_reads() || bucket.is_throttling_writes() {
            Shortage::Store
        } else if self.pressed.len() * PRESSED_ONE_IN > self.readers.by_log.len() {
            Shortage::Replicas
        } else {
            Shortage::None
        }
    }

    /// Admits whoever is waiting, and says whether anyone was.
    fn admit(&mut self) -> bool {
        let before = self.readers.by_log.len();
        if self.joins.has_changed().unwrap_or(false) {
            for (&nonce, (join, wall_clock_ms)) in &self.joins.borrow_and_update().waiting {
                if let Some(log) = self.ledger.admit(nonce, join.clone(), *wall_clock_ms) {
                    tracing::info!(log, name = %join.name, "admitting a replica");
                    self.readers.add(log, 0);
                }
            }
        }
        self.readers.by_log.len() > before
    }

    /// Takes what the readers have found, up to the size of a tide.
    fn collect(&mut self) -> Collected {
        let mut collected = Collected::default();
        let mut readers: Vec<_> = self.readers.by_log.iter_mut().collect();
        let turn = readers.partition_point(|&(&log, _)| log < self.first_served);
        readers.rotate_left(turn);
        for (&log, reader) in readers {
            while collected.size < LARGEST_TIDE
                && let Some(report) = reader.take()
            {
                self.first_served = log + 1;
                collected.size += report.size();
                collected.reports.push((log, report));
            }
        }
        collected
    }

    /// Enters the reports in the ledger, and returns the input of the tide that must follow.
    fn include(&mut self, Collected { reports, size }: Collected) -> Haul {
        let mut haul = Haul { is_large: size > LARGE_TIDE, ..Haul::default() };
        for (log, report) in reports {
            match report {
                Report::Segment(segment, arrived) => {
                    let position = self.ledger.include(log, &segment);
                    match segment.pulse.pressure {
                        0 => self.pressed.remove(&log),
                        _ => self.pressed.insert(log, arrived),
                    };
                    match segment.pulse.steady {
                        true => haul.arrivals.insert(log, arrived),
                        false => haul.arrivals.remove(&log),
                    };
                    let dots = (0..).map(|index| Dot { position, index });
                    haul.writes.extend(dots.zip(segment.writes));
                }
                Report::ReadToEnd(after) => self.ledger.read_to_end(log, after),
                Report::Sealed => {
                    tracing::info!(log, "retiring a log");
                    self.ledger.retire(log);
                    self.readers.by_log.remove(&log);
                    haul.any_log_ended = true;
                }
            }
        }
        let quiet_interval = self.rhythm.quiet_probe_interval();
        let retire_after = self.process.config.settings.retire_after;
        for (&log, reader) in &self.readers.by_log {
            reader.instruct(self.ledger.is_overdue(log, retire_after), quiet_interval);
        }
        haul
    }

    fn cut(&mut self, beat: Instant, Haul { mut writes, arrivals, is_large, .. }: Haul) {
        let (bucket, env) = (self.process.bucket.clone(), self.process.bucket.env());
        let (wall_clock_ms, store_ms) = (env.wall_clock_ms(), *bucket.store_time_ms().start());
        let header = Arc::new(self.ledger.cut(wall_clock_ms, store_ms, self.grace.grace_ms()));
        self.readers.last_cut.send_replace(header.clone());
        let pulse = self.rhythm.pulse(beat, !writes.is_empty());
        let mut timing = Timing::new(pulse, &header, |log| Some(beat - *arrivals.get(&log)?));
        timing.dropped = self.proposals.decide(&mut writes, header.tidemark);
        timing.awaited_homes = self.ledger.homes.take_announcements();
        metrics::counter!("tidemark_tides_total").increment(1);
        metrics::counter!("tidemark_gathered_writes_total").increment(writes.len() as u64);
        metrics::gauge!("tidemark_gap_doublings").set(pulse.pressure);
        metrics::gauge!("tidemark_tide_spread_seconds").set(f64::from(pulse.spread_ms) / 1000.0);

        let id = header.id();
        let encode = async move {
            let writes = writes.iter().map(|(dot, write)| (dot.position.log, &**write));
            Tide::encode(&header, timing, gather(header.tide, writes))
        };
        let encoded =
            if is_large { env.spawn_bulk(encode).boxed() } else { encode.boxed() }.shared();
        if self.copying.len() > 2 * PIPELINE {
            self.copying.pop_front();
        }
        let copy = store_copy(bucket.clone(), id, encoded.clone());
        self.storing.push_back(env.spawn(async move {
            let holder = fill(&bucket, id.key(), encoded.await).await;
            StoredTide { holder, beat, stored_at: Instant::now(), is_large }
        }));
        self.copying.push_back(env.spawn(copy));
    }
}

/// Stores the second copy of a tide, from which any process can put a lost or damaged tide back.
async fn store_copy(bucket: Bucket, id: TideId, bytes: impl Future<Output = Bytes>) {
    if let Err(error) = bucket.put(Key::TideCopy(id.tide, id.term), bytes.await).await {
        tracing::debug!(%error, tide = id.tide, "a tide has no second copy");
    }
}
