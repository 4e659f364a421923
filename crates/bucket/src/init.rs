//! Creates a database, after a self-test of the store's conditional writes.

use std::iter::once;

use futures::future::try_join_all;
use futures::{FutureExt, TryFutureExt};

use crate::format::{Manifest, Settings, may_be_seal};
use crate::{Bucket, Error, Listed, Nonce, ObjectKey, Prefix};

/// The concurrent requests in one race. Many small races are best: a larger one detects little
/// more, and takes seconds on a store that locks each key. s3s-fs, which checks and then writes,
/// fails a third of these races on one core.
const RACERS: usize = 3;
const RACES: usize = 48;
/// Races run concurrently, so that a distant bucket is tested in seconds.
const RACE_CONCURRENCY: usize = 8;

/// Why no database was created.
#[derive(Debug, thiserror::Error)]
pub enum InitError {
    /// A database exists already.
    #[error("there is already a database here; use it as it is, or choose another prefix")]
    Exists,
    /// A database exists, and only its manifest is missing.
    #[error(
        "there is a database here that has lost its manifest; run `tidemark repair` to put that \
         back, or choose another prefix"
    )]
    LostManifest,
    /// The data of a database exists, but neither its manifest nor any copy of that.
    #[error(
        "there is a database here that has lost its manifest and every copy of it; put the manifest \
         back if the bucket keeps old versions, or choose another prefix, or give the data up by \
         deleting everything under this one"
    )]
    LostManifestAndCopies,
    /// The store would lose data.
    #[error(
        "this store is not safe for Tidemark: {0}. Use one with atomic conditional writes, such as \
         Amazon S3 or SeaweedFS"
    )]
    UnsafeStore(String),
    /// A request to the store failed.
    #[error(transparent)]
    Bucket(#[from] Error),
}

/// Tests that the store honours conditional writes, then creates an empty database.
pub async fn init(bucket: &Bucket, settings: Settings) -> Result<(), InitError> {
    init_with_gateways(bucket, &[], settings).await
}

/// Like [`init`], but the test's requests are spread over `bucket` and `gateways`, which are other
/// endpoints of the same store.
pub async fn init_with_gateways(
    bucket: &Bucket,
    gateways: &[Bucket],
    settings: Settings,
) -> Result<(), InitError> {
    let has_manifest = async || bucket.get(ObjectKey::Manifest).await.map(|bytes| bytes.is_some());
    if has_manifest().await? {
        return Err(InitError::Exists);
    }
    if let Some(error) = find_orphaned_database(bucket).await? {
        // Another `init` may have created the database since the first GET.
        return Err(if has_manifest().await? { InitError::Exists } else { error });
    }
    prove_store(bucket, gateways).await?;

    let nonce = || Nonce(bucket.env().random());
    let manifest = Manifest::new(nonce(), nonce(), settings);
    let bytes = manifest.encode();
    // "Already exists" may be caused by an earlier attempt of this same request.
    if bucket.create(ObjectKey::Manifest, bytes.clone()).await?
        || bucket.get(ObjectKey::Manifest).await? == Some(bytes)
    {
        return Ok(bucket.store_manifest_copy(&manifest).await?);
    }
    Err(InitError::Exists)
}

/// Tests that the store honours conditional writes, also across its `gateways`. Leaves no object.
pub async fn prove_store(bucket: &Bucket, gateways: &[Bucket]) -> Result<(), InitError> {
    let keys: Vec<_> = (0..=RACES).map(|_| ObjectKey::Scratch(bucket.env().random())).collect();
    let gateways: Vec<_> = once(bucket).chain(gateways).collect();
    let tested = test_store(&gateways, &keys).await;
    // Gateways that fail the test may each have objects of their own.
    let cleaned_up = try_join_all(gateways.iter().map(|gateway| gateway.delete(&keys))).await;
    tested?;
    cleaned_up?;
    Ok(())
}

/// Looks for a database that has lost its manifest.
///
/// A process that outlives its emptied bucket stores a few more segments and tides, so those do not
/// count. A database with any data has snapshot files, or the seal with which its first term began.
async fn find_orphaned_database(bucket: &Bucket) -> Result<Option<InitError>, Error> {
    if !bucket.databases_with_manifest_copy().await?.is_empty() {
        return Ok(Some(InitError::LostManifest));
    }
    for id in bucket.stored_databases().await? {
        let database = bucket.for_database(id);
        let is_seal = |object: &Listed| may_be_seal(object.size);
        if !database.list(Prefix::Snapshots, 1).await?.is_empty()
            || database.list(Prefix::Tides, usize::MAX).await?.iter().any(is_seal)
        {
            return Ok(Some(InitError::LostManifestAndCopies));
        }
    }
    Ok(None)
}

async fn test_store(gateways: &[&Bucket], keys: &[ObjectKey]) -> Result<(), InitError> {
    test_sequentially(gateways[0], gateways[gateways.len() - 1], keys[0]).await?;
    test_listing(gateways[0], keys[0]).await?;
    let racers: Vec<_> =
        gateways.iter().copied().cycle().take(RACERS.max(gateways.len())).collect();
    for keys in keys[1..].chunks(RACE_CONCURRENCY) {
        try_join_all(keys.iter().map(|&key| race_to_create(&racers, key))).await?;
    }
    // The swaps come last, because some stores allow one write a second to a key.
    for keys in keys[1..].chunks(RACE_CONCURRENCY) {
        try_join_all(keys.iter().map(|&key| race_to_swap(&racers, key))).await?;
    }
    Ok(())
}

/// Tests conditional writes, one request at a time. Each write is checked through the other
/// gateway.
async fn test_sequentially(
    bucket: &Bucket,
    other: &Bucket,
    key: ObjectKey,
) -> Result<(), InitError> {
    let unfit = |why: &str| Err(InitError::UnsafeStore(why.into()));
    bucket.create(key, "first".into()).await?;
    if other.create(key, "second".into()).await? {
        return unfit("it ignores `If-None-Match`, and overwrote an object that exists");
    }
    let Some(first) = other.get_versioned(key).await?.filter(|got| got.value == "first") else {
        return unfit("it does not read back what was just written");
    };
    bucket.swap(key, "third".into(), &first.revision).await?;
    if other.get(key).await?.is_none_or(|got| got != "third") {
        return unfit("it rejects a correct `If-Match`");
    }
    if other.swap(key, "fourth".into(), &first.revision).await?.is_some() {
        return unfit("it ignores `If-Match`, and overwrote an object that had changed");
    }
    Ok(())
}

/// Tests that a listing shows the stored object `key`. One that fails proves nothing.
async fn test_listing(bucket: &Bucket, key: ObjectKey) -> Result<(), InitError> {
    // Only an endpoint can put objects under other names.
    if bucket.address_hash().is_none() {
        return Ok(());
    }
    match bucket.for_database(Bucket::PRIVATE).list(Prefix::Scratch, usize::MAX).await {
        Ok(listed) if !listed.iter().any(|object| object.key == key) => {
            Err(InitError::UnsafeStore(
                "it does not list an object that was just written; check the endpoint".into(),
            ))
        }
        _ => Ok(()),
    }
}

/// A racer may use up its attempts while the winner's write is still in progress.
fn lost_if_conflict<T: Default>(result: Result<T, Error>) -> Result<T, Error> {
    result.or_else(|error| if error.is_conflict() { Ok(T::default()) } else { Err(error) })
}

/// Tests that create-if-absent is atomic, with concurrent requests for one key.
async fn race_to_create(racers: &[&Bucket], key: ObjectKey) -> Result<(), InitError> {
    let creates = racers.iter().enumerate().map(|(number, racer)| {
        racer.create(key, format!("create {number}").into()).map(lost_if_conflict)
    });
    check_winners("create", &try_join_all(creates).await?)
}

/// Tests compare-and-swap in the same way.
async fn race_to_swap(racers: &[&Bucket], key: ObjectKey) -> Result<(), InitError> {
    let Some(created) = racers[0].get_versioned(key).await? else { return Ok(()) };
    let swaps = racers.iter().enumerate().map(|(number, racer)| {
        let swap = racer.swap(key, format!("swap {number}").into(), &created.revision);
        swap.map_ok(|stored| stored.is_some()).map(lost_if_conflict)
    });
    check_winners("replace", &try_join_all(swaps).await?)
}

fn check_winners(what: &str, has_won: &[bool]) -> Result<(), InitError> {
    match has_won.iter().filter(|&&it| it).count() {
        0 | 1 => Ok(()),
        winners => Err(InitError::UnsafeStore(format!(
            "its conditional writes are not atomic: {winners} of {} requests that raced to \
             {what} one object were all told that they had won",
            has_won.len()
        ))),
    }
}
