//! Large objects, one file each.
//!
//! A blob is part of the store only while a record in the log names it. One that was never
//! committed, or whose object is gone, is removed when its last reader drops it.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use foldhash::HashMap;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::Xxh3;

use super::file::{self, FileCloser};
use super::format::Meta;
use super::sharing::{Shared, SharedFiles};

/// A sync of the log queues behind whatever else the disk is writing, so a blob is synced in
/// steps of this size and never leaves much to write at once.
const SYNC_INTERVAL_BYTES: u64 = 2 << 20;

/// The directory of blobs.
pub struct Blobs {
    dir: PathBuf,
    /// How many more blobs may stay open. Connections take up to 14/16 of the descriptors, and the
    /// log needs some too.
    descriptors: Arc<Semaphore>,
    shared: Option<SharedFiles>,
    closer: FileCloser,
}

pub struct Blob {
    pub id: u64,
    pub size: u64,
    path: PathBuf,
    open: Option<(File, OwnedSemaphorePermit)>,
    referenced: AtomicBool,
    /// The entry of the shared directory that points to this blob.
    offer: Option<PathBuf>,
    closer: FileCloser,
}

impl Blobs {
    pub fn new(dir: PathBuf, closer: FileCloser) -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 20);
        let descriptors = Arc::new(Semaphore::new(limit as usize / 16));
        Self { dir, descriptors, shared: None, closer }
    }

    pub fn sharing(self, shared: Option<SharedFiles>) -> Self {
        Self { shared, ..self }
    }

    /// Every blob in the directory, by id. All start as referenced, so a failed start removes none.
    pub fn existing(&self) -> io::Result<HashMap<u64, Arc<Blob>>> {
        let mut blobs = HashMap::default();
        for id in file::numbered(&self.dir, 16)? {
            let file = match File::open(self.path(id)) {
                // The file closer of this process's previous store may still be removing files.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                opened => opened?,
            };
            let mut blob = self.blob(id);
            blob.set_referenced(true);
            blob.size = file.metadata()?.len();
            blobs.insert(id, self.keep_open(blob, file));
        }
        Ok(blobs)
    }

    /// Writes a new blob, and returns once both its bytes and its name are durable.
    pub fn write(
        &self,
        chunks: impl Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<(Arc<Blob>, Meta)> {
        let id = rand::random();
        let mut file = File::create_new(self.path(id))?;
        let mut blob = self.blob(id);

        let mut hasher = Xxh3::new();
        let mut synced = 0;
        for chunk in chunks {
            let chunk = chunk?;
            hasher.update(&chunk);
            file.write_all(&chunk)?;
            blob.size += chunk.len() as u64;
            if blob.size - synced >= SYNC_INTERVAL_BYTES {
                file.sync_data()?;
                synced = blob.size;
            }
        }
        file.sync_all()?;
        file::sync_dir(&self.dir)?;

        let meta = Meta::written_now(blob.size, hasher.digest128());
        if let Some(shared) = &self.shared {
            match shared.share(&blob.path, meta.hash, &self.path(rand::random())) {
                Ok(Shared::Linked) => file = File::open(&blob.path)?,
                Ok(Shared::Offered(entry)) => blob.offer = Some(entry),
                Err(error) => {
                    tracing::warn!(%error, "cannot share a file, so it keeps its own space")
                }
            }
        }
        Ok((self.keep_open(blob, file), meta))
    }

    fn path(&self, id: u64) -> PathBuf {
        self.dir.join(format!("{id:016x}"))
    }

    fn blob(&self, id: u64) -> Blob {
        let (path, closer) = (self.path(id), self.closer.clone());
        Blob {
            id,
            size: 0,
            path,
            open: None,
            referenced: AtomicBool::new(false),
            offer: None,
            closer,
        }
    }

    fn keep_open(&self, mut blob: Blob, file: File) -> Arc<Blob> {
        blob.open = self.descriptors.clone().try_acquire_owned().ok().map(|permit| (file, permit));
        Arc::new(blob)
    }
}

impl Blob {
    /// Sets whether the log names this blob. If not, dropping the blob removes its file.
    pub fn set_referenced(&self, referenced: bool) {
        self.referenced.store(referenced, Relaxed);
    }

    pub fn read_if_cached(&self, offset: u64, length: u64) -> Option<Bytes> {
        file::read_if_cached(&self.open.as_ref()?.0, offset, length)
    }

    pub fn read(&self, offset: u64, length: u64) -> io::Result<Bytes> {
        match &self.open {
            Some((file, _)) => file::read(file, offset, length),
            None => file::read(&File::open(&self.path)?, offset, length),
        }
    }
}

impl Drop for Blob {
    fn drop(&mut self) {
        if !*self.referenced.get_mut() {
            self.closer.dispose(self.offer.take(), None);
            let file = self.open.take().map(|(file, _permit)| file);
            self.closer.dispose(Some(std::mem::take(&mut self.path)), file);
        }
    }
}
