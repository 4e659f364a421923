//! A limit on the bytes a second through one link.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::note_upload_progress;
use tokio::time::{Instant, sleep_until};

/// Bodies move in pieces of this size, so that concurrent transfers share the bandwidth.
pub(super) const CHUNK: usize = 64 << 10;

/// One direction of a link. By default it has no limit.
#[derive(Default)]
pub(crate) struct Bandwidth(Mutex<Option<Limit>>);

struct Limit {
    bytes_per_second: u64,
    busy_until: Instant,
}

impl Bandwidth {
    pub fn set(&self, bytes_per_second: Option<u64>) {
        let busy_until = Instant::now();
        *self.0.lock() = bytes_per_second.map(|rate| Limit { bytes_per_second: rate, busy_until });
    }

    /// Waits until `size` bytes have passed. Dropping the future abandons the rest of them.
    pub(super) async fn transfer(&self, size: usize) {
        note_upload_progress();
        for offset in (0..size).step_by(CHUNK) {
            let Some(done) = self.reserve(CHUNK.min(size - offset)) else { return };
            sleep_until(done).await;
            note_upload_progress();
        }
    }

    fn reserve(&self, size: usize) -> Option<Instant> {
        let mut limit = self.0.lock();
        let Limit { bytes_per_second, busy_until } = limit.as_mut()?;
        let takes = Duration::from_secs_f64(size as f64 / *bytes_per_second as f64);
        *busy_until = Instant::now().max(*busy_until) + takes;
        Some(*busy_until)
    }
}
