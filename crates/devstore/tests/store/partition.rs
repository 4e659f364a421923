//! `--partition`: one limit for the whole bucket.

use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use reqwest::Method;
use tidemark_devstore::Latency;

use crate::{TestStore, eventually};

fn start(limits: &str) -> TestStore {
    TestStore::configured(|config| config.partition = Some(limits.parse().unwrap()))
}

#[tokio::test]
async fn all_prefixes_share_the_limit_and_the_excess_gets_slow_down() {
    let store = start("1000,5");
    let (began, mut served, mut throttled) = (Instant::now(), 0, 0);
    while throttled < 50 {
        let path = format!("bkt/{}/key", served + throttled);
        let answer = store.request("london.replica", Method::GET, &path).send().await.unwrap();
        if answer.status() == 503 {
            assert!(answer.text().await.unwrap().contains("<Code>SlowDown</Code>"));
            throttled += 1;
        } else {
            served += 1;
        }
    }
    // An idle partition may use one second's allowance at once.
    assert!((5..=5 * (2 + began.elapsed().as_secs())).contains(&served), "{served}");
    assert_eq!(store.server.stats().clients["replica"].throttled, throttled);

    for (method, path, status) in [(Method::PUT, "bkt/key", 200), (Method::GET, "other/key", 404)] {
        let answer = store.request("london.replica", method, path).body("").send().await.unwrap();
        assert_eq!(answer.status(), status, "writes and other buckets have their own limits");
    }
}

#[tokio::test]
async fn each_deleted_key_counts_as_a_write() {
    let store = start("2,1000");
    let keys = stream::iter(0..1_000).map(|n| Ok(n.to_string().into())).boxed();
    store.client("sweeper").delete_stream(keys).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(store.server.stats().requests.delete, 1);

    let answer = store.request("replica", Method::PUT, "bkt/key").body("bytes").send().await;
    assert_eq!(answer.unwrap().status(), 503);
    assert_eq!(store.peek("key").await, None);

    store.request("", Method::DELETE, "_store/partition").send().await.unwrap();
    let answer = store.request("replica", Method::PUT, "bkt/key").body("bytes").send().await;
    assert_eq!(answer.unwrap().status(), 200, "the limits are lifted");
}

#[tokio::test]
async fn a_running_store_can_be_given_limits() {
    let store = TestStore::start(Latency::None);
    for (limits, status) in [("many", 400), ("1000,1", 200)] {
        let answer = store.request("", Method::PUT, "_store/partition").body(limits).send().await;
        assert_eq!(answer.unwrap().status(), status);
    }
    let get = async || store.request("replica", Method::GET, "bkt/key").send().await.unwrap();
    eventually("a read is throttled", async || get().await.status() == 503).await;
}
