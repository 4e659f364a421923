//! From lines of JSON to sorted spills.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use parking_lot::Mutex;
use serde_json::de::StrRead;
use serde_json::value::RawValue;
use tidemark_crdt::{Row, RowKey, RowValue, Text, line_content};

use super::batch::Batch;
use super::grammar::{self, Item, Sink};
use super::spill::Spill;
use super::warnings::Warnings;
use super::{Options, long_line};
use crate::backup::{self, receipt};
use crate::scratch::Scratch;
use crate::{Error, Progress, Result};

const MAX_CHUNK_SIZE: usize = 1 << 20;
/// A thread with less memory than this would only make more spills to merge.
const MIN_MEMORY_PER_THREAD: usize = 32 << 20;
/// A line is parsed in memory up to a length within these bounds, depending on the memory.
const MAX_LINE_BOUNDS: (usize, usize) = (64 << 10, 4 << 20);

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

/// Reads all of `input` into spills. Only a backup may have receipts, since they expire by its
/// uptime.
pub(super) fn sort(
    input: impl Read,
    receipts: Option<&receipt::Parser>,
    warnings: &Warnings,
    scratch: &Scratch,
    options: &Options,
    progress: &dyn Progress,
) -> Result<Vec<Spill>> {
    let threads = (options.memory / MIN_MEMORY_PER_THREAD).clamp(1, options.threads.max(1));
    let share = (options.memory / threads).min(1 << 30);
    let (sender, receiver) = sync_channel(threads);
    let (receiver, failure) = (Mutex::new(receiver), Failure::default());
    let spills = Mutex::new(Vec::new());
    let report = |result: Result<Vec<Spill>>| match result {
        Ok(made) => spills.lock().extend(made),
        Err(error) => failure.note(error),
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            // The rest of the share is for chunks in flight, and the spill being written.
            let batch = Batch::new(share / 4 * 3, scratch);
            scope.spawn(|| report(parse_chunks(batch, &receiver, receipts, warnings, &failure)));
        }
        let input = BufReader::new(Reported { input, progress });
        let is_backup = receipts.is_some();
        report(distribute_chunks(input, share, is_backup, sender, scratch, warnings, &failure));
    });
    failure.0.into_inner().map_or(Ok(spills.into_inner()), Err)
}

/// Reports the bytes that are read from `input` as progress.
struct Reported<'a, R> {
    input: R,
    progress: &'a dyn Progress,
}

impl<R: Read> Read for Reported<'_, R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.input.read(out).inspect(|&count| self.progress.advance(count as u64))
    }
}

/// Cuts the input into chunks, until it ends or something fails. It parses the long lines itself,
/// and returns their spills. `share` is the memory of one thread.
fn distribute_chunks(
    mut input: impl BufRead,
    share: usize,
    is_backup: bool,
    chunks: SyncSender<Chunk>,
    scratch: &Scratch,
    warnings: &Warnings,
    failure: &Failure,
) -> Result<Vec<Spill>> {
    let chunk_size = (share / 16).clamp(1, MAX_CHUNK_SIZE);
    let max_line = (share / 16).clamp(MAX_LINE_BOUNDS.0, MAX_LINE_BOUNDS.1);
    let (mut text, mut first_line, mut spills) = (Vec::new(), 1, Vec::new());
    while !failure.happened() {
        let kept = text.len();
        text.reserve(chunk_size);
        let read = input.by_ref().take(chunk_size as u64).read_to_end(&mut text);
        let read = read.map_err(Error::Input)?;
        let rest = match memchr::memrchr(b'\n', &text[kept..]) {
            Some(last) => text.split_off(kept + last + 1),
            None if read == 0 => Vec::new(),
            None if text.len() <= max_line => continue,
            None => {
                let mut line = text.as_slice().chain(&mut input);
                let row = long_line::spill_row(
                    &mut line,
                    first_line,
                    share / 4,
                    is_backup,
                    scratch,
                    warnings,
                );
                spills.extend(row?);
                (text, first_line) = (Vec::new(), first_line + 1);
                continue;
            }
        };
        let lines = memchr::memchr_iter(b'\n', &text).count() as u64;
        let chunk = Chunk { first_line, text: std::mem::replace(&mut text, rest) };
        if chunks.send(chunk).is_err() || read == 0 {
            break;
        }
        first_line += lines;
    }
    Ok(spills)
}

/// Parses every chunk that was distributed, even after a failure: an earlier line may be bad too.
fn parse_chunks(
    mut batch: Batch,
    chunks: &Mutex<Receiver<Chunk>>,
    receipts: Option<&receipt::Parser>,
    warnings: &Warnings,
    failure: &Failure,
) -> Result<Vec<Spill>> {
    let next = || chunks.lock().recv().ok();
    while let Some(chunk) = next() {
        add_lines(&mut batch, &chunk, receipts, warnings)
            .unwrap_or_else(|error| failure.note(error));
    }
    if failure.happened() { Ok(Vec::new()) } else { batch.finish() }
}

fn add_lines(
    batch: &mut Batch,
    chunk: &Chunk,
    receipts: Option<&receipt::Parser>,
    warnings: &Warnings,
) -> Result<()> {
    let ends = memchr::memchr_iter(b'\n', &chunk.text).chain([chunk.text.len()]);
    let mut start = 0;
    for (line, end) in (chunk.first_line..).zip(ends) {
        let text = line_content(&chunk.text[start..end]);
        start = end + 1;
        if let Some(receipts) = receipts.filter(|_| receipt::is_line(text)) {
            let (key, row) =
                receipts.parse_line(text).map_err(|why| Error::BadLine { line, why })?;
            batch.add(line, key.as_bytes(), |out| row.encode(out))?;
        } else if !text.is_empty() {
            let (key, value) =
                parse(text, receipts.is_some()).map_err(|why| Error::BadLine { line, why })?;
            warnings.check_deadline(line, &value);
            let row = Row::from(value);
            // A row without fields is not stored, but its key can still be a duplicate.
            batch.add(line, key.as_bytes(), |out| match row.exists() {
                true => row.encode(out),
                false => warnings.without_fields.add(line),
            })?;
        }
    }
    Ok(())
}

/// The row on one line of plain JSON Lines, or why that is refused.
pub fn parse_row(line: &[u8]) -> Result<RowValue, String> {
    if line.starts_with(backup::HEADER_START.as_bytes()) {
        return Err("this is a backup, which only `import` takes; export without --to".into());
    }
    let (key, fields) = parse(line, false)?;
    Ok(RowValue { table: key.table().into(), key: key.key().into(), ..fields })
}

fn parse(line: &[u8], is_backup: bool) -> Result<(RowKey, RowValue), String> {
    let line = str::from_utf8(line).map_err(|_| "it is not UTF-8")?;
    let mut fields = RowValue::default();
    let key = grammar::parse(StrRead::new(line), &mut fields, is_backup);
    let key = key.map_err(|error| tidemark_crdt::describe_bad_line(&error))?;
    fields.check_ranks().map_err(|why| why.to_string())?;
    Ok((key, fields))
}

impl Sink for RowValue {
    type Raw<'de> = &'de RawValue;

    fn add(&mut self, field: &Text, item: Item) -> Result<(), String> {
        let is_repeated = match item {
            Item::Register(value) => self.registers.insert(field.clone(), value).is_some(),
            Item::Rank(rank) => self.ranks.insert(field.clone(), rank).is_some(),
            Item::Counter(count) => self.counters.insert(field.clone(), count).is_some(),
            Item::Set => self.sets.insert(field.clone(), Vec::new()).is_some(),
            Item::Member(member) => {
                self.sets.get_mut(field).expect("the set has started").push(member);
                false
            }
        };
        if is_repeated { Err(grammar::repeated(field)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_backup_may_have_a_counter_beyond_the_limit() {
        let line =
            format!(r#"{{"table":"t","key":"k","counters":{{"n":{}}}}}"#, 10i128.pow(38) + 1);
        assert!(parse(line.as_bytes(), true).is_ok() && parse(line.as_bytes(), false).is_err());
    }
}
