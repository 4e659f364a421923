//! HTTP/2 for the load: one connection to each replica, which carries all of a thread's requests.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use h2::client::{Builder, SendRequest};
use http::header::CONTENT_TYPE;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderName, HeaderValue, Method, Uri};
use tokio::time::timeout;

use super::{KNOWN_VECTOR, Message, REQUEST_TIMEOUT, Response, TransportError, connect};

/// Fewer than a replica allows. A request that finds this many in flight opens another connection.
const MAX_STREAMS: usize = 1024;
/// The flow-control window. It is so large that a replica never waits for the load, and that hardly
/// any window updates are sent.
const WINDOW: u32 = 1 << 30;

/// Connections to every replica.
pub struct Pool(Vec<ReplicaPool>);

/// One replica's part of the pool.
struct ReplicaPool {
    address: SocketAddr,
    authority: Authority,
    connections: RefCell<Vec<Rc<Connection>>>,
}

/// Each request in flight holds a reference to its connection, which closes when the last reference
/// is dropped.
type Connection = Shared<LocalBoxFuture<'static, Result<SendRequest<Bytes>, TransportError>>>;

impl Pool {
    pub fn new(addresses: impl Iterator<Item = SocketAddr>) -> Pool {
        let pool = |address: SocketAddr| ReplicaPool {
            address,
            authority: address.to_string().parse().expect("an address is an authority"),
            connections: RefCell::default(),
        };
        Pool(addresses.map(pool).collect())
    }

    pub async fn exchange(
        &self,
        replica: usize,
        request: &Message,
    ) -> Result<Response, TransportError> {
        let pool = &self.0[replica];
        let mut result = pool.try_exchange(request).await;
        if let Ok(None) = result {
            result = pool.try_exchange(request).await;
        }
        result?.ok_or(TransportError::Broken)
    }
}

impl ReplicaPool {
    /// `None` if nothing was sent, because the connection had been closed.
    async fn try_exchange(&self, request: &Message) -> Result<Option<Response>, TransportError> {
        let connection = self.connection();
        let exchange = async {
            let mut sender = Connection::clone(&connection).await?;
            let Ok((response, mut stream)) =
                sender.send_request(self.head(request), request.body.is_none())
            else {
                return Ok(None);
            };
            let answer = async {
                request.body.clone().map_or(Ok(()), |body| stream.send_data(body, true))?;
                read_response(response.await?).await
            };
            let answer =
                timeout(REQUEST_TIMEOUT, answer).await.map_err(|_| TransportError::TimedOut)?;
            answer.map(Some).map_err(|_| TransportError::Broken)
        };
        let result = exchange.await;
        if !matches!(result, Ok(Some(_))) {
            // The connection is closed, or may be dead. It gets no new requests.
            self.connections.borrow_mut().retain(|it| !Rc::ptr_eq(it, &connection));
        }
        result
    }

    fn connection(&self) -> Rc<Connection> {
        let mut connections = self.connections.borrow_mut();
        if let Some(open) = connections.iter().find(|it| Rc::strong_count(it) <= MAX_STREAMS) {
            return open.clone();
        }
        connections.push_mut(Rc::new(handshake(self.address).boxed_local().shared())).clone()
    }

    fn head(&self, request: &Message) -> http::Request<()> {
        let target = PathAndQuery::from_maybe_shared(request.target.clone());
        let uri = Uri::builder().scheme(Scheme::HTTP).authority(self.authority.clone());
        let mut head = http::Request::new(());
        // A trace may name any table. The replica answers an impossible one with 404.
        let target = target.unwrap_or(PathAndQuery::from_static("/v1/"));
        *head.uri_mut() = uri.path_and_query(target).build().expect("all its parts are valid");
        for (name, value) in request.headers() {
            let value = HeaderValue::from_maybe_shared(value.clone());
            let mut value = value.expect("tokens and keys are visible ASCII");
            // Tokens and keys are hardly ever repeated, so they stay out of the compression table.
            value.set_sensitive(name != KNOWN_VECTOR);
            head.headers_mut().insert(HeaderName::from_static(name), value);
        }
        if request.body.is_some() {
            *head.method_mut() = Method::POST;
            head.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        }
        head
    }
}

async fn handshake(address: SocketAddr) -> Result<SendRequest<Bytes>, TransportError> {
    let handshake = Builder::new()
        .initial_window_size(WINDOW)
        .initial_connection_window_size(WINDOW)
        // A replica that was paused may answer any number of requests that have been cancelled.
        .max_local_error_reset_streams(None)
        .handshake(connect(address).await?);
    let (sender, driver) = handshake.await.map_err(|_| TransportError::Unreachable)?;
    tokio::spawn(driver);
    Ok(sender)
}

async fn read_response(response: http::Response<h2::RecvStream>) -> Result<Response, h2::Error> {
    let (head, mut stream) = response.into_parts();
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(chunk.len())?;
        body.extend_from_slice(&chunk);
    }
    let cold = head.headers.get("tidemark-cache").is_some_and(|cache| cache == "miss");
    Ok(Response { status: head.status.as_u16(), cold, body })
}
