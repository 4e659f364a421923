//! The stream as `hyper` sees it, on which every wait for the client has a deadline.
//!
//! `hyper` has one timeout for both the silence between requests and a request's head. The first
//! must be long: closing a pooled connection just as a client sends a write on it leaves that write
//! *unknown*. The second must be short. To tell them apart, the wire follows the conversation:
//!
//! ```text
//!  Idle ── first byte ─► Head ── head parsed ─► Busy ── body handed over ─► Flushing ─┐
//!   ▲                                                                                 │
//!   └───────────────────────────────── flushed ───────────────────────────────────────┘
//! ```

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// From a request's first byte to the end of its head.
pub const HEAD_PATIENCE: Duration = Duration::from_secs(5);
/// Between requests. Longer than common clients keep a connection, so that they close it first.
pub const IDLE_PATIENCE: Duration = Duration::from_secs(150);
/// For a client that takes no byte of its answer.
const WRITE_PATIENCE: Duration = Duration::from_secs(30);
/// While the server is short of memory, a client has this long to read all that is buffered for it.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How often those two limits are checked while a write is blocked.
pub const BLOCKED_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Whether to give up on a client for which an answer has been waiting `since` then.
pub fn is_too_slow(
    since: Instant,
    last_progress: Instant,
    is_short_of_memory: &dyn Fn() -> bool,
) -> bool {
    last_progress.elapsed() >= WRITE_PATIENCE
        || (since.elapsed() >= DRAIN_TIMEOUT && is_short_of_memory())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Idle { until: Instant },
    Head { until: Instant },
    Busy,
    Flushing,
}

/// Where a connection's conversation stands.
#[derive(Clone)]
pub struct Conversation(Arc<Mutex<Phase>>);

/// The server's turn to speak, from a request's head to the end of its answer.
pub struct Turn(Conversation);

impl Conversation {
    /// One whose client has not spoken yet.
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Phase::Idle { until: Instant::now() + IDLE_PATIENCE })))
    }

    /// Notes that a request's head has arrived.
    pub fn take_turn(&self) -> Turn {
        *self.0.lock() = Phase::Busy;
        Turn(self.clone())
    }

    /// Whether a request has begun and its head is not complete.
    pub fn is_mid_head(&self) -> bool {
        matches!(*self.0.lock(), Phase::Head { .. })
    }

    /// Whether every request so far has been answered in full.
    pub fn is_clients_turn(&self) -> bool {
        self.deadline().is_some()
    }

    /// When the client's turn runs out, if it is the client's turn.
    fn deadline(&self) -> Option<Instant> {
        match *self.0.lock() {
            Phase::Idle { until } | Phase::Head { until } => Some(until),
            Phase::Busy | Phase::Flushing => None,
        }
    }

    fn heard_bytes(&self) {
        let mut phase = self.0.lock();
        if let Phase::Idle { .. } = *phase {
            *phase = Phase::Head { until: Instant::now() + HEAD_PATIENCE };
        }
    }

    /// Returns whether that was the end of an answer.
    fn flushed(&self) -> bool {
        let mut phase = self.0.lock();
        let answered = *phase == Phase::Flushing;
        if answered {
            *phase = Phase::Idle { until: Instant::now() + IDLE_PATIENCE };
        }
        answered
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *self.0.0.lock() = Phase::Flushing;
    }
}

/// Lends a stream to `hyper`. Closing it is left to its owner.
pub struct Wire<'a, S> {
    stream: &'a mut S,
    conversation: Conversation,
    silence: Pin<Box<Sleep>>,
    is_short_of_memory: &'a (dyn Fn() -> bool + Sync),
    backlog: Option<Backlog>,
}

/// Exists from the first write that blocks until everything buffered has been written.
struct Backlog {
    since: Instant,
    last_progress: Instant,
    next_check: Pin<Box<Sleep>>,
}

impl<'a, S> Wire<'a, S> {
    pub fn new(
        stream: &'a mut S,
        conversation: Conversation,
        is_short_of_memory: &'a (dyn Fn() -> bool + Sync),
    ) -> Self {
        let silence = Box::pin(sleep(IDLE_PATIENCE));
        Self { stream, conversation, silence, is_short_of_memory, backlog: None }
    }

    /// Ready once the client's turn has run out.
    fn poll_silence(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(deadline) = self.conversation.deadline() else { return Poll::Pending };
        if self.silence.deadline() != deadline {
            self.silence.as_mut().reset(deadline);
        }
        self.silence.as_mut().poll(context)
    }

    /// Passes on the result of a write, or fails it if it has been blocked for too long.
    fn unless_blocked<T>(
        &mut self,
        context: &mut Context<'_>,
        written: Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if written.is_ready() {
            if let Some(backlog) = &mut self.backlog {
                backlog.last_progress = Instant::now();
            }
            return written;
        }
        let now = Instant::now();
        let backlog = self.backlog.get_or_insert_with(|| {
            let next_check = Box::pin(sleep(BLOCKED_CHECK_INTERVAL));
            Backlog { since: now, last_progress: now, next_check }
        });
        while backlog.next_check.as_mut().poll(context).is_ready() {
            if is_too_slow(backlog.since, backlog.last_progress, self.is_short_of_memory) {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            backlog.next_check.as_mut().reset(now + BLOCKED_CHECK_INTERVAL);
        }
        Poll::Pending
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Wire<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        if read.is_pending() {
            return self.poll_silence(context).map(|()| Err(io::ErrorKind::TimedOut.into()));
        }
        if buffer.filled().len() > before {
            self.conversation.heard_bytes();
        }
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Wire<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // Out of turn, `hyper` only ever says that it cannot parse a request, and with no body.
        // That is dropped, so that the connection can say it properly.
        if self.conversation.is_clients_turn() {
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.unless_blocked(context, written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(context);
        ready!(self.unless_blocked(context, flushed))?;
        self.backlog = None;
        if self.conversation.flushed() {
            // `hyper` may not read again until it is woken, so the clock has to start here.
            let _ = self.poll_silence(context);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_head_gets_less_time_than_the_silence_before_it() {
        let (mut client, mut server) = duplex(64);
        let mut wire = Wire::new(&mut server, Conversation::new(), &|| false);
        sleep(IDLE_PATIENCE / 2).await;

        client.write_all(b"G").await.unwrap();
        let began = Instant::now();
        assert_eq!(wire.read_u8().await.unwrap(), b'G');
        assert_eq!(wire.read_u8().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(began.elapsed(), HEAD_PATIENCE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_stops_reading_is_given_up() {
        let (_client, mut server) = duplex(64);
        let conversation = Conversation::new();
        let _turn = conversation.take_turn();
        let written = Wire::new(&mut server, conversation, &|| false).write_all(&[0; 65]).await;
        assert_eq!(written.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_is_disconnected_only_when_memory_is_short() {
        for short_of_memory in [false, true] {
            let (mut client, mut server) = duplex(64);
            tokio::spawn(async move {
                while client.read_u8().await.is_ok() {
                    sleep(Duration::from_secs(1)).await;
                }
            });
            let conversation = Conversation::new();
            let (_turn, is_short) = (conversation.take_turn(), || short_of_memory);
            let written =
                Wire::new(&mut server, conversation, &is_short).write_all(&[0; 200]).await;
            assert_eq!(written.is_err(), short_of_memory);
        }
    }
}
