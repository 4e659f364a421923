//! With one home, gathering belongs near it: a write takes several of the gatherer's round trips.
//!
//! A gatherer announces its distance, and a standby of the same role that is much nearer asks for a
//! handover.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// A handover must shorten the round trip by this much, and by a third.
const MIN_GAIN: Duration = Duration::from_millis(40);

/// The shortest round trip that a process has ever had to its home, so that a slow store does not make
/// it seem far. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Distance(Arc<Mutex<Option<Duration>>>);

impl Distance {
    /// Notes the shortest of the recent round trips, which is zero before the first.
    pub fn note(&self, recent: Duration) -> Duration {
        let mut least = self.0.lock();
        *least = least.iter().copied().chain(Some(recent).filter(|it| !it.is_zero())).min();
        least.unwrap_or_default()
    }
}

/// What the tides of a gatherer at this `distance` say.
pub(crate) fn announced_ms(distance: Duration) -> u32 {
    if is_much_nearer(Duration::ZERO, distance) { distance.as_millis() as u32 } else { 0 }
}

pub(super) fn is_much_nearer(own: Duration, other: Duration) -> bool {
    own + MIN_GAIN.max(other / 3) <= other
}
