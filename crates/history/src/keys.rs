//! Key lists: SSTs that have each key which some tides changed, with the last of them that did.
//!
//! A list takes a few bytes for each key, and a reader fetches only the range that it watches.

use std::sync::Arc;

use tidemark_bucket::format::{File, Tide};
use tidemark_bucket::sst::{
    InMemorySst, KeyRange, Layer, Merge, Readahead, Source, SstOptions, SstWriter,
};
use tidemark_bucket::{Env, FileName, Nonce, ObjectKey, Result};
use tidemark_crdt::{RowKey, TideNo};

/// A merge holds a decoded block of each list, and there is a list for each tide.
const ONE_TIDE: SstOptions = SstOptions { block_size: 4 << 10, ..crate::FILE_OPTIONS };
const READAHEAD: Readahead = Readahead { first: 4, max: 4, depth: 1 };

/// Adds the list of the rows that `tides` change to `writer`. Receipts are left out.
pub(crate) fn write(writer: &mut SstWriter, tides: &[Tide]) -> Result<()> {
    let mut blocks = Vec::new();
    for tide in tides {
        let Some(rows) = &tide.rows else { continue };
        let without_receipts = rows.index_in_memory().find(RowKey::FIRST_RECEIPT) + 1;
        blocks
            .extend(rows.decode(0..without_receipts)?.into_iter().map(|it| (tide.header.tide, it)));
    }
    let keys = blocks.iter().flat_map(|(tide, block)| block.keys().map(|key| (key, *tide)));
    let mut keys = Vec::from_iter(keys.filter(|(key, _)| !RowKey::is_receipt(key)));
    // This sort merges the tides, since it makes use of the runs that are in order already.
    keys.sort();
    for changes in keys.chunk_by(|a, b| a.0 == b.0) {
        let ((key, last), mut buffer) = (changes[changes.len() - 1], [0; 10]);
        writer.push_opaque(key, postcard::to_slice(&last, &mut buffer).expect("a varint fits"));
    }
    Ok(())
}

/// The list of one tide, in memory, unless it changes no row.
pub fn of_tide(tide: &Tide) -> Result<Option<InMemorySst>> {
    let name = FileName { epoch: 0, id: Nonce(tide.header.tide) };
    let mut writer = SstWriter::new(ObjectKey::File(name), ONE_TIDE);
    write(&mut writer, std::slice::from_ref(tide))?;
    File::encode(name, writer).map(|(file, bytes)| InMemorySst::new(file.sst(), bytes)).transpose()
}

/// The keys that changed after one tide, according to some lists. Each comes once, in order.
pub struct ChangedKeys {
    merge: Merge,
    after: TideNo,
}

impl ChangedKeys {
    /// Reads the `keys` of `lists`, which come oldest first. A pack begins with such a list.
    pub async fn open(
        env: &Env,
        lists: Vec<Arc<dyn Source>>,
        keys: &KeyRange,
        after: TideNo,
    ) -> Result<Self> {
        let keys = keys.intersect(&KeyRange::without_receipts());
        let layers = Vec::from_iter(lists.into_iter().map(Layer::of_sst));
        Ok(Self { merge: Merge::open(env, layers, &keys, READAHEAD).await?, after })
    }

    /// The next key for which `is_wanted` holds.
    pub async fn next(&mut self, is_wanted: impl Fn(&[u8]) -> bool) -> Result<Option<RowKey>> {
        while let Some(versions) = self.merge.next().await? {
            // To name a key that has not changed is harmless, and to miss one is not.
            let last = || postcard::from_bytes(versions.newest()).unwrap_or(TideNo::MAX);
            if is_wanted(versions.key()) && last() > self.after {
                return versions.row_key().map(Some);
            }
        }
        Ok(None)
    }
}
