//! The report's part on the load itself, and whether its own delays make the run's times invalid.

use serde::Serialize;

use crate::bench::clock::{MILLISECOND, Micros, seconds};
use crate::bench::drive::Run;
use crate::bench::measure::latency::{Durations, Percentiles};
use crate::bench::measure::rounded;

/// The load is the limit if it can have added more than this share of the visible p99. Runs of one
/// build differ by about as much.
const MAX_SHARE_OF_P99: f64 = 0.1;
/// This much is tolerated even if the p99 is short, or if there is none.
const MIN_TOLERANCE: Micros = 25 * MILLISECOND;

/// How well the load itself kept up. Its delays are part of every latency, never taken out.
#[derive(Debug, Serialize)]
pub struct LoadReport {
    /// Whether the load limited the run, which is then not a result.
    pub was_the_limit: bool,
    /// The most that all of the delays below can have added to `visible_ms.p99`.
    pub added_to_p99_at_most_ms: f64,
    /// How late requests were started.
    pub lag_ms: Percentiles,
    /// How late the thread was that finds out what each replica shows.
    probe_lag_ms: Percentiles,
    /// Requests to healthy replicas that had to wait, and those of them that were never sent.
    pub waited_for_a_connection: u64,
    found_no_connection: u64,
    connection_wait_ms: Percentiles,
    pub protocol: &'static str,
    threads: usize,
    pub sessions: u64,
    failovers: u64,
    probes_per_s: f64,
}

impl LoadReport {
    pub fn new(run: &Run, visible: &Durations) -> LoadReport {
        let Run { tally, observations, .. } = run;
        let (lag, waits) = (&tally.latencies.lag, &tally.connection_waits);
        let added = max_added(visible, lag, lag.count())
            + max_added(visible, waits, lag.count())
            + max_added(visible, &observations.lag, observations.lag.count())
            + max_added(visible, &observations.connection_waits, observations.probes);
        let tolerance = (visible.quantile(0.99) as f64 * MAX_SHARE_OF_P99) as Micros;
        LoadReport {
            was_the_limit: added > tolerance.max(MIN_TOLERANCE) || tally.found_no_connection > 0,
            added_to_p99_at_most_ms: rounded(added as f64 / 1e3),
            lag_ms: lag.percentiles(),
            probe_lag_ms: observations.lag.percentiles(),
            waited_for_a_connection: waits.count() + observations.connection_waits.count(),
            found_no_connection: tally.found_no_connection,
            connection_wait_ms: waits.percentiles(),
            protocol: run.protocol.name(),
            threads: run.threads,
            sessions: tally.sessions,
            failovers: tally.failovers,
            probes_per_s: rounded(observations.probes as f64 / seconds(run.end).max(1e-3)),
        }
    }
}

/// The most that `delays`, which affected some of `total` requests, can have added to the p99.
///
/// Suppose that all but a share *s* of the requests were delayed by at most *d*. Without the
/// delays, the p99 would then have been at least the measured quantile 0.99 − *s*, less *d*. That
/// holds for every *d*, so the best of these bounds is taken.
fn max_added(visible: &Durations, delays: &Durations, total: u64) -> Micros {
    if visible.count() == 0 {
        return delays.quantile(1.0 - 0.01 * total as f64 / delays.count().max(1) as f64);
    }
    let bound = |(delay, longer): (Micros, u64)| {
        let share = longer as f64 / total.max(1) as f64;
        delay + visible.quantile(0.99) - visible.quantile(0.99 - share)
    };
    delays.steps().map(bound).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds, where the visible times are spread evenly from 500 to 700 ms.
    fn added(delayed: u64, by_ms: u64) -> u64 {
        let visible = (0..10_000).map(|index| 500 * MILLISECOND + 20 * index).collect();
        let delays = (0..delayed).map(|_| by_ms * MILLISECOND).collect();
        max_added(&visible, &delays, 10_000) / MILLISECOND
    }

    #[test]
    fn delays_matter_only_if_they_are_both_long_and_common() {
        assert_eq!(added(0, 0), 0);
        assert!(added(10_000, 5) <= 5, "short delays");
        assert!(added(10, 2_000) <= 5, "rare delays");
        assert!(added(5_000, 300) >= 95, "long and common delays");
    }

    #[test]
    fn a_tail_that_the_load_has_made_is_noticed() {
        let delay = |index: u64| if index < 200 { 2_000 * MILLISECOND } else { 0 };
        let visible = (0..10_000).map(|index| 600 * MILLISECOND + delay(index)).collect();
        let delays = (0..10_000).map(delay).collect();
        assert!(max_added(&visible, &delays, 10_000) > 1_900 * MILLISECOND);
    }
}
