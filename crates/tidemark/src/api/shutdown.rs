//! A graceful shutdown, which fails no request that comes through a load balancer.
//!
//! 1. *Draining.* `/readyz` fails, so that balancers turn away, but every call is still served.
//! 2. *Closing.* New calls are refused, and those in progress finish.
//! 3. The node stops, which answers any call that has taken too long.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_api::Code;
use tidemark_http::{Budget, Peer, Problem};
use tokio::time::{Instant, sleep};

/// How long calls in progress may take to finish. It is twice their default timeout.
const FINISH_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the calls that a stopped node has ended may take to be answered.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How far a server has got in shutting down.
#[derive(Default)]
pub struct Shutdown {
    middle_of_drain: OnceLock<Instant>,
    is_closing: AtomicBool,
}

impl Shutdown {
    /// Drains for `period`.
    pub async fn drain(&self, period: Duration) {
        self.middle_of_drain.get_or_init(|| Instant::now() + period / 2);
        sleep(period).await;
    }

    /// Finishes the `requests` in flight, and then runs `stop_node`.
    pub async fn close(&self, requests: &Budget, stop_node: impl Future<Output = ()>) {
        self.is_closing.store(true, Ordering::SeqCst);
        wait_until_answered(requests, FINISH_TIMEOUT).await;
        stop_node.await;
        wait_until_answered(requests, RESPONSE_TIMEOUT).await;
    }

    pub fn has_begun(&self) -> bool {
        self.middle_of_drain.get().is_some()
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing.load(Ordering::SeqCst)
    }

    /// Whether to close `peer`'s connection after an answer.
    ///
    /// A balancer of TCP connections, such as a Kubernetes service, moves only clients that connect
    /// anew. By the middle of the drain it has noticed, so each older connection is closed then.
    pub fn closes(&self, peer: &Peer) -> bool {
        let is_older = |&middle| peer.opened() < middle && middle <= Instant::now();
        self.middle_of_drain.get().is_some_and(is_older) || self.is_closing()
    }
}

pub fn stopping() -> Problem {
    Problem::new(Code::NotReady, "this process is stopping; use another")
}

async fn wait_until_answered(requests: &Budget, timeout: Duration) {
    let deadline = Instant::now() + timeout;
    loop {
        // Sleeping first lets the last answers be written out.
        sleep(POLL_INTERVAL).await;
        if requests.used() == 0 || Instant::now() >= deadline {
            break;
        }
    }
}
