//! A round trip to an HTTP/2 client, to receive all that it has sent.
//!
//! When a socket is full, the client's further frames wait on its own side, where the server cannot
//! see them. One of them may cancel a write that the server has read already. The answer to a PING
//! comes behind all of them.

use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use h2::{Ping, PingPong};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::socket::Socket;

/// A client that has not answered by now is not reading, and its frames have had time to come.
const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// The PINGs of one connection. One is in flight at a time, and serves all requests that wait.
pub struct Pings {
    /// While a PING is in flight, the number is [`Socket::times_full`] as of when it was sent.
    in_flight: Mutex<(PingPong, Option<u64>)>,
    /// That number for the last PING that was answered.
    answered: AtomicU64,
}

impl Pings {
    pub fn new(ping_pong: PingPong) -> Self {
        Self { in_flight: Mutex::new((ping_pong, None)), answered: AtomicU64::new(0) }
    }

    /// Waits for the answer to a PING that was sent since `socket` was last full, if it ever was.
    pub async fn flush(&self, socket: &Socket) {
        let wanted = socket.times_full();
        let is_flushed = || self.answered.load(Ordering::Relaxed) >= wanted;
        let round_trips = async {
            let (ping_pong, sent) = &mut *self.in_flight.lock().await;
            while !is_flushed() {
                if sent.is_none() {
                    ping_pong.send_ping(Ping::opaque()).ok()?;
                    *sent = Some(socket.times_full());
                }
                poll_fn(|context| ping_pong.poll_pong(context)).await.ok()?;
                self.answered.store(sent.take()?, Ordering::Relaxed);
            }
            Some(())
        };
        if !is_flushed() {
            timeout(PING_TIMEOUT, round_trips).await.ok();
        }
    }
}
