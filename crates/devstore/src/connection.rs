//! Accepts connections, and hands each request to the control API or to the network.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use http::{Request, StatusCode};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tidemark_origin::OriginPolicy;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::connection_table::{ConnectionTable, TrackedConnection};
use crate::control;
use crate::disk::Disk;
use crate::network::Network;
use crate::network::link::Link;

/// Accepts connections, and assigns them to `runtimes` round-robin. Never returns.
pub async fn accept(
    listener: TcpListener,
    runtimes: Vec<Handle>,
    origins: Arc<OriginPolicy>,
    network: Arc<Network>,
    disk: Arc<Disk>,
) {
    let connections = Arc::new(ConnectionTable::new());
    for runtime in runtimes.iter().cycle() {
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => {
                let (tracked, origins) = (connections.register().await, origins.clone());
                runtime.spawn(serve_connection(
                    stream,
                    tracked,
                    origins,
                    network.clone(),
                    disk.clone(),
                ));
            }
            Err(error) => {
                // Clients see no error when descriptors run out, only a timeout, so log the cause
                // here.
                tracing::error!(%error, "cannot accept a connection; is `ulimit -n` high enough?");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Serves one connection until either side closes it.
async fn serve_connection(
    stream: std::net::TcpStream,
    tracked: TrackedConnection,
    origins: Arc<OriginPolicy>,
    network: Arc<Network>,
    disk: Arc<Disk>,
) {
    let Ok(stream) = stream.set_nodelay(true).and_then(|()| TcpStream::from_std(stream)) else {
        return;
    };
    let (origins, network, disk) = (&origins, &network, &disk);
    let (tracked, link) = (&tracked, &Link::open());
    let service = service_fn(|request: Request<Incoming>| async move {
        tracked.touch();
        if let Err(refusal) = origins.check(request.headers()) {
            link.end_request(Instant::now());
            Ok(control::text(StatusCode::FORBIDDEN, &refusal.to_string()))
        } else if control::is_control_request(&request) {
            link.end_request(Instant::now());
            Ok(control::answer(request, network, disk).await)
        } else {
            network.handle(request, link).await
        }
    });
    let mut connection =
        pin!(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    // `hyper` may panic if it runs while the system clock is before 1970.
    let clock_is_invalid =
        poll_fn(|_| if SystemTime::now() < UNIX_EPOCH { Poll::Ready(()) } else { Poll::Pending });
    let should_close = async {
        tokio::select! {
            () = tracked.evicted() => {}
            () = link.timed_out(), if network.latency.models_connections() => {}
        }
    };
    let result = tokio::select! {
        biased;
        () = clock_is_invalid => return tracing::error!("this machine's clock is set before 1970"),
        result = &mut connection => result,
        () = should_close => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::trace!(%error, "a connection ended abruptly");
    }
}
