//! Accepting connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket};

use super::connection::{self, Connection};
use super::pauses::Backlog;
use super::provisional::{Scheduler, network_of};
use super::pushback::RefusalBudget;
use super::socket::is_readable;
use super::stream_table::TableRoom;
use super::{Budget, Certificate, Handler, Slots};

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
    pub async fn serve(self, handler: Arc<impl Handler>, connections: Slots, streams: Budget) {
        let (backlog, report_pauses) = Backlog::of_listener(handler.clone());
        tokio::select! {
            () = report_pauses => {}
            () = backlog.clear_when_empty(|| !is_readable(&self.socket)) => {}
            () = self.accept(handler, connections, streams, &backlog) => {}
        }
    }

    async fn accept(
        &self,
        handler: Arc<impl Handler>,
        connections: Slots,
        streams: Budget,
        backlog: &Backlog,
    ) {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let start =
            |handler: Arc<_>| Scheduler::start(move |it| Handler::shows_token(&*handler, it));
        let schedulers: Vec<_> = (0..threads).map(|_| start(handler.clone())).collect();
        let entries = streams.limit().saturating_mul(4).max(MIN_TABLE_ENTRIES);
        let tables = [entries; 2].map(TableRoom::new);
        let refusals = Arc::<RefusalBudget>::default();
        for scheduler in schedulers.iter().cycle() {
            let (stream, client) = match self.socket.accept().await {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                Err(error) => {
                    tracing::error!(%error, "cannot accept a connection; is `ulimit -n` too low?");
                    tokio::time::sleep(Duration::from_millis(100)).await;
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
            scheduler.add(connection, address, evicted, Box::pin(serving));
        }
    }
}
