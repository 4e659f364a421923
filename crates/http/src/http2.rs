//! An HTTP/2 connection, which multiplexes many requests at once.
//!
//! `h2` implements the protocol. One task polls it and all the connection's requests, so that a
//! write can ask at the last moment whether its client has cancelled it: see
//! [`Http2Connection::is_cancelled`].

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use h2::server::{Builder, SendResponse};
use h2::{Reason, RecvStream, SendStream};
use http::header::{CONNECTION, CONTENT_LENGTH, DATE, EXPECT, HOST};
use http::{HeaderValue, Method, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use parking_lot::Mutex;
use tidemark_api::Outcome;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::SetOnce;
use tokio::task::coop;
use tokio::time::{Instant, sleep, timeout};

use super::connection::{BUFFER_SIZE, Connection, LINGER_TIMEOUT, Peer, head_too_large, hold_back};
use super::date;
use super::gated_reader::{GatedReader, Passed, ReadGate};
use super::outgoing::{Collector, Outgoing};
use super::pings::Pings;
use super::pushback::StreamLimit;
use super::stream_table::{MAX_RESETS, RESET_LIFETIME, StreamTable};
use super::timeout_stream::{BLOCKED_CHECK_INTERVAL, IDLE_TIMEOUT, is_too_slow};
use super::{Body, Budget, Handler, Permit, Request, RequestBody, Unsent, with_guard};

/// The requests that one connection may have open. A client with more opens another, or waits.
const MAX_STREAMS: u32 = 2048;
/// Every connection may have this many streams. Further ones need a valid token, and a permit from
/// the server's budget.
const RESERVED_STREAMS: usize = 8;
/// The memory that `h2` keeps for a stream, even for some seconds after it has been refused.
const STREAM_MEMORY: usize = 512;
/// The streams that a connection may open, one after another, until it has shown a valid token. Its
/// charge closes it after half of these if it is ever idle, and it is asked to after three quarters.
const MAX_PROVISIONAL_STREAMS: usize = 1024;
/// Frames cost CPU even if they never make a request. Once those since the last request have this
/// [`Passed::cost`], the next read waits for admission.
const MAX_WASTE: usize = 64;
/// As in HTTP/1.1. Each takes far more memory than the one byte in which it can be sent.
const MAX_HEADERS: usize = 100;
/// Bodies are read as they arrive, so these windows only keep a distant client from waiting.
const STREAM_WINDOW: u32 = 1 << 20;
const CONNECTION_WINDOW: u32 = 4 << 20;

/// What the requests of one connection share. The lock is never contended.
struct Http2Connection<'a, S, T> {
    protocol: Mutex<h2::server::Connection<S, Bytes>>,
    pings: Pings,
    limit: Mutex<StreamLimit>,
    /// The streams that are being answered.
    open: AtomicUsize,
    gate: &'a Mutex<ReadGate>,
    passed: &'a Mutex<Passed>,
    /// The requests that were found while looking for a reset.
    postponed: Mutex<VecDeque<Accepted>>,
    /// Whether to close the connection as soon as all its answers have left.
    closes_when_idle: AtomicBool,
    /// Set once the connection has been asked to close because of its table of streams.
    ends_watches: SetOnce<()>,
    connection: &'a Connection,
    handler: &'a T,
}

/// A request that has not been started.
struct Accepted {
    /// `None` if it has too many headers.
    request: Option<Request>,
    reply: SendResponse<Bytes>,
    /// Whether the client had sent all of it when it was accepted.
    is_whole: bool,
}

/// Serves HTTP/2 on a `stream` from which `unread` has been taken already.
pub async fn serve<S: AsyncRead + AsyncWrite + Unpin + Send>(
    stream: S,
    unread: Bytes,
    connection: &Connection,
    handler: &impl Handler,
) -> anyhow::Result<()> {
    let (gate, passed) = (&Mutex::new(ReadGate::Allowed), &Mutex::default());
    let (incoming, outgoing) = tokio::io::split(stream);
    let outgoing = &Mutex::new(Outgoing::new(outgoing));
    let is_confirmed = || connection.is_confirmed();
    let incoming = GatedReader::new(incoming, unread, gate, passed, &is_confirmed);
    let handshake = Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .max_concurrent_reset_streams(MAX_RESETS)
        .reset_stream_duration(RESET_LIFETIME)
        .max_header_list_size(BUFFER_SIZE as u32)
        .max_send_buffer_size(BUFFER_SIZE)
        .initial_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .handshake(tokio::io::join(incoming, Collector(outgoing)));
    let protocol = Mutex::new(handshake.await?);
    let pings = Pings::new(protocol.lock().ping_pong().expect("nothing else has taken it"));
    Http2Connection {
        protocol,
        pings,
        limit: Mutex::new(StreamLimit::new(MAX_STREAMS as usize)),
        open: AtomicUsize::new(0),
        gate,
        passed,
        postponed: Mutex::default(),
        closes_when_idle: AtomicBool::new(false),
        ends_watches: SetOnce::new(),
        connection,
        handler,
    }
    .run(outgoing)
    .await
}

impl<S: AsyncRead + AsyncWrite + Unpin + Send, T: Handler> Http2Connection<'_, S, T> {
    async fn run(&self, outgoing: &Mutex<Outgoing<impl AsyncWrite + Unpin>>) -> anyhow::Result<()> {
        let (reserved_streams, mut requests) =
            (Budget::new(RESERVED_STREAMS), FuturesUnordered::new());
        let (mut idle, mut is_closing) = (pin!(sleep(IDLE_TIMEOUT)), false);
        let admissions = stream::repeat(()).then(|()| self.handler.admit_anonymous());
        let (mut admissions, mut provisional_streams) = (pin!(admissions), 0);
        let room = self.connection.table_room().clone();
        let mut table = StreamTable::new(self.connection.slot.id, room, MAX_STREAMS as usize);
        let mut announced = MAX_STREAMS;
        let mut serve = |context: &mut Context<'_>| -> Poll<Result<(), h2::Error>> {
            loop {
                while let Poll::Ready(Some(closed)) = requests.poll_next_unpin(context) {
                    self.open.store(requests.len(), Relaxed);
                    self.end_stream(&mut table, Option::is_none(&closed));
                    idle.as_mut().reset(Instant::now() + IDLE_TIMEOUT);
                }
                if table.is_evicted(context, requests.len()) {
                    return Poll::Ready(Ok(()));
                }
                if requests.is_empty() && idle.poll_unpin(context).is_ready() {
                    if std::mem::replace(&mut is_closing, true) {
                        return Poll::Ready(Ok(()));
                    }
                    self.protocol.lock().graceful_shutdown();
                    idle.as_mut().reset(Instant::now() + LINGER_TIMEOUT);
                    continue;
                }
                if let Some(limit) = self.poll_new_limit(context, announced) {
                    (announced, outgoing.lock().new_limit) = (limit, Some(limit));
                }
                let earlier = self.postponed.lock().pop_front().map(|it| Poll::Ready(Some(Ok(it))));
                match earlier.unwrap_or_else(|| self.poll_accept(context))? {
                    Poll::Ready(Some(Accepted { request, mut reply, is_whole })) => {
                        let is_write =
                            || request.as_ref().is_some_and(|it| self.handler.is_allowed_write(it));
                        let usage = || self.handler.usage_to_limit(request.as_ref()?);
                        let extra_stream = || self.connection.extra_stream(usage, is_write);
                        match reserved_streams.take(1).or_else(extra_stream) {
                            Some(permit) => {
                                if request.is_some() {
                                    self.passed.lock().cost = 0;
                                }
                                requests.push(self.answer(request, reply, is_whole, permit));
                                self.open.store(requests.len(), Relaxed);
                            }
                            None => {
                                reply.send_reset(Reason::REFUSED_STREAM);
                                self.end_stream(&mut table, true);
                                if self.connection.is_confirmed() && self.handler.is_short_of_cpu()
                                {
                                    // There is no memory in which this refusal could wait.
                                    self.push_back(requests.len());
                                }
                            }
                        }
                    }
                    Poll::Ready(None) => return Poll::Ready(Ok(())),
                    Poll::Pending if *self.gate.lock() == ReadGate::Paused => {
                        self.connection.has_waiting_frames.store(true, Relaxed);
                        if self.connection.is_confirmed() {
                            self.charge(context, &mut table, requests.len());
                        }
                        if !self.connection.is_confirmed() {
                            ready!(self.poll_charge_streams(context, &mut provisional_streams));
                        } else if self.passed.lock().cost > MAX_WASTE || self.connection.owes_turn()
                        {
                            ready!(admissions.poll_next_unpin(context));
                            self.connection.settle_turn();
                            self.passed.lock().cost = 0;
                        }
                        self.gate.lock().resume();
                    }
                    Poll::Pending => {
                        // `h2` stops reading while it cannot write an answer to a PING or SETTINGS.
                        let has_read_all = *self.gate.lock() == ReadGate::Exhausted;
                        self.connection.has_waiting_frames.store(!has_read_all, Relaxed);
                        let is_due = (self.connection.slot.should_close()
                            || self.closes_when_idle.load(Relaxed))
                            && requests.is_empty()
                            && reserved_streams.used() == 0
                            && !self.connection.socket.is_write_blocked();
                        if !is_due || std::mem::replace(&mut is_closing, true) {
                            return Poll::Pending;
                        }
                        // Some clients fail on any frame that follows a GOAWAY, such as the PING of a
                        // graceful shutdown. A request that is on its way may be sent again.
                        self.protocol.lock().abrupt_shutdown(Reason::NO_ERROR);
                    }
                }
                // One busy connection must not keep the thread from the replica's other tasks.
                ready!(coop::poll_proceed(context)).made_progress();
            }
        };
        poll_fn(|context| {
            let served = serve(context);
            match outgoing.lock().poll_send(context) {
                Poll::Ready(Err(error)) if served.is_pending() => Poll::Ready(Err(error.into())),
                _ => served.map_err(Into::into),
            }
        })
        .await
    }

    /// The limit of streams, if the client should be told of it in place of the `announced` one.
    fn poll_new_limit(&self, context: &mut Context<'_>, announced: u32) -> Option<u32> {
        let limit = self.limit.lock().poll(context) as u32;
        let differs = limit.abs_diff(announced) > announced / 32 || limit == MAX_STREAMS;
        let is_due = differs && limit != announced;
        (is_due && !std::mem::replace(&mut self.passed.lock().awaits_ack, true)).then_some(limit)
    }

    /// Records a refusal beside so many `others` that are open. Returns how long it must wait.
    fn push_back(&self, others: usize) -> Duration {
        let Connection { refusals, slot, .. } = self.connection;
        self.limit.lock().on_refusal(refusals, others, slot.connections())
    }

    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<Option<Result<Accepted, h2::Error>>> {
        self.protocol.lock().poll_accept(context).map_ok(|(request, reply)| {
            let is_legal = request.headers().len() <= MAX_HEADERS;
            let is_whole = request.body().is_end_stream();
            Accepted { request: is_legal.then(|| with_host_header(request)), reply, is_whole }
        })
    }

    fn end_stream(&self, table: &mut StreamTable, is_reset: bool) {
        self.connection.end_request();
        if self.connection.is_confirmed() {
            table.end_stream(is_reset);
        }
    }

    /// Charges for `table`, and asks the connection to close if there is little room left.
    fn charge(&self, context: &Context<'_>, table: &mut StreamTable, open: usize) {
        table.move_to(self.connection.table_room());
        if table.charge(open, !self.connection.socket.is_write_blocked()) {
            // From now on, `run` must also wait for an eviction.
            context.waker().wake_by_ref();
            self.protocol.lock().graceful_shutdown();
            // A watch would keep the connection, and so its table, for ever.
            let _ = self.ends_watches.set(());
        }
    }

    /// Charges a provisional connection for the streams that it has just opened, and adds them to
    /// `total`. If there are any, or it wastes frames, that ends its step.
    fn poll_charge_streams(&self, context: &Context<'_>, total: &mut usize) -> Poll<()> {
        let heads = std::mem::take(&mut self.passed.lock().heads);
        if self.passed.lock().cost > MAX_WASTE {
            self.passed.lock().cost = 0;
            self.connection.defer();
        } else if heads == 0 {
            return Poll::Ready(());
        }
        *total += heads;
        self.connection.slot.charge(heads * STREAM_MEMORY);
        if *total >= MAX_PROVISIONAL_STREAMS {
            self.protocol.lock().abrupt_shutdown(Reason::ENHANCE_YOUR_CALM);
        } else if *total >= MAX_PROVISIONAL_STREAMS / 4 * 3 {
            self.protocol.lock().graceful_shutdown();
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Answers one request. Returning early resets its stream, and no other. Returns `None` if the
    /// server may have reset it.
    async fn answer(
        &self,
        request: Option<Request>,
        reply: SendResponse<Bytes>,
        is_whole: bool,
        permit: Permit,
    ) -> Option<()> {
        let is_post = request.as_ref().is_some_and(|it| it.method() == Method::POST);
        let wants_body = request.as_ref().is_none_or(|it| it.method() != Method::HEAD);
        let reply = Mutex::new(reply);
        let is_cancelled = || self.is_cancelled(&reply);
        let peer = Peer {
            connection: self.connection,
            is_cancelled: &is_cancelled,
            pings: Some(&self.pings),
        };
        let expect = request.as_ref().and_then(|it| it.headers().get(EXPECT));
        let waits = expect.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"100-continue"));
        // This is polled second, so a request that is refused at once need not send its body.
        let reset = async {
            if waits && is_post && !is_whole {
                let mut proceed = http::Response::new(());
                *proceed.status_mut() = StatusCode::CONTINUE;
                reply.lock().send_informational(proceed).ok();
            }
            poll_fn(|context| reply.lock().poll_reset(context)).await
        };
        let response = match request {
            Some(request) => tokio::select! {
                biased;
                response = self.handler.answer(request, &peer) => response,
                _ = reset => return Some(()),
            },
            None => {
                self.connection.defer();
                head_too_large().with_outcome(Outcome::Refused).into_response()
            }
        };
        self.connection.charge_answer(&response);
        if self.connection.is_costly_refusal(&response, self.handler) {
            hold_back(self.push_back(self.open.load(Relaxed) - 1)).await;
        } else {
            self.limit.lock().on_answer();
        }

        let (mut head, body) = response.into_parts();
        // `h2` resets a stream whose answer ends before its request does.
        let has_whole_request = is_whole || is_post && head.status.is_success();
        match head.headers.remove(CONNECTION) {
            // Some clients drop the answers that follow a GOAWAY, and these may tell of saved writes.
            Some(_) if self.handler.is_closing() => self.closes_when_idle.store(true, Relaxed),
            Some(_) => self.protocol.lock().graceful_shutdown(),
            None => {}
        }
        if let Some(length) = body.size_hint().exact() {
            head.headers.insert(CONTENT_LENGTH, length.into());
        }
        head.headers.extend(date::now().map(|now| (DATE, now)));
        let head = http::Response::from_parts(head, ());
        let stream = reply.lock().send_response(head, !wants_body).ok()?;
        if wants_body {
            self.send_body(stream, body, permit).await?;
        }
        has_whole_request.then_some(())
    }

    /// Whether the client has reset this stream, as of this instant.
    ///
    /// The reset may be in the socket still, behind other requests. So all that has arrived is read
    /// first. If that cannot be done, the request counts as cancelled, which is always safe.
    fn is_cancelled(&self, reply: &Mutex<SendResponse<Bytes>>) -> bool {
        // `run` and `answer` poll both again before the task sleeps, with the real waker.
        let context = &mut Context::from_waker(Waker::noop());
        let read_all = poll_fn(|context| {
            *self.gate.lock() = ReadGate::Allowed;
            loop {
                match self.poll_accept(context) {
                    Poll::Ready(Some(Ok(accepted))) => self.postpone(accepted, context),
                    Poll::Ready(_) => return Poll::Ready(false),
                    Poll::Pending if self.gate.lock().resume() => {}
                    Poll::Pending => return Poll::Ready(*self.gate.lock() == ReadGate::Exhausted),
                }
            }
        });
        let read_all = || coop::unconstrained(read_all).now_or_never() == Some(true);
        !self.connection.socket.with_arrived_bytes(read_all)
            || reply.lock().poll_reset(context).is_ready()
    }

    /// Keeps a request for `run`. `h2` limits only the streams that have not been reset.
    fn postpone(&self, accepted: Accepted, context: &mut Context<'_>) {
        let mut postponed = self.postponed.lock();
        if postponed.len() >= 2 * MAX_STREAMS as usize {
            postponed.retain_mut(|it| it.reply.poll_reset(context).is_pending());
        }
        postponed.push_back(accepted);
    }

    /// Asks `body` for more only when the client has room for what came before.
    async fn send_body(
        &self,
        mut stream: SendStream<Bytes>,
        mut body: Body,
        permit: Permit,
    ) -> Option<()> {
        let (whole_size, began) = (body.size(), Instant::now());
        loop {
            let frame = tokio::select! {
                biased;
                frame = body.frame() => frame,
                _ = self.ends_watches.wait(), if whole_size.is_none() => None,
                _ = poll_fn(|context| stream.poll_reset(context)) => return None,
            };
            let chunk = frame.and_then(|frame| frame.ok()?.into_data().ok());
            let size = whole_size.or_else(|| Unsent::size_of_chunk(chunk.as_ref()?.len()));
            // A watch whose chunk finds no room ends before it, and its client resumes from there.
            let chunk = chunk.and_then(|chunk| match whole_size {
                Some(_) => Some(chunk),
                None => {
                    let permits =
                        self.connection.add_unsent_chunk(self.handler.unsent(), chunk.len())?;
                    Some(with_guard(chunk, permits))
                }
            });
            let is_last = chunk.is_none() || body.is_end_stream();
            let since = if whole_size.is_some() { began } else { Instant::now() };
            let rest = self
                .send_until_it_fits(&mut stream, chunk.unwrap_or_default(), size, since)
                .await?;
            if is_last {
                // The stream takes memory until its last byte has left.
                return stream.send_data(with_guard(rest, permit), true).ok();
            }
            stream.send_data(rest, false).ok()?;
        }
    }

    /// Sends the start of `chunk`, until the client's window has room for the rest, which it
    /// returns. `size` is as for [`Handler::time_to_read`], and that time counts from `since`.
    async fn send_until_it_fits(
        &self,
        stream: &mut SendStream<Bytes>,
        mut chunk: Bytes,
        size: Option<usize>,
        since: Instant,
    ) -> Option<Bytes> {
        let mut last_progress = Instant::now();
        loop {
            stream.reserve_capacity(chunk.len());
            let room = stream.capacity();
            if room >= chunk.len() {
                return Some(chunk);
            } else if room > 0 {
                stream.send_data(chunk.split_to(room), false).ok()?;
                last_progress = Instant::now();
            }
            let more = poll_fn(|context| stream.poll_capacity(context));
            let is_open = |more: Option<Result<_, _>>| more.is_some_and(|it| it.is_ok());
            if !timeout(BLOCKED_CHECK_INTERVAL, more).await.map_or(true, is_open)
                || is_too_slow(size, since, last_progress, self.handler.time_to_read(size))
            {
                return None;
            }
        }
    }
}

/// Gives the request the `Host` header that the check of origins looks at.
fn with_host_header(request: http::Request<RecvStream>) -> Request {
    let (mut head, stream) = request.into_parts();
    if let Some(Ok(host)) = head.uri.authority().map(|it| HeaderValue::from_str(it.as_str())) {
        head.headers.insert(HOST, host);
    }
    if head.method != Method::POST {
        // No such call reads its body, so `h2` would keep all that arrives.
        return Request::from_parts(head, RequestBody::Ignored);
    }
    let length = head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
    Request::from_parts(head, RequestBody::Http2 { stream, content_length: length.unwrap_or(0) })
}
