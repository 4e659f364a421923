//! Undoing a bad deploy: snapshots, restores, exports of the past, `changes` and `revert`.

use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tidemark_client::{Client, Pull, RowId, WriteOptions};
use tidemark_lab::cluster::Node;

use crate::{COMPACTOR, Operator, REPLICA, rows, wait_until};

const DB: &str = "--bucket s3://lab/db";
const INIT: &str = "init --bucket s3://lab/db --snapshot-every 300ms --keep 0s --history 1h";

/// A running database with a history and the imported [`rows`], and a client of it.
async fn database() -> (Operator, Client) {
    let operator = Operator::start().await;
    operator.succeeds(INIT, "");
    operator.succeeds(&format!("import {DB} input"), &rows());
    let client = Client::new([operator.serve()]).unwrap();
    operator.cluster.wait_ready(REPLICA).await.unwrap();
    (operator, client)
}

fn row(key: &str) -> RowId {
    RowId::new("t", key)
}

/// The present time, with no write near it.
async fn quiet_moment() -> String {
    tokio::time::sleep(Duration::from_millis(1200)).await;
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    tokio::time::sleep(Duration::from_millis(200)).await;
    now
}

fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Starts a replica and a compactor on the database `name`, and returns a client.
async fn serve_restored(operator: &Operator, name: &str) -> (Client, [Killed; 2]) {
    let port = tidemark_lab::cluster::Port::reserve().unwrap();
    let start = |line: String| {
        Killed(operator.command(&line).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    };
    let (bucket, address) = (format!("--bucket s3://lab/{name}"), port.address());
    let processes = [
        start(format!("compactor {bucket} --listen 127.0.0.1:0 --data {name}")),
        start(format!(
            "replica {bucket} --listen {address} --data {name} --name {name} --region us-east"
        )),
    ];
    let options =
        tidemark_client::Options { retry_for: Duration::from_secs(60), ..Default::default() };
    let mut client = Client::with_options([format!("http://{address}")], options).unwrap();
    client.get(&row("any"), Pull::Strong).await.unwrap();
    (client, processes)
}

struct Killed(std::process::Child);

impl Drop for Killed {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_under_load_has_the_digest_of_its_version_and_is_a_working_database() {
    let (operator, mut client) = database().await;
    let once = || WriteOptions { key: Some("order-1".into()), ..WriteOptions::default() };
    client.write_with([row("paid").incr("n", 1)], once()).await.unwrap();
    let stop = Arc::new(AtomicBool::new(false));
    let (mut writer, stopped) = (client.clone(), stop.clone());
    let load = tokio::spawn(async move {
        for round in (0..).take_while(|_| !stopped.load(Ordering::Relaxed)) {
            let key = |at: u64| row(&format!("{:05}", (round * 97 + at * 13) % 20_000));
            let ops =
                (0..50).map(|at| if at % 9 == 0 { key(at).delete() } else { key(at).incr("n", 1) });
            writer.write(ops).await.unwrap();
        }
    });
    // A replica that takes no writes shows whole tides.
    operator.spawn(Node::Replica(1), &[]);
    let mut reader = Client::new([operator.cluster.url(Node::Replica(1))]).unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let original = reader.digest(Pull::Strong).await.unwrap();
    wait_until("its tide is folded", || {
        operator.status()["snapshot"]["tide"].as_u64() > Some(original.version.tide + 60)
    });

    let restore = format!("restore {DB} --at tide:{} --into s3://lab/copy", original.version.tide);
    operator.succeeds(&restore, "");
    assert!(operator.succeeds(&restore, "").contains("An earlier run had stored"));
    assert!(
        operator
            .fails(&format!("restore {DB} --at tide:2 --into s3://lab/copy"), "")
            .contains("another")
    );
    assert!(
        operator
            .fails(&format!("restore {DB} --at tide:2 --into s3://lab/db"), "")
            .contains("empty prefix")
    );
    for around_or_inside in ["s3://lab", "s3://lab/db/sub"] {
        let line = format!("restore {DB} --at tide:2 --into {around_or_inside}");
        assert!(operator.fails(&line, "").contains("empty prefix"), "{line}");
    }
    stop.store(true, Ordering::Relaxed);
    load.await.unwrap();

    assert!(operator.succeeds("verify --bucket s3://lab/copy", "").contains("intact"));
    let (mut copy, _processes) = serve_restored(&operator, "copy").await;
    assert_eq!(copy.digest(Pull::Strong).await.unwrap().value, original.value);
    assert!(copy.write_with([row("paid").incr("n", 1)], once()).await.unwrap().replayed);
    copy.write([row("paid").incr("n", 10), row("00000").set("back", true)]).await.unwrap();
    assert_eq!(
        copy.get(&row("paid"), Pull::Strong).await.unwrap().value.unwrap().counters["n"],
        11
    );
    let digest = copy.digest(Pull::Strong).await.unwrap().value;
    wait_until("the new compactor has merged everything", || {
        let status = operator.succeeds("status --bucket s3://lab/copy --json", "");
        serde_json::from_str::<Value>(&status).unwrap()["snapshot"]["tombstones"] == 0
    });
    assert_eq!(copy.digest(Pull::Strong).await.unwrap().value, digest);
    assert!(operator.succeeds("verify --bucket s3://lab/copy", "").contains("intact"));
    let old_session = copy.resume(client.session_token().unwrap()).get(&row("a"), Pull::None).await;
    assert!(old_session.unwrap_err().to_string().contains("another database"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_past_is_exported_by_name_or_time_and_changes_lists_what_came_since() {
    let (operator, mut client) = database().await;
    let other = RowId::new("u", "a1");
    client
        .write([row("a1").set("s", "old"), row("a1").add("tags", "x"), other.set("s", 0)])
        .await
        .unwrap();
    operator.succeeds(&format!("snapshot create {DB} before"), "");
    assert!(operator.fails(&format!("snapshot create {DB} before"), "").contains("already"));
    let (whole, time) = (operator.succeeds(&format!("export {DB}"), ""), quiet_moment().await);
    let a1 = row("a1");
    client
        .write([a1.unset("s"), a1.incr("n", -2), a1.remove("tags", "x"), a1.add("tags", "y")])
        .await
        .unwrap();
    let between = quiet_moment().await;
    client.write([row("00007").delete(), other.set("s", 1)]).await.unwrap();

    for at in ["before", &time] {
        assert!(operator.succeeds(&format!("export {DB} --at {at}"), "") == whole, "{at}");
    }
    let keys = |flags: &str| {
        let rows = lines(&operator.succeeds(&format!("export {DB} {flags}"), ""));
        Vec::from_iter(
            rows.iter().map(|it| format!("{}/{}", it["table"], it["key"]).replace('"', "")),
        )
    };
    assert_eq!(keys("--prefix a"), ["t/a1", "u/a1"]);
    assert_eq!(keys("--table u"), ["u/a1"]);
    assert_eq!(
        (keys("--table t --prefix 0000").len(), keys("--at before --prefix 0000").len()),
        (9, 10)
    );

    let changes = |flags: &str| {
        let mut changes =
            lines(&operator.succeeds(&format!("changes {DB} --from {time} {flags}"), ""));
        for change in changes.iter_mut().map(|it| it.as_object_mut().unwrap()) {
            assert!(change.remove("tide").is_some());
            assert!(change.remove("time").unwrap().as_str().unwrap() > time.as_str());
        }
        changes
    };
    let first = json!({
        "table": "t", "key": "a1", "unset": ["s"], "incr": {"n": -2},
        "add": {"tags": ["y"]}, "remove": {"tags": ["x"]},
    });
    let deleted = json!({"table": "t", "key": "00007", "deleted": true});
    assert_eq!(changes("--table t"), [first.clone(), deleted]);
    assert_eq!(changes(&format!("--to {between}")), [first]);
    assert_eq!(changes("--table u"), [json!({"table": "u", "key": "a1", "set": {"s": 1}})]);

    for (at, why) in [
        ("2020-01-01T00:00:00Z", "before the history"),
        ("2999-01-01T00:00:00Z", "future"),
        ("other", "no snapshot"),
    ] {
        assert!(operator.fails(&format!("export {DB} --at {at}"), "").contains(why), "{at}");
    }
    assert!(operator.succeeds(&format!("snapshot list {DB}"), "").starts_with("before  20"));
    assert!(operator.status()["history"]["tide_bytes"].as_u64() > Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_counts_each_write_once_around_a_snapshot_that_has_writes_of_later_tides() {
    let (operator, mut client) = database().await;
    operator.cluster.kill(COMPACTOR).await.unwrap();
    client.write([row("a").incr("n", 1)]).await.unwrap();
    operator.cluster.kill(REPLICA).await.unwrap();
    operator.succeeds(&format!("snapshot create {DB} ahead"), "");
    assert!(
        operator.succeeds(&format!("export {DB} --at ahead --prefix a"), "").contains(r#""n":1"#)
    );
    assert!(operator.fails(&format!("changes {DB} --from ahead"), "").contains("a gatherer"));

    operator.cluster.restart(COMPACTOR).await.unwrap();
    operator.cluster.restart(REPLICA).await.unwrap();
    operator.cluster.wait_ready(REPLICA).await.unwrap();
    client.write([row("a").incr("n", 10)]).await.unwrap();
    for (span, by) in [("--from ahead", 10), ("--from tide:1 --to ahead", 1)] {
        let lines = operator.succeeds(&format!("changes {DB} {span} --prefix a"), "");
        let line: serde_json::Value = serde_json::from_str(&lines).unwrap();
        assert_eq!(line["incr"], json!({"n": by}), "{span}");
    }
    assert_eq!(operator.succeeds(&format!("changes {DB} --from ahead --to ahead"), ""), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_row_leaves_the_bucket_once_the_operator_gives_up_what_keeps_it() {
    let (operator, mut client) = database().await;
    client.write([row("secret").set("s", "x")]).await.unwrap();
    operator.succeeds(&format!("snapshot create {DB} before"), "");
    client.write([row("secret").delete()]).await.unwrap();
    let tide = client.get(&row("secret"), Pull::Strong).await.unwrap().version.tide;
    wait_until("it is folded", || operator.status()["snapshot"]["tide"].as_u64() >= Some(tide));

    operator.succeeds(&format!("configure {DB} --history 0 --compact"), "");
    assert!(
        operator
            .succeeds(&format!("export {DB} --at before --prefix secret"), "")
            .contains("secret")
    );
    operator.succeeds(&format!("snapshot drop {DB} before"), "");
    wait_until("the bucket has only the live rows", || {
        let status = operator.status();
        let (live, stored) = (&status["snapshot"], &status["sizes"]["snapshots"]);
        live["rows"] == 20_000
            && stored["bytes"].as_u64() == live["bytes"].as_u64().map(|it| 2 * it)
    });
    assert!(operator.cluster.exit_status(COMPACTOR).is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn revert_shows_first_leaves_erased_rows_alone_and_counts_nothing_twice() {
    let (operator, mut client) = database().await;
    let (kept, url) = (row("00001"), operator.cluster.url(REPLICA));
    client.write([kept.set("s", "good"), kept.add("tags", "x")]).await.unwrap();
    operator.succeeds(&format!("snapshot create {DB} good"), "");
    let export = || operator.succeeds(&format!("export {DB}"), "");
    let good = export();
    client.write((0..1000).map(|n| row(&format!("{n:05}")).incr("n", 1000))).await.unwrap();
    client
        .write([kept.set("s", "bad"), kept.remove("tags", "x"), row("new").set("s", 1)])
        .await
        .unwrap();
    client.write([kept.incr("new", 5), row("00004").incr("new", 0)]).await.unwrap();
    client.write([row("00002").delete(), row("00003").delete()]).await.unwrap();
    client.write([row("00003").set("fresh", true)]).await.unwrap();
    let bad = export();

    let revert = format!("revert {DB} --url {url} --at good --table t");
    let shown = lines(&operator.succeeds(&revert, ""));
    let action = |key: &str| &shown.iter().find(|it| it["key"] == key).unwrap()["action"];
    assert_eq!(
        ["00001", "00002", "00003", "new"].map(action),
        ["revert", "keep_deleted", "keep_deleted", "keep_new"]
    );
    assert!(shown.len() == 1001 && export() == bad);

    operator.succeeds(&format!("{revert} --prefix 00001 --field s --apply"), "");
    let found = client.get(&kept, Pull::Strong).await.unwrap().value.unwrap();
    assert_eq!((found.registers["s"].as_str(), found.counters["n"]), ("\"good\"", 1001));

    // Several reverts at once have read the same counters, as when one was killed with writes in flight.
    let start =
        |_| operator.command(&format!("{revert} --apply")).stdout(Stdio::null()).spawn().unwrap();
    assert!([(); 3].map(start).into_iter().all(|mut it| it.wait().unwrap().success()));
    let left = lines(&operator.succeeds(&revert, ""));
    assert_eq!(Vec::from_iter(left.iter().map(|it| &it["key"])), ["00002", "00003", "new"]);

    operator.succeeds(&format!("{revert} --apply --undelete --delete-new"), "");
    assert!(export() == good);
    operator.succeeds("init --bucket s3://lab/other", "");
    let elsewhere = format!("revert --bucket s3://lab/other --url {url} --at good --table t");
    assert!(operator.fails(&elsewhere, "").contains("different databases"));
}
