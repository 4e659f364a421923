//! An HTTP server whose memory is bounded whatever its clients do.
//!
//! `hyper` implements HTTP/1.1 and `h2` HTTP/2. This crate adds what a database needs around them:
//!
//! - `listener` accepts connections, `slots` limits their number, and `tls` encrypts them.
//!   Until one has shown a valid token, `provisional` bounds its CPU and `slots` its memory.
//! - `threads` moves connections to further threads while the main one is busy.
//! - `connection` serves one. Under it, `timeout_stream` gives every wait on the client a deadline,
//!   and `socket` can tell at any moment whether the client is still there.
//! - `http2` takes over a connection that starts with its preface, and reads through
//!   `gated_reader`. With `pings` it waits for cancellations that are still on their way.
//!   It writes through `outgoing`.
//!   `stream_table` bounds what `h2` keeps for each connection.
//! - `pushback` slows the clients that keep being refused while CPU is short.
//! - `pauses` tells which connections may still hold requests from a pause of the process.
//! - `bearer` finds a request's token, and `budget` bounds the requests and bytes in flight.
//!   `read_shares` divides the reads among clients, and `unsent` bounds the answers that clients have not read.
//!   `spool` moves the huge ones to the disk.
//! - `body` reads requests and carries answers, and `problem` is the one form of every error.
//!
//! What requests *mean* is decided by a [`Handler`]. There is no router or middleware stack in
//! between: a replica should use a fraction of one core, and a dozen paths are easily matched by
//! hand.

pub mod bearer;
mod body;
mod budget;
mod connection;
mod date;
mod gated_reader;
mod http2;
mod listener;
mod outgoing;
mod pauses;
mod pings;
mod pipeline;
mod problem;
mod provisional;
mod pushback;
mod read_shares;
mod slots;
mod socket;
mod spool;
mod stream_table;
mod threads;
mod timeout_stream;
mod tls;
mod token_usage;
mod unsent;

use std::time::Duration;

pub use self::token_usage::TokenUsage;
pub use bearer::Role;
pub use body::{Body, RequestBody, json, read_body, respond, with_guard};
pub use budget::{Budget, Permit};
pub use connection::Peer;
pub use listener::Listener;
pub use problem::{KeyedFields, Problem};
pub use read_shares::ReadShares;
pub use slots::Slots;
pub use spool::Spool;
pub use threads::{ServingThreads, StopGuard, ThreadHost};
pub use tls::Certificate;
pub use unsent::{AnswerMemory, Unsent};

/// A request whose body may still be on its way.
pub type Request = http::Request<RequestBody>;
/// An answer.
pub type Response = http::Response<Body>;

/// What a server serves.
pub trait Handler: Send + Sync + 'static {
    /// Answers one request. The future is dropped if the client disconnects or cancels it.
    ///
    /// An answer with `Connection: close` ends the connection, in either protocol.
    fn answer(&self, request: Request, peer: &Peer<'_>) -> impl Future<Output = Response> + Send;

    /// Waits until the server may do a little work that no request with a valid token needs.
    fn admit_anonymous(&self) -> impl Future<Output = ()> + Send;

    /// Whether requests are waiting for the CPU, so that a refusal takes its time from one of them.
    fn is_short_of_cpu(&self) -> bool;

    /// Whether this is a write, with a token that allows it.
    fn is_allowed_write(&self, request: &Request) -> bool;

    /// The usage of the request's token, if that must leave room for others.
    fn usage_to_limit(&self, _request: &Request) -> Option<TokenUsage> {
        None
    }

    /// Whether `head`, the unparsed start of an HTTP/1.1 request, shows a valid token.
    fn shows_token(&self, head: &[u8]) -> bool;

    /// How long a client may take to read an answer of `size` bytes, if memory is short.
    fn time_to_read(&self, size: Option<usize>) -> Option<Duration>;

    /// The answers that the server's clients have not read.
    fn unsent(&self) -> &Unsent;

    /// Whether the process is shutting down.
    fn is_closing(&self) -> bool;

    /// When the process last resumed after a pause.
    fn resumed_at(&self) -> Option<tokio::time::Instant>;
}
