//! Accepting connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket};
use tokio::time::sleep;

use super::connection::{self, Connection};
use super::pauses::Backlog;
use super::provisional::{Scheduler, network_of};
use super::pushback::RefusalBudget;
use super::socket::is_readable;
use super::stream_table::TableRoom;
use super::{Budget, Certificate, Handler, ServingThreads, Slots};

/// How often the handler is asked for the last pause, and each thread's load is measured.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// When a replica fails, all of its clients come to the next one at once.
const BACKLOG: u32 = 4096;
/// `h2` may keep room for this many streams of clients that may only read, or for four times as many
/// as may be open, if that is more. Clients that may write have as much again.
const MIN_TABLE_ENTRIES: usize = 64 << 10;

/// A bound port.
pub struct Listener {
    socket: TcpListener,
    addr: SocketAddr,
    tls: Option<Arc<Certificate>>,
}

impl Listener {
    /// Binds `addr`.
    pub fn bind(addr: SocketAddr, tls: Option<Arc<Certificate>>) -> io::Result<Self> {
        let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(addr)?;
        Ok(Self { addr: socket.local_addr()?, socket: socket.listen(BACKLOG)?, tls })
    }

    /// The URL for clients.
    pub fn url(&self) -> String {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.addr)
    }

    /// Serves `handler` to as many clients as `connections` allows. Dropping the future closes the
    /// port, and lets the open connections finish. HTTP/2 connections share `streams`.
    pub async fn serve(
        self,
        handler: Arc<impl Handler>,
        connections: Slots,
        streams: Budget,
        threads: ServingThreads,
    ) {
        let (backlog, report_pause) = Backlog::of_listener();
        let run_checks = async {
            loop {
                sleep(CHECK_INTERVAL).await;
                report_pause(handler.resumed_at());
                backlog.clear_if_empty(|| !is_readable(&self.socket));
                threads.sample_main();
            }
        };
        tokio::select! {
            () = run_checks => {}
            () = self.accept(handler.clone(), connections, streams, &backlog, &threads) => {}
        }
    }

    async fn accept(
        &self,
        handler: Arc<impl Handler>,
        connections: Slots,
        streams: Budget,
        backlog: &Backlog,
        threads: &ServingThreads,
    ) {
        let workers = tokio::runtime::Handle::current().metrics().num_workers();
        let start =
            |handler: Arc<_>| Scheduler::start(move |it| Handler::shows_token(&*handler, it));
        let schedulers: Vec<_> = (0..workers).map(|_| start(handler.clone())).collect();
        let entries = streams.limit().saturating_mul(4).max(MIN_TABLE_ENTRIES);
        let tables = [entries; 2].map(TableRoom::new);
        let refusals = Arc::<RefusalBudget>::default();
        for scheduler in schedulers.iter().cycle() {
            let (stream, client) = match self.socket.accept().await {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                Err(error) => {
                    tracing::error!(%error, "cannot accept a connection; is `ulimit -n` too low?");
                    sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let address = network_of(client.ip());
            let (slot, evicted) = connections.take(address);
            let (backlog, streams, tables) =
                (backlog.of_connection(), streams.clone(), tables.clone());
            let connection =
                Arc::new(Connection::new(stream, slot, backlog, streams, tables, refusals.clone()));
            let (served, handler) = (connection.clone(), handler.clone());
            let tls = self.tls.as_deref().map(Certificate::acceptor);
            let serving = async move { connection::serve(&served, tls, &*handler).await };
            let serving = threads.serve(connection.clone(), Box::pin(serving));
            scheduler.add(connection, address, evicted, serving);
        }
    }
}
