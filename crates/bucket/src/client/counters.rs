//! The metrics of one client. They have the label `place` once the bucket's place has a name.

use metrics::{Counter, Label};
use parking_lot::{RwLock, RwLockReadGuard};

use super::class::KINDS;
use super::pool::PoolClass;

/// A client's counters, which its requests and its pool share.
pub(super) struct Counters(RwLock<Labelled>);

/// The counters for one value of the label.
pub(super) struct Labelled {
    place: Option<String>,
    /// Indexed as [`KINDS`].
    pub kinds: [KindCounters; KINDS.len()],
    /// Indexed by [`PoolClass`].
    pub classes: [ClassCounters; PoolClass::ALL.len()],
    pub resends: Counter,
    pub warm_ups: Counter,
}

pub(super) struct KindCounters {
    pub requests: Counter,
    pub bytes: Counter,
    pub hedges: Counter,
    pub failures: Counter,
    pub throttled: Counter,
}

pub(super) struct ClassCounters {
    pub opened: Counter,
    pub queued: Counter,
    pub handshake_waits: Counter,
    pub window_waits: Counter,
}

impl Counters {
    pub fn new(place: Option<&str>) -> Self {
        Self(RwLock::new(Labelled::new(place)))
    }

    pub fn get(&self) -> RwLockReadGuard<'_, Labelled> {
        self.0.read()
    }

    /// Counts under the label `place` from now on.
    pub fn relabel(&self, place: &str) {
        if self.get().place.as_deref() != Some(place) {
            *self.0.write() = Labelled::new(Some(place));
        }
    }
}

impl Default for Counters {
    fn default() -> Self {
        Self::new(None)
    }
}

impl Labelled {
    fn new(place: Option<&str>) -> Self {
        let counter = |name: &'static str, labels: &[(&'static str, &'static str)]| {
            let labels = labels.iter().map(|&(key, value)| Label::new(key, value));
            let place = place.map(|place| Label::new("place", place.to_owned()));
            metrics::counter!(name, Vec::from_iter(labels.chain(place)))
        };
        let of_kind = |kind| KindCounters {
            requests: counter("tidemark_store_requests_total", &[("kind", kind)]),
            bytes: counter("tidemark_store_bytes_total", &[("kind", kind)]),
            hedges: counter("tidemark_store_hedges_total", &[("kind", kind)]),
            failures: counter("tidemark_store_failures_total", &[("kind", kind)]),
            throttled: counter("tidemark_store_throttled_total", &[("kind", kind)]),
        };
        let of_class = |class: PoolClass| {
            let class = ("class", class.name());
            let waits = |cause| {
                counter("tidemark_store_connection_waits_total", &[class, ("cause", cause)])
            };
            ClassCounters {
                opened: counter("tidemark_store_connections_opened_total", &[class]),
                queued: waits("queue"),
                handshake_waits: waits("handshake"),
                window_waits: waits("window"),
            }
        };
        let extra = |reason| counter("tidemark_store_extra_requests_total", &[("reason", reason)]);
        Self {
            place: place.map(str::to_owned),
            kinds: KINDS.map(of_kind),
            classes: PoolClass::ALL.map(of_class),
            resends: extra("resend"),
            warm_ups: extra("warm_up"),
        }
    }
}
