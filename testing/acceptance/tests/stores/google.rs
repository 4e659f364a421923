//! `gs://` URLs, on an imitation of Google's store that allows one change a second to each key.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use object_store::RetryConfig;
use object_store::gcp::GoogleCloudStorageBuilder;
use tidemark_acceptance::{Kind, Store, succeed};
use tidemark_bucket::{Bucket, Env, ObjectKey};
use tidemark_lab::cluster::{Cluster, ClusterConfig};
use tidemark_lab::torture::scenarios;

use crate::{acquire_permit, cluster_on};

/// `object_store` would otherwise hide each 429, which it does not in the program.
fn connect_without_retries(store: &Store) -> Result<Bucket> {
    let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let mut builder = GoogleCloudStorageBuilder::new().with_bucket_name(Store::BUCKET);
    for (name, value) in store.database("").env {
        builder = builder.with_config(name.to_lowercase().parse()?, value);
    }
    Ok(Bucket::new(Arc::new(builder.with_retry(no_retries).build()?), Env::system(1)))
}

#[tokio::test]
async fn a_busy_key_delays_a_write_and_is_not_taken_for_throttling() -> Result<()> {
    let store = Store::start(Kind::Google).await?;
    let bucket = connect_without_retries(&store)?;
    let change_quickly = async |key| {
        bucket.create(key, "first".into()).await?;
        assert!(!bucket.create(key, "second".into()).await?);
        let first = bucket.get_versioned(key).await?.context("it is missing")?;
        assert_eq!(first.value, "first");
        bucket.swap(key, "third".into(), &first.revision).await?;
        assert_eq!(bucket.swap(key, "fourth".into(), &first.revision).await?, None);
        assert_eq!(bucket.create_or_get(key, &"fifth".into()).await?, "third");
        bucket.put(key, "sixth".into()).await?;
        assert_eq!(bucket.get(key).await?, Some("sixth".into()));
        bucket.delete(&[key]).await?;
        assert_eq!(bucket.get(key).await?, None);
        anyhow::Ok(())
    };
    try_join_all((0..8).map(ObjectKey::Scratch).map(change_quickly)).await?;
    assert!(!bucket.was_write_throttled());

    // Nothing explains a 429 for a key that has no object.
    bucket.put(ObjectKey::Scratch(8), "first".into()).await?;
    bucket.delete(&[ObjectKey::Scratch(8)]).await?;
    let refused = bucket.create(ObjectKey::Scratch(8), "second".into()).await;
    assert!(refused.is_err_and(|error| error.is_throttled()));
    Ok(())
}

#[tokio::test]
async fn carries_changes_to_every_region_while_history_is_swept() -> Result<()> {
    let _turn = acquire_permit().await;
    let store = Store::start(Kind::Google).await?;
    println!("{}", scenarios::end_to_end(&cluster_on(&store).await?).await?);
    Ok(())
}

#[tokio::test]
async fn check_passes_it_and_tells_of_the_limit() -> Result<()> {
    let _turn = acquire_permit().await;
    let store = Store::start(Kind::Google).await?;
    let external = Some(store.database("db"));
    let cluster = Cluster::new(ClusterConfig { external, ..ClusterConfig::default() })?;
    let mut check = cluster.tool("check");
    check.args(["--seconds", "1"]);
    let report = succeed(check).await?;
    assert!(report.contains("gs://freight/db limits the writes to one key"), "{report}");
    assert_eq!(store.connect("db")?.find_object(|_| true).await?, None);
    Ok(())
}
