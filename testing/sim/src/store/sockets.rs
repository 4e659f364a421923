//! What TCP and TLS add far from a bucket, as in the local store's `cloud` profile: two round trips for
//! a new connection, and slow start. The real client's pool is not simulated, so this stands in for it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidemark_bucket::{Host, ObjectKey};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::Request;
use crate::machine::Process;

const INITIAL_WINDOW: usize = 10 * 1_448;
const IDLE_TIMEOUT: Duration = Duration::from_secs(18);
/// The pools for tides, segments and all else are ready for this many requests a second.
const READY_RATES: [f64; 3] = [60.0, 30.0, 30.0];

/// One process's connections to one bucket.
pub(crate) struct Sockets([Arc<Pool>; 3]);

struct Pool {
    round_trip: Duration,
    spares: usize,
    /// The most recently used is last. Each has one permit of `ready`.
    idle: Mutex<Vec<Socket>>,
    ready: Semaphore,
}

#[derive(Clone, Copy)]
struct Socket {
    window: usize,
    idle_since: Instant,
}

/// A connection that serves one request.
pub(super) struct Lease(Arc<Pool>, Socket);

impl Sockets {
    pub fn new(round_trip: Duration) -> Self {
        Self(READY_RATES.map(|rate| {
            let spares = (rate * round_trip.as_secs_f64()).max(2.0) as usize;
            let pool =
                Pool { round_trip, spares, idle: Mutex::default(), ready: Semaphore::new(0) };
            (0..spares).for_each(|_| pool.add(INITIAL_WINDOW));
            Arc::new(pool)
        }))
    }

    /// Waits for a connection. If none is idle, `carrier` opens one, and the first to be free is taken.
    pub(super) async fn lease(&self, request: &Request, carrier: &Arc<Process>) -> Lease {
        let class = match request {
            Request::Put { key, .. } | Request::Get { key, range: None, .. } => {
                match key.original() {
                    ObjectKey::Tide(..) => 0,
                    ObjectKey::TideCopy(..) if request.is_write() => 0,
                    ObjectKey::Segment(_) => 1,
                    _ => 2,
                }
            }
            _ => 2,
        };
        let pool = self.0[class].clone();
        if pool.ready.available_permits() == 0 {
            let (pool, handshake) = (pool.clone(), sleep(2 * pool.round_trip));
            carrier.spawn(handshake.map(move |()| pool.add(INITIAL_WINDOW)).boxed());
        }
        pool.ready.acquire().await.expect("it is never closed").forget();
        let socket = pool.take(request.body_size());
        Lease(pool, socket)
    }

    /// Waits for this `part` of an answer. The store's window shrinks when idle, so each starts anew.
    pub(super) async fn download(&self, part: Range<usize>) {
        let [from, to] = [part.start, part.end].map(|it| (it / INITIAL_WINDOW + 1).ilog2());
        sleep((to - from) * self.0[0].round_trip).await;
    }
}

impl Pool {
    fn add(&self, window: usize) {
        self.idle.lock().push(Socket { window, idle_since: Instant::now() });
        self.ready.add_permits(1);
    }

    /// The connection that suits an `upload` best. One that has long been idle is closed.
    fn take(&self, upload: usize) -> Socket {
        let mut idle = self.idle.lock();
        let is_unused = idle.len() > self.spares && idle[0].idle_since.elapsed() > IDLE_TIMEOUT;
        if is_unused && self.ready.forget_permits(1) == 1 {
            idle.remove(0);
        }
        let best = (0..idle.len()).max_by_key(|&it| idle[it].window.min(upload));
        idle.remove(best.expect("the caller has a permit"))
    }
}

impl Lease {
    /// Each round trip that fills the window doubles it.
    pub async fn upload(&mut self, mut bytes: usize) {
        let Self(pool, Socket { window, .. }) = self;
        while bytes > *window {
            (bytes, *window) = (bytes - *window, 2 * *window);
            sleep(pool.round_trip).await;
        }
        *window = (2 * bytes).max(*window);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.add(self.1.window);
    }
}
