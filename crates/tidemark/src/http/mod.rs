//! An HTTP server whose memory is bounded whatever its clients do.
//!
//! `hyper` implements HTTP/1.1 and `h2` HTTP/2. This module adds what a database needs around them:
//!
//! - `listener` accepts connections, `slots` limits their number, and `tls` encrypts them.
//! - `connection` serves one. Under it, `timeout_stream` gives every wait on the client a deadline,
//!   and `socket` can tell at any moment whether the client is still there.
//! - `http2` takes over a connection that starts with its preface, and reads through
//!   `gated_reader`. With `pings` it waits for cancellations that are still on their way.
//! - `pauses` tells which connections may still hold requests from a pause of the process.
//! - `tokens` knows who may do what, and `budget` bounds the requests and bytes in flight.
//! - `body` reads requests and carries answers, and `problem` is the one form of every error.
//!
//! What requests *mean* is decided by a [`Handler`]. There is no router or middleware stack in
//! between: a replica should use a fraction of one core, and a dozen paths are easily matched by
//! hand.

mod body;
mod budget;
mod connection;
mod gated_reader;
mod http2;
mod listener;
mod pauses;
mod pings;
mod problem;
mod slots;
mod socket;
mod timeout_stream;
mod tls;
mod tokens;

pub use body::{Body, RequestBody, json, read_body, respond, with_guard};
pub use budget::{Budget, Permit};
pub use connection::Peer;
pub use listener::Listener;
pub use problem::{KeyedFields, Problem};
pub use slots::Slots;
pub use tls::acceptor;
pub use tokens::{Role, Tokens};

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

    /// Waits until the server may do a little work for a client that has shown no valid token.
    fn admit_anonymous(&self) -> impl Future<Output = ()> + Send;

    /// Whether requests are failing for lack of memory. Clients that are slow to read their answers
    /// are then disconnected sooner.
    fn is_short_of_memory(&self) -> bool;

    /// When the process last resumed after a pause.
    fn resumed_at(&self) -> Option<tokio::time::Instant>;
}
