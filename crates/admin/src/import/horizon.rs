//! Which dated keys an imported database rejects, and the clock with which it begins.
//!
//! The rows may hold the effect of a key whose receipt the input lacks. A complete backup says up
//! to which time that is so. For any other input, the time of the import has to serve.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidemark_bucket::Bucket;

use crate::{Error, Result};

/// The longest wait for the clocks to reach the horizon, and so the most that they may disagree.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// The earliest and the latest time that this machine's clock or the store's may show, in
/// milliseconds since 1970.
pub(super) fn clocks_ms(bucket: &Bucket) -> RangeInclusive<u64> {
    let (wall_ms, store_ms) = (bucket.env().wall_clock_ms(), bucket.store_time_ms());
    wall_ms.min(*store_ms.start())..=wall_ms.max(*store_ms.end())
}

/// The first second that neither clock has reached.
///
/// Fails if they disagree, since either may be the wrong one. A horizon that is too low lets a key
/// count twice, and one that is too high rejects new keys.
pub(super) fn after(clocks_ms: RangeInclusive<u64>) -> Result<u64> {
    let horizon = clocks_ms.end() / 1000 + 1;
    match time_until(horizon, clocks_ms) {
        apart if apart > MAX_WAIT => Err(Error::ClocksDisagree(apart)),
        _ => Ok(horizon),
    }
}

/// Waits until both clocks have reached `horizon`, so that a key made after the import is accepted.
///
/// A horizon that is far ahead comes from a database whose clock was, and is not waited for.
pub(super) async fn wait_for(bucket: &Bucket, horizon: u64) {
    let wait = time_until(horizon, clocks_ms(bucket));
    if wait <= MAX_WAIT {
        tokio::time::sleep(wait).await;
    }
}

fn time_until(second: u64, clocks_ms: RangeInclusive<u64>) -> Duration {
    Duration::from_secs(second).saturating_sub(Duration::from_millis(*clocks_ms.start()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_horizon_follows_the_later_clock_unless_the_two_are_far_apart() {
        assert_eq!(after(100_000..=100_000).unwrap(), 101);
        assert_eq!(after(100_000..=130_999).unwrap(), 131);
        assert!(matches!(after(100_000..=200_000), Err(Error::ClocksDisagree(_))));
    }
}
