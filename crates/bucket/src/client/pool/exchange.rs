//! One request and its answer on a leased connection.
//!
//! HTTP/1.1 can cancel a request only by closing its connection. So a request that its caller has
//! dropped, such as the loser of a hedge, goes on in the background and the connection is kept.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, stream};
use http::header::CONNECTION;
use http::response::Parts;
use http::{Method, Response, StatusCode};
use hyper::body::{Body, Frame, Incoming};
use metrics::Counter;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::answer::{self, Checked, Verdict};
use super::class::PoolClass;
use super::estimates::{MIN_WINDOW_WAIT, TICK_INTERVAL};
use super::host::{HostPool, Lease};
use crate::client::attempts;
use crate::client::class::RequestClass;
use crate::client::counters::Labelled;
use crate::client::hedge::REQUEST_TIMEOUT;
use crate::note_upload_progress;

/// A larger transfer is not finished in the background, since a new connection is cheaper.
const MAX_BACKGROUND_BYTES: u64 = 1 << 20;
/// An abandoned request loses its connection after this time plus `BACKGROUND_ROUND_TRIPS`, unless
/// other answers are late too.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(1);
const BACKGROUND_ROUND_TRIPS: u32 = 6;

/// Sends `request`, and returns when enough of its answer has arrived for a verdict.
pub async fn send(
    pool: &Arc<HostPool>,
    class: PoolClass,
    request: &HttpRequest,
) -> Result<(HttpResponse, Verdict), HttpError> {
    let is_get = request.method() == Method::GET;
    let mut may_resend = true;
    // From here on, a request that reports nothing has stalled.
    note_upload_progress();
    loop {
        attempts::note_queued();
        let lease = pool.lease(class, request).await?;
        attempts::note_connected();
        let mut call = Call(Some(Exchange::start(lease, request)));
        let exchange = call.0.as_mut().expect("it was just set");
        match poll_fn(|context| exchange.poll_head(context)).await {
            Ok(mut head) => {
                let latency = exchange.sent.elapsed();
                let chunks = stream::poll_fn(|context| {
                    let data = |frame: Frame<Bytes>| frame.into_data().unwrap_or_default();
                    exchange.poll_body(context).map_ok(data).map_err(interrupted)
                });
                let Checked { verdict, body } = answer::check(request, &mut head, chunks).await?;
                exchange.judged(verdict, latency);
                if class == PoolClass::Tide {
                    let found = is_get && head.status == StatusCode::OK;
                    let size = exchange.remaining_bytes();
                    let size = size.filter(|_| found && verdict == Verdict::Served);
                    pool.state.lock().warm_up.answered(request, size, Instant::now());
                }
                let unread = || HttpResponseBody::new(AnswerBody(Mutex::new(call)));
                return Ok((
                    Response::from_parts(head, body.map_or_else(unread, Into::into)),
                    verdict,
                ));
            }
            // The store may have closed the connection while the request was on its way.
            Err(_) if exchange.was_established && std::mem::take(&mut may_resend) => {
                count_extra_request(pool, request.method(), |it| &it.resends);
            }
            Err(error) => return Err(interrupted(error)),
        }
    }
}

fn interrupted(error: hyper::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, error)
}

/// Sends `request` only for its effect on the connection. Returns whether it had that effect.
pub async fn warm_up(lease: Lease, request: HttpRequest) -> bool {
    count_extra_request(&lease.pool, request.method(), |it| &it.warm_ups);
    let window = lease.conn_state.window;
    let mut exchange = Exchange::start(lease, &request);
    exchange.is_warm_up = true;
    exchange.discard_answer().await;
    let counters = exchange.lease.pool.counters.get();
    counters.kinds[RequestClass::OtherRead.kind()].bytes.increment(exchange.received);
    exchange.lease.conn_state.window > window
}

/// Counts a request that the layers above do not know about.
fn count_extra_request(pool: &HostPool, method: &Method, reason: fn(&Labelled) -> &Counter) {
    let class = if method.is_safe() { RequestClass::OtherRead } else { RequestClass::OtherWrite };
    let counters = pool.counters.get();
    counters.kinds[class.kind()].requests.increment(1);
    reason(&counters).increment(1);
}

enum Stage {
    Head(BoxFuture<'static, hyper::Result<Response<Incoming>>>),
    Body { body: Incoming, since: Instant },
    Ended,
}

struct Exchange {
    // Dropped before the lease, which then finds the connection closed unless the answer had ended.
    stage: Stage,
    lease: Lease,
    sent: Instant,
    background_deadline: Instant,
    was_established: bool,
    is_read: bool,
    is_warm_up: bool,
    request_bytes: u64,
    received: u64,
}

impl Exchange {
    fn start(mut lease: Lease, request: &HttpRequest) -> Self {
        let (sent, request_bytes) = (Instant::now(), request.body().content_length() as u64);
        let (was_established, round_trip) = {
            let store = &mut lease.pool.state.lock().store;
            if request_bytes <= MAX_BACKGROUND_BYTES {
                store.sent();
            }
            (lease.conn_state.is_established(store, sent), store.round_trip())
        };
        lease.conn_state.sent(request_bytes);
        let prepared = lease.pool.dialer.prepare(request);
        Self {
            stage: Stage::Head(lease.connection().sender.send_request(prepared).boxed()),
            lease,
            sent,
            background_deadline: sent + BACKGROUND_TIMEOUT + BACKGROUND_ROUND_TRIPS * round_trip,
            was_established,
            is_read: request.method().is_safe(),
            is_warm_up: false,
            request_bytes,
            received: 0,
        }
    }

    fn poll_head(&mut self, context: &mut Context<'_>) -> Poll<hyper::Result<Parts>> {
        let Stage::Head(response) = &mut self.stage else { unreachable!("the head came before") };
        self.lease.connection().drive(context);
        let response = ready!(response.poll_unpin(context));
        self.stage = Stage::Ended;
        let (head, body) = response?.into_parts();
        let now = Instant::now();
        if !body.is_end_stream() {
            self.stage = Stage::Body { body, since: now };
        }

        let Lease { pool, class, conn_state, .. } = &mut self.lease;
        conn_state.requests = conn_state.requests.saturating_add(1);
        let connection = head.headers.get(CONNECTION);
        let is_last = connection.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"close"));
        if !self.was_established && !self.is_warm_up {
            pool.counters.get().classes[*class as usize].handshake_waits.increment(1);
        }
        let mut state = pool.state.lock();
        state.groups[*class as usize].budget.answered(is_last);
        state.store.answered(head.status, conn_state.requests, is_last);
        if self.is_read {
            state.store.read_answered(now - self.sent, self.was_established);
        }
        Poll::Ready(Ok(head))
    }

    /// Learns from the `verdict` on an answer whose headers took `latency`.
    fn judged(&mut self, verdict: Verdict, latency: Duration) {
        let Lease { pool, class, is_spoilt, .. } = &mut self.lease;
        let mut state = pool.state.lock();
        if self.is_read && verdict == Verdict::Served {
            state.store.read_served(latency);
        }
        let are_all_failing = state.failures[*class as usize].answered(verdict, Instant::now());
        if are_all_failing {
            state.groups[*class as usize].retain_idle(|_, _| false);
        }
        *is_spoilt = are_all_failing || state.failures[*class as usize].spoils_connection(verdict);
    }

    fn poll_body(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Stage::Body { body, since } = &mut self.stage else { return Poll::Ready(None) };
        self.lease.connection().drive(context);
        let frame = ready!(Pin::new(&mut *body).poll_frame(context));
        if let Some(Ok(frame)) = &frame {
            self.received += frame.data_ref().map_or(0, |data| data.len() as u64);
        }
        if matches!(frame, Some(Err(_))) {
            self.stage = Stage::Ended;
        } else if frame.is_none() || body.is_end_stream() {
            let time = since.elapsed();
            self.stage = Stage::Ended;
            self.body_ended(time);
        }
        Poll::Ready(frame)
    }

    fn body_ended(&mut self, time: Duration) {
        let Lease { pool, class, conn_state, .. } = &mut self.lease;
        if self.received > conn_state.window && time >= MIN_WINDOW_WAIT && !self.is_warm_up {
            pool.counters.get().classes[*class as usize].window_waits.increment(1);
        }
        conn_state.received(self.received);
    }

    /// The bytes that are still to be transferred, if that is known.
    fn remaining_bytes(&self) -> Option<u64> {
        match &self.stage {
            Stage::Head(_) => Some(self.request_bytes),
            Stage::Body { body, .. } => body.size_hint().exact(),
            Stage::Ended => Some(0),
        }
    }

    fn is_worth_finishing(&self) -> bool {
        !matches!(self.stage, Stage::Ended)
            && !self.lease.is_spoilt
            && self.received + self.remaining_bytes().unwrap_or(0) <= MAX_BACKGROUND_BYTES
    }

    async fn discard_answer(&mut self) {
        self.discard_until(self.background_deadline).await;
        // While all answers are late, the connection is not at fault, and few can be replaced.
        while self.is_worth_finishing()
            && self.sent.elapsed() < REQUEST_TIMEOUT
            && self.lease.pool.state.lock().store.are_answers_late()
        {
            self.discard_until(Instant::now() + TICK_INTERVAL).await;
        }
    }

    async fn discard_until(&mut self, deadline: Instant) {
        let discard = poll_fn(|context| {
            while self.is_worth_finishing() {
                match self.stage {
                    Stage::Head(_) => drop(ready!(self.poll_head(context))),
                    _ => drop(ready!(self.poll_body(context))),
                }
            }
            Poll::Ready(())
        });
        timeout_at(deadline, discard).await.ok();
    }
}

/// An exchange that has a caller. If the caller drops it, it goes on in the background.
struct Call(Option<Exchange>);

impl Drop for Call {
    fn drop(&mut self) {
        if let Some(mut exchange) = self.0.take().filter(Exchange::is_worth_finishing) {
            exchange.lease.pool.clone().spawn(async move { exchange.discard_answer().await });
        }
    }
}

/// The mutex is never locked. It is there because `object_store` wants a body that is `Sync`.
struct AnswerBody(Mutex<Call>);

impl Body for AnswerBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let call = &mut self.get_mut().0.get_mut().0;
        let Some(exchange) = call else { return Poll::Ready(None) };
        let frame = ready!(exchange.poll_body(context));
        if matches!(exchange.stage, Stage::Ended) {
            *call = None;
        }
        Poll::Ready(frame.map(|frame| frame.map_err(interrupted)))
    }
}
