//! Key lists: SSTs that have each key which some tides changed, with the last of them that did.
//!
//! A list takes a few bytes for each key, and a reader fetches only the range that it watches. Lists
//! stay compressed in memory, and are decoded a block at a time.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_bucket::format::{File, Pack, Tide};
use tidemark_bucket::sst::{
    Block, InMemorySst, Index, KeyRange, Layer, Merge, Readahead, RemoteSst, Source, Sst,
    SstOptions, SstStore, SstWriter, StoredPart,
};
use tidemark_bucket::{Env, Error, FileName, Nonce, ObjectKey, Result};
use tidemark_crdt::{RowKey, TideNo};
use tidemark_places::Places;

/// A merge holds a decoded block of each list, and there may be a list for each tide.
const IN_MEMORY: SstOptions = SstOptions { block_size: 4 << 10, ..crate::FILE_OPTIONS };
const IN_MEMORY_NAME: FileName = FileName { epoch: 0, id: Nonce(0) };
const ONE_BY_ONE: Readahead = Readahead { first: 1, max: 1, depth: 1 };

/// A list, or the part of one that has some range of keys, in memory.
#[derive(Clone)]
pub struct KeyList {
    source: Arc<dyn Source>,
    size: usize,
}

/// Some blocks of a pack's list, which are still in the bucket.
pub struct StoredList {
    sst: Sst,
    index: Arc<Index>,
    blocks: Range<usize>,
}

/// The keys of a merge of lists, in order.
#[derive(Default)]
pub struct ChangedKeys {
    sst: Option<InMemorySst>,
    next_block: usize,
}

/// Adds the list of the rows that `tides` change to `writer`. Receipts are left out.
pub(crate) fn write(writer: &mut SstWriter, tides: &[Tide]) -> Result<()> {
    let mut blocks = Vec::new();
    for tide in tides {
        let Some(rows) = &tide.rows else { continue };
        let of_rows = rows.index_in_memory().blocks_of(&KeyRange::without_receipts());
        blocks.extend(rows.decode(of_rows)?.into_iter().map(|block| (tide.header.tide, block)));
    }
    let keys = blocks.iter().flat_map(|(tide, block)| block.keys().map(|key| (key, *tide)));
    let mut keys = Vec::from_iter(keys.filter(|(key, _)| !RowKey::is_hidden(key)));
    // This sort merges the tides, since it makes use of the runs that are in order already.
    keys.sort();
    for changes in keys.chunk_by(|a, b| a.0 == b.0) {
        let ((key, last), mut buffer) = (changes[changes.len() - 1], [0; 10]);
        writer.push_opaque(key, postcard::to_slice(&last, &mut buffer).expect("a varint fits"));
    }
    Ok(())
}

fn writer() -> SstWriter {
    SstWriter::new(ObjectKey::File(IN_MEMORY_NAME), IN_MEMORY)
}

fn finish(writer: SstWriter) -> Result<Option<InMemorySst>> {
    let encoded = File::encode(IN_MEMORY_NAME, writer);
    encoded.map(|(file, bytes)| InMemorySst::new(file.sst(), bytes)).transpose()
}

impl KeyList {
    /// The list of one tide, unless that changes no row.
    pub fn of_tide(tide: &Tide) -> Result<Option<Self>> {
        let mut writer = writer();
        write(&mut writer, std::slice::from_ref(tide))?;
        Self::finish(writer)
    }

    fn finish(writer: SstWriter) -> Result<Option<Self>> {
        Ok(finish(writer)?.map(|sst| Self { size: sst.object().len(), source: Arc::new(sst) }))
    }

    /// The list of those `keys` for which `is_wanted` holds, if there are any. To drop a key here costs
    /// a fraction of what it would in a merge.
    pub async fn filter(
        self,
        keys: &KeyRange,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Self>> {
        let (index, mut writer) = (self.source.index().await?, writer());
        let keys = keys.intersect(&KeyRange::without_receipts());
        for at in index.blocks_of(&keys) {
            let block = self.source.blocks(&index, at..at + 1).await?.remove(0);
            for entry in (0..block.count())
                .filter(|&entry| keys.contains(block.key(entry)) && is_wanted(block.key(entry)))
            {
                writer.push_opaque(block.key(entry), &block.value(entry));
            }
            tokio::task::consume_budget().await;
        }
        Self::finish(writer)
    }

    /// The list's memory, in bytes.
    pub fn size(&self) -> usize {
        self.size
    }
}

impl StoredList {
    /// Finds the part of the list in `pack` that has `keys`.
    pub async fn find(places: &Places, pack: &Pack, keys: &KeyRange) -> Result<Self> {
        let sst = pack.file.sst();
        let index = RemoteSst { bucket: places.clone(), sst: sst.clone() }.index().await?;
        let blocks = index.blocks_of(&keys.intersect(&KeyRange::without_receipts()));
        Ok(Self { sst, index, blocks })
    }

    /// The bytes that [`Self::fetch`] reads, and its result keeps.
    pub fn size(&self) -> usize {
        self.size_before(self.blocks.end)
    }

    fn size_before(&self, block: usize) -> usize {
        let range = self.sst.blocks_range(&self.index, self.blocks.start..block);
        (range.end - range.start) as usize
    }

    /// Keeps about `size` bytes. If there were more, returns the key before which the part now ends.
    pub fn truncate(&mut self, size: usize) -> Option<Vec<u8>> {
        let last = self.blocks.clone().skip(1).find(|&block| self.size_before(block) >= size)?;
        // A reader of a range also opens the block in which that range ends.
        self.blocks.end = last + 1;
        Some(self.index.separator(last))
    }

    /// Downloads the part.
    pub async fn fetch(self, places: &Places) -> Result<KeyList> {
        let Self { sst, index, blocks } = self;
        let range = sst.blocks_range(&index, blocks.clone());
        let start = range.start;
        // Damage must show now, when another copy can still be asked.
        let check = |bytes| {
            let part = Fetched { sst: sst.clone(), index: index.clone(), start, bytes };
            blocks.clone().try_for_each(|at| part.decode(at..at + 1).map(drop)).map(|()| part)
        };
        let part = places.fetch_range(&sst, range, check).await?;
        Ok(KeyList { size: part.bytes.len(), source: Arc::new(part) })
    }
}

impl ChangedKeys {
    /// Those `keys` that changed after the tide `after`, according to `lists`, which must come oldest
    /// first.
    ///
    /// It stops once `has_room` refuses the bytes so far, and then also returns the next key.
    pub async fn merge(
        env: &Env,
        lists: Vec<KeyList>,
        keys: &KeyRange,
        after: TideNo,
        mut has_room: impl FnMut(usize) -> bool,
    ) -> Result<(Self, Option<Vec<u8>>)> {
        let keys = keys.intersect(&KeyRange::without_receipts());
        let layers = Vec::from_iter(lists.into_iter().map(|list| Layer::of_sst(list.source)));
        let (mut merge, mut writer) =
            (Merge::open(env, layers, &keys, ONE_BY_ONE).await?, writer());
        let (mut size, mut next) = (0, None);
        while let Some(versions) = merge.next().await? {
            if writer.size() > std::mem::replace(&mut size, writer.size()) && !has_room(size) {
                next = Some(versions.key().to_vec());
                break;
            }
            // To name a key that has not changed is harmless, and to miss one is not.
            let last = || postcard::from_bytes(versions.newest()).unwrap_or(TideNo::MAX);
            if last() > after {
                writer.push_opaque(versions.key(), &[]);
            }
        }
        Ok((Self { sst: finish(writer)?, next_block: 0 }, next))
    }

    /// Takes the next few hundred keys out.
    pub fn take_some(&mut self) -> Result<Vec<RowKey>> {
        let Some(sst) = self.sst.as_ref().filter(|_| !self.is_empty()) else { return Ok(vec![]) };
        self.next_block += 1;
        let block = sst.decode(self.next_block - 1..self.next_block)?.remove(0);
        let keys = block.keys().map(RowKey::from_bytes).collect::<Result<_, _>>();
        keys.map_err(|why| Error::corrupt(sst.sst().key, why))
    }

    /// Whether every key has been taken.
    pub fn is_empty(&self) -> bool {
        self.sst.as_ref().is_none_or(|sst| self.next_block == sst.index_in_memory().blocks())
    }

    /// The memory of all the keys, in bytes.
    pub fn size(&self) -> usize {
        self.sst.as_ref().map_or(0, |sst| sst.object().len())
    }
}

/// Some consecutive blocks of an SST, which begin at the offset `start`.
struct Fetched {
    sst: Sst,
    index: Arc<Index>,
    start: u64,
    bytes: Bytes,
}

impl Fetched {
    fn decode(&self, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        let range = self.sst.blocks_range(&self.index, blocks.clone());
        let range = (range.start - self.start) as usize..(range.end - self.start) as usize;
        self.sst.decode_blocks(&self.index, blocks, &self.bytes[range])
    }
}

#[async_trait]
impl Source for Fetched {
    fn sst(&self) -> &Sst {
        &self.sst
    }

    async fn index(&self) -> Result<Arc<Index>> {
        Ok(self.index.clone())
    }

    async fn blocks(&self, _: &Index, blocks: Range<usize>) -> Result<Vec<Arc<Block>>> {
        self.decode(blocks)
    }

    async fn parts(&self, _: Range<u64>, _: u64) -> Result<Vec<StoredPart>> {
        Err(Error::corrupt(self.sst.key, "a list of keys has no parts"))
    }
}
