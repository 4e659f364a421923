//! The report's part on the stream of `--watch`.

use serde::Serialize;

use crate::bench::check::history::Version;
use crate::bench::check::tides::Tides;
use crate::bench::clock::{Micros, seconds};
use crate::bench::drive::Run;
use crate::bench::measure::latency::Percentiles;
use crate::bench::measure::rounded;
use crate::bench::measure::visibility::SavedWrite;

#[derive(Debug, Serialize)]
pub struct WatchReport {
    /// From when a write was due until a change of its row came with a version that includes it.
    pub lag_ms: Percentiles,
    /// Sampled writes for which no change came. Their lag counts until the client stopped
    /// listening.
    pub never: usize,
    pub changes_per_s: f64,
    pub resets: u64,
    pub streams: u64,
}

impl WatchReport {
    pub fn new(run: &Run, tides: &Tides) -> Option<WatchReport> {
        let received = run.received.as_ref()?;
        let arrival = |(write, row): &(SavedWrite, u64)| {
            let includes = |version: &Version| {
                version.tide >= tides.of(write.dot).earliest
                    || version.plus.iter().any(|own| own.covers(write.dot))
            };
            let mut changes = received.changes.get(row).into_iter().flatten();
            (write.start, changes.find(|(_, version)| includes(version)).map(|(at, _)| *at))
        };
        let arrivals: Vec<(Micros, Option<Micros>)> =
            run.tally.watched.iter().map(arrival).collect();
        let lag = |&(start, at): &(Micros, Option<Micros>)| {
            at.unwrap_or(received.end).saturating_sub(start)
        };
        let changes = received.changes.values().flatten();
        let in_time = changes.filter(|(at, _)| run.measured.contains(at)).count();
        Some(WatchReport {
            lag_ms: Percentiles::of(arrivals.iter().map(lag)),
            never: arrivals.iter().filter(|(_, at)| at.is_none()).count(),
            changes_per_s: rounded(in_time as f64 / seconds(run.measured.end - run.measured.start)),
            resets: received.resets,
            streams: received.streams,
        })
    }
}
