//! Following the tides: from term to term, and to the snapshot when they have been swept.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use tidemark_crdt::TideNo;
use tokio::sync::watch;
use tokio::time::Instant;

use super::fences::{check_not_fenced, check_seal_stands};
use super::holes::{check_same_chain, examine_damaged_slot};
use super::{Found, FreeSlot, Log, Tail, examine_free_slot, read_slot};
use crate::format::{Header, Manifest, Pulse, Seal, Tide, TideId, Timing};
use crate::{Bucket, Error, Key, Nonce, Result, RunningClock, Task};

/// The limit on the tides fetched at once, each over a connection of its own, lies in this range.
const WINDOW_LIMITS: RangeInclusive<u64> = 24..=96;
/// The window holds the tides of this many milliseconds. A reader would fall behind for ever if its
/// round trip held more tides than its window.
const WINDOW_MS: u64 = 1000;
/// A follower that is behind may also fill its window up to this many bytes. While no compactor is
/// alive, there may be thousands of small tides to read.
const REPLAY_WINDOW_BYTES: u64 = 512 << 10;
/// After this long without a tide, a 404 is checked against the manifest.
const SUSPECT_AFTER: Duration = Duration::from_millis(1300);
/// After this long, an unchecked 404 no longer counts as a sign of being up to date.
const TRUST_FOR: Duration = Duration::from_millis(2500);
/// A silence counts only while the answers that report it are no further apart than this.
const LONGEST_DOZE: Duration = Duration::from_millis(1500);
/// The manifest is read at least this often, to notice a bucket that was replaced or rolled back.
const MANIFEST_CHECK_INTERVAL: Duration = Duration::from_secs(6);
/// While no tide comes, the search for a lost seal starts again this often.
const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// What a [`Follower`] has learnt.
pub enum Step {
    /// The next tide.
    Tide(Tide),
    /// The next tides are gone, or too many to be worth reading. This snapshot is ahead, and
    /// *replaces* all older state: the tombstones that a merge with it would need may be gone.
    Leap(Arc<Manifest>),
    /// Nothing is new, and [`Progress::current_at`] says as of when.
    Current,
}

/// Where a [`Follower`] stands.
#[derive(Clone, Debug)]
pub struct Progress {
    /// That of the last tide.
    pub header: Arc<Header>,
    /// The term in which the next tide is expected.
    pub term: Nonce,
    /// The send timing of the last tide. It is not steady once that tide's term is sealed.
    pub pulse: Pulse,
    /// The last tide's [`Timing::fetch_interval`].
    pub fetch_interval: Duration,
    /// The last tide's [`Timing::throttled_for`].
    pub throttled_for: Duration,
    /// The latest time at which the last tide was, as far as can be told, the newest.
    pub current_at: Option<Instant>,
    /// The first and the latest of an unbroken run of probes that found the next slot free.
    pub silence: Option<(Instant, Instant)>,
    /// The term whose seal led to `term`, until `term` has a tide.
    pub sealed_term: Option<Nonce>,
    /// The database's clock. It has run on since the tides that showed it were read.
    pub clock: RunningClock,
}

/// How a [`Follower`] that is behind gets back to the front.
#[derive(Clone, Copy, Debug)]
pub struct CatchUp {
    /// If it is further behind than this, it leaps to the snapshot even though the tides are there.
    pub longest_replay: Duration,
    /// It does so only if that skips this many tides.
    pub shortcut_tides: u64,
}

enum Verdict {
    /// The slot was really free at this time.
    NotYet(Instant),
    /// The slot has been filled, but the snapshot has so many tides from it on that nobody can say
    /// when.
    Overtaken(u64),
    Horizon(Horizon),
    /// The bucket has lost the tide in this slot.
    Lost(Key),
    Leap(Arc<Manifest>),
    Nothing,
}

/// A slot some way ahead that was really free. Whoever has the tide before it is up to date as of then.
#[derive(Clone, Copy)]
struct Horizon {
    term: Nonce,
    slot: TideNo,
    free_at: Instant,
}

/// Reads every tide after a given one, for ever.
pub struct Follower {
    bucket: Bucket,
    tail: Tail<Tide>,
    progress: watch::Sender<Progress>,
    /// The latest time at which the tides are known not to have been swept from under us.
    vouched_at: Option<Instant>,
    horizon: Option<Horizon>,
    /// A slot whose tide the bucket has lost. A 404 for it does not mean that nothing is new.
    lost: Option<Key>,
    /// A look at the manifest, under way.
    check: Option<BoxFuture<'static, Verdict>>,
    next_check: Instant,
    /// The latest search for a seal that these tides have passed, and when it began.
    fence_check: Option<(Instant, Task<()>)>,
    catch_up: CatchUp,
}

impl Follower {
    /// Starts after the tide with `header`, and reads tides for as long as they are there.
    pub fn new(bucket: Bucket, header: Arc<Header>) -> Self {
        Self::catching_up(
            bucket,
            header,
            CatchUp { longest_replay: Duration::MAX, shortcut_tides: 0 },
        )
    }

    /// Starts after the tide with `header`.
    pub fn catching_up(bucket: Bucket, header: Arc<Header>, catch_up: CatchUp) -> Self {
        let term = header.term;
        Self {
            tail: Self::tail(&bucket, term, header.tide + 1),
            bucket,
            progress: watch::Sender::new(Progress {
                clock: RunningClock::new(header.clock_ms),
                header,
                term,
                pulse: Pulse::default(),
                fetch_interval: Duration::ZERO,
                throttled_for: Duration::ZERO,
                current_at: None,
                silence: None,
                sealed_term: None,
            }),
            vouched_at: None,
            horizon: None,
            lost: None,
            check: None,
            next_check: Instant::now(),
            fence_check: None,
            catch_up,
        }
    }

    fn tail(bucket: &Bucket, term: Nonce, head: TideNo) -> Tail<Tide> {
        Tail::new(bucket.clone(), Log::Term(term), head, *WINDOW_LIMITS.start())
    }

    /// Where it stands, now and later.
    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// Waits for the next step. Safe to cancel.
    pub async fn next(&mut self) -> Step {
        loop {
            self.tail.expect_large_entries(self.progress.borrow().header.next_may_be_large);
            let verdict = OptionFuture::from(self.check.as_mut());
            let step = tokio::select! {
                biased;
                Some(verdict) = verdict => self.on_verdict(verdict),
                found = self.tail.next() => self.on_found(found),
            };
            if let Some(step) = step {
                return step;
            }
        }
    }

    fn next_slot(&self) -> Key {
        Key::Tide(self.progress.borrow().term, self.tail.head())
    }

    fn is_behind(&self) -> bool {
        self.progress.borrow().current_at.is_none_or(|at| at.elapsed() > TRUST_FOR)
    }

    /// The most tides to fetch at once, if the next ones are as large as `last`.
    fn max_window(&self, last: &Tide) -> u64 {
        let size = last.rows.as_ref().map_or(1, |rows| rows.object().len() as u64);
        let to_keep_up = WINDOW_MS.checked_div(last.timing.pulse.gap_ms.into()).unwrap_or(0);
        let to_catch_up = if self.is_behind() { REPLAY_WINDOW_BYTES / size } else { 0 };
        to_keep_up.max(to_catch_up).clamp(*WINDOW_LIMITS.start(), *WINDOW_LIMITS.end())
    }

    fn on_found(&mut self, found: Found<Tide>) -> Option<Step> {
        match found {
            Found::Entry(tide, newest_until) => {
                self.check_history(&tide.header)?;
                if let Some(slot) = self.horizon_to_try(&tide, newest_until) {
                    self.start_check(look_ahead(self.bucket.clone(), tide.header.term, slot));
                }
                // The tail's sense of time rests on a 404, which needs to have been checked.
                let newest_until = newest_until.filter(|_| self.vouched_at.is_some());
                let newest_until = newest_until.max(self.reach_horizon(&tide.header));
                self.vouched_at = self.vouched_at.max(newest_until);
                self.move_to(tide.header.clone(), &tide.timing, newest_until);
                self.tail.set_max_window(self.max_window(&tide));
                if newest_until.is_some_and(|until| until.elapsed() > self.catch_up.longest_replay)
                {
                    let worthwhile = tide.header.tide + self.catch_up.shortcut_tides;
                    self.start_check(look_for_shortcut(self.bucket.clone(), worthwhile));
                }
                Some(Step::Tide(tide))
            }
            // A false seal leads to a term that has no tides, and from there to the manifest.
            Found::Seal(seal) => {
                let next = Self::tail(&self.bucket, seal.successor, self.tail.head());
                self.tail = if self.is_behind() { next.with_window_of(&self.tail) } else { next };
                self.progress.send_modify(|progress| {
                    (progress.silence, progress.sealed_term) = (None, Some(progress.term));
                    (progress.term, progress.pulse.steady) = (seal.successor, false);
                });
                None
            }
            Found::Nothing(asked) => {
                let unvouched_for = self.vouched_at.map_or(Duration::MAX, |at| asked - at);
                if unvouched_for > SUSPECT_AFTER {
                    let Progress { header, term, .. } = self.progress.borrow().clone();
                    self.start_fence_check();
                    self.start_check(explain_free(self.bucket.clone(), header, term, asked));
                }
                if self.lost == Some(self.next_slot()) {
                    return None;
                }
                let trusted = unvouched_for <= TRUST_FOR;
                self.progress.send_modify(|progress| {
                    let unbroken =
                        progress.silence.filter(|&(_, last)| asked - last <= LONGEST_DOZE);
                    progress.silence = Some((unbroken.map_or(asked, |(first, _)| first), asked));
                    progress.current_at = progress.current_at.max(trusted.then_some(asked));
                });
                trusted.then_some(Step::Current)
            }
            Found::Corrupt(_) => {
                let slot = TideId { term: self.progress.borrow().term, tide: self.tail.head() };
                self.start_check(explain_corrupt(self.bucket.clone(), slot));
                self.progress.send_modify(|progress| progress.silence = None);
                None
            }
        }
    }

    /// Halts the process, and returns `None`, if the snapshot is in another chain than `header`.
    fn check_history(&mut self, header: &Header) -> Option<()> {
        let Some((manifest, read_at)) = self.bucket.known_manifest() else { return Some(()) };
        if read_at.elapsed() > MANIFEST_CHECK_INTERVAL && self.vouched_at.is_some() {
            let bucket = self.bucket.clone();
            self.start_check(async move { bucket.manifest().await.map(|_| Verdict::Nothing) });
        }
        let checked = check_same_chain(header, &manifest.header);
        checked.inspect_err(|error| self.bucket.halt_if_fatal(error)).ok()
    }

    /// A slot that should still be free, if no 404 has been checked yet and none is likely to come.
    ///
    /// Tides that are not steady get no calibration probes. If one comes at every beat all the same,
    /// as it does after throttling, every GET finds its tide.
    fn horizon_to_try(&self, tide: &Tide, newest_until: Option<Instant>) -> Option<TideNo> {
        let Pulse { gap_ms, steady, .. } = tide.timing.pulse;
        let expects_miss = steady || self.progress.borrow().silence.is_some();
        if self.vouched_at.is_some() || self.horizon.is_some() || expects_miss {
            return None;
        }
        let tides_since =
            (newest_until?.elapsed().as_millis() as u64).checked_div(gap_ms.into())?;
        Some(self.tail.head() + tides_since + 1)
    }

    /// When `header` was the newest or yet to come, if it is at the horizon.
    fn reach_horizon(&mut self, header: &Header) -> Option<Instant> {
        self.horizon.take_if(|horizon| horizon.free_at.elapsed() > TRUST_FOR);
        let reached = |at: &mut Horizon| at.term == header.term && at.slot <= header.tide + 1;
        self.horizon.take_if(reached).map(|horizon| horizon.free_at)
    }

    fn start_check(&mut self, check: impl Future<Output = Result<Verdict>> + Send + 'static) {
        if self.check.is_none() && Instant::now() >= self.next_check {
            self.next_check = Instant::now() + Duration::from_millis(250);
            let check = check.map(|verdict| verdict.unwrap_or(Verdict::Nothing));
            self.check = Some(check.boxed());
        }
    }

    fn start_fence_check(&mut self) {
        self.fence_check.take_if(|(began, _)| began.elapsed() > FENCE_CHECK_INTERVAL);
        let bucket = self.bucket.clone();
        let Progress { header: last, term, sealed_term, .. } = self.progress.borrow().clone();
        let check = async move {
            if let Some(sealed) = sealed_term {
                let slot = TideId { term: sealed, tide: last.tide + 1 };
                check_seal_stands(&bucket, slot, Seal { successor: term }).await.ok();
            }
            check_not_fenced(&bucket, &last).await.unwrap_or_else(|it| bucket.halt_if_fatal(&it));
        };
        self.fence_check.get_or_insert_with(|| (Instant::now(), self.bucket.env().spawn(check)));
    }

    fn on_verdict(&mut self, verdict: Verdict) -> Option<Step> {
        self.check = None;
        match verdict {
            Verdict::NotYet(asked) => {
                self.vouched_at = self.vouched_at.max(Some(asked));
                self.progress.send_modify(|at| at.current_at = at.current_at.max(Some(asked)));
                Some(Step::Current)
            }
            // Where snapshots come about as often as a round trip, that can happen every time. So
            // look at a slot that the snapshot will not have reached.
            Verdict::Overtaken(by) if self.vouched_at.is_none() && self.horizon.is_none() => {
                let (term, slot) = (self.progress.borrow().term, self.tail.head() + 2 * by + 2);
                self.start_check(look_ahead(self.bucket.clone(), term, slot));
                None
            }
            Verdict::Horizon(horizon) => {
                self.horizon = Some(horizon);
                None
            }
            Verdict::Lost(slot) => {
                self.lost = Some(slot);
                self.progress.send_modify(|progress| progress.silence = None);
                None
            }
            Verdict::Leap(manifest) if manifest.header.tide >= self.tail.head() => {
                let (last, header) =
                    (self.progress.borrow().header.clone(), manifest.header.clone());
                self.check_history(&last)?;
                if header.term == self.progress.borrow().term && self.vouched_at.is_some() {
                    self.tail.skip_to(header.tide + 1);
                } else {
                    self.tail = Self::tail(&self.bucket, header.term, header.tide + 1);
                }
                self.move_to(header, &Pulse::default().into(), None);
                Some(Step::Leap(manifest))
            }
            Verdict::Overtaken(_) | Verdict::Leap(_) | Verdict::Nothing => None,
        }
    }

    fn move_to(&self, header: Arc<Header>, timing: &Timing, current_at: Option<Instant>) {
        let Timing { pulse, fetch_interval, throttled_for, .. } = *timing;
        self.progress.send_modify(|progress| {
            let (term, current_at) = (header.term, progress.current_at.max(current_at));
            let (silence, sealed_term, mut clock) = (None, None, progress.clock);
            clock.advance_to(header.clock_ms);
            *progress = Progress {
                header,
                term,
                pulse,
                fetch_interval,
                throttled_for,
                current_at,
                silence,
                sealed_term,
                clock,
            };
        });
    }
}

/// Finds out why the slot after `last` in the log of `term` was free at `free_at`.
async fn explain_free(
    bucket: Bucket,
    last: Arc<Header>,
    term: Nonce,
    free_at: Instant,
) -> Result<Verdict> {
    let (tide, slot) = (last.tide + 1, Key::Tide(term, last.tide + 1));
    match examine_free_slot(&bucket, &last, term).await? {
        FreeSlot::End | FreeSlot::Filled | FreeSlot::Unconfirmed(_) => Ok(Verdict::NotYet(free_at)),
        FreeSlot::Restored => Ok(Verdict::Nothing),
        FreeSlot::Lost => Ok(Verdict::Lost(slot)),
        FreeSlot::Covered(manifest) => explain_covered(&bucket, slot, tide, manifest).await,
    }
}

/// Gets past the damaged `slot` by way of its copy, or of the snapshot.
async fn explain_corrupt(bucket: Bucket, slot: TideId) -> Result<Verdict> {
    match examine_damaged_slot(&bucket, slot).await? {
        FreeSlot::Covered(manifest) => {
            explain_covered(&bucket, slot.key(), slot.tide, manifest).await
        }
        _ => Ok(Verdict::Nothing),
    }
}

/// Chooses between reading `slot`, whose number is `tide`, and the `manifest` that covers it.
async fn explain_covered(
    bucket: &Bucket,
    slot: Key,
    tide: TideNo,
    manifest: Arc<Manifest>,
) -> Result<Verdict> {
    // It may have been written and absorbed since we asked, and a leap throws the caches away.
    match read_slot::<Tide>(bucket, slot).await {
        Ok(Some(_)) => Ok(Verdict::Overtaken(manifest.header.tide + 1 - tide)),
        Ok(None) | Err(Error::Corrupt { .. }) => Ok(Verdict::Leap(manifest)),
        Err(error) => Err(error),
    }
}

async fn look_ahead(bucket: Bucket, term: Nonce, slot: TideNo) -> Result<Verdict> {
    let free_at = Instant::now();
    let is_free = bucket.head(Key::Tide(term, slot)).await?.is_none()
        && bucket.manifest().await?.value.header.tide < slot;
    Ok(if is_free { Verdict::Horizon(Horizon { term, slot, free_at }) } else { Verdict::Nothing })
}

async fn look_for_shortcut(bucket: Bucket, beyond: TideNo) -> Result<Verdict> {
    let manifest = bucket.manifest().await?.value;
    Ok(if manifest.header.tide > beyond { Verdict::Leap(manifest) } else { Verdict::Nothing })
}

#[cfg(test)]
mod tests;
