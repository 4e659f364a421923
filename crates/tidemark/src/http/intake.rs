//! The stream as `h2` sees it, from which it may read only once until it is told to go on.
//!
//! Left to itself, `h2` decodes all that a client sends before it hands over the first request.
//! Compressed headers can take a hundred times their size, so that would bound nothing.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

/// Whether `h2` may read, and what it found when it last tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    Allowed,
    /// It has read once. Its next read is pending, and nothing will wake it.
    Paused,
    /// It has decoded all that it has read, and the stream had no more. It may try again.
    Exhausted,
}

impl Reading {
    /// Allows another read. Returns whether reading was paused.
    pub fn resume(&mut self) -> bool {
        let was_paused = *self == Self::Paused;
        if was_paused {
            *self = Self::Allowed;
        }
        was_paused
    }
}

/// A stream whose reads follow a [`Reading`].
pub struct Intake<'a, S> {
    stream: S,
    /// Read already, while it was not known which protocol the client speaks.
    unread: Bytes,
    reading: &'a Mutex<Reading>,
}

impl<'a, S> Intake<'a, S> {
    pub fn new(stream: S, unread: Bytes, reading: &'a Mutex<Reading>) -> Self {
        Self { stream, unread, reading }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Intake<'_, S> {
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
        let mut reading = self.reading.lock();
        if *reading == Reading::Paused {
            return Poll::Pending;
        }
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        *reading = if read.is_ready() { Reading::Paused } else { Reading::Exhausted };
        read
    }
}
