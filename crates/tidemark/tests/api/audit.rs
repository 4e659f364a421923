//! The audit log.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::client::Client;
use crate::{FIRST, SECOND, eventually, file, reload, set, start};

/// The whole lines of the log.
fn lines(path: impl AsRef<Path>) -> Vec<Value> {
    let text = fs::read_to_string(path).unwrap();
    let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn column(lines: &[Value], name: &str) -> Value {
    lines.iter().map(|line| line[name].clone()).collect()
}

#[tokio::test]
async fn it_says_which_token_wrote_which_rows_across_a_rotation() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "write secret-1 name=acme prefix=a\nwrite secret-2\n");
    let (log, rotated) = (file(dir.path(), "audit", ""), dir.path().join("audit.1"));
    let (cluster, nobody) = start(1, &["--token-file", &tokens, "--audit-log", &log]).await;
    let acme = nobody.with_token("secret-1").with("Idempotency-Key", "secret-key");
    let ops = [set("a\n\"1", "secret-value"), json!({"op": "delete", "table": "u", "key": "a2"})];
    let saved = acme.write(&ops).await.ok();
    acme.write(&ops).await.ok();
    acme.write(&[set("b", 1)]).await.refused(403, "forbidden");

    fs::rename(&log, &rotated).unwrap();
    reload(&cluster, FIRST).await;
    nobody.with_token("secret-2").write(&[set("b", 1)]).await.ok();
    assert!(cluster.terminate(FIRST).await.unwrap().success());

    assert!(!fs::read_to_string(&rotated).unwrap().contains("secret"));
    let (old, new) = (lines(rotated), lines(log));
    assert_eq!(column(&old, "event"), json!(["attempt", "saved", "attempt", "saved", "refused"]));
    assert_eq!(column(&old, "replayed"), json!([null, false, null, true, null]));
    assert_eq!(column(&old, "token"), json!(vec!["acme"; 5]));
    let rows = json!([
        {"table": "t", "key": "a\n\"1", "ops": ["set f"]},
        {"table": "u", "key": "a2", "ops": ["delete"]},
    ]);
    assert_eq!((&old[1]["rows"], &old[1]["saved"]), (&rows, &saved["saved"]));
    assert!(old[0]["id"] == old[1]["id"] && old[1]["id"] != old[2]["id"]);
    assert_eq!(old[4]["code"], "forbidden");
    assert_eq!(column(&new, "token"), json!(["line 2", "line 2"]));
}

#[tokio::test]
async fn neither_a_lost_client_nor_a_crash_hides_a_write() {
    let dir = tempfile::tempdir().unwrap();
    let log = file(dir.path(), "audit", "");
    let (cluster, client) = start(2, &["--audit-log", &log]).await;
    let mut connections = Vec::new();
    for number in 0..100 {
        let body = json!({"ops": [set(&number.to_string(), 1)]}).to_string();
        let mut connection = client.connect().await;
        connection.send(client.request("POST", "/v1/write?timeout_ms=60000", body)).await;
        client.get("/healthz").await;
        match number % 10 {
            0 => drop(connection.answer().await.ok()),
            1..5 => drop(connection),
            _ => connections.push(connection),
        }
    }
    cluster.kill(FIRST).await.unwrap();

    let lines = lines(log);
    let attempts = lines.iter().filter(|line| line["event"] == "attempt");
    let logged: BTreeSet<_> = attempts.map(|it| it["rows"][0]["key"].as_str().unwrap()).collect();
    let stored = Client::of(&cluster, SECOND).keys().await;
    assert!(stored.len() >= 10 && stored.iter().all(|key| logged.contains(&**key)), "{stored:?}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_write_that_cannot_be_logged_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let log = dir.path().join("audit");
    std::os::unix::fs::symlink("/dev/full", &log).unwrap();
    let (cluster, client) = start(1, &["--audit-log", log.to_str().unwrap()]).await;
    client.write(&[set("unlogged", 1)]).await.refused(503, "not_ready");
    assert!(client.metric("tidemark_audit_failures_total").await >= Some(1.0));
    assert!(cluster.log(FIRST).contains("No space left"));
    client.get("/readyz").await.problem(503, "not_ready");

    fs::remove_file(&log).unwrap();
    reload(&cluster, FIRST).await;
    eventually("it is ready again", async || client.get("/readyz").await.status == 200).await;
    client.write(&[set("logged", 1)]).await.ok();
    assert_eq!(client.keys().await, ["logged"]);
    eventually("the outcome is logged", async || lines(&log).len() == 3).await;
    assert_eq!(column(&lines(&log), "event"), json!(["refused", "attempt", "saved"]));
}

#[tokio::test]
async fn it_has_the_writes_that_no_token_allowed() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "write acme prefix=a/\nread eyes name=viewer\n");
    let log = file(dir.path(), "audit", "");
    let (_cluster, nobody) = start(1, &["--token-file", &tokens, "--audit-log", &log]).await;
    nobody.with_token("guess").write(&[set("a/1", 1)]).await.refused(401, "unauthenticated");
    nobody.with_token("eyes").write(&[set("a/1", 1)]).await.refused(403, "forbidden");
    let probe = json!({"ops": [set("a/1", 1)], "if_exists": [{"table": "t", "key": "b/1"}]});
    nobody.with_token("acme").post("/v1/write", probe.to_string()).await.refused(403, "forbidden");

    eventually("all are logged", async || lines(&log).len() == 3).await;
    let lines = lines(&log);
    assert_eq!(column(&lines, "token"), json!(["no valid token", "viewer", "line 1"]));
    assert_eq!(column(&lines, "code"), json!(["unauthenticated", "forbidden", "forbidden"]));
    assert_eq!(lines[2]["rows"][1], json!({"table": "t", "key": "b/1", "ops": ["if"]}));
}

#[tokio::test]
async fn a_large_refused_write_leaves_a_short_line_that_names_a_forbidden_row() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "write acme prefix=a");
    let log = file(dir.path(), "audit", "");
    let (_cluster, nobody) = start(1, &["--token-file", &tokens, "--audit-log", &log]).await;
    let mut ops = Vec::from_iter((0..999).map(|number| set(&format!("a{number}"), 1)));
    nobody.with_token("acme").write(&ops).await.ok();
    ops.push(set("b", 1));
    nobody.with_token("acme").write(&ops).await.refused(403, "forbidden");

    eventually("the outcome is logged", async || lines(&log).len() == 3).await;
    let lines = lines(&log);
    assert!(lines[..2].iter().all(|line| line["rows"].as_array().unwrap().len() == 999));
    assert_eq!(lines[2]["rows"], json!([{"table": "t", "key": "b", "ops": ["set f"]}]));
    assert_eq!(column(&lines, "omitted_ops"), json!([null, null, 999]));
}
