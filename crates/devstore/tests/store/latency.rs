//! Injected latency. Only lower bounds are asserted, since a busy machine makes anything slower.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use reqwest::Method;
use tidemark_devstore::{Latency, Region};

use crate::TestStore;

#[tokio::test]
async fn a_write_takes_its_regions_round_trip_and_is_not_seen_in_the_first_half() {
    let store = TestStore::start(Latency::Standard);
    let observer = store.client("observer");
    for region in Region::ALL {
        let (s3, key) = (store.client(&region.access_key_id("replica")), region.name().into());
        let sent = Instant::now();
        let write = async {
            s3.put(&key, "bytes".into()).await.unwrap();
            sent.elapsed()
        };
        let watch = async {
            while observer.head(&key).await.is_err() {}
            sent.elapsed()
        };
        let round_trip = Latency::Standard.round_trip(region, Region::HOME);
        let (answered, seen) = tokio::join!(write, watch);
        assert!(answered >= round_trip, "{region} was answered after {answered:?}");
        assert!(seen >= round_trip / 2, "{region} was seen after {seen:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_tail_profile_delays_some_requests() {
    let store = TestStore::start(Latency::Tail);
    let timed_get = async |_| {
        let sent = Instant::now();
        store.request("us-east.replica", Method::GET, "bkt/key").send().await.unwrap();
        sent.elapsed()
    };
    // The chance that none of these is delayed is about one in a billion.
    let times: Vec<_> = stream::iter(0..2_000).map(timed_get).buffer_unordered(64).collect().await;
    assert!(times.iter().any(|time| *time >= Duration::from_millis(580)));
}
