//! A log-structured storage engine: a write-ahead log with group commit, an in-memory index, and
//! separate files for large values.
//!
//! ```text
//! lock               held by the store that is using the directory
//! log/0000000017     every change, in order, with the bytes of small objects
//! blobs/9f3c...      the bytes of one large object
//! ```
//!
//! The [`log`] is authoritative. The [`index`] in memory holds the current state, and [`recover`]
//! rebuilds it from the log on every start. One thread [`commit`]s all changes: it checks their
//! conditions, appends a batch, syncs it, and only then updates the index and answers. Hence
//! conditional writes are atomic, and nobody can read what a power cut could still undo.
//!
//! A large object is first written and synced as a [`blob`] on some other thread, so the committer
//! only ever handles its name. Deleting it frees its space at once. The space of small objects
//! comes back when the [`clean`]er removes the oldest file of the log.

mod blob;
mod clean;
mod commit;
mod file;
mod format;
mod index;
mod log;
mod recent;
mod recover;
mod rollback;
mod sharing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_128;

use self::blob::Blobs;
use self::clean::Cleaner;
use self::commit::{Change, Committer, Content, Queue};
pub use self::commit::{Condition, WriteError};
pub use self::format::Meta;
use self::index::Index;
pub use self::index::{Entry, Listing, Object, Usage};
use self::recent::RecentObjectCache;
use self::sharing::SharedFiles;
use crate::background::Background;

/// The most bytes in one read or write. An object no larger than this is kept in the log.
pub const CHUNK_SIZE: u64 = 1 << 20;

/// A durable, ordered map from keys to bytes.
pub struct Disk {
    index: Arc<RwLock<Index>>,
    blobs: Arc<Blobs>,
    recent: RecentObjectCache,
    backup: Mutex<Option<BTreeMap<String, Object>>>,
    queue: Queue,
    // Fields are dropped in order: first the threads end, and then the directory is unlocked.
    _cleaner: Background,
    _committer: Background,
    _lock: tidemark_folder::FolderLock,
}

impl Disk {
    #[cfg(test)]
    pub fn open(dir: &Path) -> io::Result<Self> {
        Self::open_sharing(dir, None)
    }

    /// Opens `dir`. With a `shared` directory, equal blobs are one file, as [`sharing`] explains.
    pub fn open_sharing(dir: &Path, shared: Option<&Path>) -> io::Result<Self> {
        let recover::Recovered { lock, log, blobs, index } = recover::open(dir)?;
        let index = Arc::new(RwLock::new(index));
        let files = log.files();
        let (queue, committer) = Committer::start(log, index.clone())?;
        let cleaner = Cleaner::start(files, index.clone(), queue.clone())?;
        Ok(Self {
            index,
            blobs: Arc::new(blobs.sharing(shared.map(SharedFiles::open).transpose()?)),
            recent: RecentObjectCache::default(),
            backup: Mutex::default(),
            queue,
            _cleaner: cleaner,
            _committer: committer,
            _lock: lock,
        })
    }

    pub fn get(&self, key: &str) -> Option<Object> {
        self.index.read().get(key).cloned()
    }

    pub fn list(&self, listing: &Listing) -> Vec<Entry> {
        self.index.read().list(listing)
    }

    pub fn usage(&self) -> Usage {
        self.index.read().usage()
    }

    /// Reads part of an object, from memory if it was written recently.
    pub async fn read(&self, object: &Object, range: Range<u64>) -> io::Result<Bytes> {
        match self.recent.get(&object.meta) {
            Some(whole) => Ok(whole.slice(range.start as usize..range.end as usize)),
            None => object.read(range).await,
        }
    }

    /// Stores `bytes` under `key` if `condition` holds, and returns once that is durable.
    pub async fn put(
        &self,
        key: String,
        bytes: Bytes,
        condition: Condition,
    ) -> Result<Meta, WriteError> {
        if bytes.len() as u64 > CHUNK_SIZE {
            let chunks = chunks(bytes.len() as u64)
                .map(move |chunk| Ok(bytes.slice(chunk.start as usize..chunk.end as usize)));
            return self.put_blob(key, chunks, condition).await;
        }
        let meta = Meta::written_now(bytes.len() as u64, xxh3_128(&bytes));
        self.recent.insert(&meta, &bytes);
        let content = Content::Inline(bytes);
        self.queue.commit(Change::Put { key, meta, content, condition }).await?;
        Ok(meta)
    }

    /// Like [`Self::put`], for the bytes of `parts` one after another.
    pub async fn put_concatenated(
        &self,
        key: String,
        parts: Vec<Object>,
        condition: Condition,
    ) -> Result<Meta, WriteError> {
        let chunks = parts
            .into_iter()
            .flat_map(|part| chunks(part.meta.size).map(move |chunk| part.read_blocking(chunk)));
        self.put_blob(key, chunks, condition).await
    }

    /// Removes `keys`, all or none, and returns once that is durable.
    pub async fn delete(&self, keys: Vec<String>) -> Result<(), WriteError> {
        self.queue.commit(Change::Delete { keys }).await
    }

    async fn put_blob(
        &self,
        key: String,
        chunks: impl Iterator<Item = io::Result<Bytes>> + Send + 'static,
        condition: Condition,
    ) -> Result<Meta, WriteError> {
        let blobs = self.blobs.clone();
        let (blob, meta) = file::run_blocking(move || blobs.write(chunks)).await?;
        let content = Content::Blob(blob);
        self.queue.commit(Change::Put { key, meta, content, condition }).await?;
        Ok(meta)
    }
}

fn chunks(size: u64) -> impl Iterator<Item = Range<u64>> {
    (0..size).step_by(CHUNK_SIZE as usize).map(move |start| start..size.min(start + CHUNK_SIZE))
}
