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
        let is_header_sure = self.layout.header_line.is_some();
        if record.line < self.header.line && !is_header_sure && self.may_be_row(record) {
            return Err(format!(
                "it may be a row, but the header is only on line {}, which is the first to name \
                 `{}`; put the header first, or add --header-line {0} if this line is a title",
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
        let is_first = self.has_numbers.iter().all(Option::is_none);
        match self.layout.header_line {
            Some(_) if is_first => return Ok(false),
            None if self.may_follow_title(record, index, cell, written) => {
                return Err(format!(
                    "it looks like a second header, since it has `{}` too. Say which is the header: \
                     add --header-line {} if this is a row, or --header-line {} if that line is a title",
                    cell.text.trim(),
                    self.header.line,
                    record.line
                ));
            }
            _ => {}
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
        let (title, is_narrow) = (&self.header.cells, names.len() == 2);
        let has_label = title[..names.len()]
            .windows(2)
            .last()
            .is_some_and(|pair| pair[0].contains([' ', ':']) && pair[1] == written);
        let has_only = |is_allowed: fn(char) -> bool| {
            let is_in_name = |it: char| is_allowed(it) || " _-()".contains(it);
            record.filled_cells().all(|it| it.1.text.chars().all(is_in_name))
        };
        // Most headers begin with the key, and have only words.
        let is_like_header = index == 0 && is_spelt_alike && has_only(char::is_alphanumeric)
            || is_narrow && has_only(char::is_alphabetic);
        let is_in_key_column = names.get(index) == Some(&self.layout.key[0]);
        has_label && (is_first || is_narrow) || is_first && is_like_header && !is_in_key_column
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

    /// Fails at a cell of several lines. A stray quote makes such a cell out of several rows, if a later
    /// one ends with a quote, as `5"` does. Nothing in the file tells the two apart.
    fn check_line_breaks(&self, record: &Record<'_>) -> Result<(), String> {
        match record.filled_cells().find(|it| it.1.text.contains(LINE_ENDS)) {
            Some((index, _)) if !self.layout.trusts_quotes => Err(format!(
                "the quote of cell {} is closed only on a later line. If it is a stray one, remove \
                 it. If the file has values of several lines, add --multiline",
                index + 1
            )),
            _ => Ok(()),
        }
    }
}

fn is_numeric(cell: &str) -> bool {
    cell.contains(|it: char| it.is_ascii_digit()) && !cell.contains(char::is_alphabetic)
}
