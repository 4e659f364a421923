//! A request's body, given to the connection in pieces so that its progress can be seen.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use object_store::client::{HttpError, HttpRequestBody};

use crate::note_upload_progress;

/// The connection asks for the next piece when it has written the last.
const PIECE: usize = 64 << 10;

pub struct RequestBody {
    /// What remains of the frame that was last taken from `rest`.
    frame: Bytes,
    rest: HttpRequestBody,
}

impl RequestBody {
    pub fn new(body: HttpRequestBody) -> Self {
        Self { frame: Bytes::new(), rest: body }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        note_upload_progress();
        if self.frame.is_empty() {
            match ready!(Pin::new(&mut self.rest).poll_frame(context)) {
                Some(Ok(frame)) => self.frame = frame.into_data().unwrap_or_default(),
                other => return Poll::Ready(other),
            }
        }
        let length = self.frame.len().min(PIECE);
        Poll::Ready(Some(Ok(Frame::data(self.frame.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.frame.is_empty() && self.rest.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.frame.len() as u64 + self.rest.size_hint().lower())
    }
}
