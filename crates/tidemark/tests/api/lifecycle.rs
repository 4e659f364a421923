//! Starting, losing the bucket, reporting and stopping.

use std::fs;

use serde_json::{Value, json};
use tidemark_lab::cluster::{Cluster, Node};

use crate::client::Client;
use crate::{FIRST, SECOND, config, eventually, set, start};

#[tokio::test]
async fn a_replica_is_alive_without_its_bucket_and_ready_only_with_it() {
    let (cluster, client) = start(1, &[]).await;
    client.write(&[set("before", 1)]).await.ok();

    cluster.cut(FIRST).await.unwrap();
    eventually("it is not ready", async || client.get("/readyz").await.status != 200).await;
    client.get("/readyz").await.problem(503, "not_ready");
    client.write(&[set("cut off", 1)]).await.refused(503, "bucket_unreachable");
    assert_eq!(client.get("/v1/tables/t/rows/before").await.ok()["stale"], true);

    cluster.restart(FIRST).await.unwrap();
    eventually("it listens", async || client.is_listening().await).await;
    assert_eq!(client.get("/healthz").await.status, 200);
    client.get("/readyz").await.problem(503, "not_ready");
    client.write(&[set("starting", 1)]).await.refused(503, "not_ready");

    cluster.heal(FIRST).await.unwrap();
    cluster.wait_ready(FIRST).await.unwrap();
    assert_eq!(client.keys().await, ["before"]);
}

#[tokio::test]
async fn a_replica_without_its_bucket_does_not_wait_for_a_session_before_it_refuses() {
    let (cluster, first) = start(2, &[]).await;
    let second = Client::of(&cluster, SECOND);
    cluster.cut(SECOND).await.unwrap();
    eventually("it is not ready", async || second.get("/readyz").await.status != 200).await;
    let saved = first.write(&[set("elsewhere", 1)]).await.ok();
    let token = saved["session"].as_str().unwrap();
    for tokens in [token, &format!("{token}.{token}")] {
        let answer = second.with("Tidemark-Session", tokens).write(&[set("cut off", 1)]).await;
        answer.refused(503, "bucket_unreachable");
    }
}

#[tokio::test]
async fn a_write_that_runs_out_of_time_on_its_way_is_unknown() {
    let cluster = Cluster::start(config(1, &[])).await.unwrap();
    let client = Client::of(&cluster, FIRST);
    let black_hole = json!({"cut": "drop", "only": "writes"});
    cluster.store().unwrap().set_fault("replica-0", &black_hole).await.unwrap();

    let body = json!({"ops": [set("S1", 1)]}).to_string();
    let answer = client.post("/v1/write?timeout_ms=1000", body).await;
    assert_eq!(serde_json::from_str::<Value>(&answer.body).unwrap()["outcome"], "unknown");
    assert_eq!(client.metric("tidemark_http_unknown_writes_total").await, Some(1.0));
}

#[tokio::test]
async fn a_bucket_without_a_database_is_refused() {
    let cluster = Cluster::new(config(1, &[])).unwrap();
    cluster.start_store().await.unwrap();
    for node in [FIRST, Node::Compactor(0)] {
        cluster.spawn(node).unwrap();
        eventually("it gives up", async || cluster.exit_status(node).is_some()).await;
        assert!(!cluster.exit_status(node).unwrap().success());
        assert!(cluster.log_tail(node).contains("tidemark init"));
    }
    cluster.init().await.unwrap();
    assert!(format!("{:#}", cluster.init().await.unwrap_err()).contains("already a database"));
}

#[tokio::test]
async fn a_write_in_flight_is_saved_and_answered_before_a_shutdown() {
    let (cluster, client) = start(2, &["--push-gap", "2s", "--log-format", "json"]).await;
    client.write(&[set("first", 1)]).await.ok();
    let mut connection = client.begin_post("/v1/write", json!({"ops": [set("in hand", 1)]})).await;
    connection.send("}").await;
    // So light a load has one thread, so an answer to a later request shows that it has the write.
    client.get("/healthz").await;

    assert!(cluster.terminate(FIRST).await.unwrap().success());
    connection.answer().await.ok();
    assert_eq!(Client::of(&cluster, SECOND).keys().await, ["first", "in hand"]);
    assert!(cluster.terminate(Node::Compactor(0)).await.unwrap().success());

    for line in fs::read_to_string(cluster.log_path(FIRST)).unwrap().lines() {
        assert!(serde_json::from_str::<Value>(line).unwrap()["message"].is_string());
    }
}

#[tokio::test]
async fn metrics_report_requests_freshness_and_dollars() {
    let (cluster, client) = start(1, &[]).await;
    client.write(&[set("S1", 1)]).await.ok();
    client.write(&[]).await.refused(400, "invalid");

    for series in [
        r#"tidemark_http_requests_total{call="write",code="ok"}"#,
        r#"tidemark_http_requests_total{call="write",code="invalid"}"#,
        r#"tidemark_save_seconds_bucket{le="+Inf"}"#,
        "tidemark_ready",
    ] {
        assert_eq!(client.metric(series).await, Some(1.0), "{series}");
    }
    assert!(client.metric(r#"tidemark_store_dollars_total{kind="put"}"#).await > Some(0.0));
    eventually("freshness is reported", async || {
        client.metric("tidemark_pull_age_seconds").await.is_some_and(f64::is_finite)
    })
    .await;
    // An alert on an increase needs the zero that comes before it.
    assert_eq!(client.metric("tidemark_corrupt_objects_total").await, Some(0.0));

    let compactor = Client::of(&cluster, Node::Compactor(0));
    assert_eq!(compactor.get("/v1/status").await.ok()["role"], "compactor");
    assert!(compactor.metric("tidemark_fold_backlog_tides").await.is_some());
    compactor.write(&[set("S2", 1)]).await.refused(404, "not_found");
}

#[tokio::test]
async fn the_version_names_the_commit_and_the_format_that_is_stored() {
    let (cluster, _) = start(1, &[]).await;
    let database = cluster.bucket_url().trim_start_matches("s3://");
    let url = format!("{}/{database}/manifest", cluster.url(Node::Store));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let format = http.get(url).send().await.unwrap().bytes().await.unwrap()[5];

    let printed = |program, arguments: &[&str]| {
        let output = std::process::Command::new(program).args(arguments).output().ok()?;
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    let version = printed(crate::BINARY, &["--version"]).unwrap();
    let commit = version.split_once(" (commit ").unwrap().1;
    let commit = commit.strip_suffix(&format!(", format {format})\n")).expect(&version);
    if printed("git", &["ls-files", "--error-unmatch", "Cargo.toml"]).is_some() {
        assert_eq!(printed("git", &["cat-file", "-t", commit]).as_deref(), Some("commit\n"));
    }
}
