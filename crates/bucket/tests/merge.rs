//! What a merge costs. These tests read no clock.

use std::pin::pin;
use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_bucket::format::{Entry, SendTiming, Tide, TideHeader};
use tidemark_bucket::sst::{KeyRange, Layer, Merge, Readahead, RemoteSst, Source};
use tidemark_bucket::{Bucket, Env, Nonce, ObjectKey};
use tidemark_crdt::{Change, Json, Op, RowKey, Write, gather};

/// A tide that makes `change` to each of the rows `numbers`.
fn layer(numbers: impl Iterator<Item = u32>, change: &Change) -> Layer {
    let row = |number| RowKey::new("t", &format!("{number:04}")).unwrap();
    let ops = numbers.map(|number| Op { row: row(number), change: change.clone() }).collect();
    let (header, write) = (TideHeader::first(Nonce(1)), Write::new(0, 1, ops));
    let bytes = Tide::encode(&header, SendTiming::default(), gather(header.tide, [(1, &write)]));
    let tide = Tide::decode(ObjectKey::Tide(header.term, header.tide), bytes).unwrap();
    Layer::of_sst(tide.rows.unwrap() as Arc<dyn Source>)
}

/// Reads `layers` to the end. Returns the number of keys, and how often it let other tasks run.
async fn merge(layers: Vec<Layer>) -> (usize, usize) {
    let (env, readahead) = (Env::system(1), Readahead { first: 1, max: 1, depth: 1 });
    let mut merge = Merge::open(&env, layers, &KeyRange::ALL, readahead).await.unwrap();
    let mut read = pin!(async {
        let mut keys = 0;
        while merge.next().await.unwrap().is_some() {
            keys += 1;
        }
        keys
    });
    let mut polls = 0;
    let counting = std::future::poll_fn(|context| {
        polls += 1;
        read.as_mut().poll(context)
    });
    (counting.await, polls - 1)
}

/// Tides pile up for as long as no compactor runs. At this size, keeping their cursors in a sorted
/// vector takes minutes.
#[tokio::test]
async fn very_many_layers() {
    let increment = Change::Incr { field: "n".into(), by: 1 };
    let [even, odd] = [0, 1].map(|first| layer((first..60).step_by(2), &increment));
    let layers = [even, odd].into_iter().cycle().take(200_000).collect();
    assert_eq!(merge(layers).await.0, 60);
}

#[tokio::test]
async fn other_tasks_run_between_large_rows() {
    let value = Json::of(&"v".repeat(60_000)).unwrap();
    let (keys, yields) =
        merge(vec![layer(0..100, &Change::Set { field: "f".into(), value })]).await;
    assert_eq!(keys, 100);
    assert!(yields >= 10, "it yielded {yields} times");
}

#[tokio::test]
async fn a_layer_is_not_read_before_the_merge_gets_to_its_keys() {
    let (env, readahead) = (Env::system(1), Readahead { first: 1, max: 1, depth: 1 });
    let increment = Change::Incr { field: "n".into(), by: 1 };
    let from_row = |row: &str, layer| Layer {
        keys: KeyRange { from: RowKey::new("t", row).unwrap().as_bytes().into(), until: None },
        ..layer
    };
    let sst = layer(7..9, &increment).sources[0].sst().clone();
    let missing = RemoteSst { bucket: Bucket::local(Arc::new(InMemory::new()), env.clone()), sst };
    let layers = [
        from_row("0003", layer(3..5, &increment)),
        from_row("0007", Layer::of_sst(Arc::new(missing))),
        layer(0..10, &increment),
        from_row("0001", layer(4..6, &increment)),
    ];
    let mut merge = Merge::open(&env, layers, &KeyRange::ALL, readahead).await.unwrap();
    for expected in [1, 1, 1, 2, 3, 2, 1] {
        let versions = merge.next().await.unwrap().unwrap();
        let row = versions.join(0).unwrap().take_whole().unwrap();
        let value = row.value(&versions.row_key().unwrap()).unwrap();
        assert_eq!(value.counters.into_iter().next().unwrap().1, expected);
    }
    assert!(merge.next().await.is_err());
}
