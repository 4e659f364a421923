//! Giving the new home each object twice: a file with its twin, and a tide with its copy.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{File, Manifest, TideId};
use tidemark_bucket::{Bucket, Error, Listed, ObjectKey, Prefix, Result};
use tidemark_history::pin;
use tidemark_places::Places;

use crate::Progress;

const CONCURRENCY: usize = 16;

/// The files of the snapshot and of the history.
pub(in crate::places) async fn named_files(
    places: &Places,
    manifest: &Manifest,
) -> Result<Vec<File>> {
    let _held = pin::hold_all(places, &manifest.history).await?;
    Ok(places.home().named_files(manifest))
}

/// The size of each file and twin in `bucket`.
pub(in crate::places) async fn sizes_in(bucket: &Bucket) -> Result<BTreeMap<ObjectKey, u64>> {
    let listed = bucket.list(Prefix::Snapshots, usize::MAX).await?;
    Ok(listed.into_iter().map(|Listed { key, size }| (key, size)).collect())
}

/// Stores each of `files` in `to`, with its twin, unless both are there. It comes from the first of
/// `sources` that has it intact. If none has, that is an error only for a file of the `snapshot`: the
/// history has lost any other already. Returns how many were missing.
pub(super) async fn copy_missing(
    files: Vec<File>,
    snapshot: &Manifest,
    sources: &[&Bucket],
    to: &Bucket,
    progress: &dyn Progress,
) -> Result<usize> {
    let sizes = sizes_in(to).await?;
    let is_missing =
        |it: &File| it.name.keys().iter().any(|key| sizes.get(key) != Some(&it.size()));
    let missing = Vec::from_iter(files.into_iter().filter(is_missing));
    progress.begin("copying", Some(missing.iter().map(File::size).sum()));
    let copies = missing.iter().map(|file| async move {
        match copy(file, sources, to, progress).await {
            Err(Error::Corrupt { .. }) if snapshot.files().all(|it| it.name != file.name) => {
                progress
                    .report(&format!("The history has lost {}, which is left out.", file.key()));
                Ok(())
            }
            copied => copied,
        }
    });
    stream::iter(Vec::from_iter(copies)).buffer_unordered(CONCURRENCY).try_collect::<()>().await?;
    Ok(missing.len())
}

async fn copy(
    file: &File,
    sources: &[&Bucket],
    to: &Bucket,
    progress: &dyn Progress,
) -> Result<()> {
    for source in sources {
        for key in file.name.keys() {
            if let Some(found) = source.get_file(file, key).await?.filter(|it| it.checked.is_ok()) {
                to.put_file(file, found.bytes).await?;
                progress.advance(file.size());
                return Ok(());
            }
        }
    }
    Err(Error::lost(file.key()))
}

/// Copies the reports of `repair`. They explain the tides that it gave up and the mirrors still have.
pub(super) async fn copy_loss_reports(home: &Bucket, to: &Bucket) -> Result<()> {
    let keys = home.list(Prefix::Copies, usize::MAX).await?.into_iter().map(|it| it.key);
    let copy = async |key| match home.get(key).await? {
        Some(report) => to.put(key, report).await,
        None => Ok(()),
    };
    let copies = keys.filter(|key| matches!(key, ObjectKey::LossReport(_))).map(copy);
    stream::iter(Vec::from_iter(copies)).buffer_unordered(CONCURRENCY).try_collect().await
}

/// Stores `bytes` in the slot `key`, and in its copy if it has one.
pub(super) async fn put_slot(to: &Bucket, key: ObjectKey, bytes: Bytes) -> Result<()> {
    let ObjectKey::Tide(term, tide) = key else { return to.put(key, bytes).await };
    let copy = to.put(TideId { term, tide }.copy_key(), bytes.clone());
    futures::try_join!(copy, to.put(key, bytes)).map(drop)
}
