//! `--share-files`: equal large objects of several stores are one file.

use std::fs;
use std::os::unix::fs::MetadataExt;

use object_store::ObjectStoreExt;

use crate::{TestStore, eventually};

/// How many names each of the store's blobs has.
fn names_of_blobs(store: &TestStore) -> Vec<u64> {
    let blobs = fs::read_dir(store.dir.path().join("blobs")).unwrap();
    blobs.filter_map(|blob| Some(blob.ok()?.metadata().ok()?.nlink())).collect()
}

#[tokio::test]
async fn stores_share_a_file_and_delete_it_independently() {
    let shared = tempfile::tempdir().unwrap();
    let start = |()| TestStore::configured(|it| it.share_files = Some(shared.path().into()));
    let ([first, second, other], bytes) = ([(); 3].map(start), vec![7; 2 << 20]);
    first.store("file", &bytes).await;
    second.store("file", &bytes).await;
    other.store("file", &vec![8; 2 << 20]).await;
    assert_eq!([&first, &second, &other].map(names_of_blobs), [[2], [2], [1]]);

    first.client("sweeper").delete(&"file".into()).await.unwrap();
    eventually("the first store's name is gone", async || names_of_blobs(&second) == [1]).await;
    assert_eq!(fs::read_dir(shared.path()).unwrap().count(), 1);
    assert!(second.restart().peek("file").await.is_some_and(|found| found == bytes));
}
