//! Just enough HTTP/1.1 for the load, over one thread's pool of keep-alive connections.
//!
//! A general client neither keeps to a budget of file descriptors nor says for sure whether a failed
//! request was ever sent, which is the difference between a refused write and an unknown one.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use httparse::Status;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::bench::fleet::Fleet;

const READ_SIZE: usize = 1024;

/// An answer with any status.
#[derive(Debug)]
pub struct Response {
    pub status: u16,
    /// Whether the replica had to ask the bucket for rows.
    pub cold: bool,
    pub body: Vec<u8>,
}

/// Why there is no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Silence {
    NotSent,
    Unanswered,
}

struct Connection {
    stream: TcpStream,
    _slot: OwnedSemaphorePermit,
}

/// Connections to every replica, within a budget of file descriptors.
pub struct Pool {
    addresses: Vec<SocketAddr>,
    /// For each replica, the most recently used comes last.
    idle: RefCell<Vec<VecDeque<Connection>>>,
    slots: Arc<Semaphore>,
    /// Each request that waits for a slot holds a clone, for just as long as it waits.
    waiting: Rc<()>,
    /// How often a request has had to wait, because every connection was in use.
    pub waits: Cell<u64>,
}

impl Pool {
    pub fn new(fleet: &Fleet, budget: usize) -> Pool {
        Pool {
            addresses: fleet.replicas.iter().map(|replica| replica.address).collect(),
            idle: RefCell::new(fleet.replicas.iter().map(|_| VecDeque::new()).collect()),
            slots: Semaphore::new(budget).into(),
            waiting: Rc::default(),
            waits: Cell::new(0),
        }
    }

    /// Sends a request once. It is never retried.
    pub async fn exchange(
        &self,
        replica: usize,
        request: &[u8],
        deadline: Instant,
    ) -> Result<Response, Silence> {
        let mut silence = Silence::NotSent;
        let exchange = async {
            let mut connection = self.take(replica).await?;
            silence = Silence::Unanswered;
            connection.stream.write_all(request).await?;
            let response = read_response(&mut connection.stream).await?;
            // If others are waiting, closing the connection frees its slot for one of them.
            if Rc::strong_count(&self.waiting) == 1 {
                self.idle.borrow_mut()[replica].push_back(connection);
            }
            io::Result::Ok(response)
        };
        let result = timeout_at(deadline, exchange).await;
        result.ok().and_then(Result::ok).ok_or(silence)
    }

    async fn take(&self, replica: usize) -> io::Result<Connection> {
        let take_idle = || self.idle.borrow_mut()[replica].pop_back();
        let is_open = |connection: &Connection| {
            connection.stream.try_read(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        if let Some(connection) = std::iter::from_fn(take_idle).find(is_open) {
            return Ok(connection);
        }
        if self.slots.available_permits() == 0 && !self.close_one_idle() {
            self.waits.set(self.waits.get() + 1);
        }
        let waiting = self.waiting.clone();
        let slot = self.slots.clone().acquire_owned().await.map_err(io::Error::other)?;
        drop(waiting);
        let stream = TcpStream::connect(self.addresses[replica]).await?;
        stream.set_nodelay(true)?;
        Ok(Connection { stream, _slot: slot })
    }

    fn close_one_idle(&self) -> bool {
        let mut idle = self.idle.borrow_mut();
        idle.iter_mut().max_by_key(|pool| pool.len()).and_then(VecDeque::pop_front).is_some()
    }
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
}
