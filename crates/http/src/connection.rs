//! One connection, from its handshake to its close.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use http::header::CONNECTION;
use http::{HeaderValue, StatusCode};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tidemark_api::{Code, Outcome, connection_id};
use tidemark_bucket::while_clock_is_valid;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::TokenUsage;
use super::pauses::Backlog;
use super::pings::Pings;
use super::pipeline::Pipeline;
use super::pushback::RefusalBudget;
use super::read_shares::FEW_PER_CONNECTION;
use super::slots::Slot;
use super::socket::Socket;
use super::stream_table::TableRoom;
use super::timeout_stream::{ConnectionPhase, HEADER_TIMEOUT, TimeoutStream};
use super::unsent::{Unsent, UnsentOfConnection};
use super::{Budget, Handler, Permit, Problem, RequestBody, Response, Role, http2};

/// The most that a connection buffers each way, and so the longest head.
pub(super) const BUFFER_SIZE: usize = 64 << 10;
/// How long a client may go on sending after the server's last response.
pub(super) const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// The most that a provisional connection reads in one step.
pub(super) const BYTES_PER_STEP: usize = 4 << 10;
/// A connection that may only read waits for a turn after this many requests that had none.
const MAX_REQUESTS_WITHOUT_TURN: isize = 16;

/// What the requests of one connection share.
pub(super) struct Connection {
    pub socket: Socket,
    pub slot: Slot,
    opened: Instant,
    backlog: Backlog,
    pipeline: Pipeline,
    /// Whether HTTP/2 frames may have left the socket, and wait for a turn to be decoded.
    pub has_waiting_frames: AtomicBool,
    over_limit: AtomicBool,
    has_been_anonymous: AtomicBool,
    deferred: AtomicBool,
    /// The whole server's budget of HTTP/2 streams.
    streams: Budget,
    /// The whole server's room for tables of streams: of those that may only read, and of the others.
    tables: [TableRoom; 2],
    /// The whole server's.
    pub refusals: Arc<RefusalBudget>,
    first_reads: Budget,
    /// Whether it has shown a token that may write, or the server needs none.
    may_write: AtomicBool,
    /// The requests that have ended, less the turns that requests have had.
    requests_without_turn: AtomicIsize,
    unsent: UnsentOfConnection,
}

impl Connection {
    pub fn new(
        stream: TcpStream,
        slot: Slot,
        backlog: Backlog,
        streams: Budget,
        tables: [TableRoom; 2],
        refusals: Arc<RefusalBudget>,
    ) -> Self {
        let (over_limit, has_been_anonymous, deferred, unsent) = Default::default();
        Self {
            socket: Socket::new(stream),
            slot,
            opened: Instant::now(),
            backlog,
            pipeline: Pipeline::default(),
            has_waiting_frames: AtomicBool::new(false),
            over_limit,
            has_been_anonymous,
            deferred,
            streams,
            tables,
            refusals,
            first_reads: Budget::new(FEW_PER_CONNECTION),
            may_write: AtomicBool::new(false),
            requests_without_turn: AtomicIsize::new(0),
            unsent,
        }
    }

    /// Whether a request on this connection has passed the check of its token.
    pub fn is_confirmed(&self) -> bool {
        self.slot.is_confirmed()
    }

    /// Whether the connection has shown valid tokens, and none of them may write.
    pub fn is_read_only(&self) -> bool {
        self.is_confirmed() && !self.may_write.load(Ordering::Relaxed)
    }

    /// The room that this connection's table of streams takes part of.
    pub fn table_room(&self) -> &TableRoom {
        &self.tables[usize::from(!self.is_read_only())]
    }

    /// Records that a request has been answered, refused or cancelled.
    pub fn end_request(&self) {
        self.requests_without_turn.fetch_add(1, Ordering::Relaxed);
    }

    /// Whether the connection must wait for [`Handler::admit_anonymous`] before it goes on.
    ///
    /// A request that fails early or is cancelled never waits in the queue for the CPU. So many
    /// connections that sent only those would all run between any two steps of a write.
    pub fn owes_turn(&self) -> bool {
        self.requests_without_turn.load(Ordering::Relaxed) >= MAX_REQUESTS_WITHOUT_TURN
            && self.is_read_only()
    }

    /// Records that the connection has waited for such a turn.
    pub fn settle_turn(&self) {
        self.requests_without_turn.fetch_min(0, Ordering::Relaxed);
    }

    /// Counts a chunk of a streamed answer, as [`Unsent::add_chunk`] does.
    pub fn add_unsent_chunk(&self, unsent: &Unsent, size: usize) -> Option<[Permit; 2]> {
        unsent.add_chunk(&self.unsent, size)
    }

    /// Lets newer provisional connections go ahead of this one, from now on.
    pub fn defer(&self) {
        self.deferred.store(true, Ordering::Relaxed);
    }

    /// Whether a provisional connection has done more than a client needs to before its token.
    pub fn is_deferred(&self) -> bool {
        self.deferred.load(Ordering::Relaxed) || self.slot.is_costly()
    }

    /// Runs `serving`, and meanwhile clears the backlog of each pause. `is_idle` says that no
    /// request can be waiting behind another.
    async fn clearing_backlog<T>(
        &self,
        is_idle: impl Fn() -> bool,
        serving: impl Future<Output = T>,
    ) -> T {
        let activity = || self.socket.reads().filter(|_| is_idle());
        tokio::select! {
            biased;
            result = serving => result,
            never = self.backlog.clear_when_quiet(activity) => match never {},
        }
    }

    /// Room for one more stream. A client without a valid token gets none.
    pub fn extra_stream(
        &self,
        usage: impl FnOnce() -> Option<TokenUsage>,
        is_allowed_write: impl FnOnce() -> bool,
    ) -> Option<Permit> {
        if !self.is_confirmed() {
            return None;
        }
        // The first eighth counts against no token, which saves most requests a second check of theirs.
        let is_counted = self.streams.used() >= self.streams.limit() / 8;
        let share = is_counted.then(usage).flatten().map(|it| it.share_of_streams(&self.streams));
        let streams = share.as_ref().unwrap_or(&self.streams);
        streams.for_reads().take(1).or_else(|| is_allowed_write().then(|| streams.take(1))?)
    }

    /// Whether `response` is a refusal that must be paid from [`Self::refusals`].
    pub fn is_costly_refusal(&self, response: &Response, handler: &impl Handler) -> bool {
        response.status() == StatusCode::TOO_MANY_REQUESTS
            && self.is_confirmed()
            && handler.is_short_of_cpu()
    }

    /// Charges a provisional connection for an answer.
    pub fn charge_answer(&self, response: &Response) {
        self.slot.charge(response.body().whole_length());
    }
}

/// The client that has sent a request.
pub struct Peer<'a> {
    pub(super) connection: &'a Connection,
    /// Whether the client has cancelled this request alone, which only HTTP/2 can.
    pub(super) is_cancelled: &'a (dyn Fn() -> bool + Sync),
    /// Present with HTTP/2.
    pub(super) pings: Option<&'a Pings>,
}

impl Peer<'_> {
    /// Whether the request may have waited in a socket during the pause that ended at `resumed_at`.
    pub fn may_predate(&self, resumed_at: Option<Instant>) -> bool {
        self.connection.backlog.predates(resumed_at)
    }

    /// Whether the request may have waited long behind earlier ones on its connection.
    pub fn has_waited_in_pipeline(&self) -> bool {
        self.connection.pipeline.has_waited_long()
    }

    /// Waits for a cancellation that a full socket may have held back, so that
    /// [`Self::has_disconnected`] can see it.
    pub async fn flush_cancellations(&self) {
        if let Some(pings) = self.pings {
            pings.flush(&self.connection.socket).await;
        }
    }

    /// Whether the server has too many connections, and keeps this one only to answer 429.
    pub fn is_over_limit(&self) -> bool {
        self.connection.over_limit.load(Ordering::Relaxed)
    }

    /// Records that the client may use the API, so that its connection is never closed to make room
    /// for another. Returns false if the server has no room for this one. `usage` is given for a token
    /// that must leave room for others.
    pub fn confirm(&self, role: Option<Role>, usage: Option<&TokenUsage>) -> bool {
        let has_room = self.connection.slot.confirm(role, usage);
        self.connection.over_limit.store(!has_room, Ordering::Relaxed);
        if role != Some(Role::Read) {
            self.connection.may_write.store(true, Ordering::Relaxed);
        }
        has_room
    }

    /// Records that this request has had its turn in the queue for the CPU.
    pub fn record_turn(&self) {
        self.connection.requests_without_turn.fetch_sub(1, Ordering::Relaxed);
    }

    /// Whether a request on this connection has passed the check of its token.
    pub fn is_confirmed(&self) -> bool {
        self.connection.is_confirmed()
    }

    /// Waits until a provisional connection may be answered without a valid token. Its first such
    /// request, as for a health check, does not wait unless it `is_costly`. After any other, newer
    /// connections go ahead of this one.
    pub async fn admit_provisional(&self, is_costly: bool) {
        if self.connection.has_been_anonymous.swap(true, Ordering::Relaxed) || is_costly {
            self.connection.defer();
            yield_now().await;
        }
    }

    /// Waits until a confirmed connection has its own task, where it may do long work.
    pub async fn on_own_task(&self) {
        // The new task polls the request again, but only if it has been woken.
        poll_fn(|context| {
            if !self.connection.socket.has_read_limit() {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
    }

    /// When the connection was accepted.
    pub fn opened(&self) -> Instant {
        self.connection.opened
    }

    /// Tells the connection from the server's others.
    pub fn id(&self) -> u64 {
        self.connection.slot.id
    }

    /// The [`connection_id`], unless the client has gone.
    pub fn connection_id(&self) -> Option<HeaderValue> {
        let (client, server) = self.connection.socket.ends().ok()?;
        connection_id(client, server).try_into().ok()
    }

    /// Counts the connection's first few reads in flight, for [`ReadShares`](super::ReadShares).
    pub fn first_reads(&self) -> &Budget {
        &self.connection.first_reads
    }

    /// The connection's answers that the client has not read yet.
    pub fn unsent(&self) -> &UnsentOfConnection {
        &self.connection.unsent
    }

    /// Whether the client has closed the connection or cancelled the request, as of this instant.
    pub fn has_disconnected(&self) -> bool {
        self.connection.socket.has_disconnected() || (self.is_cancelled)()
    }
}

/// Serves a connection until either side is done with it.
pub(super) async fn serve(
    connection: &Connection,
    tls: Option<TlsAcceptor>,
    handler: &impl Handler,
) {
    let mut serving = pin!(serve_socket(connection, tls, handler));
    poll_fn(|context| {
        if connection.is_confirmed() {
            return serving.as_mut().poll(context);
        }
        let step = || serving.as_mut().poll(context);
        let (poll, read) = connection.socket.with_read_limit(BYTES_PER_STEP, step);
        connection.slot.charge(read);
        poll
    })
    .await;
}

async fn serve_socket(connection: &Connection, tls: Option<TlsAcceptor>, handler: &impl Handler) {
    let socket = connection.socket.clone();
    let Some(tls) = tls else { return serve_http(socket, connection, handler).await };
    // It may have waited long for this first step, and its hello would cost a signature.
    if socket.has_disconnected() {
        return;
    }
    // Boxed, so that plain connections do not carry room for the state of TLS.
    let encrypted = Box::pin(async {
        match timeout(HEADER_TIMEOUT, while_clock_is_valid(tls.accept(socket))).await {
            Ok(Ok(Ok(stream))) => serve_http(stream, connection, handler).await,
            Ok(Ok(Err(error))) => tracing::debug!(%error, "a TLS handshake failed"),
            Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake was abandoned"),
            Err(_) => tracing::debug!("a TLS handshake took too long"),
        }
    });
    encrypted.await;
}

/// Serves HTTP/1.1, unless `hyper` finds the preface of HTTP/2 in place of a request.
async fn serve_http<S: AsyncRead + AsyncWrite + Unpin + Send>(
    mut stream: S,
    connection: &Connection,
    handler: &impl Handler,
) {
    let peer = &Peer { connection, is_cancelled: &|| false, pings: None };
    let phase = ConnectionPhase::new();
    let service = service_fn(|request: http::Request<_>| {
        let request = request.map(RequestBody::Http1);
        connection.pipeline.begin();
        let request_guard = phase.begin_request();
        async move {
            // Boxed, so that an idle connection does not carry room for the state of a request.
            let mut response = Box::pin(handler.answer(request, peer)).await;
            connection.charge_answer(&response);
            if connection.slot.should_close() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            if connection.is_costly_refusal(&response, handler) {
                hold_back(connection.refusals.delay()).await;
            }
            connection.end_request();
            if connection.owes_turn() {
                Box::pin(handler.admit_anonymous()).await;
                connection.settle_turn();
            }
            connection.pipeline.end(&connection.socket);
            request_guard.set_answer_size(response.body().size());
            response.body_mut().request_guard = Some(request_guard);
            Ok::<_, Infallible>(response)
        }
    });
    let time_to_read = |size| handler.time_to_read(size);
    let record_read = |has_bytes| connection.pipeline.record_read(has_bytes, &connection.socket);
    let mut timeout_stream = TimeoutStream::new(&mut stream, phase.clone(), &time_to_read);
    timeout_stream.on_read = Some(&record_read);
    let timeout_stream = TokioIo::new(timeout_stream);
    let mut serving =
        http1::Builder::new().max_buf_size(BUFFER_SIZE).serve_connection(timeout_stream, service);

    let is_idle = || phase.is_idle();
    let result = connection.clearing_backlog(is_idle, while_clock_is_valid(&mut serving)).await;
    let http1::Parts { io: timeout_stream, read_buf: unread, .. } = serving.into_parts();
    let problem = match result {
        Ok(Err(error)) if error.is_parse_version_h2() => {
            // From here on the `TimeoutStream` only limits how long a write may be blocked.
            let _request_guard = phase.begin_request();
            let mut timeout_stream = timeout_stream.into_inner();
            timeout_stream.on_read = None;
            let serving = Box::pin(http2::serve(timeout_stream, unread, connection, handler));
            let is_idle = || !connection.has_waiting_frames.load(Ordering::Relaxed);
            let serving = connection.clearing_backlog(is_idle, while_clock_is_valid(serving));
            if let Ok(Err(error)) = serving.await {
                tracing::debug!(%error, "an HTTP/2 connection failed");
            }
            None
        }
        Ok(result) => result.err().and_then(|error| parse_error(&error, &phase)),
        // A request that has reached the handler may have had an effect, so it gets no answer.
        Err(_) if !phase.is_waiting_for_client() => None,
        Err(clock) => {
            Some(Problem::new(Code::NotReady, clock.to_string()).with_outcome(Outcome::Refused))
        }
    };
    let _ = timeout(LINGER_TIMEOUT, close(stream, problem)).await;
}

/// Delays a refusal.
pub(super) async fn hold_back(delay: Duration) {
    if !delay.is_zero() {
        metrics::counter!("tidemark_http_delayed_refusals_total").increment(1);
        // Boxed, so that no other request carries the state of a timer.
        Box::pin(sleep(delay)).await;
    }
}

pub(super) fn head_too_large() -> Problem {
    Problem::new(Code::TooLarge, "the URL and headers may have 64 KiB, in up to 100 headers")
}

/// The error response for a request that never reached the handler.
fn parse_error(error: &hyper::Error, phase: &ConnectionPhase) -> Option<Problem> {
    let problem = if error.is_parse_too_large() {
        head_too_large()
    } else if error.is_parse() {
        Problem::invalid(format!("this is neither HTTP/1.1 nor HTTP/2: {error}"))
    } else if phase.is_mid_head() {
        Problem::new(Code::Timeout, "a request's headers must arrive within 5 seconds")
    } else {
        return None;
    };
    // The request may have been a write. If so, it certainly had no effect.
    Some(problem.with_outcome(Outcome::Refused))
}

/// A lingering close. Closing a socket with unread bytes resets it, and a client that is still
/// sending a rejected body would never read the error. So the rest is read and discarded.
async fn close<S: AsyncRead + AsyncWrite + Unpin>(
    mut stream: S,
    problem: Option<Problem>,
) -> io::Result<()> {
    if let Some(problem) = problem {
        stream.write_all(problem.to_raw_response().as_bytes()).await?;
    }
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
}
