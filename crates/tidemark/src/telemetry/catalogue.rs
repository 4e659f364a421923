//! What each metric means. Names are given without their prefix, `tidemark_`.

use metrics::{counter, describe_counter, describe_gauge, describe_histogram};

const HISTOGRAMS: &[(&str, &str)] = &[
    ("save_seconds", "From a write's arrival until it is in the bucket."),
    ("http_request_seconds", "From arrival to answer, for successful calls other than writes."),
];

const GAUGES: &[(&str, &str)] = &[
    ("build_info", "Always 1. Its labels are the version and the commit."),
    ("ready", "Whether /readyz succeeds."),
    ("pull_age_seconds", "The time since the replica's last successful pull."),
    (
        "clock_skew_seconds",
        "How far this machine's wall clock is at least ahead of the store's. Negative if it is behind.",
    ),
    (
        "slowest_clock_lag_seconds",
        "How far the slowest clock, by which rows and keys expire, is behind the store's.",
    ),
    ("tide", "The last tide that the replica has applied."),
    ("tidemark_lag_tides", "How far the tidemark is behind the last tide."),
    ("live_logs", "Replicas whose logs have not been retired."),
    ("cached_rows", "Rows in the replica's memory."),
    ("indexes_not_ready", "Secondary indexes that answer no query at present."),
    ("index_build_progress", "How far the build of the least advanced index is, from 0 to 1."),
    ("index_bytes", "The size of the files of all indexes."),
    ("index_runs", "The most runs in any index. A query reads each."),
    ("scheduling_delay_seconds", "How long the oldest request has been waiting to be admitted."),
    ("cpu_pressure", "Whether the replica is short of CPU, and asks the fleet to slow down."),
    (
        "fetch_rate_limit",
        "GETs a second allowed for cold reads. Infinite unless the store throttles.",
    ),
    ("gathering", "Whether this process is the gatherer."),
    ("tide_spread_seconds", "How much later than usual the slowest recent tides were stored."),
    ("gap_doublings", "How many times the gatherer has doubled the gaps, to ease a shortage."),
    ("compacting", "Whether this process folds and sweeps."),
    ("fold_backlog_tides", "Tides that are not in the snapshot yet."),
    (
        "expiry_overdue_seconds",
        "How long ago the earliest deadline passed that this compactor has not yet handled.",
    ),
    ("place_silent", "Whether a place fails or delays requests that another answers."),
    ("spare_places", "How many places can be lost now, whichever they are."),
    ("place_missing_files", "Files of the snapshot that a mirror is not known to have."),
    ("snapshot_bytes", "The size of the snapshot."),
    ("snapshot_files", "Files in the snapshot."),
    ("snapshot_runs", "Runs in the snapshot. A cold read may have to ask each."),
    ("reload_errors", "Files that the last SIGHUP could not use. Their old contents stay in use."),
    ("http_connections", "Open connections."),
    ("http_requests_in_flight", "Requests under /v1/ that are being worked on."),
    ("http_bytes_in_flight", "Bytes of large request bodies."),
    ("answer_bytes", "Memory reserved for answers that are being built, or are not yet read."),
];

const COUNTERS: &[(&str, &str)] = &[
    ("http_requests_total", "Requests answered, by call and by `ok` or the problem's code."),
    ("shed_requests_total", "Requests refused because the CPU was short, by kind of work."),
    ("watches_ended_total", "Watches that ended because they could not stay current, by reason."),
    ("store_requests_total", "Requests to the bucket, counting retries and hedges."),
    ("store_bytes_total", "Bytes sent to the bucket and fetched from it."),
    ("store_hedges_total", "Requests sent again because the first was slow."),
    ("store_failures_total", "Requests to the bucket that got no clear answer."),
    ("store_throttled_total", "Requests that the bucket rejected with 503 or 429."),
    ("store_extra_requests_total", "Requests sent to warm up a connection, or after one closed."),
    ("store_connections_opened_total", "Connections opened to the bucket, by class of request."),
    ("store_connection_waits_total", "Requests that found no warm connection, by class and cause."),
    ("place_fallbacks_total", "Reads sent to the home in place of a mirror, by reason."),
    ("place_heal_failures_total", "Failed attempts to fill, list or sweep a mirror."),
    ("tides_total", "Tides that this process has gathered."),
    ("gathered_writes_total", "Writes in those tides."),
    ("proposals_total", "Keyed writes and purges that this gatherer has accepted or dropped."),
    ("conditional_writes_total", "Conditional writes that this replica has answered, by result."),
    ("condition_conflicts_total", "Times a conditional write was dropped by the gatherer."),
    ("expired_rows_total", "Deletes of due rows that this process has accepted as the gatherer."),
    ("compactions_total", "Folds and merges finished."),
    ("folded_bytes_total", "Bytes of tides folded into the snapshot."),
    ("compaction_written_bytes_total", "Bytes of snapshot files written."),
    ("swept_objects_total", "Objects deleted from the bucket."),
];

/// Counters of rare events. They are shown from zero, or an alert on their increase would miss the
/// first event, which is the one that matters.
const RARE_COUNTERS: &[(&str, &str)] = &[
    ("corrupt_objects_total", "Objects that are lost, or damaged even when fetched again."),
    (
        "overruled_writes_total",
        "Writes that a concurrent delete overruled: this replica's, or as the gatherer those of a retired `log`.",
    ),
    ("http_unknown_writes_total", "Writes answered with the outcome `unknown`."),
    ("http_delayed_refusals_total", "Refusals that were sent late, to slow their clients."),
    ("http_evicted_connections_total", "Connections evicted before they showed a token."),
    ("reloads_total", "Times the process has handled SIGHUP."),
    ("audit_failures_total", "Lines that could not be written to the audit log."),
    ("abandoned_writes_total", "Writes left unstamped because their client had disconnected."),
    ("backlog_refusals_total", "Writes refused because the tides could not carry them in time."),
    ("throttled_reads_total", "Cold reads refused because the store was throttling."),
    ("resyncs_total", "Times the replica resynced from the snapshot."),
    ("local_copy_failures_total", "Failures to keep the replica's local snapshot on disk."),
    ("index_failures_total", "Times an index was discarded, to be built again."),
    ("takeovers_total", "Times this process took over gathering."),
    ("epochs_claimed_total", "Times this process took over compacting."),
    ("epochs_yielded_total", "Times this process gave up compacting, because it kept failing."),
    ("compaction_failures_total", "Folds and merges that failed."),
    (
        "sweep_failures_total",
        "Listings, deletes and reads of the manifest that failed during garbage collection.",
    ),
];

/// Registers the description of every metric.
pub fn describe() {
    let all = |metrics: &'static [(&str, &str)]| {
        metrics.iter().map(|(name, meaning)| (format!("tidemark_{name}"), *meaning))
    };
    all(HISTOGRAMS).for_each(|(name, meaning)| describe_histogram!(name, meaning));
    all(GAUGES).for_each(|(name, meaning)| describe_gauge!(name, meaning));
    all(COUNTERS).for_each(|(name, meaning)| describe_counter!(name, meaning));
    for (name, meaning) in all(RARE_COUNTERS) {
        counter!(name.clone()).increment(0);
        describe_counter!(name, meaning);
    }
}
