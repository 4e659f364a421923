//! `--upstream`: one store delays and counts, and another keeps the objects.

use std::time::Instant;

use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tidemark_devstore::{Config, Latency, Region};

use crate::TestStore;

/// The store that keeps the objects, and the relay in front of it.
fn start() -> (TestStore, TestStore) {
    let origin = TestStore::start(Latency::None);
    let (dir, upstream) = (tempfile::tempdir().unwrap(), Some(origin.server.addr()));
    let config = Config { upstream, ..Config::on_free_port(dir.path(), Latency::Standard) };
    (origin, TestStore::start_with(config, dir))
}

#[tokio::test]
async fn requests_are_delayed_and_counted_here_and_take_effect_upstream() {
    let (origin, relay) = start();
    let (client, key) = (relay.client("london.replica"), "key".into());

    let began = Instant::now();
    client.put_opts(&key, "first".into(), PutMode::Create.into()).await.unwrap();
    let second = client.put_opts(&key, "second".into(), PutMode::Create.into()).await;
    assert!(matches!(second, Err(Error::AlreadyExists { .. })), "{second:?}");
    assert_eq!(client.get_range(&key, 1..3).await.unwrap(), "ir");
    assert_eq!(client.head(&key).await.unwrap().size, 5);
    assert!(began.elapsed() >= 4 * Latency::Standard.round_trip(Region::London, Region::HOME));

    assert_eq!(origin.peek("key").await.unwrap(), "first");
    let stats = relay.server.stats();
    assert_eq!((stats.requests.put, stats.requests.get, stats.objects), (2, 2, 0));
}

#[tokio::test]
async fn a_tide_is_fetched_once_and_always_delayed_and_its_absence_is_not_kept() {
    let (origin, relay) = start();
    let (client, key) = (relay.client("london.replica"), "db/tides/1".into());
    assert!(matches!(client.get(&key).await, Err(Error::NotFound { .. })));
    origin.client("gatherer").put(&key, "tide".into()).await.unwrap();

    let read = async || {
        let began = Instant::now();
        assert_eq!(client.get(&key).await.unwrap().bytes().await.unwrap(), "tide");
        assert!(began.elapsed() >= Latency::Standard.round_trip(Region::London, Region::HOME));
    };
    futures::future::join_all((0..10).map(|_| read())).await;
    read().await;
    assert_eq!(origin.server.stats().requests.get, 2);
}
