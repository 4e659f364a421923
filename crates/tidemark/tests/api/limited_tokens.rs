//! Tokens that are limited to some tables or to a prefix.

use std::collections::BTreeSet;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures::future::join_all;
use serde_json::{Value, json};
use tidemark_lab::cluster::{Cluster, Extras, Node};

use crate::client::{Answer, Client};
use crate::queries::{query, until_ready};
use crate::watch::Listener;
use crate::{FIRST, SECOND, config, file, set};

const TOKENS: &str = "
    admin root
    admin acme       table=t,u prefix=acme/ name=acme-app
    write acme-again prefix=acme/ table=u,t # the same limits
    write acme-in-t  table=t prefix=acme/
    write namesake   table=t,v name=acme-app
    write only-t     table=t
    write only-acme  prefix=acme/
";

/// A cluster in which all that lies outside the limits of the token `acme` is called `globex`.
async fn start_with_two_customers() -> (Cluster, Client) {
    let dir = tempfile::tempdir().unwrap();
    let flags = ["--token-file", &file(dir.path(), "tokens", TOKENS)];
    let mut config =
        config(2, &[flags, ["--hold=all", "--index=t.f=f"], ["--index", "globex.f=f"]].concat());
    config.compactor = Extras::args(flags);
    let cluster = Cluster::start(config).await.unwrap();
    let nobody = Client::of(&cluster, FIRST);
    let rows = ["a-globex", "acme-globex", "acme/1", "acme/2", "acme0globex", "globex/1"];
    let mut ops = rows.map(|key| set(key, key)).to_vec();
    ops.extend([set_in("globex", "acme/1"), set_in("u", "globex/1")]);
    nobody.with_token("root").write(&ops).await.ok();
    until_ready(&nobody.with_token("root")).await;
    (cluster, nobody)
}

fn set_in(table: &str, key: &str) -> Value {
    json!({"op": "set", "table": table, "key": key, "field": "f", "value": 1})
}

async fn call(client: &Client, target: &str, body: &Value) -> Answer {
    match body {
        Value::Null => client.get(target).await,
        body => client.post(target, body.to_string()).await,
    }
}

/// Requests to each documented call, and whether the token `acme` may make them.
fn requests() -> Vec<(&'static str, String, Value, bool)> {
    let mut all = Vec::new();
    let mut add =
        |call, target: &str, body, may| all.push((call, format!("/v1/{target}"), body, may));
    for (table, key, may) in [
        ("t", "acme/1", true),
        ("t", "globex/1", false),
        ("t", "globex/absent", false),
        ("t", "acme", false),
        ("globex", "acme/1", false),
    ] {
        let rows = json!([{"table": "t", "key": "acme/2"}, {"table": table, "key": key}]);
        add("read", "read", json!({"rows": rows}), may);
        add(
            "query",
            "query",
            json!({"table": table, "index": "f", "prefix": format!("{key}1")}),
            may,
        );
        add("watch", &format!("tables/{table}/watch?index=f&prefix={key}1"), Value::Null, may);
        let count = json!({"op": "incr", "table": "t", "key": "acme/2", "field": "n", "by": 1});
        for if_exists in [false, true] {
            let ops = [count.clone(), set_in(table, key)];
            add("write", "write", json!({"ops": ops, "if_exists": if_exists}), may);
        }
        let mark = json!({"op": "incr", "table": "t", "key": "acme/2", "field": "tested", "by": 1});
        let (ops, row) = ([mark], json!({"table": table, "key": key}));
        add("write", "write", json!({"ops": ops, "if_exists": [row]}), may);
        let condition = json!({"table": table, "key": key, "exists": true});
        add("write", "write", json!({"ops": ops, "if": [condition]}), may);
        for (call, rest) in [
            ("get", "rows/"),
            ("fields", "fields?key="),
            ("scan", "rows?prefix="),
            ("scan", "rows?prefix=acme/&limit=1&after="),
            ("scan", "rows?prefix=acme/&reverse=true&before="),
            ("watch", "watch?prefix="),
            ("watch", "watch?rows=false&prefix="),
        ] {
            add(call, &format!("tables/{table}/{rest}{key}"), Value::Null, may);
        }
    }
    let delete = json!({"op": "delete", "table": "t", "key": "globex/1"});
    add("write", "write", json!({"ops": [delete]}), false);
    for (call, target, may) in [
        ("get", "tables/%74/rows/acme%2F1", true),
        ("get", "tables/t/rows/acme/../globex/1", true),
        ("scan", "tables/t/rows?prefix=acme/&limit=2", true),
        ("scan", "tables/t/rows", false),
        ("watch", "tables/t/watch", false),
        ("scan", "tables/t/rows?prefix=acme/&limit=2&reverse=true", true),
        ("tables", "tables", true),
        ("tables", "tables?prefix=globex/", false),
        ("digest", "digest", false),
        ("status", "status", false),
        ("overview", "overview", false),
    ] {
        add(call, target, Value::Null, may);
    }
    all
}

#[tokio::test]
async fn no_call_shows_or_changes_anything_beyond_the_limits() {
    let (cluster, nobody) = start_with_two_customers().await;
    let (acme, root) = (nobody.with_token("acme"), nobody.with_token("root"));
    for (_, target, body, may) in requests() {
        let answer = call(&acme, &target, &body).await;
        assert_eq!(answer.status, if may { 200 } else { 403 }, "{target} {body}: {}", answer.body);
        match may {
            true => assert!(!answer.body.contains("globex"), "{target}: {}", answer.body),
            false if target == "/v1/write" => answer.refused(403, "forbidden"),
            false => drop(answer.problem(403, "forbidden")),
        }
    }
    let row = async |key| root.get(&format!("/v1/tables/t/rows/{key}")).await.ok()["row"].take();
    assert_eq!(row("acme/2").await["counters"]["n"], 2, "only the allowed writes count");
    assert_eq!(row("acme/2").await["counters"]["tested"], 2);
    assert_eq!(row("globex/1").await["registers"]["f"], "globex/1");

    for node in [FIRST, Node::Compactor(0)] {
        let client = Client::of(&cluster, node);
        for token in ["only-t", "only-acme"] {
            client.with_token(token).get("/v1/status").await.problem(403, "forbidden");
        }
        let metrics = client.get("/metrics").await.body;
        assert!(!metrics.contains("globex") && !metrics.contains("acme"));
    }

    let document = nobody.get("/openapi.json").await.ok();
    let paths = document["paths"].as_object().unwrap();
    let calls = paths.iter().filter(|(path, _)| path.starts_with("/v1/"));
    let calls = calls.flat_map(|(_, methods)| methods.as_object().unwrap().values());
    assert_eq!(
        BTreeSet::from_iter(calls.map(|call| call["operationId"].as_str().unwrap())),
        BTreeSet::from_iter(requests().iter().map(|request| request.0)),
        "every call needs requests in this test"
    );
}

#[tokio::test]
async fn a_search_finds_counts_and_points_to_only_the_own_rows() {
    let (_cluster, nobody) = start_with_two_customers().await;
    let (acme, root) = (nobody.with_token("acme"), nobody.with_token("root"));
    root.write(&["a-globex", "acme/1", "globex/1"].map(|key| set(key, 1))).await.ok();
    let foreign_cursor = query(&root, json!({"index": "f", "limit": 1})).await.ok()["next"].take();
    for (mut asked, own) in [
        (json!({}), &["acme/1", "acme/2"][..]),
        (json!({"prefix": "a"}), &["acme/1", "acme/2"]),
        (json!({"prefix": "acme/2"}), &["acme/2"]),
        (json!({"equals": [1]}), &["acme/1"]),
        (json!({"equals": ["acme-globex"]}), &[]),
    ] {
        asked["index"] = "f".into();
        let mut count = asked.clone();
        count["count"] = true.into();
        assert_eq!(query(&acme, count.clone()).await.ok()["count"], own.len(), "{asked}");
        (count["sum"], count["reverse"]) = (json!(["f"]), true.into());
        let sum = query(&acme, count.clone()).await.ok()["sums"]["f"].take();
        assert_eq!(sum, usize::from(own.contains(&"acme/1")), "{asked}");
        if asked["equals"].is_null() {
            count["group"] = true.into();
            let groups = query(&acme, count).await.ok()["groups"].take();
            let counts = Vec::from_iter(groups.as_array().unwrap().iter().map(|it| &it["count"]));
            assert_eq!(counts, vec![1; own.len()], "{asked}");
        }
        let fitting_cursor = asked["equals"].is_null().then(|| foreign_cursor.clone());
        for start in fitting_cursor.into_iter().chain([Value::Null]) {
            let mut found = Vec::new();
            (asked["limit"], asked["after"]) = (1.into(), start);
            loop {
                let page = query(&acme, asked.clone()).await;
                found.extend(page.ok_keys());
                asked["after"] = page.ok()["next"].take();
                if asked["after"].is_null() {
                    break;
                }
                // A cursor is an entry and a checksum. It must not stand at another customer's row.
                let cursor = URL_SAFE_NO_PAD.decode(asked["after"].as_str().unwrap()).unwrap();
                assert!(cursor[..cursor.len() - 4].ends_with(found.last().unwrap().as_bytes()));
                let wider = query(&root, json!({"index": "f", "after": asked["after"]})).await;
                wider.problem(400, "invalid");
            }
            assert_eq!(found, own, "{asked}");
        }
    }
    let mut live = Listener::start(&acme, "index=f&from=2&to=3").await;
    root.write(&["a-globex", "acme/1", "globex/1"].map(|key| set(key, 2))).await.ok();
    assert_eq!(live.change(|_| true).await["key"], "acme/1");

    let missing = query(&acme, json!({"index": "other"})).await;
    assert!(!missing.problem(503, "unavailable").to_string().contains("--index"));

    for (token, tables) in [("acme", json!(["t"])), ("only-acme", json!(["globex", "t"]))] {
        assert_eq!(nobody.with_token(token).get("/v1/tables").await.ok()["tables"], tables);
    }
}

#[tokio::test]
async fn a_limit_that_is_left_out_limits_nothing() {
    let (_cluster, nobody) = start_with_two_customers().await;
    let (by_table, by_prefix) = (nobody.with_token("only-t"), nobody.with_token("only-acme"));
    assert_eq!(by_table.keys().await.len(), 6);
    by_table.get("/v1/tables/u/rows").await.problem(403, "forbidden");
    by_prefix.write(&[set_in("new", "acme/1")]).await.ok();
    by_prefix.write(&[set_in("new", "other")]).await.refused(403, "forbidden");
}

#[tokio::test]
async fn a_watch_that_resumes_from_a_wider_one_shows_only_its_own_rows() {
    let (_cluster, nobody) = start_with_two_customers().await;
    let root = nobody.with_token("root");
    let mut wide = Listener::start(&root, "").await;
    root.write(&[set("globex/2", 1)]).await.ok();
    wide.change(|change| change["key"] == "globex/2").await;
    root.write(&[set("a-globex", 1), set("acme/3", 1), set("globex/3", 1)]).await.ok();

    let resuming = nobody.with_token("acme").with("Last-Event-ID", &wide.last_id);
    let mut own = Listener::start(&resuming, "prefix=acme/").await;
    for key in ["acme/3", "acme/4"] {
        own.change(|change| {
            assert!(!change.to_string().contains("globex"), "{change}");
            change["key"] == key
        })
        .await;
        root.write(&[set("acme/4", 1)]).await.ok();
    }
}

#[tokio::test]
async fn equal_limits_share_a_key_and_other_customers_do_not() {
    let (cluster, first) = start_with_two_customers().await;
    let second = Client::of(&cluster, SECOND);
    let hints = first.get("/readyz").await.ok();
    let dated = format!("tidemark:{}.order-?", hints["clock"].as_f64().unwrap() as u64);
    let homed = format!("{dated}@{}", hints["home"]);
    for form in [&homed, &dated, "order-?", &"?".repeat(255)] {
        let send = async |replica: &Client, token, order: &str, by: u32| {
            let op = json!({"op": "incr", "table": "t", "key": "acme/1", "field": "n", "by": by});
            let key = form.replace('?', order);
            replica.with_token(token).with("Idempotency-Key", &key).write(&[op]).await
        };
        let customers = ["acme", "acme-in-t", "only-t", "only-acme"];
        for replayed in [Value::Null, json!(true)] {
            for answer in join_all(customers.map(|token| send(&first, token, "1", 1))).await {
                assert_eq!(answer.ok()["replayed"], replayed);
            }
        }
        assert_eq!(send(&first, "root", "2", 1).await.ok()["replayed"], Value::Null);
        for replica in [&first, &second] {
            assert_eq!(send(replica, "acme-again", "1", 1).await.ok()["replayed"], true);
            send(replica, "acme-again", "1", 2).await.refused(422, "key_reused");
            // Each of these may be a repeat, or somebody else's write.
            for (token, order) in [("root", "1"), ("namesake", "1"), ("acme", "2")] {
                let answer = send(replica, token, order, 1).await;
                assert_eq!(answer.problem(422, "key_in_doubt")["outcome"], "unknown");
            }
        }
        for (token, order) in [("root", "1"), ("namesake", "1"), ("acme", "2")] {
            let by = if token == "root" { 100 } else { 1000 };
            assert_eq!(send(&first, token, order, by).await.ok()["replayed"], Value::Null);
        }
    }
    let target = "/v1/tables/t/rows/acme/1?pull=strong&timeout_ms=60000";
    assert_eq!(first.with_token("acme").get(target).await.ok()["row"]["counters"]["n"], 4 * 2105);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_hash_neither_blocks_nor_shows_a_write_to_other_rows() {
    let (_cluster, replica) = start_with_two_customers().await;
    let hints = replica.get("/readyz").await.ok();
    let dated = format!("tidemark:{}.order-?", hints["clock"].as_f64().unwrap() as u64);
    for form in [&format!("{dated}@{}", hints["home"]), &dated, "order-?"] {
        for (order, tokens) in [("1", ["acme", "root"]), ("2", ["root", "acme"])] {
            for token in tokens {
                // After this first operation, XXH3 ignores the start of such a key.
                let key = if token == "acme" { "acme/[22Hrp,-more" } else { "bolt/[22Hrp,-more" };
                let ops = [("acme/1", 117_929), (key, 1)].map(
                    |(key, by)| json!({"op": "incr", "table": "t", "key": key, "field": "n", "by": by}),
                );
                let client =
                    replica.with_token(token).with("Idempotency-Key", &form.replace('?', order));
                assert_eq!(client.write(&ops).await.ok()["replayed"], Value::Null);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_key_of_a_load_is_shared_only_by_writes_to_the_same_rows() {
    let (_cluster, replica) = start_with_two_customers().await;
    let now = replica.get("/readyz").await.ok()["clock"].as_f64().unwrap() as u64;
    for key in ["tidemark:load.one/0".into(), format!("tidemark:add.{now}.two/0")] {
        for (token, row, replayed) in [
            ("only-t", "other/1", Value::Null),
            ("acme", "acme/1", Value::Null),
            ("only-t", "acme/1", json!(true)),
        ] {
            let op = json!({"op": "incr", "table": "t", "key": row, "field": "n", "by": 1});
            let answer = replica.with_token(token).with("Idempotency-Key", &key).write(&[op]).await;
            assert_eq!(answer.ok()["replayed"], replayed);
        }
    }
}
