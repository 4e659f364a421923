//! A process's connection to one bucket, which takes each request through the links on its way.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_bucket::{Host, Nonce, StoreClock};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::adapter::Backend;
use super::bandwidth::CHUNK;
use super::objects::Response;
use super::{Link, Network, Request, Sockets, Traffic};
use crate::Region;
use crate::machine::Process;

/// Pauses a process at the first request that it matches.
struct PauseTrigger {
    matches: Box<dyn FnMut(&Request) -> bool + Send>,
    /// Whether that request has left by then.
    sent: bool,
    fired: oneshot::Sender<()>,
}

/// A node's end of the network.
pub(crate) struct NodeLink {
    pub region: Region,
    /// The link of all of the node's requests.
    pub own: Arc<Link>,
    /// The links of its requests to each region's bucket.
    pub to_bucket: [Arc<Link>; 3],
    /// What the node has asked of each region's bucket.
    pub traffic: [Mutex<Traffic>; 3],
    /// The error of the next answer's date.
    pub wrong_date_ms: Mutex<i64>,
    pause_trigger: Mutex<Option<PauseTrigger>>,
}

impl NodeLink {
    pub fn new(name: &str, region: Region) -> Self {
        let to_bucket = |to: Region| Arc::new(Link::new(format!("{name}'s link to {}", to.name())));
        Self {
            region,
            own: Arc::new(Link::new(name.into())),
            to_bucket: Region::ALL.map(to_bucket),
            traffic: Default::default(),
            wrong_date_ms: Mutex::default(),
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

/// One process's connections to one bucket.
pub(crate) struct Connection {
    pub network: Arc<Network>,
    pub link: Arc<NodeLink>,
    /// The links from the node to the bucket, in order.
    pub route: [Arc<Link>; 4],
    pub sockets: Option<Sockets>,
    pub process: Arc<Process>,
    pub clock: StoreClock,
}

impl Connection {
    fn count(&self, add: impl Fn(&mut Traffic)) {
        add(&mut self.network.traffic_from(self.link.region));
        add(&mut self.link.traffic[self.network.region as usize].lock());
    }
}

impl Backend for Connection {
    fn database(&self) -> Option<Nonce> {
        *self.network.database.lock()
    }

    async fn send(&self, database: Option<Nonce>, request: Request) -> Response {
        let Self { network, link, route, sockets, process, clock } = self;
        let (sent, sent_ms) = (process.timer(), network.clock.now_ms());
        process.compute(request.body_size()).await;
        let overload = route.iter().find_map(|hop| hop.current_overload());
        tidemark_bucket::note_queued();
        let _connection =
            OptionFuture::from(overload.as_ref().map(|it| it.connect(&request))).await;
        tidemark_bucket::note_connected();
        let mut socket = None;
        if let Some(sockets) = sockets {
            let lease = socket.insert(sockets.lease(&request, &network.carrier).await);
            lease.upload(request.body_size()).await;
        }
        for hop in route {
            hop.upload.transfer(request.body_size()).await;
        }
        process.checkpoint().await;
        if let Some(sent) = link.fire_trigger(&request) {
            tracing::info!("FAULT: paused just {} {request}", ["before", "after"][sent as usize]);
            process.pause_after(0);
            if !sent {
                process.checkpoint().await;
            }
        }
        for hop in route {
            if let Some(refusal) = hop.refusal(&request, &network.rng).await {
                return refusal;
            }
        }
        if let Some(overload) = overload.as_ref().filter(|it| network.rng.chance(it.unavailable)) {
            sleep(overload.latency).await;
            return super::link::UNAVAILABLE;
        }
        let lags = route.iter().filter_map(|hop| hop.lag(&request));
        let lag = lags.chain(overload.as_ref().map(|it| it.latency)).max();
        self.count(|traffic| traffic.count(&request));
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
                if let Some(sockets) = &connection.sockets {
                    sockets.download(offset..offset + chunk.len()).await;
                }
                for hop in connection.route.iter().rev() {
                    hop.download.transfer(chunk.len()).await;
                }
                connection.count(|traffic| traffic.bytes_down += chunk.len() as u64);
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
