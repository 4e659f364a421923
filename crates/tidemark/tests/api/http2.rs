//! HTTP/2: many requests on one connection, none of which may harm another.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use h2::client::{Builder, ResponseFuture, SendRequest};
use h2::{Reason, SendStream};
use http::Request;
use http::request::Builder as Head;
use serde_json::json;
use tidemark_lab::cluster::{Cluster, Node};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::client::{Answer, Client};
use crate::floods::start_with_tokens;
use crate::{FIRST, SECOND, TEST_TIMEOUT, eventually, set, start};

/// One connection, by prior knowledge.
struct Connection(SendRequest<Bytes>);

/// A request in flight. Dropping it resets its stream.
struct Pending(ResponseFuture, SendStream<Bytes>);

impl Connection {
    /// Each of its streams takes `window` bytes before the client has to read.
    async fn open(cluster: &Cluster, node: Node, window: u32) -> Self {
        let socket = TcpStream::connect(cluster.address(node)).await.unwrap();
        let mut builder = Builder::new();
        builder.initial_window_size(window).initial_connection_window_size(1 << 30);
        let (sender, driver) = builder.handshake(socket).await.unwrap();
        tokio::spawn(driver);
        Self(sender)
    }

    fn send(&self, head: Head, body: Option<String>) -> Pending {
        let sent = self.0.clone().send_request(head.body(()).unwrap(), body.is_none());
        let (response, mut stream) = sent.unwrap();
        body.into_iter().for_each(|body| stream.send_data(body.into(), true).unwrap());
        Pending(response, stream)
    }

    fn get(&self, target: &str) -> Pending {
        self.send(Request::get(format!("http://test{target}")), None)
    }

    fn write(&self, key: &str) -> Pending {
        self.send(write_head(), write_body(key))
    }
}

fn write_head() -> Head {
    Request::post("http://test/v1/write?timeout_ms=60000")
}

fn write_body(key: &str) -> Option<String> {
    Some(json!({"ops": [set(key, 1)]}).to_string())
}

impl Pending {
    async fn answer(self) -> Answer {
        let (head, mut stream) = timeout(TEST_TIMEOUT, self.0).await.unwrap().unwrap().into_parts();
        let mut body = Vec::new();
        while let Some(chunk) = stream.data().await.transpose().unwrap() {
            stream.flow_control().release_capacity(chunk.len()).unwrap();
            body.extend(chunk);
        }
        let headers = head.headers.iter();
        let headers = headers.map(|(name, it)| (name.to_string(), it.to_str().unwrap().into()));
        let body = String::from_utf8(body).unwrap();
        Answer { status: head.status.as_u16(), headers: headers.collect(), body }
    }
}

const WINDOW: u32 = 64 << 10;
/// Lets the client's connection write what it has been given.
const FLUSH: Duration = Duration::from_millis(100);

#[tokio::test]
async fn one_connection_carries_waiting_writes_a_watch_and_failures() {
    let (cluster, client) = start(1, &["--push-gap", "1s"]).await;
    let connection = Connection::open(&cluster, FIRST, WINDOW).await;
    let mut watch = connection.get("/v1/tables/t/watch").0.await.unwrap().into_body();
    let writes: Vec<_> = (0..100).map(|index| connection.write(&format!("S{index}"))).collect();

    connection.send(write_head(), Some("{".into())).answer().await.refused(400, "invalid");
    let too_large = connection.send(write_head(), Some(" ".repeat(5 << 20)));
    too_large.answer().await.refused(413, "too_large");
    connection.get("/nowhere").answer().await.problem(404, "not_found");
    let head = connection.send(Request::head("http://test/healthz"), None).answer().await;
    assert_eq!((head.status, &*head.headers["content-length"], &*head.body), (200, "3", ""));
    let mut slow = connection.0.clone();
    let post = Request::post("http://test/v1/write?timeout_ms=300").body(()).unwrap();
    let (response, body) = slow.send_request(post, false).unwrap();
    Pending(response, body).answer().await.refused(504, "timeout");

    join_all(writes.into_iter().map(Pending::answer)).await.iter().for_each(|it| drop(it.ok()));
    assert_eq!(client.keys().await.len(), 100);
    let mut events = String::new();
    while !events.contains("event: change") {
        events += str::from_utf8(&watch.data().await.unwrap().unwrap()).unwrap();
    }
}

#[tokio::test]
async fn writes_cancelled_during_a_pause_are_never_stamped_and_the_connection_stays_open() {
    // So many fill the socket, and so they wait for a PING. Their resets come first.
    cancel_writes_during_a_pause(300).await;
    let abandoned = cancel_writes_during_a_pause(100).await;
    // Otherwise the writes never got as far as the check, and this has tested nothing.
    assert!(abandoned > Some(0.0));
}

/// Returns how many were found to be cancelled only just before they would have been stamped.
async fn cancel_writes_during_a_pause(count: usize) -> Option<f64> {
    let (cluster, client) = start(1, &[]).await;
    let connection = Connection::open(&cluster, FIRST, WINDOW).await;
    connection.get("/v1/status").answer().await.ok();
    let closed = Connection::open(&cluster, FIRST, WINDOW).await;

    // When the replica resumes, each reset is in its socket, far behind the write that it cancels.
    cluster.pause(FIRST).unwrap();
    sleep(FLUSH).await;
    let mut cancelled: Vec<_> = (0..count).map(|_| connection.write("cancelled")).collect();
    let abandoned = closed.write("abandoned");
    sleep(FLUSH).await;
    cancelled.iter_mut().for_each(|write| write.1.send_reset(Reason::CANCEL));
    drop((abandoned, closed));
    sleep(FLUSH).await;
    cluster.resume(FIRST).unwrap();

    let saved = async || connection.write("waited").answer().await.status == 200;
    eventually("a write is saved", saved).await;
    assert_eq!(client.keys().await, ["waited"]);
    client.metric("tidemark_abandoned_writes_total").await
}

/// A frame of HTTP/2.
fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A cancellation that a full socket holds back comes before the answer to a PING.
#[tokio::test]
async fn after_its_socket_was_full_a_connection_is_pinged_before_a_write_is_stamped() {
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    const SETTINGS: u8 = 4;
    const PING: u8 = 6;
    const END_STREAM: u8 = 1;
    const END_HEADERS: u8 = 4;
    let (cluster, _) = start(1, &[]).await;
    let mut socket = TcpStream::connect(cluster.address(FIRST)).await.unwrap();
    // POST, http, the path and the authority.
    let head = b"\x83\x86\x04\x09/v1/write\x01\x04test";
    let body = format!("{:12000}", write_body("S1").unwrap());
    let mut bytes =
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])].concat();
    for stream in [1, 3, 5, 7, 9] {
        bytes.extend(frame(HEADERS, END_HEADERS, stream, head));
        bytes.extend(frame(DATA, END_STREAM, stream, body.as_bytes()));
    }
    cluster.pause(FIRST).unwrap();
    sleep(FLUSH).await;
    socket.write_all(&bytes).await.unwrap();
    cluster.resume(FIRST).unwrap();

    loop {
        let mut head = [0; 9];
        timeout(TEST_TIMEOUT, socket.read_exact(&mut head)).await.unwrap().unwrap();
        assert_ne!(head[3], HEADERS, "a write was answered before any PING");
        if head[3] == PING {
            break;
        }
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        socket.read_exact(&mut vec![0; length as usize]).await.unwrap();
    }
}

#[tokio::test]
async fn a_write_that_is_cancelled_while_it_waits_for_its_session_is_never_stamped() {
    let (cluster, first) = start(2, &[]).await;
    let (second, connection) =
        (Client::of(&cluster, SECOND), Connection::open(&cluster, SECOND, WINDOW).await);
    let in_flight = async || second.metric("tidemark_http_requests_in_flight").await;
    cluster.cut(SECOND).await.unwrap();
    let saved = first.write(&[set("first", 1)]).await.ok();
    let head = || write_head().header("tidemark-session", saved["session"].as_str().unwrap());

    let cancelled = connection.send(head(), write_body("cancelled"));
    sleep(FLUSH).await;
    drop(cancelled);
    eventually("it is dropped", async || in_flight().await == Some(0.0)).await;
    cluster.heal(SECOND).await.unwrap();

    let saved = async || connection.send(head(), write_body("waited")).answer().await.status == 200;
    eventually("a write is saved", saved).await;
    assert_eq!(second.keys().await, ["first", "waited"]);
}

#[tokio::test]
async fn the_authority_is_checked_as_the_host_is() {
    let (cluster, _) = start(1, &[]).await;
    let connection = Connection::open(&cluster, FIRST, WINDOW).await;
    let status = async |authority: &str, name: &str, value: &str| {
        let head = Request::get(format!("http://{authority}/v1/status")).header(name, value);
        connection.send(head, None).answer().await.status
    };
    assert_eq!(status("localhost:7400", "origin", "http://localhost:7400").await, 200);
    assert_eq!(status("localhost:7400", "origin", "http://evil.test").await, 403);
    assert_eq!(status("evil.test:7400", "accept", "*/*").await, 403);
    assert_eq!(status("evil.test:7400", "host", "localhost:7400").await, 403);
}

#[tokio::test]
async fn a_client_without_a_token_can_hold_only_a_few_answers() {
    let tokens = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&tokens, "read eyes").unwrap();
    let (cluster, _) = start(1, &["--token-file", tokens.path().to_str().unwrap()]).await;
    // The client reads no byte of any answer.
    let stranger = Connection::open(&cluster, FIRST, 0).await;
    let answers = join_all((0..100).map(|_| stranger.get("/metrics").0)).await;
    let is_refused = |error: &h2::Error| error.reason() == Some(Reason::REFUSED_STREAM);
    assert!(answers.iter().filter(|it| it.as_ref().is_err_and(is_refused)).count() > 90);

    // A token counts for its own request alone.
    let client = Connection::open(&cluster, FIRST, WINDOW).await;
    let head = Request::get("http://test/v1/status").header("authorization", "Bearer eyes");
    client.send(head, None).answer().await.ok();
    client.get("/v1/status").answer().await.problem(401, "unauthenticated");
}

fn with_token(head: Head, token: &str) -> Head {
    head.header("authorization", format!("Bearer {token}"))
}

#[tokio::test]
async fn a_new_connection_with_a_token_may_open_all_its_streams_at_once() {
    let (cluster, _) = start_with_tokens(&[]).await;
    let proxy = Connection::open(&cluster, FIRST, WINDOW).await;
    let call = |index: usize| match index % 100 {
        1 => (proxy.get("/readyz"), 200),
        2 => (proxy.get("/v1/status"), 401),
        3 => (proxy.send(with_token(write_head(), "eyes"), write_body("k")), 403),
        _ => (proxy.send(with_token(write_head(), "hands"), write_body("k")), 200),
    };
    let check = async |(pending, status): (Pending, u16)| {
        let answer = pending.answer().await;
        // A slow machine may have to shed some.
        let is_shed = answer.status == 429 && !answer.body.contains("too many");
        assert!(answer.status == status || is_shed, "{}", answer.body);
    };
    join_all((0..2000).map(call).map(check)).await;
}

#[tokio::test]
async fn too_many_headers_fail_only_their_own_request() {
    let (cluster, _) = start_with_tokens(&[]).await;
    let connection = Connection::open(&cluster, FIRST, WINDOW).await;
    let write = |headers| {
        let head = (0..headers).fold(write_head(), |head, _| head.header("a", ""));
        connection.send(with_token(head, "hands"), write_body("k")).answer()
    };
    write(99).await.ok();
    write(1500).await.refused(413, "too_large");
    write(0).await.ok();
}

#[tokio::test]
async fn watches_leave_streams_for_writes() {
    let (cluster, _) = start_with_tokens(&["--max-connections=64", "--max-requests=64"]).await;
    let proxy = Connection::open(&cluster, FIRST, WINDOW).await;
    let watch = || with_token(Request::get("http://test/v1/tables/u/watch"), "eyes");
    let mut watches = Vec::new();
    while let Ok(watch) = proxy.send(watch(), None).0.await {
        watches.push(watch);
    }
    let write = |_| proxy.send(with_token(write_head(), "hands"), write_body("k")).answer();
    join_all((0..16).map(write)).await.iter().for_each(|answer| drop(answer.ok()));
}

#[tokio::test]
async fn connections_that_read_nothing_leave_room_for_small_answers() {
    let (cluster, client) = start(1, &["--max-bytes", "16MiB"]).await;
    client.write(&[set("large", "v".repeat(60_000))]).await.ok();
    let target = "/v1/tables/t/rows/large?timeout_ms=60000";
    let mut unread = Vec::new();
    // Alone, each would fill the budget.
    for _ in 0..8 {
        let connection = Connection::open(&cluster, FIRST, 0).await;
        unread.push(join_all((0..300).map(|_| connection.get(target).0)).await);
        if unread.len() == 1 {
            client.get(target).await.ok();
        }
    }
    let reserved = async || client.metric("tidemark_answer_bytes").await.unwrap();
    eventually("some is free", async || reserved().await <= f64::from(15 << 20)).await;
    client.get(target).await.ok();
}

#[tokio::test]
async fn an_answer_that_is_not_read_loses_its_memory_and_only_its_stream() {
    let (cluster, client) = start(1, &["--max-bytes", "1MiB"]).await;
    client.write(&[set("large", "v".repeat(60_000))]).await.ok();
    let connection = Connection::open(&cluster, FIRST, WINDOW).await;
    let names = json!({"rows": vec![json!({"table": "t", "key": "large"}); 500]});
    let read = || {
        let head = Request::post("http://test/v1/read?timeout_ms=60000");
        connection.send(head, Some(names.to_string()))
    };
    assert_eq!(read().answer().await.ok_keys().len(), 500);

    let _unread = read().0.await.unwrap();
    // An answer of up to an eighth of this budget is small, and has room of its own.
    let three = json!({"rows": vec![json!({"table": "t", "key": "large"}); 3]}).to_string();
    let large_read = async || {
        let head = Request::post("http://test/v1/read");
        connection.send(head, Some(three.clone())).answer().await.status
    };
    eventually("the budget is spent", async || large_read().await == 429).await;
    connection.write("small").answer().await.ok();
    eventually("the budget is back", async || large_read().await == 200).await;
}

#[tokio::test]
async fn writes_in_flight_are_saved_and_answered_before_a_shutdown() {
    let (cluster, _) = start(2, &["--push-gap", "2s"]).await;
    let connection = Connection::open(&cluster, FIRST, WINDOW).await;
    connection.write("first").answer().await.ok();
    let writes = [connection.write("in hand"), connection.write("in hand too")];
    sleep(FLUSH).await;
    connection.get("/v1/tables/t/rows/first").answer().await.ok();

    let (status, answers) =
        tokio::join!(cluster.terminate(FIRST), join_all(writes.map(Pending::answer)));
    assert!(status.unwrap().success() && answers.iter().all(|answer| answer.status == 200));
    assert_eq!(Client::of(&cluster, SECOND).keys().await, ["first", "in hand", "in hand too"]);
}

#[tokio::test]
async fn spaces_around_a_key_are_ignored_as_in_http_1() {
    let (cluster, client) = start(1, &[]).await;
    let (key, target) = (" order-17\t ", "/v1/write?timeout_ms=60000");
    client.with("Idempotency-Key", key).post(target, write_body("k").unwrap()).await.ok();
    let connection = Connection::open(&cluster, FIRST, 1 << 16).await;
    let again = connection.send(write_head().header("Idempotency-Key", key), write_body("k"));
    assert_eq!(again.answer().await.ok()["replayed"], true);
}

/// Health checks take turns too, so they tell how long the failing requests waited without a clock.
#[tokio::test]
async fn requests_of_a_read_token_that_fail_early_wait_for_turns() {
    const FAILED: &str = r#"tidemark_http_requests_total{call="unknown",code="not_found"} "#;
    for is_http2 in [false, true] {
        let (cluster, nobody) = start_with_tokens(&[]).await;
        let observer = Connection::open(&cluster, FIRST, WINDOW).await;
        let status = with_token(Request::get("http://test/v1/status"), "hands");
        observer.send(status, None).answer().await.ok();
        let http2 = Connection::open(&cluster, FIRST, WINDOW).await;
        let fail = || http2.send(with_token(Request::get("http://test/v1/none"), "eyes"), None);
        fail().answer().await.problem(404, "not_found");
        let mut http1 = nobody.connect().await;
        let failing = nobody.with("Authorization", "Bearer eyes").request("GET", "/v1/none", "");
        http1.send(&failing).await;
        http1.answer().await.problem(404, "not_found");

        cluster.pause(FIRST).unwrap();
        let _checks: Vec<_> = (0..300).map(|_| observer.get("/healthz")).collect();
        let metrics = observer.get("/metrics");
        sleep(FLUSH).await;
        let _failing: Vec<_> = (0..if is_http2 { 600 } else { 0 }).map(|_| fail()).collect();
        http1.send(failing.repeat(if is_http2 { 0 } else { 600 })).await;
        sleep(FLUSH).await;
        cluster.resume(FIRST).unwrap();

        let text = metrics.answer().await.body;
        let failed = text.lines().find_map(|line| line.strip_prefix(FAILED)).unwrap();
        assert!(failed.parse::<usize>().unwrap() < 400, "{failed} went ahead; HTTP/2: {is_http2}");
    }
}

#[tokio::test]
async fn watches_that_are_not_read_end_before_their_small_batches_fill_memory() {
    let (cluster, client) = start(1, &["--max-bytes", "1MiB"]).await;
    // The window has room for the first bookmark, and not for the row.
    let connection = Connection::open(&cluster, FIRST, 4 << 10).await;
    let ends = FuturesUnordered::new();
    for _ in 0..300 {
        let mut watch = connection.get("/v1/tables/t/watch").0.await.unwrap().into_body();
        ends.push(async move {
            let mut text = Vec::new();
            while let Some(chunk) = watch.data().await {
                text.extend(chunk.ok()?);
            }
            Some(text)
        });
    }
    client.write(&[set("row", "v".repeat(20_000))]).await.ok();
    // Those that hold a batch are reset in the end. The others end between two events.
    let text = ends.filter_map(std::future::ready).next().await.expect("each held its batch");
    assert!(text.ends_with(b"\n\n"));
}

#[tokio::test]
async fn the_watches_of_one_token_leave_streams_for_another() {
    let (cluster, _) = start_with_tokens(&["--max-connections=100", "--max-requests=100"]).await;
    let mut open = Vec::new();
    for (token, expected) in [("eyes", 133), ("hands", 33)] {
        let (connection, before) = (Connection::open(&cluster, FIRST, WINDOW).await, open.len());
        let watch = || Request::get("http://test/v1/tables/t/watch?timeout_ms=60000");
        while let Ok(stream) = connection.send(with_token(watch(), token), None).0.await {
            assert_eq!(stream.status(), 200);
            open.push(stream);
        }
        assert!(open.len() - before >= expected, "{token} got {}", open.len() - before);
    }
}

#[tokio::test]
async fn a_client_that_never_backs_off_gets_fewer_streams_until_it_stops() {
    let (cluster, _) = start(1, &["--max-requests", "2048"]).await;
    let flood = Connection::open(&cluster, FIRST, WINDOW).await;
    let quiet = Connection::open(&cluster, FIRST, WINDOW).await;
    let read = |connection: &Connection| connection.get("/v1/tables/t/rows/k").answer();
    let limit = |connection: &Connection| connection.0.current_max_send_streams();
    read(&flood).await.ok();

    let mut reads = FuturesUnordered::from_iter((0..4096).map(|_| read(&flood)));
    let flooding = async {
        while limit(&flood) == 2048 {
            assert!([200, 429].contains(&reads.next().await.unwrap().status));
            reads.push(read(&flood));
        }
    };
    timeout(TEST_TIMEOUT, flooding).await.expect("the limit is lowered");
    read(&quiet).await.ok();
    assert_eq!(limit(&quiet), 2048);
    while let Some(answer) = reads.next().await {
        assert!([200, 429].contains(&answer.status));
    }
    eventually("the streams were given back", async || limit(&flood) == 2048).await;
    flood.write("k").answer().await.ok();
}
