//! Clients with no token, or one that may only read, which take all the CPU, memory or places that
//! they can.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tidemark_lab::cluster::{Cluster, Extras, Node, raise_open_file_limit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore};

use crate::client::Client;
use crate::{FIRST, TEST_TIMEOUT, config, eventually, set, start};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const END_HEADERS: u8 = 4;
/// The flags of a request that has no body.
const WHOLE: u8 = 5;
/// `GET /`, compressed.
const GET: &[u8] = b"\x82\x86\x84";

/// A replica and a compactor that ask for the token `eyes` or `hands`, and a client with neither.
pub async fn start_with_tokens(flags: &[&str]) -> (Cluster, Client) {
    raise_open_file_limit();
    let tokens = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&tokens, "read eyes\nwrite hands").unwrap();
    let token_flags = ["--token-file", tokens.path().to_str().unwrap()];
    let mut config = config(1, &[&token_flags, flags].concat());
    config.compactor = Extras::args(token_flags);
    let cluster = Cluster::start(config).await.unwrap();
    let client = Client::of(&cluster, FIRST);
    (cluster, client)
}

fn frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

/// The start of a connection, and `count` requests with this head.
fn requests(count: u32, head: &[u8]) -> Vec<u8> {
    let frames = (0..count).flat_map(|index| frame(HEADERS, WHOLE, 1 + 2 * index, head));
    PREFACE.iter().copied().chain(frames).collect()
}

async fn connect(cluster: &Cluster, node: Node, count: usize) -> Vec<TcpStream> {
    let mut sockets = Vec::new();
    for _ in 0..count {
        sockets.push(TcpStream::connect(cluster.address(node)).await.unwrap());
    }
    sockets
}

/// A head with this token. `method` is compressed.
fn head_with_token(method: u8, path: &str, token: &str) -> Vec<u8> {
    let (start, value) = ([method, 0x86, 4, path.len() as u8], format!("Bearer {token}"));
    [&start, path.as_bytes(), &[0x0f, 0x08, value.len() as u8], value.as_bytes()].concat()
}

/// Waits until the server has read all that was sent before, or has closed the connection. Returns
/// what it has sent.
async fn ping(socket: &mut TcpStream) -> Vec<u8> {
    let _ = socket.write_all(&frame(PING, 0, 0, b"the last")).await;
    let mut received = Vec::new();
    while !received.windows(8).any(|bytes| bytes == b"the last")
        && timeout(TEST_TIMEOUT, socket.read_buf(&mut received)).await.unwrap().unwrap_or(0) > 0
    {
    }
    received
}

/// Makes 800 connections send `flood` and end, all at once, just ahead of a token holder's request.
/// That request must not wait for all of them. It asks for the server's own count of them, so the
/// test measures no time.
async fn expect_to_overtake(cluster: &Cluster, http: reqwest::Client, url: &str, flood: &[u8]) {
    let status = async || http.get(format!("{url}/v1/status")).bearer_auth("eyes").send().await;
    eventually("the token is taken", async || status().await.is_ok_and(|it| it.status() == 200))
        .await;
    let open_connections = async || {
        let answer = http.get(format!("{url}/metrics")).send().await.unwrap();
        let text = answer.text().await.unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix("tidemark_http_connections "));
        value.unwrap().parse::<f64>().unwrap()
    };
    let mut strangers = connect(cluster, FIRST, 800).await;
    eventually("all are accepted", async || open_connections().await > 800.0).await;

    cluster.pause(FIRST).unwrap();
    sleep(Duration::from_millis(100)).await;
    for stranger in &mut strangers {
        stranger.write_all(flood).await.unwrap();
        stranger.shutdown().await.unwrap();
    }
    let resume = async {
        sleep(Duration::from_millis(100)).await;
        cluster.resume(FIRST).unwrap();
    };
    let (left, ()) = tokio::join!(open_connections(), resume);
    assert!(left > 50.0, "the token holder waited until only {left} connections were left");
}

#[tokio::test]
async fn a_token_holder_does_not_wait_for_the_first_requests_of_new_connections() {
    let (cluster, _) = start_with_tokens(&[]).await;
    let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let head = [GET, b"\x40\x01a\x00", &[0xbe; 200]].concat();
    expect_to_overtake(&cluster, http, &cluster.url(FIRST), &requests(20, &head)).await;
}

#[tokio::test]
async fn a_token_holder_does_not_wait_for_tls_handshakes() {
    raise_open_file_limit();
    let (cluster, _) = start(1, &[]).await;
    // The slowest kind of key that can be made here.
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let names = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let cert = names.self_signed(&key).unwrap();
    let files = [
        ("--tls-cert", cert.pem()),
        ("--tls-key", key.serialize_pem()),
        ("--token-file", "read eyes".to_owned()),
    ];
    let flags = files.map(|(flag, text)| {
        let path = cluster.dir().join(&flag[2..]);
        std::fs::write(&path, text).unwrap();
        format!("{flag}={}", path.display())
    });
    cluster.set_extras(FIRST, Extras::args(flags.iter().map(String::as_str)));
    cluster.restart(FIRST).await.unwrap();

    let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    let mut tls = ClientConnection::new(Arc::new(config), "test".try_into().unwrap()).unwrap();
    let mut hello = Vec::new();
    tls.write_tls(&mut hello).unwrap();

    let root = reqwest::Certificate::from_der(cert.der()).unwrap();
    let https = reqwest::Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
    let url = format!("https://{}", cluster.address(FIRST));
    expect_to_overtake(&cluster, https, &url, &hello).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn streams_without_a_token_take_bounded_memory() {
    let (cluster, _) = start_with_tokens(&[]).await;
    for node in [FIRST, Node::Compactor(0)] {
        let before = cluster.usage(node).rss_bytes;
        let mut strangers = connect(&cluster, node, 400).await;
        // A window of 0, so that no answer can leave.
        let mut flood = requests(2000, GET);
        flood.splice(PREFACE.len()..PREFACE.len(), frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]));
        for stranger in &mut strangers {
            let _ = stranger.write_all(&flood).await;
        }
        for stranger in &mut strangers {
            ping(stranger).await;
        }
        let grown = cluster.usage(node).rss_bytes.saturating_sub(before) >> 20;
        assert!(grown < 256, "{node:?} took {grown} MiB");
    }
}

#[tokio::test]
async fn a_client_that_breaks_the_protocol_adds_nothing_to_the_log() {
    let (cluster, _) = start_with_tokens(&[]).await;
    let stranger = &mut connect(&cluster, FIRST, 1).await[0];
    let unasked_acks = frame(PING, 1, 0, b"not sent").repeat(1000);
    stranger.write_all(&[PREFACE, &unasked_acks].concat()).await.unwrap();
    ping(stranger).await;
    assert!(cluster.log(FIRST).lines().count() < 100);
}

#[tokio::test]
async fn a_scraper_without_a_token_is_told_to_reconnect_and_loses_no_answer() {
    let (_cluster, scraper) = start_with_tokens(&[]).await;
    let mut connection = scraper.connect().await;
    for _ in 0..1000 {
        connection.send(scraper.request("GET", "/metrics", "")).await;
        let answer = connection.answer().await;
        assert_eq!(answer.status, 200);
        if answer.headers.get("connection").is_some_and(|value| value == "close") {
            return;
        }
    }
    panic!("the connection was never closed");
}

#[tokio::test]
async fn a_read_token_cannot_take_what_writes_need() {
    let large_write = [set("large", "v".repeat(60_000))];
    // Each limit, the length that the heads announce, and how much of that is sent.
    for (limit, announced, sent) in [
        ("--max-requests=16", 100, 0),
        ("--max-connections=16", 100, 0),
        ("--max-bytes=1MiB", 80 << 10, 0),
        ("--max-bytes=1MiB", 80 << 10, (80 << 10) - 1),
    ] {
        let (_cluster, nobody) = start_with_tokens(&[limit]).await;
        let [reader, writer] =
            ["eyes", "hands"].map(|token| nobody.with("Authorization", &format!("Bearer {token}")));
        let read = reader.request("POST", "/v1/read?timeout_ms=30000", vec![b' '; announced]);
        let mut held = Vec::new();
        for _ in 0..32 {
            let mut connection = reader.connect().await;
            connection.send(&read[..read.len() - announced + sent]).await;
            held.push(connection);
        }
        eventually("the reads hold their places", async || {
            nobody.metric("tidemark_http_requests_in_flight").await >= Some(9.0)
        })
        .await;
        writer.write(&large_write).await.ok();
        if limit.contains("bytes") && sent == 0 {
            let names = json!({"rows": vec![json!({"table": "t", "key": "none"}); 1000]});
            reader.post("/v1/read", names.to_string()).await.ok();
        }
    }
}

#[tokio::test]
async fn connections_that_once_had_many_streams_are_closed_before_their_tables_fill_memory() {
    let (cluster, _) = start_with_tokens(&[]).await;
    // The readers stay connected, and take nothing from the writers' room.
    let _readers = fill_stream_tables(&cluster, "eyes").await;
    fill_stream_tables(&cluster, "hands").await;
}

/// Opens 2,000 streams from `first_id` on, and cancels them.
fn burst_of_streams(first_id: u32, token: &str) -> Vec<u8> {
    // The bodies never come, so all of the streams are open at once.
    let head = head_with_token(0x83, "/v1/read?timeout_ms=30000", token);
    let streams = || (0..2000).map(|index| first_id + 2 * index);
    let heads = streams().flat_map(|id| frame(HEADERS, END_HEADERS, id, &head));
    heads.chain(streams().flat_map(|id| frame(RST_STREAM, 0, id, &[0, 0, 0, 8]))).collect()
}

async fn fill_stream_tables(cluster: &Cluster, token: &str) -> Vec<TcpStream> {
    let burst = [PREFACE, &burst_of_streams(1, token)].concat();
    let (mut readers, mut outcomes) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        // One at a time, so that none times out before its first request on a slow machine.
        let mut reader = connect(cluster, FIRST, 1).await.remove(0);
        let _ = reader.write_all(&burst).await;
        let received = ping(&mut reader).await;
        readers.push(reader);
        let has = |wanted: &[u8]| received.windows(wanted.len()).any(|bytes| bytes == wanted);
        let is_asked_to_close = has(&frame(GOAWAY, 0, 0, &[0; 8])[..9]);
        outcomes.push((has(b"the last"), is_asked_to_close));
    }
    outcomes.dedup();
    assert!(outcomes.starts_with(&[(true, false), (true, true)]), "{token}: {outcomes:?}");
    let mut open = Vec::new();
    for mut reader in readers {
        if ping(&mut reader).await.windows(8).any(|bytes| bytes == b"the last") {
            open.push(reader);
        }
    }
    assert!(open.len() * (2000 - 32) <= 64 << 10, "{token}: {} are open", open.len());
    open
}

#[tokio::test]
async fn tables_that_are_not_used_do_not_get_a_busy_writer_closed() {
    let (cluster, nobody) = start_with_tokens(&[]).await;
    nobody.with("Authorization", "Bearer hands").write(&[set("first", 1)]).await.ok();
    // These ignore the GOAWAY. They leave room for fewer than 600 streams.
    let mut idle = Vec::new();
    for _ in 0..33 {
        let mut socket = connect(&cluster, FIRST, 1).await.remove(0);
        let watch = requests(1, &head_with_token(0x82, "/v1/tables/t/watch", "hands"));
        socket.write_all(&[watch, burst_of_streams(3, "hands")].concat()).await.unwrap();
        ping(&mut socket).await;
        idle.push(socket);
    }
    let head = head_with_token(0x83, "/v1/write?timeout_ms=30000", "hands");
    let body = json!({"ops": [set("k", 1)]}).to_string();
    let ids = || (1..2000).step_by(2);
    let heads = ids().flat_map(|id| frame(HEADERS, END_HEADERS, id, &head));
    let bodies = ids().flat_map(|id| frame(0, 1, id, body.as_bytes()));
    let writes: Vec<_> = PREFACE.iter().copied().chain(heads).chain(bodies).collect();
    let writer = &mut connect(&cluster, FIRST, 1).await[0];
    writer.write_all(&[writes, frame(8, 0, 0, &[1, 0, 0, 0])].concat()).await.unwrap();
    let mut answered = 0;
    while answered < ids().count() {
        let mut head = [0; 9];
        let read = timeout(TEST_TIMEOUT, writer.read_exact(&mut head)).await.unwrap();
        read.unwrap_or_else(|_| panic!("closed after {answered} answers"));
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        writer.read_exact(&mut payload).await.unwrap();
        answered += usize::from(head[3] == HEADERS);
    }
}

/// Otherwise clients that obey every GOAWAY would fill the budget, and get writers closed.
#[tokio::test]
async fn a_watch_does_not_keep_a_connection_whose_table_is_wanted_back() {
    let (cluster, _) = start_with_tokens(&[]).await;
    let watch = requests(1, &head_with_token(0x82, "/v1/tables/t/watch", "hands"));
    let (burst, mut kept, mut closed) = (burst_of_streams(3, "hands"), Vec::new(), 0);
    while closed < 10 {
        assert!(kept.len() < 40, "none was asked to close");
        let mut socket = connect(&cluster, FIRST, 1).await.remove(0);
        socket.write_all(&[&watch[..], &burst].concat()).await.unwrap();
        let mut received = [ping(&mut socket).await, ping(&mut socket).await].concat();
        let ping_head = &frame(PING, 0, 0, &[0; 8])[..9];
        let Some(at) = received.windows(9).position(|bytes| bytes == ping_head) else {
            kept.push(socket);
            continue;
        };
        socket.write_all(&frame(PING, 1, 0, &received[at + 9..at + 17])).await.unwrap();
        let end = timeout(TEST_TIMEOUT, socket.read_to_end(&mut received)).await;
        end.expect("the connection ends").unwrap();
        closed += 1;
    }
}

#[tokio::test]
async fn one_client_cannot_take_all_the_places_for_reads() {
    // The flood's connections, the reads on each, and the other client's token.
    for (connections, reads, token) in [(1, 100, "eyes"), (100, 1, "hands")] {
        let (cluster, nobody) = start_with_tokens(&["--max-requests=64"]).await;
        // The bodies never come.
        let head = head_with_token(0x83, "/v1/read?timeout_ms=30000", "eyes");
        let heads = (0..reads).flat_map(|index| frame(HEADERS, END_HEADERS, 1 + 2 * index, &head));
        let flood: Vec<_> = PREFACE.iter().copied().chain(heads).collect();
        let mut sockets = Vec::new();
        for _ in 0..connections {
            let mut socket = connect(&cluster, FIRST, 1).await.remove(0);
            socket.write_all(&flood).await.unwrap();
            ping(&mut socket).await;
            sockets.push(socket);
        }
        let other = nobody.with("Authorization", &format!("Bearer {token}"));
        other.get("/v1/tables/t/rows/k").await.ok();
    }
}

#[tokio::test]
async fn a_first_request_may_come_after_many_more_connections_than_the_limit() {
    let (cluster, nobody) = start_with_tokens(&["--max-connections=16"]).await;
    let reader = nobody.with("Authorization", "Bearer eyes");
    // Paused, so that no connection times out on a slow machine. They are accepted in order.
    cluster.pause(FIRST).unwrap();
    let mut connection = reader.connect().await;
    let _strangers = connect(&cluster, FIRST, 400).await;
    cluster.resume(FIRST).unwrap();
    nobody.get("/healthz").await;
    connection.send(reader.request("GET", "/v1/status", "")).await;
    connection.answer().await.ok();
}

/// Some clients fail on any frame that follows a GOAWAY.
#[tokio::test]
async fn at_a_shutdown_every_http_2_answer_comes_before_the_goaway() {
    let (cluster, client) = start(1, &["--push-gap", "2s"]).await;
    client.write(&[set("first", 1)]).await.ok();
    let socket = &mut connect(&cluster, FIRST, 1).await[0];
    let body = json!({"ops": [set("in hand", 1)]}).to_string();
    let write = |id| {
        let head = frame(HEADERS, END_HEADERS, id, b"\x83\x86\x04\x09/v1/write");
        [head, frame(0, 1, id, body.as_bytes())].concat()
    };
    socket.write_all(&[PREFACE, &write(1), &write(3)].concat()).await.unwrap();
    let mut received = ping(socket).await;
    // So light a load has one thread, so an answer to a later request shows that it has the writes.
    client.get("/healthz").await;
    assert!(cluster.terminate(FIRST).await.unwrap().success());
    socket.read_to_end(&mut received).await.unwrap();

    let find = |wanted: &[u8]| received.windows(wanted.len()).position(|bytes| bytes == wanted);
    // There is none if a slow machine has let the writes be answered before the signal.
    let goaway = find(&frame(GOAWAY, 0, 0, &[0; 8])[..9]);
    assert!(
        goaway.is_none_or(|at| received[at..] == frame(GOAWAY, 0, 0, &[0, 0, 0, 3, 0, 0, 0, 0]))
    );
    assert_eq!(received.windows(7).filter(|bytes| bytes == b"\"saved\"").count(), 2);
}

/// Some clients fail on any frame that follows a GOAWAY.
#[tokio::test]
async fn an_http_2_scraper_without_a_token_gets_nothing_after_it_is_told_to_reconnect() {
    let (cluster, _) = start_with_tokens(&[]).await;
    let scraper = &mut connect(&cluster, FIRST, 1).await[0];
    let windows = [frame(4, 0, 0, &[0, 4, 1, 0, 0, 0]), frame(8, 0, 0, &[1, 0, 0, 0])];
    scraper.write_all(&[PREFACE, &windows.concat()].concat()).await.unwrap();
    for stream_id in (1..).step_by(2) {
        let request = frame(HEADERS, WHOLE, stream_id, b"\x82\x86\x04\x08/metrics");
        scraper.write_all(&request).await.unwrap();
        loop {
            let mut head = [0; 9];
            timeout(TEST_TIMEOUT, scraper.read_exact(&mut head)).await.unwrap().unwrap();
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            scraper.read_exact(&mut payload).await.unwrap();
            if head[3] == GOAWAY {
                // It names the last stream that was answered, and no error.
                assert_eq!(payload, [(stream_id - 2).to_be_bytes(), [0; 4]].concat());
                return assert_eq!(scraper.read(&mut head).await.unwrap_or(0), 0);
            } else if head[3..5] == [0, 1] {
                // The DATA frame that ends the answer.
                break;
            }
        }
    }
}

#[tokio::test]
async fn the_unfinished_bodies_of_a_limited_token_leave_room_for_those_of_another() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = crate::file(dir.path(), "tokens", "write a prefix=a\nwrite b prefix=b\n");
    let (_cluster, nobody) = crate::start(1, &["--token-file", &tokens, "--max-bytes=1MiB"]).await;
    let greedy = nobody.with_token("a");
    let write = greedy.request("POST", "/v1/write?timeout_ms=30000", vec![b' '; 80 << 10]);
    let mut held = Vec::new();
    for _ in 0..32 {
        let mut connection = greedy.connect().await;
        connection.send(&write[..write.len() - 1]).await;
        nobody.get("/healthz").await;
        held.push(connection);
    }
    eventually("the bodies hold their bytes", async || {
        nobody.metric("tidemark_http_requests_in_flight").await >= Some(6.0)
    })
    .await;
    nobody.with_token("b").write(&[set("b", "v".repeat(60_000))]).await.ok();
}
