//! The pool against a scripted server. The decisions that depend on time are tested in `group`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequestBody};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{advance, sleep, timeout};

use super::estimates::StoreEstimates;
use super::host::HostPool;
use super::{Connector, Descriptors, DialOptions, Dialer, PoolClass, PoolContext, exchange};
use crate::{Env, StoreClock};

const TIDE: &str = "tides/database/0/term/000000000004";
pub const OBJECT: &str = "etag: \"1\"\r\nlast-modified: Fri, 15 Jan 2027 08:00:00 GMT";
const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

pub fn spawn(task: impl Future<Output = ()> + Send + 'static) {
    tokio::runtime::Handle::current().spawn(task);
}

pub(super) fn context(clock: StoreClock) -> PoolContext {
    let (credentials, counters) = Default::default();
    let descriptors = Descriptors::of_home();
    PoolContext { clock, credentials, counters, descriptors, signer: None }
}

/// Answers each request according to its path, with the number of its connection.
#[derive(Default)]
struct Server {
    url: String,
    /// The connection and path of each request.
    requests: Mutex<Vec<(usize, String)>>,
    accepted: AtomicUsize,
    closed: Mutex<Vec<usize>>,
    /// The connections with a lower number close on their next request.
    close_below: AtomicUsize,
    /// The connections with a lower number never answer.
    drop_below: AtomicUsize,
    /// The connections with a lower number answer with the status that the path names.
    fail_below: AtomicUsize,
    release: Notify,
}

impl Server {
    async fn start() -> (Arc<Self>, HttpClient) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server = Arc::new(Self { url, ..Self::default() });
        let shared = server.clone();
        spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let number = shared.accepted.fetch_add(1, Ordering::SeqCst);
                let server = shared.clone();
                spawn(async move {
                    server.serve(BufReader::new(stream), number).await;
                    server.closed.lock().push(number);
                });
            }
        });
        (server, client())
    }

    async fn serve(&self, mut stream: BufReader<TcpStream>, number: usize) -> Option<()> {
        loop {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                stream.read_line(&mut head).await.ok().filter(|&length| length > 0)?;
            }
            let path = head.split(' ').nth(1)?[1..].to_owned();
            self.requests.lock().push((number, path.clone()));
            if number < self.close_below.load(Ordering::SeqCst) {
                return None;
            } else if number < self.drop_below.load(Ordering::SeqCst) {
                continue;
            } else if path == "held" {
                self.release.notified().await;
            }
            let (status, body) = match &*path {
                _ if number < self.fail_below.load(Ordering::SeqCst) => {
                    (path.rsplit('/').next()?, String::new())
                }
                "moved" => ("307 Moved\r\nlocation: /here/moved", String::new()),
                _ if path.ends_with("dated") => {
                    ("404 Not Found\r\ndate: Fri, 15 Jan 2027 08:00:00 GMT", NO_SUCH_KEY.into())
                }
                _ if path.ends_with("failed") => {
                    ("502 Bad Gateway\r\ndate: Thu, 15 Jan 2037 08:00:00 GMT", String::new())
                }
                TIDE => ("200 OK", format!("{number:60000}")),
                "large" => ("200 OK", "x".repeat(8 << 20)),
                _ => ("200 OK", number.to_string()),
            };
            let length = body.len();
            let head = format!("HTTP/1.1 {status}\r\n{OBJECT}\r\ncontent-length: {length}\r\n\r\n");
            if path == TIDE {
                // As from a distant store.
                sleep(Duration::from_millis(100)).await;
            }
            stream.write_all(head.as_bytes()).await.ok()?;
            stream.write_all(body.as_bytes()).await.ok()?;
        }
    }

    /// The connection that answered.
    async fn get(&self, client: &HttpClient, path: &str) -> Result<usize, HttpError> {
        let body = get(client, &format!("{}/{path}", self.url)).await?;
        Ok(body.trim().parse().unwrap())
    }

    /// A pool for this server, in a process that may have this many open `files`.
    fn pool(&self, files: usize) -> Arc<HostPool> {
        let options = DialOptions::parse(&ClientOptions::new().with_allow_http(true)).unwrap();
        let dialer = Dialer::new(&self.url.parse().unwrap(), &options).unwrap();
        HostPool::start(dialer, Descriptors::new(files), Arc::default())
    }

    fn connections_of(&self, path: &str) -> Vec<usize> {
        let requests = self.requests.lock();
        requests.iter().filter(|(_, it)| it == path).map(|&(number, _)| number).collect()
    }
}

pub fn connector() -> Connector {
    Connector::Pooled(context(StoreClock::new(Env::system(0))))
}

fn client() -> HttpClient {
    connector().connect(&ClientOptions::new().with_allow_http(true)).unwrap()
}

pub async fn get(client: &HttpClient, url: &str) -> Result<String, HttpError> {
    let request = http::Request::get(url).body(HttpRequestBody::empty()).unwrap();
    let body = client.execute(request).await?.into_body().bytes().await?;
    Ok(String::from_utf8(body.into()).unwrap())
}

async fn until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect("the condition never held");
}

#[tokio::test]
async fn an_abandoned_request_gives_its_connection_back() {
    let (server, client) = Server::start().await;
    tokio::select! {
        _ = server.get(&client, "held") => unreachable!(),
        () = until(|| !server.connections_of("held").is_empty()) => {}
    }
    server.release.notify_one();
    let held = server.connections_of("held")[0];
    loop {
        let both = tokio::try_join!(server.get(&client, "a"), server.get(&client, "b")).unwrap();
        assert!(!server.closed.lock().contains(&held));
        if both.0 == held || both.1 == held {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_answer_costs_its_connection_only_if_other_answers_are_prompt() {
    // While a blocking task runs, only `advance` moves the clock.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::runtime::Handle::current().spawn_blocking(move || ended.recv());
    // The milliseconds that other reads take, if any are answered.
    for (others_take, is_kept) in [(Some(2_500), true), (None, true), (Some(10), false)] {
        let (server, _) = Server::start().await;
        let pool = server.pool(1024);
        let send = async |path: &str| {
            let request = http::Request::get(format!("{}/{path}", server.url));
            let request = request.body(HttpRequestBody::empty()).unwrap();
            let (response, _) = exchange::send(&pool, PoolClass::Other, &request).await.unwrap();
            response.into_body().bytes().await.unwrap();
        };
        send("first").await;
        let arrival = async {
            while server.connections_of("held").is_empty() {
                yield_now().await;
            }
        };
        tokio::select! {
            () = send("held") => unreachable!(),
            () = arrival => {}
        }
        for _ in 0..50 {
            if let Some(ms) = others_take {
                let store = &mut pool.state.lock().store;
                store.answered(http::StatusCode::OK, 1, false);
                store.timed_read(Duration::from_millis(ms), true);
            }
            advance(Duration::from_millis(50)).await;
            yield_now().await;
        }
        server.release.notify_one();
        let held = server.connections_of("held")[0];
        let is_reused = || server.connections_of("next").contains(&held);
        while !is_reused() && !server.closed.lock().contains(&held) {
            // With this many at once, every idle connection gets one.
            let opened = server.accepted.load(Ordering::SeqCst);
            futures::future::join_all((0..opened).map(|_| send("next"))).await;
        }
        assert_eq!(is_reused(), is_kept, "other reads take {others_take:?} ms");
    }
}

#[tokio::test]
async fn a_request_is_sent_again_once_if_its_connection_closes() {
    let (server, client) = Server::start().await;
    let first = server.get(&client, "first").await.unwrap();
    server.close_below.store(first + 1, Ordering::SeqCst);
    assert_ne!(server.get(&client, "second").await.unwrap(), first);

    server.close_below.store(usize::MAX, Ordering::SeqCst);
    assert!(server.get(&client, "third").await.is_err());
    assert_eq!(server.connections_of("third").len(), 2);
}

#[tokio::test]
async fn a_refused_connection_fails_the_request_with_its_cause() {
    // The port stays reserved, but nothing listens on it.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}/a", socket.local_addr().unwrap());
    let error = get(&client(), &url).await.unwrap_err();
    assert_eq!(error.kind(), HttpErrorKind::Connect);
    assert!(error.to_string().contains("refused"), "{error}");
}

#[tokio::test]
async fn silence_closes_the_idle_connections_too() {
    let (server, client) = Server::start().await;
    server.get(&client, "first").await.unwrap();
    until(|| server.accepted.load(Ordering::SeqCst) >= 2).await;
    server.drop_below.store(2, Ordering::SeqCst);
    tokio::select! {
        _ = server.get(&client, "lost") => {}
        () = until(|| server.closed.lock().iter().any(|&number| number < 2)) => {}
    }
    assert!(server.get(&client, "next").await.unwrap() >= 2);
}

#[tokio::test]
async fn spare_connections_for_tides_are_warmed_up_and_kept_from_other_requests() {
    let (server, client) = Server::start().await;
    let mut sent = 0;
    while server.connections_of(TIDE).len() == sent {
        server.get(&client, TIDE).await.unwrap();
        sent += 1;
        assert!(sent < 300, "no warm-up request was sent");
    }
    let burst = futures::future::try_join_all((0..20).map(|_| server.get(&client, "file")));
    let others = burst.await.unwrap();
    assert!(server.connections_of(TIDE).iter().all(|number| !others.contains(number)));
}

#[tokio::test]
async fn connections_that_give_only_errors_are_replaced_also_behind_a_proxy() {
    let replaced = async |status: u16, is_proxied: bool| {
        let (server, mut client) = Server::start().await;
        if is_proxied {
            let options = ClientOptions::new().with_allow_http(true).with_proxy_url(&server.url);
            client = connector().connect(&options).unwrap();
        }
        server.get(&client, "first").await.unwrap();
        server.fail_below.store(server.accepted.load(Ordering::SeqCst), Ordering::SeqCst);
        // Fewer requests than a connection may serve, in less than its idle timeout.
        for _ in 0..50 {
            let body = get(&client, &format!("{}/{status}", server.url)).await;
            if body.is_ok_and(|body| !body.is_empty()) {
                return;
            }
            sleep(Duration::from_millis(100)).await;
        }
        panic!("a connection that answers {status} is kept; proxied: {is_proxied}");
    };
    let cases =
        [404, 502, 503].into_iter().flat_map(|it| [replaced(it, false), replaced(it, true)]);
    futures::future::join_all(cases).await;
}

#[tokio::test]
async fn an_error_is_not_taken_for_the_round_trip_to_the_store() {
    let (server, _) = Server::start().await;
    let pool = server.pool(1024);
    for path in [TIDE, "failed"] {
        let request = http::Request::get(format!("{}/{path}", server.url));
        let request = request.body(HttpRequestBody::empty()).unwrap();
        exchange::send(&pool, PoolClass::Other, &request).await.unwrap();
    }
    assert!(pool.state.lock().store.round_trip() >= Duration::from_millis(100));
}

#[test]
fn a_path_that_has_become_longer_soon_counts_as_healthy_but_a_queue_does_not() {
    for (latency_ms, is_healthy) in [(320, true), (2_000, false)] {
        let mut store = StoreEstimates::new();
        store.timed_read(Duration::from_millis(1), true);
        for _ in 0..40 {
            store.tick();
            store.timed_read(Duration::from_millis(latency_ms), true);
        }
        assert_eq!(store.is_healthy(), is_healthy);
    }
}

#[tokio::test]
async fn a_redirect_is_followed() {
    let (server, client) = Server::start().await;
    server.get(&client, "moved").await.unwrap();
    assert_eq!(server.connections_of("here/moved").len(), 1);
}

#[tokio::test]
async fn a_proxy_is_used() {
    let (proxy, _) = Server::start().await;
    let options = ClientOptions::new().with_allow_http(true).with_proxy_url(&proxy.url);
    get(&connector().connect(&options).unwrap(), "http://store.invalid/a").await.unwrap();
    assert!(proxy.requests.lock()[0].1.ends_with("store.invalid/a"));
}

#[tokio::test]
async fn the_date_of_the_store_is_noted_also_through_a_proxy_but_not_that_of_an_error() {
    let (server, _) = Server::start().await;
    let direct = ClientOptions::new().with_allow_http(true);
    let proxied = direct.clone().with_proxy_url(&server.url);
    for (options, url) in [(direct, &*server.url), (proxied, "http://store.invalid")] {
        let clock = StoreClock::new(Env::system(0));
        let client = Connector::Pooled(context(clock.clone())).connect(&options).unwrap();
        get(&client, &format!("{url}/failed")).await.unwrap();
        assert_eq!(clock.now_ms(), None);
        get(&client, &format!("{url}/dated")).await.unwrap();
        assert!(clock.now_ms().unwrap().contains(&1_800_000_000_999));
    }
}

#[tokio::test]
async fn plain_http_needs_permission() {
    let (server, _) = Server::start().await;
    let client = connector().connect(&ClientOptions::new()).unwrap();
    assert!(server.get(&client, "a").await.is_err());
    assert_eq!(server.accepted.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn a_large_answer_does_not_leave_its_connection_a_large_buffer() {
    let (server, client) = Server::start().await;
    let request = http::Request::get(format!("{}/large", server.url));
    let answer = client.execute(request.body(HttpRequestBody::empty()).unwrap()).await.unwrap();
    let reads = answer.into_body().bytes_stream().map(|chunk| chunk.unwrap().len());
    let largest = reads.collect::<Vec<_>>().await.into_iter().max().unwrap();
    assert!(largest <= 64 << 10, "one read took {largest} bytes");
}

#[tokio::test]
async fn a_burst_stays_within_its_share_of_the_open_files() {
    let (server, _) = Server::start().await;
    let pool = server.pool(128);
    let request = http::Request::get(format!("{}/small", server.url));
    let request = request.body(HttpRequestBody::empty()).unwrap();
    let send = async |_| {
        let (response, _) = exchange::send(&pool, PoolClass::Other, &request).await.unwrap();
        response.into_body().bytes().await.unwrap();
    };
    futures::future::join_all((0..80).map(send)).await;
    assert!(server.accepted.load(Ordering::SeqCst) <= 32);
}

#[test]
fn a_call_from_a_runtime_that_is_idle_or_has_ended_does_not_stop_later_ones() {
    use tokio::runtime::{Builder, Runtime};
    for (is_first, is_kept) in [(true, false), (false, false), (false, true)] {
        let main = Runtime::new().unwrap();
        let (server, client) = main.block_on(Server::start());
        if !is_first {
            main.block_on(server.get(&client, "first")).unwrap();
        }
        let other = Builder::new_current_thread().enable_all().build().unwrap();
        let burst = futures::future::join_all((0..20).map(|_| server.get(&client, "small")));
        other.block_on(async { drop(futures::FutureExt::now_or_never(burst)) });
        let _other = is_kept.then_some(other);
        // Only a new connection can answer the next request.
        main.block_on(async {
            for _ in 0..30 {
                server.close_below.store(server.accepted.load(Ordering::SeqCst), Ordering::SeqCst);
                let answer = timeout(Duration::from_secs(60), server.get(&client, "next"));
                answer.await.expect("no connection was opened").ok();
            }
        });
    }
}

#[tokio::test]
async fn only_a_rejection_is_reported_to_the_credentials() {
    let (server, _) = Server::start().await;
    server.fail_below.store(usize::MAX, Ordering::SeqCst);
    let flags = Arc::<super::CredentialFlags>::default();
    let clock = StoreClock::new(Env::system(0));
    let connector = Connector::Pooled(PoolContext { credentials: flags.clone(), ..context(clock) });
    let client = connector.connect(&ClientOptions::new().with_allow_http(true)).unwrap();
    for status in [400, 401, 403, 404, 503] {
        get(&client, &format!("{}/{status}", server.url)).await.ok();
        assert_eq!(flags.take_rejection(), status < 404, "{status}");
    }
}
