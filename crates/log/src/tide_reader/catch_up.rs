//! How a reader that is behind catches up: how many tides it fetches at once, and when a resync is
//! quicker than reading them.

use std::time::Duration;

use tidemark_bucket::format::{Manifest, Tide};
use tidemark_bucket::timing::MAX_PROBE_INTERVAL;
use tokio::time::Instant;

use super::cursor::WINDOW_LIMITS;
use super::{Progress, TideReader};

/// The window holds the tides of this many milliseconds. A reader would fall behind for ever if its
/// round trip held more tides than its window.
const WINDOW_MS: u64 = 1000;
/// A reader that is behind may also fill its window up to this many bytes. While no compactor is
/// alive, there may be thousands of small tides to read.
const REPLAY_WINDOW_BYTES: u64 = 512 << 10;
/// A reader needs about this many round trips to find a backlog, and to open its connections.
const ROUND_TRIPS_TO_WIDEN: u64 = 6;
/// After each seal, a reader needs about this many round trips to find the next term's backlog.
const ROUND_TRIPS_PER_TAKEOVER: u64 = 4;
/// Fewer takeovers are no reason for a resync.
const MIN_SKIPPED_TAKEOVERS: u64 = 4;
/// A reader that starts on a throttled store looks for a newer snapshot after about this many reads,
/// and resyncs only to skip more tides than this.
const THROTTLED_START_TIDES: u64 = 24;
const MIN_THROTTLED_START_WINDOW: u64 = 8;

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

impl CatchUp {
    /// Reads tides for as long as they are there.
    pub(super) const NEVER_SKIP: Self = Self {
        max_replay: Duration::MAX,
        max_replay_at_start: Duration::MAX,
        min_skipped_tides: 0,
        memory: 0,
    };
}

impl TideReader {
    /// How many tides a successor can have stored between its seal and this reader's next request.
    pub(super) fn tides_in_round_trip(&self) -> u64 {
        let Progress { send_timing, header, .. } = &*self.progress.borrow();
        let gap_ms =
            if send_timing.steady && !header.next_may_be_large { send_timing.gap_ms } else { 0 };
        (self.cursor.tail.pacing_place().min_rtt().as_millis() as u64)
            .checked_div(gap_ms.into())
            .unwrap_or(0)
    }

    /// The most tides to fetch at once, if the next ones are as large as `last`.
    pub(super) fn max_window(&self, last: &Tide) -> u64 {
        let size = last.rows.as_ref().map_or(1, |rows| rows.object().len() as u64);
        let to_keep_up =
            WINDOW_MS.checked_div(last.announcements.send_timing.gap_ms.into()).unwrap_or(0);
        let to_catch_up =
            if self.freshness.is_behind(Instant::now()) { REPLAY_WINDOW_BYTES / size } else { 0 };
        let to_catch_up = to_catch_up.min(self.bucket.catch_up_connections() as u64);
        let window =
            to_keep_up.max(to_catch_up).clamp(*WINDOW_LIMITS.start(), *WINDOW_LIMITS.end());
        // More than twice what the store serves would only be rejected, or lie beyond the log's end.
        let Some(rate) = self.rate_of_throttled_start() else { return window };
        let served = rate * self.bucket.round_trip().as_secs_f64();
        window.min(MIN_THROTTLED_START_WINDOW.max(2 * served as u64))
    }

    /// The reads a second that this process gets, if the store is short of them and the reader has
    /// never been current. Each tide takes one, so that rate sets the time of a replay.
    fn rate_of_throttled_start(&self) -> Option<f64> {
        self.bucket.read_rate_in_shortage().filter(|_| self.freshness.current_at().is_none())
    }

    /// Whether a reader that starts on a throttled store should skip to the snapshot of `manifest`.
    pub(super) fn skips_at_start(&self, manifest: &Manifest) -> bool {
        let tides = (manifest.header.tide + 1).saturating_sub(self.cursor.head().tide);
        let max_replay = self.catch_up.max_replay_at_start.as_secs_f64();
        tides > THROTTLED_START_TIDES
            && self.rate_of_throttled_start().is_some_and(|rate| tides as f64 >= rate * max_replay)
    }

    /// When a reader that starts on a throttled store should read the manifest. That does not wait
    /// for a tide, because the GETs of one slot can fail for seconds.
    pub(super) fn manifest_due_at_start(&self) -> Option<Instant> {
        let rate = self.rate_of_throttled_start()?;
        let may_start_at = self.checks.may_start_at()?;
        let (manifest, read_at) = self.bucket.known_manifest()?;
        let reads = if self.skips_at_start(&manifest) { 0 } else { THROTTLED_START_TIDES };
        let interval = Duration::from_secs_f64(reads as f64 / rate.max(1.0));
        Some(may_start_at.max(read_at + interval.min(MAX_PROBE_INTERVAL)))
    }

    /// Whether the known snapshot is so far beyond the tide `last` that the reader should resync.
    /// Tide numbers tell that, whatever the clocks say and however often the gatherer has changed.
    pub(super) fn is_resync_quicker(&self, last: &Tide) -> bool {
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
            + tides.div_ceil(self.cursor.tail.entries_per_round_trip(size))
            + ROUND_TRIPS_PER_TAKEOVER * takeovers;
        // The usual time of a GET may still include an outage.
        let round_trip = self
            .cursor
            .tail
            .pacing_place()
            .round_trip()
            .min(2 * self.cursor.tail.pacing_place().min_rtt());
        (self.freshness.is_behind(Instant::now()) || !self.freshness.is_verified())
            && round_trip.mul_f64(round_trips as f64) >= max_replay
    }
}
