//! Backpressure on `h2`'s reads: after each read from the stream, it must be allowed the next.
//!
//! Otherwise `h2` decodes all that a client sends before it hands over the first request.
//! Compressed headers can take a hundred times their size, so its memory would be unbounded.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

/// Whether `h2` may read, and what it found when it last tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadGate {
    Allowed,
    /// `h2` has read once. Its next read is pending, and nothing will wake it.
    Paused,
    /// `h2` has decoded all that it has read, and the stream had no more. It may try again.
    Exhausted,
}

impl ReadGate {
    /// Allows another read. Returns whether reading was paused.
    pub fn resume(&mut self) -> bool {
        let was_paused = *self == Self::Paused;
        if was_paused {
            *self = Self::Allowed;
        }
        was_paused
    }
}

/// A stream whose reads follow a [`ReadGate`].
pub struct GatedReader<'a, S> {
    stream: S,
    /// Read already, while it was not known which protocol the client uses.
    unread: Bytes,
    gate: &'a Mutex<ReadGate>,
}

impl<'a, S> GatedReader<'a, S> {
    pub fn new(stream: S, unread: Bytes, gate: &'a Mutex<ReadGate>) -> Self {
        Self { stream, unread, gate }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for GatedReader<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.unread.is_empty() {
            let length = self.unread.len().min(buffer.remaining());
            buffer.put_slice(&self.unread.split_to(length));
            return Poll::Ready(Ok(()));
        }
        let mut gate = self.gate.lock();
        if *gate == ReadGate::Paused {
            return Poll::Pending;
        }
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        *gate = if read.is_ready() { ReadGate::Paused } else { ReadGate::Exhausted };
        read
    }
}
