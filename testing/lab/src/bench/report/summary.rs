//! The report in one screenful.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;

use super::Report;
use super::faults::{FaultReport, Period};
use super::resources::highest;
use crate::bench::measure::latency::{Measure, Percentiles};
use crate::cluster::Region;

const FAULT_LINES: usize = 4;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.traffic(out)?;
        self.latency(out)?;
        self.store(out)?;
        self.places(out)?;
        self.processes(out)?;
        self.shares(out)?;
        self.faults(out)?;
        self.verdict(out)
    }
}

impl Report {
    fn traffic(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Report { setup, failed, failed_on_healthy_replicas: healthy, .. } = self;
        let rows = setup.rows.map_or("a trace".into(), |rows| format!("{rows} rows"));
        writeln!(
            out,
            "run      {} replicas, {rows}, {:.0} s after {:.0} s of warm-up: {:.0} writes/s, \
             {:.0} reads/s",
            setup.replicas, setup.seconds, setup.warm_up_s, self.writes_per_s, self.reads_per_s
        )?;
        writeln!(
            out,
            "failed   {} refused, {} unknown, {} reads (on healthy replicas {}, {}, {}); {} resends, \
             {} writes given up",
            failed.refused,
            failed.unknown,
            failed.failed_reads,
            healthy.refused,
            healthy.unknown,
            healthy.failed_reads,
            self.resends,
            self.unsaved_writes
        )?;
        if healthy.total() == 0 {
            return Ok(());
        }
        let errors: Vec<_> =
            self.errors.iter().map(|(code, count)| format!("{count} {code}")).collect();
        let served = served(
            [self.writes_served, self.reads_served],
            self.overloaded_ms,
            self.other_failure_ms,
        );
        writeln!(out, "         {served}; {:.120}", errors.join(", "))?;
        self.failure_causes.iter().take(3).try_for_each(|cause| writeln!(out, "cause    {cause}"))
    }

    fn latency(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Percentiles { p50, p99, p999, max, count } = self.visible.visible_ms;
        writeln!(
            out,
            "visible  p50 {p50:.0}, p99 {p99:.0}, p99.9 {p999:.0}, max {max:.0} ms of {count} \
             writes; worst 10 s p99 {:.0}; identical after {} s",
            self.worst_10s[&Measure::Visible].ms.p99,
            or_dash(self.visible.converged_after_s),
        )?;
        if !self.faults.is_empty() {
            let Percentiles { p50, p99, count, .. } = self.visible.visible_ms_outside_faults;
            writeln!(out, "         outside the faults p50 {p50:.0}, p99 {p99:.0} ms of {count}")?;
        }
        let reach = &self.visible.reach_ms;
        let [first, half, nine_tenths, last] =
            [reach.first, reach.half, reach.nine_tenths, reach.last]
                .map(|it| format!("{:.0}/{:.0}", it.p50, it.p99));
        writeln!(
            out,
            "reach    p50/p99 ms: first other replica {first}, half {half}, 90% {nine_tenths}, last \
             {last}"
        )?;
        writeln!(out, "saved    p50/p99 ms: {}", by_region(&self.saved_ms))?;
        let (warm, cold) = (self.warm_read_ms, self.cold_read_ms);
        writeln!(
            out,
            "reads    p50/p99 ms: warm {:.1}/{:.1}; cold ({:.1}%) {}",
            warm.p50,
            warm.p99,
            100.0 * cold.count as f64 / (warm.count + cold.count).max(1) as f64,
            by_region(&self.cold_read_ms_by_region)
        )?;
        let Some(watch) = &self.watch else { return Ok(()) };
        let Percentiles { p50, p99, max, .. } = watch.lag_ms;
        writeln!(
            out,
            "watch    lag p50 {p50:.0}, p99 {p99:.0}, max {max:.0} ms; {:.0} changes/s, {} never came, \
             {} resets, {} streams",
            watch.changes_per_s, watch.never, watch.resets, watch.streams
        )
    }

    fn store(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let used = &self.resources;
        let Some(requests) = &used.store_requests_per_s else {
            return writeln!(
                out,
                "cost     unknown without the store's statistics; see --store or --store-url"
            );
        };
        writeln!(
            out,
            "cost     ${} per million writes, ${} a day; a second: {:.0} PUT, {:.0} GET, {:.1} \
             LIST, {:.0} DELETE",
            or_dash(used.dollars_per_million_writes),
            or_dash(used.dollars_per_day),
            requests.put,
            requests.get,
            requests.list,
            requests.delete
        )?;
        let busy = used.store_gets_per_s.iter().filter(|(_, it)| it.hits + it.not_found >= 10.0);
        let gets: Vec<_> =
            busy.map(|(name, it)| format!("{name} {:.0}/{:.0}", it.hits, it.not_found)).collect();
        writeln!(
            out,
            "store    a second: hits/404s {}; {:.0} throttled, {:.0} new connections",
            gets.join(", "),
            used.store_throttled_per_s.unwrap_or_default(),
            used.store_connections_per_s.unwrap_or_default()
        )?;
        writeln!(
            out,
            "bucket   {}, objects by third {:?}; {} compactions, write amplification {}, compactor \
             {:.0} MiB",
            ByteSize(used.bucket_bytes.unwrap_or_default()),
            used.bucket_objects_by_third.unwrap_or_default(),
            used.compactions,
            or_dash(used.write_amplification),
            used.compactor_rss_mib
        )
    }

    fn places(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let places = &self.resources.places;
        if places.len() < 2 {
            return Ok(());
        }
        let each = places.iter().map(|(region, place)| {
            format!("{region} {:.1}/{:.0}", place.requests_per_s.put, place.requests_per_s.get)
        });
        writeln!(out, "places   PUT/GET a second: {}", each.collect::<Vec<_>>().join(", "))
    }

    fn processes(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let (used, cores) = (&self.resources, &self.resources.cores);
        writeln!(
            out,
            "replica  {:.3} cores, {:.0} MiB (max {:.0}), downloads {}/s; slowest ready in {:.1} s",
            used.replica_cores,
            used.replica_rss_mib,
            used.replica_rss_mib_max,
            ByteSize(used.replica_download_bytes_per_s.unwrap_or_default() as u64),
            self.replica_ready_ms.values().fold(0.0, |slowest, it| it.max.max(slowest)) / 1e3
        )?;
        writeln!(
            out,
            "cores    replicas {:.1}, compactors {:.1}, store {:.1}, lab {:.1}; machine {:.1} of \
             {}, load average up to {:.1}",
            cores.replicas,
            cores.compactors,
            cores.store,
            cores.lab,
            cores.machine,
            used.machine.cores,
            used.machine.load_average_max
        )
    }

    fn shares(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Some(busiest) = self.shares.iter().max_by(|a, b| a.busy().total_cmp(&b.busy())) else {
            return Ok(());
        };
        writeln!(
            out,
            "shares   {}; the busiest, {}, used {:.0}% of its cores; each clock is within {:.1} ms \
             of the first",
            self.shares.len(),
            busiest.host,
            100.0 * busiest.busy(),
            highest(self.shares.iter().map(|it| it.clock_error_at_most_ms))
        )
    }

    /// Faults with the same start and length share a line.
    fn faults(&self, out: &mut Formatter<'_>) -> fmt::Result {
        for together in
            self.faults.chunk_by(|a, b| (a.at_s, a.for_s) == (b.at_s, b.for_s)).take(FAULT_LINES)
        {
            let what = match together {
                [only] => format!("{} {}", only.fault, only.target),
                several => format!("{} faults", several.len()),
            };
            let worst = |of: fn(&FaultReport) -> Option<f64>| {
                let all: Option<Vec<f64>> = together.iter().map(of).collect();
                or_dash(all.and_then(|all| all.into_iter().reduce(f64::max)))
            };
            let FaultReport { at_s, during, after, .. } = &together[0];
            let Period { visible_ms: Percentiles { p99, max, .. }, saved_ms_by_region, .. } =
                during;
            let saved: Vec<_> =
                saved_ms_by_region.values().map(|it| format!("{:.0}", it.p99)).collect();
            writeln!(
                out,
                "fault    {what} at {at_s:.0} s: visible p99 {p99:.0}, max {max:.0}, saved p99 {}; then \
                 visible p99 {:.0}, ready in {} s, current {}, normal {}",
                saved.join("/"),
                after.visible_ms.p99,
                worst(|fault| fault.ready_after_s),
                worst(|fault| fault.current_after_s),
                worst(|fault| fault.normal_after_s)
            )?;
            together[0].details(out)?;
        }
        Ok(())
    }

    fn verdict(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "load     {}: {}, {} sessions, lag p99 {:.1} ms, {} waits for a connection; adds at \
             most {:.0} ms to the p99",
            if self.is_a_result { "kept up" } else { "WAS THE LIMIT, SO THIS IS NOT A RESULT" },
            self.load.protocol,
            self.load.sessions,
            self.load.lag_ms.p99,
            self.load.waited_for_a_connection,
            self.load.added_to_p99_at_most_ms
        )?;
        write!(
            out,
            "{}   {} wrong of {} answers (1 row in {}, and {} written rows at the end), {} lost \
             writes",
            if self.passed { "PASSED" } else { "FAILED" },
            self.wrong_answers,
            self.answers_checked,
            self.checking.rows_one_in,
            self.checking.written_rows_read_back,
            self.lost_writes
        )?;
        self.failures.iter().take(2).try_for_each(|failure| write!(out, "; {failure:.90}"))
    }
}

impl FaultReport {
    fn details(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if let Some(cpu) = self.cpu {
            let Period { writes_served, reads_served, overloaded_ms, other_failure_ms, .. } =
                self.during;
            writeln!(
                out,
                "         used {:.1} of {} cores, and {:.1} before; {}",
                cpu.cores_used,
                cpu.cores_allowed,
                cpu.cores_used_before,
                served([writes_served, reads_served], overloaded_ms, other_failure_ms)
            )?;
        }
        let Some(start) = self.start else { return Ok(()) };
        writeln!(
            out,
            "         start: {} GETs, {:.2} for each of {} tides, {} connections",
            start.gets, start.gets_per_tide, start.tides, start.connections
        )
    }
}

fn served(shares: [Option<f64>; 2], overloaded: Percentiles, other: Percentiles) -> String {
    let [writes, reads] = shares.map(|share| or_dash(share.map(|share| 100.0 * share)));
    format!(
        "served {writes}% of writes, {reads}% of reads; {} 429s in p99 {:.0} ms, {} other failures \
         in p99 {:.0} ms",
        overloaded.count, overloaded.p99, other.count, other.p99
    )
}

pub fn or_dash(value: Option<f64>) -> String {
    value.map_or("-".into(), |value| format!("{value:.2}"))
}

fn by_region(latencies: &BTreeMap<Region, Percentiles>) -> String {
    let each = latencies.iter().map(|(region, it)| format!("{region} {:.0}/{:.0}", it.p50, it.p99));
    each.collect::<Vec<_>>().join(", ")
}
