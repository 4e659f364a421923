//! Scales the requests of a trial up to the whole fleet, and prices them. No I/O.
//!
//! Each writer of a trial writes as much as one of the fleet. So the fleet differs in two ways: it has
//! more replicas and logs, and its tides and snapshot files are larger.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_crdt::LogId;

use crate::Plan;
use crate::layout::Region;
use crate::report::Cost;

const SECONDS_PER_DAY: f64 = 86_400.0;

/// The requests of one trial.
pub(crate) type Usage = BTreeMap<(Route, Content), Counts>;

/// Who sends a request, and where to. Regions are named by their indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    pub is_replica: bool,
    pub from: usize,
    pub to: usize,
}

/// The kinds of object that grow with the fleet in different ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Content {
    Segment(LogId),
    Tide,
    File,
    Other,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counts {
    pub puts: f64,
    pub lists: f64,
    pub gets: f64,
    /// The GETs that found their object.
    pub hits: f64,
    /// The hits that asked for all of it.
    pub downloads: f64,
    pub bytes_up: f64,
    pub bytes_down: f64,
}

/// The cost of `plan`, given the `usage` of a trial with this many `replicas` and this `tide_gap`.
/// The logs of its `writers` stand for those of the fleet's, and its other logs for the rest.
pub(crate) fn scale_up(
    plan: &Plan,
    regions: &[Region],
    usage: &Usage,
    replicas: usize,
    writers: &[LogId],
    tide_gap: Duration,
) -> Cost {
    let (prices, rate) = (plan.prices, f64::from(plan.rate));
    let scale = f64::from(plan.replicas) / replicas as f64;
    let busy_scale = f64::from(plan.writers) / writers.len() as f64;
    let idle_scale =
        f64::from(plan.replicas - plan.writers) / (replicas - writers.len()).max(1) as f64;
    let more_per_tide =
        (rate - rate / busy_scale) * tide_gap.as_secs_f64() * f64::from(plan.write_size);
    let mut cost = Cost::default();
    for (&(Route { is_replica, from, to }, content), counts) in usage {
        let grown = |bytes: f64, objects: f64| match content {
            Content::Tide => bytes + objects * more_per_tide,
            Content::File if !is_replica => bytes * busy_scale,
            _ => bytes,
        };
        let up = grown(counts.bytes_up, counts.puts);
        let down = grown(counts.bytes_down, counts.downloads);
        let crosses = f64::from(from != to);
        let dollars = (counts.puts + counts.lists) * prices.put_or_list
            + counts.gets * prices.get
            + (counts.puts + counts.hits) * prices.use_of_key
            + up * (prices.byte_up + crosses * regions[from].per_byte_sent)
            + down * (prices.byte_down + crosses * regions[to].per_byte_sent);

        let senders = match content {
            Content::Segment(log) if writers.contains(&log) => busy_scale,
            Content::Segment(_) => idle_scale,
            _ if is_replica => scale,
            _ => 1.0,
        };
        let per_second = senders / plan.duration.as_secs_f64();
        cost.store_requests_per_s.put += counts.puts * per_second;
        cost.store_requests_per_s.get += counts.gets * per_second;
        cost.store_requests_per_s.list += counts.lists * per_second;
        cost.cross_region_bytes_per_s += crosses * (up + down) * per_second;
        cost.dollars_per_day += dollars * per_second * SECONDS_PER_DAY;
    }
    cost.dollars_per_million_writes = cost.dollars_per_day / SECONDS_PER_DAY / rate * 1e6;
    cost
}
