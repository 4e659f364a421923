//! Waiting for the gatherer to fall silent, and taking over.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_bucket::format::{Role, Seal, TideId};
use tidemark_bucket::log::{
    FreeSlot, Holder, Progress, check_seal_stands, examine_free_slot, fill, store_from_copies,
    store_seal_copy,
};
use tidemark_bucket::{Bucket, Key, Nonce};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Config;
use super::liveness::{Detector, SIGN_INTERVAL, count_false_takeover};
use super::reader::Readers;
use super::reign::Reign;
use super::rhythm::{HEARTBEAT, SHORTEST_GAP};

/// A compactor takes over when a tide is overdue by this and two gaps. A needless takeover costs
/// only a few hundred milliseconds.
const COMPACTOR_PATIENCE: Duration = Duration::from_millis(400);
/// A standby prepares this long before it would take over, so that a compactor's first tide can
/// follow its seal at once. Reading the logs all the time would cost 5% more.
const PREPARATION_TIME: Duration = Duration::from_millis(400);
/// Preparing can take this many round trips, so a far replica begins earlier, but by no more than
/// the maximum. Otherwise it would prepare between two heartbeats.
const PREPARATION_ROUND_TRIPS: u32 = 5;
const MAX_REPLICA_PREPARATION_TIME: Duration = Duration::from_millis(1600);
/// A replica waits until any compactor has had its turn, and then for a random part of a stagger.
const REPLICA_PATIENCE: Duration = Duration::from_millis(3000);
/// The stagger keeps a large fleet from taking over all at once. A small one need not wait so long.
const STAGGER_PER_LOG: Duration = Duration::from_millis(50);
const MIN_STAGGER: Duration = Duration::from_millis(500);
const MAX_STAGGER: Duration = Duration::from_millis(1500);
/// Hundreds of replicas may be reading the gatherer's signals, so each does it less often.
const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time for this process to read the tides that it has just stored from their copies.
const READ_BACK_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica always waits at least this much longer than a compactor's timeout.
const COMPACTOR_HEAD_START: Duration = Duration::from_millis(1300);
const ASK_FOR_HANDOVER_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Standby {
    pub bucket: Bucket,
    pub progress: watch::Receiver<Progress>,
    pub config: Config,
    pub active: Arc<AtomicBool>,
}

/// What a standby has made ready for its term.
pub(super) struct Takeover {
    /// Where the silent term ends.
    pub after: Progress,
    pub readers: Option<Readers>,
    /// How often false takeovers have doubled the timeouts.
    pub doublings: u32,
}

impl Standby {
    pub async fn run(self) {
        let mut _counting = None;
        loop {
            let luck = (self.bucket.env().random() % 1000) as f64 / 1000.0;
            let (silent, since) = self.wait_for_silence(luck).await;
            let Some(takeover) = self.wait_for_death(silent, since, luck).await else { continue };
            let Some(term) = self.seal(&takeover.after).await else { continue };
            tracing::info!(%term, after_tide = takeover.after.header.tide, "gathering");
            metrics::counter!("tidemark_takeovers_total").increment(1);
            self.set_active(true);
            let ending = Reign::new(&self, term, takeover).run().await;
            self.set_active(false);
            tracing::info!(%term, why = ending.why, "no longer gathering");
            if let Some(caught_up) = ending.cut_short_at {
                let count = count_false_takeover(self.bucket.clone(), caught_up);
                _counting = Some(self.bucket.env().spawn(count));
            }
        }
    }

    fn set_active(&self, active: bool) {
        self.active.store(active, Ordering::Relaxed);
        metrics::gauge!("tidemark_gathering").set(f64::from(active));
    }

    /// Waits until it is time to [prepare](Self::prepare) a takeover, and says when the silence began.
    async fn wait_for_silence(&self, luck: f64) -> (Progress, Instant) {
        let role = self.config.gatherer.role;
        let look_every = Duration::from_millis(if role == Role::Compactor { 25 } else { 250 });
        let mut next_request = Instant::now();
        loop {
            sleep(look_every).await;
            let at = self.progress.borrow().clone();
            // Silence is what answered probes report. Being cut off is not silence.
            let patience = self.patience(&at, luck, 0);
            if let Some((first, last)) = at.silence
                && last - first + self.preparation_time() >= patience
            {
                return (at, first);
            }
            if self.wants_handover(&at) && Instant::now() >= next_request {
                next_request = Instant::now() + ASK_FOR_HANDOVER_EVERY;
                // A busy log is hard to seal from outside, so its owner is asked to stop.
                self.bucket.put(Key::Handover(at.term), "step down".into()).await.ok();
            }
        }
    }

    /// Whether this process is a compactor, and the current term is a replica's.
    fn wants_handover(&self, at: &Progress) -> bool {
        let replica_gathers = at.header.gatherer.role == Role::Replica && at.term == at.header.term;
        self.config.gatherer.role == Role::Compactor && replica_gathers
    }

    fn preparation_time(&self) -> Duration {
        match self.config.gatherer.role {
            Role::Compactor => PREPARATION_TIME,
            Role::Replica => (PREPARATION_ROUND_TRIPS * self.bucket.round_trip())
                .clamp(PREPARATION_TIME, MAX_REPLICA_PREPARATION_TIME),
        }
    }

    fn patience(&self, at: &Progress, luck: f64, doublings: u32) -> Duration {
        let never_gathered = at.header.tide == 1 && at.term == at.header.term;
        let gap =
            if at.pulse.steady { at.pulse.gap_ms.into() } else { SHORTEST_GAP.as_millis() as u64 };
        // Longer timeouts protect a live gatherer, but this one is being asked to stop.
        let doublings = if self.wants_handover(at) { 0 } else { doublings };
        let timeout = (COMPACTOR_PATIENCE + 2 * Duration::from_millis(gap)) * (1 << doublings);
        let compactor = timeout + if at.pulse.steady { Duration::ZERO } else { HEARTBEAT };
        match self.config.gatherer.role {
            Role::Compactor if never_gathered => Duration::ZERO,
            Role::Compactor => compactor,
            // The nearer to the bucket, the better the gatherer.
            Role::Replica => {
                let distance = self.bucket.round_trip().min(Duration::from_millis(500));
                let least = REPLICA_PATIENCE.max(timeout + COMPACTOR_HEAD_START);
                let stagger = STAGGER_PER_LOG * at.header.owners.len() as u32;
                least + distance + stagger.clamp(MIN_STAGGER, MAX_STAGGER).mul_f64(luck)
            }
        }
    }

    /// Prepares a takeover, and returns when the gatherer that has been `silent` `since` counts as
    /// dead. Gives up if its term goes on.
    async fn wait_for_death(
        &self,
        silent: Progress,
        since: Instant,
        luck: f64,
    ) -> Option<Takeover> {
        let patience = |doublings| self.patience(&silent, luck, doublings);
        // Hundreds of replicas may be preparing at once, and only one of them will need readers.
        let is_compactor = self.config.gatherer.role == Role::Compactor;
        let poll_interval = if is_compactor { SIGN_INTERVAL } else { REPLICA_POLL_INTERVAL };
        let mut detector = Detector::new(&self.bucket, &silent, since, &patience, poll_interval);
        let usual = detector.deadline();
        // Usually there is no signal, and looking for one costs no time.
        let prepared = futures::try_join!(
            async { self.prepare(silent.clone(), usual, is_compactor).await.ok_or(()) },
            async { detector.watch(Some(usual)).await.ok_or(()) },
        );
        let (after, readers) = match prepared {
            Ok((prepared, ())) => prepared,
            Err(()) if detector.deadline() <= usual => return None,
            // The readers have been dropped, so that they leave the link free for the coming tide.
            Err(()) => loop {
                tokio::select! {
                    biased;
                    () = self.wait_to_pass(&silent) => return None,
                    _ = detector.watch(None) => {}
                }
                // Reading a backlog now could keep this process busy past its turn.
                tokio::select! {
                    biased;
                    prepared = self.prepare(silent.clone(), detector.deadline(), false) => {
                        break prepared?;
                    }
                    () = detector.wait_for_later_deadline() => {}
                }
            },
        };
        Some(Takeover { after, readers, doublings: detector.doublings() })
    }

    /// Returns when the slot after `at` has been filled, with a tide or a seal.
    async fn wait_to_pass(&self, at: &Progress) {
        let has_passed = |now: &Progress| now.header.tide > at.header.tide || now.term != at.term;
        self.progress.clone().wait_for(has_passed).await.ok();
    }

    /// Finds where the silent term ends, and meanwhile `reads_logs` if asked. Gives up if the term
    /// goes on before `deadline`.
    async fn prepare(
        &self,
        silent: Progress,
        deadline: Instant,
        reads_logs: bool,
    ) -> Option<(Progress, Option<Readers>)> {
        let start = |at: &Progress| reads_logs.then(|| Readers::start(&self.bucket, &at.header));
        let (readers, known) = (start(&silent), silent.header.id());
        let end = self.find_end(silent).await?;
        let readers = if end.header.id() == known { readers } else { start(&end) };

        let is_silent = timeout_at(deadline, self.wait_to_pass(&end)).await.is_err();
        is_silent.then_some((end, readers))
    }

    /// Checks that the silent term really ends where `at` says, and stores the last tides of which
    /// its gatherer stored only the copies. Returns where it ends.
    async fn find_end(&self, mut at: Progress) -> Option<Progress> {
        loop {
            match examine_free_slot(&self.bucket, &at.header, at.term).await.ok()? {
                FreeSlot::End => return Some(at),
                FreeSlot::Unconfirmed(tides) => {
                    let mut progress = self.progress.clone();
                    let filled = store_from_copies(&self.bucket, &tides).await.ok()?;
                    // The term ends at the first tide that has no intact copy and is in no slot.
                    let slots = tides.iter().zip(filled).zip(at.header.tide + 1..);
                    let stored =
                        slots.take_while(|&((id, filled), tide)| filled && id.tide == tide);
                    let Some((_, last)) = stored.last() else { return Some(at) };
                    let is_at_end =
                        |now: &Progress| now.header.tide >= last && now.silence.is_some();
                    let moved = timeout(READ_BACK_TIMEOUT, progress.wait_for(is_at_end));
                    let now = moved.await.ok()?.ok()?.clone();
                    // Later tides may have been waiting behind the free slot. Only one that was cut
                    // after that slot was filled shows that the gatherer is alive.
                    let is_silent =
                        now.term == at.term && now.header.acknowledged <= at.header.tide;
                    at = is_silent.then_some(now)?;
                }
                FreeSlot::Filled | FreeSlot::Restored | FreeSlot::Covered(_) | FreeSlot::Lost => {
                    return None;
                }
            }
        }
    }

    /// Ends the silent term at its first free slot. Returns our own term if that succeeded.
    async fn seal(&self, at: &Progress) -> Option<Nonce> {
        let (term, next) = (Nonce(self.bucket.env().random()), at.header.tide + 1);
        // Every seal on the way to a tide has a copy. The silent term may not have stored its own.
        if let Some(earlier) = at.sealed_term {
            let (slot, seal) = (TideId { term: earlier, tide: next }, Seal { successor: at.term });
            let (stands, ()) = futures::join!(
                check_seal_stands(&self.bucket, slot, seal),
                store_seal_copy(&self.bucket, slot, seal),
            );
            stands.ok()?;
        }
        let (slot, seal) = (TideId { term: at.term, tide: next }, Seal { successor: term });
        if fill(&self.bucket, slot.key(), seal.encode(slot.key())).await != Holder::Us {
            return None;
        }
        // If this process was paused, the slot may have been filled and then swept or lost. The
        // seal is then false.
        let (first_slot, ()) = futures::join!(
            examine_free_slot(&self.bucket, &at.header, term),
            store_seal_copy(&self.bucket, slot, seal),
        );
        matches!(first_slot, Ok(FreeSlot::End)).then_some(term)
    }
}
