//! Checks that the bucket still has the files that a manifest adds (rule X4d in `docs/protocol.md`).
//!
//! A rollback can come after any check, and the swap still succeeds if the backup has the same
//! manifest. The new snapshot then covers the missing tides, so no reader notices, and the sweeper
//! would delete what the backup has kept. But such a rollback also takes the files that were made from
//! those tides. So the compactor looks for them after the swap, before anything is swept.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Backoff, Bucket, Error, FileName, Nonce, ObjectKey, Result};
use tokio::time::timeout;

use super::FoldTask;

const PROBE_CONCURRENCY: usize = 32;
const FILES_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_BACKOFF: Backoff = Backoff::from_millis(200);

/// Fails with [`Error::Diverged`] if a file that `new` adds to `old` is gone with its twin, unless
/// another compactor has taken over and may have swept it.
async fn check_new_files(process: &FoldTask, old: &Manifest, new: &Manifest) -> Result<()> {
    // 503s for files must not slow the client that reads the tides.
    let files = process.places.home();
    let is_gone = async |name: FileName| -> Result<bool> {
        let [file, twin] = name.keys();
        Ok(files.head(file).await?.is_none() && files.head(twin).await?.is_none())
    };
    let is_gone = &is_gone;
    let check = |name: FileName| async move {
        // The store may have denied every key until just before the first read of the manifest.
        for _ in 0..2 {
            if !is_gone(name).await? {
                return Ok(());
            }
            let now = process.bucket.manifest().await?.value;
            if *now != *old && *now != *new {
                return Ok(());
            }
        }
        let key = ObjectKey::File(name);
        Err(Error::Diverged(format!("{key} and its twin were just stored, and are gone")))
    };
    let names = |it: &Manifest| BTreeSet::from_iter(it.all_files().map(|file| file.name));
    let checks = Vec::from_iter((&names(new) - &names(old)).into_iter().map(check));
    stream::iter(checks).buffered(PROBE_CONCURRENCY).try_collect().await
}

/// Makes that check now that `new` has replaced `old`, and returns whether it has passed. Otherwise
/// this puts `old` back and halts the process. The bucket is then as the rollback left it. A reader
/// finds its tides missing, or else sees the manifest go back.
pub(super) async fn confirm_swap(process: &FoldTask, old: &Manifest, new: &Manifest) -> bool {
    // The next manifest must not be late.
    let (bucket, limit) = (&process.bucket, FILES_TIMEOUT.min(new.settings.snapshot_every / 4));
    while bucket.check_not_halted().is_ok() {
        let mut check = std::pin::pin!(check_new_files(process, old, new));
        let checked = match timeout(limit, &mut check).await {
            Ok(Ok(())) => return true,
            Ok(Err(error)) if error.is_fatal() => Err(error),
            // A compactor that cannot read files must go on folding. A rollback that takes any of
            // the snapshot's tides takes the last.
            _ if matches!(bucket.head(new.header.id().key()).await, Ok(Some(_))) => return true,
            Ok(failed) => failed,
            Err(_) => check.await,
        };
        match checked {
            Ok(()) => return true,
            Err(error) if error.is_fatal() && undo_swap(bucket, old, new).await.is_ok() => {
                bucket.halt_if_fatal(&error);
            }
            Err(_) if bucket.known_manifest().is_some_and(|it| *it.0 != *new) => break,
            Err(_) => RETRY_BACKOFF.wait(bucket.env()).await,
        }
    }
    false
}

/// Does nothing once a takeover has marked `new`, since writes may then have been saved on top of it.
async fn undo_swap(bucket: &Bucket, old: &Manifest, new: &Manifest) -> Result<()> {
    let key = ObjectKey::Manifest;
    while let Some(held) = bucket.get_versioned(key).await?.filter(|it| it.value == new.encode()) {
        // With the old bytes, a duplicate of the swap could succeed again.
        let bytes = old.encode_marked(Nonce(bucket.env().random()));
        if bucket.swap(key, bytes, &held.revision).await?.is_some() {
            break;
        }
        RETRY_BACKOFF.wait(bucket.env()).await;
    }
    Ok(())
}
