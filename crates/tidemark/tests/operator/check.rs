//! `tidemark check`. How near its predictions are to the benchmark is for `scripts/check-predictions`.

use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use crate::Operator;

const THREE: &str = "us-east=s3://lab/db,london=s3://lab/london,sydney=s3://lab/sydney";

async fn find_scratch_object(operator: &Operator, part: &str) -> Option<String> {
    let matches = |name: &str| name.starts_with("scratch/") && name.contains(part);
    operator.bucket().find_object(matches).await.unwrap()
}

#[tokio::test]
async fn it_predicts_for_each_layout_and_leaves_a_database_as_it_was() {
    let operator = Operator::start().await;
    operator.succeeds("init --bucket s3://lab/db", "");
    let before = operator.status();

    let line =
        format!("check --bucket {THREE} --distance sydney=200ms --rate 600 --seconds 2 --json");
    let report: Value = serde_json::from_str(&operator.succeeds(&line, "")).unwrap();
    assert_eq!(report["stores"][2]["url"], "s3://lab/sydney");
    let [one, mirrors, quorum] = [0, 1, 2].map(|at| &report["predictions"][at]);
    let figure = |of: &Value, path| of.pointer(path).and_then(Value::as_f64).unwrap();
    for (prediction, layout) in [(one, "one_bucket"), (mirrors, "mirrors"), (quorum, "quorum")] {
        assert_eq!(prediction["layout"], layout);
        assert!(figure(prediction, "/saved_ms/sydney/p50") >= 200.0, "{prediction}");
        assert!(figure(prediction, "/visible_ms/p99") >= 200.0, "{prediction}");
        assert!(figure(prediction, "/dollars_per_day") > 10.0, "{prediction}");
    }
    assert_eq!(operator.status(), before);
    assert_eq!(find_scratch_object(&operator, "").await, None);
}

#[tokio::test]
async fn it_deletes_its_objects_when_it_is_interrupted() {
    let operator = Operator::start().await;
    let mut command = operator.command("check --bucket s3://lab/db --seconds 600");
    let mut check = command.stderr(Stdio::piped()).spawn().unwrap();
    while find_scratch_object(&operator, "/logs/").await.is_none() {
        assert_eq!(check.try_wait().unwrap(), None);
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    kill(Pid::from_raw(check.id() as i32), Signal::SIGINT).unwrap();
    let output = check.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("interrupted"));
    assert_eq!(find_scratch_object(&operator, "").await, None);
}

#[tokio::test]
async fn it_explains_bad_input() {
    let operator = Operator::start().await;
    for (flags, why) in [
        ("a=s3://lab/db,b=s3://lab/db/", "b=s3://lab/db/ is the bucket of a again"),
        ("a=s3://lab/db,a=s3://lab/other", "the region a is named twice"),
        ("ftp://lab/db", "cannot use the bucket `ftp://lab/db`"),
        ("s3://lab/db --distance london=70ms --replicas 1", "each region needs a replica"),
        ("s3://lab/db --writers 0", "each region needs a writer"),
        ("s3://lab/db --replicas 3 --writers 4", "more writers than replicas"),
        ("s3://lab/db --distance london=70s", "1s at most"),
        ("s3://lab/db --distance 70ms", "must begin with a region"),
        ("s3://lab/db --transfer-price tokyo=0.09", "no such region"),
        ("s3://lab/db --transfer-price home=NaN", "a price looks like"),
        ("s3://lab/db --replicas 3 --rate 30000", "for each replica"),
    ] {
        let said = operator.fails(&format!("check --bucket {flags}"), "");
        assert!(said.contains(why), "{flags}: {said}");
    }
    assert_eq!(find_scratch_object(&operator, "").await, None);
}
