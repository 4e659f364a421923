//! A copy of a small part of the state, for callers that may be a millisecond behind.
//!
//! A server asks for such parts several times for each request. With several threads, those calls
//! would all queue for the state's lock.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::shared::Shared;
use crate::state::State;

const MAX_AGE: Duration = Duration::from_millis(1);

/// A value, with the timer and the wall clock from before it was read.
pub(crate) struct Recent<T>(Mutex<Option<(Instant, u64, T)>>);

impl<T: Copy> Recent<T> {
    pub fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// What `read` gives now, or gave so lately by both clocks that no pause can lie in between.
    pub fn get(&self, shared: &Shared, read: impl FnOnce(&State) -> T) -> T {
        let (now, wall_ms) = (Instant::now(), shared.bucket.env().wall_clock_ms());
        let last = *self.0.lock();
        if let Some((at, at_wall_ms, value)) = last
            && now - at < MAX_AGE
            && wall_ms == at_wall_ms
        {
            return value;
        }
        let value = read(&shared.lock());
        *self.0.lock() = Some((now, wall_ms, value));
        value
    }
}
