//! The row columns of a block, which use dictionary encoding of templates.
//!
//! An encoded row is cut into [cells](tidemark_crdt::visit_cells), and the numbers that say who
//! wrote a cell are taken out of it. They are its *stamp*. What remains of rows and cells are
//! *templates*, of which most repeat:
//!
//! ```text
//! strings  for each row, its counts of cells and stamps, and its bytes with a placeholder per cell
//! strings  for each cell, its bytes with a placeholder for each number
//! numbers  the log of each stamp
//! numbers  the `seen` of each stamp
//! numbers  the timestamp of each stamp
//! ```
//!
//! A template is a series of variable-length integers. A small one is a [`Placeholder`]. Any other,
//! minus the number of kinds of placeholder, is a count of bytes that follow it.

use std::ops::Range;

use tidemark_crdt::{Number, visit_cells};

use crate::format::column::{Numbers, Strings, StringsWriter, put_integer, put_numbers, take_size};

/// A limit against malformed input. No valid row is near it, since a writer stores a large row in
/// parts.
const MAX_ROW_SIZE: usize = 64 << 20;
/// The bytes to reserve for each cell of a row that is being reassembled.
const USUAL_CELL_SIZE: usize = 48;

/// What to put at a place in a template.
#[derive(Clone, Copy)]
enum Placeholder {
    /// The next cell, with the stamp of the cell before, if it needs any.
    Cell,
    /// The next cell, with the next stamp.
    StampedCell,
    Log,
    Seen,
    Timestamp,
    /// A [`Number::Amount`], whose low 32 bits are stored as the log, and the others as `seen`.
    Amount,
}

const PLACEHOLDERS: [Placeholder; 6] = [
    Placeholder::Cell,
    Placeholder::StampedCell,
    Placeholder::Log,
    Placeholder::Seen,
    Placeholder::Timestamp,
    Placeholder::Amount,
];

enum Token<'a> {
    Bytes(&'a [u8]),
    Placeholder(Placeholder),
}

fn put_literal(template: &mut Vec<u8>, bytes: &[u8]) {
    if !bytes.is_empty() {
        put_integer(template, (PLACEHOLDERS.len() + bytes.len()) as u64);
        template.extend_from_slice(bytes);
    }
}

#[inline]
fn take_token<'a>(template: &mut &'a [u8]) -> Option<Token<'a>> {
    let code = take_size(template)?;
    match PLACEHOLDERS.get(code) {
        Some(&placeholder) => Some(Token::Placeholder(placeholder)),
        None => template.split_off(..code - PLACEHOLDERS.len()).map(Token::Bytes),
    }
}

/// The log, `seen` and timestamp, as far as a cell has them.
type Stamp = [Option<u64>; 3];

#[derive(Default)]
pub(super) struct RowsWriter {
    rows: StringsWriter,
    cells: StringsWriter,
    stamps: Vec<Stamp>,
    row_template: Vec<u8>,
    scratch: Vec<u8>,
}

impl RowsWriter {
    /// Adds any bytes. What is not part of a cell, such as all of a directory, stays in the row's
    /// template.
    pub fn push(&mut self, encoded: &[u8]) {
        let (mut done, mut current) = (0, Stamp::default());
        let (cells_before, stamps_before) = (self.cells.count(), self.stamps.len());
        self.row_template.clear();
        // After an error, the rest of the bytes go into the template as they are.
        visit_cells(encoded, |cell, numbers| {
            put_literal(&mut self.row_template, &encoded[done..cell.start]);
            done = cell.end;
            let stamp = self.push_cell(encoded, cell, numbers);
            if stamp.iter().zip(current).all(|(needed, has)| needed.is_none() || *needed == has) {
                self.row_template.push(Placeholder::Cell as u8);
            } else {
                self.row_template.push(Placeholder::StampedCell as u8);
                self.stamps.push(stamp);
                current = stamp;
            }
        })
        .ok();
        put_literal(&mut self.row_template, &encoded[done..]);
        self.scratch.clear();
        put_integer(&mut self.scratch, (self.cells.count() - cells_before) as u64);
        put_integer(&mut self.scratch, (self.stamps.len() - stamps_before) as u64);
        self.scratch.extend_from_slice(&self.row_template);
        self.rows.push(&self.scratch);
    }

    fn push_cell(
        &mut self,
        encoded: &[u8],
        cell: Range<usize>,
        numbers: &[(Range<usize>, Number)],
    ) -> Stamp {
        let (mut done, [mut log, mut seen, mut timestamp]) = (cell.start, Stamp::default());
        self.scratch.clear();
        for (place, number) in numbers {
            let placeholder;
            match *number {
                Number::Log(value) => (placeholder, log) = (Placeholder::Log, Some(value)),
                Number::Seen(value) => (placeholder, seen) = (Placeholder::Seen, Some(value)),
                Number::Timestamp(value) => {
                    (placeholder, timestamp) = (Placeholder::Timestamp, Some(value))
                }
                Number::Amount(amount) => {
                    placeholder = Placeholder::Amount;
                    (log, seen) = (Some((amount as u32).into()), Some((amount >> 32) as u64));
                }
            }
            put_literal(&mut self.scratch, &encoded[done..place.start]);
            self.scratch.push(placeholder as u8);
            done = place.end;
        }
        put_literal(&mut self.scratch, &encoded[done..cell.end]);
        self.cells.push(&self.scratch);
        [log, seen, timestamp]
    }

    /// The approximate size of the columns before compression.
    pub fn size(&self) -> usize {
        self.rows.size() + self.cells.size() + 4 * self.stamps.len()
    }

    /// Appends the columns to `out`, and starts again. Returns the memory that [`Rows`] takes.
    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) -> usize {
        let mut memory = self.rows.count() * size_of::<RowStart>();
        memory += self.rows.finish(level, out) + self.cells.finish(level, out);
        for column in 0..3 {
            memory += put_numbers(out, self.stamps.iter().map(|stamp| stamp[column]), level);
        }
        self.stamps.clear();
        memory
    }
}

/// How many cells and stamps come before those of a row.
#[derive(Clone, Copy, Debug, Default)]
struct RowStart {
    cell: u32,
    stamp: u32,
}

/// The decompressed columns, from which any row can be reassembled independently.
#[derive(Debug)]
pub(super) struct Rows {
    rows: Strings,
    row_starts: Vec<RowStart>,
    cells: Strings,
    logs: Numbers,
    seen: Numbers,
    timestamps: Numbers,
}

impl Rows {
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let bytes = &mut bytes;
        let (rows, cells) = (Strings::take(bytes)?, Strings::take(bytes)?);
        let (mut row_starts, mut next) = (Vec::with_capacity(rows.count()), RowStart::default());
        for at in 0..rows.count() {
            row_starts.push(next);
            let row = &mut rows.get(at)?;
            next.cell = next.cell.checked_add(take_size(row)? as u32)?;
            next.stamp = next.stamp.checked_add(take_size(row)? as u32)?;
        }
        let (logs, seen) = (Numbers::take(bytes)?, Numbers::take(bytes)?);
        Some(Self { rows, row_starts, cells, logs, seen, timestamps: Numbers::take(bytes)? })
    }

    /// The encoded row `at`.
    pub fn get(&self, at: usize) -> Option<Vec<u8>> {
        let (mut template, first) = (self.rows.get(at)?, self.row_starts[at]);
        let (mut cell, mut stamps) = (first.cell as usize, first.stamp as usize);
        let (cell_count, _) = (take_size(&mut template)?, take_size(&mut template)?);
        let mut out = Vec::with_capacity(USUAL_CELL_SIZE * cell_count.min(self.cells.count()));
        while !template.is_empty() {
            match take_token(&mut template)? {
                Token::Bytes(bytes) => out.extend_from_slice(bytes),
                Token::Placeholder(
                    placeholder @ (Placeholder::Cell | Placeholder::StampedCell),
                ) if out.len() < MAX_ROW_SIZE => {
                    stamps += usize::from(matches!(placeholder, Placeholder::StampedCell));
                    self.put_cell(cell, stamps.checked_sub(1), &mut out)?;
                    cell += 1;
                }
                Token::Placeholder(_) => return None,
            }
        }
        Some(out)
    }

    fn put_cell(&self, at: usize, stamp: Option<usize>, out: &mut Vec<u8>) -> Option<()> {
        let mut template = self.cells.get(at)?;
        while !template.is_empty() {
            match take_token(&mut template)? {
                Token::Bytes(bytes) => out.extend_from_slice(bytes),
                Token::Placeholder(Placeholder::Log) => put_integer(out, self.logs.get(stamp?)?),
                Token::Placeholder(Placeholder::Seen) => put_integer(out, self.seen.get(stamp?)?),
                Token::Placeholder(Placeholder::Timestamp) => {
                    put_integer(out, self.timestamps.get(stamp?)?)
                }
                Token::Placeholder(Placeholder::Amount) => {
                    let (low, high) = (self.logs.get(stamp?)?, self.seen.get(stamp?)?);
                    postcard::to_io(&(i128::from(high) << 32 | i128::from(low)), &mut *out).ok()?;
                }
                Token::Placeholder(Placeholder::Cell | Placeholder::StampedCell) => return None,
            }
        }
        Some(())
    }
}
