//! Snapshot files are stored twice: each has a *twin* with the same bytes (rule X7 in
//! `docs/protocol.md`).
//!
//! Both are stored before a manifest names the file. Readers use the twin only if the file is
//! missing or damaged. They report that, as does the sweeper if its listing lacks either, and a
//! background task stores the good bytes again.
//!
//! That PUT needs no condition, since a name never has other bytes. If it lands after the file was
//! swept, the sweeper's next listing finds the object, as it does any that no manifest names.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::format::File;
use crate::{Backoff, Bucket, Error, ObjectKey, Result, decode_download};

const RESTORE_DELAY: Backoff = Backoff::from_millis(1000);
/// Every replica may meet one loss together. Their turns are this far apart on average, so most
/// find it repaired.
const STAGGER_PER_LOG_MS: u64 = 200;
const FAILURE_BACKOFF: Backoff = Backoff::from_millis(5000);

/// The files and twins that seemed missing or damaged, and have not been examined yet.
#[derive(Default)]
pub(super) struct SuspectFiles {
    keys: Mutex<BTreeSet<ObjectKey>>,
    added: Notify,
}

/// The bytes of a file or of its twin, as far as there are any.
pub struct FileBytes {
    /// The whole object.
    pub bytes: Bytes,
    /// Says how the bytes fail their checksums, if they do.
    pub checked: Result<()>,
}

impl Bucket {
    /// Stores `file` and its twin. A local store gets no twin, since the bucket has its rows.
    pub async fn put_file(&self, file: &File, bytes: Bytes) -> Result<()> {
        if self.shared.sender.is_local() {
            return self.put(file.key(), bytes).await;
        }
        let [key, twin] = file.name.keys();
        futures::try_join!(self.put(key, bytes.clone()), self.put(twin, bytes)).map(drop)
    }

    /// All of `key`, which is `file` or its twin. Bytes that fail are fetched until the same come twice.
    pub async fn get_file(&self, file: &File, key: ObjectKey) -> Result<Option<FileBytes>> {
        let last = Mutex::new(None);
        let check = |bytes: Option<Bytes>| {
            let found = bytes.map(|bytes| FileBytes { checked: file.check(&bytes), bytes });
            let checked = found.as_ref().map_or(Ok(()), |it| it.checked.clone());
            *last.lock() = found;
            checked
        };
        match decode_download(key, || self.get(key), check).await {
            Ok(()) | Err(Error::Corrupt { .. }) => Ok(last.into_inner()),
            Err(error) => Err(error),
        }
    }

    /// Asks [`Self::restore_reported_files`] to examine `key`, a file or a twin.
    pub fn report_bad_file(&self, key: ObjectKey) {
        self.database.suspect_files.keys.lock().insert(key);
        self.database.suspect_files.added.notify_one();
    }

    /// Restores the files that are reported, one at a time, for ever. Replicas and compactors run
    /// this, with a `restore` that is at least [`Self::restore_file`]. After a failure, the next read
    /// or listing reports the file again.
    pub async fn restore_reported_files<F: Future<Output = Result<()>>>(
        &self,
        restore: impl Fn(ObjectKey) -> F,
    ) {
        let suspects = &self.database.suspect_files;
        let take = || suspects.keys.lock().pop_first();
        loop {
            suspects.added.notified().await;
            let logs = self.known_manifest().map_or(0, |(known, _)| known.header.owners.len());
            let stagger_ms = self.env().random() % (1 + STAGGER_PER_LOG_MS * logs as u64);
            sleep(RESTORE_DELAY.next_pause(self.env()) + Duration::from_millis(stagger_ms)).await;
            while let Some(key) = take() {
                if let Err(error) = restore(key).await {
                    error.raise_alarm();
                    tracing::warn!(%key, %error, "cannot restore a snapshot file from its twin");
                    FAILURE_BACKOFF.wait(self.env()).await;
                }
            }
        }
    }

    /// Stores `key`, a file or a twin, from the other of the two, if it is missing or damaged and
    /// the manifest still names it. Raises an alarm in that case, and fails if both are bad.
    pub async fn restore_file(&self, key: ObjectKey) -> Result<()> {
        let manifest = self.manifest().await?.value;
        let Some(file) = &self.named_file(&manifest, key) else { return Ok(()) };
        let read = async |key| {
            Ok::<_, Error>(match self.get_file(file, key).await? {
                Some(FileBytes { bytes, checked: Ok(()) }) => Ok(bytes),
                Some(_) => Err(Error::corrupt(key, "it fails its checksums")),
                None => Err(Error::lost(key)),
            })
        };
        let Err(damage) = read(key).await? else { return Ok(()) };
        let other = if key == file.key() { ObjectKey::FileTwin(file.name) } else { file.key() };
        let good = read(other).await?;
        // The manifest is read last, because the file may have been swept meanwhile.
        if !self.is_in_snapshot(file.key()).await? {
            return Ok(());
        }
        damage.raise_alarm();
        self.put(key, good?).await?;
        tracing::warn!(%key, "restored a snapshot file from its twin");
        Ok(())
    }
}
