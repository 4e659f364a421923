//! A node's disk.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::Nonce;
use tokio::time::sleep;

use super::adapter::Backend;
use super::objects::Response;
use super::{Damage, Objects, Request};
use crate::SimRng;

pub(crate) struct Disk {
    rng: SimRng,
    pub files: Mutex<Objects>,
    full: AtomicBool,
    /// Added to the time of every request.
    pub delay: Mutex<Duration>,
    /// The bytes that the node's program is allowed to store.
    allowance: u64,
}

impl Disk {
    pub fn new(rng: SimRng, allowance: u64) -> Self {
        Self {
            rng,
            files: Mutex::default(),
            full: AtomicBool::new(false),
            delay: Mutex::default(),
            allowance,
        }
    }

    pub fn set_full(&self, full: bool) {
        self.full.store(full, Ordering::Relaxed);
    }

    /// Damages or loses about this `share` of the files, as a power cut does to what was never
    /// synced.
    pub fn damage(&self, share: f64) {
        self.files.lock().0.retain(|_, file| {
            if !self.rng.chance(share) {
                return true;
            }
            Damage::any(&self.rng).inject(&mut file.bytes, &self.rng);
            self.rng.chance(0.8)
        });
    }
}

impl Backend for Disk {
    async fn send(&self, _: Option<Nonce>, request: Request) -> Response {
        let slowest = if self.rng.chance(0.02) { 100 } else { 3 };
        let delay = *self.delay.lock();
        sleep(delay + self.rng.millis(1..=slowest)).await;
        let response = match request {
            Request::Put { .. } if self.full.load(Ordering::Relaxed) => {
                Response::Failed("no space left on device")
            }
            _ => self.files.lock().apply(&request),
        };
        tracing::trace!("disk: {request} → {response}");
        let used: u64 = self.files.lock().0.values().map(|file| file.bytes.len() as u64).sum();
        assert!(used <= self.allowance, "{used} bytes are on a disk of {}", self.allowance);
        response
    }
}
