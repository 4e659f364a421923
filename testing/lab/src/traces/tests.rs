//! Each model's trace has the figures that its source gives.

use std::collections::{HashMap, HashSet};

use clap::ValueEnum;
use serde_json::Value;

use super::{Options, Workload};

fn options(workload: Workload) -> Options {
    let dir = "unused".into();
    Options {
        workload,
        dir,
        replicas: 7,
        rows: 30_000,
        rate: 500,
        reads: None,
        seconds: 40,
        seed: 1,
    }
}

fn lines(write: impl FnOnce(&mut Vec<u8>) -> std::io::Result<()>) -> Vec<Value> {
    let mut bytes = Vec::new();
    write(&mut bytes).unwrap();
    serde_json::Deserializer::from_slice(&bytes).into_iter().map(Result::unwrap).collect()
}

fn requests(options: &Options) -> Vec<Value> {
    lines(|out| options.write_requests(out))
}

/// The operations of all writes, in order.
fn ops(requests: &[Value]) -> Vec<&Value> {
    requests.iter().filter_map(|line| line["write"].as_array()).flatten().collect()
}

fn count(requests: &[Value], verb: &str) -> f64 {
    requests.iter().filter(|line| line.get(verb).is_some()).count() as f64
}

fn mean_length(ops: &[&Value], field: &str) -> f64 {
    let lengths: Vec<_> = ops.iter().filter_map(|op| op[field].as_str()).map(str::len).collect();
    lengths.iter().sum::<usize>() as f64 / lengths.len() as f64
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.05, "{found} is not within 5% of {expected}");
}

#[test]
fn every_workload_has_the_size_and_the_rates_asked_for() {
    for &workload in Workload::value_variants() {
        let options = options(workload);
        let rows = lines(|out| options.write_rows(out));
        let ids: HashSet<_> = rows.iter().map(|row| (&row["table"], &row["key"])).collect();
        assert_eq!(ids.len(), rows.len(), "{workload:?} preloads a row twice");
        assert!((27_000..33_000).contains(&rows.len()), "{workload:?}: {}", rows.len());

        let trace = requests(&options);
        assert_near(count(&trace, "write"), 20_000.0);
        assert_near(count(&trace, "read") + count(&trace, "scan"), 40_000.0);
        assert!(trace.is_sorted_by_key(|line| line["at_ms"].as_u64()));
        let at_last_replica = trace.iter().filter(|line| line["replica"] == 6).count();
        assert_near(at_last_replica as f64, trace.len() as f64 / 7.0);
    }
}

#[test]
fn the_seed_decides_the_trace() {
    for &workload in Workload::value_variants() {
        let trace = |seed| requests(&Options { seed, seconds: 2, ..options(workload) });
        assert!(trace(1) == trace(1) && trace(1) != trace(2), "{workload:?}");
    }
}

#[test]
fn the_social_graph_is_mostly_scanned_and_counts_its_links() {
    let trace = requests(&options(Workload::Social));
    assert_near(count(&trace, "scan") / count(&trace, "read"), 50.71 / 18.35);
    let counted = ops(&trace).iter().filter(|op| op["table"] == "counts").count();
    assert_near(counted as f64 / count(&trace, "write"), 11.98 / 30.94);
}

#[test]
fn the_cache_deletes_more_than_it_sets_and_has_a_hot_key() {
    let trace = requests(&options(Workload::Cache));
    let ops = ops(&trace);
    let share = |count: usize| count as f64 / ops.len() as f64;
    assert_near(share(ops.iter().filter(|op| op["op"] == "delete").count()), 22.0 / 35.0);
    assert_eq!(mean_length(&ops, "key"), 96.0);
    assert_near(mean_length(&ops, "value"), 414.0);

    let mut writes_by_key = HashMap::new();
    ops.iter().for_each(|op| *writes_by_key.entry(&op["key"]).or_default() += 1);
    let all_ranks: f64 = (1..=30_000).map(|rank| f64::from(rank).powf(-1.2959)).sum();
    assert_near(share(writes_by_key.into_values().max().unwrap()), 1.0 / all_ranks);
}

#[test]
fn a_result_is_written_once_and_most_are_never_read() {
    let trace = requests(&options(Workload::Results));
    let ops = ops(&trace);
    assert_eq!(mean_length(&ops, "key"), 44.0);
    assert_near(mean_length(&ops, "value"), 1_030.0);

    let written: HashSet<_> = ops.iter().map(|op| &op["key"]).collect();
    let read: HashSet<_> = trace.iter().map(|line| &line["read"]["key"]).collect();
    assert_eq!(written.len(), ops.len());
    assert_near(written.difference(&read).count() as f64 / written.len() as f64, 0.8143);
}

#[test]
fn a_job_is_deleted_once_and_timers_make_a_burst() {
    let trace = requests(&Options { rate: 3_000, reads: Some(0), ..options(Workload::Jobs) });
    let (mut queued, mut deleted) = (HashSet::new(), 0);
    for op in ops(&trace).into_iter().filter(|op| op["table"] == "queue") {
        if op["op"] == "delete" {
            assert!(queued.remove(&op["key"]));
            deleted += 1;
        } else {
            assert!(queued.insert(&op["key"]));
        }
    }
    assert!(deleted > 4 * queued.len(), "{deleted} were deleted and {} left", queued.len());

    let second = |line: &Value| line["at_ms"].as_u64().unwrap() / 1_000;
    assert_near(trace.iter().filter(|line| second(line) == 30).count() as f64, 1.6 * 3_000.0);
}
