//! Giving the cells of a CSV file their types.

use std::borrow::Cow;
use std::io::{self, Cursor, Read};

use serde_json::value::RawValue;
use tidemark_crdt::FieldKind;

use crate::header::Header;
use crate::layout::{Field, Layout};
use crate::records::{Record, Records};
use crate::{Source, Text, bad_line, json_string, split_head};

/// So much of the file decides which columns hold numbers.
const SAMPLE_SIZE: usize = 1 << 20;
/// A longer whole number is an id, which many readers of JSON would round.
const MAX_WHOLE_DIGITS: usize = 15;

pub(crate) struct Csv {
    records: Records<Text>,
    columns: Columns,
}

struct Columns {
    header: Header,
    layout: Layout,
    types: Vec<Type>,
}

#[derive(Clone, Copy, PartialEq)]
enum Type {
    Text,
    /// A later cell that is no plain number is text all the same.
    Number,
    Counter,
    Set,
}

impl Csv {
    pub fn new(input: Text, layout: Layout) -> io::Result<Self> {
        let (sample, rest) = split_head(input, SAMPLE_SIZE)?;
        let header = Header::find(&sample, &layout)?;
        let types = types(&sample, &header, &layout);
        let input: Text = Box::new(Cursor::new(sample).chain(rest));
        let records = Records::new(input, header.delimiter);
        Ok(Self { records, columns: Columns { header, layout, types } })
    }
}

/// One cell such as `00123` makes its whole column text, so that `10123` is text too.
fn types(sample: &[u8], header: &Header, layout: &Layout) -> Vec<Type> {
    let declared = |name: &String| match layout.kind(name) {
        FieldKind::Register if layout.key.contains(name) => Type::Text,
        FieldKind::Register => Type::Number,
        FieldKind::Counter => Type::Counter,
        FieldKind::Set => Type::Set,
    };
    let mut types = Vec::from_iter(header.names.iter().map(declared));
    let last_line_end = sample.iter().rposition(|byte| b"\r\n".contains(byte));
    let end = last_line_end.filter(|_| sample.len() == SAMPLE_SIZE).unwrap_or(sample.len());
    let mut records = Records::new(&sample[..end], header.delimiter);
    while let Ok(Some(record)) = records.next() {
        if record.line <= header.line || record.is_blank() {
            continue;
        }
        for (kind, cell) in types.iter_mut().zip(record.cells) {
            if *kind == Type::Number && !cell.is_empty() && !is_plain_number(cell.trim_ascii()) {
                *kind = Type::Text;
            }
        }
    }
    types
}

fn is_plain_number(cell: &[u8]) -> bool {
    let mut parts = cell.strip_prefix(b"-").unwrap_or(cell).splitn(2, |&byte| byte == b'.');
    let are_digits = |part: &[u8]| !part.is_empty() && part.iter().all(u8::is_ascii_digit);
    let whole = parts.next().unwrap_or_default();
    are_digits(whole)
        && (whole == b"0" || whole[0] != b'0')
        && whole.len() <= MAX_WHOLE_DIGITS
        && parts.all(are_digits)
}

impl Source for Csv {
    fn next_row(&mut self) -> io::Result<Option<(u64, String)>> {
        while let Some(record) = self.records.next()? {
            if record.line > self.columns.header.line && !record.is_blank() {
                let row = self.columns.row(&record).map_err(|why| bad_line(record.line, why))?;
                return Ok(Some((record.line, row)));
            }
        }
        Ok(None)
    }
}

impl Columns {
    fn row(&self, record: &Record<'_>) -> Result<String, String> {
        let (names, count) = (&self.header.names, record.cells.len());
        if let Some(name) = names.iter().skip(count).find(|name| !name.is_empty()) {
            return Err(format!("it ends after {count} cells, before the column `{name}`"));
        }
        let mut fields = Vec::with_capacity(count);
        for (index, cell) in record.cells.iter().enumerate().filter(|(_, cell)| !cell.is_empty()) {
            let Some(name) = names.get(index).filter(|name| !name.is_empty()) else {
                return Err(format!(
                    "cell {} is in no column of the header; a cell with {:?} needs quotes",
                    index + 1,
                    char::from(self.header.delimiter)
                ));
            };
            let cell =
                str::from_utf8(cell).map_err(|_| "it is not UTF-8; save the file as that")?;
            let json = match self.types[index] {
                Type::Number if is_plain_number(cell.trim().as_bytes()) => cell.trim().into(),
                Type::Number | Type::Text => json_string(cell).into(),
                Type::Counter => json_string(cell.trim()).into(),
                Type::Set => members(cell).ok_or_else(|| format!("`{name}` is no JSON array"))?,
            };
            fields.push(Field { name: name.into(), json, is_set: false });
        }
        self.layout.row(&fields)
    }
}

/// A set is a JSON array, or else a list with `,`, `;` or `|` between the members.
fn members(cell: &str) -> Option<Cow<'_, str>> {
    if cell.trim_start().starts_with('[') {
        let array: &RawValue = serde_json::from_str(cell).ok()?;
        return Some(array.get().replace(['\r', '\n'], " ").into());
    }
    let members = cell.split([',', ';', '|']).map(str::trim).filter(|it| !it.is_empty());
    serde_json::to_string(&Vec::from_iter(members)).ok().map(Into::into)
}
