//! The probes that a reader sends only to learn how fresh it is. A reader that is in step with the
//! tides finds each at its first try, and so would never see a free slot.

use std::time::Duration;

use tidemark_bucket::Priority;
use tidemark_bucket::format::{Manifest, SendTiming, TideId};
use tidemark_bucket::timing::MAX_FRESH_AGE;
use tidemark_places::Place;
use tokio::time::Instant;

use super::TideReader;

/// The reader looks for a free slot when its age would come this close to stale.
const FRESHNESS_MARGIN: Duration = Duration::from_millis(150);
/// A quorum's absence usually comes sooner than this. Half of any further wait adds to that margin, since
/// the age grows until a probe is answered, and a request that fails meanwhile stalls the tides.
const MAX_USUAL_ABSENCE_WAIT: Duration = Duration::from_millis(500);
/// While it limits its reads, it looks only when its age would come that close to this. Its answers
/// may then be stale, but it goes on taking writes.
const MAX_THROTTLED_AGE: Duration = Duration::from_secs(2);
/// It looks at most this often.
const MIN_PROBE_AHEAD_INTERVAL: Duration = Duration::from_millis(290);

impl TideReader {
    /// Looks for a free slot, unless the reader stays fresh without one until the tide after the one
    /// that has just come with `send_timing`.
    pub(super) fn keep_fresh(&mut self, send_timing: SendTiming) {
        let (now, gap) = (Instant::now(), Duration::from_millis(send_timing.gap_ms.into()));
        let oldest = |at: Instant| now - at + gap + FRESHNESS_MARGIN;
        let max_age =
            if self.bucket.limits(Priority::ColdRead) { MAX_THROTTLED_AGE } else { MAX_FRESH_AGE };
        let in_quorum = &self.freshness.in_quorum;
        let (cut_after, current_at) = match self.loss_watch {
            Some(_) => (self.freshness.cut_after(), self.freshness.current_at()),
            None => (in_quorum.cut_after(), in_quorum.confirmed_at()),
        };
        let extra = in_quorum.last_wait.saturating_sub(MAX_USUAL_ABSENCE_WAIT) / 2;
        let stays_fresh = cut_after.is_some_and(|at| oldest(at) + extra <= max_age);
        // If the log skips ticks, the usual probes find a free slot between its tides.
        let since_ms = send_timing.at_ms.saturating_sub(self.progress.borrow().send_timing.at_ms);
        let is_quiet = !send_timing.steady && since_ms >= 2 * u64::from(send_timing.gap_ms);
        // It need not be verified: a reader that has dropped its estimate needs the 404 most.
        let was_current = self.freshness.current_at().is_some();
        // A reader of a quorum can get in step by the 404s of one place, which verify nothing. It might then
        // never see two places lack a tide.
        let awaits_first_miss = self.loss_watch.is_none() && send_timing.steady;
        let may_probe =
            (was_current || awaits_first_miss) && self.next_probe_ahead.is_some_and(|at| at <= now);
        if may_probe && !stays_fresh && !is_quiet {
            self.next_probe_ahead = Some(now + MIN_PROBE_AHEAD_INTERVAL);
            self.cursor.tail.probe_ahead();
        }
        // The probe that has found this tide showed no free slot, and the next may come too late.
        // With one home, a probe of the copy fills that gap.
        let Some(quorum) = self.term_places.places.quorum() else { return };
        let round_trip = quorum.places().iter().map(Place::distance).max().unwrap_or_default();
        let is_late = current_at.is_some_and(|at| oldest(at) + round_trip > max_age);
        if may_probe && is_quiet && is_late {
            self.cursor.tail.find_end();
        }
    }

    /// Makes sure of a 404 to verify, if there has been none. The last tide has come with
    /// `send_timing`, and was probably the newest until `newest_until`.
    pub(super) fn seek_verification(
        &mut self,
        send_timing: SendTiming,
        newest_until: Option<Instant>,
    ) {
        // A throttled reader calibrates rarely, and would wait seconds for a 404.
        if !self.freshness.is_verified() && self.bucket.limits(Priority::ColdRead) {
            self.cursor.tail.find_end();
        }
        // In a quorum, a witness that lacks old tides can make the reader take them for new ones, and
        // read them at the pace at which they were written. The snapshot shows that it is behind.
        let covers_head = |manifest: &Manifest| manifest.header.tide >= self.cursor.head().tide;
        if self.loss_watch.is_none()
            && self.bucket.known_manifest().is_some_and(|(manifest, _)| covers_head(&manifest))
        {
            self.cursor.tail.find_end();
        }
        // Tides that are not steady get no calibration probes. If a tide still comes at every tick,
        // as happens after throttling, then every GET hits.
        let expects_miss = send_timing.steady || self.progress.borrow().silence.is_some();
        let elapsed_ms = newest_until.map(|at| at.elapsed().as_millis() as u64);
        let tides_since = elapsed_ms.and_then(|ms| ms.checked_div(send_timing.gap_ms.into()));
        if let Some(since) =
            tides_since.filter(|_| self.freshness.needs_free_slot() && !expects_miss)
        {
            self.probe_ahead(since + 1);
        }
    }

    /// Checks whether the slot that is so many `slots` after the next is free.
    pub(super) fn probe_ahead(&mut self, slots: u64) {
        let head = self.cursor.head();
        self.checks.probe_ahead(TideId { tide: head.tide + slots, ..head });
    }
}
