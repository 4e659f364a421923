//! A node's link to the bucket, with the faults that affect that node alone.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_bucket::{Host, Nonce, StoreClock};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::adapter::Backend;
use super::bandwidth::{Bandwidth, CHUNK};
use super::network::RESET;
use super::objects::Response;
use super::{Cut, Effect, Network, PartialFault, Request};
use crate::Region;
use crate::machine::Process;

/// Pauses a process at the first request that it matches.
struct PauseTrigger {
    matches: Box<dyn FnMut(&Request) -> bool + Send>,
    /// Whether that request has left by then.
    sent: bool,
    fired: oneshot::Sender<()>,
}

/// Holds back the answers to the requests that it matches.
pub(crate) struct Lag {
    pub matches: Box<dyn Fn(&Request) -> bool + Send>,
    pub by: Duration,
}

/// Selects some requests.
type RequestFilter = fn(&Request) -> bool;

/// A node's link to the bucket.
pub(crate) struct NodeLink {
    region: Region,
    pub upload: Bandwidth,
    pub download: Bandwidth,
    pub cut: Mutex<Option<Cut>>,
    pub lag: Mutex<Option<Lag>>,
    /// The requests that are dropped silently.
    pub loses: Mutex<Option<RequestFilter>>,
    /// The share of requests that get a 503, whatever the store's state.
    pub unavailable: Mutex<Option<f64>>,
    /// The error of the next answer's date.
    pub wrong_date_ms: Mutex<i64>,
    pub partial_fault: Mutex<Option<PartialFault>>,
    pause_trigger: Mutex<Option<PauseTrigger>>,
}

impl NodeLink {
    pub fn new(region: Region) -> Self {
        Self {
            region,
            upload: Bandwidth::default(),
            download: Bandwidth::default(),
            cut: Mutex::default(),
            lag: Mutex::default(),
            loses: Mutex::default(),
            unavailable: Mutex::default(),
            wrong_date_ms: Mutex::default(),
            partial_fault: Mutex::default(),
            pause_trigger: Mutex::default(),
        }
    }

    /// Dropping the receiver removes the trigger.
    pub fn set_pause_trigger(
        &self,
        sent: bool,
        matches: impl FnMut(&Request) -> bool + Send + 'static,
    ) -> oneshot::Receiver<()> {
        let (fired, receiver) = oneshot::channel();
        *self.pause_trigger.lock() = Some(PauseTrigger { matches: Box::new(matches), sent, fired });
        receiver
    }

    pub fn clear_pause_trigger(&self) {
        self.pause_trigger.lock().take();
    }

    /// If `request` fires the trigger, says whether the request is sent before the pause.
    fn fire_trigger(&self, request: &Request) -> Option<bool> {
        let trigger = self.pause_trigger.lock().take_if(|trigger| (trigger.matches)(request))?;
        trigger.fired.send(()).ok().map(|()| trigger.sent)
    }
}

/// One process's connections to the bucket.
pub(crate) struct Connection {
    pub network: Arc<Network>,
    pub link: Arc<NodeLink>,
    pub process: Arc<Process>,
    pub clock: StoreClock,
}

impl Backend for Connection {
    fn database(&self) -> Option<Nonce> {
        *self.network.database.lock()
    }

    async fn send(&self, database: Option<Nonce>, request: Request) -> Response {
        let Self { network, link, process, clock } = self;
        let (sent, sent_ms) = (process.timer(), network.clock.now_ms());
        process.compute(request.body_size()).await;
        link.upload.transfer(request.body_size()).await;
        process.checkpoint().await;
        if let Some(sent) = link.fire_trigger(&request) {
            tracing::info!("FAULT: paused just {} {request}", ["before", "after"][sent as usize]);
            process.pause_after(0);
            if !sent {
                process.checkpoint().await;
            }
        }
        let cut = link.cut.lock().filter(|cut| cut.stops(&request));
        if let Some(cut) = cut {
            sleep(if cut.silent { Duration::MAX } else { Duration::from_millis(2) }).await;
            return RESET;
        }
        if link.loses.lock().is_some_and(|matches| matches(&request)) {
            return std::future::pending().await;
        }
        if link.unavailable.lock().is_some_and(|share| network.rng.chance(share)) {
            sleep(Duration::from_millis(2)).await;
            return Response::Failed("503 Service Unavailable");
        }
        let fault = link.partial_fault.lock().filter(|fault| fault.matches(&request));
        match fault.filter(|fault| network.rng.chance(fault.share)).map(|fault| fault.effect) {
            Some(Effect::Lost) => return std::future::pending().await,
            Some(Effect::Late(by)) => sleep(by).await,
            Some(effect) => {
                sleep(Duration::from_millis(2)).await;
                let is_denied = effect == Effect::Denied;
                return Response::Failed(if is_denied {
                    "403 Forbidden"
                } else {
                    "503 Service Unavailable"
                });
            }
            None => {}
        }
        let lag = link.lag.lock().as_ref().filter(|lag| (lag.matches)(&request)).map(|lag| lag.by);
        let (reply, answer) = oneshot::channel();
        let carry = network.clone().carry(process.clone(), database, request, link.region, reply);
        network.carrier.spawn(carry.boxed());
        if let Some(lag) = lag {
            sleep(lag).await;
        }
        match answer.await {
            Ok(failure @ Response::Failed(_)) => failure,
            Ok(response) => {
                // The store may read its clock at any time in between. The two ends are the worst.
                let ms = if sent_ms.is_multiple_of(2) { sent_ms } else { network.clock.now_ms() };
                let error_ms = std::mem::take(&mut *link.wrong_date_ms.lock());
                clock.observe(sent, ms.saturating_add_signed(error_ms) / 1000);
                response
            }
            Err(_) => std::future::pending().await,
        }
    }

    fn download(self: Arc<Self>, body: Bytes) -> BoxStream<'static, Bytes> {
        let offsets = (0..body.len()).step_by(CHUNK);
        let receive = move |offset: usize| {
            let (connection, size) = (self.clone(), body.len());
            let chunk = body.slice(offset..size.min(offset + CHUNK));
            async move {
                connection.link.download.transfer(chunk.len()).await;
                // An object is decoded once it is complete.
                if offset + chunk.len() == size {
                    connection.process.compute(size).await;
                }
                chunk
            }
        };
        stream::iter(offsets).then(receive).boxed()
    }
}
