//! Backpressure on `h2`'s reads: it gets a few frames, and must then be allowed the next few.
//!
//! Otherwise `h2` decodes all that a client sends before it hands over the first request.
//! Compressed headers can take a hundred times their size, so its memory would be unbounded. For
//! the same reason it gets a head only once all of that head's frames have arrived.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

/// The most frames that `h2` gets at once. It never gets more than one head.
const FRAMES_PER_READ: usize = 32;
const PREFACE_SIZE: usize = 24;
const FRAME_HEADER_SIZE: usize = 9;
/// The protocol's default, which the server does not raise.
const MAX_FRAME_SIZE: usize = 16 << 10;
/// More than `h2` accepts for one head.
const MAX_FRAMES_PER_HEAD: usize = 8;
/// The most headers that are decoded for a client that has shown no valid token.
const MAX_PROVISIONAL_HEADERS: usize = 256;
/// No call uses trailers, but `h2` keeps them, decoded, for as long as their stream is open.
const MAX_TRAILERS_SIZE: usize = 128;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 32;
const CANCEL: u8 = 8;

/// Whether `h2` may read, and what it found when it last tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadGate {
    Allowed,
    /// `h2` has had its frames. Its next read is pending, and nothing will wake it.
    Paused,
    /// `h2` has decoded all whole frames, and the stream had no more. It may try again.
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

/// What has passed the gate since these counts were last taken.
#[derive(Default)]
pub struct Passed {
    pub heads: usize,
    /// Roughly the CPU that decoding takes, in small frames. Large frames of a body are free.
    pub cost: usize,
    /// Whether the client has yet to acknowledge SETTINGS of which `h2` knows nothing.
    pub awaits_ack: bool,
}

/// A stream whose reads follow a [`ReadGate`].
pub struct GatedReader<'a, S> {
    stream: S,
    /// Read from the stream, and not yet by `h2`.
    unread: BytesMut,
    /// How many bytes of `unread` have passed the gate.
    released: usize,
    last_stream_id: u32,
    gate: &'a Mutex<ReadGate>,
    passed: &'a Mutex<Passed>,
    is_confirmed: &'a (dyn Fn() -> bool + Sync),
}

/// A whole frame, or all the frames of one head.
struct Unit {
    kind: u8,
    stream_id: u32,
    size: usize,
}

impl<'a, S> GatedReader<'a, S> {
    /// `unread` was read while it was not known which protocol the client uses. It has the preface.
    pub fn new(
        stream: S,
        unread: Bytes,
        gate: &'a Mutex<ReadGate>,
        passed: &'a Mutex<Passed>,
        is_confirmed: &'a (dyn Fn() -> bool + Sync),
    ) -> Self {
        let (released, unread) = (PREFACE_SIZE.min(unread.len()), BytesMut::from(&*unread));
        Self { stream, unread, released, last_stream_id: 0, gate, passed, is_confirmed }
    }

    /// Releases the frames that have arrived, up to the second head.
    fn release(&mut self) -> io::Result<()> {
        let (mut passed, mut has_head) = (self.passed.lock(), false);
        for _ in 0..FRAMES_PER_READ {
            let Some(unit) = first_unit(&self.unread[self.released..])? else { break };
            if passed.awaits_ack
                && self.unread[self.released..].starts_with(&[0, 0, 0, SETTINGS, ACK])
            {
                passed.awaits_ack = false;
                self.unread.copy_within(self.released + unit.size.., self.released);
                self.unread.truncate(self.unread.len() - unit.size);
                continue;
            }
            if unit.kind == HEADERS && std::mem::replace(&mut has_head, true) {
                break;
            }
            if unit.kind == HEADERS
                && !(self.is_confirmed)()
                && count_headers(&self.unread[self.released..][..unit.size])
                    > MAX_PROVISIONAL_HEADERS
            {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "too many headers"));
            }
            self.released += unit.size;
            passed.cost += usize::from(unit.kind != DATA || unit.size < 1024);
            if unit.kind == HEADERS {
                passed.heads += 1;
                passed.cost += unit.size / 16;
                if unit.stream_id <= self.last_stream_id && unit.size > MAX_TRAILERS_SIZE {
                    self.cancel(unit.stream_id);
                }
                self.last_stream_id = self.last_stream_id.max(unit.stream_id);
            }
        }
        Ok(())
    }

    /// Makes the next frame a reset of this stream. Closing the connection instead would also fail
    /// the other requests of a proxy.
    fn cancel(&mut self, stream_id: u32) {
        let rest = self.unread.split_off(self.released);
        let reset = [&[0, 0, 4, RST_STREAM, 0][..], &stream_id.to_be_bytes(), &[0, 0, 0, CANCEL]];
        reset.into_iter().chain([&*rest]).for_each(|part| self.unread.extend_from_slice(part));
    }
}

/// The unit that `bytes` start with, if all of it is there. `h2` checks the rest of the protocol.
fn first_unit(bytes: &[u8]) -> io::Result<Option<Unit>> {
    let mut unit: Option<Unit> = None;
    for _ in 0..MAX_FRAMES_PER_HEAD {
        let mut frame = &bytes[unit.as_ref().map_or(0, |unit| unit.size)..];
        if frame.len() < FRAME_HEADER_SIZE {
            return Ok(None);
        }
        let (length, kind, flags) = (frame.get_uint(3) as usize, frame.get_u8(), frame.get_u8());
        let stream_id = frame.get_u32() & (u32::MAX >> 1);
        // A client may not push, and `h2` would decode those headers before it said so.
        if length > MAX_FRAME_SIZE || kind == PUSH_PROMISE {
            break;
        } else if frame.len() < length {
            return Ok(None);
        }
        unit.get_or_insert(Unit { kind, stream_id, size: 0 }).size += FRAME_HEADER_SIZE + length;
        if !matches!(kind, HEADERS | CONTINUATION) || flags & END_HEADERS != 0 {
            return Ok(unit);
        }
    }
    Err(io::Error::new(io::ErrorKind::InvalidData, "the client's frames break the protocol"))
}

/// How many headers the whole `frames` of one head hold, at a small part of the cost of decoding.
fn count_headers(mut frames: &[u8]) -> usize {
    let mut block = Vec::new();
    while !frames.is_empty() {
        let (length, kind, flags) = (frames.get_uint(3) as usize, frames.get_u8(), frames.get_u8());
        let (payload, rest) = frames[4..].split_at(length);
        let has = |flag| usize::from(kind == HEADERS && flags & flag != 0);
        let padding = has(PADDED) * usize::from(payload.first().copied().unwrap_or(0));
        let fragment = has(PADDED) + 5 * has(PRIORITY)..length.saturating_sub(padding);
        block.extend_from_slice(payload.get(fragment).unwrap_or_default());
        frames = rest;
    }
    let mut block = &*block;
    std::iter::from_fn(|| skip_header(&mut block)).count()
}

/// Skips one of HPACK's representations (RFC 7541, section 6), unless it is incomplete.
fn skip_header(block: &mut &[u8]) -> Option<()> {
    let strings = match *block.first()? {
        0x80.. => take_integer(block, 0x7f).map(|_| 0)?,
        0x40..0x80 => 1 + usize::from(take_integer(block, 0x3f)? == 0),
        0x20..0x40 => take_integer(block, 0x1f).map(|_| 0)?,
        _ => 1 + usize::from(take_integer(block, 0x0f)? == 0),
    };
    for _ in 0..strings {
        let length = take_integer(block, 0x7f)?;
        *block = block.get(length..)?;
    }
    Some(())
}

/// Reads an integer whose first byte has these bits for it (RFC 7541, section 5.1).
fn take_integer(block: &mut &[u8], mask: u8) -> Option<usize> {
    let mut value = usize::from(block.try_get_u8().ok()? & mask);
    if value < usize::from(mask) {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = block.try_get_u8().ok()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

impl<S: AsyncRead + Unpin> AsyncRead for GatedReader<'_, S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.released == 0 {
            let mut gate = this.gate.lock();
            if *gate == ReadGate::Paused {
                return Poll::Pending;
            }
            this.release()?;
            if this.released > 0 {
                *gate = ReadGate::Paused;
                break;
            }
            let mut room = [MaybeUninit::uninit(); MAX_FRAME_SIZE];
            let mut room = ReadBuf::uninit(&mut room);
            let read = Pin::new(&mut this.stream).poll_read(context, &mut room);
            *gate = if read.is_ready() { ReadGate::Allowed } else { ReadGate::Exhausted };
            if room.filled().is_empty() {
                return read;
            }
            this.unread.extend_from_slice(room.filled());
        }
        let length = this.released.min(buffer.remaining());
        buffer.put_slice(&this.unread[..length]);
        this.unread.advance(length);
        this.released -= length;
        if this.unread.is_empty() {
            // An idle connection keeps no buffer.
            this.unread = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    fn frame(kind: u8, flags: u8, stream_id: u8, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream_id], payload].concat()
    }

    #[test]
    fn headers_are_counted_across_frames_and_without_padding() {
        // An indexed header, one with a literal name, and one with a value of 128 bytes.
        let block = [&b"\x82\x40\x01a\x01b\x04\x7f\x01"[..], &[0x82; 128]].concat();
        let first = [&[2, 0, 0, 0, 0, 0], &block[..4], &[0x82; 2]].concat();
        let head = [
            frame(HEADERS, PADDED | PRIORITY, 1, &first),
            frame(CONTINUATION, END_HEADERS, 1, &block[4..]),
        ];
        assert_eq!(count_headers(&head.concat()), 3);
        assert_eq!(count_headers(&frame(HEADERS, PADDED | PRIORITY, 1, &[200])), 0);
    }

    #[tokio::test]
    async fn heads_pass_whole_and_one_at_a_time_and_long_trailers_cancel_their_stream() {
        let (gate, passed) = (Mutex::new(ReadGate::Allowed), Mutex::default());
        let (mut client, server) = duplex(1 << 16);
        let mut reader = GatedReader::new(server, Bytes::new(), &gate, &passed, &|| true);
        let mut read = || {
            let mut bytes = Vec::with_capacity(1 << 16);
            gate.lock().resume();
            while reader.read_buf(&mut bytes).now_or_never().is_some() {}
            bytes
        };
        let (start, end) = (frame(HEADERS, 0, 1, b"a"), frame(CONTINUATION, END_HEADERS, 1, b"b"));
        client.write_all(&start).await.unwrap();
        assert_eq!(read(), b"");

        let (body, trailers) = (frame(DATA, 0, 1, b"c"), frame(HEADERS, END_HEADERS, 1, &[0; 200]));
        client.write_all(&[&*end, &body, &trailers].concat()).await.unwrap();
        assert_eq!(read(), [start, end, body].concat());
        assert_eq!(read(), [trailers, frame(RST_STREAM, 0, 1, &[0, 0, 0, CANCEL])].concat());
        assert_eq!((read(), *gate.lock()), (Vec::new(), ReadGate::Exhausted));
    }
}
