//! The report's part on how soon writes showed everywhere.

use std::collections::BTreeMap;

use serde::Serialize;

use super::faults::REPORTED_AFTER_FAULT;
use crate::bench::clock::{SECOND, seconds};
use crate::bench::drive::Run;
use crate::bench::measure::latency::Percentiles;
use crate::bench::measure::reach::{ReachTimes, count_last};
use crate::bench::measure::visibility::{SpotChecks, Spread, Visibility};
use crate::cluster::Region;

const METHOD: &str = "From when a write was due until the last healthy replica had given an answer \
    whose tide is known to include it; the write's own replica counts once it has answered saved. \
    Only answers to clients with no token from another replica are used, and a replica that is \
    not heard from for 10 ms is probed, so each time is late by up to about that much and never \
    early. A write that never shows counts until the end of the run. Writes taken by a replica \
    that was itself unhealthy are only in visible_ms_from_any_replica. visible_spot_checks \
    compares this method with reading the written rows themselves.";

#[derive(Debug, Serialize)]
pub struct Visible {
    pub visible_ms: Percentiles,
    /// By the writer's region, then by the region whose last healthy replica showed the write.
    pub visible_ms_by_route: BTreeMap<Region, BTreeMap<Region, Percentiles>>,
    /// Until the first of the other replicas showed a write, half of them, 90% and the last.
    pub reach_ms: ReachTimes,
    pub reach_ms_by_route: BTreeMap<Region, BTreeMap<Region, ReachTimes>>,
    /// For each replica, how many of the sampled writes it showed last, and how many of their
    /// slowest 1%.
    pub shown_last: Vec<u64>,
    pub shown_last_of_slowest: Vec<u64>,
    /// Without the writes that are reported with a fault, as `during` or `after`.
    pub visible_ms_outside_faults: Percentiles,
    pub visible_ms_from_any_replica: Percentiles,
    pub visible_never: usize,
    pub visible_one_in: u64,
    pub visible_spot_checks: SpotChecks,
    pub visible_method: &'static str,
    /// Until all replicas, healthy or not, showed all saved writes. It counts from when the last
    /// write was sent, or from the end of the last fault if that is later.
    pub converged_after_s: Option<f64>,
}

impl Visible {
    /// Also returns the samples behind `visible_ms`.
    pub fn new(run: &Run, visibility: &Visibility) -> (Visible, Vec<Spread>) {
        let samples = run.tally.visible_samples.iter();
        let mut spreads: Vec<Spread> = samples.filter_map(|&it| visibility.spread(it)).collect();
        let from_any_replica = Percentiles::of(spreads.iter().map(|it| it.everywhere));
        spreads.retain(|spread| spread.write.healthy);

        let fault_ends = run.faults.iter().map(|it| it.fault.during.end);
        let quiet_since = fault_ends.fold(run.tally.last_write_sent, u64::max);
        let converged = visibility.all_shown(run.tally.last_saved.values());
        let is_outside_faults = |spread: &&Spread| {
            let mut faults = run.faults.iter().map(|it| &it.fault.during);
            let start = spread.write.start;
            faults.all(|fault| {
                start + SECOND < fault.start || fault.end + REPORTED_AFTER_FAULT <= start
            })
        };
        let outside_faults = spreads.iter().filter(is_outside_faults).map(|it| it.everywhere);
        let reaches = spreads.iter().filter_map(|it| it.reach);
        let mut by_time = Vec::from_iter(&spreads);
        by_time.sort_by_key(|it| it.everywhere);
        let slowest = by_time[spreads.len() * 99 / 100..].iter().filter_map(|it| it.reach);
        let visible = Visible {
            visible_ms: Percentiles::of(spreads.iter().map(|it| it.everywhere)),
            visible_ms_by_route: visibility.by_route(&spreads, |writes, to| {
                Percentiles::of(writes.iter().filter_map(|it| it.in_region[to]))
            }),
            reach_ms: ReachTimes::of(reaches.clone()),
            reach_ms_by_route: visibility.by_route(&spreads, |writes, to| {
                ReachTimes::of(writes.iter().filter_map(|it| it.reach_in_region[to]))
            }),
            shown_last: count_last(reaches, run.fleet.replicas.len()),
            shown_last_of_slowest: count_last(slowest, run.fleet.replicas.len()),
            visible_ms_outside_faults: Percentiles::of(outside_faults),
            visible_ms_from_any_replica: from_any_replica,
            visible_never: spreads.iter().filter(|spread| spread.never).count(),
            visible_one_in: run.sampling.visible_one_in,
            visible_spot_checks: visibility.spot_checks(&run.observations.spotted),
            visible_method: METHOD,
            converged_after_s: converged.map(|at| seconds(at.saturating_sub(quiet_since))),
        };
        (visible, spreads)
    }
}
