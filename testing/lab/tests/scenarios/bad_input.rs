//! Requests at and past the documented limits. Bad ones get a clear error and change nothing.

use anyhow::{Result, ensure};
use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};
use tidemark_lab::cluster::Node;
use tidemark_lab::torture::api::RowId;
use tidemark_lab::torture::{Promise, TestRun};

use crate::run_scenario;

#[tokio::test]
async fn bad_input_is_rejected_and_changes_nothing() -> Result<()> {
    run_scenario("bad-input", 3, async |test| {
        let http = Client::builder().no_proxy().build()?;
        let url = test.cluster.url(Node::Replica(0));
        let write = || http.post(format!("{url}/v1/write"));
        let get = |path: &str| http.get(format!("{url}/v1/{path}"));

        for (what, body) in bad_writes() {
            expect_rejection(test, what, write().json(&body), true).await?;
        }
        let garbled = write().header("Content-Type", "application/json").body("{\"ops\":[");
        expect_rejection(test, "half a JSON document", garbled, true).await?;
        let forged = write().header("Tidemark-Session", "x").json(&json!({ "ops": [good_op()] }));
        expect_rejection(test, "a write with a made-up token", forged, true).await?;

        let too_many = json!({ "rows": vec![json!({ "table": "t", "key": "k" }); 1001] });
        let bad_reads = [
            ("a made-up token", get("digest").header("Tidemark-Session", "x")),
            ("an unknown pull", get("digest?pull=sometimes")),
            ("a timeout that is no number", get("digest?timeout_ms=soon")),
            ("a page of 1,001 rows", get("tables/t/rows?limit=1001")),
            ("a table name with a space", get("tables/a%20b/rows/k")),
            ("a key that is not UTF-8", get("tables/t/rows/%ff")),
            ("a batch of 1,001 rows", http.post(format!("{url}/v1/read")).json(&too_many)),
        ];
        for (what, request) in bad_reads {
            expect_rejection(test, what, request, false).await?;
        }
        ensure!(test.converge_since(test.now()).await?.rows == 0, "bad input has made a row");

        // Just inside the limits, everything works. The checker compares what comes back.
        let (name, row) = ("n".repeat(64), RowId::new(&"T".repeat(64), "é".repeat(512)));
        let mut ops = vec![row.set(&name, "v".repeat(65_534)), row.add(&name, &"m".repeat(1024))];
        ops.resize(1000, row.incr(&name, i64::MIN));
        let mut session = test.session();
        session.write(0, ops).await.saved()?;
        ensure!(session.get(1, &row).await?.row().is_some(), "the largest row is not shown");
        test.converge().await.map(drop)
    })
    .await
}

fn good_op() -> Value {
    json!({ "op": "set", "table": "t", "key": "k", "field": "f", "value": 1 })
}

/// Where possible, each bad write has a good operation first, which must not take effect either.
fn bad_writes() -> Vec<(&'static str, Value)> {
    let with = |name: &str, value: Value| {
        let mut op = good_op();
        op[name] = value;
        json!({ "ops": [good_op(), op] })
    };
    let after_good = |op: Value| json!({ "ops": [good_op(), op] });
    let incr =
        |by: Value| json!({ "op": "incr", "table": "t", "key": "k", "field": "f", "by": by });
    let add =
        |it: Value| json!({ "op": "add", "table": "t", "key": "k", "field": "f", "member": it });
    let mut large = good_op();
    large["value"] = "v".repeat(60_000).into();
    vec![
        ("no operations", json!({ "ops": [] })),
        ("1,001 operations", json!({ "ops": vec![good_op(); 1001] })),
        ("over 4 MiB", json!({ "ops": vec![large; 71] })),
        ("an unknown field", json!({ "ops": [good_op()], "if_exist": true })),
        ("an unknown field in an operation", with("colour", json!("red"))),
        ("another operation's field", with("by", json!(1))),
        ("an unknown operation", with("op", json!("upsert"))),
        ("an empty key", with("key", json!(""))),
        ("a key of 1,025 bytes", with("key", json!("é".repeat(512) + "k"))),
        ("a table name with a dot", with("table", json!("a.b"))),
        ("a field name of 65 bytes", with("field", json!("f".repeat(65)))),
        ("a value of 65,537 bytes", with("value", json!("v".repeat(65_535)))),
        ("no value", after_good(json!({ "op": "set", "table": "t", "key": "k", "field": "f" }))),
        ("an increment past 64 bits", after_good(incr(json!(u64::MAX)))),
        ("a fractional increment", after_good(incr(json!(0.5)))),
        ("a member that is no string", after_good(add(json!(7)))),
        ("a member of 1,025 bytes", after_good(add(json!("m".repeat(1025))))),
        ("a change and a delete", after_good(json!({ "op": "delete", "table": "t", "key": "k" }))),
    ]
}

pub async fn expect_rejection(
    test: &TestRun<'_>,
    what: &str,
    request: RequestBuilder,
    is_write: bool,
) -> Result<()> {
    let response = request.send().await?;
    let status = response.status().as_u16();
    let body = response.text().await?;
    let problem: Value = serde_json::from_str(&body).unwrap_or_default();
    let is_clear = matches!(
        (status, problem["code"].as_str()),
        (400, Some("invalid")) | (413, Some("too_large"))
    );
    if !is_clear || !problem["detail"].is_string() || is_write && problem["outcome"] != "refused" {
        test.broken(Promise::Interface, format!("{what} was answered with {status} {body}"));
    }
    Ok(())
}
