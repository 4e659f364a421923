//! Sorting entries in memory, and writing them out as spills.

use super::spill::{Entry, Spill, SpillWriter};
use crate::Result;
use crate::scratch::Scratch;

/// Entries that wait to be sorted.
pub(super) struct Batch<'a> {
    capacity: usize,
    /// Each key, followed by its value.
    bytes: Vec<u8>,
    entries: Vec<EntryOffsets>,
    scratch: &'a Scratch,
    spills: Vec<Spill>,
}

/// Where an entry lies in [`Batch::bytes`].
struct EntryOffsets {
    line: u64,
    start: u32,
    key_end: u32,
    end: u32,
}

impl<'a> Batch<'a> {
    /// A batch that spills when it has `capacity` bytes, which must be far below 4 GiB.
    pub fn new(capacity: usize, scratch: &'a Scratch) -> Self {
        let bytes = Vec::with_capacity(capacity);
        Self { capacity, bytes, entries: Vec::new(), scratch, spills: Vec::new() }
    }

    /// Adds an entry whose value is what `write_value` appends.
    pub fn add(
        &mut self,
        line: u64,
        key: &[u8],
        write_value: impl FnOnce(&mut Vec<u8>),
    ) -> Result<()> {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(key);
        let key_end = self.bytes.len() as u32;
        write_value(&mut self.bytes);
        self.entries.push(EntryOffsets { line, start, key_end, end: self.bytes.len() as u32 });
        if self.bytes.len() + size_of_val(&self.entries[..]) >= self.capacity {
            self.spill()?;
        }
        Ok(())
    }

    /// All the entries, as spills.
    pub fn finish(mut self) -> Result<Vec<Spill>> {
        self.spill()?;
        Ok(self.spills)
    }

    fn spill(&mut self) -> Result<()> {
        if self.entries.is_empty() {
            return Ok(());
        }
        let (bytes, mut writer) = (&self.bytes, SpillWriter::new(self.scratch));
        let key = |offsets: &EntryOffsets| &bytes[offsets.start as usize..offsets.key_end as usize];
        self.entries.sort_unstable_by_key(|offsets| (key(offsets), offsets.line));
        for offsets in self.entries.drain(..) {
            let row = &bytes[offsets.key_end as usize..offsets.end as usize];
            writer.push(Entry { key: key(&offsets), line: offsets.line, row })?;
        }
        self.spills.push(writer.finish()?);
        self.bytes.clear();
        Ok(())
    }
}
