//! Making room for new connections.
//!
//! Each client keeps as many connections as it once needed, and hundreds of clients that each had
//! a busy moment add up to more than a process may have open. So when descriptors run short, the
//! connections that have been idle for a while are closed.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::watch;

const IDLE: Duration = Duration::from_secs(1);
const THIN_OUT_EVERY: Duration = Duration::from_millis(250);

/// All open connections.
pub struct Crowd {
    /// When the crowd was last thinned out. Each member holds one receiver.
    thinned: watch::Sender<Instant>,
    crowded_at: usize,
}

/// One open connection.
pub struct Member {
    thinned: tokio::sync::Mutex<watch::Receiver<Instant>>,
    last_request: Mutex<Instant>,
}

impl Crowd {
    pub fn new() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self { thinned: watch::Sender::new(Instant::now()), crowded_at: (limit / 4 * 3) as usize }
    }

    pub fn member(&self) -> Member {
        Member {
            thinned: self.thinned.subscribe().into(),
            last_request: Mutex::new(Instant::now()),
        }
    }

    /// Dismisses the idle members, if there are too many.
    pub fn thin_out(&mut self) {
        let crowded = self.thinned.receiver_count() >= self.crowded_at;
        if crowded && self.thinned.borrow().elapsed() >= THIN_OUT_EVERY {
            self.thinned.send_replace(Instant::now());
        }
    }
}

impl Member {
    pub fn touch(&self) {
        *self.last_request.lock() = Instant::now();
    }

    /// Completes when the connection should close, once any request on it is answered.
    pub async fn dismissed(&self) {
        let is_idle = |thinned: &Instant| *thinned >= *self.last_request.lock() + IDLE;
        self.thinned.lock().await.wait_for(is_idle).await.ok();
    }
}
