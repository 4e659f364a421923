//! Small runs of the benchmark against real clusters. They judge its verdicts, never any speed.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tidemark_lab::cluster::{Cluster, ClusterConfig};

const REPORT_KEYS: &str = "writes_per_s reads_per_s refused unknown failed_reads answers_checked \
    wrong_answers lost_writes visible_ms/p50 visible_ms/p99 visible_ms/p999 visible_ms/max \
    saved_ms/us-east/p99 saved_ms/london/p99 saved_ms/sydney/p99 warm_read_ms/p99 cold_read_ms/p99 \
    converged_after_s store_requests_per_s/put store_requests_per_s/get store_requests_per_s/list \
    store_requests_per_s/delete dollars_per_million_writes compactions bucket_bytes bucket_objects \
    replica_cores replica_rss_mib replica_download_bytes_per_s dollars_per_day \
    failed_on_healthy_replicas/refused failed_on_healthy_replicas/unknown \
    failed_on_healthy_replicas/failed_reads";

/// Runs the benchmark in `dir`, expects this verdict, and returns the report.
fn bench(dir: &Path, flags: &str, passes: bool) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark-lab"));
    command.current_dir(dir).args(["bench", "--work", "work"]).args(flags.split_whitespace());
    let output = command.output().unwrap();
    let [summary, progress] =
        [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert_eq!(output.status.success(), passes, "{progress}{summary}");
    let (summary, last_line) = summary.trim_end().rsplit_once('\n').unwrap();
    assert!(summary.len() < 1_800, "{summary}");
    assert!(last_line.starts_with("RESULT") && last_line.len() < 600, "{last_line}");
    let left_behind = fs::read_dir(dir.join("work")).map_or(0, Iterator::count);
    assert_eq!(left_behind, 0);
    serde_json::from_slice(&fs::read(dir.join("bench.json")).unwrap()).unwrap()
}

fn number(report: &Value, path: &str) -> f64 {
    let value = report.pointer(&format!("/{path}")).and_then(Value::as_f64);
    value.unwrap_or_else(|| panic!("the report has no number at {path}"))
}

#[test]
fn a_run_with_faults_passes_and_reports_every_key() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--replicas 6 --rows 3000 --rate 200 --seconds 12 --faults --hold hot --keep 2s \
        --snapshot-every 1s --hot-counter 0.05 --big-writes 0.002 --big-set 1000";
    let report = bench(dir.path(), flags, true);

    assert!(REPORT_KEYS.split_whitespace().all(|key| number(&report, key) >= 0.0));
    assert!(
        number(&report, "answers_checked") > number(&report, "checking/written_rows_read_back")
    );
    assert!(number(&report, "checking/written_rows_read_back") > 0.0);
    assert!(number(&report, "visible_ms/p50") >= 190.0, "nothing reaches Sydney faster than light");
    assert_eq!(report["faults"].as_array().unwrap().len(), 3);
    assert!(number(&report, "takeovers") >= 1.0);
    assert!(fs::read_to_string(dir.path().join("bench.html")).unwrap().contains("<svg"));
}

#[test]
fn a_trace_is_replayed_with_its_failovers_scans_and_faults() {
    let dir = tempfile::tempdir().unwrap();
    let key = |number: u64| format!("S/{} é", number % 30);
    let row = |number| json!({"table": "t", "key": key(number), "counters": {"n": 1}});
    let request = |step: u64| {
        let (table, key) = ("t", key(step / 4));
        let (verb, what) = match step % 4 {
            0 if step.is_multiple_of(28) => {
                ("write", json!([{"op": "delete", "table": table, "key": key}]))
            }
            0 => (
                "write",
                json!([{"op": "incr", "table": table, "key": key, "field": "n", "by": 2}]),
            ),
            1 => ("scan", json!({"table": table, "prefix": "S/1", "limit": 5})),
            _ => ("read", json!({"table": table, "key": key})),
        };
        json!({"at_ms": 10 * step, "session": step / 4 % 50, "replica": step % 3, verb: what})
    };
    let mut trace: Vec<Value> = (0..400).map(request).collect();
    trace
        .insert(300, json!({"at_ms": 3000, "fault": "wipe", "target": "replica:1", "for_ms": 200}));
    for (name, lines) in [("rows.jsonl", (0..20).map(row).collect()), ("trace.jsonl", trace)] {
        let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
        fs::write(dir.path().join(name), text).unwrap();
    }

    let report = bench(dir.path(), "--trace .", true);
    assert_eq!(number(&report, "setup/replicas"), 3.0);
    assert_eq!(number(&report, "load/sessions"), 50.0);
    assert_eq!(number(&report, "checking/written_rows_read_back"), 30.0);
    assert!(number(&report, "load/failovers") > 0.0);
    assert_eq!(report["faults"][0]["nodes"], json!(["replica-1"]));
}

#[tokio::test]
async fn a_fleet_that_lacks_the_preloaded_rows_fails() {
    let config = ClusterConfig { latency: "none".into(), ..ClusterConfig::default() };
    let cluster = Cluster::start(config).await.unwrap();
    let line = |node| format!("{} {}\n", cluster.url(node), node.region());
    fs::write(cluster.dir().join("fleet"), cluster.replicas().map(line).collect::<String>())
        .unwrap();

    let report = bench(cluster.dir(), "--fleet fleet --rows 1000 --rate 100 --seconds 2", false);
    assert!(number(&report, "wrong_answers") > 0.0);
    assert!(number(&report, "lost_writes") > 0.0);
    assert_eq!(report.get("dollars_per_day"), Some(&Value::Null), "no --store-url was given");
}

#[test]
fn a_failure_on_a_healthy_replica_fails_the_run_unless_it_is_allowed() {
    let dir = tempfile::tempdir().unwrap();
    let write = |at_ms: u64, table: &str| {
        let ops = json!([{"op": "incr", "table": table, "key": "k", "field": "n", "by": 1}]);
        format!("{}\n", json!({"at_ms": at_ms, "session": at_ms, "replica": 0, "write": ops}))
    };
    fs::write(dir.path().join("rows.jsonl"), "").unwrap();
    fs::write(dir.path().join("trace.jsonl"), write(0, "t") + &write(1, "not a name")).unwrap();

    for (flag, passes) in [("", false), ("--allow-failures", true)] {
        let report = bench(dir.path(), &format!("--trace . {flag}"), passes);
        let expected = json!({"refused": 1, "unknown": 0, "failed_reads": 0});
        assert_eq!(report["failed_on_healthy_replicas"], expected);
        assert_eq!(number(&report, "writes_per_s"), 0.0, "the one write was saved after the end");
    }
}

#[test]
fn a_write_is_sent_again_until_it_is_saved_and_counts_once() {
    let dir = tempfile::tempdir().unwrap();
    let ops = json!([{"op": "incr", "table": "t", "key": "k", "field": "n", "by": 1}]);
    let write =
        |step: u64| json!({"at_ms": 20 * step, "session": step, "replica": 0, "write": ops});
    let mut trace: Vec<Value> = (0..150).map(write).collect();
    // Some writes are in flight when it is killed, and the rest find nobody there.
    trace.insert(
        100,
        json!({"at_ms": 2000, "fault": "kill", "target": "replica:0", "for_ms": 2000}),
    );
    let lines: String = trace.iter().map(|line| format!("{line}\n")).collect();
    fs::write(dir.path().join("rows.jsonl"), "").unwrap();
    fs::write(dir.path().join("trace.jsonl"), lines).unwrap();

    for (flag, protocol) in [("", "HTTP/2"), ("--http1", "HTTP/1.1")] {
        let report = bench(dir.path(), &format!("--trace . --replicas 3 {flag}"), true);
        assert_eq!(report["load"]["protocol"], protocol);
        assert!(number(&report, "resends") > 0.0);
        assert_eq!(number(&report, "unsaved_writes"), 0.0);
        assert_eq!(number(&report, "visible_ms_from_any_replica/count"), 150.0);
    }
}

#[test]
fn a_run_whose_load_has_too_few_connections_is_not_a_result() {
    let dir = tempfile::tempdir().unwrap();
    let write = |session: u64| {
        let ops = json!([{"op": "incr", "table": "t", "key": "k", "field": "n", "by": 1}]);
        format!("{}\n", json!({"at_ms": 0, "session": session, "replica": 2, "write": ops}))
    };
    fs::write(dir.path().join("rows.jsonl"), "").unwrap();
    fs::write(dir.path().join("trace.jsonl"), (0..600).map(write).collect::<String>()).unwrap();
    let run = |flag: &str| {
        let script = format!(r#"ulimit -n 600; exec "$0" bench --trace . --allow-failures {flag}"#);
        let mut shell = Command::new("sh");
        shell.current_dir(&dir).args(["-c", &script, env!("CARGO_BIN_EXE_tidemark-lab")]);
        let output = String::from_utf8(shell.output().unwrap().stdout).unwrap();
        let report = fs::read(dir.path().join("bench.json")).unwrap();
        (serde_json::from_slice::<Value>(&report).unwrap(), output)
    };

    let (report, output) = run("--http1");
    assert_eq!(report["is_a_result"], false);
    assert!(output.contains("NOT A RESULT"), "{output}");
    assert!(output.lines().last().unwrap().contains("NOT_A_RESULT"), "{output}");
    assert!(number(&report, "cores/lab") >= 0.0 && number(&report, "cores/machine") >= 0.0);
    assert_eq!(number(&run("").0, "load/waited_for_a_connection"), 0.0);
}

#[test]
fn an_idle_fleet_is_priced_and_its_extra_requests_are_timed_and_watched() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--rows 1000 --rate 0 --warm-up 1s --seconds 2 --latency cloud --hold hot --watch 2 \
        --partition 3500,5500 --reuse kept --fault writes=5:region:london@2s+1s \
        --fault reads=20:replica:2@2s+1s";
    for preloaded_by in ["import", "reuse"] {
        let report = bench(dir.path(), flags, true);
        assert_eq!(report["setup"]["preloaded"]["by"], preloaded_by);
        assert!(number(&report, "dollars_per_day") > 0.0);
        assert_eq!(number(&report, "visible_ms/count"), 5.0);
        assert_eq!(number(&report, "watch/lag_ms/count"), 5.0);
        assert_eq!(
            number(&report, "warm_read_ms/count") + number(&report, "cold_read_ms/count"),
            20.0
        );
    }
    let kept = fs::read_dir(dir.path().join("kept")).unwrap().next().unwrap().unwrap();
    assert!(kept.file_name().to_string_lossy().starts_with("build-"));
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_limit_on_cores_holds_for_every_thread_until_it_is_lifted() {
    let config = ClusterConfig { latency: "none".into(), replicas: 1, ..ClusterConfig::default() };
    let (cluster, node) =
        (Cluster::start(config).await.unwrap(), tidemark_lab::cluster::Node::Replica(0));
    let cores_of_threads = || {
        let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(node).unwrap())).unwrap();
        let statuses =
            threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("status")).ok());
        let cores = |status: String| {
            Some(status.split_once("Cpus_allowed_list:")?.1.lines().next()?.trim().to_owned())
        };
        statuses.filter_map(cores).collect::<std::collections::BTreeSet<_>>()
    };
    let before = cores_of_threads();
    cluster.limit_cores(&[node], Some(1)).unwrap();
    assert!(cores_of_threads().iter().all(|cores| cores.parse::<usize>().is_ok()));
    cluster.limit_cores(&[node], None).unwrap();
    assert_eq!(cores_of_threads(), before);
}

#[test]
fn three_places_serve_their_own_regions_and_take_every_kind_of_fault() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--places 3 --replicas 6 --writers 3 --rows 200000 --rate 100 --seconds 12 \
        --hold hot --snapshot-every 1s --allow-failures \
        --fault rollback:bucket:london@0s+2s --fault throttle=5:bucket:london@0s+2s \
        --fault cut:link:london-sydney@0s+2s --fault slow=500:bucket:sydney@0s+2s \
        --fault wipe:bucket:sydney@6s+1s --fault kill:site:london@6s+1s";
    let report = bench(dir.path(), flags, true);

    let faults = report["faults"].as_array().unwrap();
    assert!(faults.iter().all(|fault| fault["trouble"].is_null()), "{faults:?}");
    let site = json!(["store-london", "replica-1", "replica-4", "compactor-1"]);
    assert!(faults.iter().any(|fault| fault["nodes"] == site), "{faults:?}");
    let mut dollars = 0.0;
    for region in ["us-east", "london", "sydney"] {
        assert!(number(&report, &format!("places/{region}/gets_per_s/snapshots/hits")) > 0.0);
        assert!(number(&report, &format!("cross_region_bytes_per_s_from/{region}")) > 0.0);
        dollars += number(&report, &format!("places/{region}/dollars_per_day"));
    }
    assert!((dollars / number(&report, "dollars_per_day") - 1.0).abs() < 0.01);
}
