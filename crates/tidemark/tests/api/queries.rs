//! Secondary indexes, scans of a range, and the list of tables.

use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};
use tidemark_lab::cluster::{Cluster, ClusterConfig, Extras};

use crate::client::{Answer, Client};
use crate::{BINARY, FIRST, SECOND, config, eventually, set, start};

const INDEXED: [&str; 3] = ["--hold=all", "--index=t.f=f", "--index=t.gf=g,f"];

pub async fn query(client: &Client, mut query: Value) -> Answer {
    query["table"] = "t".into();
    client.post("/v1/query?timeout_ms=60000", query.to_string()).await
}

async fn indexes(client: &Client) -> Vec<Value> {
    client.get("/v1/status").await.ok()["indexes"].as_array().unwrap().clone()
}

pub async fn until_ready(client: &Client) {
    let is_ready = async || indexes(client).await.iter().all(|index| index["state"] == "ready");
    eventually("the indexes are ready", is_ready).await;
}

async fn restart(cluster: &Cluster, flags: &[&str]) {
    cluster.set_extras(FIRST, Extras::args(flags.iter().copied()));
    cluster.restart(FIRST).await.unwrap();
    cluster.wait_ready(FIRST).await.unwrap();
}

fn index_files(cluster: &Cluster) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.data_dir(FIRST).join("tidemark-cache/indexes"));
    files.into_iter().flatten().map(|file| file.unwrap().path()).collect()
}

/// A replica with both indexes, over 3,000 imported rows whose `f` is their number modulo 3.
async fn imported() -> (Cluster, Client) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let row = |n: u32| json!({"table": "t", "key": format!("{n:04}"), "registers": {"f": n % 3}});
    fs::write(&file, String::from_iter((0..3000).map(|n| format!("{}\n", row(n))))).unwrap();
    let config = ClusterConfig { import: Some(file.path().into()), ..config(2, &[]) };
    let cluster = Cluster::start(config).await.unwrap();
    restart(&cluster, &INDEXED).await;
    let client = Client::of(&cluster, FIRST);
    until_ready(&client).await;
    (cluster, client)
}

#[tokio::test]
async fn a_query_fixes_leading_fields_bounds_the_next_and_pages_on_any_replica() {
    let (cluster, client) = start(2, &INDEXED).await;
    let second = Client::of(&cluster, SECOND);
    until_ready(&client).await;
    until_ready(&second).await;
    let values = json!({"a": 10, "b": 9, "c": "9", "d": 9.0, "e": null, "f": -1.5, "x/1": 9});
    let mut ops = vec![set("only f", 9)];
    for (key, value) in values.as_object().unwrap() {
        let group = json!({"op": "set", "table": "t", "key": key, "field": "g", "value": "G"});
        ops.extend([set(key, value.clone()), group]);
    }
    let saved = client.write(&ops).await.ok();
    let clients = [client, second.after(&saved)];

    for (selection, keys) in [
        (json!({}), &["e", "f", "b", "d", "x/1", "a", "c"][..]),
        (json!({"equals": ["G", 9]}), &["b", "d", "x/1"]),
        (json!({"equals": ["G", null]}), &["e"]),
        (json!({"equals": ["G"], "from": 9, "to": 10}), &["b", "d", "x/1"]),
        (json!({"equals": ["G"], "from": 9.5, "to": null}), &["a", "c"]),
        (json!({"equals": ["G"], "from": 10, "to": 9}), &[]),
        (json!({"equals": ["G"], "prefix": "x/"}), &["x/1"]),
        (json!({"to": "G"}), &[]),
    ] {
        let (mut asked, mut found) = (selection.clone(), Vec::new());
        (asked["index"], asked["limit"]) = ("gf".into(), 2.into());
        for client in clients.iter().cycle() {
            let page = query(client, asked.clone()).await;
            found.extend(page.ok_keys());
            asked["after"] = page.ok()["next"].take();
            if asked["after"].is_null() {
                break;
            }
        }
        assert_eq!(found, keys, "{selection}");
        asked["count"] = true.into();
        assert_eq!(query(&clients[1], asked).await.ok()["count"], keys.len(), "{selection}");
    }
    let is_shown = async || second.metric("tidemark_indexes_not_ready").await == Some(0.0);
    eventually("the metrics show the index", is_shown).await;
}

#[tokio::test]
async fn a_malformed_query_is_told_what_is_wrong() {
    let (cluster, client) = imported().await;
    let cursor = query(&client, json!({"index": "f", "equals": [1]})).await.ok()["next"].take();
    for (asked, named) in [
        (json!({}), "index"),
        (json!({"index": "a b"}), "name"),
        (json!({"index": "f", "equal": [1]}), "equal"),
        (json!({"index": "f", "equals": 1}), "sequence"),
        (json!({"index": "f", "equals": [1, 2]}), "t.f=f"),
        (json!({"index": "f", "equals": [1], "from": 1}), "no field"),
        (json!({"index": "f", "from": "v".repeat(70_000)}), "bytes"),
        (json!({"index": "f", "limit": 0}), "limit"),
        (json!({"index": "f", "limit": 1001}), "limit"),
        (json!({"index": "f", "count": "yes"}), "boolean"),
        (json!({"index": "f", "after": "0001"}), "after"),
        (json!({"index": "f", "equals": [2], "after": cursor}), "after"),
        (json!({"index": "gf", "after": cursor}), "after"),
        (json!({"index": "f", "equals": [1], "after": cursor, "reverse": true}), "reverse"),
        (json!({"index": "f", "after": cursor, "group": true, "count": true}), "group"),
        (json!({"index": "f", "reverse": 1}), "boolean"),
        (json!({"index": "f", "sum": "f"}), "sequence"),
        (json!({"index": "f", "sum": []}), "at least one"),
        (json!({"index": "f", "sum": ["g"]}), "t.f=f"),
        (json!({"index": "f", "sum": ["f", "f"]}), "twice"),
        (json!({"index": "f", "sum": vec!["f"; 17]}), "too many"),
        (json!({"index": "f", "group": true}), "`count` or `sum`"),
        (json!({"index": "f", "equals": [1], "group": true, "count": true}), "no field"),
    ] {
        let problem = query(&client, asked).await.problem(400, "invalid");
        assert!(problem["detail"].as_str().unwrap().contains(named), "{problem}");
    }
    client.post("/v1/query", "[]").await.problem(400, "invalid");
    client.get("/v1/query").await.problem(405, "method_not_allowed");
    query(&client, json!({"index": "other"})).await.problem(503, "unavailable");
    query(&Client::of(&cluster, SECOND), json!({"index": "f"})).await.problem(503, "unavailable");
}

#[tokio::test]
async fn totals_include_own_writes_and_a_sum_may_have_100_digits() {
    let (_cluster, client) = imported().await;
    client.write(&[set("0000", 0.5), set("0001", "heavy"), set("new", 1e90)]).await.ok();
    let totals = query(&client, json!({"index": "f", "to": 3, "sum": ["f"]})).await.ok();
    assert_eq!((&totals["count"], &totals["sums"]), (&json!(2999), &json!({"f": 2999.5})));

    let asked = json!({"index": "f", "count": true, "group": true, "reverse": true, "limit": 3});
    let page = query(&client, asked).await.ok();
    let group = |value: Value, count: u32| json!({"value": value, "count": count});
    let groups = [group("heavy".into(), 1), group(1e90.into(), 1), group(2.into(), 1000)];
    assert_eq!(page["groups"], json!(groups));
    assert!(page["next"].is_string());

    let all = json!({"index": "f", "sum": ["f"]});
    assert_eq!(query(&client, all.clone()).await.ok()["skipped"], json!({"f": 1}));
    client.write(&[set("fine", 1e-20)]).await.ok();
    query(&client, all.clone()).await.problem(413, "too_large");
    client.write(&[set("new", 1)]).await.ok();
    query(&client, all).await.ok();
}

#[test]
fn a_replica_refuses_to_start_with_a_wrong_index() {
    for (flags, named) in [
        ("--index=t.f=f", "--hold all"),
        ("--hold=all --index=t=f", "TABLE.NAME=FIELD"),
        ("--hold=all --index=t.i=f --index=t.i=g", "twice"),
    ] {
        let (folder, mut command) =
            (tempfile::tempdir().unwrap(), std::process::Command::new(BINARY));
        command.args("replica --name=a --region=a --bucket=none --listen=127.0.0.1:0".split(' '));
        let output =
            command.arg("--data").arg(folder.path()).args(flags.split(' ')).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains(named), "{said}");
    }
}

#[tokio::test]
async fn an_index_survives_kills_and_a_cut_and_follows_its_definition() {
    let (cluster, client) = imported().await;
    let ones = json!({"index": "f", "equals": [1], "count": true});
    for round in 1..=3 {
        client.write(&[set(&format!("before {round}"), 1)]).await.ok();
        cluster.kill(FIRST).await.unwrap();
        Client::of(&cluster, SECOND).write(&[set(&format!("{:04}", 3 * round), 1)]).await.ok();
        restart(&cluster, &INDEXED).await;
        assert_eq!(query(&client, ones.clone()).await.ok()["count"], 1000 + 2 * round);
        assert_eq!(indexes(&client).await[0]["builds"], 0);
    }

    restart(&cluster, &["--hold=all", "--index=t.f=f", "--index=t.gf=f"]).await;
    until_ready(&client).await;
    assert_eq!(
        Vec::from_iter(indexes(&client).await.iter().map(|it| it["builds"].clone())),
        [0, 1]
    );
    assert_eq!(query(&client, json!({"index": "gf", "count": true})).await.ok()["count"], 3003);

    cluster.cut(FIRST).await.unwrap();
    eventually("it is stale", async || query(&client, ones.clone()).await.ok()["stale"] == true)
        .await;
    let last = json!({"index": "f", "equals": [2], "prefix": "299"});
    assert_eq!(query(&client, last).await.ok_keys(), ["2990", "2993", "2996", "2999"]);
    cluster.heal(FIRST).await.unwrap();

    assert!(!index_files(&cluster).is_empty());
    restart(&cluster, &[]).await;
    assert!(index_files(&cluster).is_empty());
}

#[tokio::test]
async fn a_damaged_index_answers_nothing_until_it_is_built_again() {
    let (cluster, client) = imported().await;
    type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;
    let damages: [Damage; 3] = [
        |bytes| Some(bytes.iter().map(|byte| byte ^ 1).collect()),
        |bytes| Some(bytes[..bytes.len() / 2].to_vec()),
        |_| None,
    ];
    for (damage, is_down) in damages.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut builds = indexes(&client).await[0]["builds"].as_u64();
        if is_down {
            cluster.kill(FIRST).await.unwrap();
            builds = Some(0);
        }
        for file in index_files(&cluster).iter().filter(|it| !it.ends_with("0000000000000000")) {
            match fs::read(file).ok().and_then(damage) {
                Some(bytes) => fs::write(file, bytes).unwrap(),
                None => drop(fs::remove_file(file)),
            }
        }
        if is_down {
            restart(&cluster, &INDEXED).await;
        }
        let asked = json!({"index": "f", "equals": [2], "limit": 1000});
        eventually("it answers", async || {
            let answer = query(&client, asked.clone()).await;
            match answer.status {
                200 => assert_eq!(answer.ok_keys().len(), 1000),
                _ => drop(answer.problem(503, "unavailable")),
            }
            answer.status == 200
        })
        .await;
        assert!(indexes(&client).await[0]["builds"].as_u64() > builds);
    }
}

#[tokio::test]
async fn a_scan_has_an_end_and_a_direction_and_tables_are_listed() {
    let (_cluster, client) = start(1, &[]).await;
    assert_eq!(client.get("/v1/tables").await.ok()["tables"], json!([]));
    let other = json!({"op": "incr", "table": "a", "key": "k", "field": "n", "by": 1});
    let mut ops = Vec::from(["a", "b1", "b2", "b3", "c"].map(|key| set(key, 1)));
    ops.push(other);
    client.write(&ops).await.ok();
    for (parameters, keys, next) in [
        ("before=b2", &["a", "b1"][..], None),
        ("after=c&before=a", &[], None),
        ("reverse=true&before=&limit=2", &["c", "b3"], Some("b3")),
        ("reverse=true&before=b3&limit=3", &["b2", "b1", "a"], None),
        ("reverse=true&prefix=b&after=b1", &["b3", "b2"], None),
        ("reverse=true&after=c&before=a", &[], None),
    ] {
        let page = client.get(&format!("/v1/tables/t/rows?{parameters}")).await;
        assert_eq!(page.ok_keys(), keys, "{parameters}");
        assert_eq!(page.ok()["next"].as_str(), next, "{parameters}");
    }
    client.get("/v1/tables/t/rows?reverse=1").await.problem(400, "invalid");
    assert_eq!(client.get("/v1/tables").await.ok()["tables"], json!(["a", "t"]));
    client.write(&[json!({"op": "delete", "table": "a", "key": "k"})]).await.ok();
    assert_eq!(client.get("/v1/tables").await.ok()["tables"], json!(["t"]));
}
