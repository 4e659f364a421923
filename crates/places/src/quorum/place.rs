//! One place of a quorum, and the failure detector that says when it is *silent* (rule Q2 in
//! `docs/protocol.md`).
//!
//! A place is silent for a kind of request once it has failed or delayed one that the other places
//! have answered. So a process that is cut off or paused finds no place silent. A silent place gets
//! only a few trial requests, and the first timely answer ends the silence.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_bucket::timing::LATE_MARGIN;
use tidemark_bucket::{Bucket, ObjectKey, Pressure};
use tokio::time::Instant;

use super::checks::Checks;
use super::fence::Fencing;
use super::lateness::Transfer;
use super::marks::View;
use super::outage::Outages;
use crate::silence::Silence;
use crate::spill::{Spill, SpillRate};

/// A silence ends by itself after this long, unless a trial has failed meanwhile.
const SILENCE_TTL: Duration = Duration::from_secs(3);
const TRIAL_INTERVAL: Duration = Duration::from_millis(250);
/// A silent place gets no trial while this many requests of that kind are unanswered.
const MAX_TRIALS_IN_FLIGHT: usize = 8;
/// The same limit for a place that is only late. A write to it also waits for a check, so this allows for
/// 20 a second at round trips of up to [`DOWN_AFTER`](tidemark_bucket::timing::DOWN_AFTER).
const MAX_LATE_IN_FLIGHT: usize = 128;
/// The round trip that is assumed for a place that has never answered.
const UNKNOWN_DISTANCE: Duration = Duration::from_millis(300);
/// No region is farther away. A place that has never answered sooner is slow, and may be late.
pub(super) const MAX_DISTANCE: Duration = Duration::from_millis(500);

/// The kinds of request, for each of which silence is judged apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Kind {
    SegmentRead,
    TideRead,
    FileRead,
    /// A GET of any other object.
    Read,
    SegmentWrite,
    TideWrite,
    FileWrite,
    /// A PUT of any other object.
    Write,
    /// The requests that raise a vote's promise, which may be several.
    Promise,
    /// The PUT of a seal, and the GET after a conflict.
    Seal,
    List,
    Delete,
}

impl Kind {
    pub(super) const COUNT: usize = Self::Delete as usize + 1;
    /// A read of a file gets too little time to show that a place is down.
    pub(super) const GETS: [Self; 3] = [Self::SegmentRead, Self::TideRead, Self::Read];

    /// Whether what follows from the answers cannot be undone. Such a request goes to a silent place
    /// too, and waits for as long as that usually takes, since the silence may be over.
    pub(super) fn is_final(self) -> bool {
        matches!(self, Self::Promise | Self::Seal)
    }

    /// The kind of a GET or HEAD of `key`.
    pub fn read_of(key: ObjectKey) -> Self {
        match key.original() {
            ObjectKey::Segment(_) => Self::SegmentRead,
            ObjectKey::Tide(..) | ObjectKey::TideCopy(..) => Self::TideRead,
            ObjectKey::File(_) => Self::FileRead,
            _ => Self::Read,
        }
    }

    /// The kind of a PUT of `key`.
    pub fn write_of(key: ObjectKey) -> Self {
        match Self::read_of(key) {
            Self::SegmentRead => Self::SegmentWrite,
            Self::TideRead => Self::TideWrite,
            Self::FileRead => Self::FileWrite,
            _ => Self::Write,
        }
    }
}

/// One bucket of a quorum. Clones share its client, and what is known of its silence.
#[derive(Clone)]
pub struct Place {
    index: usize,
    bucket: Bucket,
    shared: Arc<Shared>,
    /// Unlike `shared`, this belongs to one list of places.
    view: Arc<View>,
    /// Present in the value that is given to one request.
    transfer: Option<Arc<Transfer>>,
}

struct Shared {
    name: String,
    kinds: Mutex<[KindState; Kind::COUNT]>,
    outages: Outages,
    spill: Mutex<Spill>,
}

#[derive(Default)]
struct KindState {
    /// The last request that failed or was late, unless a timely answer has come since.
    failure: Option<Failure>,
    /// Counts the failures of reads of files.
    rounds: Silence,
    last_trial: Option<Instant>,
    /// Each request in flight holds a clone.
    in_flight: Arc<()>,
}

impl KindState {
    fn has_failed_lately(&self) -> bool {
        self.failure.is_some_and(|it| it.noted.elapsed() < SILENCE_TTL)
    }

    fn is_trial_due(&self) -> bool {
        self.last_trial.is_none_or(|last| last.elapsed() >= TRIAL_INTERVAL)
            && Arc::strong_count(&self.in_flight) <= MAX_TRIALS_IN_FLIGHT
    }
}

#[derive(Clone, Copy)]
struct Failure {
    sent: Instant,
    noted: Instant,
}

impl Place {
    pub(super) fn new(index: usize, name: &str, bucket: Bucket, view: Arc<View>) -> Self {
        bucket.widen_for_quorum();
        let (kinds, outages, spill) = Default::default();
        let shared = Shared { name: name.into(), kinds, outages, spill };
        Self { index, bucket, shared: Arc::new(shared), view, transfer: None }
    }

    pub(super) fn with_client(&self, bucket: Bucket) -> Self {
        Self { bucket, ..self.clone() }
    }

    /// The same place, in the list of `view`.
    pub(super) fn with_view(&self, view: Arc<View>) -> Self {
        Self { view, ..self.clone() }
    }

    pub(super) fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// The place's position in the manifest's list.
    pub fn index(&self) -> usize {
        self.index
    }

    /// The place's name.
    pub fn name(&self) -> &str {
        &self.shared.name
    }

    /// The place's client. It has its own connections and clock, and halts with those of the others.
    pub fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    /// The shortest round trip to the place.
    pub fn distance(&self) -> Duration {
        let measured = Some(self.bucket.min_rtt()).filter(|it| !it.is_zero());
        measured.map_or(UNKNOWN_DISTANCE, |it| it.min(MAX_DISTANCE))
    }

    /// A small request to the place is late once it has taken this long.
    pub fn late_after(&self) -> Duration {
        self.distance() + LATE_MARGIN
    }

    /// Whether the place is silent for this `kind` of request. It is for every kind if it has
    /// answered nothing since a GET that failed, so that a dead place is waited for only once.
    pub fn is_silent(&self, kind: Kind) -> bool {
        let kinds = self.shared.kinds.lock();
        let failure =
            |kind: Kind| kinds[kind as usize].failure.filter(|it| it.noted.elapsed() < SILENCE_TTL);
        self.view.is_unsound()
            || failure(kind).is_some()
            || Kind::GETS
                .into_iter()
                .filter_map(failure)
                .any(|it| self.last_answer() < Some(it.sent))
    }

    pub(super) fn last_answer(&self) -> Option<Instant> {
        self.bucket.last_read().max(self.bucket.last_write())
    }

    /// Whether a decision may do without the place's answer to this `kind` of request (rules Q2c and Q2d).
    pub fn is_down(&self, kind: Kind) -> bool {
        self.view.is_unsound()
            || self.outages().until_down(&self.bucket, kind).now_or_never().is_some()
    }

    /// Notes an answer that came late, and before it was overdue. The place stays silent.
    pub(super) fn note_slow_answer(&self, kind: Kind) {
        self.outages().note_answer(kind);
    }

    pub(super) fn outages(&self) -> &Outages {
        &self.shared.outages
    }

    /// Whether the place is silent for this `kind` of write, but goes on answering writes, and shows no
    /// shortage.
    pub(super) fn is_only_late(&self, kind: Kind) -> bool {
        let last_write = self.bucket.last_write();
        let is_short = self.is_throttling() || self.bucket.meets_queue();
        let state = &self.shared.kinds.lock()[kind as usize];
        state.failure.is_some_and(|it| last_write > Some(it.sent))
            && Arc::strong_count(&state.in_flight) <= MAX_LATE_IN_FLIGHT
            && !is_short
            && !self.view.is_unsound()
    }

    pub(super) fn checks(&self) -> &Checks {
        &self.view.checks
    }

    pub(super) fn fencing(&self) -> &Fencing {
        &self.view.fencing
    }

    /// Whether the place is short of capacity for tides or segments. Those go around it if they can.
    pub fn is_throttling(&self) -> bool {
        self.bucket.pressure() > Pressure::None
    }

    /// Whether the place is silent for any kind of request.
    pub fn is_silent_for_any(&self) -> bool {
        let kinds = self.shared.kinds.lock();
        self.view.is_unsound() || kinds.iter().any(KindState::has_failed_lately)
    }

    /// Notes a timely answer, even one that says "no such object".
    pub fn note_answer(&self, kind: Kind) {
        self.outages().note_answer(kind);
        let state = &mut self.shared.kinds.lock()[kind as usize];
        state.rounds.on_answer();
        if state.failure.take().is_some() {
            tracing::debug!(place = self.name(), ?kind, "a place answers again");
        }
    }

    /// Notes that the request which was `sent` has failed or is late, while another place answers.
    pub fn note_failure(&self, kind: Kind, sent: Instant) {
        // The same bucket may be a sound place of the next list.
        if self.view.is_unsound() {
            return;
        }
        let failure = Failure { sent, noted: Instant::now() };
        let state = &mut self.shared.kinds.lock()[kind as usize];
        state.rounds.on_failure(sent, failure.noted);
        // A busy process often gets a file sooner from its hedge.
        let counts = kind != Kind::FileRead || state.rounds.is_silent();
        if counts && state.failure.replace(failure).is_none() {
            tracing::debug!(place = self.name(), ?kind, "a place is silent");
        }
    }

    /// Whether the place is silent, and a request should find out now if it answers again.
    pub fn wants_trial(&self, kind: Kind) -> bool {
        self.is_silent(kind) && self.shared.kinds.lock()[kind as usize].is_trial_due()
    }

    /// As [`Self::wants_trial`], for a silent place and a caller that will send that request.
    pub fn take_trial(&self, kind: Kind) -> bool {
        let state = &mut self.shared.kinds.lock()[kind as usize];
        let is_due = state.is_trial_due();
        if is_due {
            state.last_trial = Some(Instant::now());
        }
        is_due
    }

    /// Notes that the place has begun to answer the request that was given this value. It then gets
    /// time for a download or for further round trips, before it counts as late.
    pub fn note_progress(&self) {
        self.transfer.iter().for_each(|it| it.has_begun_to_answer.store(true, Ordering::Relaxed));
    }

    /// Notes that the request which was given this value uploads `size` bytes, and needs time for that.
    pub fn note_upload(&self, size: usize) {
        self.transfer.iter().for_each(|it| it.upload_size.store(size as u64, Ordering::Relaxed));
    }

    /// The value to give to one request, and what that request reports.
    pub(super) fn for_one_request(&self) -> (Self, Arc<Transfer>) {
        let transfer = Arc::new(Transfer::new());
        (Self { transfer: Some(transfer.clone()), ..self.clone() }, transfer)
    }

    /// Whether another read may leave this throttled place, at this `rate`.
    pub(super) fn take_spill(&self, rate: SpillRate) -> bool {
        self.shared.spill.lock().take(rate, Instant::now())
    }

    /// Counts a request as in flight until the result is dropped.
    pub(super) fn count_in_flight(&self, kind: Kind) -> Arc<()> {
        self.shared.kinds.lock()[kind as usize].in_flight.clone()
    }
}
