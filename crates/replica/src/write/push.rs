//! The life of a log: join, push segments until a seal ends it, tidy up, and join again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{BoxStream, FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt, stream};
use tidemark_bucket::format::{Join, Seal};
use tidemark_bucket::log::{Holder, fill};
use tidemark_bucket::{Bucket, Error, Folder, Key, Nonce, Result};
use tidemark_crdt::{LogId, Position, TideNo};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::OwnLog;
use super::cadence::{Cadence, Conditions};
use super::own_log::SavedSegment;
use crate::health::CAUGHT_UP;
use crate::state::Shared;

/// Segments being stored at once.
const PIPELINE: usize = 32;
const REPEAT_JOIN_EVERY: Duration = Duration::from_secs(2);
/// A saved segment that no tide has covered after this long is checked for damage or loss.
const SUSPECT_AFTER: Duration = Duration::from_secs(2);
/// After this long, the writes of an ended log are left unknown.
const WIND_UP_WITHIN: Duration = Duration::from_secs(2);
const LONGEST_HEARTBEAT: Duration = Duration::from_secs(10);
/// An idle log reports throttled reads this long after the first.
const REPORT_DELAY: Duration = Duration::from_millis(250);

/// Returns only after a clean shutdown.
pub(crate) async fn push_for_ever(shared: Arc<Shared>) {
    let mut tidying = FuturesUnordered::new();
    while !shared.lock().closing {
        let life = async {
            let nonce = join(&shared).await?;
            // Left lying, the join could be admitted a second time. The gatherer deletes it too,
            // so the next log does not wait for this.
            let bucket = shared.bucket.clone();
            let delete_join = async move { bucket.delete(&[Key::Join(nonce)]).await };
            let _deleting = shared.bucket.env().spawn(delete_join);
            Some(Pusher::new(&shared).run().await)
        };
        let mut life = std::pin::pin!(life);
        let ended = loop {
            tokio::select! {
                biased;
                ended = &mut life => break ended,
                Some(()) = tidying.next() => {}
            }
        };
        tidying.extend(ended.flatten().map(|ended| tidy_up(&shared, ended)));
    }
    tidying.count().await;
}

/// Asks for a log until a tide grants one, or the replica shuts down.
async fn join(shared: &Shared) -> Option<Nonce> {
    let nonce = Nonce(shared.bucket.env().random());
    let config = &shared.config;
    let join = Join::new(&config.name, &config.region);
    let ask = async {
        loop {
            let request = join.encode(nonce, shared.bucket.env().wall_clock_ms());
            let asked = shared.bucket.put(Key::Join(nonce), request).await.is_ok();
            // The gatherer may be unable to list the joins.
            if asked {
                let mailbox = Key::Mailbox(shared.bucket.env().random() % Key::MAILBOXES);
                shared.bucket.put(mailbox, nonce.to_string().into()).await.ok();
            }
            sleep(if asked { REPEAT_JOIN_EVERY } else { REPEAT_JOIN_EVERY / 10 }).await;
            // While behind, we cannot tell whether we have been admitted already.
            shared.wait(|state| state.health.age().filter(|&age| age <= CAUGHT_UP)).await;
        }
    };
    let admitted = shared.wait(|state| {
        let log = state.header.log_of(nonce);
        state.own = log.map(OwnLog::new);
        (log.is_some() || state.closing).then_some(log)
    });
    let log = tokio::select! {
        biased;
        log = admitted => log,
        never = ask => never,
    };
    match log {
        Some(log) => tracing::info!(log, "joined"),
        None => shared.bucket.delete(&[Key::Join(nonce)]).await.unwrap_or(()),
    }
    shared.announce();
    log.map(|_| nonce)
}

/// Pushes the segments of one log.
struct Pusher<'a> {
    shared: &'a Shared,
    cadence: Cadence,
    /// When an idle log next pushes an empty segment, to raise its floor from `floor`.
    heartbeat: Instant,
    floor: TideNo,
    /// Whether a read has been throttled since the last segment. The gatherer must hear of that soon.
    must_report: bool,
}

impl<'a> Pusher<'a> {
    fn new(shared: &'a Shared) -> Self {
        let heartbeat = Instant::now() + Self::heartbeat_every(shared);
        Self {
            shared,
            cadence: Cadence::new(shared.config.push_gap),
            heartbeat,
            floor: 0,
            must_report: false,
        }
    }

    fn heartbeat_every(shared: &Shared) -> Duration {
        LONGEST_HEARTBEAT.min(shared.settings.retire_after / 6)
    }

    /// Returns when the log has ended.
    async fn run(mut self) -> Option<EndedLog<'a>> {
        let (shared, bucket) = (self.shared, &self.shared.bucket);
        let mut storing = FuturesOrdered::new();
        let mut mending = std::pin::pin!(mend_for_ever(bucket, || {
            shared.lock().own.as_ref()?.uncovered().next()
        }));
        loop {
            let status = {
                let state = shared.lock();
                state.own.as_ref().map(|own| (own.has_unsent(), state.closing))
            };
            let Some((unsent, closing)) = status else { return meet_seal(shared, storing) };
            if closing && !unsent && storing.is_empty() {
                return seal_own_log(shared).await;
            }
            let earliest = self.cadence.earliest();
            let due = if unsent { earliest } else { earliest.max(self.heartbeat) };
            let may_push = storing.len() < PIPELINE;
            tokio::select! {
                biased;
                // In order: a slot counts only when all before it do.
                Some((position, holder)) = storing.next() => {
                    if !on_stored(shared, position, holder) {
                        return meet_seal(shared, stream::iter([(position, holder)]).chain(storing));
                    }
                }
                // A timer would round a push that is already due up to the next millisecond.
                () = async { if due > Instant::now() { sleep_until(due).await } }, if may_push => {
                    if let Some((position, bytes)) = self.cut() {
                        let store = fill(bucket, Key::Segment(position), bytes);
                        storing.push_back(store.map(move |holder| (position, holder)));
                    }
                    // Other tasks run between the segments of a burst.
                    if self.cadence.earliest() <= Instant::now() {
                        tokio::task::yield_now().await;
                    }
                }
                () = shared.push_wanted.notified() => {}
                () = bucket.read_throttled(), if !self.must_report => {
                    self.must_report = true;
                    self.heartbeat = self.heartbeat.min(Instant::now() + REPORT_DELAY);
                }
                () = &mut mending => {}
            }
        }
    }

    fn cut(&mut self) -> Option<(Position, Bytes)> {
        let now = Instant::now();
        let mut state = self.shared.lock();
        let applied = state.header.clone();
        let own = state.own.as_mut()?;
        self.heartbeat = now + Self::heartbeat_every(self.shared);
        let must_report = std::mem::take(&mut self.must_report);
        if !own.has_unsent() && !must_report && applied.tide == self.floor {
            return None;
        }
        self.floor = applied.tide;
        let bucket = &self.shared.bucket;
        let conditions = Conditions {
            is_far: bucket.is_far(),
            jitter: bucket.segment_jitter(),
            is_pressed: self.shared.cpu.is_under_pressure(),
            min_gap: own.min_push_gap,
        };
        let pulse = if own.has_full_segment() {
            self.cadence.push_in_burst(now)
        } else {
            self.cadence.push(now, own.has_unsent(), conditions)
        };
        let report = self.shared.caches.limiter.take_report();
        Some(own.cut(&applied, pulse, report, self.shared.bucket.env().wall_clock_ms()))
    }
}

/// Says whether the log goes on.
fn on_stored(shared: &Shared, position: Position, holder: Holder) -> bool {
    let mut state = shared.lock();
    let Some(own) = &mut state.own else { return false };
    if holder == Holder::Us {
        own.acknowledge(position.seq);
        shared.announce();
    }
    // If a tide has covered the slot, whatever is in it now came after our segment was swept.
    own.has_saved(position)
}

/// A log that takes no more writes.
struct EndedLog<'a> {
    own: OwnLog,
    /// What holds each of the slots that were in flight, in order.
    stored: BoxStream<'a, (Position, Holder)>,
}

/// Takes no more writes into a log that someone else has ended.
fn meet_seal<'a>(
    shared: &Shared,
    stored: impl Stream<Item = (Position, Holder)> + Send + 'a,
) -> Option<EndedLog<'a>> {
    let mut own = take_own_log(shared)?;
    tracing::warn!(log = own.id(), "this replica's log was sealed");
    own.refuse_from(own.next_position().seq);
    Some(EndedLog { own, stored: stored.boxed() })
}

/// Does what is left to do for a log that has ended. The next log does not wait for this.
async fn tidy_up(shared: &Shared, ended: EndedLog<'_>) {
    let (last_saved, uncovered) = wind_up(shared, ended).await;
    let first_uncovered = || {
        let header = shared.lock().header.clone();
        uncovered.iter().find(|(position, ..)| !header.vector.includes(*position)).cloned()
    };
    tokio::select! {
        biased;
        () = shared.wait(|state| state.header.vector.is_retired(last_saved.log).then_some(())) => {}
        () = mend_for_ever(&shared.bucket, first_uncovered) => {}
    }
    delete_seals(&shared.bucket, last_saved).await;
}

/// Tells the waiting writes what can be known. Returns the last segment that was saved, and the
/// saved segments that the gatherer may still need.
async fn wind_up(shared: &Shared, ended: EndedLog<'_>) -> (Position, Vec<SavedSegment>) {
    let EndedLog { mut own, mut stored } = ended;
    let settle = async {
        while let Some((position, holder)) = stored.next().await {
            if holder == Holder::Us || own.has_saved(position) {
                own.acknowledge(position.seq);
                continue;
            }
            if holder != Holder::Other
                && is_true_seal(&shared.bucket, position).await.unwrap_or(false)
            {
                own.refuse_from(position.seq);
            }
            break;
        }
    };
    timeout(WIND_UP_WITHIN, settle).await.ok();
    (Position { log: own.id(), seq: own.saved() }, own.uncovered().collect())
}

fn take_own_log(shared: &Shared) -> Option<OwnLog> {
    let mut state = shared.lock();
    state.own.take().or(state.retired.take())
}

/// A seal is false if a sleeper put it there after our segment was absorbed and swept.
async fn is_true_seal(bucket: &Bucket, at: Position) -> Result<bool> {
    let manifest = bucket.manifest().await?.value;
    if !manifest.header.vector.is_retired(at.log) {
        return Ok(!manifest.header.vector.includes(at));
    }
    // Nobody seals beyond the true seal, and nobody but us deletes that one.
    Ok(seals_of(bucket, at.log).await?.into_iter().max() == Some(Key::Segment(at)))
}

async fn seals_of(bucket: &Bucket, log: LogId) -> Result<Vec<Key>> {
    let objects = bucket.list(Folder::Log(log), usize::MAX).await?;
    Ok(objects.iter().filter(|object| object.size <= Seal::SIZE).map(|seal| seal.key).collect())
}

async fn seal_own_log(shared: &Shared) -> Option<EndedLog<'_>> {
    let own = take_own_log(shared)?;
    let key = Key::Segment(own.next_position());
    fill(&shared.bucket, key, Seal::FINAL.encode(key)).await;
    Some(EndedLog { own, stored: stream::empty().boxed() })
}

/// A seal is there to stop the log's owner, so only the owner can tell when it is needed no more:
/// once it has stopped acknowledging, and the gatherer has read the seal.
async fn delete_seals(bucket: &Bucket, last_saved: Position) {
    let log = last_saved.log;
    let mut is_checked = false;
    let mut attempt = async || {
        let seals = seals_of(bucket, log).await?;
        if !std::mem::replace(&mut is_checked, true) {
            check_end(last_saved, &seals);
        }
        // A truncated segment is as small as a seal, and is not ours to sweep.
        if !bucket.manifest().await?.value.header.vector.is_retired(log) {
            for &key in &seals {
                bucket.get(key).await?.map(|bytes| Seal::decode(key, &bytes)).transpose()?;
            }
        }
        bucket.delete(&seals).await
    };
    while attempt().await.is_err() {
        sleep(Duration::from_secs(1)).await;
    }
}

/// Raises an alarm unless a retired log has a seal after its last saved segment. Without one, the
/// bucket has lost a segment that nothing showed to exist, or the seal that should have stopped us.
fn check_end(last_saved: Position, seals: &[Key]) {
    let key = Key::Segment(last_saved);
    if seals.iter().all(|&seal| seal <= key) {
        let why = "the bucket lost an object of its log, which may have been retired without it";
        Error::corrupt(key, why).raise_alarm();
    }
}

/// A damaged or lost segment stops its log. Until a tide covers it, its owner can write it again.
async fn mend_for_ever(bucket: &Bucket, first_uncovered: impl Fn() -> Option<SavedSegment>) {
    loop {
        sleep(SUSPECT_AFTER / 2).await;
        if let Some((position, sent, bytes)) = first_uncovered()
            && sent.elapsed() > SUSPECT_AFTER
        {
            mend(bucket, position, bytes).await.ok();
        }
    }
}

/// Makes sure that the saved segment at `position` still has its `bytes`.
async fn mend(bucket: &Bucket, position: Position, bytes: Bytes) -> Result<()> {
    let key = Key::Segment(position);
    match bucket.get_versioned(key).await? {
        Some(held) if held.value == bytes || Seal::decode(key, &held.value).is_ok() => {}
        Some(held) => {
            tracing::warn!(%key, "writing a damaged segment again");
            bucket.swap(key, bytes, &held.revision).await?;
        }
        // This replica is behind the tides, and the segment has been swept.
        None if bucket.manifest().await?.value.header.vector.includes(position) => {}
        None => {
            Error::lost(key).raise_alarm();
            tracing::warn!(%key, "writing a lost segment again");
            bucket.create(key, bytes).await?;
        }
    }
    Ok(())
}
