//! The bodies of requests and of answers.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::stream::{BoxStream, Stream, StreamExt};
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame, Incoming, SizeHint};
use serde::Serialize;
use tidemark_api::Code;
use tokio::time::{Instant, timeout_at};

use super::timeout_stream::RequestGuard;
use super::{Budget, Permit, Problem, Response};

/// Request bodies this small are bounded by the number of requests alone, so that a few clients
/// with large ones cannot block all other clients.
const SMALL_BODY_SIZE: usize = 16 << 10;

/// The chunks of an answer this small are copied together, so that it is sent at once.
const MAX_JOINED_SIZE: usize = 256 << 10;

/// The body of an answer.
pub struct Body {
    content: Content,
    /// Dropped with the body, which is how the connection learns that the answer is complete.
    pub(super) request_guard: Option<RequestGuard>,
}

enum Content {
    Whole(Option<Bytes>),
    /// A whole body too, in pieces: `size` more bytes from `chunks`, and then `last`.
    Chunks {
        chunks: Box<dyn Iterator<Item = Bytes> + Send>,
        size: usize,
        last: Option<Bytes>,
    },
    Stream(BoxStream<'static, Bytes>),
    /// A whole body that is not in memory, of which `size` bytes are still to come.
    SizedStream {
        chunks: BoxStream<'static, Bytes>,
        size: usize,
    },
}

/// A 200 answer.
pub fn respond(content_type: &'static str, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// A 200 answer in JSON, ending in a newline for terminals.
pub fn json(value: &impl Serialize) -> Response {
    let mut text = Vec::with_capacity(1024);
    serde_json::to_writer(&mut text, value).expect("answers are made of JSON's own types");
    text.push(b'\n');
    respond("application/json", text)
}

impl Body {
    /// A body that asks `chunks` for more only when the client has taken what came before.
    pub fn stream(chunks: impl Stream<Item = Bytes> + Send + 'static) -> Self {
        Self { content: Content::Stream(chunks.boxed()), request_guard: None }
    }

    /// As [`Self::stream`], for `size` bytes. If `chunks` end sooner, the client sees a broken answer.
    pub(super) fn sized_stream(
        chunks: impl Stream<Item = Bytes> + Send + 'static,
        size: usize,
    ) -> Self {
        Self { content: Content::SizedStream { chunks: chunks.boxed(), size }, request_guard: None }
    }

    /// A body of `chunks`, which have exactly `size` bytes, and then `last`. If it is large, each
    /// chunk is taken only when the client has room for it.
    pub fn from_chunks(
        chunks: impl Iterator<Item = Bytes> + Send + 'static,
        size: usize,
        last: Bytes,
    ) -> Self {
        if size + last.len() <= MAX_JOINED_SIZE {
            return Vec::from_iter(chunks.chain([last])).concat().into();
        }
        let chunks = Box::new(chunks.filter(|chunk| !chunk.is_empty()).fuse());
        Self { content: Content::Chunks { chunks, size, last: Some(last) }, request_guard: None }
    }

    /// The length of a body that is not a stream.
    pub fn whole_length(&self) -> usize {
        self.size_hint().lower() as usize
    }

    /// The same, or `None` for a stream.
    pub(super) fn size(&self) -> Option<usize> {
        self.size_hint().exact().map(|size| size as usize)
    }

    /// Keeps `guard` until the last byte of this body has left the process.
    pub fn hold(&mut self, guard: impl Send + 'static) {
        let last = match &mut self.content {
            Content::Whole(last) | Content::Chunks { last, .. } => last.as_mut(),
            Content::Stream(_) | Content::SizedStream { .. } => None,
        };
        if let Some(bytes) = last {
            *bytes = with_guard(bytes.clone(), guard);
        }
    }
}

/// The same bytes. `guard` is dropped with the last of them.
pub fn with_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Guarded<G> {
        bytes: Bytes,
        _guard: G,
    }

    impl<G> AsRef<[u8]> for Guarded<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    Bytes::from_owner(Guarded { bytes, _guard: guard })
}

impl<T: Into<Bytes>> From<T> for Body {
    fn from(bytes: T) -> Self {
        Self { content: Content::Whole(Some(bytes.into())), request_guard: None }
    }
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let next = match &mut self.content {
            Content::Whole(bytes) => Poll::Ready(bytes.take()),
            Content::Chunks { chunks, size, last } => {
                Poll::Ready(chunks.next().inspect(|it| *size -= it.len()).or_else(|| last.take()))
            }
            Content::Stream(chunks) => chunks.poll_next_unpin(context),
            Content::SizedStream { chunks, size } => {
                chunks.poll_next_unpin(context).map(|next| next.inspect(|it| *size -= it.len()))
            }
        };
        next.map(|chunk| chunk.map(|chunk| Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        match &self.content {
            Content::Whole(last) | Content::Chunks { last, .. } => last.is_none(),
            Content::Stream(_) => false,
            Content::SizedStream { size, .. } => *size == 0,
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.content {
            Content::Whole(bytes) => {
                SizeHint::with_exact(bytes.as_ref().map_or(0, |bytes| bytes.len() as u64))
            }
            Content::Chunks { size, last, .. } => {
                SizeHint::with_exact((size + last.as_ref().map_or(0, Bytes::len)) as u64)
            }
            Content::Stream(_) => SizeHint::default(),
            Content::SizedStream { size, .. } => SizeHint::with_exact(*size as u64),
        }
    }
}

/// The body of a request, which may still be on its way.
pub enum RequestBody {
    /// Over HTTP/1.1.
    Http1(Incoming),
    /// Over HTTP/2.
    Http2 {
        /// The data that is still to come.
        stream: h2::RecvStream,
        /// The length that the request declared, or 0.
        content_length: u64,
    },
    /// What arrives is discarded.
    Ignored,
}

impl RequestBody {
    /// Whether nothing of the body is left to read.
    pub fn is_end_stream(&self) -> bool {
        match self {
            Self::Http1(body) => body.is_end_stream(),
            Self::Http2 { stream, .. } => stream.is_end_stream(),
            Self::Ignored => true,
        }
    }

    /// The body's `Content-Length`, or else 0.
    fn content_length(&self) -> u64 {
        match self {
            Self::Http1(body) => body.size_hint().lower(),
            Self::Http2 { content_length, .. } => *content_length,
            Self::Ignored => 0,
        }
    }

    async fn next_chunk(&mut self) -> Option<Result<Bytes, Problem>> {
        let chunk = match self {
            Self::Http1(body) => {
                body.frame().await?.ok().map(|it| it.into_data().unwrap_or_default())
            }
            Self::Http2 { stream, .. } => {
                let chunk = stream.data().await?.ok();
                chunk.filter(|chunk| stream.flow_control().release_capacity(chunk.len()).is_ok())
            }
            Self::Ignored => return None,
        };
        Some(chunk.ok_or_else(|| Problem::invalid("the body is incomplete; send it again")))
    }
}

/// Reads a request's body of up to `limit` bytes. Returns it with its part of `budget`.
///
/// Only bytes that have arrived count, or a head alone could take the budget. A body that finds no
/// room gives its part back at once, so of many large ones, those that fit together get through.
pub async fn read_body(
    body: &mut RequestBody,
    limit: usize,
    deadline: Instant,
    budget: &Budget,
) -> Result<(Vec<u8>, Permit), Problem> {
    let counted = |length: usize| {
        if length > limit {
            let detail = format!("the body may have {} MiB; split the request", limit >> 20);
            return Err(Problem::new(Code::TooLarge, detail));
        }
        Ok(length.saturating_sub(SMALL_BODY_SIZE))
    };
    let no_room = || Problem::too_many("bytes are in flight");
    let too_slow = |_| {
        let detail = "the body did not arrive in time; send it faster, or raise `timeout_ms`";
        Problem::new(Code::Timeout, detail)
    };
    let content_length = usize::try_from(body.content_length()).unwrap_or(usize::MAX);
    if !budget.has_room_for(counted(content_length)?) {
        return Err(no_room());
    }
    let (mut bytes, mut permit) = (Vec::new(), budget.empty());
    while !body.is_end_stream()
        && let Some(chunk) = timeout_at(deadline, body.next_chunk()).await.map_err(too_slow)?
    {
        let chunk = chunk?;
        let more = counted(bytes.len() + chunk.len())? - counted(bytes.len())?;
        if more > 0 && !permit.grow(more) {
            return Err(no_room());
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok((bytes, permit))
}
