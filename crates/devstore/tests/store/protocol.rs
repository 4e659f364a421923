//! S3's behaviour, one request at a time.

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};
use reqwest::Method;
use tidemark_devstore::Latency;

use crate::{TestStore, client};

/// Sizes on both sides of each point at which the store switches to another code path.
const SIZES: [usize; 7] = [0, 10, 20_000, 300_000, 1 << 20, (1 << 20) + 1, 5_000_000];

fn pattern(size: usize) -> Bytes {
    (0..size).map(|at| (at % 251) as u8).collect()
}

async fn put_all(s3: &AmazonS3, keys: impl IntoIterator<Item = String>) {
    let put = async |key: String| s3.put(&key.as_str().into(), key.into()).await.unwrap();
    stream::iter(keys).for_each_concurrent(64, async |key| drop(put(key).await)).await;
}

#[tokio::test]
async fn objects_and_their_ranges_come_back_as_written_also_after_a_restart() {
    let mut store = TestStore::start(Latency::None);
    let s3 = store.client("test");
    let mut etags = Vec::new();
    for size in SIZES {
        etags.push(s3.put(&size.to_string().into(), pattern(size).into()).await.unwrap().e_tag);
    }

    for _ in 0..2 {
        let s3 = store.client("test");
        for (size, etag) in SIZES.into_iter().zip(&etags) {
            let key = size.to_string().into();
            let head = s3.head(&key).await.unwrap();
            assert_eq!((head.size, &head.e_tag), (size as u64, etag));
            assert_eq!(s3.get(&key).await.unwrap().bytes().await.unwrap(), pattern(size));
            if size > 0 {
                check_ranges(&s3, &key, size).await;
            }
        }
        store = store.restart();
    }
}

async fn check_ranges(s3: &AmazonS3, key: &Path, size: usize) {
    let end = size as u64;
    for (range, expected) in [
        (GetRange::Bounded(1..end - 1), 1..size - 1),
        (GetRange::Bounded(end - 2..end + 100), size - 2..size),
        (GetRange::Offset(end / 2), size / 2..size),
        (GetRange::Suffix(4), size - 4..size),
        (GetRange::Suffix(end + 100), 0..size),
    ] {
        let options = GetOptions { range: Some(range), ..GetOptions::default() };
        let head = s3.get_opts(key, GetOptions { head: true, ..options.clone() }).await.unwrap();
        let got = s3.get_opts(key, options).await.unwrap();
        assert_eq!((&head.range, got.meta.size), (&got.range, end));
        assert_eq!(got.bytes().await.unwrap(), pattern(size).slice(expected));
    }
    let beyond = s3.get_range(key, end..end + 1).await.unwrap_err();
    assert!(beyond.to_string().contains("416"), "{beyond}");
}

#[tokio::test]
async fn a_conditional_write_happens_only_if_its_condition_holds() {
    let store = TestStore::start(Latency::None);
    let (s3, key) = (store.client("test"), "manifest".into());
    let put = async |text: &'static str, mode: PutMode| {
        s3.put_opts(&key, text.into(), mode.into()).await.map(|put| PutMode::Update(put.into()))
    };

    let from_one = put("one", PutMode::Create).await.unwrap();
    assert!(matches!(put("two", PutMode::Create).await, Err(Error::AlreadyExists { .. })));
    let from_two = put("two", from_one.clone()).await.unwrap();
    assert!(matches!(put("three", from_one).await, Err(Error::Precondition { .. })));
    assert_eq!(store.peek("manifest").await.unwrap(), "two");

    s3.delete(&key).await.unwrap();
    assert!(matches!(put("three", from_two).await, Err(Error::Precondition { .. })));
    assert!(matches!(s3.head(&key).await, Err(Error::NotFound { .. })));
    put("anew", PutMode::Create).await.unwrap();
}

#[tokio::test]
async fn a_conditional_read_compares_etags_and_dates() {
    let store = TestStore::start(Latency::None);
    let (s3, key) = (store.client("test"), "manifest".into());
    let old = s3.put(&key, "one".into()).await.unwrap().e_tag;
    let new = s3.put(&key, "two".into()).await.unwrap().e_tag;
    let modified = s3.head(&key).await.unwrap().last_modified;
    let (then, before) = (Some(modified), Some(modified - std::time::Duration::from_secs(1)));

    for head in [false, true] {
        let plain = || GetOptions { head, ..GetOptions::default() };
        for (options, expected) in [
            (GetOptions { if_none_match: old.clone(), ..plain() }, 200),
            (GetOptions { if_none_match: new.clone(), ..plain() }, 304),
            (GetOptions { if_match: old.clone(), ..plain() }, 412),
            (GetOptions { if_match: new.clone(), ..plain() }, 200),
            (GetOptions { if_modified_since: before, ..plain() }, 200),
            (GetOptions { if_modified_since: then, ..plain() }, 304),
            (GetOptions { if_unmodified_since: before, ..plain() }, 412),
            (GetOptions { if_unmodified_since: then, ..plain() }, 200),
        ] {
            let status = match s3.get_opts(&key, options.clone()).await {
                Ok(_) => 200,
                Err(Error::NotModified { .. }) => 304,
                Err(Error::Precondition { .. }) => 412,
                Err(other) => panic!("{other}"),
            };
            assert_eq!(status, expected, "{options:?}");
        }
    }
}

#[tokio::test]
async fn listings_and_bulk_deletes_go_a_thousand_keys_at_a_time() {
    let store = TestStore::start(Latency::None);
    let s3 = store.client("test");
    let keys: Vec<_> = (0..2_001).map(|n| format!("logs/{n:04}")).collect();
    put_all(&s3, keys.iter().cloned().chain(["logs2".to_owned(), "log".to_owned()])).await;

    let prefix = "logs".into();
    let listed: Vec<_> = s3.list(Some(&prefix)).try_collect().await.unwrap();
    assert!(listed.iter().map(|object| object.location.as_ref()).eq(&keys));
    assert!(listed.iter().all(|object| object.size == 9));
    assert_eq!(store.server.stats().requests.list, 3);

    let rest = s3.list_with_offset(Some(&prefix), &"logs/0499".into());
    assert_eq!(rest.try_collect::<Vec<_>>().await.unwrap(), listed[500..]);

    let to_delete = keys.into_iter().chain(["never there".to_owned()]).map(|key| Ok(key.into()));
    let deleted: Vec<_> =
        s3.delete_stream(stream::iter(to_delete).boxed()).try_collect().await.unwrap();
    let stats = store.server.stats();
    assert_eq!((deleted.len(), stats.requests.delete), (2_002, 3));
    assert_eq!((stats.objects, stats.bytes), (2, 8));
}

#[tokio::test]
async fn a_delimiter_lists_each_group_once_however_the_pages_fall() {
    let store = TestStore::start(Latency::None);
    let s3 = store.client("test");
    let keys = ["d/a", "d/a/1", "d/a/2/x", "d/a0", "d/b/1", "d/b/2", "d/c & <é>", "e"];
    let paths = keys.map(|key| Path::parse(key).unwrap());
    try_join_all(paths.iter().map(|path| s3.put(path, "x".into()))).await.unwrap();

    for page_size in 1..=6 {
        let (mut objects, mut groups) = (Vec::new(), Vec::new());
        let mut options = PaginatedListOptions {
            delimiter: Some("/".into()),
            max_keys: Some(page_size),
            ..PaginatedListOptions::default()
        };
        loop {
            let page = s3.list_paginated(Some("d/"), options.clone()).await.unwrap();
            objects.extend(page.result.objects.iter().map(|object| object.location.to_string()));
            groups.extend(page.result.common_prefixes.iter().map(Path::to_string));
            options.page_token = page.page_token;
            if options.page_token.is_none() {
                break;
            }
        }
        assert_eq!(objects, ["d/a", "d/a0", "d/c & <é>"]);
        assert_eq!(groups, ["d/a", "d/b"]);
    }
}

#[tokio::test]
async fn every_bucket_exists_and_has_its_own_keys() {
    let store = TestStore::start(Latency::None);
    let created = store.request("test", Method::PUT, "bkt2").send().await.unwrap();
    assert_eq!(created.status(), 200);

    let other = client::builder(&store.server.endpoint(), "test").with_bucket_name("bkt2");
    let other = other.with_unsigned_payload(true).build().unwrap();
    other.put(&"key".into(), "elsewhere".into()).await.unwrap();

    assert_eq!(other.list(None).count().await, 1);
    assert_eq!(store.client("test").list(None).count().await, 0);
    assert_eq!(store.peek("key").await, None);
}

#[tokio::test]
async fn a_body_signed_in_chunks_is_stored_without_the_signatures() {
    let store = TestStore::start(Latency::None);
    let put = store.request("test", Method::PUT, "bkt/key");
    let put = put.header("x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD");
    let put = put.body("5;chunk-signature=aa\r\nhello\r\n0;chunk-signature=bb\r\n\r\n");
    assert_eq!(put.send().await.unwrap().status(), 200);
    assert_eq!(store.peek("key").await.unwrap(), "hello");
}

#[tokio::test]
async fn an_upload_in_parts_appears_whole_or_leaves_nothing() {
    let store = TestStore::start(Latency::None);
    let (s3, whole) = (store.client("test"), pattern(3_000_000));
    for key in ["completed", "aborted"] {
        let mut upload = s3.put_multipart(&key.into()).await.unwrap();
        let parts = [whole.slice(..2_900_000), whole.slice(2_900_000..)];
        try_join_all(parts.map(|part| upload.put_part(part.into()))).await.unwrap();
        assert_eq!(store.peek(key).await, None);
        match key {
            "completed" => drop(upload.complete().await.unwrap()),
            _ => upload.abort().await.unwrap(),
        }
    }
    assert_eq!(store.server.stats().objects, 1);

    s3.rename(&"completed".into(), &"renamed".into()).await.unwrap();
    assert_eq!(store.restart().peek("renamed").await.unwrap(), whole);
}
