//! Live changes, as server-sent events.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde_json::{Value, json};
use tidemark_bucket::format::may_be_seal;
use tidemark_bucket::{Bucket, Env, Listed, ObjectKey, Prefix};
use tidemark_lab::cluster::{Cluster, Extras};

use crate::client::{Client, Connection};
use crate::{FIRST, SECOND, config, eventually, set, start};

/// A client of `watch`.
pub struct Listener {
    connection: Connection,
    blocks: VecDeque<String>,
    pub last_id: String,
}

impl Listener {
    pub async fn start(client: &Client, query: &str) -> Self {
        let mut connection = client.connect().await;
        let target = format!("/v1/tables/t/watch?timeout_ms=60000&{query}");
        connection.send(client.request("GET", &target, "")).await;
        let head = connection.answer().await;
        assert_eq!((head.status, &*head.headers["content-type"]), (200, "text/event-stream"));
        Self { connection, blocks: VecDeque::new(), last_id: String::new() }
    }

    /// The name and data of the next event, or `None` if the stream has ended cleanly.
    pub async fn next(&mut self) -> Option<(String, Value)> {
        loop {
            let Some(block) = self.blocks.pop_front() else {
                let chunk = self.connection.chunk().await?;
                self.blocks.extend(chunk.split_terminator("\n\n").map(str::to_owned));
                continue;
            };
            let field = |name: &str| block.lines().find_map(|line| line.strip_prefix(name));
            self.last_id = field("id: ").expect("every block has an id").to_owned();
            if let Some(event) = field("event: ") {
                let data: Value = serde_json::from_str(field("data: ")?).unwrap();
                assert_eq!(data["session"], self.last_id.split_once('.').unwrap().1);
                return Some((event.to_owned(), data));
            }
        }
    }

    /// The next change that `is_wanted`. A change may be sent twice, so others are skipped.
    pub async fn change(&mut self, is_wanted: impl Fn(&Value) -> bool) -> Value {
        loop {
            let (event, change) = self.next().await.unwrap();
            assert_eq!(event, "change");
            if is_wanted(&change) {
                return change;
            }
        }
    }
}

#[tokio::test]
async fn changes_made_elsewhere_arrive_from_now_on() {
    let (cluster, writer) = start(2, &[]).await;
    let before = writer.write(&[set("S0", "before")]).await.ok();
    let mut listener =
        Listener::start(&Client::of(&cluster, SECOND).after(&before), "prefix=S").await;

    writer.write(&[set("other", 1), set("S1\n\n", "booked")]).await.ok();
    let change = listener.change(|_| true).await;
    assert_eq!((&change["table"], &change["key"]), (&json!("t"), &json!("S1\n\n")));
    assert_eq!(change["row"]["registers"]["f"], "booked");
    assert!(change["version"]["logs"].is_object());

    writer.write(&[json!({"op": "delete", "table": "t", "key": "S1\n\n"})]).await.ok();
    assert_eq!(listener.change(|_| true).await["row"], Value::Null);

    assert!(cluster.terminate(SECOND).await.unwrap().success());
    assert_eq!(listener.next().await, None);
}

#[tokio::test]
async fn a_listener_resumes_on_another_replica_and_misses_nothing() {
    let (cluster, writer) = start(2, &[]).await;
    let mut listener = Listener::start(&Client::of(&cluster, SECOND), "").await;
    let mut unheard: BTreeSet<_> = (0..200).map(|number| format!("S{number}")).collect();
    let ops: Vec<_> = unheard.iter().map(|key| set(key, 1)).collect();

    // The listener loses its replica in the middle of one tide, and more is written meanwhile.
    writer.write(&ops[..100]).await.ok();
    for _ in 0..30 {
        unheard.remove(listener.change(|_| true).await["key"].as_str().unwrap());
    }
    cluster.kill(SECOND).await.unwrap();
    writer.write(&ops[100..]).await.ok();

    let mut listener = Listener::start(&writer.with("Last-Event-ID", &listener.last_id), "").await;
    while !unheard.is_empty() {
        unheard.remove(listener.change(|_| true).await["key"].as_str().unwrap());
    }
}

#[tokio::test]
async fn a_listener_whose_position_was_swept_gets_a_reset() {
    let mut config = config(1, &[]);
    config.init = Extras::args(["--snapshot-every", "200ms", "--keep", "0s"]);
    let cluster = Cluster::start(config).await.unwrap();
    let client = Client::of(&cluster, FIRST);
    let mut listener = Listener::start(&client, "").await;
    client.write(&[set("heard", 1)]).await.ok();
    listener.change(|_| true).await;

    client.write(&[set("missed", 1)]).await.ok();
    restart_after_snapshot(&cluster, &client, true).await;

    let mut listener = Listener::start(&client.with("Last-Event-ID", &listener.last_id), "").await;
    assert_eq!(listener.next().await.unwrap().0, "reset");
    client.write(&[set("later", 1)]).await.ok();
    listener.change(|change| change["key"] == "later").await;
}

#[tokio::test]
async fn a_listener_that_stops_reading_delays_no_other_client() {
    let (_cluster, client) = start(1, &[]).await;
    let _stuck = Listener::start(&client, "").await;
    let mut fast_listener = Listener::start(&client, "").await;

    // 24 MB of events, which is more than the sockets on the way can hold.
    for round in 0..20 {
        let key = |number| format!("{round}-{number:02}");
        let ops: Vec<_> = (0..20).map(|number| set(&key(number), "v".repeat(60_000))).collect();
        client.write(&ops).await.ok();
        fast_listener.change(|change| change["key"] == key(19)).await;
    }
}

#[tokio::test]
async fn without_rows_a_change_has_only_its_key_and_version() {
    let (cluster, writer) = start(2, &[]).await;
    let mut listener = Listener::start(&writer, "rows=false").await;
    writer.write(&[set("S1", 1)]).await.ok();
    let change = listener.change(|_| true).await;
    let (version, session) = (&change["version"], &change["session"]);
    assert_eq!(change, json!({"table": "t", "key": "S1", "version": version, "session": session}));

    writer.write(&[json!({"op": "delete", "table": "t", "key": "S2"})]).await.ok();
    let resuming = Client::of(&cluster, SECOND).with("Last-Event-ID", &listener.last_id);
    let change = Listener::start(&resuming, "rows=false").await.change(|_| true).await;
    assert_eq!((&change["key"], change.get("row")), (&json!("S2"), None));
}

#[tokio::test]
async fn shards_resume_on_a_new_replica_and_name_each_changed_key_of_their_prefix_once() {
    for kept in [["--keep", "1h", "--history", "0"], ["--keep", "0s", "--history", "1h"]] {
        let mut config = config(1, &[]);
        config.init = Extras::args(["--snapshot-every", "200ms"].into_iter().chain(kept));
        let cluster = Cluster::start(config).await.unwrap();
        let client = Client::of(&cluster, FIRST);
        let mut listener = Listener::start(&client, "").await;
        client.write(&[set("S-unchanged", 1), set("S-gone", 1)]).await.ok();
        listener.change(|change| change["key"] == "S-unchanged").await;
        // The bookmark passes that tide with the next change at the latest.
        client.write(&[set("first", 1)]).await.ok();
        client.keys().await;
        client.write(&[set("second", 1)]).await.ok();
        listener.change(|change| change["key"] == "second").await;

        let keys = Vec::from_iter((0..900).map(|number| format!("S{number}")));
        for value in [1, 2] {
            client.write(&Vec::from_iter(keys.iter().map(|key| set(key, value)))).await.ok();
        }
        client
            .write(&[set("T1", 1), json!({"op": "delete", "table": "t", "key": "S-gone"})])
            .await
            .ok();
        restart_after_snapshot(&cluster, &client, kept[1] == "0s").await;
        let ends = Vec::from_iter((0..100).map(|number| set(&format!("S~{number}"), 1)));
        client.write(&ends).await.ok();

        let (resuming, mut named) = (client.with("Last-Event-ID", &listener.last_id), Vec::new());
        for (shard, rows) in [(0, false), (1, true), (2, false)] {
            let query = format!("prefix=S&shard={shard}/3&rows={rows}");
            let (mut listener, before) = (Listener::start(&resuming, &query).await, named.len());
            while let Some(key) = listener.change(|_| true).await["key"].as_str()
                && !key.starts_with("S~")
            {
                named.push(key.to_owned());
            }
            assert!((200..400).contains(&(named.len() - before)), "{kept:?}: {query}");
        }
        let expected = BTreeSet::from_iter(keys.into_iter().chain(["S-gone".into()]));
        assert_eq!((named.len(), BTreeSet::from_iter(named)), (expected.len(), expected));
        assert_eq!(client.get("/v1/tables/t/watch?shard=3/3").await.status, 400);
    }
}

/// Replaces the first replica with one that starts from a snapshot with all that `client` has written.
async fn restart_after_snapshot(cluster: &Cluster, client: &Client, waits_for_sweep: bool) {
    client.keys().await;
    let written_by = client.get("/v1/status").await.ok()["tide"].as_u64();
    eventually("the snapshot has absorbed it", async || {
        client.get("/v1/status").await.ok()["snapshot"]["tide"].as_u64() > written_by
    })
    .await;
    let (store, prefix) = cluster.open_bucket().unwrap();
    let store = Arc::new(object_store::prefix::PrefixStore::new(store, prefix));
    let bucket = Bucket::new(store, Env::system(1));
    let is_left = |it: &Listed| {
        matches!(it.key, ObjectKey::Tide(_, tide) if Some(tide) <= written_by)
            && !may_be_seal(it.size)
    };
    eventually("its tides are swept", async || {
        !waits_for_sweep
            || !bucket.list(Prefix::Tides, usize::MAX).await.unwrap().iter().any(is_left)
    })
    .await;
    cluster.wipe(FIRST).await.unwrap();
    cluster.start_all([FIRST]).await.unwrap();
}
