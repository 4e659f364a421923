//! A TCP connection that can be asked whether its client has disconnected.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::{coop, yield_now};

/// If this many bytes were waiting in a socket, it may have been full, with more behind them.
const NEARLY_FULL: u64 = 32 << 10;

/// Asks the kernel whether anything is waiting in `socket`.
pub fn is_readable(socket: &impl AsFd) -> bool {
    let mut watched = [PollFd::new(socket, PollFlags::IN)];
    poll(&mut watched, Some(&Timespec::default())) != Ok(0)
}

/// A shared handle to a connection. All clones live in one task, so the lock is never contended.
#[derive(Clone)]
pub struct Socket(Arc<Mutex<State>>);

struct State {
    stream: TcpStream,
    /// During [`Socket::with_arrived_bytes`], how many of the arrived bytes have not been read.
    arrived: Option<usize>,
    /// During [`Socket::with_read_limit`], how many more bytes may be read.
    read_limit: Option<usize>,
    has_read: bool,
    is_write_blocked: bool,
    reads: u64,
    /// How often the socket was found nearly full.
    times_full: u64,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        // This fails only on a connection that is dead already, as the first read will find.
        let _ = stream.set_nodelay(true);
        Self(Arc::new(Mutex::new(State {
            stream,
            arrived: None,
            read_limit: None,
            has_read: false,
            is_write_blocked: false,
            reads: 0,
            times_full: 0,
        })))
    }

    /// Makes the caller's runtime watch the socket. If that fails, the earlier runtime goes on doing
    /// so, which only costs a wake-up of its thread for each event.
    pub async fn register_here(&self) {
        let copy = self.0.lock().stream.as_fd().try_clone_to_owned();
        let Ok(stream) = copy.and_then(|it| TcpStream::from_std(it.into())) else { return };
        // The runtime must learn the socket's state first. A read that has to wait counts as proof
        // that the socket is empty, and so that the next request is new.
        yield_now().await;
        if is_readable(&stream) {
            stream.readable().await.ok();
        }
        self.0.lock().stream = stream;
    }

    /// The addresses of the client and of the server.
    pub fn ends(&self) -> io::Result<(SocketAddr, SocketAddr)> {
        let stream = &self.0.lock().stream;
        Ok((stream.peer_addr()?, stream.local_addr()?))
    }

    /// Runs `poll`, whose reads yield once they have returned `limit` bytes. Also returns how many
    /// they did return.
    pub fn with_read_limit<T>(&self, limit: usize, poll: impl FnOnce() -> T) -> (T, usize) {
        self.0.lock().read_limit = Some(limit);
        let result = poll();
        let mut state = self.0.lock();
        let read = limit - state.read_limit.take().unwrap_or(limit);
        state.has_read |= read > 0;
        (result, read)
    }

    /// Whether [`Self::with_read_limit`] is running.
    pub fn has_read_limit(&self) -> bool {
        self.0.lock().read_limit.is_some()
    }

    /// Whether [`Self::with_read_limit`] has read any bytes.
    pub fn has_read(&self) -> bool {
        self.0.lock().has_read
    }

    /// Copies the first bytes that are waiting into `buffer`, and leaves them in the socket. If
    /// there are none, the task is woken when some come.
    pub fn peek<'a>(&self, context: &mut Context<'_>, buffer: &'a mut [u8]) -> &'a [u8] {
        let state = self.0.lock();
        let peek = poll_fn(|context| state.stream.poll_peek(context, &mut ReadBuf::new(buffer)));
        let peeked = pin!(coop::unconstrained(peek)).poll(context);
        &buffer[..if let Poll::Ready(Ok(length)) = peeked { length } else { 0 }]
    }

    /// Whether the last write found no room.
    pub fn is_write_blocked(&self) -> bool {
        self.0.lock().is_write_blocked
    }

    /// How often the socket has been read, or `None` while bytes are waiting in it.
    pub fn reads(&self) -> Option<u64> {
        let state = self.0.lock();
        (!is_readable(&state.stream)).then_some(state.reads)
    }

    /// Whether no bytes are waiting in the socket.
    pub fn is_empty(&self) -> bool {
        self.reads().is_some()
    }

    /// How often the socket was found so full that the client may have had to wait.
    pub fn times_full(&self) -> u64 {
        self.0.lock().times_full
    }

    /// Runs `read`, whose reads return what the kernel holds at this instant and are then pending,
    /// with no wake-up. The runtime may not have been notified of those bytes yet. Returns false if
    /// `read` does, or if the connection is broken.
    pub fn with_arrived_bytes(&self, read: impl FnOnce() -> bool) -> bool {
        let Ok(arrived) = rustix::io::ioctl_fionread(&self.0.lock().stream) else { return false };
        self.0.lock().arrived = Some(arrived as usize);
        self.0.lock().times_full += u64::from(arrived >= NEARLY_FULL);
        let result = read();
        self.0.lock().arrived = None;
        result
    }

    /// Asks the kernel whether the client has closed its end.
    ///
    /// The runtime would find out too, but only after it had handed over the request in front of
    /// the FIN. `RDHUP` also sees past unread bytes, such as a TLS client's `close_notify`.
    #[cfg(target_os = "linux")]
    pub fn has_disconnected(&self) -> bool {
        let state = self.0.lock();
        let mut watched = [PollFd::new(&state.stream, PollFlags::RDHUP)];
        let no_wait = Timespec::default();
        rustix::io::retry_on_intr(|| poll(&mut watched, Some(&no_wait))).is_ok_and(|n| n > 0)
    }

    /// Asks the kernel whether the client has closed its end, and nothing is left to read.
    #[cfg(not(target_os = "linux"))]
    pub fn has_disconnected(&self) -> bool {
        match recv(&self.0.lock().stream, &mut [0; 1], RecvFlags::PEEK) {
            Ok((_, waiting)) => waiting == 0,
            Err(error) => error == rustix::io::Errno::CONNRESET,
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let State { stream, arrived, read_limit, reads, times_full, .. } = &mut *self.0.lock();
        match arrived {
            None => {
                let room = buffer.remaining().min(read_limit.unwrap_or(usize::MAX));
                let before = buffer.remaining();
                match read_limit {
                    None => ready!(Pin::new(&mut *stream).poll_read(context, buffer))?,
                    Some(0) => {
                        context.waker().wake_by_ref();
                        return Poll::Pending;
                    }
                    Some(limit) => {
                        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(room));
                        ready!(Pin::new(&mut *stream).poll_read(context, &mut part))?;
                        let length = part.filled().len();
                        buffer.advance(length);
                        *limit -= length;
                    }
                }
                let mut waiting = (before - buffer.remaining()) as u64;
                if waiting == room as u64 {
                    waiting += rustix::io::ioctl_fionread(&*stream).unwrap_or(0);
                }
                *times_full += u64::from(waiting >= NEARLY_FULL);
            }
            Some(0) => return Poll::Pending,
            Some(arrived) => {
                let room = buffer.initialize_unfilled_to(buffer.remaining().min(*arrived));
                let (length, _) = recv(&*stream, room, RecvFlags::empty())?;
                buffer.advance(length);
                *arrived -= length;
            }
        }
        *reads += 1;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        let written = Pin::new(&mut state.stream).poll_write_vectored(context, slices);
        state.is_write_blocked = written.is_pending();
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(context)
    }
}
