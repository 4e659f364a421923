//! `--store-region`: distances and prices count from where the store is.

use std::time::{Duration, Instant};

use object_store::ObjectStoreExt;
use tidemark_devstore::Latency;
use tidemark_devstore::Region::{self, London, Sydney};

use crate::TestStore;

#[test]
fn each_pair_of_regions_has_its_round_trip() {
    for (latency, expected) in [
        (Latency::Standard, [[80, 150, 300], [150, 80, 300], [300, 300, 80]]),
        (Latency::Cloud, [[2, 76, 200], [76, 2, 265], [200, 265, 2]]),
    ] {
        let from = |client| Region::ALL.map(|store| latency.round_trip(client, store).as_millis());
        assert_eq!(Region::ALL.map(from), expected);
    }
}

#[tokio::test]
async fn a_store_in_sydney_is_far_from_london_and_its_bytes_cost_more() {
    let store = TestStore::configured(|it| (it.region, it.latency) = (Sydney, Latency::Standard));
    let [near, far] = [Sydney, London].map(|it| store.client(&it.access_key_id(it.name())));
    let key = "key".into();
    near.put(&key, vec![0; 1_000].into()).await.unwrap();

    let sent = Instant::now();
    far.get(&key).await.unwrap().bytes().await.unwrap();
    assert!(sent.elapsed() >= Duration::from_millis(300));
    far.put(&key, vec![0; 100].into()).await.unwrap();

    let stats = store.server.stats();
    assert_eq!(stats.cross_region_bytes, 1_100);
    let nanodollars = (stats.dollars(Sydney) - stats.requests.dollars()) * 1e9;
    assert_eq!(nanodollars.round(), 98.0 + 2.0);
}
