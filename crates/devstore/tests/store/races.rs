//! Conditional writes, with many clients racing for the same key.

use futures::future::join_all;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tidemark_devstore::Latency;

use crate::TestStore;

#[tokio::test(flavor = "multi_thread")]
async fn of_many_racing_creates_exactly_one_wins() {
    let store = TestStore::start(Latency::None);
    let s3 = store.client("test");
    for round in 0..200 {
        let key = format!("slot/{round}").into();
        // Now and then large bodies race too, which take another way to the disk.
        let is_large = |racer| round % 50 == 0 && (round == 0 || racer % 2 == 0);
        let body = |racer: u8| vec![racer; if is_large(racer) { 1_100_000 } else { 100 }];
        let create = |racer| s3.put_opts(&key, body(racer).into(), PutMode::Create.into());

        let mut winners = Vec::new();
        for (racer, outcome) in (0..).zip(join_all((0..32).map(create)).await) {
            match outcome {
                Ok(_) => winners.push(racer),
                Err(Error::AlreadyExists { .. }) => {}
                Err(other) => panic!("{other}"),
            }
        }
        assert_eq!(winners.len(), 1, "round {round} was won by {winners:?}");
        assert_eq!(s3.get(&key).await.unwrap().bytes().await.unwrap(), body(winners[0]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_counter_kept_by_compare_and_swap_loses_no_increment() {
    let store = TestStore::start(Latency::None);
    let (s3, key) = (store.client("test"), "counter".into());
    s3.put(&key, "0".into()).await.unwrap();

    let try_increment = async || {
        let got = s3.get(&key).await.unwrap();
        let mode = PutMode::Update(UpdateVersion { e_tag: got.meta.e_tag.clone(), version: None });
        let count: u32 = str::from_utf8(&got.bytes().await.unwrap()).unwrap().parse().unwrap();
        match s3.put_opts(&key, (count + 1).to_string().into(), mode.into()).await {
            Ok(_) => true,
            Err(Error::Precondition { .. }) => false,
            Err(other) => panic!("{other}"),
        }
    };
    let increment_20_times = async |_| {
        for _ in 0..20 {
            while !try_increment().await {}
        }
    };
    join_all((0..16).map(increment_20_times)).await;
    assert_eq!(store.peek("counter").await.unwrap(), "320");
}
