//! One term of gathering.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tidemark_bucket::format::{Header, Role, Tide, TideId, Timing};
use tidemark_bucket::log::{Holder, fill};
use tidemark_bucket::{Bucket, Key, Nonce, Task};
use tidemark_crdt::{Dot, LogId, TideNo, Write, gather};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep_until};

use super::joins::{Joins, watch_joins};
use super::ledger::Ledger;
use super::liveness::{SIGN_INTERVAL, give_signs_of_life, upload_timeout};
use super::proposals::Proposals;
use super::reader::{Readers, Report};
use super::rhythm::{HEARTBEAT, Rhythm};
use super::standby::{Standby, Takeover};
use super::throttling::Throttling;

/// Tides being stored at once.
const PIPELINE: usize = 24;
/// The same while the store throttles this process's writes. Readers wait for the oldest tide, and
/// the PUTs of many later ones would take the capacity that it needs.
const THROTTLED_PIPELINE: usize = 2;
/// The gap stretches when one live log in this many reports pressure.
const PRESSED_ONE_IN: usize = 8;
/// A log's report of pressure stands for this long, unless a later segment withdraws it.
const PRESSURE_LIFETIME: Duration = Duration::from_secs(1);
/// A tide stops taking segments at this size, so that a backlog comes out in pieces. All sizes here
/// are [estimates](Report::stored_size) of the bytes to store.
const LARGEST_TIDE: usize = 4 << 20;
/// A larger tide is sent from a bulk thread, and the tide before it warns the readers.
const LARGE_TIDE: usize = 1 << 20;
/// Tides repeat that warning for this long after a large one.
const LARGE_TIDE_WARNING_TIMEOUT: Duration = Duration::from_secs(1);
/// No tide is cut while this many bytes are being stored. More would only share the link
/// with the oldest tide, which all readers wait for.
const MAX_BYTES_IN_FLIGHT: usize = 2 * LARGEST_TIDE;
/// A replica finishes the backlog that it took over before it hands over, because the compactor would
/// have to read it all again. But it may be too weak ever to finish, so it gets only this long.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// A gatherer that cannot read must not look alive, or nobody would replace it.
const BLIND_FOR: Duration = Duration::from_secs(2);

pub(super) struct Reign<'a> {
    process: &'a Standby,
    term: Nonce,
    first_tide: TideNo,
    began: Instant,
    /// When the term began, or when this process last woke from a stall.
    running_since: Instant,
    ledger: Ledger,
    proposals: Proposals,
    rhythm: Rhythm,
    throttling: Throttling,
    readers: Readers,
    /// The logs whose last segment reported pressure, and when it came.
    pressed: BTreeMap<LogId, Instant>,
    /// When there was last enough for a large tide.
    last_large: Option<Instant>,
    /// What has been collected, while it waits for the followers to be warned of its size.
    deferred: Option<Collected>,
    /// The log that the next tide takes from first, so that large tides starve none.
    first_served: LogId,
    joins: watch::Receiver<Joins>,
    _listing: Task<()>,
    storing: FuturesOrdered<Task<StoredTide>>,
    /// The size of each tide of `storing`.
    sizes_in_flight: VecDeque<usize>,
    /// The last tide that is known to be stored.
    acknowledged: Arc<Header>,
    signs_of_life: Option<Task<()>>,
    /// How often false takeovers have doubled the timeouts, until this term has caught up.
    doublings: u32,
    /// The PUTs of the tides' second copies. Nothing waits for them.
    copying: VecDeque<Task<()>>,
    last_stored: Instant,
}

/// Why a term has ended.
pub(super) struct Ending {
    pub why: &'static str,
    /// If the gatherer was replaced although it was alive, the `caught_up` of its last stored tide.
    pub cut_short_at: Option<TideNo>,
}

/// The end of an attempt to store a tide.
struct StoredTide {
    holder: Holder,
    beat: Instant,
    stored_at: Instant,
    header: Arc<Header>,
}

/// The readers' reports since the last tide, and their size.
#[derive(Default)]
struct Collected {
    reports: Vec<(LogId, Report)>,
    size: usize,
}

/// What goes into a tide.
#[derive(Default)]
struct Haul {
    writes: Vec<(Dot, Arc<Write>)>,
    any_log_ended: bool,
    size: usize,
}

impl<'a> Reign<'a> {
    pub fn new(process: &'a Standby, term: Nonce, takeover: Takeover) -> Self {
        let Standby { bucket, config, .. } = process;
        let Takeover { after, readers, doublings } = takeover;
        let (joins, listing) = watch_joins(bucket, term, process.progress.clone());
        Self {
            process,
            term,
            first_tide: after.header.tide + 1,
            began: Instant::now(),
            running_since: Instant::now(),
            ledger: Ledger::new(&after.header, after.clock, term, config),
            proposals: Proposals::new(after.header.tide),
            rhythm: Rhythm::new(config.tide_gap, after.pulse),
            throttling: Throttling::new(Instant::now(), after.throttled_for, after.fetch_interval),
            readers: readers.unwrap_or_else(|| Readers::start(bucket, &after.header)),
            pressed: BTreeMap::new(),
            last_large: None,
            deferred: None,
            first_served: 0,
            joins,
            _listing: listing,
            storing: FuturesOrdered::new(),
            sizes_in_flight: VecDeque::new(),
            acknowledged: after.header.clone(),
            signs_of_life: None,
            doublings,
            copying: VecDeque::new(),
            last_stored: Instant::now(),
        }
    }

    /// Gathers until it must stop, and says why.
    pub async fn run(mut self) -> Ending {
        loop {
            tokio::select! {
                biased;
                Some(stored) = self.storing.next() => {
                    if stored.holder != Holder::Us {
                        return self.ending("another gatherer has sealed this term", true);
                    }
                    self.on_stored(stored);
                }
                () = sleep_until(self.rhythm.beat()) => {
                    // A process that did not run has not found the bucket unreadable.
                    if self.rhythm.beat().elapsed() > BLIND_FOR / 2 {
                        self.running_since = Instant::now();
                    }
                    if let Some(ending) = self.reason_to_stop() {
                        return ending;
                    }
                    self.on_beat();
                }
            }
        }
    }

    fn reason_to_stop(&self) -> Option<Ending> {
        let (at, joins) = (self.process.progress.borrow(), self.joins.borrow());
        let last_read = self.process.bucket.last_read();
        let last_read = last_read.map_or(self.running_since, |at| at.max(self.running_since));
        let may_hand_over =
            self.has_caught_up() || self.began.elapsed() > HANDOVER_TIMEOUT * (1 << self.doublings);
        if at.header.tide >= self.first_tide && at.term != self.term {
            Some(self.ending("another gatherer has taken over", true))
        } else if joins.handover
            && self.process.config.gatherer.role == Role::Replica
            && may_hand_over
        {
            Some(self.ending("a compactor asked for the job", false))
        } else if last_read.elapsed() > BLIND_FOR {
            Some(self.ending("the bucket cannot be read", false))
        } else {
            None
        }
    }

    fn has_caught_up(&self) -> bool {
        self.acknowledged.caught_up >= self.first_tide
    }

    fn ending(&self, why: &'static str, is_cut_short: bool) -> Ending {
        Ending { why, cut_short_at: is_cut_short.then_some(self.acknowledged.caught_up) }
    }

    fn on_stored(&mut self, StoredTide { beat, stored_at, header, .. }: StoredTide) {
        self.rhythm.stored(beat, stored_at);
        // In an outage no replica can raise its floor, so that time must not count against them.
        self.ledger.tide_stored(self.last_stored.elapsed().min(HEARTBEAT.mul_f64(1.1)));
        self.last_stored = Instant::now();
        self.sizes_in_flight.pop_front();
        (self.acknowledged, self.signs_of_life) = (header, None);
        if self.has_caught_up() {
            self.doublings = 0;
        }
        self.start_signs_of_life();
    }

    /// Gives signs of life for the oldest tide in flight, unless that is being done.
    fn start_signs_of_life(&mut self) {
        // The later tides count too, because they share the link with the oldest.
        let timeout = upload_timeout(self.sizes_in_flight.iter().sum(), self.doublings);
        if self.signs_of_life.is_none() && timeout > SIGN_INTERVAL {
            let bucket = self.process.bucket.clone();
            let oldest = TideId { term: self.term, tide: self.acknowledged.tide + 1 };
            let signs =
                give_signs_of_life(bucket, oldest, self.last_stored, Instant::now() + timeout);
            self.signs_of_life = Some(self.process.bucket.env().spawn(signs));
        }
    }

    fn on_beat(&mut self) {
        let live_logs = self.readers.by_log.len();
        let usual_gap = self.rhythm.usual_gap(live_logs);
        let own_requests = self.process.bucket.take_request_counts();
        self.throttling.update(Instant::now(), own_requests, usual_gap, live_logs);
        let is_short_of_cpu = self.is_short_of_cpu();
        let beat = self.rhythm.step(usual_gap, is_short_of_cpu, &self.throttling);
        let bytes_in_flight: usize = self.sizes_in_flight.iter().sum();
        let is_throttled = self.process.bucket.is_throttling_writes();
        let pipeline = if is_throttled { THROTTLED_PIPELINE } else { PIPELINE };
        if self.storing.len() >= pipeline || bytes_in_flight >= MAX_BYTES_IN_FLIGHT {
            return;
        }
        let admitted = self.admit();
        let collected = self.deferred.take().unwrap_or_else(|| self.collect());
        if collected.size > LARGE_TIDE {
            self.last_large = Some(Instant::now());
            // A term's first tide is overdue already, and does not wait for a warning.
            let last = self.readers.last_cut.borrow().clone();
            if !last.next_may_be_large && last.term == self.term {
                self.deferred = Some(collected);
                return self.cut(beat, Haul::default());
            }
        }
        let haul = self.include(collected);
        // The limit on fetches changes with nearly every tide.
        let is_limited = !self.throttling.fetch_interval().is_zero();
        let news = admitted
            || is_limited
            || haul.any_log_ended
            || !haul.writes.is_empty()
            || self.ledger.is_awaited();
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

    /// Whether so many replicas are short of CPU that the fleet needs fewer tides and segments.
    fn is_short_of_cpu(&mut self) -> bool {
        self.pressed.retain(|_, reported| reported.elapsed() < PRESSURE_LIFETIME);
        self.pressed.len() * PRESSED_ONE_IN > self.readers.by_log.len()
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
                collected.size += report.stored_size();
                collected.reports.push((log, report));
            }
        }
        collected
    }

    /// Enters the reports in the ledger, and returns the input of the tide that must follow.
    fn include(&mut self, Collected { reports, size }: Collected) -> Haul {
        let mut haul = Haul { size, ..Haul::default() };
        for (log, report) in reports {
            match report {
                Report::Segment(segment, arrived) => {
                    let position = self.ledger.include(log, &segment);
                    self.throttling.record(log, segment.report);
                    match segment.pulse.pressure {
                        0 => self.pressed.remove(&log),
                        _ => self.pressed.insert(log, arrived),
                    };
                    let dots = (0..).map(|index| Dot { position, index });
                    haul.writes.extend(dots.zip(segment.writes));
                }
                Report::ReadToEnd(after) => self.ledger.read_to_end(log, after),
                Report::Damaged => self.ledger.end_backlog(log),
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

    fn cut(&mut self, beat: Instant, Haul { mut writes, size, .. }: Haul) {
        let (bucket, env) = (self.process.bucket.clone(), self.process.bucket.env());
        let (wall_clock_ms, store_ms) = (env.wall_clock_ms(), *bucket.store_time_ms().start());
        let warns = self.last_large.is_some_and(|at| at.elapsed() < LARGE_TIDE_WARNING_TIMEOUT);
        let header = Arc::new(self.ledger.cut(wall_clock_ms, store_ms, warns));
        self.readers.last_cut.send_replace(header.clone());
        let pulse = self.rhythm.pulse(beat, !writes.is_empty());
        let mut timing = Timing::from(pulse);
        timing.dropped = self.proposals.decide(&mut writes, header.tidemark);
        timing.fetch_interval = self.throttling.fetch_interval();
        timing.throttled_for = self.throttling.throttled_for();
        timing.awaited_homes = self.ledger.homes.take_announcements();
        metrics::counter!("tidemark_tides_total").increment(1);
        metrics::counter!("tidemark_gathered_writes_total").increment(writes.len() as u64);
        metrics::gauge!("tidemark_gap_doublings").set(pulse.pressure);
        metrics::gauge!("tidemark_tide_spread_seconds").set(f64::from(pulse.spread_ms) / 1000.0);

        let (id, encoded_header) = (header.id(), header.clone());
        // Freeing the writes takes a while too, so the bytes are handed over first.
        let (sender, encoded) = oneshot::channel();
        let encoding = env.spawn_urgent(async move {
            let by_log = writes.iter().map(|(dot, write)| (dot.position.log, &**write));
            sender.send(Tide::encode(&encoded_header, timing, gather(id.tide, by_log))).ok();
        });
        let encoded = async move {
            let _encoding = encoding;
            match encoded.await {
                Ok(bytes) => bytes,
                Err(_) => std::future::pending().await,
            }
        }
        .boxed()
        .shared();
        if self.copying.len() > 2 * PIPELINE {
            self.copying.pop_front();
        }
        let copy = store_copy(bucket.clone(), id, encoded.clone());
        let store = async move {
            let holder = fill(&bucket, id.key(), encoded.await).await;
            StoredTide { holder, beat, stored_at: Instant::now(), header }
        };
        // The serving thread must stay free to give signs of life.
        let (store, copy) = match size > LARGE_TIDE {
            true => (env.spawn_bulk(store), env.spawn_bulk(copy)),
            false => (env.spawn(store), env.spawn(copy)),
        };
        self.storing.push_back(store);
        self.copying.push_back(copy);
        self.sizes_in_flight.push_back(size);
        self.start_signs_of_life();
    }
}

/// Stores the second copy of a tide, from which any process can put a lost or damaged tide back.
async fn store_copy(bucket: Bucket, id: TideId, bytes: impl Future<Output = Bytes>) {
    if let Err(error) = bucket.put(Key::TideCopy(id.tide, id.term), bytes.await).await {
        tracing::debug!(%error, tide = id.tide, "a tide has no second copy");
    }
}
