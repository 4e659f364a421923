//! Copying a snapshot file from one place to another (rules M2 and M6 in `docs/protocol.md`).
//!
//! Every checksum is checked on the way, so damage never spreads. The PUT needs no condition, since
//! a name never has other bytes.

use bytes::Bytes;
use tidemark_bucket::format::File;
use tidemark_bucket::{Bucket, Error, ObjectKey, Result};

use crate::mirror::Mirror;
use crate::places::Places;

impl Places {
    /// Restores the files that readers and listings report, in any place, for ever.
    pub async fn restore_reported_files(self) {
        self.home().restore_reported_files(|key| self.restore_reported(key)).await;
    }

    async fn restore_reported(&self, key: ObjectKey) -> Result<()> {
        let (ObjectKey::File(name), Some(mirror)) = (key, self.local_mirror()) else {
            return self.restore_file(key).await;
        };
        if !mirror.health.lock().damaged.remove(&name) {
            return self.restore_at_home(key).await;
        }
        let Some(file) = self.named_file(key) else { return Ok(()) };
        self.restore_if_damaged(&mirror, &file).await
    }

    /// Stores the file or twin `key` again if it is bad: at home, or in any place of a quorum.
    pub async fn restore_file(&self, key: ObjectKey) -> Result<()> {
        match (self.quorum(), self.named_file(key)) {
            (Some(quorum), Some(file)) => quorum.restore_file(&file).await,
            (Some(_), None) => Ok(()),
            (None, _) => self.restore_at_home(key).await,
        }
    }

    /// The file that `key` is, or is the twin of, if the newest known manifest names it.
    fn named_file(&self, key: ObjectKey) -> Option<File> {
        let (manifest, _) = self.home().known_manifest()?;
        self.home().named_file(&manifest, key)
    }

    /// As [`Bucket::restore_file`]. If the file and its twin are both bad, a mirror's copy is used.
    pub async fn restore_at_home(&self, key: ObjectKey) -> Result<()> {
        let result = self.home().restore_file(key).await;
        if let (Err(Error::Corrupt { .. }), Some(file)) = (&result, self.named_file(key))
            && let Some(bytes) = self.download_from_mirrors(&file).await
        {
            self.home().put_file(&file, bytes).await?;
            tracing::warn!(%key, "restored a snapshot file and its twin from a mirror");
            return Ok(());
        }
        result
    }

    /// Whether `key`, a file or a twin, is bad at home, and a mirror has that file intact.
    pub async fn can_restore_from_mirror(&self, key: ObjectKey) -> Result<bool> {
        let Some(file) = self.named_file(key) else { return Ok(false) };
        Ok(self.download_from_mirrors(&file).await.is_some()
            && download(self.home(), &file, key).await?.is_none())
    }

    /// All of `file`, from the first mirror that answers and has it intact.
    pub async fn download_from_mirrors(&self, file: &File) -> Option<Bytes> {
        for mirror in self.mirrors().iter() {
            match async { download(mirror.bucket()?, file, file.key()).await }.await {
                Ok(Some(bytes)) => return Some(bytes),
                Ok(None) => {}
                Err(error) => {
                    let (place, key) = (mirror.name(), file.key());
                    tracing::warn!(place, %key, %error, "a mirror that may have a lost file cannot be read");
                }
            }
        }
        None
    }

    /// Copies `file` from the home to `mirror`. Returns `false` if the home does not have it intact.
    pub async fn copy_to(&self, mirror: &Mirror, file: &File) -> Result<bool> {
        for key in file.name.keys() {
            if let Some(bytes) = download(self.home(), file, key).await? {
                mirror.bucket()?.put(file.key(), bytes).await?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads all of `file` in `mirror`, and replaces it if it is there and fails its checksums.
    pub(crate) async fn restore_if_damaged(&self, mirror: &Mirror, file: &File) -> Result<()> {
        let found = mirror.bucket()?.get_file(file, file.key()).await?;
        if found.is_some_and(|found| found.checked.is_err()) {
            let (place, key) = (mirror.name(), file.key());
            tracing::warn!(place, %key, "a mirror has a damaged file; copying it again");
            self.copy_to(mirror, file).await?;
        }
        Ok(())
    }
}

/// The object `key`, if it has the bytes of `file`.
async fn download(bucket: &Bucket, file: &File, key: ObjectKey) -> Result<Option<Bytes>> {
    let found = bucket.get_file(file, key).await?;
    Ok(found.filter(|found| found.checked.is_ok()).map(|found| found.bytes))
}
