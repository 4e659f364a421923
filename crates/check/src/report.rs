//! The results of a check. They serialise as JSON for programs, with the benchmark's names.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use crate::layout::Layout;

/// What a check has found. Every store in it has passed the tests.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub(crate) replicas: u32,
    pub(crate) writers: u32,
    pub(crate) writes_per_s: u32,
    pub(crate) stores: Vec<StoreReport>,
    pub(crate) predictions: Vec<Prediction>,
}

/// The error of a trial that ran out of time. That is no verdict on the store.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0}. The store has passed the tests of safety, but the check could not tell whether it is fast \
     enough: this machine may be short of CPU. Run the check again on an idle one"
)]
pub struct Inconclusive(pub(crate) String);

/// One bucket, as seen from this machine.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct StoreReport {
    pub region: String,
    pub url: String,
    pub put_ms: Percentiles,
    pub get_ms: Percentiles,
    /// A GET of a key that has no object.
    pub miss_ms: Percentiles,
    pub list_ms: Percentiles,
    /// A PUT straight after another of the same key.
    pub rewrite_ms: Percentiles,
    /// For one object, on one connection.
    pub upload_mb_per_s: f64,
    pub download_mb_per_s: f64,
    /// How far this machine's clock is at least ahead of the store's. Negative if it is behind.
    pub clock_skew_ms: i64,
}

/// What to expect of one layout.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Prediction {
    pub layout: Layout,
    /// The first has the compactors.
    pub regions: Vec<String>,
    #[serde(flatten)]
    pub timings: Timings,
    #[serde(flatten)]
    pub cost: Cost,
}

/// How long the writes of a trial took.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Timings {
    pub timed_writes: usize,
    pub failed_writes: usize,
    /// Until the last replica shows a write.
    pub visible_ms: Option<Percentiles>,
    /// For each region that had a write.
    pub saved_ms: BTreeMap<String, Percentiles>,
    /// How late this process sent the writes.
    pub lag_ms: Option<Percentiles>,
}

/// What the whole fleet would send to its buckets, and the price of that.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Cost {
    pub store_requests_per_s: Requests,
    pub cross_region_bytes_per_s: f64,
    pub dollars_per_day: f64,
    pub dollars_per_million_writes: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Requests {
    pub put: f64,
    pub get: f64,
    pub list: f64,
}

/// Times in milliseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Percentiles {
    pub p50: f64,
    pub p99: f64,
}

impl Percentiles {
    /// `None` if there are no `times`.
    pub fn of(times: impl IntoIterator<Item = Duration>) -> Option<Self> {
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        let at = |percent: usize| times.get(times.len() * percent / 100).map(milliseconds);
        Some(Self { p50: at(50)?, p99: at(99)? })
    }
}

fn milliseconds(time: &Duration) -> f64 {
    (time.as_micros() / 100) as f64 / 10.0
}
