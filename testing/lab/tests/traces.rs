//! Each generated trace is replayed on a small real cluster, with its answers checked.

use std::process::Command;

use serde_json::Value;

#[test]
fn every_workload_is_replayed_with_right_answers() {
    for workload in ["social", "cache", "results", "jobs"] {
        let dir = tempfile::tempdir().unwrap();
        let write = format!("trace {workload} . --rows 2000 --rate 50 --seconds 4");
        for arguments in [&write, "bench --trace . --work work --hold hot --latency none"] {
            let mut lab = Command::new(env!("CARGO_BIN_EXE_tidemark-lab"));
            let output = lab.current_dir(&dir).args(arguments.split(' ')).output().unwrap();
            assert!(output.status.success(), "{workload}: {output:?}");
        }
        let report = std::fs::read(dir.path().join("bench.json")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        assert!(report["answers_checked"].as_u64() > Some(100), "{workload}: {report}");
    }
}
