//! A TCP connection that can be asked whether its client is still there.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// A shared handle to a connection. All clones live in one task, so the lock is never contended.
#[derive(Clone)]
pub struct Socket(Arc<Mutex<TcpStream>>);

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        // This fails only on a connection that is dead already, as the first read will find.
        let _ = stream.set_nodelay(true);
        Self(Arc::new(Mutex::new(stream)))
    }

    /// Asks the kernel whether the client has closed its end.
    ///
    /// The runtime would find out too, but only after it had handed over the request in front of
    /// the FIN. `RDHUP` also sees past unread bytes, such as a TLS client's goodbye.
    #[cfg(target_os = "linux")]
    pub fn has_hung_up(&self) -> bool {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};
        let stream = self.0.lock();
        let mut watched = [PollFd::new(&*stream, PollFlags::RDHUP)];
        let at_once = Timespec::default();
        rustix::io::retry_on_intr(|| poll(&mut watched, Some(&at_once))).is_ok_and(|n| n > 0)
    }

    /// Asks the kernel whether the client has closed its end, and nothing is left to read.
    #[cfg(not(target_os = "linux"))]
    pub fn has_hung_up(&self) -> bool {
        use rustix::net::{RecvFlags, recv};
        match recv(&*self.0.lock(), &mut [0; 1], RecvFlags::PEEK) {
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
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
