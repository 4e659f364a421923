//! The listings of the `express` profile, and what Tidemark's client makes of them.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt};
use tidemark_bucket::{Bucket, Env, FileName, Nonce, ObjectKey, Prefix};
use tidemark_devstore::Latency;

use crate::TestStore;

#[tokio::test]
async fn listings_are_in_no_order_and_the_client_still_finds_the_first_keys() {
    let (store, database) = (TestStore::start(Latency::Express), Nonce(7));
    let s3 = &store.client("observer");
    let file = |id| ObjectKey::File(FileName { epoch: 1, id: Nonce(id) });
    let keys = Vec::from_iter((0..2_500).map(file));
    let put = async |key: &ObjectKey| s3.put(&key.stored_name(database).into(), "x".into()).await;
    stream::iter(&keys).map(put).buffered(64).try_collect::<Vec<_>>().await.unwrap();

    let names: Vec<_> = s3.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
    assert!(names.len() == keys.len() && !names.is_sorted());
    assert!(s3.list_with_offset(None, &names[0]).try_next().await.is_err());

    let bucket = Bucket::new(Arc::new(s3.clone()), Env::system(0)).for_database(database);
    let first = bucket.list(Prefix::Snapshots, 3).await.unwrap();
    let later = bucket.list_after(Prefix::Snapshots, keys[9], 1_200).await.unwrap();
    let listed = Vec::from_iter(first.iter().chain(&later).map(|it| it.key));
    assert_eq!(listed, [&keys[..3], &keys[10..1_210]].concat());

    let (mut listing, mut count) = (bucket.listing(Prefix::Snapshots), 0);
    while let Some(page) = listing.next_page().await.unwrap() {
        count += page.len();
    }
    assert_eq!(count, keys.len());
}
