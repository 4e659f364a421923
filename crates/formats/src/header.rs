//! Finding the header of a CSV file, and with it the delimiter.
//!
//! The header is the first record with a cell that names the key. So a title above it needs no flag,
//! and the delimiter is not guessed from how often it comes.

use std::collections::BTreeSet;
use std::io;

use crate::bad_line;
use crate::layout::Layout;
use crate::names::field_name;
use crate::records::{Record, Records};

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
pub(crate) const LAST_LINE: u64 = 20;

#[derive(Clone)]
pub(crate) struct Header {
    pub line: u64,
    pub delimiter: u8,
    /// The field of each column, up to the last that has a name.
    pub names: Vec<String>,
    /// The header as it is written, without padding.
    pub cells: Vec<String>,
    /// Whether a space follows each delimiter.
    pub is_padded: bool,
    pub has_quotes: bool,
    /// The records above it.
    pub titles: Vec<Vec<String>>,
    /// The next line, if that names the key too, and other columns.
    rival: Option<u64>,
}

impl Header {
    /// Searches `head`, which is the start of the file.
    pub fn find(head: &[u8], layout: &Layout) -> io::Result<Self> {
        let (mut found, mut errors) = (Vec::new(), Vec::new());
        for delimiter in DELIMITERS {
            errors.push(Self::collect(head, delimiter, layout, &mut found).err());
        }
        // The key's name alone may be a title.
        found.sort_by_key(|it| (it.names.len() == 1, it.line));
        found.retain(|it| layout.header_line.is_none_or(|line| it.line == line));
        let Some((header, others)) = found.split_first_mut() else {
            let (line, why) = match (layout.header_line, &layout.key[0]) {
                (Some(line), key) => (line, format!("it is no header with `{key}`")),
                (None, key) => (1, format!("no header in the first {LAST_LINE} lines has `{key}`")),
            };
            let unreadable = errors.into_iter().collect::<Option<Vec<_>>>();
            return Err(unreadable.map_or_else(|| bad_line(line, why), |mut it| it.remove(0)));
        };
        if let Some(other) = others
            .iter()
            .find(|it| it.line == header.line && it.names.len() > 1 && it.names != header.names)
        {
            let [one, other] = [&*header, other].map(|it| char::from(it.delimiter));
            return Err(bad_line(
                header.line,
                format!("the delimiter may be {one:?} or {other:?}"),
            ));
        }
        header.check(layout).map_err(|why| bad_line(header.line, why))?;
        let is_rival = |it: &&Self| {
            it.titles.len() == header.titles.len() + 1
                && it.names.iter().any(|name| !header.names.contains(name))
        };
        header.rival = others.iter().find(is_rival).map(|it| it.line);
        Ok(header.clone())
    }

    /// Adds to `found` the first records that name the key.
    fn collect(
        head: &[u8],
        delimiter: u8,
        layout: &Layout,
        found: &mut Vec<Self>,
    ) -> io::Result<()> {
        let (mut records, mut titles) = (Records::new(head, delimiter), Vec::new());
        let last_line = layout.header_line.unwrap_or(LAST_LINE);
        while let Some(record) = records.next()?.filter(|it| it.line <= last_line) {
            let (names, cells) = (names_in(&record, layout), trimmed(&record));
            if names.contains(&layout.key[0]) {
                let (line, is_padded) = (record.line, record.is_padded() == Some(true));
                let (cells, titles) = (cells.clone(), titles.clone());
                let has_quotes = record.cells.iter().any(|it| it.is_quoted);
                found.push(Self {
                    line,
                    delimiter,
                    names,
                    cells,
                    is_padded,
                    has_quotes,
                    titles,
                    rival: None,
                });
            }
            titles.push(cells);
        }
        Ok(())
    }

    fn check(&self, layout: &Layout) -> Result<(), String> {
        let mut seen = BTreeSet::new();
        if let Some(name) = self.names.iter().find(|name| !seen.insert(name.as_str())) {
            return Err(format!("two columns are named `{name}`"));
        }
        match layout.named().find(|name| !seen.contains(name)) {
            Some(name) => Err(format!("the header has no column `{name}`")),
            None => Ok(()),
        }
    }

    /// What the user should know of the titles, and of the names that lost more than their case and their spaces.
    pub fn notes(&self) -> impl Iterator<Item = String> {
        let is_changed = |(cell, name): &(&String, &String)| {
            !Vec::from_iter(cell.split_whitespace()).join("_").eq_ignore_ascii_case(name)
        };
        let changed = self.cells.iter().zip(&self.names).filter(is_changed);
        let titles = self.titles.iter().filter_map(|it| it.iter().find(|cell| !cell.is_empty()));
        titles
            .map(|it| format!("The line with `{it:.40}` is above the header, and is left out."))
            .chain(
                changed.map(|(cell, name)| format!("The column `{cell}` is the field `{name}`.")),
            )
            .chain(self.rival.map(|line| {
                format!("Line {line} names the key too. If that is the header, add --header-line {line}.")
            }))
    }
}

pub(crate) fn trimmed(record: &Record<'_>) -> Vec<String> {
    record.cells.iter().map(|cell| cell.text.trim().to_owned()).collect()
}

/// The fields that `record` names if it is a header. They are in lower case, unless `layout` spells
/// them otherwise. A column without a name is numbered.
pub(crate) fn names_in(record: &Record<'_>, layout: &Layout) -> Vec<String> {
    let count = record.filled_cells().last().map_or(0, |(index, _)| index + 1);
    let name = |(index, cell): (usize, &str)| {
        let name = Some(field_name(cell)).filter(|it| !it.is_empty());
        let name = name.unwrap_or_else(|| format!("column_{}", index + 1).into());
        let spelt = layout.named().find(|named| named.eq_ignore_ascii_case(&name));
        spelt.map_or_else(|| name.to_ascii_lowercase(), Into::into)
    };
    record.cells[..count].iter().map(|cell| cell.text).enumerate().map(name).collect()
}
