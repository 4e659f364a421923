//! From lines of JSON to sorted spills.

use std::io::Read;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use parking_lot::Mutex;
use tidemark_crdt::{Row, RowKey, RowValue};

use super::Options;
use super::spill::{Entry, Spill, SpillWriter};
use crate::scratch::Scratch;
use crate::{Error, Progress, Result};

const LARGEST_CHUNK: usize = 1 << 20;
/// A thread with less memory than this would only make more spills to merge.
const LEAST_SHARE: usize = 32 << 20;
/// Stops input without line breaks from taking all memory.
const LONGEST_LINE: usize = 256 << 20;

/// Whole lines.
struct Chunk {
    first_line: u64,
    text: Vec<u8>,
}

/// What went wrong. Of several bad lines, the first.
#[derive(Default)]
struct Failure(Mutex<Option<Error>>);

impl Failure {
    fn note(&self, error: Error) {
        let line = |error: &Error| if let Error::BadLine { line, .. } = error { *line } else { 0 };
        let mut first = self.0.lock();
        if first.as_ref().is_none_or(|first| line(&error) < line(first)) {
            *first = Some(error);
        }
    }

    fn happened(&self) -> bool {
        self.0.lock().is_some()
    }
}

/// Reads all of `input` into spills.
pub(super) fn sort(
    input: impl Read,
    scratch: &Scratch,
    options: &Options,
    progress: &dyn Progress,
) -> Result<Vec<Spill>> {
    let threads = (options.memory / LEAST_SHARE).clamp(1, options.threads.max(1));
    let share = (options.memory / threads).min(1 << 30);
    let (sender, receiver) = sync_channel(threads);
    let (receiver, failure, spills) = (Mutex::new(receiver), Failure::default(), Mutex::default());
    std::thread::scope(|scope| {
        for _ in 0..threads {
            // The rest of the share is for chunks in flight, and the spill being written.
            let batch = Batch::new(share / 4 * 3, scratch, &spills);
            scope.spawn(|| work(batch, &receiver, &failure));
        }
        let chunk_size = (share / 16).clamp(1, LARGEST_CHUNK);
        deal(input, chunk_size, sender, &failure, progress).unwrap_or_else(|e| failure.note(e));
    });
    failure.0.into_inner().map_or(Ok(spills.into_inner()), Err)
}

/// Cuts the input into chunks, until it ends or something fails.
fn deal(
    mut input: impl Read,
    chunk_size: usize,
    chunks: SyncSender<Chunk>,
    failure: &Failure,
    progress: &dyn Progress,
) -> Result<()> {
    let (mut text, mut first_line) = (Vec::new(), 1);
    while !failure.happened() {
        let kept = text.len();
        text.reserve(chunk_size);
        let read = input.by_ref().take(chunk_size as u64).read_to_end(&mut text);
        let read = read.map_err(Error::Input)?;
        progress.advance(read as u64);
        let rest = match memchr::memrchr(b'\n', &text[kept..]) {
            Some(last) => text.split_off(kept + last + 1),
            None if read == 0 => Vec::new(),
            None if text.len() <= LONGEST_LINE => continue,
            None => return Err(Error::BadLine { line: first_line, why: "it has no end".into() }),
        };
        let lines = memchr::memchr_iter(b'\n', &text).count() as u64;
        let chunk = Chunk { first_line, text: std::mem::replace(&mut text, rest) };
        if chunks.send(chunk).is_err() || read == 0 {
            break;
        }
        first_line += lines;
    }
    Ok(())
}

/// Parses every chunk that was dealt, even after a failure: an earlier line may be bad too.
fn work(mut batch: Batch, chunks: &Mutex<Receiver<Chunk>>, failure: &Failure) {
    let next = || chunks.lock().recv().ok();
    while let Some(chunk) = next() {
        batch.add_lines(&chunk).unwrap_or_else(|error| failure.note(error));
    }
    if !failure.happened() {
        batch.spill().unwrap_or_else(|error| failure.note(error));
    }
}

fn parse(line: &[u8]) -> Result<(RowKey, Row), String> {
    let line = str::from_utf8(line).map_err(|_| "it is not UTF-8")?;
    // Serde would also take an array of the fields in order.
    if !line.trim_ascii_start().starts_with('{') {
        return Err("a row must be a JSON object".into());
    }
    let value: RowValue = serde_json::from_str(line).map_err(|error| {
        // The parser sees each line alone, and would call them all line 1.
        error.to_string().replace(" at line 1 column ", " at column ")
    })?;
    Ok((value.check().map_err(|why| why.to_string())?, value.into()))
}

/// Encoded rows that wait to be sorted.
struct Batch<'a> {
    capacity: usize,
    /// Each key, followed by its row.
    bytes: Vec<u8>,
    rows: Vec<Place>,
    scratch: &'a Scratch,
    spills: &'a Mutex<Vec<Spill>>,
}

/// Where a row lies in [`Batch::bytes`].
struct Place {
    line: u64,
    start: u32,
    key_end: u32,
    end: u32,
}

impl<'a> Batch<'a> {
    fn new(capacity: usize, scratch: &'a Scratch, spills: &'a Mutex<Vec<Spill>>) -> Self {
        Self { capacity, bytes: Vec::with_capacity(capacity), rows: Vec::new(), scratch, spills }
    }

    fn add_lines(&mut self, chunk: &Chunk) -> Result<()> {
        let ends = memchr::memchr_iter(b'\n', &chunk.text).chain([chunk.text.len()]);
        let mut start = 0;
        for (line, end) in (chunk.first_line..).zip(ends) {
            let text = chunk.text[start..end].trim_ascii_end();
            start = end + 1;
            if !text.is_empty() {
                let (key, row) = parse(text).map_err(|why| Error::BadLine { line, why })?;
                self.add(line, &key, &row)?;
            }
        }
        Ok(())
    }

    fn add(&mut self, line: u64, key: &RowKey, row: &Row) -> Result<()> {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(key.as_bytes());
        let key_end = self.bytes.len() as u32;
        // A row without fields is not stored, but its key can still be a duplicate.
        if row.exists() {
            row.encode(&mut self.bytes);
        }
        self.rows.push(Place { line, start, key_end, end: self.bytes.len() as u32 });
        if self.bytes.len() + size_of_val(&self.rows[..]) >= self.capacity {
            self.spill()?;
        }
        Ok(())
    }

    fn spill(&mut self) -> Result<()> {
        if self.rows.is_empty() {
            return Ok(());
        }
        let (bytes, mut writer) = (&self.bytes, SpillWriter::new(self.scratch));
        let key = |place: &Place| &bytes[place.start as usize..place.key_end as usize];
        self.rows.sort_unstable_by_key(|place| (key(place), place.line));
        for place in self.rows.drain(..) {
            let row = &bytes[place.key_end as usize..place.end as usize];
            writer.push(Entry { key: key(&place), line: place.line, row })?;
        }
        let spill = writer.finish()?;
        self.spills.lock().push(spill);
        self.bytes.clear();
        Ok(())
    }
}
