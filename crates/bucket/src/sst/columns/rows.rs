//! The row columns of a block, which use dictionary encoding of templates.
//!
//! An encoded row is cut into [cells](tidemark_crdt::visit_cells), and the numbers that say who
//! wrote a cell are taken out of it. They are its *stamp*. What remains of rows and cells are
//! *templates*, of which most repeat:
//!
//! ```text
//! strings  for each row, its counts of cells and stamps, and its bytes with a placeholder per cell
//! strings  for each cell, its bytes with a placeholder for each number
//! numbers  the low bits of each stamp's amount
//! numbers  the `seen` of each stamp, or the high bits of its amount
//! numbers  the timestamp of each stamp
//! numbers  the tie of each stamp
//! numbers  the position of each stamp, or else its `plus`, as a place in the dictionary
//! numbers  the distance from that place to the place of its `plus`
//! the dictionary of positions (see `positions`)
//! ```
//!
//! A template is a series of variable-length integers. A small one is a placeholder. Any other,
//! minus the highest placeholder, is a count of bytes that follow it.

use std::ops::Range;

use tidemark_crdt::{Number, Position, visit_cells};

use super::positions::{put_positions, take_positions};
use crate::format::column::{Numbers, Strings, StringsWriter, put_integer, put_numbers, take_size};

/// A limit against malformed input. No valid row is near it, since a writer stores a large row in
/// parts.
const MAX_ROW_SIZE: usize = 64 << 20;
/// The bytes to reserve for each cell of a row that is being reassembled.
const USUAL_CELL_SIZE: usize = 48;

/// What to put at a place in a row's template.
mod in_row {
    /// The next cell, with the stamp of the cell before, if it needs any.
    pub const CELL: u8 = 0;
    /// The next cell, with the next stamp.
    pub const STAMPED_CELL: u8 = 1;
}

/// Which [`Number`] of its stamp to put at a place in a cell's template.
mod in_cell {
    pub const POSITION: u8 = 0;
    pub const PLUS: u8 = 1;
    /// The first column alone. Only tides of format 3 have this, for the log.
    pub const LOW: u8 = 2;
    pub const SEEN: u8 = 3;
    pub const TIMESTAMP: u8 = 4;
    pub const AMOUNT: u8 = 5;
    pub const TIE: u8 = 6;
}

const MAX_PLACEHOLDER: usize = in_cell::TIE as usize;

enum Token<'a> {
    Bytes(&'a [u8]),
    Placeholder(u8),
}

fn put_literal(template: &mut Vec<u8>, bytes: &[u8]) {
    if !bytes.is_empty() {
        put_integer(template, (MAX_PLACEHOLDER + bytes.len()) as u64);
        template.extend_from_slice(bytes);
    }
}

#[inline]
fn take_token<'a>(template: &mut &'a [u8]) -> Option<Token<'a>> {
    match take_size(template)? {
        code @ ..=MAX_PLACEHOLDER => Some(Token::Placeholder(code as u8)),
        code => template.split_off(..code - MAX_PLACEHOLDER).map(Token::Bytes),
    }
}

/// The numbers of a cell, as far as it has them.
#[derive(Clone, Copy, Default)]
struct Stamp {
    /// In the order of their columns.
    numbers: [Option<u64>; 4],
    /// The position, and `plus`.
    positions: [Option<Position>; 2],
}

impl Stamp {
    /// Whether `other` has every number that this stamp has.
    fn is_part_of(&self, other: &Self) -> bool {
        fn all_in<T: PartialEq>(needed: &[Option<T>], present: &[Option<T>]) -> bool {
            needed.iter().zip(present).all(|(needed, has)| needed.is_none() || needed == has)
        }
        all_in(&self.numbers, &other.numbers) && all_in(&self.positions, &other.positions)
    }
}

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
        assert!(encoded.len() < MAX_ROW_SIZE, "no reader would take this row");
        let (mut done, mut current) = (0, Stamp::default());
        let (cells_before, stamps_before) = (self.cells.count(), self.stamps.len());
        self.row_template.clear();
        // After an error, the rest of the bytes go into the template as they are.
        visit_cells(encoded, |cell, numbers| {
            put_literal(&mut self.row_template, &encoded[done..cell.start]);
            done = cell.end;
            let stamp = self.push_cell(encoded, cell, numbers);
            if stamp.is_part_of(&current) {
                self.row_template.push(in_row::CELL);
            } else {
                self.row_template.push(in_row::STAMPED_CELL);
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
        let (mut done, mut stamp) = (cell.start, Stamp::default());
        let Stamp { numbers: [low, seen, timestamp, tie], positions: [position, plus] } =
            &mut stamp;
        self.scratch.clear();
        for (place, number) in numbers {
            let placeholder;
            match *number {
                Number::Position(it) => (placeholder, *position) = (in_cell::POSITION, Some(it)),
                Number::Plus(it) => (placeholder, *plus) = (in_cell::PLUS, Some(it)),
                Number::Seen(it) => (placeholder, *seen) = (in_cell::SEEN, Some(it)),
                Number::Timestamp(it) => (placeholder, *timestamp) = (in_cell::TIMESTAMP, Some(it)),
                Number::Tie(it) => (placeholder, *tie) = (in_cell::TIE, Some(it)),
                Number::Amount(amount) => {
                    placeholder = in_cell::AMOUNT;
                    (*low, *seen) = (Some((amount as u32).into()), Some((amount >> 32) as u64));
                }
            }
            put_literal(&mut self.scratch, &encoded[done..place.start]);
            self.scratch.push(placeholder);
            done = place.end;
        }
        put_literal(&mut self.scratch, &encoded[done..cell.end]);
        self.cells.push(&self.scratch);
        stamp
    }

    /// The approximate size of the columns before compression.
    pub fn size(&self) -> usize {
        self.rows.size() + self.cells.size() + 4 * self.stamps.len()
    }

    /// Appends the columns to `out`, and starts again. Returns the memory that [`Rows`] takes.
    pub fn finish(&mut self, level: i32, out: &mut Vec<u8>) -> usize {
        let mut memory = self.rows.count() * size_of::<RowStart>();
        memory += self.rows.finish(level, out) + self.cells.finish(level, out);
        for column in 0..4 {
            memory += put_numbers(out, self.stamps.iter().map(|it| it.numbers[column]), level);
        }
        let mut positions =
            Vec::from_iter(self.stamps.iter().flat_map(|it| it.positions).flatten());
        positions.sort_unstable();
        positions.dedup();
        let place = |at: Option<Position>| Some(positions.binary_search(&at?).ok()? as i64);
        let places = Vec::from_iter(self.stamps.iter().map(|stamp| stamp.positions.map(place)));
        memory +=
            put_numbers(out, places.iter().map(|&[own, plus]| Some(own.or(plus)? as u64)), level);
        let distance = |&[own, plus]: &[Option<i64>; 2]| Some(zigzag(plus? - own.or(plus)?));
        memory += put_numbers(out, places.iter().map(distance), level);
        put_positions(out, &positions, level);
        memory += size_of_val(&positions[..]);
        self.stamps.clear();
        memory
    }
}

/// Maps numbers near 0 to small ones.
fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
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
    low: Numbers,
    seen: Numbers,
    timestamps: Numbers,
    ties: Numbers,
    places: Numbers,
    plus_distances: Numbers,
    positions: Vec<Position>,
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
        let (low, seen) = (Numbers::take(bytes)?, Numbers::take(bytes)?);
        let timestamps = Numbers::take(bytes)?;
        // A block of format 3 ends here.
        let (ties, places, plus_distances, positions) = match bytes.is_empty() {
            true => Default::default(),
            false => (
                Numbers::take(bytes)?,
                Numbers::take(bytes)?,
                Numbers::take(bytes)?,
                take_positions(bytes)?,
            ),
        };
        Some(Self {
            rows,
            row_starts,
            cells,
            low,
            seen,
            timestamps,
            ties,
            places,
            plus_distances,
            positions,
        })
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
                Token::Placeholder(placeholder @ (in_row::CELL | in_row::STAMPED_CELL))
                    if out.len() < MAX_ROW_SIZE =>
                {
                    stamps += usize::from(placeholder == in_row::STAMPED_CELL);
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
                Token::Placeholder(placeholder) => self.put_number(placeholder, stamp?, out)?,
            }
        }
        Some(())
    }

    fn put_number(&self, placeholder: u8, stamp: usize, out: &mut Vec<u8>) -> Option<()> {
        let mut put_position = |distance: i64| {
            let place = self.places.get(stamp)?.checked_add_signed(distance)?;
            let Position { log, seq } = *self.positions.get(usize::try_from(place).ok()?)?;
            [log.into(), seq].into_iter().for_each(|number| put_integer(out, number));
            Some(())
        };
        match placeholder {
            in_cell::POSITION => put_position(0)?,
            in_cell::PLUS => put_position(unzigzag(self.plus_distances.get(stamp)?))?,
            in_cell::LOW => put_integer(out, self.low.get(stamp)?),
            in_cell::SEEN => put_integer(out, self.seen.get(stamp)?),
            in_cell::TIMESTAMP => put_integer(out, self.timestamps.get(stamp)?),
            in_cell::TIE => put_integer(out, self.ties.get(stamp)?),
            _amount => {
                let (low, high) = (self.low.get(stamp)?, self.seen.get(stamp)?);
                postcard::to_io(&(i128::from(high) << 32 | i128::from(low)), out).ok()?;
            }
        }
        Some(())
    }
}
