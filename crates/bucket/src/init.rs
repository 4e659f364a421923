//! Creating a database, on a store that has been shown fit for one.

use bytes::Bytes;
use futures::future::try_join_all;

use crate::format::{Manifest, Settings};
use crate::{Bucket, Error, Key, Nonce};

/// Many small races, since a larger one catches little more, and a store that locks each key can
/// take seconds over it. s3s-fs, which checks and then writes, fails a third of these on one core.
const RACERS: usize = 3;
const RACES: usize = 48;
/// Races run side by side, so that a distant bucket is tested in seconds.
const RACES_AT_ONCE: usize = 8;

/// Why no database was created.
#[derive(Debug, thiserror::Error)]
pub enum InitError {
    /// One is there.
    #[error("there is already a database here; use it as it is, or choose another prefix")]
    Exists,
    /// One is there, and lacks only its manifest.
    #[error(
        "there is a database here that has lost its manifest; run `tidemark repair` to put that \
         back, or choose another prefix"
    )]
    LostManifest,
    /// The store would lose data.
    #[error(
        "this store is not safe for Tidemark: {0}. Use one with atomic conditional writes, such as \
         Amazon S3, SeaweedFS or `tidemark store`"
    )]
    Unfit(String),
    /// The store could not be asked.
    #[error(transparent)]
    Bucket(#[from] Error),
}

/// Proves that the store honours conditional writes, then creates an empty database.
pub async fn init(bucket: &Bucket, settings: Settings) -> Result<(), InitError> {
    let has_manifest = async || bucket.get(Key::Manifest).await.map(|bytes| bytes.is_some());
    if has_manifest().await? {
        return Err(InitError::Exists);
    }
    if !bucket.databases_with_manifest_copy().await?.is_empty() {
        // Another `init` may have created the database since the first look.
        let is_new = has_manifest().await?;
        return Err(if is_new { InitError::Exists } else { InitError::LostManifest });
    }
    let keys: Vec<_> = (0..=RACES).map(|_| Key::Scratch(bucket.env().random())).collect();
    let proof = prove(bucket, &keys).await;
    let tidied = bucket.delete(&keys).await;
    proof?;
    tidied?;

    let nonce = || Nonce(bucket.env().random());
    let manifest = Manifest::new(nonce(), nonce(), settings);
    let bytes = manifest.encode();
    // "Already exists" may be an earlier attempt of our own.
    if bucket.create(Key::Manifest, bytes.clone()).await?
        || bucket.get(Key::Manifest).await? == Some(bytes)
    {
        return Ok(bucket.store_manifest_copy(&manifest).await?);
    }
    Err(InitError::Exists)
}

async fn prove(bucket: &Bucket, keys: &[Key]) -> Result<(), InitError> {
    take_turns(bucket, keys[0]).await?;
    for keys in keys[1..].chunks(RACES_AT_ONCE) {
        try_join_all(keys.iter().map(|&key| race(bucket, key))).await?;
    }
    Ok(())
}

/// Conditions, one request at a time.
async fn take_turns(bucket: &Bucket, key: Key) -> Result<(), InitError> {
    let unfit = |why: &str| Err(InitError::Unfit(why.into()));
    bucket.create(key, "first".into()).await?;
    if bucket.create(key, "second".into()).await? {
        return unfit("it ignores `If-None-Match`, and overwrote an object that exists");
    }
    let Some(first) = bucket.get_versioned(key).await?.filter(|got| got.value == "first") else {
        return unfit("it does not read back what was just written");
    };
    bucket.swap(key, "third".into(), &first.revision).await?;
    if bucket.get(key).await?.is_none_or(|got| got != "third") {
        return unfit("it rejects a correct `If-Match`");
    }
    if bucket.swap(key, "fourth".into(), &first.revision).await?.is_some() {
        return unfit("it ignores `If-Match`, and overwrote an object that had changed");
    }
    Ok(())
}

/// Conditions, with many requests for one key at once.
async fn race(bucket: &Bucket, key: Key) -> Result<(), InitError> {
    let judge = |what: &str, winners: usize| match winners {
        0 | 1 => Ok(()),
        _ => Err(InitError::Unfit(format!(
            "its conditional writes are not atomic: {winners} of {RACERS} requests that raced to \
             {what} one object were all told that they had won"
        ))),
    };
    let body = |what: &str, racer: usize| Bytes::from(format!("{what} {racer}"));

    let creates = (0..RACERS).map(|racer| bucket.create(key, body("create", racer)));
    judge("create", try_join_all(creates).await?.into_iter().filter(|&won| won).count())?;

    let Some(created) = bucket.get_versioned(key).await? else { return Ok(()) };
    let swaps = (0..RACERS).map(|racer| bucket.swap(key, body("swap", racer), &created.revision));
    judge("replace", try_join_all(swaps).await?.into_iter().flatten().count())
}
