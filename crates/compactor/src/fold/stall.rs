//! When a compactor gives up its epoch because it cannot fold. No I/O.
//!
//! Standbys wait for as long as manifests are published. A compactor that can publish but cannot
//! fold would therefore stop all compaction, although another compactor might succeed.

use std::time::Duration;

use tidemark_bucket::format::Settings;

/// The first stall timeout is this many intervals between manifests, and at least `MIN_TIMEOUT`.
const STALLED_MANIFESTS: u32 = 3;
const MIN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TIMEOUT_FACTOR: u32 = 4;
/// Long enough for every standby to look at the manifest several times.
const FIRST_CLAIM_DELAY: Duration = Duration::from_secs(2);

/// Measures for how long a process has published manifests that cover no new tide.
///
/// Time is counted in published manifests, so an outage of the whole bucket does not count.
#[derive(Default)]
pub(super) struct Stall {
    manifests: u32,
    has_failed: bool,
    /// The epochs given up since the last successful fold.
    yields: u32,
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
            *self = Self::default();
        } else if self.has_failed || !is_folding {
            self.manifests += 1;
        }
    }

    /// Notes that a new epoch was claimed.
    pub fn on_claim(&mut self) {
        *self = Self { yields: self.yields, ..Self::default() };
    }

    /// Whether the epoch should be given up. The timeout doubles with each epoch that was given up.
    pub fn has_timed_out(&self, settings: Settings) -> bool {
        let factor = 2u32.saturating_pow(self.yields).min(MAX_TIMEOUT_FACTOR);
        settings.snapshot_every * self.manifests >= first_timeout(settings) * factor
    }

    /// Notes that the epoch was given up, and returns how long to wait before claiming another.
    ///
    /// The wait grows beyond the longest timeout, so that two compactors which both fail cannot
    /// pass the epoch between them while a third could fold.
    pub fn on_yield(&mut self, settings: Settings) -> Duration {
        let delay = FIRST_CLAIM_DELAY.saturating_mul(4u32.saturating_pow(self.yields));
        self.yields += 1;
        delay.min(first_timeout(settings) * (MAX_TIMEOUT_FACTOR + 1))
    }
}

fn first_timeout(settings: Settings) -> Duration {
    MIN_TIMEOUT.max(STALLED_MANIFESTS * settings.snapshot_every)
}
