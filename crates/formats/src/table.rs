//! The rows of a CSV file: its records without titles and headers, each cell under its column.
//!
//! A record whose cells may be under the wrong columns is refused.

use std::io::{self, BufRead};

use crate::bad_line;
use crate::header::{Header, LAST_LINE, names_in, trimmed};
use crate::layout::Layout;
use crate::records::{Cell, Record, Records};

const LINE_ENDS: [char; 2] = ['\r', '\n'];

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
    /// For each column, whether it has had only numbers, once it has had anything.
    has_numbers: Vec<Option<bool>>,
}

impl<R: BufRead> Table<R> {
    pub fn new(input: R, header: Header, layout: Layout) -> Self {
        let (order, width) = ((0..header.names.len()).collect(), header.cells.len());
        let (records, has_numbers) =
            (Records::new(input, header.delimiter), vec![None; header.names.len()]);
        Self { records, columns: Columns { header, layout, order, width, has_numbers } }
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
        self.check_line_breaks(record)?;
        if record.line < self.header.line && self.may_be_row(record) {
            return Err(format!(
                "it may be a row, but the header is only on line {}, which is the first to name \
                 `{}`; put the header first, or remove this line if it is a title",
                self.header.line, self.layout.key[0]
            ));
        }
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
        for (index, cell) in record.filled_cells() {
            let known = &mut self.has_numbers[self.order[index]];
            *known = Some(known.unwrap_or(true) && is_numeric(cell.text));
        }
        Ok(true)
    }

    /// Whether `record` has a row's cells, and more in them than one text, which may have commas.
    fn may_be_row(&self, record: &Record<'_>) -> bool {
        let Some(last) = record.cells.get(self.order.len() - 1) else { return false };
        let filled = Vec::from_iter(record.filled_cells());
        let is_one_text = !self.header.is_padded
            && !last.follows_space
            && filled.iter().skip(1).all(|(_, cell)| cell.follows_space);
        filled.len() >= self.order.len() || filled.len() > 1 && !is_one_text
    }

    /// Returns whether `record` repeats the header, in any order and spelling.
    fn follow_if_header(&mut self, record: &Record<'_>) -> Result<bool, String> {
        let (Header { names, cells, has_quotes, .. }, key) = (&self.header, &self.layout.key[0]);
        let written =
            &cells[names.iter().position(|it| it == key).expect("the header has the key")];
        let is_key = |text: &str| [written, key].iter().any(|it| it.eq_ignore_ascii_case(text));
        let Some((index, cell)) = record.filled_cells().find(|it| is_key(it.1.text.trim())) else {
            return Ok(false);
        };
        let found = names_in(record, &self.layout);
        let is_whole = found.len() == names.len() && names.iter().all(|it| found.contains(it));
        if is_whole && (names.len() > 1 || trimmed(record) == *cells) {
            let column = |name| names.iter().position(|it| it == name);
            (self.order, self.width) =
                (found.iter().filter_map(column).collect(), record.cells.len());
            return Ok(true);
        }
        if self.may_follow_title(record, index, cell, written) {
            return Err(format!(
                "it looks like a second header, so line {} may be a title; remove that line. If this \
                 is a row, put only its `{}` in quotes, and the header in none",
                self.header.line,
                cell.text.trim()
            ));
        }
        // A cell may be the key's name by chance, as `ID` is for Indonesia.
        let filled = Vec::from_iter(record.filled_cells().map(|(index, cell)| (index, cell.text)));
        if names.len() == 1
            || cell.is_quoted && !has_quotes
            || filled.iter().any(|it| is_numeric(it.1))
        {
            return Ok(false);
        }
        let column = |index: usize| self.order.get(index).copied();
        let replaces_number = filled
            .iter()
            .filter_map(|it| column(it.0))
            .any(|it| self.has_numbers[it] == Some(true));
        let known = filled.iter().filter(|it| names.contains(&found[it.0])).count();
        let is_first = self.has_numbers.iter().all(Option::is_none);
        let is_own_key = column(index).is_some_and(|it| names[it] == *key)
            && (cell.text.trim() == written || is_first);
        if replaces_number || known >= 2.max(filled.len().div_ceil(2)) || is_own_key {
            return Err(format!(
                "it looks like a second header, with other columns than that on line {}; give such \
                 files one at a time. If it is a row, put its `{}` in quotes, and the header in none",
                self.header.line,
                cell.text.trim()
            ));
        }
        Ok(false)
    }

    /// Whether `record` may be the real header, below a title such as `Sorted by,id`. Its `cell` at
    /// `index` names the key, which that title has `written` so.
    fn may_follow_title(
        &self,
        record: &Record<'_>,
        index: usize,
        cell: Cell<'_>,
        written: &str,
    ) -> bool {
        let (names, is_spelt_alike) = (&self.header.names, cell.text.trim() == written);
        let is_marked_as_row = cell.is_quoted
            && !self.header.has_quotes
            && record.filled_cells().any(|it| !it.1.is_quoted);
        let has_number = record.filled_cells().any(|it| is_numeric(it.1.text));
        if record.line > LAST_LINE || is_marked_as_row || has_number && !is_spelt_alike {
            return false;
        }
        let is_first = self.has_numbers.iter().all(Option::is_none);
        let has_label = names[0] != self.layout.key[0];
        match names.len() {
            1 => false,
            2 => has_label || is_first && index > 0,
            _ => is_first && (has_label || is_spelt_alike && index > 0),
        }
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
        Ok(())
    }

    /// Fails if a cell of several lines may be several rows. A stray quote makes such a cell, if a later
    /// one ends with a quote, as `5"` does.
    fn check_line_breaks(&self, record: &Record<'_>) -> Result<(), String> {
        if self.layout.trusts_quotes {
            return Ok(());
        }
        let mut long = record.filled_cells().filter(|it| it.1.text.contains(LINE_ENDS));
        match long.find(|&(index, _)| self.may_hold_rows(record, index)) {
            Some((index, _)) => Err(format!(
                "the quote of cell {} is closed only on a later line, and its lines may be rows; \
                 close it, or if that is one value, add --multiline",
                index + 1
            )),
            None => Ok(()),
        }
    }

    /// Whether the lines would be rows if the cell `index` had no quotes.
    fn may_hold_rows(&self, record: &Record<'_>, index: usize) -> bool {
        let (delimiter, columns) = (char::from(self.header.delimiter), self.order.len());
        // In ordinary text, a space or a line end follows a comma. Rows show a delimiter that has neither
        // before the closing quote, unless they are padded or that is in their first cell.
        let is_padded = self.header.is_padded || record.is_padded() == Some(true);
        let is_text =
            |rest: &str| !is_padded && (rest.starts_with(' ') || index > 0 && rest.is_empty());
        let lines = Vec::from_iter(record.cells[index].text.split(LINE_ENDS));
        let (mut rows, mut full_lines, mut is_full, mut has_exact_row) = (0, 0, false, false);
        for (number, line) in lines.iter().enumerate() {
            let is_last = number + 1 == lines.len();
            let before = record.cells[..index].iter().filter(|_| number == 0).map(|it| it.text);
            let after = record.cells[index + 1..].iter().filter(|_| is_last).map(|it| it.text);
            let mut cells = before.chain(line.split(delimiter)).chain(after);
            is_full = cells.nth(columns - 1).is_some();
            full_lines += usize::from(is_full);
            let is_prose = line.split(delimiter).skip(1).all(is_text)
                && !(is_last && line.ends_with(delimiter));
            let may_be_row = is_full && !is_prose;
            rows += usize::from(may_be_row);
            has_exact_row |= may_be_row && cells.all(|it| it.trim().is_empty() || is_text(it));
        }
        // The quote that closes a stray one is in a row.
        columns == 1 || rows > 1 || has_exact_row && is_full && full_lines > 1
    }
}

fn is_numeric(cell: &str) -> bool {
    cell.contains(|it: char| it.is_ascii_digit()) && !cell.contains(char::is_alphabetic)
}
