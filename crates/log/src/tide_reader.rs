//! Log shipping with snapshot fallback: reads the tides in order, follows each seal to the next
//! term, and resyncs from the snapshot when the next tide has been swept.
//!
//! The reader also tracks its freshness, [`Progress::current_at`]. Freshness is inferred from a 404
//! for the next slot, but a 404 may also mean "already swept". So a 404 is *verified* by a manifest
//! that is read after it and does not cover the slot (rule R2 in `docs/protocol.md`).
//!
//! Tides that come after a 404 carry the freshness forward by their send times
//! (see `cut_time`). It never rests on the estimate that times the probes.
//!
//! Not every 404 needs that. Once the reader has verified one, each tide that arrives on time shows
//! that it is still at the end of the log. It checks again when no tide has come for
//! [`VERIFY_404_AFTER`]. Checks run beside the reading, one at a time, and end in a
//! [`ManifestCheck`].

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use tidemark_bucket::format::{Manifest, Seal, SendTiming, Tide, TideHeader, TideId, invariants};
use tidemark_bucket::timing::{
    MAX_FRESH_AGE, MAX_PROBE_INTERVAL, MIN_TIDE_RETENTION, TRUST_404_FOR, VERIFY_404_AFTER,
};
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Result, Task};
use tidemark_crdt::{LogId, TideNo};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::confirmed::Confirmed;
use super::copy_probes::CopyProbes;
use super::cut_time::CutTimeBound;
use super::holes::{check_same_chain, examine_as_reader, examine_damaged_slot};
use super::overdue::OverdueCheck;
use super::recheck::recheck_tides;
use super::seal::{check_not_fenced, check_seal_unchanged};
use super::{Found, FreeSlot, Log, PrefetchBudget, Tail, read_slot};

/// The range of the limit on the tides that are fetched at once. Each needs a connection of its
/// own.
const WINDOW_LIMITS: RangeInclusive<u64> = 24..=96;
/// The window holds the tides of this many milliseconds. A reader would fall behind for ever if its
/// round trip held more tides than its window.
const WINDOW_MS: u64 = 1000;
/// A reader that is behind may also fill its window up to this many bytes. While no compactor is
/// alive, there may be thousands of small tides to read.
const REPLAY_WINDOW_BYTES: u64 = 512 << 10;
/// The manifest is read at least this often, to notice a bucket that was replaced or rolled back,
/// or a snapshot that is far ahead.
const MANIFEST_CHECK_INTERVAL: Duration = Duration::from_secs(6);
/// A check does not start sooner than this after the start of the previous one.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The reader looks for a free slot when its age would come this close to stale.
const FRESHNESS_MARGIN: Duration = Duration::from_millis(150);
/// While it limits its reads, it looks only when its age would come that close to this. Its answers
/// may then be stale, but it goes on taking writes.
const MAX_THROTTLED_AGE: Duration = Duration::from_secs(2);
/// It looks at most this often.
const MIN_PROBE_AHEAD_INTERVAL: Duration = Duration::from_millis(290);
/// A throttled store may take this many tides at once, which have waited for it.
const LATE_TIDES: u64 = 4;
/// While no tide comes, the search for a seal from after a rollback starts again this often.
const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// A reader needs about this many round trips to find a backlog, and to open its connections.
const ROUND_TRIPS_TO_WIDEN: u64 = 6;
/// After each seal, a reader needs about this many round trips to find the next term's backlog.
const ROUND_TRIPS_PER_TAKEOVER: u64 = 4;
/// Fewer takeovers are no reason for a resync.
const MIN_SKIPPED_TAKEOVERS: u64 = 4;
/// A reader that starts on a throttled store looks for a newer snapshot after about this many reads,
/// and resyncs only to skip more tides than this.
const THROTTLED_START_TIDES: u64 = 24;

/// What a [`TideReader`] returns.
pub enum Step {
    /// The next tide.
    Tide(Tide),
    /// The next tides were swept, or are too many to be worth reading. This snapshot is ahead, and
    /// *replaces* all older state, because the tombstones that a join with it would need may be
    /// gone (rule R3).
    Resync(Arc<Manifest>),
    /// There is no new tide, as of [`Progress::current_at`].
    Current,
}

/// The position and freshness of a [`TideReader`].
#[derive(Clone, Debug)]
pub struct Progress {
    /// The header of the last tide.
    pub header: Arc<TideHeader>,
    /// The term in which the next tide is expected.
    pub term: Nonce,
    /// The send timing of the last tide. It is not steady once that tide's term is sealed.
    pub send_timing: SendTiming,
    /// The latest time at which the last tide is known to have been the newest.
    pub current_at: Option<Instant>,
    /// The send times of the first and the latest in an unbroken series of probes that found the
    /// next slot free. A standby's failure detector measures this.
    pub silence: Option<(Instant, Instant)>,
    /// The last tide's [offer](tidemark_bucket::format::Announcements::offer), until its term is sealed.
    pub offer: Option<Vec<LogId>>,
    /// The term whose seal led to `term`, until `term` has a tide.
    pub sealed_term: Option<Nonce>,
    /// About when that seal was found in its copy, if its slot was still free then.
    pub seal_begun_at: Option<Instant>,
}

/// How a [`TideReader`] that is behind catches up. It may resync although its next tides are still
/// there.
#[derive(Clone, Copy, Debug)]
pub struct CatchUp {
    /// The reader resyncs only if the round trips that this saves would take longer than this.
    pub max_replay: Duration,
    /// The same, for a reader that has never been current, on a store that is short of reads.
    pub max_replay_at_start: Duration,
    /// A resync must also skip more than this many tides, or several takeovers.
    pub min_skipped_tides: u64,
    /// The bytes of memory for prefetched tides.
    pub memory: usize,
}

/// The result of checking the reader's position against the bucket and its manifest.
enum ManifestCheck {
    /// The 404 is verified: this slot had never been filled at this time, and has no copy.
    NotYet(TideId, Instant),
    /// As `NotYet`, but `slot` has been filled since, so it may have been lost and put back. The
    /// slot `free_later` was still free after that.
    Filled { slot: TideId, free_at: Instant, free_later: Option<TideId> },
    /// As `NotYet`, but this slot has a copy.
    OnlyCopy(TideId, Instant),
    /// The next slot has been filled, and the snapshot already covers this many tides from it on.
    /// That leaves the 404 unverified, since the slot may have been filled at any time.
    Overtaken(u64),
    /// A slot ahead of the reader was free.
    FreeAhead(VerifiedFreeSlot),
    /// The bucket has lost the tide in this slot.
    Lost(ObjectKey),
    /// The reader should resync from this snapshot.
    Resync(Arc<Manifest>),
    /// This manifest has just been read.
    Read(Arc<Manifest>),
    /// The check failed, or showed nothing that the reader must act on.
    Inconclusive,
}

/// A slot ahead of the reader that had never been filled at `free_at`. Once the reader has the tide
/// before that slot, it is current as of `free_at`.
#[derive(Clone, Copy)]
struct VerifiedFreeSlot {
    term: Nonce,
    slot: TideNo,
    free_at: Instant,
}

/// Reads every tide after a given one, for ever.
pub struct TideReader {
    bucket: Bucket,
    tail: Tail<Tide>,
    progress: watch::Sender<Progress>,
    /// The latest time at which the reader is known to have been at the end of the log. It is
    /// `None` until a 404 has been verified.
    verified_at: Option<Instant>,
    /// How long the last probe that found a free slot took.
    last_miss_took: Duration,
    cut_time: CutTimeBound,
    confirmed: Confirmed,
    /// Only a reader that is [confirming its age](Self::confirming_age) has these.
    copy_probes: Option<CopyProbes>,
    /// A free slot that the reader has not reached yet.
    free_ahead: Option<VerifiedFreeSlot>,
    /// A slot whose tide the bucket has lost. A 404 for it does not mean that nothing is new.
    lost: Option<ObjectKey>,
    overdue: OverdueCheck,
    /// The check that is running.
    check: Option<BoxFuture<'static, ManifestCheck>>,
    /// If that check examines a free slot, the slot and when it was found free.
    examined: Option<(TideId, Instant)>,
    /// The latest free slot that had a copy, and when it was first found so.
    only_copy: Option<(TideId, Instant)>,
    next_check: Instant,
    /// When the reader may next look for a free slot, if it is [keeping fresh](Self::keeping_fresh).
    next_probe_ahead: Option<Instant>,
    /// The latest search for a seal that this reader's tides have passed, and when the search
    /// began.
    fence_check: Option<(Instant, Task<()>)>,
    catch_up: CatchUp,
    prefetch_budget: Arc<PrefetchBudget>,
    _rechecking: Task<()>,
}

impl TideReader {
    /// Starts after the tide with `header`, and reads tides for as long as they are there.
    pub fn new(bucket: Bucket, header: Arc<TideHeader>) -> Self {
        Self::catching_up(
            bucket,
            header,
            CatchUp {
                max_replay: Duration::MAX,
                max_replay_at_start: Duration::MAX,
                min_skipped_tides: 0,
                memory: 0,
            },
        )
    }

    /// Starts after the tide with `header`.
    pub fn catching_up(bucket: Bucket, header: Arc<TideHeader>, catch_up: CatchUp) -> Self {
        let (term, prefetch_budget) = (header.term, PrefetchBudget::new(catch_up.memory));
        let tail = tail(&bucket, term, header.tide + 1, &prefetch_budget);
        let progress = watch::Sender::new(Progress {
            header,
            term,
            send_timing: SendTiming::default(),
            current_at: None,
            silence: None,
            offer: None,
            sealed_term: None,
            seal_begun_at: None,
        });
        Self {
            tail,
            prefetch_budget,
            _rechecking: bucket.env().spawn(recheck_tides(bucket.clone(), progress.subscribe())),
            bucket,
            progress,
            verified_at: None,
            last_miss_took: Duration::ZERO,
            cut_time: CutTimeBound::default(),
            confirmed: Confirmed::default(),
            copy_probes: None,
            free_ahead: None,
            lost: None,
            overdue: OverdueCheck::default(),
            check: None,
            examined: None,
            only_copy: None,
            next_check: Instant::now(),
            next_probe_ahead: None,
            fence_check: None,
            catch_up,
        }
    }

    /// Sends extra probes where they are needed to keep the age within [`MAX_FRESH_AGE`].
    pub fn keeping_fresh(self) -> Self {
        Self { next_probe_ahead: Some(Instant::now()), ..self }
    }

    /// Does the same for the age since [`Self::confirmed_at`], unless the store throttles.
    pub fn confirming_age(self) -> Self {
        Self { copy_probes: Some(CopyProbes::new(self.bucket.clone())), ..self }
    }

    /// Goes on after the snapshot of `manifest`, if that is ahead of the reader.
    pub fn resync_to(&mut self, manifest: Arc<Manifest>) -> Option<Step> {
        self.on_check_done(ManifestCheck::Resync(manifest))
    }

    /// As [`Progress::current_at`], but a 404 counts without the search for a lost tide. In a series
    /// of takeovers, each slot is filled before a far reader's search has ended.
    pub fn pulled_at(&self) -> Option<Instant> {
        self.progress.borrow().current_at.max(self.overdue.doubted_at)
    }

    /// As [`Progress::current_at`], but true even if the bucket has lost a tide or a seal.
    pub fn confirmed_at(&self) -> Option<Instant> {
        self.confirmed.at()
    }

    /// Subscribes to the reader's progress.
    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// Tells the reader that the machine has just been suspended, and that its timer has `missed`
    /// that time. All that the reader knows is that much older, as after a pause.
    pub fn note_suspend(&mut self, missed: Duration) {
        let earlier = |at: Option<Instant>| at?.checked_sub(missed);
        self.cut_time.move_back(missed);
        self.confirmed.move_back(missed);
        self.verified_at = earlier(self.verified_at);
        self.progress.send_modify(|progress| progress.current_at = earlier(progress.current_at));
        // The requests in flight, and the estimate that times them, are from before the suspend.
        let term = self.progress.borrow().term;
        let restarted = tail(&self.bucket, term, self.tail.head(), &self.prefetch_budget);
        (self.tail, self.overdue) = (restarted.with_window_of(&self.tail), OverdueCheck::default());
        (self.check, self.examined, self.free_ahead) = (None, None, None);
        self.copy_probes = self.copy_probes.take().map(|_| CopyProbes::new(self.bucket.clone()));
    }

    /// Waits for the next step. Safe to cancel.
    pub async fn next(&mut self) -> Step {
        loop {
            self.tail.expect_large_entries(self.progress.borrow().header.next_may_be_large);
            let head = self.head();
            let manifest_due = self.manifest_due_at_start().map(sleep_until);
            let result = OptionFuture::from(self.check.as_mut());
            let is_wanted = || self.confirmed.is_near_end() && !self.bucket.is_throttled();
            let no_copy = self.copy_probes.as_mut().map(|it| it.next_miss(head, is_wanted));
            let step = tokio::select! {
                biased;
                Some(result) = result => self.on_check_done(result),
                (slot, free_at) = self.overdue.cleared() => self.on_cleared(slot, free_at),
                found = self.tail.next() => self.on_found(found),
                Some((slot, free_at)) = OptionFuture::from(no_copy) => {
                    self.confirmed.on_no_copy(slot, free_at, head);
                    Some(Step::Current)
                }
                Some(()) = OptionFuture::from(manifest_due) => {
                    self.start_check(read_manifest(self.bucket.clone()));
                    None
                }
            };
            if let Some(step) = step {
                return step;
            }
        }
    }

    fn next_slot(&self) -> ObjectKey {
        ObjectKey::Tide(self.progress.borrow().term, self.tail.head())
    }

    fn head(&self) -> TideId {
        TideId { term: self.progress.borrow().term, tide: self.tail.head() }
    }

    fn is_behind(&self) -> bool {
        self.progress.borrow().current_at.is_none_or(|at| at.elapsed() > TRUST_404_FOR)
    }

    /// Whether there has been time for the next tide to be stored, folded and swept.
    fn may_next_be_swept(&self) -> bool {
        let keep = self.bucket.known_manifest().map(|(manifest, _)| manifest.settings.keep);
        let retention = keep.unwrap_or_default().max(MIN_TIDE_RETENTION);
        self.progress.borrow().current_at.is_none_or(|at| at.elapsed() >= retention)
    }

    /// How many tides a successor can have stored between its seal and this reader's next request.
    fn tides_in_round_trip(&self) -> u64 {
        let Progress { send_timing, header, .. } = &*self.progress.borrow();
        let gap_ms =
            if send_timing.steady && !header.next_may_be_large { send_timing.gap_ms } else { 0 };
        (self.bucket.min_rtt().as_millis() as u64).checked_div(gap_ms.into()).unwrap_or(0)
    }

    /// The most tides to fetch at once, if the next ones are as large as `last`.
    fn max_window(&self, last: &Tide) -> u64 {
        let size = last.rows.as_ref().map_or(1, |rows| rows.object().len() as u64);
        let to_keep_up =
            WINDOW_MS.checked_div(last.announcements.send_timing.gap_ms.into()).unwrap_or(0);
        let to_catch_up = if self.is_behind() { REPLAY_WINDOW_BYTES / size } else { 0 };
        let to_catch_up = to_catch_up.min(self.bucket.catch_up_connections() as u64);
        to_keep_up.max(to_catch_up).clamp(*WINDOW_LIMITS.start(), *WINDOW_LIMITS.end())
    }

    /// The reads a second that this process gets, if the store is short of them and the reader has
    /// never been current. Each tide takes one, so that rate sets the time of a replay.
    fn rate_of_throttled_start(&self) -> Option<f64> {
        self.bucket.read_rate_in_shortage().filter(|_| self.progress.borrow().current_at.is_none())
    }

    /// Whether a reader that starts on a throttled store should skip to the snapshot of `manifest`.
    fn skips_at_start(&self, manifest: &Manifest) -> bool {
        let tides = (manifest.header.tide + 1).saturating_sub(self.tail.head());
        let max_replay = self.catch_up.max_replay_at_start.as_secs_f64();
        tides > THROTTLED_START_TIDES
            && self.rate_of_throttled_start().is_some_and(|rate| tides as f64 >= rate * max_replay)
    }

    /// When a reader that starts on a throttled store should read the manifest. That does not wait
    /// for a tide, because the GETs of one slot can fail for seconds.
    fn manifest_due_at_start(&self) -> Option<Instant> {
        let rate = self.rate_of_throttled_start().filter(|_| self.check.is_none())?;
        let (manifest, read_at) = self.bucket.known_manifest()?;
        let reads = if self.skips_at_start(&manifest) { 0 } else { THROTTLED_START_TIDES };
        let interval = Duration::from_secs_f64(reads as f64 / rate.max(1.0));
        Some(self.next_check.max(read_at + interval.min(MANIFEST_CHECK_INTERVAL)))
    }

    /// Whether the known snapshot is so far beyond the tide `last` that the reader should resync.
    /// Tide numbers tell that, whatever the clocks say and however often the gatherer has changed.
    fn is_resync_quicker(&self, last: &Tide) -> bool {
        let Some((manifest, _)) = self.bucket.known_manifest() else { return false };
        let (snapshot, CatchUp { max_replay, min_skipped_tides, .. }) =
            (&manifest.header, self.catch_up);
        let tides = snapshot.tide.saturating_sub(last.header.tide);
        let takeovers = snapshot.takeovers_since(last.header.tide);
        if self.skips_at_start(&manifest) {
            return true;
        }
        if tides <= min_skipped_tides && takeovers < MIN_SKIPPED_TAKEOVERS {
            return false;
        }
        let size = last.rows.as_ref().map_or(0, |rows| rows.object().len() as u64);
        let round_trips = ROUND_TRIPS_TO_WIDEN
            + tides.div_ceil(self.tail.entries_per_round_trip(size))
            + ROUND_TRIPS_PER_TAKEOVER * takeovers;
        // The usual time of a GET may still include an outage.
        let round_trip = self.bucket.round_trip().min(2 * self.bucket.min_rtt());
        (self.is_behind() || self.verified_at.is_none())
            && round_trip.mul_f64(round_trips as f64) >= max_replay
    }

    fn on_found(&mut self, found: Found<Tide>) -> Option<Step> {
        if !matches!(found, Found::Nothing(_)) {
            self.overdue.cancel();
        }
        match &found {
            Found::Entry(tide, _) => {
                self.cut_examination_short(tide.header.term, tide.announcements.send_timing);
            }
            Found::Seal(seal) => {
                let send_timing = self.progress.borrow().send_timing;
                self.cut_examination_short(seal.successor, send_timing);
            }
            _ => {}
        }
        match found {
            Found::Entry(tide, newest_until) => {
                self.check_history(&tide.header)?;
                self.check_invariants(&tide.header)?;
                let sent_ms = tide.announcements.send_timing.at_ms;
                let certain = self.cut_time.on_tide(&tide.header, sent_ms, Instant::now());
                self.confirmed.on_tide(&tide.header, sent_ms, Instant::now());
                if let Some(probes) = &mut self.copy_probes {
                    probes.on_tide(&tide, &self.confirmed);
                }
                self.check_estimate(newest_until, certain);
                self.keep_fresh(tide.announcements.send_timing);
                // A throttled reader calibrates rarely, and would wait seconds for a 404 to verify.
                if self.verified_at.is_none() && self.bucket.limits_reads() {
                    self.tail.find_end();
                }
                if let Some(slot) = self.slot_to_probe_ahead(&tide, newest_until) {
                    self.start_check(probe_ahead(self.bucket.clone(), tide.header.term, slot));
                }
                // The tail infers `newest_until` from 404s, which may also mean "already swept".
                // Trust it only once a manifest has ruled that out.
                let newest_until = newest_until.filter(|_| self.verified_at.is_some());
                let reached = self.take_reached_free_slot(&tide.header);
                let newest_until = newest_until.max(reached);
                self.verified_at = self.verified_at.max(newest_until);
                let current_at = certain.max(reached);
                self.move_to(tide.header.clone(), tide.announcements.send_timing, current_at);
                if let Some(logs) = &tide.announcements.offer {
                    self.progress.send_modify(|progress| progress.offer = Some(logs.clone()));
                }
                self.tail.set_max_window(self.max_window(&tide));
                if self.is_resync_quicker(&tide) {
                    self.start_check(check_snapshot_beyond(self.bucket.clone(), tide.header.tide));
                }
                Some(Step::Tide(tide))
            }
            // A false seal leads to a term that has no tides. The 404 there then leads to a resync.
            Found::Seal(seal) => {
                self.leave_term();
                let slot = self.next_slot();
                let begun_at = self.only_copy.filter(|it| it.0.key() == slot).map(|it| it.1);
                let next =
                    tail(&self.bucket, seal.successor, self.tail.head(), &self.prefetch_budget);
                self.tail = match self.is_behind() {
                    true => next.with_window_of(&self.tail),
                    false => next.with_window(1 + self.tides_in_round_trip()),
                };
                self.progress.send_modify(|progress| {
                    (progress.silence, progress.sealed_term) = (None, Some(progress.term));
                    (progress.term, progress.send_timing.steady) = (seal.successor, false);
                    (progress.offer, progress.seal_begun_at) = (None, begun_at);
                });
                None
            }
            Found::Nothing(sent_at) => {
                let missed = TideId { tide: self.tail.last_free_slot(), ..self.head() };
                let unverified_for = (self.verified_at.filter(|_| !self.may_next_be_swept()))
                    .map_or(Duration::MAX, |at| sent_at - at);
                if unverified_for > VERIFY_404_AFTER {
                    let progress = self.progress.borrow().clone();
                    let term = progress.term;
                    self.start_fence_check();
                    if self.start_check(explain_free(self.bucket.clone(), progress, sent_at)) {
                        self.examined = Some((TideId { term, tide: self.tail.head() }, sent_at));
                    }
                }
                if self.lost == Some(self.next_slot()) {
                    return None;
                }
                let trusted = unverified_for <= TRUST_404_FOR && self.counts_at_once(sent_at);
                if trusted {
                    self.cut_time.on_free_slot(self.tail.head(), sent_at);
                    let send_timing = self.progress.borrow().send_timing;
                    if self.overdue.is_on_time(sent_at, self.verified_at, send_timing) {
                        self.confirmed.on_free_slot(missed, sent_at, self.head());
                    }
                }
                // A pause or an outage delays only the probes before it. A slow store delays all.
                let took = sent_at.elapsed();
                let latency = took.min(std::mem::replace(&mut self.last_miss_took, took));
                self.progress.send_modify(|progress| {
                    let max_interval = MAX_PROBE_INTERVAL + latency;
                    let unbroken =
                        progress.silence.filter(|&(_, last)| sent_at - last <= max_interval);
                    // A probe that ran ahead of the last tide says nothing about the gatherer.
                    let began = self.tail.last_found_at().map_or(sent_at, |at| at.max(sent_at));
                    progress.silence = Some(
                        unbroken.map_or((began, began), |(first, last)| (first, last.max(sent_at))),
                    );
                    progress.current_at = progress.current_at.max(trusted.then_some(sent_at));
                });
                (unverified_for <= TRUST_404_FOR).then_some(Step::Current)
            }
            Found::Corrupt(_) => {
                let slot = TideId { term: self.progress.borrow().term, tide: self.tail.head() };
                self.start_check(explain_corrupt(self.bucket.clone(), slot));
                self.progress.send_modify(|progress| progress.silence = None);
                None
            }
        }
    }

    /// Whether a 404 for the next slot counts without a search for a lost tide. A throttled reader
    /// leaves that search to its periodic check, because waiting must cost less than working.
    fn counts_at_once(&mut self, sent_at: Instant) -> bool {
        let Progress { term, send_timing, .. } = *self.progress.borrow();
        let slot = TideId { term, tide: self.tail.head() };
        self.bucket.limits_reads()
            || self.bucket.is_fleet_throttled()
            || self.overdue.counts(&self.bucket, slot, sent_at, self.verified_at, send_timing)
    }

    /// Counts a 404 for `slot`, now that nothing has shown that the slot was ever filled.
    fn on_cleared(&mut self, slot: TideId, free_at: Instant) -> Option<Step> {
        self.cut_time.on_free_slot(slot.tide, free_at);
        self.confirmed.on_free_slot(slot, free_at, self.head());
        self.progress.send_modify(|at| at.current_at = at.current_at.max(Some(free_at)));
        Some(Step::Current)
    }

    /// Checks the tail's estimate that a tide was the newest until `newest_until`. If that is far
    /// later than what is `certain`, no estimate is used until a free slot has been verified again.
    fn check_estimate(&mut self, newest_until: Option<Instant>, certain: Option<Instant>) {
        let unproven = newest_until.zip(certain).map(|(until, certain)| until - certain);
        if unproven > Some(TRUST_404_FOR) {
            self.verified_at = None;
        }
    }

    /// Looks for a free slot, unless the reader stays fresh without one until the tide after the one
    /// that has just come with `send_timing`.
    fn keep_fresh(&mut self, send_timing: SendTiming) {
        let (now, gap) = (Instant::now(), Duration::from_millis(send_timing.gap_ms.into()));
        let oldest = |at: Instant| now - at + gap + FRESHNESS_MARGIN;
        let max_age = if self.bucket.limits_reads() { MAX_THROTTLED_AGE } else { MAX_FRESH_AGE };
        let stays_fresh = self.cut_time.cut_after().is_some_and(|at| oldest(at) <= max_age);
        // If the log skips ticks, the usual probes find a free slot between its tides.
        let since_ms = send_timing.at_ms.saturating_sub(self.progress.borrow().send_timing.at_ms);
        let is_quiet = !send_timing.steady && since_ms >= 2 * u64::from(send_timing.gap_ms);
        // Not `verified_at`: a reader that has dropped its estimate needs the 404 most.
        let was_current = self.progress.borrow().current_at.is_some();
        let may_probe = was_current && self.next_probe_ahead.is_some_and(|at| at <= now);
        if may_probe && !stays_fresh && !is_quiet {
            self.next_probe_ahead = Some(now + MIN_PROBE_AHEAD_INTERVAL);
            self.tail.probe_ahead();
        }
    }

    /// Halts the process, and returns `None`, if the snapshot is in another chain than `header`.
    fn check_history(&mut self, header: &TideHeader) -> Option<()> {
        let Some((manifest, read_at)) = self.bucket.known_manifest() else { return Some(()) };
        if read_at.elapsed() > MANIFEST_CHECK_INTERVAL {
            self.start_check(read_manifest(self.bucket.clone()));
        }
        let checked = check_same_chain(header, &manifest.header);
        checked.inspect_err(|error| self.bucket.halt_if_fatal(error)).ok()
    }

    /// Raises an alarm, and returns `None`, if `header` cannot follow the last tide's. The reader
    /// then stays at that slot until the tide is replaced or a snapshot covers it.
    fn check_invariants(&mut self, header: &TideHeader) -> Option<()> {
        let checked = invariants::check_monotonic(&self.progress.borrow().header, header);
        let Err(error) = checked else { return Some(()) };
        error.raise_alarm();
        self.tail.reject(header.tide);
        self.start_check(check_snapshot_beyond(self.bucket.clone(), header.tide - 1));
        self.progress.send_modify(|progress| progress.silence = None);
        None
    }

    /// A slot ahead that should still be free, if no 404 has been verified yet and the tail's own
    /// probes are unlikely to get one.
    ///
    /// Tides that are not steady get no calibration probes. If a tide still comes at every tick, as
    /// happens after throttling, then every GET hits.
    fn slot_to_probe_ahead(&self, tide: &Tide, newest_until: Option<Instant>) -> Option<TideNo> {
        let SendTiming { gap_ms, steady, .. } = tide.announcements.send_timing;
        let expects_miss = steady || self.progress.borrow().silence.is_some();
        if self.verified_at.is_some() || self.free_ahead.is_some() || expects_miss {
            return None;
        }
        let tides_since =
            (newest_until?.elapsed().as_millis() as u64).checked_div(gap_ms.into())?;
        Some(self.tail.head() + tides_since + 1)
    }

    /// If the reader has reached the verified free slot with `header`, returns when that slot was
    /// free.
    fn take_reached_free_slot(&mut self, header: &TideHeader) -> Option<Instant> {
        self.free_ahead.take_if(|free| free.free_at.elapsed() > TRUST_404_FOR);
        let reached =
            |at: &mut VerifiedFreeSlot| at.term == header.term && at.slot <= header.tide + 1;
        self.free_ahead.take_if(reached).map(|free| free.free_at)
    }

    /// On a throttled store, the examination of a free slot is slow. Once the slot has been filled,
    /// a shorter check is enough. The tides from that slot on are of `term`.
    fn cut_examination_short(&mut self, term: Nonce, send_timing: SendTiming) {
        if let Some((slot, free_at)) = self.examined.take_if(|_| self.bucket.limits_reads()) {
            (self.check, self.next_check) = (None, Instant::now());
            let gap_ms = send_timing.gap_ms;
            self.start_check(explain_filled(self.bucket.clone(), slot, free_at, term, gap_ms));
        }
    }

    /// Starts `check`, unless another is running or began too recently. Returns whether it did.
    fn start_check(
        &mut self,
        check: impl Future<Output = Result<ManifestCheck>> + Send + 'static,
    ) -> bool {
        let may_start = self.check.is_none() && Instant::now() >= self.next_check;
        if may_start {
            self.next_check = Instant::now() + MIN_CHECK_INTERVAL;
            let check = check.map(|result| result.unwrap_or(ManifestCheck::Inconclusive));
            self.check = Some(check.boxed());
        }
        may_start
    }

    /// Starts a search for a seal that a rollback has undone or let in, unless one began recently.
    fn start_fence_check(&mut self) {
        self.fence_check.take_if(|(began, _)| began.elapsed() > FENCE_CHECK_INTERVAL);
        let bucket = self.bucket.in_background();
        let Progress { header: last, term, sealed_term, .. } = self.progress.borrow().clone();
        let check = async move {
            if let Some(sealed) = sealed_term {
                let slot = TideId { term: sealed, tide: last.tide + 1 };
                check_seal_unchanged(&bucket, slot, Seal { successor: term }).await.ok();
            }
            check_not_fenced(&bucket, &last).await.unwrap_or_else(|it| bucket.halt_if_fatal(&it));
        };
        self.fence_check.get_or_insert_with(|| (Instant::now(), self.bucket.env().spawn(check)));
    }

    fn on_check_done(&mut self, result: ManifestCheck) -> Option<Step> {
        (self.check, self.examined) = (None, None);
        let head = self.head();
        match result {
            ManifestCheck::NotYet(slot, free_at) => {
                self.confirmed.on_free_slot(slot, free_at, head);
                self.confirmed.on_no_copy(slot, free_at, head);
                self.on_verified(free_at)
            }
            ManifestCheck::Filled { slot, free_at, free_later } => {
                self.confirmed.on_filled(slot);
                if let Some(later) = free_later {
                    self.confirmed.on_free_slot(later, free_at, head);
                }
                self.on_verified(free_at)
            }
            ManifestCheck::OnlyCopy(slot, free_at) => {
                self.only_copy = self.only_copy.filter(|it| it.0 == slot).or(Some((slot, free_at)));
                self.confirmed.on_free_slot(slot, free_at, head);
                self.on_verified(free_at)
            }
            // If snapshots are published about once in a round trip, every check can be overtaken.
            // So probe a slot that is far enough ahead that the snapshot will not have reached it.
            ManifestCheck::Overtaken(by)
                if self.verified_at.is_none() && self.free_ahead.is_none() =>
            {
                let (term, slot) = (self.progress.borrow().term, self.tail.head() + 2 * by + 2);
                self.start_check(probe_ahead(self.bucket.clone(), term, slot));
                None
            }
            ManifestCheck::FreeAhead(free) if free.term != head.term => None,
            ManifestCheck::FreeAhead(free) => {
                self.cut_time.on_free_slot(free.slot, free.free_at);
                let slot = TideId { term: free.term, tide: free.slot };
                self.confirmed.on_free_slot(slot, free.free_at, head);
                self.free_ahead = Some(free);
                None
            }
            ManifestCheck::Lost(slot) => {
                self.lost = Some(slot);
                self.progress.send_modify(|progress| progress.silence = None);
                None
            }
            ManifestCheck::Read(manifest) => {
                if self.skips_at_start(&manifest) {
                    self.resync_to(manifest)
                } else {
                    None
                }
            }
            ManifestCheck::Resync(manifest) if manifest.header.tide >= self.tail.head() => {
                let (last, header) =
                    (self.progress.borrow().header.clone(), manifest.header.clone());
                self.check_history(&last)?;
                self.overdue.cancel();
                if header.term != head.term {
                    self.leave_term();
                }
                if header.term == self.progress.borrow().term && self.verified_at.is_some() {
                    self.tail.skip_to(header.tide + 1);
                } else {
                    self.tail =
                        tail(&self.bucket, header.term, header.tide + 1, &self.prefetch_budget);
                }
                self.move_to(header, SendTiming::default(), None);
                Some(Step::Resync(manifest))
            }
            ManifestCheck::Overtaken(_)
            | ManifestCheck::Resync(_)
            | ManifestCheck::Inconclusive => None,
        }
    }

    /// Forgets the free slots after the next. If a seal is there, they are free for ever, and say
    /// nothing about the successor's tides.
    fn leave_term(&mut self) {
        self.cut_time.forget_after(self.tail.head());
        self.confirmed.on_new_term(self.tail.head());
    }

    /// Counts a 404 for the next slot, or for an earlier one, that a check has verified.
    fn on_verified(&mut self, free_at: Instant) -> Option<Step> {
        self.cut_time.on_free_slot(self.tail.head(), free_at);
        self.verified_at = self.verified_at.max(Some(free_at));
        self.progress.send_modify(|at| at.current_at = at.current_at.max(Some(free_at)));
        Some(Step::Current)
    }

    fn move_to(
        &self,
        header: Arc<TideHeader>,
        send_timing: SendTiming,
        current_at: Option<Instant>,
    ) {
        self.bucket.set_fleet_throttled(send_timing.pressure & SendTiming::THROTTLED != 0);
        self.bucket.retired_logs().on_tide(&self.progress.borrow().header.vector, &header.vector);
        self.progress.send_modify(|progress| {
            let (term, current_at) = (header.term, progress.current_at.max(current_at));
            *progress = Progress {
                header,
                term,
                send_timing,
                current_at,
                silence: None,
                offer: None,
                sealed_term: None,
                seal_begun_at: None,
            };
        });
    }
}

fn tail(bucket: &Bucket, term: Nonce, head: TideNo, budget: &Arc<PrefetchBudget>) -> Tail<Tide> {
    Tail::new(bucket.clone(), Log::Term(term), head, *WINDOW_LIMITS.start(), budget.clone())
}

/// Finds out why the next slot of a reader that is `at` some tide was free at `free_at`.
async fn explain_free(bucket: Bucket, at: Progress, free_at: Instant) -> Result<ManifestCheck> {
    let Progress { header: last, term, send_timing, current_at, .. } = at;
    let (tide, slot) = (last.tide + 1, ObjectKey::Tide(term, last.tide + 1));
    // The search for a lost tide is slow on a throttled store, and needless for a covered slot.
    let is_covered = bucket.known_manifest().is_some_and(|(known, _)| known.header.tide >= tide);
    if is_covered && bucket.limits_reads() {
        let bucket = bucket.persistent();
        return explain_covered(&bucket, slot, tide, bucket.manifest().await?.value).await;
    }
    let (found, free_later) = examine_as_reader(&bucket.in_background(), &last, term).await?;
    match found {
        FreeSlot::Filled if bucket.limits_reads() => {
            explain_filled(bucket, TideId { term, tide }, free_at, term, send_timing.gap_ms).await
        }
        // After an old manifest, a swept slot looks like the end. A process that has just started
        // answers nothing before a tide has admitted it.
        FreeSlot::End if current_at.is_some() => bucket
            .confirm_manifest()
            .await
            .map(|()| ManifestCheck::NotYet(TideId { term, tide }, free_at)),
        FreeSlot::End => Ok(ManifestCheck::NotYet(TideId { term, tide }, free_at)),
        FreeSlot::Filled => {
            Ok(ManifestCheck::Filled { slot: TideId { term, tide }, free_at, free_later })
        }
        FreeSlot::Unconfirmed(_) => Ok(ManifestCheck::OnlyCopy(TideId { term, tide }, free_at)),
        FreeSlot::Restored => Ok(ManifestCheck::Inconclusive),
        FreeSlot::Lost => Ok(ManifestCheck::Lost(slot)),
        FreeSlot::Covered(manifest) => explain_covered(&bucket, slot, tide, manifest).await,
    }
}

/// Finds out why `slot`, which has been filled since, was free at `free_at`. The tides from that slot
/// on are of `term`, and come about every `gap_ms`.
///
/// The slot may have lost its tide or seal, and another process may have put it back. The log then
/// reaches further than it can have grown since `free_at`.
async fn explain_filled(
    bucket: Bucket,
    slot: TideId,
    free_at: Instant,
    term: Nonce,
    gap_ms: u16,
) -> Result<ManifestCheck> {
    let elapsed_ms = (free_at.elapsed() + bucket.round_trip()).as_millis() as u64;
    let grown = elapsed_ms.checked_div(gap_ms.into()).unwrap_or(0);
    let beyond = TideId { term, tide: slot.tide + grown + LATE_TIDES };
    let patient = bucket.persistent();
    let (size_beyond, manifest) =
        futures::try_join!(patient.head(beyond.key()), patient.manifest())?;
    if manifest.value.header.tide >= slot.tide {
        return explain_covered(&bucket, slot.key(), slot.tide, manifest.value).await;
    }
    let filled = ManifestCheck::Filled { slot, free_at, free_later: Some(beyond) };
    Ok(size_beyond.map_or(filled, |_| ManifestCheck::Inconclusive))
}

/// Restores the damaged `slot` from its copy, or else resyncs if the snapshot covers the slot.
async fn explain_corrupt(bucket: Bucket, slot: TideId) -> Result<ManifestCheck> {
    match examine_damaged_slot(&bucket, slot).await? {
        FreeSlot::Covered(manifest) => {
            explain_covered(&bucket, slot.key(), slot.tide, manifest).await
        }
        _ => Ok(ManifestCheck::Inconclusive),
    }
}

/// Chooses between reading `slot`, whose number is `tide`, and the `manifest` that covers it.
async fn explain_covered(
    bucket: &Bucket,
    slot: ObjectKey,
    tide: TideNo,
    manifest: Arc<Manifest>,
) -> Result<ManifestCheck> {
    // The tide may have been stored and folded since the 404. Reading it is better than a resync,
    // which discards the caches.
    match read_slot::<Tide>(bucket, slot).await {
        Ok(Some(_)) => Ok(ManifestCheck::Overtaken(manifest.header.tide + 1 - tide)),
        Ok(None) | Err(Error::Corrupt { .. }) => Ok(ManifestCheck::Resync(manifest)),
        Err(error) => Err(error),
    }
}

/// Probes `slot`, which is ahead of the reader, and verifies a 404 against the manifest.
async fn probe_ahead(bucket: Bucket, term: Nonce, slot: TideNo) -> Result<ManifestCheck> {
    let free_at = Instant::now();
    let is_free = bucket.head(ObjectKey::Tide(term, slot)).await?.is_none()
        && bucket.manifest().await?.value.header.tide < slot;
    Ok(if is_free {
        ManifestCheck::FreeAhead(VerifiedFreeSlot { term, slot, free_at })
    } else {
        ManifestCheck::Inconclusive
    })
}

/// Asks for a resync if the snapshot has passed the tide `beyond`.
async fn check_snapshot_beyond(bucket: Bucket, beyond: TideNo) -> Result<ManifestCheck> {
    let manifest = bucket.manifest().await?.value;
    Ok(if manifest.header.tide > beyond {
        ManifestCheck::Resync(manifest)
    } else {
        ManifestCheck::Inconclusive
    })
}

async fn read_manifest(bucket: Bucket) -> Result<ManifestCheck> {
    Ok(ManifestCheck::Read(bucket.manifest().await?.value))
}

#[cfg(test)]
mod tests;
