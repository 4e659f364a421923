//! Just enough HTTP/1.1 for the load, over one thread's pool of keep-alive connections.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use httparse::Status;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Message, REQUEST_TIMEOUT, Response, TransportError, connect};

const MIN_IDLE_BEFORE_EVICTION: Duration = Duration::from_secs(1);
const READ_SIZE: usize = 1024;

pub struct Connection {
    stream: TcpStream,
    last_used: Instant,
    _slot: OwnedSemaphorePermit,
    _counted: Rc<()>,
}

impl Connection {
    fn is_open(&self) -> bool {
        self.stream.try_read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

/// One replica's part of the pool.
struct ReplicaPool {
    address: SocketAddr,
    /// The most recently used comes last.
    idle: RefCell<VecDeque<Connection>>,
    returned: Notify,
    waiting: InFlightCount,
    open: InFlightCount,
}

/// Counts waiting requests or open connections. Each holds a reference for as long as it exists.
#[derive(Default)]
struct InFlightCount(Rc<()>);

impl InFlightCount {
    fn join(&self) -> Rc<()> {
        self.0.clone()
    }

    fn len(&self) -> usize {
        Rc::strong_count(&self.0) - 1
    }
}

/// Connections to every replica, within a budget of file descriptors.
pub struct Pool {
    replicas: Vec<ReplicaPool>,
    slots: Arc<Semaphore>,
    waiting: InFlightCount,
}

impl Pool {
    pub fn new(addresses: impl Iterator<Item = SocketAddr>, budget: usize) -> Pool {
        let pool = |address| ReplicaPool {
            address,
            idle: RefCell::default(),
            returned: Notify::new(),
            waiting: InFlightCount::default(),
            open: InFlightCount::default(),
        };
        Pool {
            replicas: addresses.map(pool).collect(),
            slots: Semaphore::new(budget).into(),
            waiting: InFlightCount::default(),
        }
    }

    /// Sends a request on a connection that was taken for this replica.
    pub async fn exchange(
        &self,
        replica: usize,
        mut connection: Connection,
        request: &Message,
    ) -> Result<Response, TransportError> {
        let exchange = async {
            connection.stream.write_all(&encode(request)).await?;
            read_response(&mut connection.stream).await
        };
        let answer =
            timeout(REQUEST_TIMEOUT, exchange).await.map_err(|_| TransportError::TimedOut)?;
        let response = answer.map_err(|_| TransportError::Broken)?;
        self.put_back(&self.replicas[replica], connection);
        Ok(response)
    }

    /// A connection, if one is free by `send_by`. Sets `has_waited` if all were in use.
    pub async fn take(
        &self,
        replica: usize,
        send_by: Instant,
        has_waited: &mut bool,
    ) -> Result<Connection, TransportError> {
        let pool = &self.replicas[replica];
        let mut waiting = None;
        loop {
            let take_idle = || pool.idle.borrow_mut().pop_back();
            if let Some(connection) = std::iter::from_fn(take_idle).find(Connection::is_open) {
                return Ok(connection);
            }
            let is_first_try = waiting.is_none();
            if is_first_try && self.slots.available_permits() == 0 && !self.close_one_idle(pool) {
                *has_waited = true;
            }
            waiting.get_or_insert_with(|| (self.waiting.join(), pool.waiting.join()));
            let slot = tokio::select! {
                biased;
                slot = self.slots.clone().acquire_owned() => slot.expect("it is never closed"),
                () = pool.returned.notified() => continue,
                () = sleep_until(send_by) => return Err(TransportError::NoConnection),
            };
            drop(waiting);
            let _counted = pool.open.join();
            let stream = connect(pool.address).await?;
            return Ok(Connection { stream, last_used: Instant::now(), _slot: slot, _counted });
        }
    }

    /// Connecting is expensive for both ends, and doing more of it when the machine is overloaded
    /// keeps it overloaded. So a connection in use is given up only for a replica that has none.
    fn put_back(&self, pool: &ReplicaPool, connection: Connection) {
        let mut idle = pool.idle.borrow_mut();
        let is_wanted_here = pool.waiting.len() > idle.len();
        let is_starved = |pool: &ReplicaPool| pool.waiting.len() > 0 && pool.open.len() == 0;
        if is_wanted_here || self.waiting.len() == 0 || !self.replicas.iter().any(is_starved) {
            idle.push_back(Connection { last_used: Instant::now(), ..connection });
        }
        if is_wanted_here {
            pool.returned.notify_one();
        }
    }

    /// Makes room for `wanted_by`, if some idle connection can be closed.
    fn close_one_idle(&self, wanted_by: &ReplicaPool) -> bool {
        let now = Instant::now();
        let is_spare = |it: &mut Connection| {
            wanted_by.open.len() == 0 || now - it.last_used > MIN_IDLE_BEFORE_EVICTION
        };
        self.replicas.iter().any(|pool| pool.idle.borrow_mut().pop_front_if(is_spare).is_some())
    }
}

fn encode(request: &Message) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256 + request.body.as_ref().map_or(0, |body| body.len()));
    let mut push = |parts: &[&[u8]]| parts.iter().for_each(|part| bytes.extend_from_slice(part));
    let method: &[u8] = if request.body.is_some() { b"POST " } else { b"GET " };
    push(&[method, &request.target, b" HTTP/1.1\r\nhost: 127.0.0.1\r\n"]);
    request.headers().for_each(|(name, value)| push(&[name.as_bytes(), b": ", value, b"\r\n"]));
    match &request.body {
        Some(body) => {
            push(&[b"content-type: application/json\r\ncontent-length: "]);
            push(&[itoa::Buffer::new().format(body.len()).as_bytes(), b"\r\n\r\n", body]);
        }
        None => push(&[b"\r\n"]),
    }
    bytes
}

async fn read_response(stream: &mut TcpStream) -> io::Result<Response> {
    let mut buffer = Vec::new();
    loop {
        buffer.reserve(READ_SIZE);
        if stream.read_buf(&mut buffer).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if let Some(response) = parse(&buffer)? {
            return Ok(response);
        }
    }
}

/// The response, once all of it has arrived.
fn parse(bytes: &[u8]) -> io::Result<Option<Response>> {
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut head = httparse::Response::new(&mut headers);
    let Status::Complete(start) = head.parse(bytes).map_err(io::Error::other)? else {
        return Ok(None);
    };
    let header = |name: &str| {
        head.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value)
    };
    let body = match header("content-length") {
        Some(length) => {
            let length = String::from_utf8_lossy(length).parse().map_err(io::Error::other)?;
            bytes[start..].get(..length).map(Vec::from)
        }
        None => join_chunks(&bytes[start..])?,
    };
    let (status, cold) = (head.code.unwrap_or(0), header("tidemark-cache") == Some(b"miss"));
    Ok(body.map(|body| Response { status, cold, body }))
}

fn join_chunks(mut bytes: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let mut body = Vec::new();
    loop {
        let header = httparse::parse_chunk_size(bytes).map_err(|_| ErrorKind::InvalidData)?;
        let Status::Complete((start, size)) = header else { return Ok(None) };
        let end = start + size as usize;
        let Some(rest) = bytes.get(end + "\r\n".len()..) else { return Ok(None) };
        if size == 0 {
            return Ok(Some(body));
        }
        body.extend_from_slice(&bytes[start..end]);
        bytes = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_is_parsed_only_when_whole() {
        let head = "HTTP/1.1 200 OK\r\nTidemark-Cache: miss\r\n";
        let sized = "content-length: 5\r\n\r\nhello";
        let chunked = "transfer-encoding: chunked\r\n\r\n2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n";
        for bytes in [sized, chunked].map(|rest| format!("{head}{rest}").into_bytes()) {
            assert!((0..bytes.len()).all(|end| parse(&bytes[..end]).unwrap().is_none()));
            let Response { status, cold, body } = parse(&bytes).unwrap().unwrap();
            assert_eq!((status, cold, body.as_slice()), (200, true, b"hello".as_slice()));
        }
    }

    /// Answers each request after a millisecond.
    async fn slow_server() -> SocketAddr {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let serve = async |mut stream: TcpStream| {
            while stream.read(&mut [0; 256]).await.is_ok_and(|length| length > 0) {
                tokio::time::sleep(Duration::from_millis(1)).await;
                stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.unwrap();
            }
        };
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve(stream));
            }
        });
        address
    }

    #[tokio::test]
    async fn many_requests_share_few_connections() {
        let servers = [slow_server().await, slow_server().await, slow_server().await];
        let pool = Pool::new(servers.into_iter(), 2);
        let send_by = Instant::now() + Duration::from_secs(60);
        let exchange = async |index: usize| {
            let mut has_waited = false;
            let connection = pool.take(index % 3, send_by, &mut has_waited).await.unwrap();
            pool.exchange(index % 3, connection, &Message::default()).await.unwrap();
            has_waited
        };
        assert!(futures::future::join_all((0..90).map(exchange)).await.contains(&true));
    }
}
