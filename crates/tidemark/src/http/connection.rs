//! One connection, from its handshake to its close.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tidemark_bucket::while_clock_is_valid;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::slots::Slot;
use super::socket::Socket;
use super::wire::{Conversation, HEAD_PATIENCE, Wire};
use super::{Code, Outcome, Problem, Site};

/// The most that a connection buffers each way, and so the longest head.
const BUFFER: usize = 64 << 10;
/// How long a client may go on sending after the server has said its last.
const LINGER: Duration = Duration::from_secs(5);

/// The client at the other end of a connection.
pub struct Peer {
    socket: Socket,
    slot: Slot,
    over_limit: AtomicBool,
}

impl Peer {
    /// Whether the server has too many connections, and keeps this one only to say so.
    pub fn is_over_limit(&self) -> bool {
        self.over_limit.load(Ordering::Relaxed)
    }

    /// Notes that the client may use the API, so that its connection is never closed to make room
    /// for another. Returns false if the server has no room for this one.
    pub fn confirm(&self, has_token: bool) -> bool {
        let has_room = self.slot.confirm(has_token);
        self.over_limit.store(!has_room, Ordering::Relaxed);
        has_room
    }

    /// Whether the client has closed the connection, as of this instant.
    pub fn has_hung_up(&self) -> bool {
        self.socket.has_hung_up()
    }
}

/// Serves a connection until either side is done with it.
pub async fn serve(stream: TcpStream, slot: Slot, tls: Option<TlsAcceptor>, site: &impl Site) {
    let socket = Socket::new(stream);
    let peer = Peer { socket: socket.clone(), slot, over_limit: AtomicBool::new(false) };
    let Some(tls) = tls else { return converse(socket, &peer, site).await };
    // Boxed, so that plain connections do not carry room for the state of TLS.
    let encrypted = Box::pin(async {
        match timeout(HEAD_PATIENCE, while_clock_is_valid(tls.accept(socket))).await {
            Ok(Ok(Ok(stream))) => converse(stream, &peer, site).await,
            Ok(Ok(Err(error))) => tracing::debug!(%error, "a TLS handshake failed"),
            Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake was abandoned"),
            Err(_) => tracing::debug!("a TLS handshake took too long"),
        }
    });
    encrypted.await;
}

async fn converse<S: AsyncRead + AsyncWrite + Unpin>(mut stream: S, peer: &Peer, site: &impl Site) {
    let conversation = Conversation::new();
    let service = service_fn(|request| {
        let turn = conversation.take_turn();
        async move {
            // Boxed, so that an idle connection does not carry room for the state of a request.
            let mut response = Box::pin(site.answer(request, peer)).await;
            response.body_mut().turn = Some(turn);
            Ok::<_, Infallible>(response)
        }
    });
    let is_short_of_memory = || site.is_short_of_memory();
    let wire = TokioIo::new(Wire::new(&mut stream, conversation.clone(), &is_short_of_memory));
    let serving = http1::Builder::new().max_buf_size(BUFFER).serve_connection(wire, service);

    let complaint = match while_clock_is_valid(serving).await {
        Ok(ending) => ending.err().and_then(|error| complaint(&error, &conversation)),
        // A request that the site has been given may have had an effect, so it gets no answer.
        Err(_) if !conversation.is_clients_turn() => None,
        Err(clock) => {
            Some(Problem::new(Code::NotReady, clock.to_string()).with_outcome(Outcome::Refused))
        }
    };
    let _ = timeout(LINGER, close(stream, complaint)).await;
}

/// What to tell a client whose request never got as far as the site.
fn complaint(error: &hyper::Error, conversation: &Conversation) -> Option<Problem> {
    let problem = if error.is_parse_too_large() {
        Problem::new(Code::TooLarge, "the URL and headers may have 64 KiB, in up to 100 headers")
    } else if error.is_parse() {
        Problem::invalid(format!("this is not HTTP/1.1: {error}"))
    } else if conversation.is_mid_head() {
        Problem::new(Code::Timeout, "a request's headers must arrive within 5 seconds")
    } else {
        return None;
    };
    // Nobody knows whether it was a write. If it was, it certainly had no effect.
    Some(problem.with_outcome(Outcome::Refused))
}

/// Closing a socket with bytes unread resets it, and a client that is still sending a body that was
/// turned down would never read why. So the rest is read and thrown away.
async fn close<S: AsyncRead + AsyncWrite + Unpin>(
    mut stream: S,
    complaint: Option<Problem>,
) -> io::Result<()> {
    if let Some(problem) = complaint {
        stream.write_all(problem.last_words().as_bytes()).await?;
    }
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
}
