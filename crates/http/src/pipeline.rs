//! How long an HTTP/1.1 request may have waited behind others on its connection.
//!
//! `hyper` hands over a pipelined request only when the one before it is answered. A write would
//! count as arriving then, and could undo whatever was written while it waited.
//!
//! `hyper` reads only while it lacks bytes, so a request's head ends in the last read before its
//! start. That read's bytes came after the socket was last known to be empty.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::socket::Socket;

/// The same limit as for a request that waits in a socket while the process is paused.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// The requests of one connection. At most one is being answered.
#[derive(Default)]
pub struct Pipeline(Mutex<Reads>);

#[derive(Default)]
struct Reads {
    /// When the socket was last known to be empty. `None` while a read waits for it, since that
    /// gets the next bytes as soon as they come.
    empty_at: Option<Instant>,
    /// The earliest time at which the bytes of the last read may have come.
    last_since: Option<Instant>,
    has_waited_long: bool,
}

impl Pipeline {
    /// Records a read from `socket`, which has either returned bytes or is waiting for some.
    pub fn record_read(&self, has_bytes: bool, socket: &Socket) {
        let reads = &mut *self.0.lock();
        if !has_bytes {
            reads.empty_at = None;
            return;
        }
        let now = Instant::now();
        let since = reads.empty_at.unwrap_or(now);
        reads.last_since = Some(since);
        reads.empty_at = Some(if since == now || socket.is_empty() { now } else { since });
    }

    /// Records that a request starts. If it has waited long, those behind it may have too: their
    /// bytes may be in a buffer of TLS, or still in the client's socket.
    pub fn begin(&self) {
        let reads = &mut *self.0.lock();
        reads.has_waited_long |= reads.last_since.is_some_and(|at| at.elapsed() > MAX_WAIT);
    }

    /// Records that an answer is ready. A client that waits for each answer has sent nothing more.
    pub fn end(&self, socket: &Socket) {
        let reads = &mut *self.0.lock();
        if reads.empty_at.is_some() && socket.is_empty() {
            reads.empty_at = Some(Instant::now());
        }
    }

    /// Whether the current request may have waited for too long to count as new.
    pub fn has_waited_long(&self) -> bool {
        self.0.lock().has_waited_long
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::{advance, pause};

    use super::*;

    /// The second request in flight is always read while the first is being answered.
    #[tokio::test]
    async fn a_steady_pipeline_of_quick_requests_never_waits_long() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, pipeline) =
            (Socket::new(listener.accept().await.unwrap().0), Pipeline::default());
        pause();
        pipeline.record_read(true, &socket);
        for took_ms in [300; 20].into_iter().chain([2100]) {
            pipeline.begin();
            assert!(!pipeline.has_waited_long());
            pipeline.record_read(true, &socket);
            advance(Duration::from_millis(took_ms)).await;
            pipeline.end(&socket);
        }
        pipeline.begin();
        assert!(pipeline.has_waited_long());

        pipeline.record_read(false, &socket);
        pipeline.record_read(true, &socket);
        pipeline.begin();
        assert!(pipeline.has_waited_long());
    }
}
