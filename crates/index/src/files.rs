//! The immutable files of all indexes, and the limit on their size.
//!
//! ```text
//! block  block  …  directory
//! ```
//!
//! The directory has each block's end, last entry and total weight. Each section is compressed and
//! has a checksum, so nothing is synced. Nothing is cached either: a query reads about two sections
//! of each run, which is little beside its rows.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Prefix, section};

use crate::entries::{Entries, EntryRange, successor};
use crate::page_cache::PageCache;

/// The only file that is overwritten. All others have random names.
pub(crate) const CHECKPOINT: ObjectKey = ObjectKey::IndexFile(Nonce(0));
/// A block is finished when its entries take this much memory.
const BLOCK_MEMORY: usize = 48 << 10;
/// A block of long entries has this many, since the directory repeats one entry of each block.
const MIN_BLOCK_ENTRIES: usize = 8;
/// A merge holds a directory of each run, so a file is finished when its own takes this much memory.
const MAX_DIRECTORY_MEMORY: usize = 1 << 20;

/// The result of anything that uses the disk. The error says why an index must be discarded.
pub(crate) type Result<T> = std::result::Result<T, String>;

/// Describes a file. The file is deleted once no `Arc` of this is left.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct File {
    pub id: Nonce,
    pub size: u64,
    directory_start: u64,
    /// How many entries the file has.
    pub entries: u64,
    /// The sum of their weights.
    pub weight: i64,
}

/// The block index of a file.
pub(crate) struct Directory {
    /// Where each block starts, and then where the last ends.
    offsets: Vec<u64>,
    /// The last entry of each block, with the total weight of that block.
    pub blocks: Entries,
}

impl Directory {
    /// The end of the blocks from `first` on that begin within `bytes` of it.
    pub fn end_within(&self, first: usize, bytes: u64) -> usize {
        self.offsets.partition_point(|&offset| offset < self.offsets[first] + bytes)
    }

    /// The first of the blocks before `end` that end within `bytes` of it.
    pub fn start_within(&self, end: usize, bytes: u64) -> usize {
        self.offsets
            .partition_point(|&offset| offset + bytes <= self.offsets[end])
            .saturating_sub(1)
    }
}

/// A block that has been read, and not yet decoded.
pub(crate) struct StoredBlock {
    file: Nonce,
    offset: u64,
    bytes: Bytes,
}

impl StoredBlock {
    pub fn decode(&self) -> Result<Entries> {
        let plain = section::open(&self.bytes, salt(self.file, self.offset));
        plain.and_then(|plain| Entries::decode(&plain)).ok_or_else(|| damaged(self.file))
    }
}

/// The folder of the indexes.
pub(crate) struct Files {
    pub disk: Bucket,
    pub page_cache: PageCache,
    /// A file is finished when it has this many bytes.
    file_size: usize,
    /// The bytes that all files together may have.
    room: AtomicU64,
    /// Every file that may be on the disk, with its size.
    known: Mutex<BTreeMap<Nonce, (u64, Weak<File>)>>,
}

impl Files {
    pub fn new(disk: Bucket, file_size: usize) -> Self {
        Self {
            disk,
            page_cache: PageCache::default(),
            file_size,
            room: u64::MAX.into(),
            known: Mutex::default(),
        }
    }

    pub fn set_room(&self, bytes: u64) {
        self.room.store(bytes, Ordering::Relaxed);
    }

    /// Whether so little room is left that replaced files should be deleted at once.
    pub fn is_crowded(&self) -> bool {
        self.used() > self.room.load(Ordering::Relaxed) / 2
    }

    fn used(&self) -> u64 {
        self.known.lock().values().map(|(size, _)| size).sum()
    }

    /// Finds the files of an earlier process. Those that are not [adopted](Self::adopt) are unused.
    pub async fn list(&self) {
        for listed in self.disk.list(Prefix::Indexes, usize::MAX).await.unwrap_or_default() {
            if let ObjectKey::IndexFile(id) = listed.key
                && listed.key != CHECKPOINT
            {
                self.known.lock().entry(id).or_insert((listed.size, Weak::new()));
            }
        }
    }

    /// Takes a listed file into use, unless it is missing or has another size.
    pub fn adopt(&self, file: &Arc<File>) -> Option<Arc<File>> {
        let mut known = self.known.lock();
        let (_, user) = known.get_mut(&file.id).filter(|(size, _)| *size == file.size)?;
        let file = user.upgrade().unwrap_or_else(|| file.clone());
        *user = Arc::downgrade(&file);
        Some(file)
    }

    /// Deletes the files that nothing uses. If that fails, the next call tries again.
    pub async fn delete_unused(&self) {
        let is_unused = |(id, (_, user)): (&Nonce, &(u64, Weak<File>))| {
            (user.strong_count() == 0).then_some(*id)
        };
        let unused: Vec<_> = self.known.lock().iter().filter_map(is_unused).collect();
        let keys: Vec<_> = unused.iter().copied().map(ObjectKey::IndexFile).collect();
        if self.disk.delete(&keys).await.is_ok() {
            self.known.lock().retain(|id, _| unused.binary_search(id).is_err());
        }
    }

    pub async fn directory(&self, file: &File) -> Result<Directory> {
        let stored = self.read(file, file.directory_start..file.size).await?;
        let decode = |plain: Vec<u8>| {
            let (offsets, blocks) = postcard::take_from_bytes::<Vec<u64>>(&plain).ok()?;
            let blocks = Entries::decode(blocks)?;
            let fits = offsets.len() == blocks.len() + 1 && offsets.is_sorted();
            fits.then_some(Directory { offsets, blocks })
        };
        let plain = section::open(&stored, salt(file.id, file.directory_start));
        plain.and_then(decode).ok_or_else(|| damaged(file.id))
    }

    /// Reads the blocks with these `numbers`, in one request.
    pub async fn blocks(
        &self,
        file: &File,
        directory: &Directory,
        numbers: Range<usize>,
    ) -> Result<Vec<StoredBlock>> {
        let offsets = &directory.offsets;
        let mut bytes = self.read(file, offsets[numbers.start]..offsets[numbers.end]).await?;
        let split_off = |number: usize| {
            let (offset, end) = (offsets[number], offsets[number + 1]);
            StoredBlock { file: file.id, offset, bytes: bytes.split_to((end - offset) as usize) }
        };
        Ok(numbers.map(split_off).collect())
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes> {
        if let Some(bytes) = self.page_cache.read(ObjectKey::IndexFile(file.id), &range) {
            return Ok(bytes);
        }
        let read = Box::pin(self.disk.get_range(ObjectKey::IndexFile(file.id), range)).await;
        read.map_err(|error| {
            tracing::debug!(%error, "cannot read a file of an index");
            format!("its file {} could not be read", file.id)
        })
    }

    async fn store(&self, file: &Arc<File>, bytes: Vec<u8>) -> Result<()> {
        let room = self.room.load(Ordering::Relaxed);
        if self.used() + file.size > room {
            self.delete_unused().await;
        }
        self.known.lock().insert(file.id, (file.size, Arc::downgrade(file)));
        if self.used() > room {
            return Err(format!(
                "the rows leave only {room} bytes of `--disk` for indexes; raise `--disk`"
            ));
        }
        let stored = self.disk.put(ObjectKey::IndexFile(file.id), bytes.into()).await;
        stored.map_err(|error| format!("a file could not be written to the disk ({error})"))
    }
}

/// Builds one file from entries in ascending order.
pub(crate) struct FileWriter<'a> {
    files: &'a Files,
    id: Nonce,
    out: Vec<u8>,
    first: Vec<u8>,
    entries: u64,
    block: Entries,
    directory: Directory,
}

impl<'a> FileWriter<'a> {
    pub fn new(files: &'a Files) -> Self {
        let (out, first, entries, block) = Default::default();
        let directory = Directory { offsets: vec![0], blocks: Entries::default() };
        Self { files, id: Nonce(files.disk.env().random()), out, first, entries, block, directory }
    }

    pub fn push(&mut self, entry: &[u8], weight: i32) {
        if self.entries == 0 {
            self.first = entry.to_vec();
        }
        self.entries += 1;
        self.block.push(entry, weight);
        if self.block.memory()
            >= BLOCK_MEMORY.max(MIN_BLOCK_ENTRIES * entry.len()).min(self.files.file_size / 2)
        {
            self.finish_block();
        }
    }

    /// The directory counts by its memory, since long entries may compress to almost nothing.
    pub fn is_full(&self) -> bool {
        let directory = self.directory.blocks.memory();
        self.out.len() + directory >= self.files.file_size || directory >= MAX_DIRECTORY_MEMORY
    }

    fn finish_block(&mut self) {
        let block = std::mem::take(&mut self.block);
        let Some(last) = block.last() else { return };
        self.append_section(&block.encode());
        self.directory.offsets.push(self.out.len() as u64);
        self.directory.blocks.push(last, block.total_weight(0..block.len()) as i32);
    }

    fn append_section(&mut self, plain: &[u8]) {
        section::append(plain, salt(self.id, self.out.len() as u64), &mut self.out);
    }

    /// Stores the file, unless it has no entry. Returns it with the range of its entries.
    pub async fn finish(mut self) -> Result<Option<(Arc<File>, EntryRange)>> {
        self.finish_block();
        let Directory { offsets, blocks } = &self.directory;
        let Some(end) = blocks.last().map(successor) else { return Ok(None) };
        let (directory_start, weight) =
            (self.out.len() as u64, blocks.total_weight(0..blocks.len()));
        let offsets = postcard::to_stdvec(offsets).expect("a vector takes any bytes");
        self.append_section(&[offsets, blocks.encode()].concat());
        let Self { files, id, out, first, entries, .. } = self;
        let file = Arc::new(File { id, size: out.len() as u64, directory_start, entries, weight });
        files.store(&file, out).await?;
        Ok(Some((file, first..end)))
    }
}

/// Makes a section's checksum cover its place too.
fn salt(file: Nonce, offset: u64) -> u32 {
    (file.0 ^ offset) as u32
}

fn damaged(file: Nonce) -> String {
    format!("its file {file} was damaged")
}
