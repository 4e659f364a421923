//! The `tail` profile: S3's tail latency, its rare 503s, and its rate limit for each prefix.

use std::time::Duration;

const SLOW_SHARE: f64 = 0.01;
const SLOW_BY: Duration = Duration::from_millis(500);
const UNAVAILABLE_SHARE: f64 = 0.001;

/// Draws the extra time that a request takes before it has its effect.
pub fn draw_delay() -> Duration {
    if rand::random_bool(SLOW_SHARE) { SLOW_BY } else { Duration::ZERO }
}

/// Draws whether a request gets a 503 although its prefix is not busy.
pub fn draw_unavailable() -> bool {
    rand::random_bool(UNAVAILABLE_SHARE)
}

/// The prefix whose limits a request counts against: an object's path up to the last slash, so
/// every directory is a partition of its own. Listings and bulk deletes share their bucket's.
pub fn prefix(path: &str) -> &str {
    let path = path.trim_start_matches('/');
    path.rsplit_once('/').map_or(path, |(prefix, _)| prefix)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_is_a_directory_at_any_depth() {
        assert_eq!(prefix("/b/db/logs/7/1"), "b/db/logs/7");
        assert_eq!(prefix("/b/db/logs/00c0ffee/7/1"), "b/db/logs/00c0ffee/7");
        assert_eq!(prefix("/b/db/tides/00c0ffee/3/0a/9"), "b/db/tides/00c0ffee/3/0a");
        assert_eq!(prefix("/b"), "b");
    }
}
