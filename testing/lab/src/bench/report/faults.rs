//! The report's part on each fault. Times count from the start of the warm-up.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::bench::clock::{Micros, SECOND, seconds};
use crate::bench::drive::Run;
use crate::bench::measure::latency::{Measure, Percentiles};
use crate::bench::measure::rounded;
use crate::bench::measure::visibility::{Spread, Visibility};
use crate::bench::nemesis::{CpuUse, Injected, StartCost};
use crate::cluster::{Node, Region};

/// The time after a fault that is reported with it. The fault's replicas count as healthy in the
/// second half.
pub const REPORTED_AFTER_FAULT: Micros = 20 * SECOND;

/// The fleet is normal again when, for this many seconds in a row, nothing fails and the p99 of
/// visible and saved times is within a factor of what it was in as many seconds before the fault.
const NORMAL_SECONDS: u64 = 5;
const NORMAL_FACTOR: f64 = 1.5;

/// A fault, and its effects.
#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub fault: String,
    pub target: String,
    pub nodes: Vec<String>,
    pub at_s: f64,
    pub for_s: f64,
    /// From the fault's end until its nodes were ready.
    pub ready_after_s: Option<f64>,
    /// From the fault's end until its replicas were within a second of the newest tide.
    pub current_after_s: Option<f64>,
    /// From the fault's end until the fleet was normal again. Absent if the load ended first.
    pub normal_after_s: Option<f64>,
    #[serde(flatten)]
    pub during: Period,
    pub after: Period,
    pub cpu: Option<CpuUse>,
    /// The most that one of the fault's replicas needed to start again.
    pub start: Option<StartCost>,
    pub trouble: Option<String>,
}

/// How the healthy replicas of all regions served the requests that were due in some time.
#[derive(Debug, Serialize)]
pub struct Period {
    /// Includes the writes of the second before, which were still on their way.
    pub visible_ms: Percentiles,
    pub saved_ms: Percentiles,
    pub saved_ms_by_region: BTreeMap<Region, Percentiles>,
    pub warm_read_ms: Percentiles,
    pub cold_read_ms: Percentiles,
    /// How soon the answers with status 429 came.
    pub overloaded_ms: Percentiles,
    /// How soon all other failures came.
    pub other_failure_ms: Percentiles,
    pub writes_served: Option<f64>,
    pub reads_served: Option<f64>,
}

impl Period {
    fn new(run: &Run, spreads: &[Spread], period: Range<Micros>) -> Period {
        let (latencies, its_seconds) =
            (&run.tally.latencies, period.start / SECOND..period.end.div_ceil(SECOND));
        let of = |measure| latencies.during(measure, its_seconds.clone());
        let saved_in =
            |region| (region, latencies.during_in(Measure::Saved, its_seconds.clone(), region));
        let affected = period.start.saturating_sub(SECOND)..period.end;
        let affected = spreads.iter().filter(|spread| affected.contains(&spread.write.start));
        Period {
            visible_ms: Percentiles::of(affected.map(|spread| spread.everywhere)),
            saved_ms: of(Measure::Saved),
            saved_ms_by_region: Region::ALL.map(saved_in).into(),
            warm_read_ms: of(Measure::WarmRead),
            cold_read_ms: of(Measure::ColdRead),
            overloaded_ms: of(Measure::Overloaded),
            other_failure_ms: of(Measure::OtherFailure),
            writes_served: run.tally.writes.served_share(&period).map(rounded),
            reads_served: run.tally.reads.served_share(&period).map(rounded),
        }
    }
}

impl FaultReport {
    pub fn new(
        run: &Run,
        visibility: &Visibility,
        spreads: &[Spread],
        it: &Injected,
    ) -> FaultReport {
        let Range { start, end } = it.fault.during;
        let catch_ups = it.nodes.iter().filter_map(|node| match node {
            Node::Replica(replica) => Some(visibility.current_after(*replica, end)),
            _ => None,
        });
        let catch_ups: Option<Vec<_>> = catch_ups.collect();
        FaultReport {
            fault: it.fault.kind.to_string(),
            target: it.fault.target.to_string(),
            nodes: it.nodes.iter().map(Node::to_string).collect(),
            at_s: seconds(start),
            for_s: seconds(end - start),
            ready_after_s: it.ready_after.map(seconds),
            current_after_s: catch_ups.and_then(|all| all.into_iter().max()).map(seconds),
            normal_after_s: normal_after(run, start..end).map(seconds),
            during: Period::new(run, spreads, start..end),
            after: Period::new(run, spreads, end..end + REPORTED_AFTER_FAULT),
            cpu: it.cpu,
            start: it.start,
            trouble: it.trouble.clone(),
        }
    }
}

fn normal_after(run: &Run, fault: Range<Micros>) -> Option<Micros> {
    let tally = &run.tally;
    let p99 = |measure, seconds| tally.latencies.during(measure, seconds).p99;
    // The last second before the fault is left out, since its writes were still on their way.
    let baseline_until = (fault.start / SECOND).saturating_sub(1);
    let limits = [Measure::Visible, Measure::Saved].map(|it| {
        (it, NORMAL_FACTOR * p99(it, baseline_until.saturating_sub(NORMAL_SECONDS)..baseline_until))
    });
    let is_normal = |second: u64| {
        let period = second * SECOND..(second + 1) * SECOND;
        tally.writes.failed(&period) + tally.reads.failed(&period) == 0
            && limits.iter().all(|&(measure, limit)| p99(measure, second..second + 1) <= limit)
    };
    let last_start = (run.measured.end / SECOND).checked_sub(NORMAL_SECONDS)?;
    let mut starts = fault.end.div_ceil(SECOND)..=last_start;
    let first = starts.find(|&first| (first..first + NORMAL_SECONDS).all(is_normal))?;
    Some(first * SECOND - fault.end)
}
