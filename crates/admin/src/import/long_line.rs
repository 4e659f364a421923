//! Importing a row whose line is too long to hold in memory.
//!
//! The line may give its fields in any order, and its key last. So its elements are sorted on disk
//! as they are parsed, and then merged into the parts in which an SST stores a large row.

use std::cell::Cell;
use std::io::{self, BufRead, BufReader, Read};

use serde_json::de::IoRead;
use serde_json::value::RawValue;
use tidemark_bucket::sst::{KeyRange, Part, Splitter, SstOptions};
use tidemark_crdt::{FieldKind, Row, RowKey, RowValue, Text};

use super::batch::Batch;
use super::grammar::{self, Item, Sink};
use super::merge::merge_entries;
use super::spill::{Entry, Spill, SpillWriter};
use super::warnings::Warnings;
use crate::scratch::Scratch;
use crate::{Error, Result};

/// The most input between two elements. It stops a string with no end from taking all memory.
const MAX_ELEMENT_TEXT: usize = 16 << 20;
/// The first byte of a spilled part. An encoded row starts with 0 or 1.
const PART_TAG: u8 = 0xff;

/// Reads line number `line` from `input`, with its line break. Returns a spill of its row's parts,
/// unless the line is blank. `memory` is for sorting.
pub(super) fn spill_row(
    input: &mut impl BufRead,
    line: u64,
    memory: usize,
    is_backup: bool,
    scratch: &Scratch,
    warnings: &Warnings,
) -> Result<Option<Spill>> {
    let allowance = Cell::new(MAX_ELEMENT_TEXT);
    let mut text = BufReader::new(Line { input, ended: false, allowance: &allowance });
    if skip_white_space(&mut text).map_err(Error::Input)? {
        return Ok(None);
    }
    let batch = Batch::new(memory, scratch);
    let mut sorter = Sorter { batch, allowance: &allowance, failure: None };
    let parsed = grammar::parse(IoRead::new(text), &mut sorter, is_backup);
    let key = parsed.map_err(|error| match sorter.failure.take() {
        Some(failure) => failure,
        None if error.is_io() && allowance.get() > 0 => Error::Input(error.into()),
        None => Error::BadLine { line, why: tidemark_crdt::describe_bad_line(&error) },
    })?;
    let elements = sorter.batch.finish()?;
    let parts = spill_parts(&key, line, &elements, scratch, warnings)?;
    elements.iter().for_each(|spill| spill.release(scratch));
    Ok(Some(parts))
}

/// The part in the value of a spilled entry, unless that is a whole row.
pub(super) fn decode_part(value: &[u8]) -> Option<Part> {
    let encoded = value.strip_prefix(&[PART_TAG])?;
    Some(postcard::from_bytes(encoded).expect("it was a part when it was spilled"))
}

/// Says whether `text` has ended.
fn skip_white_space(text: &mut impl BufRead) -> io::Result<bool> {
    loop {
        let buffer = text.fill_buf()?;
        match (buffer.len(), buffer.trim_ascii_start().len()) {
            (0, _) => return Ok(true),
            (all, 0) => text.consume(all),
            _ => return Ok(false),
        }
    }
}

/// The input up to the next line break.
struct Line<'a, R> {
    input: &'a mut R,
    ended: bool,
    /// The bytes that may still be read before the next element.
    allowance: &'a Cell<usize>,
}

impl<R: BufRead> Read for Line<'_, R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.ended {
            return Ok(0);
        }
        let available = self.input.fill_buf()?;
        let available = &available[..available.len().min(out.len())];
        let line_break = memchr::memchr(b'\n', available);
        let count = line_break.unwrap_or(available.len());
        out[..count].copy_from_slice(&available[..count]);
        self.ended = line_break.is_some();
        self.input.consume(count + usize::from(self.ended));
        self.allowance.set(self.allowance.get().saturating_sub(count));
        if self.allowance.get() == 0 {
            return Err(io::Error::other("it has a name or a value that is far too long"));
        }
        Ok(count)
    }
}

/// Sorts the items of a row.
///
/// An item's key is its kind, its field's name and, for a member, a zero and the member. That of a
/// rank ends with the zero, so it follows its register.
struct Sorter<'a> {
    batch: Batch<'a>,
    allowance: &'a Cell<usize>,
    /// Why parsing was stopped, if the input is not the cause.
    failure: Option<Error>,
}

impl Sink for Sorter<'_> {
    type Raw<'de> = Box<RawValue>;

    fn add(&mut self, field: &Text, item: Item) -> Result<(), String> {
        let mut key = [&[item.kind() as u8], field.as_bytes()].concat();
        if let Item::Member(member) = &item {
            key.push(0);
            key.extend(member.bytes());
        } else if let Item::Rank(_) = item {
            key.push(0);
        }
        self.allowance.set(MAX_ELEMENT_TEXT);
        let write = |out: &mut Vec<u8>| match &item {
            Item::Register(value) => drop(postcard::to_io(value, out)),
            Item::Rank(rank) => drop(postcard::to_io(rank, out)),
            Item::Counter(count) => drop(postcard::to_io(count, out)),
            Item::Set | Item::Member(_) => {}
        };
        self.batch.add(0, &key, write).map_err(|failure| {
            self.failure = Some(failure);
            "the elements cannot be sorted".into()
        })
    }
}

/// Merges the sorted `elements` of the row `key` into a spill of its parts.
fn spill_parts(
    key: &RowKey,
    line: u64,
    elements: &[Spill],
    scratch: &Scratch,
    warnings: &Warnings,
) -> Result<Spill> {
    const VALID: &str = "it was an element when it was spilled";
    let part_size = SstOptions::BOTTOM.part_size;
    let (mut splitter, mut writer) = (Splitter::new(None, part_size), SpillWriter::new(scratch));
    let mut write = |part: Part| {
        let encoded = postcard::to_extend(&part, vec![PART_TAG]).expect("a vector takes any bytes");
        writer.push(Entry { key: key.as_bytes(), line, row: &encoded })
    };
    let mut exists = false;
    let mut split = |chunk: RowValue| {
        chunk.check_ranks().map_err(|why| Error::BadLine { line, why: why.to_string() })?;
        warnings.check_deadline(line, &chunk);
        let row = Row::from(chunk);
        exists |= row.exists();
        row.into_elements().filter_map(|element| splitter.push(element)).try_for_each(&mut write)
    };
    let (mut chunk, mut size, mut last_key) = (RowValue::empty(key), 0, vec![]);
    merge_entries(elements, &KeyRange::ALL, scratch, |entry| {
        let (kind, name) = (entry.key[0], str::from_utf8(&entry.key[1..]).expect(VALID));
        let rank_of = name.strip_suffix('\0').filter(|_| kind == FieldKind::Register as u8);
        let (name, member) = rank_of.map_or((name, name.split_once('\0')), |name| (name, None));
        if entry.key == last_key {
            return member
                .map(drop)
                .ok_or_else(|| Error::BadLine { line, why: grammar::repeated(name) });
        }
        if size >= part_size && rank_of.is_none() {
            split(std::mem::replace(&mut chunk, RowValue::empty(key)))?;
            size = 0;
        }
        size += entry.key.len() + entry.row.len();
        entry.key.clone_into(&mut last_key);
        if rank_of.is_some() {
            chunk.ranks.insert(name.into(), postcard::from_bytes(entry.row).expect(VALID));
        } else if kind == FieldKind::Register as u8 {
            chunk.registers.insert(name.into(), postcard::from_bytes(entry.row).expect(VALID));
        } else if kind == FieldKind::Counter as u8 {
            chunk.counters.insert(name.into(), postcard::from_bytes(entry.row).expect(VALID));
        } else if let Some((set, member)) = member {
            chunk.sets.entry(set.into()).or_default().push(member.into());
        }
        Ok(())
    })?;
    split(chunk)?;
    if !exists {
        warnings.without_fields.add(line);
    }
    write(splitter.finish())?;
    writer.finish()
}
