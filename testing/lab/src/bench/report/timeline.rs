//! The report's part on what happened when. Times count from the start of the warm-up.

use serde::Serialize;

use super::resources::{Cores, Interval, RequestRates, highest, mib};
use crate::bench::clock::SECOND;
use crate::bench::drive::Run;
use crate::bench::measure::latency::Measure;
use crate::bench::measure::median;
use crate::bench::monitor::Sample;

/// One second of the run. A latency is absent if no such request was due in it.
#[derive(Debug, Serialize)]
pub struct Second {
    pub at_s: u64,
    pub visible_p50: Option<f64>,
    pub visible_p99: Option<f64>,
    pub saved_p99: Option<f64>,
    pub warm_read_p99: Option<f64>,
    pub cold_read_p99: Option<f64>,
    pub writes_per_s: f64,
    pub reads_per_s: f64,
    pub failed_per_s: f64,
    pub store_requests_per_s: RequestRates,
    pub bucket_bytes: u64,
    pub bucket_objects: u64,
    pub cores: Cores,
    pub replica_rss_mib: f64,
    pub compactor_rss_mib: f64,
}

pub fn seconds_of(run: &Run) -> Vec<Second> {
    let second = |[before, after]: &[Sample; 2]| {
        let (interval, at_s) = (Interval::new(before, after), before.at / SECOND);
        let latency = |measure| {
            Some(run.tally.latencies.during(measure, at_s..at_s + 1)).filter(|it| it.count > 0)
        };
        let p99 = |measure| latency(measure).map(|it| it.p99);
        Second {
            at_s,
            visible_p50: latency(Measure::Visible).map(|it| it.p50),
            visible_p99: p99(Measure::Visible),
            saved_p99: p99(Measure::Saved),
            warm_read_p99: p99(Measure::WarmRead),
            cold_read_p99: p99(Measure::ColdRead),
            writes_per_s: interval.per_second(|sample| sample.saved as f64),
            reads_per_s: interval.per_second(|sample| sample.read as f64),
            failed_per_s: interval.per_second(|sample| sample.failed as f64),
            store_requests_per_s: interval.requests(),
            bucket_bytes: after.bucket_bytes(),
            bucket_objects: after.bucket_objects(),
            cores: interval.cores(),
            replica_rss_mib: median(after.replicas.iter().map(mib)),
            compactor_rss_mib: highest(after.compactors.iter().map(mib)),
        }
    };
    let under_load = |pair: &&[Sample; 2]| pair[0].at < run.measured.end;
    run.samples.array_windows().filter(under_load).map(second).collect()
}
