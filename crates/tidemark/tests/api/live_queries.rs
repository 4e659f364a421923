//! Watches of the rows that match a query, and many idle watches.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};
use tidemark_lab::cluster::{Cluster, Extras};

use crate::client::Client;
use crate::queries::{query, until_ready};
use crate::watch::Listener;
use crate::{FIRST, SECOND, file, reload, set, start};

async fn start_with_index() -> (Cluster, Client, Client) {
    let (cluster, first) = start(2, &["--hold=all", "--index=t.f=f"]).await;
    let second = Client::of(&cluster, SECOND);
    until_ready(&first).await;
    until_ready(&second).await;
    (cluster, first, second)
}

fn equals(values: Value) -> String {
    format!("index=f&equals={}", utf8_percent_encode(&values.to_string(), NON_ALPHANUMERIC))
}

/// The keys of the changes before that of `last`, each with whether it has a row. Repeats are left out.
async fn changes_before(last: &str, listener: &mut Listener) -> Vec<(String, bool)> {
    let mut changes = Vec::new();
    loop {
        let change = listener.change(|_| true).await;
        if change["key"] == last {
            changes.sort();
            changes.dedup();
            return changes;
        }
        changes.push((change["key"].as_str().unwrap().to_owned(), !change["row"].is_null()));
    }
}

#[tokio::test]
async fn a_live_query_tells_only_of_the_rows_that_match_or_have_matched() {
    let (_cluster, first, second) = start_with_index().await;
    let saved = second.write(&["leaves", "deleted", "counted"].map(|key| set(key, 5))).await.ok();
    let mut listener = Listener::start(&first.after(&saved), "index=f&from=5&to=6").await;

    // Own writes and those of others take different paths.
    for (writer, name) in [(&first, "own"), (&second, "other")] {
        let others = Vec::from_iter((0..500).map(|n| set(&format!("{name} {n}"), 6)));
        writer.write(&others).await.ok();
        writer.write(&[set(&format!("{name} enters"), 5.5)]).await.ok();
    }
    let count = json!({"op": "incr", "table": "t", "key": "counted", "field": "n", "by": 1});
    let delete = json!({"op": "delete", "table": "t", "key": "deleted"});
    let saved = second.write(&[set("leaves", "5"), delete, count]).await.ok();
    first.after(&saved).write(&[set("the end", 5)]).await.ok();

    let expected = [
        ("counted", true),
        ("deleted", false),
        ("leaves", false),
        ("other enters", true),
        ("own enters", true),
    ];
    let expected = expected.map(|(key, has_row)| (key.to_owned(), has_row));
    assert_eq!(changes_before("the end", &mut listener).await, expected);
}

#[tokio::test]
async fn a_live_query_goes_on_from_the_tide_of_a_query_on_another_replica() {
    let (_cluster, first, second) = start_with_index().await;
    first.write(&[set("a", "held")]).await.ok();
    let result = query(&first, json!({"index": "f", "equals": ["held"]})).await;
    assert_eq!(result.ok_keys(), ["a"]);
    let saved = first.write(&[set("a", "gone"), set("b", "held")]).await.ok();

    let target = format!("{}&since={}", equals(json!(["held"])), result.ok()["version"]["tide"]);
    let mut listener = Listener::start(&second.after(&saved), &target).await;
    second.write(&[set("the end", "held")]).await.ok();
    let expected = [("a".to_owned(), false), ("b".to_owned(), true)];
    assert_eq!(changes_before("the end", &mut listener).await, expected);
}

/// The first event of the live query of `held`, from `bookmark`, once a row has entered it.
async fn first_event(client: &Client, bookmark: &str, key: &str) -> String {
    let resuming = client.with("Last-Event-ID", bookmark);
    let mut listener = Listener::start(&resuming, &equals(json!(["held"]))).await;
    client.write(&[set(key, "held")]).await.ok();
    listener.next().await.unwrap().0
}

#[tokio::test]
async fn a_bookmark_of_other_values_or_of_an_index_with_other_fields_gets_a_reset() {
    let (cluster, first) = start(2, &["--hold=all"]).await;
    let with_index = async |node, index: &str| {
        cluster.set_extras(node, Extras::args([index]));
        cluster.restart(node).await.unwrap();
        cluster.wait_ready(node).await.unwrap();
        until_ready(&Client::of(&cluster, node)).await;
        Client::of(&cluster, node)
    };
    with_index(FIRST, "--index=t.f=f").await;
    let second = with_index(SECOND, "--index=t.f=f").await;
    let bookmark_of = async |value| {
        let page = query(&first, json!({"index": "f", "equals": [value]})).await.ok();
        page["bookmark"].as_str().unwrap().to_owned()
    };
    let held = bookmark_of("held").await;
    assert_eq!(first_event(&second, &held, "a").await, "change");
    assert_eq!(first_event(&second, &bookmark_of("gone").await, "b").await, "reset");

    let second = with_index(SECOND, "--index=t.f=f,g").await;
    assert_eq!(first_event(&second, &held, "c").await, "reset");
}

#[tokio::test]
async fn nothing_resumes_across_a_change_of_the_tokens_prefix() {
    let dir = tempfile::tempdir().unwrap();
    let tokens =
        |prefix| file(dir.path(), "tokens", &format!("admin root\nwrite acme prefix={prefix}\n"));
    let flags = ["--hold=all", "--index=t.f=f", "--token-file", &tokens("a/eu/")];
    let (cluster, nobody) = start(1, &flags).await;
    until_ready(&nobody.with_token("root")).await;
    let acme = nobody.with_token("acme");
    for prefix in ["a/", "a/eu/"] {
        let mut listener = Listener::start(&acme, &equals(json!(["held"]))).await;
        let saved = acme.write(&[set("a/eu/1", "held"), set("a/eu/2", "held")]).await.ok();
        listener.change(|_| true).await;
        let page = query(&acme.after(&saved), json!({"index": "f", "limit": 1})).await.ok();
        let next_page = async || query(&acme, json!({"index": "f", "after": page["next"]})).await;
        next_page().await.ok();

        tokens(prefix);
        reload(&cluster, FIRST).await;
        while listener.next().await.is_some() {}
        assert_eq!(first_event(&acme, &listener.last_id, "a/eu/3").await, "reset");
        next_page().await.problem(400, "invalid");
    }
}

#[tokio::test]
async fn a_malformed_live_query_is_told_what_is_wrong() {
    let (_cluster, client, _) = start_with_index().await;
    for (asked, named) in [
        ("index=f&equals=held", "`equals` must be a list"),
        ("index=f&equals=5", "`equals` must be a list"),
        ("index=f&equals=[1,2]", "t.f=f"),
        ("index=f&equals=[1]&from=1", "no field"),
        ("index=f&to=held", "`to` must be a value"),
        ("index=", "name"),
        ("from=1", "need an `index`"),
        ("index=f&rows=false", "rows=false"),
        ("since=-1", "whole number"),
    ] {
        let problem =
            client.get(&format!("/v1/tables/t/watch?{asked}")).await.problem(400, "invalid");
        assert!(problem["detail"].as_str().unwrap().contains(named), "{problem}");
    }
    let missing = client.get("/v1/tables/t/watch?index=other").await.problem(503, "unavailable");
    assert!(missing["no_index"].is_string());
    client.get("/v1/tables/t/watch?since=99999999999").await.problem(503, "behind_session");
}

#[tokio::test]
async fn each_of_many_idle_watches_is_woken_by_its_own_rows() {
    let (_cluster, first, second) = start_with_index().await;
    let mut listeners = Vec::new();
    for n in 0..12 {
        // Some prefixes lie within others.
        for target in [format!("prefix={n}"), equals(json!([n]))] {
            listeners.push((n, Listener::start(&first, &target).await));
        }
    }
    for (writer, name) in [(&second, "other"), (&first, "own")] {
        for n in 0..12 {
            let key = format!("{n} {name}");
            writer.write(&[set(&key, n)]).await.ok();
            for (_, listener) in listeners.iter_mut().filter(|(watched, _)| *watched == n) {
                listener.change(|change| change["key"] == key).await;
            }
        }
    }
}
