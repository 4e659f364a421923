//! A listing that leaves out a part of its folder.

use std::sync::Arc;

use object_store::memory::InMemory;
use tidemark_bucket::{Bucket, Env, Nonce, ObjectKey, Prefix};

#[tokio::test]
async fn a_listing_that_skips_the_copies_of_tides_finds_what_follows_them() {
    let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
    tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
    let copy = |tide| ObjectKey::TideCopy(tide, Nonce(1));
    for key in (1..=3500).map(copy).chain([ObjectKey::TurnRequest]) {
        bucket.put(key, "bytes".into()).await.unwrap();
    }
    let mut listing = bucket.listing(Prefix::Copies);
    listing.next_page().await.unwrap();
    listing.skip_to(copy(3499)).await.unwrap();
    let rest = listing.next_page().await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(rest.iter().map(|it| it.key)), [copy(3500), ObjectKey::TurnRequest]);
}
