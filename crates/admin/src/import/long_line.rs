//! Importing a row whose line is too long to hold in memory.
//!
//! The line may give its fields in any order, and its key last. So its elements are sorted on disk
//! as they are parsed, and then merged into the parts in which an SST stores a large row.

use std::cell::Cell;
use std::fmt;
use std::io::{self, BufRead, BufReader, Read};

use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use tidemark_bucket::sst::{KeyRange, Part, Splitter, SstOptions};
use tidemark_crdt::{DEADLINE_FIELD, ElementKey, FieldKind, Json, Row, RowKey, RowValue, Text};

use super::batch::Batch;
use super::merge::merge_entries;
use super::parse::DeadlineTally;
use super::spill::{Entry, Spill, SpillWriter};
use crate::scratch::Scratch;
use crate::{Error, Result};

/// The most input between two elements. It stops a string with no end from taking all memory.
const MAX_ELEMENT_TEXT: usize = 16 << 20;
/// The first byte of a spilled part. An encoded row starts with 0 or 1.
const PART_TAG: u8 = 0xff;
const KEYS: &[&str] = &["table", "key", "registers", "counters", "sets"];

/// Reads line number `line` from `input`, with its line break. Returns a spill of its row's parts,
/// unless the line is blank. `memory` is for sorting.
pub(super) fn spill_row(
    input: &mut impl BufRead,
    line: u64,
    memory: usize,
    is_backup: bool,
    scratch: &Scratch,
    deadlines: &DeadlineTally,
) -> Result<Option<Spill>> {
    let allowance = Cell::new(MAX_ELEMENT_TEXT);
    let mut text = BufReader::new(Line { input, ended: false, allowance: &allowance });
    if skip_white_space(&mut text).map_err(Error::Input)? {
        return Ok(None);
    }
    let batch = Batch::new(memory, scratch);
    let mut sorter = Sorter { batch, count: 0, is_backup, allowance: &allowance, failure: None };
    let mut parser = serde_json::Deserializer::from_reader(text);
    let parsed = parser.deserialize_map(&mut sorter).and_then(|key| parser.end().map(|()| key));
    let key = parsed.map_err(|error| match sorter.failure.take() {
        Some(failure) => failure,
        None if error.is_io() && allowance.get() > 0 => Error::Input(error.into()),
        None => Error::BadLine { line, why: super::parse::describe(&error) },
    })?;
    let elements = sorter.batch.finish()?;
    let parts = spill_parts(&key, line, &elements, scratch, deadlines)?;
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

/// Parses a row, and sorts its elements.
///
/// An element's key is its kind, its field's name and, for a member, a zero and the member. The
/// start of a set has an entry too. Entries are numbered in the order of the input, so that a field
/// that comes twice keeps its last value, as it does in a short line.
struct Sorter<'a> {
    batch: Batch<'a>,
    count: u64,
    is_backup: bool,
    allowance: &'a Cell<usize>,
    /// Why parsing was stopped, if the input is not the cause.
    failure: Option<Error>,
}

impl Sorter<'_> {
    fn add<E: de::Error>(
        &mut self,
        kind: FieldKind,
        field: &str,
        member: Option<&str>,
        value: &impl serde::Serialize,
    ) -> Result<(), E> {
        ElementKey::new(kind, field, member.unwrap_or_default()).map_err(E::custom)?;
        let mut key = [&[kind as u8], field.as_bytes()].concat();
        key.extend(member.into_iter().flat_map(|member| [0].into_iter().chain(member.bytes())));
        self.count += 1;
        self.allowance.set(MAX_ELEMENT_TEXT);
        let write = |out: &mut Vec<u8>| drop(postcard::to_io(value, out));
        self.batch.add(self.count, &key, write).map_err(|failure| {
            self.failure = Some(failure);
            E::custom("the elements cannot be sorted")
        })
    }
}

impl<'de> Visitor<'de> for &mut Sorter<'_> {
    type Value = RowKey;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a row as a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<RowKey, A::Error> {
        use de::Error;
        let (mut table, mut key, mut seen) = (None::<Text>, None::<Text>, Vec::new());
        while let Some(name) = map.next_key::<Text>()? {
            let known = KEYS.iter().find(|known| **known == name);
            let name = *known.ok_or_else(|| A::Error::unknown_field(&name, KEYS))?;
            if seen.contains(&name) {
                return Err(A::Error::duplicate_field(name));
            }
            seen.push(name);
            match name {
                "table" => table = Some(map.next_value()?),
                "key" => key = Some(map.next_value()?),
                "registers" => map.next_value_seed(Fields(self, FieldKind::Register))?,
                "counters" => map.next_value_seed(Fields(self, FieldKind::Counter))?,
                _ => map.next_value_seed(Fields(self, FieldKind::Set))?,
            }
        }
        let table = table.ok_or_else(|| A::Error::missing_field("table"))?;
        let key = key.ok_or_else(|| A::Error::missing_field("key"))?;
        RowKey::new(&table, &key).map_err(A::Error::custom)
    }
}

/// Parses one of a row's three maps.
struct Fields<'s, 'a>(&'s mut Sorter<'a>, FieldKind);

impl<'de> DeserializeSeed<'de> for Fields<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for Fields<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let Self(sorter, kind) = self;
        while let Some(field) = map.next_key::<Text>()? {
            match kind {
                FieldKind::Register => {
                    sorter.add(kind, &field, None, &map.next_value::<Json>()?)?
                }
                FieldKind::Counter => {
                    let count = map.next_value()?;
                    super::parse::check_counter(count, sorter.is_backup)
                        .map_err(de::Error::custom)?;
                    sorter.add(kind, &field, None, &count)?
                }
                FieldKind::Set => {
                    sorter.add(kind, &field, None, &())?;
                    map.next_value_seed(Members(sorter, &field))?;
                }
            }
        }
        Ok(())
    }
}

/// Parses the members of the set with this name.
struct Members<'s, 'a>(&'s mut Sorter<'a>, &'s str);

impl<'de> DeserializeSeed<'de> for Members<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for Members<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some(member) = members.next_element::<Text>()? {
            self.0.add(FieldKind::Set, self.1, Some(&member), &())?;
        }
        Ok(())
    }
}

/// Merges the sorted `elements` of the row `key` into a spill of its parts.
fn spill_parts(
    key: &RowKey,
    line: u64,
    elements: &[Spill],
    scratch: &Scratch,
    deadlines: &DeadlineTally,
) -> Result<Spill> {
    const VALID: &str = "it was an element when it was spilled";
    let part_size = SstOptions::BOTTOM.part_size;
    let (mut splitter, mut writer) = (Splitter::new(None, part_size), SpillWriter::new(scratch));
    let mut write = |part: Part| {
        let encoded = postcard::to_extend(&part, vec![PART_TAG]).expect("a vector takes any bytes");
        writer.push(Entry { key: key.as_bytes(), line, row: &encoded })
    };
    let mut split = |chunk: RowValue| {
        deadlines.note(line, chunk.registers.get(DEADLINE_FIELD));
        let elements = Row::from(chunk).into_elements();
        elements.filter_map(|element| splitter.push(element)).try_for_each(&mut write)
    };
    let (mut chunk, mut size, mut last_key, mut set_start) = (RowValue::empty(key), 0, vec![], 0);
    merge_entries(elements, &KeyRange::ALL, scratch, |entry| {
        // The entries for one element stay in one chunk, which keeps only the last.
        if size >= part_size && entry.key != last_key {
            split(std::mem::replace(&mut chunk, RowValue::empty(key)))?;
            size = 0;
        }
        size += entry.key.len() + entry.row.len();
        entry.key.clone_into(&mut last_key);
        let (kind, name) = (entry.key[0], str::from_utf8(&entry.key[1..]).expect(VALID));
        if kind == FieldKind::Register as u8 {
            chunk.registers.insert(name.into(), postcard::from_bytes(entry.row).expect(VALID));
        } else if kind == FieldKind::Counter as u8 {
            chunk.counters.insert(name.into(), postcard::from_bytes(entry.row).expect(VALID));
        } else {
            match name.split_once('\0') {
                None => set_start = entry.line,
                Some(_) if entry.line < set_start => {}
                Some((set, member)) => {
                    chunk.sets.entry(set.into()).or_default().push(member.into())
                }
            }
        }
        Ok(())
    })?;
    split(chunk)?;
    write(splitter.finish())?;
    writer.finish()
}
