//! Sending the requests for a user's file through the pool, with a timeout for each.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use http::HeaderValue;
use http::header::ACCEPT_ENCODING;
use hyper::body::{Body, Frame};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use tokio::time::{Instant, Sleep, sleep_until, timeout_at};

use super::Client;
use super::answer::ForUserFile;

/// The timeout for one part of a file.
const PART_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(super) struct UserFileClient {
    pub client: Client,
    /// Google unpacks an object that is stored with gzip, and then ignores ranges, unless a request
    /// accepts gzip. Elsewhere that header could make a gateway compress a part.
    pub accepts_gzip: bool,
}

#[async_trait]
impl HttpService for UserFileClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        request.extensions_mut().insert(ForUserFile);
        if self.accepts_gzip && request.method().is_safe() {
            request.headers_mut().insert(ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        }
        let deadline = Instant::now() + PART_TIMEOUT;
        let sent = timeout_at(deadline, self.client.send(request)).await;
        let (answer, verdict) = sent.map_err(|_| timed_out())??;
        verdict.allow_for_user_file(&answer)?;
        Ok(answer.map(|body| {
            HttpResponseBody::new(TimedBody { body, timer: Box::pin(sleep_until(deadline)) })
        }))
    }
}

fn timed_out() -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Timeout, format!("no answer in {PART_TIMEOUT:?}").into())
}

struct TimedBody {
    body: HttpResponseBody,
    timer: Pin<Box<Sleep>>,
}

impl Body for TimedBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        match Pin::new(&mut self.body).poll_frame(context) {
            Poll::Pending => self.timer.as_mut().poll(context).map(|()| Some(Err(timed_out()))),
            ready => ready,
        }
    }
}
