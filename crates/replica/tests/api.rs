//! The embedded API, with no compactor, on a distant in-memory bucket and a virtual clock.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use serde_json::{Value, json};
use tidemark_api::{JsonOp, parse_batch};
use tidemark_bucket::format::{Manifest, Segment, Settings};
use tidemark_bucket::{Bucket, Env, ObjectKey, Prefix};
use tidemark_crdt::{Batch, Change, Json, Op, RowKey, WriteKey, limits};
use tidemark_replica::{
    Config, Error, Event, Hold, Outcome, Pull, Replica, RequestOptions, Scan, Session,
};

async fn two_replicas() -> (Bucket, [Replica; 2]) {
    let store = InMemory::new();
    let connect = |millis| {
        let wait = Duration::from_millis(millis);
        let delays = ThrottleConfig {
            wait_get_per_call: wait,
            wait_put_per_call: wait,
            ..Default::default()
        };
        Bucket::new(Arc::new(ThrottledStore::new(store.clone(), delays)), Env::system(0))
    };
    tidemark_bucket::init(&connect(0), Settings::default()).await.unwrap();
    let start = async |millis| {
        let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
        let config = Config { hold: Hold::Hot, ..Config::default() };
        Replica::start(connect(millis), disk, config).await.unwrap()
    };
    let replicas = [start(80).await, start(300).await];
    for replica in &replicas {
        replica.ready().await;
    }
    (connect(0), replicas)
}

fn batch(ops: Value) -> Batch {
    let ops: Vec<JsonOp> = serde_json::from_str(&ops.to_string()).unwrap();
    parse_batch(ops).unwrap()
}

fn incr(key: &str) -> Value {
    json!({"op": "incr", "table": "t", "key": key, "field": "n", "by": 1})
}

fn delete(key: &str) -> Value {
    json!({"op": "delete", "table": "t", "key": key})
}

fn after(session: Session) -> RequestOptions {
    RequestOptions { session: Some(session), ..RequestOptions::default() }
}

async fn save(replica: &Replica, ops: Value, options: &RequestOptions) -> RequestOptions {
    after(replica.write(batch(ops), false, options).await.unwrap().session)
}

async fn count(replica: &Replica, key: &str, options: &RequestOptions) -> Option<i128> {
    let mut rows = replica.read(&[RowKey::new("t", key).unwrap()], options).await.unwrap().value;
    rows.remove(0).map(|row| row.counters["n"])
}

#[tokio::test(start_paused = true)]
async fn a_session_and_a_strong_read_both_see_a_write_from_elsewhere() {
    let (_, [near, far]) = two_replicas().await;
    let session = save(&far, json!([incr("a")]), &RequestOptions::default()).await;
    assert_eq!(count(&near, "a", &session).await, Some(1));

    save(&near, json!([incr("a")]), &RequestOptions::default()).await;
    assert_eq!(
        count(&far, "a", &RequestOptions { pull: Pull::Strong, ..RequestOptions::default() }).await,
        Some(2)
    );
}

#[tokio::test(start_paused = true)]
async fn a_delete_overrules_a_concurrent_write_and_if_exists_cannot_undo_it() {
    let (_, [near, far]) = two_replicas().await;
    let fresh = RequestOptions::default();
    let (deleted, overruled) = tokio::join!(
        save(&near, json!([delete("a")]), &fresh),
        save(&far, json!([incr("a")]), &fresh)
    );
    assert_eq!(count(&near, "a", &overruled).await, None);
    assert_eq!(count(&far, "a", &deleted).await, None);
    assert_eq!(far.status().overruled_writes, 1);

    let failure = far.write(batch(json!([incr("a")])), true, &deleted).await.unwrap_err();
    assert!(matches!((failure.outcome, failure.error), (Outcome::Refused, Error::NoSuchRow(_))));
}

#[tokio::test(start_paused = true)]
async fn a_scan_finds_a_row_that_is_written_among_many_deleted_ones() {
    let (_, [near, far]) = two_replicas().await;
    let keys: Vec<_> = (0..1000).map(|n| format!("k{n:04}")).collect();
    let session =
        save(&near, keys.iter().map(|key| incr(key)).collect(), &RequestOptions::default()).await;
    let session = save(&near, keys[..998].iter().map(|key| delete(key)).collect(), &session).await;
    let scan = Scan { prefix: RowKey::prefix("t", "k").unwrap(), after: None, limit: 1 };
    let first = async |options| far.scan(&scan, options).await.unwrap().value.next.unwrap();
    assert_eq!(first(&session).await, "k0998");
    assert_eq!(first(&session).await, "k0998");

    let from_elsewhere = save(&near, json!([incr("k0700")]), &session).await;
    assert_eq!(first(&from_elsewhere).await, "k0700");
    let from_here = save(&far, json!([incr("k0300")]), &from_elsewhere).await;
    assert_eq!(first(&from_here).await, "k0300");
}

/// Saves a row of nearly 4 MB.
async fn save_large_row(replica: &Replica, key: &str) {
    let value = "v".repeat(65_000);
    let set = |n| json!({"op": "set", "table": "t", "key": key, "field": format!("f{n}"), "value": value});
    save(replica, (0..60).map(set).collect(), &RequestOptions::default()).await;
}

#[tokio::test(start_paused = true)]
async fn a_small_request_cannot_ask_for_gigabytes() {
    let (_, [near, _far]) = two_replicas().await;
    save_large_row(&near, "large").await;
    let fresh = save(&near, json!([incr("small")]), &RequestOptions::default()).await;
    let key = |key| RowKey::new("t", key).unwrap();
    let failure = near.read(&vec![key("large"); limits::ROWS], &fresh).await.err();
    assert_eq!(failure, Some(Error::TooLarge));

    let rows =
        near.read(&["small", "large", "none", "small"].map(key), &fresh).await.unwrap().value;
    let found: Vec<_> = rows.iter().map(|row| Some(row.as_ref()?.key.as_str())).collect();
    assert_eq!(found, [Some("small"), Some("large"), None, Some("small")]);
}

#[tokio::test(start_paused = true)]
async fn a_page_of_large_rows_ends_early_and_the_next_goes_on() {
    let (_, [near, _far]) = two_replicas().await;
    let keys: Vec<_> = (0..37).map(|n| format!("k{n:02}")).collect();
    // A replica rejects writes once eight of this size are waiting for a tide. The last eight wait
    // for none, so that the page ends among writes that are shown on top of the tides.
    for eight in keys.rchunks(8).rev() {
        near.read(&[], &RequestOptions { pull: Pull::Strong, ..RequestOptions::default() })
            .await
            .unwrap();
        for key in eight {
            save_large_row(&near, key).await;
        }
    }
    let mut scan = Scan { prefix: RowKey::prefix("t", "").unwrap(), after: None, limit: 100 };
    let mut found = Vec::new();
    loop {
        let page = near.scan(&scan, &RequestOptions::default()).await.unwrap().value;
        assert!((1..=3).contains(&page.rows.len()), "{}", page.rows.len());
        found.extend(page.rows.iter().map(|row| row.key.to_string()));
        let Some(next) = page.next else { break };
        scan.after = Some(RowKey::new("t", &next).unwrap());
    }
    assert_eq!(found, keys);
}

#[tokio::test(start_paused = true)]
async fn scans_that_meet_long_runs_of_deleted_rows_together_all_find_what_lies_between() {
    let (_, [near, far]) = two_replicas().await;
    let mut session = RequestOptions::default();
    for thousand in 0..9 {
        let op = |n| if n % 3000 == 2999 { incr } else { delete }(&format!("k{n:04}"));
        session = save(&near, (0..1000).map(|n| op(thousand * 1000 + n)).collect(), &session).await;
    }
    let session = save(&far, json!([incr("k2500")]), &session).await;

    let scan = Scan { prefix: RowKey::prefix("t", "k").unwrap(), after: None, limit: 10 };
    for page in futures::future::join_all((0..8).map(|_| far.scan(&scan, &session))).await {
        let keys: Vec<_> = page.unwrap().value.rows.into_iter().map(|row| row.key).collect();
        assert_eq!(keys, ["k2500", "k2999", "k5999", "k8999"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_resumes_on_another_replica() {
    let (_, [near, far]) = two_replicas().await;
    let (prefix, fresh) = (RowKey::prefix("t", "").unwrap(), RequestOptions::default());
    let next_change = async |watch: &mut tidemark_replica::Watch| loop {
        match watch.next().await.unwrap() {
            Event::Change { key, bookmark, .. } => break (key, bookmark),
            Event::Reset { .. } => panic!("nothing was missed"),
            _ => {}
        }
    };
    let mut watch = near.watch(prefix.clone(), None, &fresh).await.unwrap();
    save(&far, json!([incr("first")]), &fresh).await;
    let (key, bookmark) = next_change(&mut watch).await;
    assert_eq!(key.key(), "first");

    save(&near, json!([incr("second")]), &fresh).await;
    let mut watch = far.watch(prefix, Some(bookmark), &fresh).await.unwrap();
    assert_eq!(next_change(&mut watch).await.0.key(), "second");
}

#[tokio::test(start_paused = true)]
async fn a_clean_shutdown_leaves_neither_a_log_nor_a_seal() {
    let (bucket, [near, far]) = two_replicas().await;
    let (leaver, stayer) = if near.status().gathering { (far, near) } else { (near, far) };
    leaver.shutdown().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(stayer.status().logs.len(), 1);
    let objects = bucket.list(Prefix::Logs, 100).await.unwrap();
    assert!(objects.iter().all(|object| object.size > tidemark_bucket::format::Seal::SIZE));
}

#[tokio::test(start_paused = true)]
async fn the_first_status_of_a_replica_with_a_local_snapshot_shows_the_newest_snapshot() {
    let (bucket, _others) = two_replicas().await;
    let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
    let config = Config { hold: Hold::All, ..Config::default() };
    let replica = Replica::start(bucket.clone(), disk, config).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(replica.status().hold, Hold::All);

    let old = bucket.manifest().await.unwrap();
    let new = Manifest { generation: old.value.generation + 1, ..(*old.value).clone() };
    bucket.swap(ObjectKey::Manifest, new.encode(), &old.revision).await.unwrap().unwrap();
    assert_eq!(replica.current_status().await.snapshot.generation, new.generation);
}

#[tokio::test(start_paused = true)]
async fn a_segment_whose_floor_is_in_the_future_does_not_stop_the_gatherer() {
    let (bucket, replicas) = two_replicas().await;
    let applied = bucket.manifest().await.unwrap().value.header.id();
    let segment = Segment { floor: 1_000_000, ..Segment::empty(applied) };
    for replica in &replicas {
        let (ops, options) = (batch(json!([incr("a")])), RequestOptions::default());
        let last = replica.write(ops, false, &options).await.unwrap().position;
        let next = last.next().next();
        bucket.put(ObjectKey::Segment(next), segment.encode(next)).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(count(&replicas[0], "a", &RequestOptions::default()).await, Some(2));
}

#[tokio::test(start_paused = true)]
async fn no_other_write_is_told_saved_under_a_used_key() {
    let (_, [replica, _]) = two_replicas().await;
    let (born, home) = (replica.clock_ms() / 1000, replica.home().unwrap());
    let (key, options) = (WriteKey::new(born, &format!("a@{home}")).unwrap(), Default::default());
    let pay = async |by: i64| {
        let op = json!({"op": "incr", "table": "t", "key": "k", "field": "n", "by": by});
        replica.write_keyed(&key, batch(json!([op])), false, &options).await.result
    };
    // The hashes of these two requests have the same lowest 32 bits.
    let [first, other] = [37_710, 50_562];
    pay(first).await.unwrap();
    // The home answers from its memory at first, and later from the receipt in a tide.
    for _ in 0..2 {
        assert_eq!(pay(other).await.unwrap_err().error, Error::KeyReused);
        pay(first).await.unwrap();
        tokio::time::sleep(Duration::from_secs(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_versions_do_not_make_a_small_batch_too_large() {
    // Each version of a row is stored whole, and then in parts.
    for (rows, fields) in [(60, 1), (20, 3)] {
        let (_, [near, _far]) = two_replicas().await;
        let keys =
            Vec::from_iter((0..rows).map(|row| RowKey::new("t", &format!("k{row}")).unwrap()));
        let mut session = RequestOptions::default();
        for version in 0..200 {
            let value = Json::of(&format!("{version}{}", "x".repeat(60_000))).unwrap();
            let set = |n: usize| Op {
                row: keys[n / fields].clone(),
                change: Change::Set {
                    field: format!("f{}", n % fields).into(),
                    value: value.clone(),
                },
            };
            let batch = Batch::new((0..rows * fields).map(set).collect()).unwrap();
            session = after(near.write(batch, false, &session).await.unwrap().session);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        session.timeout = Duration::from_secs(600);
        for row in near.read(&keys, &session).await.unwrap().value {
            assert!(row.unwrap().registers["f0"].as_str().starts_with("\"199x"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_does_not_wait_for_the_home_of_a_key_from_the_future() {
    let (_, [replica, other]) = two_replicas().await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let options = RequestOptions { timeout: Duration::from_secs(10), ..Default::default() };
    let send = async |ahead: u64, home: u32| {
        let key = WriteKey::new(replica.clock_ms() / 1000 + ahead, &format!("a@{home}")).unwrap();
        replica.write_keyed(&key, batch(json!([incr("k")])), false, &options).await.result
    };
    let (live, made_up) = (other.home().unwrap(), 1_000_000);
    for (ahead, home) in [(600, made_up), (20, made_up), (600, live)] {
        let failure = send(ahead, home).await.unwrap_err();
        assert!(matches!(failure.error, Error::Invalid(_)), "{ahead} {home}: {failure:?}");
        assert_eq!(failure.outcome, Outcome::Refused);
    }
    // A client may still name a log of the database that it used before an import.
    for (ahead, home) in [(0, made_up), (20, live)] {
        // These wait for the wall clock, which follows the real time and not the virtual.
        let failure = send(ahead, home).await.err();
        assert!(failure.is_none_or(|it| it.error == Error::Timeout), "{ahead} {home}");
    }
}

#[tokio::test(start_paused = true)]
async fn cached_rows_are_those_of_an_ordinary_read_while_writes_and_tides_change_them() {
    let (_, replicas) = two_replicas().await;
    let (keys, options) =
        (["a", "b", "never"].map(|it| RowKey::new("t", it).unwrap()), RequestOptions::default());
    let cached = |replica: &Replica| {
        let mut json = Vec::new();
        let answer = replica.read_cached(&keys, &options, &mut json).unwrap();
        (answer, format!("[{}]", String::from_utf8(json).unwrap()))
    };
    assert_eq!(cached(&replicas[0]).0.value, [0, 1, 2]);
    let (mut different, mut writes) = (std::collections::BTreeSet::new(), Vec::new());
    for step in 0..600 {
        if step % 7 == 0 {
            let (writer, key) = (replicas[step % 2].clone(), ["a", "b", "a"][step % 3]);
            let op = if step % 11 == 0 { delete(key) } else { incr(key) };
            let write = async move { save(&writer, json!([op]), &Default::default()).await };
            writes.push(Env::system(0).spawn(write));
        }
        for replica in &replicas {
            let read = replica.read(&keys, &options).await.unwrap();
            let (answer, json) = cached(replica);
            assert_eq!((answer.value.len(), answer.session), (0, read.session));
            assert_eq!(json, serde_json::to_string(&read.value).unwrap());
            different.insert(json);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(different.len() > 20, "{different:?}");
}

#[tokio::test(start_paused = true)]
async fn a_read_of_cached_rows_never_goes_behind_its_session() {
    let (_, [near, far]) = two_replicas().await;
    count(&far, "a", &RequestOptions::default()).await;
    let session = save(&near, json!([incr("a")]), &RequestOptions::default()).await;
    let read = far.read_cached(&[RowKey::new("t", "a").unwrap()], &session, &mut Vec::new());
    assert_eq!(read.unwrap_err(), Error::BehindSession);
}

#[tokio::test(start_paused = true)]
async fn many_waiting_writes_are_pushed_before_the_gap_has_passed() {
    let (_, [near, _]) = two_replicas().await;
    let options = RequestOptions::default();
    let writes = (0..6000).map(async |number| {
        tokio::time::sleep(Duration::from_millis(number / 100)).await;
        near.write(batch(json!([incr("a")])), false, &options).await.unwrap().position.seq
    });
    let segments = std::collections::BTreeSet::from_iter(futures::future::join_all(writes).await);
    assert!(segments.len() >= 5, "{segments:?}");
}

/// In memory each of these members takes four times its size in the answer.
#[tokio::test(start_paused = true)]
async fn a_batch_is_measured_by_its_answer_and_not_by_its_memory() {
    let (_, [near, _far]) = two_replicas().await;
    let add = |n| json!({"op": "add", "table": "t", "key": "a", "field": "s", "member": format!("{n:04}")});
    let mut session = RequestOptions::default();
    for first in (0..5000).step_by(limits::OPS) {
        session = save(&near, (first..first + limits::OPS).map(add).collect(), &session).await;
    }
    let keys = vec![RowKey::new("t", "a").unwrap(); limits::ROWS];
    let rows = near.read(&keys, &session).await.unwrap().value;
    assert_eq!(rows.iter().flatten().filter(|row| row.sets["s"].len() == 5000).count(), keys.len());
}
