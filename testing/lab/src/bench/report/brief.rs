//! The key figures on one line, for tools that keep only the end of a run's output.

use std::fmt::Write;

use super::Report;
use super::summary::or_dash;
use crate::bench::load::Failures;
use crate::bench::measure::latency::Percentiles;

impl Report {
    /// Times are in milliseconds, and regions in the order us-east, london, sydney.
    pub fn brief(&self) -> String {
        let Percentiles { p50, p99, max, .. } = self.visible.visible_ms;
        let saved: Vec<_> = self.saved_ms.values().map(|it| format!("{:.0}", it.p99)).collect();
        let Failures { refused, unknown, failed_reads } = self.failed_on_healthy_replicas;
        let (used, cores) = (&self.resources, &self.resources.cores);
        let mut line = format!(
            "RESULT {} visible_p50={p50:.0} visible_p99={p99:.0} visible_max={max:.0} saved_p99={} \
             warm_p99={:.1} cold_p99={:.0} writes_s={:.0} reads_s={:.0} refused={refused} \
             unknown={unknown} failed_reads={failed_reads} wrong={} lost={} usd_per_million={} \
             usd_per_day={} takeovers={} cores_replicas={:.1} cores_compactors={:.1} \
             cores_store={:.1} cores_lab={:.1} cores_machine={:.1}",
            match (self.passed, self.is_a_result) {
                (true, true) => "passed",
                (false, true) => "FAILED",
                (true, false) => "NOT_A_RESULT load_was_the_limit",
                (false, false) => "FAILED NOT_A_RESULT load_was_the_limit",
            },
            saved.join("/"),
            self.warm_read_ms.p99,
            self.cold_read_ms.p99,
            self.writes_per_s,
            self.reads_per_s,
            self.wrong_answers,
            self.lost_writes,
            used.dollars_per_million_writes.map_or("-".into(), |it| format!("{it:.3}")),
            or_dash(used.dollars_per_day),
            self.takeovers,
            cores.replicas,
            cores.compactors,
            cores.store,
            cores.lab,
            cores.machine,
        );
        let _ = write!(line, " resends={} protocol={}", self.resends, self.load.protocol);
        let all_saved = self.saved_ms.values().chain([&self.saved_ms_on_unhealthy_replicas]);
        let slowest = all_saved.fold(0.0, |slowest, it| it.max.max(slowest));
        let _ = write!(line, " saved_max={slowest:.0} unsaved={}", self.unsaved_writes);
        if let Some(it) = &used.store_requests_per_s {
            let (put, get, list, delete) = (it.put, it.get, it.list, it.delete);
            let _ = write!(
                line,
                " put_s={put:.0} get_s={get:.0} list_s={list:.1} delete_s={delete:.1}"
            );
        }
        let cold = self.cold_read_ms_by_region.values().map(|it| format!("{:.0}", it.p99));
        let _ = write!(line, " cold_p99_by_region={}", cold.collect::<Vec<_>>().join("/"));
        if let Some(bytes) = used.cross_region_bytes_per_s {
            let _ =
                write!(line, " places={} cross_region_mb_s={:.2}", used.places.len(), bytes / 1e6);
        }
        if used.expired_rows > 0 {
            let _ = write!(line, " expired_rows={}", used.expired_rows);
        }
        if let Some(watch) = &self.watch {
            let _ = write!(line, " watch_lag_p99={:.0}", watch.lag_ms.p99);
        }
        line
    }
}
