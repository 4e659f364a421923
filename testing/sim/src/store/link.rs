//! A stretch of the network, with the faults of the requests that pass through it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

use super::bandwidth::Bandwidth;
use super::network::RESET;
use super::objects::Response;
use super::overload::Overload;
use super::{Cut, Effect, PartialFault, Request};
use crate::SimRng;

/// How soon a sender hears that a link has refused its request.
const REFUSAL_DELAY: Duration = Duration::from_millis(2);
pub(super) const UNAVAILABLE: Response = Response::Failed("503 Service Unavailable");

/// A stretch of the network. A request passes through its node's link, the node's link to that
/// bucket, the link between their regions, and the bucket's link.
pub struct Link {
    name: String,
    pub(super) upload: Bandwidth,
    pub(super) download: Bandwidth,
    faults: Mutex<Faults>,
}

#[derive(Default)]
struct Faults {
    cut: Option<Cut>,
    lag: Option<Lag>,
    /// The requests that are dropped silently.
    loses: Option<fn(&Request) -> bool>,
    /// The share of requests that get a 503, whatever the store's state.
    unavailable: f64,
    partial: Option<PartialFault>,
    overload: Option<Arc<Overload>>,
}

/// Holds back the answers to the requests that it matches.
struct Lag {
    matches: Box<dyn Fn(&Request) -> bool + Send>,
    by: Duration,
}

/// What a link does with one request.
enum Verdict {
    Pass,
    Delay(Duration),
    Refuse(Response),
    Drop,
}

impl Link {
    pub(crate) fn new(name: String) -> Self {
        let (upload, download, faults) = Default::default();
        Self { name, upload, download, faults }
    }

    /// Cuts the link, until [`Self::reconnect`].
    pub fn cut_off(&self, cut: Cut) {
        tracing::info!("FAULT: {} is cut off: {cut:?}", self.name);
        self.faults.lock().cut = Some(cut);
    }

    /// Until [`Self::reconnect`], each request that `matches` lands on time, but is answered only
    /// `after` it was sent.
    pub fn delay_answers(
        &self,
        after: Duration,
        matches: impl Fn(&Request) -> bool + Send + 'static,
    ) {
        tracing::info!("FAULT: some answers to {} take {after:?}", self.name);
        self.faults.lock().lag = Some(Lag { matches: Box::new(matches), by: after });
    }

    /// Until [`Self::reconnect`], each request that `matches` vanishes on its way.
    pub fn lose_requests(&self, matches: fn(&Request) -> bool) {
        tracing::info!("FAULT: some requests of {} are lost", self.name);
        self.faults.lock().loses = Some(matches);
    }

    /// Until [`Self::reconnect`], this `share` of the requests gets a 503, as from a failing proxy.
    pub fn refuse_requests(&self, share: f64) {
        tracing::info!("FAULT: some requests of {} get a 503", self.name);
        self.faults.lock().unavailable = share;
    }

    /// Until [`Self::reconnect`], every answer takes `latency`, and the share `unavailable` of them are 503s.
    /// Only so many reads have `connections` at once, and as many writes.
    pub fn overload(&self, latency: Duration, unavailable: f64, connections: usize) {
        tracing::info!(?latency, unavailable, connections, "FAULT: {} is overloaded", self.name);
        self.faults.lock().overload = Some(Overload::new(latency, unavailable, connections).into());
    }

    pub(super) fn current_overload(&self) -> Option<Arc<Overload>> {
        self.faults.lock().overload.clone()
    }

    /// Until [`Self::reconnect`], some requests meet `fault`.
    pub fn impair(&self, fault: PartialFault) {
        tracing::info!("FAULT: {} has a {fault:?}", self.name);
        self.faults.lock().partial = Some(fault);
    }

    /// Ends the link's faults. A limit on its bandwidth stays.
    pub fn reconnect(&self) {
        if std::mem::take(&mut *self.faults.lock()).cut.is_some() {
            tracing::info!("{} is reconnected", self.name);
        }
    }

    /// Limits the link to so many bytes a second toward the buckets, and as many back, or lifts
    /// the limit.
    pub fn set_bandwidth(&self, bytes_per_second: Option<u64>) {
        tracing::info!("the bandwidth of {} is {bytes_per_second:?}", self.name);
        self.upload.set(bytes_per_second);
        self.download.set(bytes_per_second);
    }

    /// Sets that limit for downloads alone.
    pub fn set_download_bandwidth(&self, bytes_per_second: u64) {
        self.download.set(Some(bytes_per_second));
    }

    /// Takes `request` through the link. Returns the answer if the link refuses it, and never if
    /// the link drops it.
    pub(super) async fn refusal(&self, request: &Request, rng: &SimRng) -> Option<Response> {
        let verdict = self.faults.lock().verdict(request, rng);
        match verdict {
            Verdict::Pass => {}
            Verdict::Delay(time) => sleep(time).await,
            Verdict::Drop => std::future::pending().await,
            Verdict::Refuse(response) => {
                sleep(REFUSAL_DELAY).await;
                return Some(response);
            }
        }
        None
    }

    /// How long after `request` was sent its answer is held back.
    pub(super) fn lag(&self, request: &Request) -> Option<Duration> {
        self.faults.lock().lag.as_ref().filter(|lag| (lag.matches)(request)).map(|lag| lag.by)
    }
}

impl Faults {
    fn verdict(&self, request: &Request, rng: &SimRng) -> Verdict {
        if let Some(cut) = self.cut.filter(|cut| cut.stops(request)) {
            return if cut.silent { Verdict::Drop } else { Verdict::Refuse(RESET) };
        }
        if self.loses.is_some_and(|matches| matches(request)) {
            return Verdict::Drop;
        }
        if rng.chance(self.unavailable) {
            return Verdict::Refuse(UNAVAILABLE);
        }
        let fault = self.partial.filter(|fault| fault.matches(request) && rng.chance(fault.share));
        match fault.map(|fault| fault.effect) {
            Some(Effect::Lost) => Verdict::Drop,
            Some(Effect::Late(by)) => Verdict::Delay(by),
            Some(Effect::Denied) => Verdict::Refuse(Response::Failed("403 Forbidden")),
            Some(Effect::Unavailable) => Verdict::Refuse(UNAVAILABLE),
            None => Verdict::Pass,
        }
    }
}
