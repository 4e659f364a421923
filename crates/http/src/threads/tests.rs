use std::sync::atomic::AtomicBool;

use http_body_util::{BodyExt, Empty};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::runtime::Builder;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::*;
use crate::{Budget, Handler, Listener, Peer, Request, Response, Slots, Unsent, respond};

/// Answers with the name of its thread. A request for `/held` first waits to be released.
struct Server {
    began: Instant,
    is_busy: AtomicBool,
    released: Semaphore,
    unsent: Unsent,
}

impl Handler for Server {
    async fn answer(&self, request: Request, peer: &Peer<'_>) -> Response {
        peer.confirm(None, None);
        if request.uri().path() == "/held" {
            self.released.acquire().await.unwrap().forget();
        }
        assert!(!peer.has_disconnected());
        respond("text/plain", std::thread::current().name().unwrap().as_bytes().to_vec())
    }

    async fn admit_anonymous(&self) {}

    fn is_short_of_cpu(&self) -> bool {
        false
    }

    fn is_allowed_write(&self, _: &Request) -> bool {
        true
    }

    fn shows_token(&self, _: &[u8]) -> bool {
        false
    }

    fn time_to_read(&self, _: Option<usize>) -> Option<Duration> {
        None
    }

    fn unsent(&self) -> &Unsent {
        &self.unsent
    }

    fn is_closing(&self) -> bool {
        false
    }

    fn resumed_at(&self) -> Option<Instant> {
        None
    }
}

impl ThreadHost for Arc<Server> {
    fn runtime(&self) -> io::Result<Runtime> {
        Builder::new_current_thread().enable_all().build()
    }

    fn prepare_thread(&self) {}

    fn cpu_time(&self) -> Duration {
        if self.is_busy.load(Relaxed) { self.began.elapsed().mul_f32(0.5) } else { Duration::ZERO }
    }

    fn core_wait(&self) -> Duration {
        Duration::ZERO
    }

    fn has_queue(&self) -> bool {
        false
    }
}

/// One connection, which fails the test if it is ever closed.
enum Client {
    Http1(hyper::client::conn::http1::SendRequest<Empty<bytes::Bytes>>),
    Http2(h2::client::SendRequest<bytes::Bytes>),
}

impl Client {
    async fn of_both_protocols(url: &str) -> [Self; 2] {
        let connect = async || TcpStream::connect(&url["http://".len()..]).await.unwrap();
        let stream = TokioIo::new(connect().await);
        let (http1, connection) = hyper::client::conn::http1::handshake(stream).await.unwrap();
        tokio::spawn(connection);
        let (http2, connection) = h2::client::handshake(connect().await).await.unwrap();
        tokio::spawn(connection);
        [Self::Http1(http1), Self::Http2(http2)]
    }

    /// Sends a request. The result tells whether a serving thread has answered it.
    async fn send(&mut self, path: &str) -> BoxFuture<'static, bool> {
        let request = http::Request::get(format!("http://server{path}"));
        match self {
            Self::Http1(sender) => {
                sender.ready().await.unwrap();
                let answer = sender.send_request(request.body(Empty::new()).unwrap());
                Box::pin(async {
                    answer.await.unwrap().collect().await.unwrap().to_bytes() == "tidemark-serve"
                })
            }
            Self::Http2(sender) => {
                let (answer, _) = sender.send_request(request.body(()).unwrap(), true).unwrap();
                Box::pin(async {
                    answer.await.unwrap().body_mut().data().await.unwrap().unwrap()
                        == "tidemark-serve"
                })
            }
        }
    }

    async fn wait_until_spread(&mut self, is_spread: bool) {
        while self.send("/").await.await != is_spread {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

#[tokio::test]
async fn connections_move_away_and_back_with_their_requests_in_progress() {
    let server = Arc::new(Server {
        began: Instant::now(),
        is_busy: AtomicBool::new(false),
        released: Semaphore::new(0),
        unsent: Unsent::new(1 << 20),
    });
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let (url, threads) = (listener.url(), ServingThreads::with_main());
    let _stop = threads.allow(2, server.clone());
    tokio::spawn(listener.serve(
        server.clone(),
        Slots::new(8, 8),
        Budget::new(64),
        threads.clone(),
    ));

    let test = async {
        let (mut held, mut clients) =
            (Client::of_both_protocols(&url).await, Client::of_both_protocols(&url).await);
        sleep(8 * CHECK_INTERVAL).await;
        for client in held.iter_mut().chain(&mut clients) {
            assert!(!client.send("/").await.await);
        }
        assert!(threads.0.state.lock().started.is_empty(), "a light load has started a thread");

        for is_busy in [true, false] {
            let answers = [held[0].send("/held").await, held[1].send("/held").await];
            server.is_busy.store(is_busy, Relaxed);
            for client in &mut clients {
                client.wait_until_spread(is_busy).await;
            }
            server.released.add_permits(2);
            futures::future::join_all(answers).await;
            for client in &mut held {
                client.wait_until_spread(is_busy).await;
            }
        }
    };
    timeout(Duration::from_secs(120), test).await.expect("the connections have not moved");
}
