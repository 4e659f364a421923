//! A node's own way to the bucket, where it can be cut off, slowed down or frozen.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_bucket::{Host, Nonce, StoreClock};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::adapter::Backend;
use super::bandwidth::{Bandwidth, CHUNK};
use super::network::RESET;
use super::objects::Response;
use super::{Cut, Network, Request};
use crate::Region;
use crate::machine::Process;

/// Freezes a process at the first request that it matches.
struct Tripwire {
    matches: Box<dyn FnMut(&Request) -> bool + Send>,
    /// Whether that request has left by then.
    sent: bool,
    tripped: oneshot::Sender<()>,
}

/// Holds back the answers to the requests that it matches.
pub(crate) struct Lag {
    pub matches: Box<dyn Fn(&Request) -> bool + Send>,
    pub by: Duration,
}

/// Picks out some requests.
type RequestFilter = fn(&Request) -> bool;

/// A node's line to the bucket.
pub(crate) struct Line {
    region: Region,
    pub upload: Bandwidth,
    pub download: Bandwidth,
    pub cut: Mutex<Option<Cut>>,
    pub lag: Mutex<Option<Lag>>,
    /// The requests that vanish on their way.
    pub loses: Mutex<Option<RequestFilter>>,
    /// The share of requests that get a 503, whatever the store's state.
    pub unavailable: Mutex<Option<f64>>,
    tripwire: Mutex<Option<Tripwire>>,
}

impl Line {
    pub fn new(region: Region) -> Self {
        Self {
            region,
            upload: Bandwidth::default(),
            download: Bandwidth::default(),
            cut: Mutex::default(),
            lag: Mutex::default(),
            loses: Mutex::default(),
            unavailable: Mutex::default(),
            tripwire: Mutex::default(),
        }
    }

    /// Dropping the receiver takes the tripwire away.
    pub fn set_tripwire(
        &self,
        sent: bool,
        matches: impl FnMut(&Request) -> bool + Send + 'static,
    ) -> oneshot::Receiver<()> {
        let (tripped, receiver) = oneshot::channel();
        *self.tripwire.lock() = Some(Tripwire { matches: Box::new(matches), sent, tripped });
        receiver
    }

    pub fn clear_tripwire(&self) {
        self.tripwire.lock().take();
    }

    /// If `request` trips the wire, says whether it is to leave all the same.
    fn trip(&self, request: &Request) -> Option<bool> {
        let wire = self.tripwire.lock().take_if(|wire| (wire.matches)(request))?;
        wire.tripped.send(()).ok().map(|()| wire.sent)
    }
}

/// One process's connections to the bucket.
pub(crate) struct Link {
    pub network: Arc<Network>,
    pub line: Arc<Line>,
    pub process: Arc<Process>,
    pub clock: StoreClock,
}

impl Backend for Link {
    fn database(&self) -> Option<Nonce> {
        *self.network.database.lock()
    }

    async fn send(&self, database: Option<Nonce>, request: Request) -> Response {
        let Self { network, line, process, clock } = self;
        let (sent, sent_ms) = (Instant::now(), network.clock.now_ms());
        process.compute(request.body_size()).await;
        line.upload.transfer(request.body_size()).await;
        process.checkpoint().await;
        if let Some(sent) = line.trip(&request) {
            tracing::info!("FAULT: frozen just {} {request}", ["before", "after"][sent as usize]);
            process.freeze_after(0);
            if !sent {
                process.checkpoint().await;
            }
        }
        let cut = line.cut.lock().filter(|cut| cut.stops(&request));
        if let Some(cut) = cut {
            sleep(if cut.silent { Duration::MAX } else { Duration::from_millis(2) }).await;
            return RESET;
        }
        if line.loses.lock().is_some_and(|matches| matches(&request)) {
            return std::future::pending().await;
        }
        if line.unavailable.lock().is_some_and(|share| network.dice.chance(share)) {
            sleep(Duration::from_millis(2)).await;
            return Response::Failed("503 Service Unavailable");
        }
        let lag = line.lag.lock().as_ref().filter(|lag| (lag.matches)(&request)).map(|lag| lag.by);
        let (reply, answer) = oneshot::channel();
        let carry = network.clone().carry(process.clone(), database, request, line.region, reply);
        network.carrier.spawn(carry.boxed());
        if let Some(lag) = lag {
            sleep(lag).await;
        }
        match answer.await {
            Ok(failure @ Response::Failed(_)) => failure,
            Ok(response) => {
                // The store may read its clock at any time in between. The two ends are the worst.
                let ms = if sent_ms.is_multiple_of(2) { sent_ms } else { network.clock.now_ms() };
                clock.observe(sent, ms / 1000);
                response
            }
            Err(_) => std::future::pending().await,
        }
    }

    fn download(self: Arc<Self>, body: Bytes) -> BoxStream<'static, Bytes> {
        let offsets = (0..body.len()).step_by(CHUNK);
        let receive = move |offset: usize| {
            let (link, size) = (self.clone(), body.len());
            let chunk = body.slice(offset..size.min(offset + CHUNK));
            async move {
                link.line.download.transfer(chunk.len()).await;
                // An object is decoded once it is complete.
                if offset + chunk.len() == size {
                    link.process.compute(size).await;
                }
                chunk
            }
        };
        stream::iter(offsets).then(receive).boxed()
    }
}
