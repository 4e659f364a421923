//! The rows of a CSV file: its records without titles and headers, each cell under its column.
//!
//! A record whose cells may be under the wrong columns is refused.

use std::io::{self, BufRead};

use crate::bad_line;
use crate::header::{Header, names_in, trimmed};
use crate::layout::Layout;
use crate::records::{Record, Records};

pub(crate) struct Table<R> {
    records: Records<R>,
    columns: Columns,
}

struct Columns {
    header: Header,
    layout: Layout,
    /// The column of each cell. Files that were joined may have them in different orders.
    order: Vec<usize>,
    /// How many cells the latest header has, with the empty ones at its end.
    width: usize,
    has_had_row: bool,
}

impl<R: BufRead> Table<R> {
    pub fn new(input: R, header: Header, layout: Layout) -> Self {
        let (order, width) = ((0..header.names.len()).collect(), header.cells.len());
        let records = Records::new(input, header.delimiter);
        Self { records, columns: Columns { header, layout, order, width, has_had_row: false } }
    }

    /// Gives `take` the next row, and the column of each of its cells. The cells beyond those are blank.
    pub fn next<T>(
        &mut self,
        take: impl FnOnce(&Record<'_>, &[usize]) -> Result<T, String>,
    ) -> io::Result<Option<T>> {
        while let Some(record) = self.records.next()? {
            let at_line = |why| bad_line(record.line, why);
            if self.columns.is_row(&record).map_err(at_line)? {
                return take(&record, &self.columns.order).map(Some).map_err(at_line);
            }
        }
        Ok(None)
    }
}

impl Columns {
    fn is_row(&mut self, record: &Record<'_>) -> Result<bool, String> {
        let is_title = |title: &Vec<String>| {
            record.cells.iter().map(|cell| cell.text.trim()).eq(title.iter().map(String::as_str))
        };
        if record.line <= self.header.line
            || record.filled_cells().next().is_none()
            || self.header.titles.iter().any(is_title)
            || self.follow_if_header(record)?
        {
            return Ok(false);
        }
        self.check_cells(record)?;
        self.has_had_row = true;
        Ok(true)
    }

    /// Returns whether `record` repeats the header, in any order and spelling.
    fn follow_if_header(&mut self, record: &Record<'_>) -> Result<bool, String> {
        let Header { names, cells, .. } = &self.header;
        let key = &self.layout.key[0];
        let written =
            &cells[names.iter().position(|it| it == key).expect("the header has the key")];
        let is_key = |text: &str| [written, key].iter().any(|it| it.eq_ignore_ascii_case(text));
        let Some(cell) = record.cells.iter().map(|it| it.text.trim()).find(|it| is_key(it)) else {
            return Ok(false);
        };
        let found = names_in(record, &self.layout);
        let order =
            Vec::from_iter(found.iter().filter_map(|it| names.iter().position(|n| n == it)));
        let is_whole = found.len() == names.len() && names.iter().all(|it| found.contains(it));
        // A row's key may be the column's name by chance, as `ID` is for Indonesia.
        if is_whole && (names.len() > 1 || trimmed(record) == *cells) {
            (self.order, self.width) = (order, record.cells.len());
            return Ok(true);
        }
        let is_in_key_column =
            |(name, &column): (&String, &usize)| *name == names[column] && name == key;
        let is_own_key = found.iter().zip(&self.order).any(is_in_key_column);
        let names_others = order.iter().any(|&column| names[column] != *key);
        if names_others || is_own_key && (cell == written || !self.has_had_row) && names.len() > 1 {
            return Err(format!(
                "it looks like a second header, with other columns than that on line {}; give files \
                 with different columns one at a time",
                self.header.line
            ));
        }
        Ok(false)
    }

    fn check_cells(&self, record: &Record<'_>) -> Result<(), String> {
        let (count, delimiter) = (record.cells.len(), char::from(self.header.delimiter));
        if let Some(&column) = self.order.get(count) {
            let name = &self.header.names[column];
            return Err(format!("it ends after {count} cells, before the column `{name}`"));
        }
        let outside = record.filled_cells().map(|it| it.0).find(|&it| it >= self.order.len());
        if let Some(index) = outside.or((count > self.width).then_some(self.width)) {
            return Err(format!(
                "cell {} is in no column of the header; a cell with {delimiter:?} needs quotes, and \
                 a row ends with one only if the header does",
                index + 1
            ));
        }
        match record.filled_cells().find(|it| holds_rows(it.1.text, it.0, count, delimiter)) {
            Some((index, _)) => Err(format!(
                "the quote of cell {} is closed only on a later line, and each line in it is a whole \
                 row; close it, or if that is one value, give the file as JSON Lines",
                index + 1
            )),
            None => Ok(()),
        }
    }
}

/// Whether the lines of `text`, which is the cell `index` of `count`, would each be a whole row without
/// its quotes. A stray quote does that if a later cell of its column ends with one, as in `5"`.
fn holds_rows(text: &str, index: usize, count: usize, delimiter: char) -> bool {
    let Some((first, rest)) = text.split_once(['\r', '\n']) else { return false };
    let (between, last) = rest.rsplit_once(['\r', '\n']).unwrap_or(("", rest));
    let between = Vec::from_iter(between.split(['\r', '\n']).filter(|it| !it.is_empty()));
    let cells = |line: &str| line.split(delimiter).count();
    // Fewer delimiters than this are common in ordinary text.
    (count - 1) * (between.len() + 1) >= 2
        && (cells(first), cells(last)) == (count - index, index + 1)
        && between.iter().all(|line| cells(line) == count)
}
