//! Failover: a standby waits for the tides to stop, fences the old gatherer, and takes its place.
//!
//! It fences by sealing a log, as in CORFU and Delos. [`Standby::run`] has the steps, which are
//! numbered as in section 5 of `docs/protocol.md`:
//!
//! 1. Find the slot after the last tide free for longer than a timeout.
//! 2. Check that this slot is the end of the log, and not a tide that the bucket has lost.
//! 3. Put a seal in the slot's copy and then in the slot, with create-if-absent. The seal names a
//!    new, random term.
//! 4. Check that the seal is true: a manifest that is read afterwards must not cover its slot.
//!    Swap that manifest for itself, so that no swap from before a rollback can still succeed.
//! 5. Gather in the new term, starting from the last tide's header.
//!
//! ```text
//! slot        6      7      8      9
//! term A    tide   tide   SEAL   tide     A's tide 9 was in flight, and never counts
//!                           |
//! term B                  tide   tide     B continues from the header of tide 7
//! ```
//!
//! # Why this is safe
//!
//! The old gatherer may be alive, and several standbys may take over at once. Yet:
//!
//! - **There is one history.** They all compete for one key in step 3, and the store picks one
//!   winner. If a tide wins, the old term continues. If a seal wins, every reader follows that
//!   seal to the term that it names. Terms are random, so no two standbys write the same seal.
//! - **No write is lost or counted twice.** The header of tide 7 says exactly which segments are in
//!   the tides up to 7. The new term reads every log from there. That includes the segments in the
//!   old term's discarded tides, which are still in the bucket because no snapshot covers them.
//! - **A paused standby cannot rewrite the past.** If it pauses before step 3, the slot may be
//!   filled, folded and swept meanwhile. Its seal then succeeds on the deleted key. But a slot is
//!   swept only after a manifest covers it, so step 4 fails, and its term never stores a tide.
//!
//! None of this depends on time. All the timeouts in this file only decide *when* a standby tries,
//! and *which* one tries first: a compactor before any replica, and a near replica before a far
//! one. [`liveness`](crate::liveness) makes them longer for a gatherer that is only slow, and
//! [`fitness`](crate::fitness) lets a standby skip step 1 if the gatherer offers its place.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_bucket::format::{Role, Seal, SendTiming, Slot, Tide, TideId, invariants};
use tidemark_bucket::timing::{
    COMPACTOR_HEAD_START, COMPACTOR_TAKEOVER_TIMEOUT, HEARTBEAT_TIDE_INTERVAL, MAX_FRESH_AGE,
    MAX_TAKEOVER_STAGGER, MIN_REPLICA_SILENCE, MIN_TIDE_GAP, REPLICA_TAKEOVER_TIMEOUT,
};
use tidemark_bucket::{Bucket, Nonce, ObjectKey};
use tidemark_crdt::LogId;
use tidemark_log::{
    FreeSlot, Progress, examine_busy_slot, examine_free_slot, seal_term, store_from_copies,
};
use tidemark_places::Places;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::Instrument;

use crate::Config;
use crate::fitness::{Fitness, MAX_OFFERED_LOGS, StayOut, can_read, can_write, reads_reliably};
use crate::joins::{JoinWatcher, watch_joins};
use crate::liveness::{
    Detector, FalseTakeovers, HEARTBEAT_INTERVAL, Signals, count_false_takeover,
};
use crate::reader::Readers;
use crate::term::{Ending, Term};

/// A standby prepares this long before it would take over, so that a compactor's first tide can
/// follow its seal at once. Reading the logs all the time would cost 5% more.
const PREPARATION_TIME: Duration = Duration::from_millis(400);
/// Preparing can take this many round trips, so a far replica begins earlier.
const PREPARATION_ROUND_TRIPS: u32 = 8;
/// The range of the random [stagger](Standby::stagger) grows by this for each live log, so that a
/// large fleet does not take over all at once, and a small one does not wait needlessly.
const STAGGER_PER_LOG: Duration = Duration::from_millis(50);
const MIN_TAKEOVER_STAGGER: Duration = Duration::from_millis(500);
/// While the store throttles, it serves the checks of only a few standbys at a time. The range then
/// grows by this for each live log, up to [`MAX_THROTTLED_STAGGER`].
const THROTTLED_STAGGER_PER_LOG: Duration = Duration::from_millis(250);
const MAX_THROTTLED_STAGGER: Duration = Duration::from_secs(6);
/// In a fleet of up to this many live logs, the standbys' checks add little to the store's load.
const MAX_SMALL_FLEET: usize = 8;
/// Hundreds of replicas may be reading the gatherer's heartbeats, so each does it less often.
const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How often a compactor repeats its request that a gathering replica step down.
const HANDOVER_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// The most that a replica's distance adds to its [stagger](Standby::stagger).
const MAX_DISTANCE: Duration = Duration::from_millis(500);
/// A process that stays out waits this much longer than the last replica.
const STAY_OUT_MARGIN: Duration = Duration::from_millis(300);
/// A replica leaves an offer to the compactors for this long.
const OFFER_HEAD_START: Duration = Duration::from_millis(300);
/// A standby whose check of its own reads has failed repeats it after this long.
const READ_CHECK_TTL: Duration = Duration::from_secs(2);
/// The offers of a term belong together while they are at most this far apart. A check that has
/// passed is used for as long.
const MAX_OFFER_INTERVAL: Duration = Duration::from_secs(10);

/// A process that is ready to gather.
pub(crate) struct Standby {
    pub places: Places,
    pub bucket: Bucket,
    /// How far this process's tide reader has got.
    pub progress: watch::Receiver<Progress>,
    pub config: Config,
    /// Whether this process is running a term.
    pub active: Arc<AtomicBool>,
    pub stay_out: StayOut,
}

/// What a standby remembers from one attempt to take over to the next.
#[derive(Default)]
struct Watch {
    offers: Option<Offers>,
    /// The last offer that this process has tried to accept.
    tried: Option<TideId>,
    /// The term that this process has asked to stop.
    asked: Option<Nonce>,
    /// The term that this process has tried to begin, without success.
    not_begun: Option<Nonce>,
}

/// A series of offers in one term.
struct Offers {
    term: Nonce,
    /// The logs that the latest offer named.
    logs: Vec<LogId>,
    /// When the series was first and last seen.
    first: Instant,
    last: Instant,
    /// The result of [`can_read`] for these offers, and when it came.
    read_check: Option<(bool, Instant)>,
}

/// Why a standby tries to take over.
enum Occasion {
    Silence(Silence),
    /// This last tide is an offer, which the process can accept.
    Offer(Progress),
}

/// A time without tides that may end in a takeover.
struct Silence {
    /// The last tide, and the term whose next slot is free.
    at: Progress,
    since: Instant,
    /// See [`Standby::stagger`]. It stays the same, or each change would restart the preparation.
    stagger: Duration,
    /// Whether this process has asked the term's gatherer to stop.
    has_asked: bool,
}

/// What a standby has prepared for its term.
pub(crate) struct Takeover {
    /// Where the silent term ends. The seal goes in the next slot.
    pub after: Progress,
    /// The readers of the replicas' logs, if they were started early.
    pub readers: Option<Readers>,
    /// The false takeovers since a term last caught up.
    pub false_takeovers: FalseTakeovers,
}

/// When a standby starts to read the replicas' logs.
#[derive(Clone, Copy, PartialEq)]
enum ReadLogs {
    WhilePreparing,
    AfterSealing,
}

/// The steps of a takeover.
impl Standby {
    /// Stands by and gathers in turn. If any step fails, the process stands by again.
    pub async fn run(mut self) {
        // The task that records a false takeover. Dropping a task stops it, so it is kept here.
        let mut _counting = None;
        let mut watch = Watch::default();
        loop {
            // Steps 1 and 2.
            let occasion = self.wait_for_occasion(&mut watch).await;
            let is_long_silence =
                matches!(occasion, Occasion::Silence(_)) && self.rank() == Role::Replica;
            let takeover = match occasion {
                Occasion::Silence(silence) => self.wait_for_timeout(silence).await,
                Occasion::Offer(at) => {
                    let end = self.find_end(at).await;
                    let false_takeovers = FalseTakeovers::default();
                    end.map(|after| Takeover { after, readers: None, false_takeovers })
                }
            };
            let Some(mut takeover) = takeover else { continue };

            // Steps 3 and 4. Finding the join requests takes as long, so it starts now.
            let term = Nonce(self.bucket.env().random());
            let joins = watch_joins(&self.bucket, term, self.progress.clone());
            let fitness = Fitness::new(self.bucket.env());
            let mut is_sealed = seal_term(&self.bucket, &takeover.after, term).await;
            // A slow gatherer's copies may have come since step 2. They would otherwise beat every
            // seal, and restart the silence each time.
            if !is_sealed
                && is_long_silence
                && let Some(end) = self.find_end_beyond(takeover.after.clone()).await
            {
                (takeover.after, takeover.readers) = (end, None);
                is_sealed = seal_term(&self.bucket, &takeover.after, term).await;
            }
            if !is_sealed {
                watch.not_begun = Some(term);
                continue;
            }

            // Step 5.
            let ending = self.gather(term, takeover, joins, fitness).await;
            watch = Watch::default();
            if ending.has_failed {
                self.stay_out.begin();
            }
            if let Some((caught_up, cause)) = ending.false_takeover {
                let count = count_false_takeover(self.bucket.clone(), caught_up, cause);
                _counting = Some(self.bucket.env().spawn(count));
            }
        }
    }

    /// Waits until the tides have stopped for so long that it is time to prepare a takeover, or
    /// until this process can accept an offer. Meanwhile, a compactor asks a replica that gathers
    /// to stop.
    async fn wait_for_occasion(&mut self, watch: &mut Watch) -> Occasion {
        let jitter = (self.bucket.env().random() % 1000) as f64 / 1000.0;
        let mut next_request = Instant::now();
        loop {
            let is_alert = self.is_compactor() || watch.offers.is_some();
            sleep(Duration::from_millis(if is_alert { 25 } else { 250 })).await;
            let at = self.progress.borrow().clone();
            // This process has kept the others waiting if its seal won but could not be checked, or
            // if another replica got the place that it had asked for.
            let was_seal_wasted = watch.not_begun.take_if(|term| *term == at.term).is_some();
            let asked = watch.asked.take_if(|asked| *asked != at.header.term);
            if was_seal_wasted || asked.is_some() && at.header.gatherer.role == Role::Replica {
                self.stay_out.begin();
            }
            let stagger = self.stagger(&at, jitter);
            let has_asked = watch.asked == Some(at.term);
            let usual_timeout = self.takeover_timeout(&at, stagger, has_asked, Signals::default());
            // Silence lasts from the first probe that found the slot free to the last. So a
            // standby that is cut off from the bucket sees no silence.
            if let Some((first, last)) = at.silence
                && let first = self.start_of_wait(&at, first)
                && last - first >= self.silence_before_preparing(usual_timeout)
            {
                return Occasion::Silence(Silence { at, since: first, stagger, has_asked });
            }
            if self.accepts_offer(&at, stagger, watch).await {
                return Occasion::Offer(at);
            }
            // A standby that died between its seal's two PUTs has left the seal in the copy. The term
            // that it names can be sealed only once the seal is in its slot.
            if self.finds_seal_in_copy(&at).await {
                self.find_end(at.clone()).await;
            }
            if self.stay_out.may_end() && Instant::now() >= next_request {
                next_request = Instant::now() + HANDOVER_REQUEST_INTERVAL;
                if self.can_read_some_logs(&at).await && can_write(&self.bucket).await {
                    self.stay_out.end();
                }
            }
            // A reader that is behind, or cannot confirm the end of the log, could not take over.
            let is_current = at.current_at.is_some_and(|it| it.elapsed() < MAX_FRESH_AGE);
            if self.wants_handover(&at) && is_current && Instant::now() >= next_request {
                next_request = Instant::now() + HANDOVER_REQUEST_INTERVAL;
                // A replica that does its work does not give way to a compactor that could not.
                let reads_well = watch.offers.is_some() || self.can_read_some_logs(&at).await;
                if reads_well && can_write(&self.bucket).await {
                    // A seal rarely wins a slot in a busy log, so the log's owner is asked to stop.
                    watch.asked = Some(at.term);
                    self.bucket.put(ObjectKey::Handover(at.term), "step down".into()).await.ok();
                }
            }
        }
    }

    /// Whether the slot after `at` has long been free, although its copy is a seal.
    async fn finds_seal_in_copy(&self, at: &Progress) -> bool {
        let is_long = at.silence.is_some_and(|(first, last)| last - first >= MIN_REPLICA_SILENCE);
        let size = self.bucket.head(ObjectKey::TideCopy(at.header.tide + 1, at.term));
        is_long
            && !self.waits_for_slow_sealer(at)
            && matches!(timeout(REPLICA_POLL_INTERVAL, size).await, Ok(Ok(Some(Seal::SIZE))))
    }

    async fn can_read_some_logs(&self, at: &Progress) -> bool {
        let logs: Vec<_> = at.header.vector.logs.keys().copied().take(MAX_OFFERED_LOGS).collect();
        let (can_read, is_reliable) = futures::join!(
            can_read(&self.bucket, &at.header, &logs),
            reads_reliably(&self.bucket, &at.header, &logs)
        );
        can_read && is_reliable
    }

    /// Whether the last tide is an offer, it is this process's turn, and it has found that it can
    /// read what the gatherer cannot.
    async fn accepts_offer(&self, at: &Progress, stagger: Duration, watch: &mut Watch) -> bool {
        let now = Instant::now();
        watch.offers.take_if(|it| it.term != at.term || now - it.last > MAX_OFFER_INTERVAL);
        if let Some(logs) = at.offer.clone() {
            let (first, read_check) = watch.offers.take().map_or((now, None), |it| {
                let is_recent = |&(is_able, checked): &(bool, Instant)| {
                    now - checked <= if is_able { MAX_OFFER_INTERVAL } else { READ_CHECK_TTL }
                };
                (it.first, it.read_check.filter(is_recent))
            });
            watch.offers = Some(Offers { term: at.term, logs, first, last: now, read_check });
        }
        let Some(offers) = &mut watch.offers else { return false };
        let goes_first = self.is_compactor() && !self.stay_out.is_in_force();
        let is_early = !goes_first && now - offers.first < OFFER_HEAD_START + stagger;
        if is_early || watch.tried == Some(at.header.id()) {
            return false;
        }
        // An offer is too short for a far standby to check its reads and then seal. So the check
        // does not wait for the next offer, and its result is kept for that one.
        let Some((is_able, _)) = offers.read_check else {
            let is_able = can_read(&self.bucket, &at.header, &offers.logs).await;
            offers.read_check = Some((is_able, Instant::now()));
            // A later tide may have come meanwhile.
            return false;
        };
        // A seal that comes too late would also keep this process from the next offer.
        let is_in_time = at.silence.is_none_or(|(free_since, _)| {
            now - free_since + 2 * self.bucket.round_trip() < HEARTBEAT_TIDE_INTERVAL
        });
        let accepts =
            at.offer.is_some() && is_in_time && is_able && !self.bucket.has_read_trouble();
        watch.tried = accepts.then(|| at.header.id());
        accepts
    }

    /// Prepares a takeover, and returns it when the silent gatherer is presumed dead. Returns
    /// `None` if the slot is filled first, or if it cannot be shown to be the end of the log.
    async fn wait_for_timeout(&self, silence: Silence) -> Option<Takeover> {
        let Silence { at: silent, since, stagger, has_asked } = silence;
        let timeout = |signals| self.takeover_timeout(&silent, stagger, has_asked, signals);
        // Hundreds of replicas may be preparing at once, and only one of them will need readers.
        // On a throttled store, a compactor's readers would take the capacity that step 2 needs.
        let (poll_interval, read_logs) = match self.rank() {
            Role::Compactor if self.bucket.limits_reads() => {
                (HEARTBEAT_INTERVAL, ReadLogs::AfterSealing)
            }
            Role::Compactor => (HEARTBEAT_INTERVAL, ReadLogs::WhilePreparing),
            Role::Replica => (REPLICA_POLL_INTERVAL, ReadLogs::AfterSealing),
        };
        let mut detector = Detector::new(&self.bucket, &silent, since, &timeout, poll_interval);
        let usual_deadline = detector.deadline();
        // A compactor's timeout is so short that the first heartbeat may come at its very end.
        let slack = if self.is_compactor() { Duration::ZERO } else { poll_interval };
        // Usually the gatherer has left no signal, so the standby prepares while it looks for one.
        let mut prepared = futures::try_join!(
            async { self.prepare(silent.clone(), usual_deadline, read_logs).await.ok_or(()) },
            async { detector.watch_until(usual_deadline, slack).await.ok_or(()) },
        );
        // If a busy link has delayed the preparation, the signals that were read are out of date.
        if prepared.is_ok()
            && Instant::now() >= usual_deadline + poll_interval
            && detector.watch_until(usual_deadline, slack).await.is_none()
        {
            prepared = Err(());
        }
        let (after, readers) = match prepared {
            Ok((prepared, ())) => prepared,
            // The deadline has not moved, so it was the preparation that gave up.
            Err(()) if detector.deadline() <= usual_deadline => return None,
            // The readers have been dropped, so that they leave the link free for the coming tide.
            Err(()) => self.wait_for_extended_timeout(&silent, &mut detector).await?,
        };
        Some(Takeover { after, readers, false_takeovers: detector.false_takeovers() })
    }

    /// As [`Self::prepare`], for a gatherer whose signals may move the deadline again and again.
    async fn wait_for_extended_timeout(
        &self,
        silent: &Progress,
        detector: &mut Detector<'_>,
    ) -> Option<(Progress, Option<Readers>)> {
        loop {
            tokio::select! {
                biased;
                () = self.wait_until_filled(silent) => return None,
                () = detector.wait_to_prepare() => {}
            }
            let deadline = detector.deadline();
            // Reading a backlog now could keep this process busy beyond the deadline.
            tokio::select! {
                biased;
                prepared = self.prepare(silent.clone(), deadline, ReadLogs::AfterSealing) => {
                    return prepared;
                }
                () = detector.wait_for_deadline_after(deadline) => {}
            }
        }
    }

    /// Finds where the silent term ends, and waits until `deadline`. Returns that end and any
    /// readers that were started from it, or `None` if the term continues.
    async fn prepare(
        &self,
        silent: Progress,
        deadline: Instant,
        read_logs: ReadLogs,
    ) -> Option<(Progress, Option<Readers>)> {
        let start_readers = |at: &Progress| {
            (read_logs == ReadLogs::WhilePreparing)
                .then(|| Readers::start(&self.bucket, &at.header))
        };
        let (readers, started_from) = (start_readers(&silent), silent.header.id());
        let end = self.find_end(silent).await?;
        // The readers must start exactly at the last tide's vector, or segments would count twice.
        let readers = if end.header.id() == started_from { readers } else { start_readers(&end) };

        let is_still_free = timeout_at(deadline, self.wait_until_filled(&end)).await.is_err();
        is_still_free.then_some((end, readers))
    }

    /// Returns when the slot after `at` has been filled, with a tide or a seal.
    async fn wait_until_filled(&self, at: &Progress) {
        let is_filled = |now: &Progress| now.header.tide > at.header.tide || now.term != at.term;
        self.progress.clone().wait_for(is_filled).await.ok();
    }

    /// Step 2: returns where the silent term ends, or `None` if it must not be sealed now.
    ///
    /// A tide that the bucket has lost also leaves a free slot. A seal there would discard tides
    /// that readers have applied (rule X2).
    async fn find_end(&self, mut at: Progress) -> Option<Progress> {
        loop {
            // Many standbys may be at this work. Once one has sealed the term, the others stop.
            let mut progress = self.progress.clone();
            // A compactor has little time to prepare, and is one of few.
            let hurries =
                self.is_compactor() && at.send_timing.steady && !self.bucket.limits_reads();
            let examine = async {
                match hurries {
                    true => examine_busy_slot(&self.bucket, &at.header, at.term).await,
                    false => examine_free_slot(&self.bucket, &at.header, at.term).await,
                }
            };
            let found = tokio::select! {
                biased;
                found = examine => found.ok()?,
                _ = progress.wait_for(|now| now.term != at.term) => return None,
            };
            match found {
                FreeSlot::End => return Some(at),
                // These slots have copies, so nothing else may be put in them.
                FreeSlot::Unconfirmed(slots) => {
                    let store = store_from_copies(&self.bucket, &slots);
                    let (held, free_for) = futures::join!(store, self.still_free_after(&at));
                    let first = at.header.tide + 1;
                    at = self.pass_tides(at, slots.iter().zip(held.ok()?), free_for)?;
                    // Later copies may show that the bucket has lost the slot between.
                    let passed = (at.header.tide + 1 - first) as usize;
                    if passed == 0 || passed == slots.len() {
                        return Some(at);
                    }
                }
                // The term has continued, or this process is behind. Its tide reader will go on.
                FreeSlot::Filled | FreeSlot::Restored | FreeSlot::Covered(_) => return None,
                // The log must wait for `repair`.
                FreeSlot::Lost => return None,
            }
        }
    }

    /// Step 2 again, after a tide has won the slot that follows `at`.
    async fn find_end_beyond(&self, at: Progress) -> Option<Progress> {
        let slots = [TideId { term: at.term, tide: at.header.tide + 1 }];
        let held = store_from_copies(&self.bucket, &slots).await.ok()?;
        let at = self.pass_tides(at, slots.iter().zip(held), Duration::ZERO)?;
        if at.header.id() == slots[0] { self.find_end(at).await } else { None }
    }

    /// The length of an idle gatherer's silence, if the slot after `at` is still free. Otherwise zero.
    async fn still_free_after(&self, at: &Progress) -> Duration {
        let key = ObjectKey::Tide(at.term, at.header.tide + 1);
        let is_free = self.rank() == Role::Compactor
            && !at.send_timing.steady
            && matches!(self.bucket.head(key).await, Ok(None));
        at.silence.filter(|_| is_free).map_or(Duration::ZERO, |(first, last)| last - first)
    }

    /// Moves `at` over the tides that follow it without a gap in these `slots`, the first of which
    /// has been `free_for` so long. Returns `None` if the term is sealed there, or its gatherer is
    /// alive.
    fn pass_tides<'a>(
        &self,
        mut at: Progress,
        slots: impl Iterator<Item = (&'a TideId, Option<Slot<Tide>>)>,
        free_for: Duration,
    ) -> Option<Progress> {
        let silent_after = at.header.tide;
        for (id, held) in slots {
            let Some(held) = held.filter(|_| id.tide == at.header.tide + 1) else { break };
            let Slot::Filled(Tide { header, announcements, .. }) = held else { return None };
            invariants::check_monotonic(&at.header, &header).ok()?;
            let send_timing = announcements.send_timing;
            // A compactor prepares so early that it can meet the next tide of an idle gatherer
            // between its two PUTs. But if the second is overdue, the gatherer has died there.
            let pause =
                Duration::from_millis(send_timing.at_ms.saturating_sub(at.send_timing.at_ms));
            let was_idle = self.rank() == Role::Compactor
                && !stops_at_once(&at, self.wants_handover(&at))
                && !at.send_timing.steady
                && pause > HEARTBEAT_TIDE_INTERVAL / 2
                && pause + MIN_TIDE_GAP > free_for;
            // A tide that was cut after the free slot was filled also shows that it is alive.
            if was_idle || header.acknowledged > silent_after {
                return None;
            }
            at = Progress { header, send_timing, sealed_term: None, ..at };
        }
        Some(at)
    }

    /// Step 5: runs `term`, whose seal has been shown to be true, until it ends.
    async fn gather(
        &self,
        term: Nonce,
        takeover: Takeover,
        joins: JoinWatcher,
        fitness: Fitness,
    ) -> Ending {
        // A replica that gathers may itself be waiting for a log. If the first tide does not admit
        // it, it must wait for a second drain, so it first waits briefly for the join requests.
        if !self.is_compactor() {
            timeout(self.bucket.round_trip(), joins.latest.clone().changed()).await.ok();
        }
        tracing::info!(%term, after_tide = takeover.after.header.tide, "gathering");
        metrics::counter!("tidemark_takeovers_total").increment(1);
        self.set_active(true);
        let span = tracing::info_span!("term", id = %term);
        let ending = Term::new(self, term, takeover, joins, fitness).run().instrument(span).await;
        self.set_active(false);
        tracing::info!(%term, why = ending.why, "no longer gathering");
        ending
    }

    fn set_active(&self, active: bool) {
        self.active.store(active, Ordering::Relaxed);
        metrics::gauge!("tidemark_gathering").set(f64::from(active));
    }
}

/// The timing of a takeover. Safety depends on none of it.
impl Standby {
    fn is_compactor(&self) -> bool {
        self.config.gatherer.role == Role::Compactor
    }

    /// The role by which this process waits. One that stays out waits as the last replica.
    pub fn rank(&self) -> Role {
        if self.stay_out.is_in_force() { Role::Replica } else { self.config.gatherer.role }
    }

    /// Whether this process ranks as a compactor, and the current term is a replica's.
    fn wants_handover(&self, at: &Progress) -> bool {
        let replica_gathers = at.header.gatherer.role == Role::Replica && at.term == at.header.term;
        self.rank() == Role::Compactor && replica_gathers
    }

    /// How long the slot after `at` must stay free before this process seals it.
    fn takeover_timeout(
        &self,
        at: &Progress,
        stagger: Duration,
        has_asked: bool,
        signals: Signals,
    ) -> Duration {
        let never_gathered = at.header.tide == 1 && at.term == at.header.term;
        let SendTiming { steady, gap_ms, .. } = at.send_timing;
        // A gatherer that was asked to stop will soon do so, however long its gaps are.
        let gap =
            if steady && !has_asked { Duration::from_millis(gap_ms.into()) } else { MIN_TIDE_GAP };
        // Longer timeouts protect a live gatherer, but not one that is being asked to stop.
        let usual = COMPACTOR_TAKEOVER_TIMEOUT + 2 * gap;
        let timeout =
            if self.wants_handover(at) { usual } else { signals.false_takeovers.lengthen(usual) };
        // An idle gatherer waits between tides. One that sends heartbeats has cut its next tide.
        let may_be_idle = !steady && !signals.has_heartbeat && !stops_at_once(at, has_asked);
        let idle_time = if may_be_idle { HEARTBEAT_TIDE_INTERVAL } else { Duration::ZERO };
        match self.rank() {
            Role::Compactor if never_gathered => Duration::ZERO,
            Role::Compactor => timeout + idle_time,
            Role::Replica => REPLICA_TAKEOVER_TIMEOUT.max(timeout + COMPACTOR_HEAD_START) + stagger,
        }
    }

    /// When the wait for a tide began, if the slot after `at` was `first` found free then.
    ///
    /// A standby that died halfway through its seal has been silent since it stored the copy. A
    /// replica has no time for a second timeout, but it still waits for its stagger.
    fn start_of_wait(&self, at: &Progress, first: Instant) -> Instant {
        let counts = self.rank() == Role::Replica && !self.waits_for_slow_sealer(at);
        let begun_at = at.seal_begun_at.filter(|_| counts).unwrap_or(first);
        first - (first - begun_at).min(REPLICA_TAKEOVER_TIMEOUT)
    }

    /// Whether a seal that is only in its copy may be that of a standby which the store throttles.
    ///
    /// Reads stay limited for 9 s after the last 503, and a far replica cannot wait that long. In a
    /// large fleet it still does: there, some process always has no recent 503 by chance.
    fn waits_for_slow_sealer(&self, at: &Progress) -> bool {
        let is_large = at.header.vector.logs.len() > MAX_SMALL_FLEET;
        self.bucket.limits_reads() && (is_large || self.bucket.was_read_throttled())
    }

    /// How long a silence must last before this process prepares to take over at `timeout`.
    fn silence_before_preparing(&self, timeout: Duration) -> Duration {
        match self.rank() {
            Role::Compactor => timeout.saturating_sub(PREPARATION_TIME),
            // On a throttled store, preparing early would undo the stagger.
            Role::Replica if self.bucket.limits_reads() => timeout.saturating_sub(PREPARATION_TIME),
            Role::Replica => {
                let needed =
                    PREPARATION_TIME.max(PREPARATION_ROUND_TRIPS * self.bucket.round_trip());
                timeout.saturating_sub(needed).max(MIN_REPLICA_SILENCE)
            }
        }
    }

    /// How long a replica lets other replicas go first. `jitter` is random, from 0 to 1. A replica
    /// near the bucket is the better gatherer, so it waits less.
    fn stagger(&self, at: &Progress, jitter: f64) -> Duration {
        let (per_log, max) = match self.bucket.limits_reads() {
            true => (THROTTLED_STAGGER_PER_LOG, MAX_THROTTLED_STAGGER),
            false => (STAGGER_PER_LOG, MAX_TAKEOVER_STAGGER),
        };
        let range = (per_log * at.header.vector.logs.len() as u32).clamp(MIN_TAKEOVER_STAGGER, max);
        match self.stay_out.is_in_force() {
            true => MAX_DISTANCE + range + STAY_OUT_MARGIN,
            false => self.bucket.round_trip().min(MAX_DISTANCE) + range.mul_f64(jitter),
        }
    }
}

/// Whether the gatherer of `at` has been asked to stop, and has no backlog to finish first.
fn stops_at_once(at: &Progress, is_asked: bool) -> bool {
    is_asked && at.header.takeovers_since(at.header.caught_up) == 0
}
