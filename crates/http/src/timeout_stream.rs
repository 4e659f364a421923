//! Idle, header and write timeouts, applied to the stream that `hyper` uses.
//!
//! `hyper` has one timeout for both the idle time between requests and a request's head. The first
//! must be long: closing a pooled connection just as a client sends a write on it leaves that write
//! *unknown*. The second must be short. To tell them apart, [`TimeoutStream`] tracks the
//! connection's phase:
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
pub const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// Between requests. Longer than common clients keep a connection, so that they close it first.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(150);
/// For a client that reads no byte of its answer.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// While memory is short, that time for an answer of over [`HUGE_SIZE`]. A client that reads one in
/// time is never silent for so long, and another request can wait this out within its default timeout.
const HUGE_STALL_TIMEOUT: Duration = Duration::from_secs(2);
const HUGE_SIZE: usize = 16 << 20;
/// How often the write timeouts are checked while a write is blocked.
pub const BLOCKED_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// As [`super::Handler::time_to_read`].
type TimeToRead<'a> = &'a (dyn Fn(Option<usize>) -> Option<Duration> + Sync);

/// Whether to disconnect a client for which an answer of `size` has been waiting `since` then.
pub fn is_too_slow(
    size: Option<usize>,
    since: Instant,
    last_progress: Instant,
    time_to_read: Option<Duration>,
) -> bool {
    let blocks_others = time_to_read.is_some() && size > Some(HUGE_SIZE);
    last_progress.elapsed() >= if blocks_others { HUGE_STALL_TIMEOUT } else { WRITE_STALL_TIMEOUT }
        || time_to_read.is_some_and(|limit| since.elapsed() >= limit)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Idle { until: Instant },
    Head { until: Instant },
    Busy,
    Flushing,
}

/// A shared handle to a connection's [`Phase`], and to the size of its latest answer.
#[derive(Clone)]
pub struct ConnectionPhase(Arc<Mutex<Phase>>, Arc<Mutex<Option<usize>>>);

/// Keeps the connection in [`Phase::Busy`], from a request's head to the end of its answer.
pub struct RequestGuard(ConnectionPhase);

impl ConnectionPhase {
    /// The phase of a connection whose client has sent nothing yet.
    pub fn new() -> Self {
        Self(
            Arc::new(Mutex::new(Phase::Idle { until: Instant::now() + IDLE_TIMEOUT })),
            Arc::default(),
        )
    }

    /// Records that a request's head has arrived.
    pub fn begin_request(&self) -> RequestGuard {
        *self.0.lock() = Phase::Busy;
        *self.1.lock() = None;
        RequestGuard(self.clone())
    }

    /// Whether a request has begun and its head is not complete.
    pub fn is_mid_head(&self) -> bool {
        matches!(*self.0.lock(), Phase::Head { .. })
    }

    /// Whether every request so far has been answered in full, and no other has begun.
    pub fn is_idle(&self) -> bool {
        matches!(*self.0.lock(), Phase::Idle { .. })
    }

    /// Whether every request so far has been answered in full.
    pub fn is_waiting_for_client(&self) -> bool {
        self.deadline().is_some()
    }

    /// The deadline for the client's next bytes, if the server is waiting for them.
    fn deadline(&self) -> Option<Instant> {
        match *self.0.lock() {
            Phase::Idle { until } | Phase::Head { until } => Some(until),
            Phase::Busy | Phase::Flushing => None,
        }
    }

    fn is_mid_whole_answer(&self) -> bool {
        *self.0.lock() == Phase::Busy && self.1.lock().is_some()
    }

    fn on_bytes_read(&self) {
        let mut phase = self.0.lock();
        if let Phase::Idle { .. } = *phase {
            *phase = Phase::Head { until: Instant::now() + HEADER_TIMEOUT };
        }
    }

    /// Records a flush. Returns whether that was the end of an answer.
    fn flushed(&self) -> bool {
        let mut phase = self.0.lock();
        let answered = *phase == Phase::Flushing;
        if answered {
            *phase = Phase::Idle { until: Instant::now() + IDLE_TIMEOUT };
        }
        answered
    }
}

impl RequestGuard {
    /// Records the size of the request's answer, which a stream does not have.
    pub fn set_answer_size(&self, size: Option<usize>) {
        *self.0.1.lock() = size;
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        *self.0.0.lock() = Phase::Flushing;
    }
}

/// Lends a stream to `hyper`. Closing it is left to its owner.
pub struct TimeoutStream<'a, S> {
    stream: &'a mut S,
    phase: ConnectionPhase,
    read_timer: Pin<Box<Sleep>>,
    time_to_read: TimeToRead<'a>,
    backlog: Option<Backlog>,
    /// Is told of each read, and whether that has returned or must wait.
    pub on_read: Option<&'a (dyn Fn(bool) + Sync)>,
}

/// Exists from the first write that blocks until everything buffered has been written.
struct Backlog {
    since: Instant,
    last_progress: Instant,
    next_check: Pin<Box<Sleep>>,
}

impl<'a, S> TimeoutStream<'a, S> {
    pub fn new(stream: &'a mut S, phase: ConnectionPhase, time_to_read: TimeToRead<'a>) -> Self {
        let read_timer = Box::pin(sleep(IDLE_TIMEOUT));
        Self { stream, phase, read_timer, time_to_read, backlog: None, on_read: None }
    }

    /// Ready once the idle timeout or the header timeout has passed.
    fn poll_read_timeout(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(deadline) = self.phase.deadline() else { return Poll::Pending };
        if self.read_timer.deadline() != deadline {
            self.read_timer.as_mut().reset(deadline);
        }
        self.read_timer.as_mut().poll(context)
    }

    /// Passes on the result of a write, or fails it if it has been blocked for too long.
    fn check_write_timeout<T>(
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
            let size = *self.phase.1.lock();
            if is_too_slow(size, backlog.since, backlog.last_progress, (self.time_to_read)(size)) {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            backlog.next_check.as_mut().reset(now + BLOCKED_CHECK_INTERVAL);
        }
        Poll::Pending
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for TimeoutStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        if let Some(on_read) = self.on_read {
            on_read(read.is_ready());
        }
        if read.is_pending() {
            return self.poll_read_timeout(context).map(|()| Err(io::ErrorKind::TimedOut.into()));
        }
        if buffer.filled().len() > before {
            self.phase.on_bytes_read();
        }
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TimeoutStream<'_, S> {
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
        // Outside a request, `hyper` writes only its own response to a parse error, which has no
        // body. That response is dropped, so that `connection` can send a `Problem` in its place.
        if self.phase.is_waiting_for_client() {
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.check_write_timeout(context, written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(context);
        ready!(self.check_write_timeout(context, flushed))?;
        // The time to read an answer covers all its chunks.
        if !self.phase.is_mid_whole_answer() {
            self.backlog = None;
        }
        if self.phase.flushed() {
            // `hyper` may not read again until it is woken, so the idle timer has to start here.
            let _ = self.poll_read_timeout(context);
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
    async fn the_header_timeout_starts_at_the_first_byte() {
        let (mut client, mut server) = duplex(64);
        let mut timeout_stream = TimeoutStream::new(&mut server, ConnectionPhase::new(), &|_| None);
        sleep(IDLE_TIMEOUT / 2).await;

        client.write_all(b"G").await.unwrap();
        let began = Instant::now();
        assert_eq!(timeout_stream.read_u8().await.unwrap(), b'G');
        assert_eq!(timeout_stream.read_u8().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(began.elapsed(), HEADER_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_stops_reading_is_disconnected() {
        let (_client, mut server) = duplex(64);
        let phase = ConnectionPhase::new();
        let _request_guard = phase.begin_request();
        let written = TimeoutStream::new(&mut server, phase, &|_| None).write_all(&[0; 65]).await;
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
            let phase = ConnectionPhase::new();
            let _request_guard = phase.begin_request();
            let limit = |_| short_of_memory.then_some(Duration::from_secs(10));
            let written = TimeoutStream::new(&mut server, phase, &limit).write_all(&[0; 200]).await;
            assert_eq!(written.is_err(), short_of_memory);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_to_read_covers_a_whole_answer_but_only_one_chunk_of_a_stream() {
        for size in [Some(40), None] {
            let (mut client, mut server) = duplex(1);
            tokio::spawn(async move {
                while client.read_u8().await.is_ok() {
                    sleep(Duration::from_secs(1)).await;
                }
            });
            let phase = ConnectionPhase::new();
            let request_guard = phase.begin_request();
            request_guard.set_answer_size(size);
            let mut stream =
                TimeoutStream::new(&mut server, phase, &|_| Some(Duration::from_secs(10)));
            let send = async {
                for _ in 0..10 {
                    stream.write_all(&[0; 4]).await?;
                    stream.flush().await?;
                }
                io::Result::Ok(())
            };
            assert_eq!(send.await.is_err(), size.is_some());
        }
    }
}
