//! Conditional writes, and `if_exists` with a list of rows.

use futures::future::join_all;
use serde_json::{Value, json};

use crate::client::{Answer, Client};
use crate::{SECOND, set, start};

const WRITE: &str = "/v1/write?timeout_ms=60000";

/// The condition `test` on a row of the table `t`.
fn on(key: &str, mut test: Value) -> Value {
    (test["table"], test["key"]) = ("t".into(), key.into());
    test
}

async fn write_if(client: &Client, conditions: &[Value], ops: &[Value]) -> Answer {
    client.post(WRITE, json!({"ops": ops, "if": conditions}).to_string()).await
}

#[tokio::test]
async fn one_of_many_claims_wins_and_the_others_can_read_who() {
    let (cluster, first) = start(2, &[]).await;
    let clients = [first, Client::of(&cluster, SECOND)];
    let claim = async |driver: usize| {
        let unclaimed = on("load", json!({"register": "f", "exists": false}));
        write_if(&clients[driver % 2], &[unclaimed], &[set("load", driver)]).await
    };
    let answers = join_all((0..12).map(claim)).await;
    let winners = Vec::from_iter((0..12).filter(|&driver| answers[driver].status == 200));
    assert_eq!(winners.len(), 1);
    let won_in = answers[winners[0]].ok()["saved"]["seq"].as_u64();
    for lost in answers.iter().filter(|answer| answer.status != 200) {
        lost.refused(409, "condition_failed");
        let problem = lost.json();
        assert!(problem["index"] == 0 && problem["tide"].as_u64() >= won_in, "{problem}");
        let read = clients[1].after(&problem).get("/v1/tables/t/rows/load?pull=none").await.ok();
        assert_eq!(read["row"]["registers"]["f"], winners[0]);
    }
}

#[tokio::test]
async fn a_test_of_the_tides_sees_a_row_that_came_back_with_equal_values() {
    let (_cluster, client) = start(1, &[]).await;
    client.write(&["same", "written", "erased"].map(|key| set(key, 1))).await.ok();
    let read = client.get("/v1/tables/t/rows/same?pull=strong").await.ok();
    let tide = &read["version"]["tide"];
    client.write(&[json!({"op": "delete", "table": "t", "key": "erased"})]).await.ok();
    client.write(&["written", "erased"].map(|key| set(key, 1))).await.ok();
    for (key, test, since, holds) in [
        ("same", "unchanged_since", tide, true),
        ("absent", "unchanged_since", tide, true),
        ("written", "unchanged_since", tide, false),
        ("erased", "unchanged_since", tide, false),
        ("written", "not_deleted_since", tide, true),
        ("erased", "not_deleted_since", tide, false),
        // No read of this database had these tides.
        ("same", "unchanged_since", &json!(1_000_000), false),
        ("same", "not_deleted_since", &json!(1_000_000), false),
        ("absent", "unchanged_since", &json!(0), false),
        ("absent", "not_deleted_since", &json!(0), false),
    ] {
        let conditions = [on(key, json!({test: since})), on("same", json!({"exists": true}))];
        let answer = write_if(&client, &conditions, &[set("target", 1)]).await;
        assert_eq!(answer.status, if holds { 200 } else { 409 }, "{key}: {test} {since}");
    }
}

#[tokio::test]
async fn the_version_of_a_read_covers_the_writes_that_it_showed_early_and_no_other() {
    let (_cluster, client) = start(1, &[]).await;
    let mut shown_early = 0;
    for round in 0..8 {
        let (key, is_changed) = (round.to_string(), round % 2 == 1);
        let incr = json!({"op": "incr", "table": "t", "key": key, "field": "count", "by": 1});
        client.write(&[json!({"op": "delete", "table": "t", "key": key})]).await.ok();
        client.write(&[set(&key, 1), incr.clone()]).await.ok();
        let form = if round < 4 { "short" } else { "full" };
        let read = client.get(&format!("/v1/tables/t/rows/{key}?vector={form}")).await.ok();
        let version = &read["version"];
        shown_early += usize::from(version["plus"].as_object().is_some_and(|it| !it.is_empty()));
        if is_changed {
            client.write(&[incr]).await.ok();
        }
        let not_deleted = on(&key, json!({"not_deleted_since": version}));
        let conditions = [not_deleted, on(&key, json!({"unchanged_since": version}))];
        let answer = write_if(&client, &conditions, &[set(&key, 2)]).await;
        assert_eq!(answer.status, if is_changed { 409 } else { 200 }, "{key}: {version}");
    }
    assert!(shown_early > 0, "every read came after the tide of its write");
}

#[tokio::test]
async fn a_write_without_guards_misses_no_delete_that_is_in_no_tide_yet() {
    let (_cluster, client) = start(1, &[]).await;
    for key in (0..20).map(|n| n.to_string()) {
        let read = client.get("/v1/tables/t/rows/any?pull=strong").await.ok();
        let not_deleted = [on(&key, json!({"not_deleted_since": read["version"]["tide"]}))];
        write_if(&client, &not_deleted, &[set(&key, 1)]).await.ok();
        client.write(&[json!({"op": "delete", "table": "t", "key": key})]).await.ok();
        write_if(&client, &not_deleted, &[set(&key, 2)]).await.refused(409, "condition_failed");
    }
}

#[tokio::test]
async fn each_test_tells_true_from_false() {
    let (_cluster, client) = start(1, &[]).await;
    let ops = [
        set("k", json!({"a": 1, "b": ["é"]})),
        json!({"op": "set", "table": "t", "key": "k", "field": "null", "value": null}),
        json!({"op": "set", "table": "t", "key": "k", "field": "kg", "value": 5000}),
        json!({"op": "incr", "table": "t", "key": "k", "field": "n", "by": i64::MAX}),
        json!({"op": "incr", "table": "t", "key": "k", "field": "n", "by": i64::MAX}),
        json!({"op": "add", "table": "t", "key": "k", "field": "s", "member": "cold"}),
    ];
    client.write(&ops).await.ok();
    let cases = [
        (r#""key":"k","exists":true"#, true),
        (r#""key":"k","exists":false"#, false),
        (r#""key":"other","exists":false"#, true),
        (r#""key":"other","exists":true"#, false),
        (r#""key":"k","register":"null","exists":true"#, true),
        (r#""key":"k","register":"n","exists":true"#, false),
        (r#""key":"k","register":"f","equals":{"b":["\u00e9"],"a":1.0}"#, true),
        (r#""key":"k","register":"f","equals":{"a":1}"#, false),
        (r#""key":"k","register":"null","equals":null"#, true),
        (r#""key":"k","register":"absent","equals":null"#, false),
        (r#""key":"k","counter":"n","at_least":18446744073709551614"#, true),
        (r#""key":"k","counter":"n","at_least":18446744073709551615"#, false),
        (r#""key":"k","counter":"n","at_most":18446744073709551614"#, true),
        (r#""key":"k","counter":"n","at_most":18446744073709551613"#, false),
        (r#""key":"other","counter":"n","at_least":0"#, true),
        (r#""key":"other","counter":"n","at_most":-1"#, false),
        (r#""key":"k","counter":"kg","at_most":100"#, false),
        (r#""key":"k","counter":"kg","at_least":0"#, false),
        (r#""key":"k","counter":"s","at_least":0"#, true),
        (r#""key":"k","register":"kg","at_most":5e3"#, true),
        (r#""key":"k","register":"kg","at_most":4999.99999999999999999999"#, false),
        (r#""key":"k","register":"kg","at_least":5000.0"#, true),
        (r#""key":"k","register":"kg","at_least":5000.00000000000000000001"#, false),
        (r#""key":"k","register":"kg","at_least":-1e400"#, true),
        (r#""key":"k","register":"null","at_most":1"#, false),
        (r#""key":"k","register":"f","at_least":1"#, false),
        (r#""key":"k","register":"n","at_least":0"#, false),
        (r#""key":"k","set":"s","member":"cold","exists":true"#, true),
        (r#""key":"k","set":"s","member":"col","exists":true"#, false),
        (r#""key":"k","set":"s","member":"cold","exists":false"#, false),
    ];
    let try_case = async |(number, &(test, holds)): (usize, &(&str, bool))| {
        let (op, first) = (set(&format!("case{number:02}"), 1), on("k", json!({"exists": true})));
        let body = format!(r#"{{"ops":[{op}],"if":[{first},{{"table":"t",{test}}}]}}"#);
        let answer = client.post(WRITE, body).await;
        let expected = if holds { (200, Value::Null) } else { (409, 1.into()) };
        assert_eq!((answer.status, answer.json()["index"].clone()), expected, "{test}");
        holds.then(|| format!("case{number:02}"))
    };
    let saved = join_all(cases.iter().enumerate().map(try_case)).await;
    assert_eq!(
        client.keys().await,
        Vec::from_iter(saved.into_iter().flatten().chain(["k".into()]))
    );
}

#[tokio::test]
async fn a_refusal_and_its_repeat_say_that_a_tested_counter_is_a_register() {
    let (_cluster, client) = start(1, &[]).await;
    let incr = json!({"op": "incr", "table": "t", "key": "both", "field": "f", "by": 7});
    client.write(&[set("register", 5000), set("both", 5000), incr]).await.ok();
    for (key, is_told) in [("register", true), ("register", true), ("both", false)] {
        let keyed = client.with("Idempotency-Key", key);
        let tests = [json!({"exists": true}), json!({"counter": "f", "at_most": 6})];
        let answer = write_if(&keyed, &tests.map(|it| on(key, it)), &[set(key, 1)]).await;
        answer.refused(409, "condition_failed");
        assert_eq!(answer.json()["index"], 1);
        assert_eq!(answer.body.contains("a register of that name"), is_told, "{}", answer.body);
    }
    let counter = [on("both", json!({"counter": "f", "at_most": 7}))];
    write_if(&client, &counter, &[set("both", 1)]).await.ok();
}

#[tokio::test]
async fn either_answer_is_final_for_its_key() {
    let (cluster, first) = start(2, &[]).await;
    let second = Client::of(&cluster, SECOND);
    let send = async |client: &Client, key, exists: bool| {
        let keyed = client.with("Idempotency-Key", key);
        write_if(&keyed, &[on("k", json!({"exists": exists}))], &[set("k", key)]).await
    };
    let lost = send(&first, "early", true).await.json();
    let won = send(&first, "creator", false).await.ok();

    let again = send(&second, "creator", false).await.ok();
    assert_eq!((&again["saved"], &again["replayed"]), (&won["saved"], &json!(true)));
    let again = send(&second, "early", true).await;
    again.refused(409, "condition_failed");
    assert_eq!((&again.json()["tide"], &again.json()["replayed"]), (&lost["tide"], &json!(true)));
    send(&second, "early", false).await.refused(422, "key_reused");
    let saved = r#"tidemark_conditional_writes_total{result="saved"}"#;
    assert_eq!(first.metric(saved).await, Some(1.0));
}

#[tokio::test]
async fn a_malformed_precondition_is_explained_and_changes_nothing() {
    let (_cluster, client) = start(1, &[]).await;
    let absent = |key: usize| on(&key.to_string(), json!({"exists": false}));
    let test = |test| json!({"if": [absent(0), on("k", test)]});
    for (mut body, reason) in [
        (json!({"if": []}), "1 to 16"),
        (json!({"if": null}), "expected a sequence"),
        (json!({"if": [["t", "k"]]}), "expected an object"),
        (json!({"if": vec![absent(0); 17]}), "1 to 16"),
        (json!({"if": Vec::from_iter((0..16).map(absent))}), "16 rows in all"),
        (json!({"if": [absent(0)], "if_exists": true}), "not both"),
        (json!({"if": [on("", json!({"exists": true}))]}), "if[0]: a key"),
        (test(json!({})), "if[1]: a condition takes"),
        (test(json!({"equals": 1})), "exactly one test"),
        (test(json!({"register": "f", "equals": 1, "exists": true})), "exactly one test"),
        (test(json!({"counter": "n", "at_least": 1, "at_most": 2})), "exactly one test"),
        (test(json!({"set": "s", "exists": true})), "exactly one test"),
        (test(json!({"counter": "n", "at_least": 1.5})), "not valid"),
        (test(json!({"register": "f", "at_most": "1"})), "must be a number"),
        (test(json!({"register": "f", "at_least": null})), "must be a number"),
        (test(json!({"exists": null})), "expected a boolean"),
        (test(json!({"field": "f", "exists": true})), "unknown field"),
        (test(json!({"register": "é", "exists": true})), "if[1]: a field name"),
        (test(json!({"set": "s", "member": "x".repeat(1025), "exists": true})), "if[1]: a member"),
        (json!({"if_exists": []}), "1 to 1000"),
        (json!({"if_exists": "yes"}), "a boolean or a list"),
        (json!({"if_exists": [{"table": "t t", "key": "k"}]}), "if_exists[0]: a table"),
        (json!({"if_exists": [absent(0)]}), "unknown field"),
    ] {
        body["ops"] = json!([set("k", 1)]);
        let answer = client.post(WRITE, body.to_string()).await;
        answer.refused(400, "invalid");
        assert!(answer.body.contains(reason), "{body}: {}", answer.body);
    }
    let ready = client.get("/readyz").await.json();
    let key = format!("tidemark:{:.0}.x@{}", ready["clock"].as_f64().unwrap(), ready["home"]);
    let at_home = client.with("Idempotency-Key", &key);
    write_if(&at_home, &[absent(0)], &[set("k", 1)]).await.refused(400, "invalid");
    assert!(client.keys().await.is_empty());
}

#[tokio::test]
async fn if_exists_requires_only_the_rows_that_it_lists() {
    let (_cluster, client) = start(1, &[]).await;
    client.write(&[set("live", 1)]).await.ok();
    for (name, client) in [("a", client.clone()), ("b", client.with("Idempotency-Key", "b"))] {
        let scan = async |shipment: &str| {
            let ops = [set(&format!("{shipment}/{name}"), 1), set(shipment, 2)];
            let required = [on("live", json!({})), on(shipment, json!({}))];
            client.post(WRITE, json!({"ops": ops, "if_exists": required}).to_string()).await
        };
        let refused = scan("gone").await;
        refused.refused(409, "no_such_row");
        assert!(refused.body.contains("gone") && !refused.body.contains("gone/"));
        assert_eq!(scan("live").await.status, if name == "a" { 200 } else { 422 });
    }
    assert_eq!(client.keys().await, ["live", "live/a"]);
}
