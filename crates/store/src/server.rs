//! Starts and stops the store, and spreads its connections over threads.
//!
//! Each thread has a runtime of its own and keeps the connections that it is dealt. Threads then
//! share neither a run queue nor a timer wheel, and every request sets two timers.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{self, Handle};
use tokio::sync::oneshot;

use crate::crowd::{Crowd, Member};
use crate::disk::Disk;
use crate::network::Network;
use crate::{Config, Faults, Stats, Target, control, s3};

const MAX_THREADS: usize = 8;

/// A whole fleet connects at once when it starts. The kernel lowers this to its own limit.
const BACKLOG: u32 = 16_384;

/// Why a store did not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The data directory is in use, damaged or out of reach.
    #[error("cannot open the store in {}: {cause}", dir.display())]
    Data {
        /// The data directory.
        dir: PathBuf,
        /// What is wrong with it.
        cause: io::Error,
    },
    /// The address is taken, or is not this machine's.
    #[error("cannot listen on {addr}: {cause}; choose another address")]
    Listen {
        /// The address that was asked for.
        addr: SocketAddr,
        /// What is wrong with it.
        cause: io::Error,
    },
    /// The system is out of threads or file descriptors.
    #[error("cannot start the store's threads: {0}")]
    Threads(io::Error),
}

/// Runs a store until `shutdown` completes.
pub async fn serve(config: Config, shutdown: impl Future<Output = ()>) -> Result<(), Error> {
    let starting = tokio::task::spawn_blocking(|| Server::start(config));
    let server = starting.await.expect("starting the store panicked")?;
    shutdown.await;
    tokio::task::spawn_blocking(|| drop(server)).await.expect("stopping the store panicked");
    Ok(())
}

/// A running store. It has threads of its own, needs no runtime around it, and stops when dropped.
pub struct Server {
    addr: SocketAddr,
    network: Arc<Network>,
    workers: Vec<Worker>,
    disk: Arc<Disk>,
}

impl Server {
    /// Recovers the data directory and starts serving. Blocks until the store takes requests.
    pub fn start(config: Config) -> Result<Self, Error> {
        let Config { listen, data, latency } = config;
        raise_open_file_limit();
        let disk = Arc::new(Disk::open(&data).map_err(|cause| Error::Data { dir: data, cause })?);
        let network = Arc::new(Network::new(latency, s3::service(disk.clone())));

        let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let workers: io::Result<Vec<_>> = (0..threads).map(Worker::start).collect();
        let workers = workers.map_err(Error::Threads)?;
        let runtimes: Vec<_> = workers.iter().map(|worker| worker.runtime.clone()).collect();

        let entered = workers[0].runtime.enter();
        let (listener, addr) =
            bind(listen).map_err(|cause| Error::Listen { addr: listen, cause })?;
        tokio::spawn(accept(listener, runtimes, network.clone(), disk.clone()));
        drop(entered);

        tracing::info!(%addr, %latency, objects = disk.usage().objects, "the store is serving");
        Ok(Self { addr, network, workers, disk })
    }

    /// The address that the store listens on.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// The value for `AWS_ENDPOINT_URL`.
    pub fn endpoint(&self) -> String {
        format!("http://{}", self.addr)
    }

    /// What `GET /_store/stats` answers.
    pub fn stats(&self) -> Stats {
        self.network.clients.stats(self.disk.usage())
    }

    /// Replaces the faults of `target`, as `PUT /_store/faults/{target}` does.
    pub fn set_faults(&self, target: Target, faults: Faults) {
        self.network.faults.set(target, faults);
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // Whatever was acknowledged is on disk already, so requests under way are simply cut off.
        self.workers.clear();
    }
}

/// A thread that runs a runtime until it is dropped.
struct Worker {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl Worker {
    fn start(number: usize) -> io::Result<Self> {
        let (stop, stopped) = oneshot::channel();
        let (started, start) = std::sync::mpsc::channel();
        // The runtime lives and dies on its thread, since it may not be dropped inside another.
        let thread =
            thread::Builder::new().name(format!("store-http-{number}")).spawn(move || {
                let mut builder = runtime::Builder::new_current_thread();
                match builder
                    .enable_all()
                    .thread_name("store-file")
                    .max_blocking_threads(64)
                    .build()
                {
                    Ok(runtime) => {
                        let _ = started.send(Ok(runtime.handle().clone()));
                        let _ = runtime.block_on(stopped);
                    }
                    Err(error) => drop(started.send(Err(error))),
                }
            })?;
        let runtime = start.recv().map_err(io::Error::other)??;
        Ok(Self { runtime, running: Some((stop, thread)) })
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// Clients hold a connection for each request in flight, and a slow network means many of those.
fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    // Where the hard limit is "unlimited", that is not accepted as a soft limit.
    let current = maximum.or(Some(10_240));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

fn bind(addr: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if addr.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(addr)?;
    let bound = socket.local_addr()?;
    Ok((socket.listen(BACKLOG)?, bound))
}

async fn accept(
    listener: TcpListener,
    runtimes: Vec<Handle>,
    network: Arc<Network>,
    disk: Arc<Disk>,
) {
    let mut crowd = Crowd::new();
    for runtime in runtimes.iter().cycle() {
        crowd.thin_out();
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => {
                runtime.spawn(converse(stream, crowd.member(), network.clone(), disk.clone()));
            }
            Err(error) => {
                // Clients see no error when descriptors run out, only silence, so say it here.
                tracing::error!(%error, "cannot accept a connection; is `ulimit -n` high enough?");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Serves one connection until either side closes it.
async fn converse(
    stream: std::net::TcpStream,
    member: Member,
    network: Arc<Network>,
    disk: Arc<Disk>,
) {
    let Ok(stream) = stream.set_nodelay(true).and_then(|()| TcpStream::from_std(stream)) else {
        return;
    };
    let (network, disk) = (&network, &disk);
    let member = &member;
    let service = service_fn(|request| async move {
        member.touch();
        if control::is_addressed(&request) {
            Ok(control::answer(request, network, disk).await)
        } else {
            network.carry(request).await
        }
    });
    let mut connection =
        pin!(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    let ending = tokio::select! {
        biased;
        ending = &mut connection => ending,
        () = member.dismissed() => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = ending {
        tracing::trace!(%error, "a connection ended abruptly");
    }
}
