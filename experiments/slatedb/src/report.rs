//! From the processes' notes to percentiles, requests and dollars.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::timeline::{Micros, Timeline, Written};
use crate::{Options, REGIONS};

const DOLLARS_PER_PUT_OR_LIST: f64 = 0.005 / 1e3;
const DOLLARS_PER_GET: f64 = 0.0004 / 1e3;
const DOLLARS_PER_CROSS_REGION_BYTE: f64 = 0.02 / 1e9;
/// The unit of `/proc/stat`.
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Serialize)]
pub struct Report {
    command: String,
    saved_ms: Percentiles,
    /// Until the last of all the readers shows a write.
    visible_ms: Percentiles,
    /// Until the last reader in one region does.
    visible_ms_by_region: BTreeMap<&'static str, Percentiles>,
    store_requests_per_s: BTreeMap<String, f64>,
    dollars_per_million_writes: f64,
    /// Everything on the machine, this run or not.
    machine_cores_busy: f64,
    load_average_at_end: f64,
}

impl Report {
    pub fn new(
        options: &Options,
        written: &Written,
        shown: &[Timeline],
        before: &Counters,
        after: &Counters,
    ) -> Report {
        let seconds = options.seconds as f64;
        let by_region = REGIONS.into_iter().take(shown.len()).enumerate().map(|(first, region)| {
            (region, until_last(written, shown.iter().skip(first).step_by(REGIONS.len())))
        });
        let rates = after.store.requests.keys().map(|kind| {
            (kind.clone(), (after.store.count(kind) - before.store.count(kind)) / seconds)
        });
        let dollars = after.store.dollars() - before.store.dollars();
        Report {
            command: std::env::args().collect::<Vec<_>>().join(" "),
            saved_ms: until_last(written, [&written.saved].into_iter()),
            visible_ms: until_last(written, shown.iter()),
            visible_ms_by_region: by_region.collect(),
            store_requests_per_s: rates.collect(),
            dollars_per_million_writes: dollars / written.writes.len() as f64 * 1e6,
            machine_cores_busy: (after.cpu_seconds - before.cpu_seconds) / seconds,
            load_average_at_end: after.load_average,
        }
    }
}

#[derive(Serialize)]
struct Percentiles {
    p50: Micros,
    p99: Micros,
    max: Micros,
}

/// Milliseconds from when each write was due until the last of `timelines` had it.
fn until_last<'a>(
    written: &Written,
    timelines: impl Iterator<Item = &'a Timeline> + Clone,
) -> Percentiles {
    let wait = |&(due, seq): &(Micros, u64)| {
        let last = timelines.clone().map(|timeline| timeline.reached(seq)).max();
        last.unwrap_or(due).saturating_sub(due) / 1000
    };
    let mut waits: Vec<_> = written.writes.iter().map(wait).collect();
    waits.sort_unstable();
    let at = |percent: usize| waits[(waits.len() - 1) * percent / 100];
    Percentiles { p50: at(50), p99: at(99), max: at(100) }
}

/// Running totals of the store and of the machine.
pub struct Counters {
    store: StoreStats,
    cpu_seconds: f64,
    load_average: f64,
}

impl Counters {
    pub async fn read(store_url: &str) -> Result<Counters> {
        let stats = reqwest::get(format!("{store_url}/_store/stats")).await?.bytes().await?;
        let [user, nice, system, _idle, _waiting, interrupts, soft_interrupts] =
            first_numbers("/proc/stat")?;
        let [load_average] = first_numbers("/proc/loadavg")?;
        Ok(Counters {
            store: serde_json::from_slice(&stats)?,
            cpu_seconds: (user + nice + system + interrupts + soft_interrupts) / TICKS_PER_SECOND,
            load_average,
        })
    }
}

fn first_numbers<const N: usize>(path: &str) -> Result<[f64; N]> {
    let text = std::fs::read_to_string(path)?;
    let numbers = text.split_whitespace().filter_map(|word| word.parse().ok());
    numbers.take(N).collect::<Vec<_>>().try_into().ok().with_context(|| format!("{path} is short"))
}

#[derive(Deserialize)]
struct StoreStats {
    requests: BTreeMap<String, f64>,
    cross_region_bytes: f64,
}

impl StoreStats {
    fn count(&self, kind: &str) -> f64 {
        self.requests.get(kind).copied().unwrap_or(0.0)
    }

    fn dollars(&self) -> f64 {
        (self.count("put") + self.count("list")) * DOLLARS_PER_PUT_OR_LIST
            + self.count("get") * DOLLARS_PER_GET
            + self.cross_region_bytes * DOLLARS_PER_CROSS_REGION_BYTE
    }
}
