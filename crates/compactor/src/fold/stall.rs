//! When a compactor gives up its epoch because it cannot fold, merge or sweep. No I/O.
//!
//! Standbys wait for as long as manifests are published. A compactor that can publish but cannot do
//! the rest would therefore let the bucket grow, although another compactor might succeed.

use std::time::Duration;

use tidemark_bucket::format::Settings;

/// The first stall timeout is this many intervals between manifests, and at least `MIN_TIMEOUT`.
const STALLED_MANIFESTS: u32 = 3;
const MIN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TIMEOUT_FACTOR: u32 = 4;
/// The end of an epoch discards the subcompactions in progress. If cleanup fails for every
/// compactor, the epochs must still become long enough to finish one.
const MAX_CLEANUP_TIMEOUT_FACTOR: u32 = 32;
/// Long enough for every standby to look at the manifest several times.
const FIRST_CLAIM_DELAY: Duration = Duration::from_secs(2);

/// Measures for how long a process has published manifests that cover no new tide, and for how long
/// its *cleanup* has failed: its merges and its sweeps.
///
/// Time is counted in published manifests, so an outage of the whole bucket does not count.
#[derive(Default)]
pub(super) struct Stall {
    manifests: u32,
    has_failed: bool,
    /// The epochs given up since the last successful fold.
    yields: u32,
    /// The manifests that were published while cleanup failed, less those while it did not.
    failed_cleanups: u32,
    /// Those of them that were late. Each counts half as much again.
    late_cleanups: u32,
    /// The manifests in a row that were published while cleanup did not fail.
    good_cleanups: u32,
    /// The epochs given up since cleanup last worked for long.
    cleanup_yields: u32,
}

impl Stall {
    /// Notes that reading or folding tides has failed.
    pub fn on_failure(&mut self) {
        self.has_failed = true;
    }

    /// Whether anything has failed since the last manifest that covered new tides.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Notes a published manifest. A fold that is still running and has not failed is only slow,
    /// and does not count: a successor would have to begin it again.
    pub fn on_publish(&mut self, covers_new_tides: bool, is_folding: bool) {
        if covers_new_tides {
            (self.manifests, self.has_failed, self.yields) = (0, false, 0);
        } else if self.has_failed || !is_folding {
            self.manifests += 1;
        }
    }

    /// Notes, for a published manifest, whether merging or sweeping is failing.
    pub fn on_cleanup(&mut self, has_failed: bool, is_late: bool, settings: Settings) {
        if has_failed {
            self.late_cleanups += u32::from(is_late);
            (self.failed_cleanups, self.good_cleanups) = (self.failed_cleanups + 1, 0);
            return;
        }
        self.failed_cleanups = self.failed_cleanups.saturating_sub(1);
        self.late_cleanups = self.late_cleanups.min(self.failed_cleanups);
        self.good_cleanups = self.good_cleanups.saturating_add(1);
        if is_over(self.good_cleanups, MAX_TIMEOUT_FACTOR, settings) {
            self.cleanup_yields = 0;
        }
    }

    /// Notes that a new epoch was claimed.
    pub fn on_claim(&mut self) {
        *self =
            Self { yields: self.yields, cleanup_yields: self.cleanup_yields, ..Self::default() };
    }

    /// Whether the epoch should be given up. The timeout doubles with each epoch that was given up.
    pub fn has_timed_out(&self, settings: Settings) -> bool {
        let factor = 2u32.saturating_pow(self.cleanup_yields).min(MAX_CLEANUP_TIMEOUT_FACTOR);
        let failed = self.failed_cleanups + self.late_cleanups / 2;
        self.has_folding_timed_out(settings) || is_over(failed, factor, settings)
    }

    fn has_folding_timed_out(&self, settings: Settings) -> bool {
        let factor = 2u32.saturating_pow(self.yields).min(MAX_TIMEOUT_FACTOR);
        is_over(self.manifests, factor, settings)
    }

    /// For how long this process leaves any free epoch to the standbys that have given up none.
    pub fn extra_wait(&self) -> Duration {
        if self.yields + self.cleanup_yields > 0 { FIRST_CLAIM_DELAY } else { Duration::ZERO }
    }

    /// Notes that the epoch was given up, and returns how long to wait before claiming another.
    ///
    /// The wait grows beyond the longest timeout, so that two compactors which both fail cannot
    /// pass the epoch between them while a third could fold. A compactor that can fold is much
    /// better than none, so it has only its [extra wait](Self::extra_wait).
    pub fn on_yield(&mut self, settings: Settings) -> Duration {
        if !self.has_folding_timed_out(settings) {
            self.cleanup_yields += 1;
            return Duration::ZERO;
        }
        let delay = FIRST_CLAIM_DELAY.saturating_mul(4u32.saturating_pow(self.yields));
        self.yields += 1;
        delay.min(first_timeout(settings) * (MAX_TIMEOUT_FACTOR + 1))
    }
}

/// Whether so many `manifests` take `factor` times the first timeout.
fn is_over(manifests: u32, factor: u32, settings: Settings) -> bool {
    settings.snapshot_every * manifests >= first_timeout(settings) * factor
}

fn first_timeout(settings: Settings) -> Duration {
    MIN_TIMEOUT.max(STALLED_MANIFESTS * settings.snapshot_every)
}
