//! What `h2` writes, on its way to the socket.
//!
//! - `h2` flushes after each request that it accepts, which would be a system call and a packet for
//!   each answer. So small writes are collected, and leave together when the connection's task waits.
//! - `h2` cannot change its limit of streams. So that SETTINGS frame is added here, between two frames
//!   of its own, and [`GatedReader`](super::gated_reader::GatedReader) takes out the acknowledgement.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::AsyncWrite;

/// The most that is collected.
const MAX_UNSENT: usize = 16 << 10;
/// A SETTINGS frame, but for the value of `SETTINGS_MAX_CONCURRENT_STREAMS`.
const LIMIT_FRAME: [u8; 11] = [0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 3];

pub struct Outgoing<S> {
    stream: S,
    unsent: Vec<u8>,
    /// Whether `stream` has taken bytes since it was last flushed.
    needs_flush: bool,
    /// A limit of streams that goes out at `h2`'s next flush, which is at the end of a frame.
    pub new_limit: Option<u32>,
}

impl<S: AsyncWrite + Unpin> Outgoing<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, unsent: Vec::new(), needs_flush: false, new_limit: None }
    }

    /// Sends all that has been collected.
    pub fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_unsent(context))?;
        if self.needs_flush {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_write_unsent(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            self.needs_flush = true;
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                // An idle connection keeps no buffer.
                written if written == self.unsent.len() => self.unsent = Vec::new(),
                written => drop(self.unsent.drain(..written)),
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// The end that `h2` writes to. Its flush sends nothing: see [`Outgoing::poll_send`].
pub struct Collector<'a, S>(pub &'a Mutex<Outgoing<S>>);

impl<S: AsyncWrite + Unpin> AsyncWrite for Collector<'_, S> {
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
        let (this, size) = (&mut *self.0.lock(), slices.iter().map(|it| it.len()).sum::<usize>());
        if this.unsent.len() + size > MAX_UNSENT {
            ready!(this.poll_write_unsent(context))?;
        }
        if size > MAX_UNSENT {
            this.needs_flush = true;
            return Pin::new(&mut this.stream).poll_write_vectored(context, slices);
        }
        this.unsent.reserve(size);
        slices.iter().for_each(|it| this.unsent.extend_from_slice(it));
        Poll::Ready(Ok(size))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = &mut *self.0.lock();
        if let Some(limit) = this.new_limit.take() {
            this.unsent.extend(LIMIT_FRAME.into_iter().chain(limit.to_be_bytes()));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = &mut *self.0.lock();
        ready!(this.poll_send(context))?;
        Pin::new(&mut this.stream).poll_shutdown(context)
    }
}
