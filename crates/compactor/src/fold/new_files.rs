//! Keeps a new snapshot from hiding a rollback (rule X4d in `docs/protocol.md`).
//!
//! A rollback can come after any check, and a swap would still succeed if the backup has the same
//! manifest. The new snapshot would then cover the missing tides, and name files that are gone. So the
//! compactor first gives the manifest a new revision, then checks, and swaps only that revision. A
//! backup that has it has all that was checked too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Bucket, Error, FileName, Nonce, ObjectKey, Result, Versioned};
use tidemark_log::check_reachable;
use tokio::time::timeout;

use super::FoldTask;

const PROBE_CONCURRENCY: usize = 32;
const FILES_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails with [`Error::Diverged`] if the bucket lacks tides or files that `new` adds to `old`. Otherwise
/// `old` has the revision to swap.
pub(super) async fn check_before_swap(
    process: &FoldTask,
    old: &mut Versioned<Arc<Manifest>>,
    new: &Manifest,
) -> Result<()> {
    let names = |it: &Manifest| BTreeSet::from_iter(it.all_files().map(|file| file.name));
    let (bucket, added) = (&process.bucket, &names(new) - &names(&old.value));
    if !added.is_empty() {
        *old = mark(bucket, old).await?;
    }
    // The next manifest must not be late.
    let limit = FILES_TIMEOUT.min(new.settings.snapshot_every / 4);
    let (files, tides) = futures::join!(
        timeout(limit, check_files(process, &old.value, added)),
        check_reachable(bucket, &old.value.header, &new.header),
    );
    match files {
        Ok(Err(error)) if error.is_fatal() => Err(error),
        // A compactor that cannot read files must go on folding.
        _ => tides,
    }
}

/// Gives `old` a new revision. If the store's answer is lost, the manifest's bytes show whether it has.
async fn mark(bucket: &Bucket, old: &Versioned<Arc<Manifest>>) -> Result<Versioned<Arc<Manifest>>> {
    let nonce = Nonce(bucket.env().random());
    match bucket.mark(old, nonce).await {
        Ok(Some(marked)) => return Ok(marked),
        Ok(None) | Err(Error::Unreachable(_)) => {}
        Err(error) => return Err(error),
    }
    let held = bucket.get_versioned(ObjectKey::Manifest).await?;
    held.filter(|it| it.value == old.value.encode_marked(nonce))
        .map(|it| Versioned { revision: it.revision, value: old.value.clone() })
        .ok_or_else(|| Error::Unreachable("the manifest has changed".into()))
}

/// Fails with [`Error::Diverged`] if one of the `added` files is gone with its twin, unless another
/// compactor has replaced `old` and may have swept it.
async fn check_files(process: &FoldTask, old: &Manifest, added: BTreeSet<FileName>) -> Result<()> {
    // 503s for files must not slow the client that reads the tides.
    let files = process.places.home();
    let check = |name: FileName| async move {
        let [file, twin] = name.keys();
        // The store may have denied every key until just before the first read of the manifest.
        for _ in 0..2 {
            let is_gone = files.head(file).await?.is_none() && files.head(twin).await?.is_none();
            if !is_gone || *process.bucket.manifest().await?.value != *old {
                return Ok(());
            }
        }
        Err(Error::Diverged(format!("{file} and its twin were just stored, and are gone")))
    };
    let checks = Vec::from_iter(added.into_iter().map(check));
    stream::iter(checks).buffered(PROBE_CONCURRENCY).try_collect().await
}
