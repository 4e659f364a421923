//! An HTTP client that sends exactly the given bytes.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde_json::{Value, json};
use tidemark_lab::cluster::{Cluster, Node};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::{TEST_TIMEOUT, eventually};

/// Makes each call on a new connection.
#[derive(Clone)]
pub struct Client {
    addr: SocketAddr,
    host: String,
    headers: String,
}

impl Client {
    pub fn of(cluster: &Cluster, node: Node) -> Self {
        Self::at(cluster.address(node))
    }

    pub fn at(addr: SocketAddr) -> Self {
        Self { addr, host: "test".into(), headers: String::new() }
    }

    /// The same client, sending one more header.
    pub fn with(&self, name: &str, value: &str) -> Self {
        Self { headers: format!("{}{name}: {value}\r\n", self.headers), ..self.clone() }
    }

    pub fn with_token(&self, token: &str) -> Self {
        self.with("Authorization", &format!("Bearer {token}"))
    }

    /// The same client, naming another `Host`.
    pub fn with_host(&self, host: &str) -> Self {
        Self { host: host.into(), ..self.clone() }
    }

    /// The same client, in the session that got `answer`.
    pub fn after(&self, answer: &Value) -> Self {
        self.with("Tidemark-Session", answer["session"].as_str().unwrap())
    }

    pub async fn connect(&self) -> Connection {
        Connection(BufReader::new(TcpStream::connect(self.addr).await.unwrap()))
    }

    pub async fn is_listening(&self) -> bool {
        TcpStream::connect(self.addr).await.is_ok()
    }

    /// The bytes of a request.
    pub fn request(&self, method: &str, target: &str, body: impl AsRef<[u8]>) -> Vec<u8> {
        let (host, headers, body) = (&self.host, &self.headers, body.as_ref());
        let length = format!("Content-Length: {}\r\n", body.len());
        let head = format!("{method} {target} HTTP/1.1\r\nHost: {host}\r\n{headers}{length}\r\n");
        [head.as_bytes(), body].concat()
    }

    pub async fn send(&self, bytes: impl AsRef<[u8]>) -> Answer {
        let mut connection = self.connect().await;
        connection.send(bytes).await;
        connection.answer().await
    }

    pub async fn get(&self, target: &str) -> Answer {
        self.send(self.request("GET", target, "")).await
    }

    pub async fn post(&self, target: &str, body: impl AsRef<[u8]>) -> Answer {
        self.send(self.request("POST", target, body)).await
    }

    pub async fn write(&self, ops: &[Value]) -> Answer {
        self.post("/v1/write?timeout_ms=60000", json!({"ops": ops}).to_string()).await
    }

    /// Sends a POST but for its last byte, `}`, and waits until the server has accepted it.
    pub async fn begin_post(&self, target: &str, body: Value) -> Connection {
        let in_flight = async || self.metric("tidemark_http_requests_in_flight").await;
        let (before, mut connection) = (in_flight().await, self.connect().await);
        let request = self.request("POST", target, body.to_string());
        connection.send(request.strip_suffix(b"}").unwrap()).await;
        eventually("the request is accepted", async || in_flight().await > before).await;
        connection
    }

    /// Every key of the table `t` that has been saved anywhere.
    pub async fn keys(&self) -> Vec<String> {
        self.get("/v1/tables/t/rows?pull=strong&timeout_ms=60000").await.ok_keys()
    }

    /// The value of a series in `/metrics`.
    pub async fn metric(&self, series: &str) -> Option<f64> {
        let text = self.get("/metrics").await.body;
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }
}

/// A connection that a test drives step by step.
pub struct Connection(BufReader<TcpStream>);

/// Closing alone sends no FIN while a process that another test is starting has a copy of the
/// socket.
impl Drop for Connection {
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(self.0.get_ref(), rustix::net::Shutdown::Write);
    }
}

impl Connection {
    pub async fn send(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.write_all(bytes.as_ref()).await.unwrap();
    }

    /// The next answer. The body of a stream is left unread.
    pub async fn answer(&mut self) -> Answer {
        let head = self.head().await;
        let length = head.headers.get("content-length").map_or(0, |length| length.parse().unwrap());
        Answer { body: self.text(length).await, ..head }
    }

    /// The next answer, with its body left unread.
    pub async fn head(&mut self) -> Answer {
        let status_line = self.line().await;
        let status = status_line.split(' ').nth(1).expect("an answer").parse().unwrap();
        let mut headers = BTreeMap::new();
        while let Some((name, value)) = self.line().await.split_once(": ") {
            headers.insert(name.to_owned(), value.to_owned());
        }
        Answer { status, headers, body: String::new() }
    }

    /// The next piece of a stream, or `None` at its end.
    pub async fn chunk(&mut self) -> Option<String> {
        let length = usize::from_str_radix(&self.line().await, 16).expect("a chunk's length");
        let chunk = self.text(length).await;
        self.line().await;
        (length > 0).then_some(chunk)
    }

    pub async fn is_closed(&mut self) -> bool {
        timeout(TEST_TIMEOUT, self.0.read_u8()).await.is_ok_and(|byte| byte.is_err())
    }

    async fn line(&mut self) -> String {
        let mut line = String::new();
        timeout(TEST_TIMEOUT, self.0.read_line(&mut line))
            .await
            .expect("the server to speak")
            .unwrap();
        line.trim_end().to_owned()
    }

    async fn text(&mut self, length: usize) -> String {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).await.unwrap();
        String::from_utf8(bytes).unwrap()
    }
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: BTreeMap<String, String>,
    pub body: String,
}

impl Answer {
    /// The JSON of an answer that must be a success.
    #[track_caller]
    pub fn ok(&self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.json()
    }

    /// The JSON of any answer.
    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap()
    }

    /// The keys in a page of rows.
    #[track_caller]
    pub fn ok_keys(&self) -> Vec<String> {
        let key = |row: &Value| row["key"].as_str().unwrap().to_owned();
        self.ok()["rows"].as_array().unwrap().iter().map(key).collect()
    }

    /// The JSON of an answer that must be this problem.
    #[track_caller]
    pub fn problem(&self, status: u16, code: &str) -> Value {
        assert_eq!(self.status, status, "{}", self.body);
        assert_eq!(self.headers["content-type"], "application/problem+json");
        let problem: Value = serde_json::from_str(&self.body).unwrap();
        assert_eq!(problem["code"], code, "{problem}");
        assert!(problem["detail"].as_str().is_some_and(|detail| !detail.is_empty()), "{problem}");
        problem
    }

    /// Requires a write to have been refused with this problem.
    #[track_caller]
    pub fn refused(&self, status: u16, code: &str) {
        assert_eq!(self.problem(status, code)["outcome"], "refused");
    }
}
