//! Giving the cells of a CSV file their types.
//!
//! Types go by column, so the file is read twice. It waits in a temporary file meanwhile.

use std::io::{self, BufReader, Cursor, Read};
use std::path::Path;

use tidemark_crdt::FieldKind;

use crate::earlier::{self, EarlierEvidence};
use crate::header::Header;
use crate::layout::{Field, Layout};
use crate::numbers::{DecimalMark, Evidence, FileEvidence, may_have_thousands_point};
use crate::records::Record;
use crate::sets::members;
use crate::spool::Recorded;
use crate::table::Table;
use crate::{BUFFER_SIZE, Notes, Source, Text, json_string, split_head};

/// The header must be in so much of the file.
const HEAD_SIZE: usize = 1 << 20;
/// What spreadsheets write before a row of sums.
const TOTALS: [&str; 4] = ["total", "totals", "grand total", "sum"];

pub(crate) struct Csv {
    table: Table<Text>,
    columns: Columns,
}

struct Columns {
    names: Vec<String>,
    types: Vec<Type>,
    /// For each column of sets, what has been between the members so far.
    separators: Vec<Option<char>>,
    layout: Layout,
    /// Whether the spaces around a cell without quotes are no part of it.
    is_padded: bool,
    notes: Notes,
    has_noted_totals: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Type {
    Key,
    Text,
    Number(DecimalMark),
    Counter,
    Set,
}

impl Csv {
    /// Reads all of `input`, and keeps it in the folder `temp`.
    pub fn new(input: Text, layout: Layout, temp: &Path, mut notes: Notes) -> io::Result<Self> {
        let (head, rest) = split_head(input, HEAD_SIZE)?;
        let header = Header::find(&head, &layout)?;
        header.notes().for_each(&mut notes);
        let mut input = Recorded::new(Cursor::new(head).chain(rest), temp)?;
        let first_pass = BufReader::with_capacity(BUFFER_SIZE, &mut input);
        let survey = Survey::of(Table::new(first_pass, header.clone(), layout.clone()), &header)?;
        let columns = survey.into_columns(&header, layout.clone(), notes)?;
        Ok(Self { table: Table::new(Box::new(input.replay()?), header, layout), columns })
    }
}

/// What the first pass has shown.
struct Survey {
    evidence: Vec<Evidence>,
    earlier: Vec<EarlierEvidence>,
    /// For each column, the first line with spaces around a cell that has quotes, and one that has none.
    spaced: Vec<[Option<u64>; 2]>,
    /// Whether a space follows each delimiter of each row.
    is_padded: Option<bool>,
}

impl Survey {
    fn of(mut table: Table<impl io::BufRead>, header: &Header) -> io::Result<Self> {
        let count = header.names.len();
        let (evidence, spaced) = (vec![Evidence::default(); count], vec![[None; 2]; count]);
        let earlier = vec![EarlierEvidence::default(); count];
        let mut survey = Self { evidence, earlier, spaced, is_padded: None };
        let mut add = |record: &Record<'_>, order: &[usize]| {
            survey.add(record, order);
            Ok(())
        };
        while table.next(&mut add)?.is_some() {}
        Ok(survey)
    }

    fn add(&mut self, record: &Record<'_>, order: &[usize]) {
        self.is_padded = self.is_padded.into_iter().chain(record.is_padded()).min();
        for (index, cell) in record.filled_cells() {
            self.evidence[order[index]].add(record.line, cell.text);
            self.earlier[order[index]].add(cell.text);
            if cell.text.trim() != cell.text {
                self.spaced[order[index]][usize::from(!cell.is_quoted)].get_or_insert(record.line);
            }
        }
    }

    fn into_columns(
        self,
        header: &Header,
        layout: Layout,
        mut notes: Notes,
    ) -> io::Result<Columns> {
        let is_padded = header.is_padded || self.is_padded == Some(true);
        let is_value =
            |name: &String| layout.kind(name) == FieldKind::Register && !layout.key.contains(name);
        let values = header.names.iter().zip(&self.evidence).filter(|(name, _)| is_value(name));
        let file = FileEvidence::of(values.map(|(_, it)| it), header.delimiter);
        let mut types = Vec::new();
        for ((name, evidence), [quoted, plain]) in
            header.names.iter().zip(self.evidence).zip(self.spaced)
        {
            let kind = match layout.kind(name) {
                FieldKind::Counter => Type::Counter,
                FieldKind::Set => Type::Set,
                FieldKind::Register if layout.key.contains(name) => Type::Key,
                FieldKind::Register => {
                    let earlier = self.earlier[types.len()].verdict(header.delimiter);
                    let present = evidence.verdict(name, file, &mut notes)?;
                    layout.reading.choose(present, earlier).map_or(Type::Text, Type::Number)
                }
            };
            if let Some(line) = quoted.or(plain.filter(|_| !is_padded && kind == Type::Text))
                && matches!(kind, Type::Key | Type::Text)
            {
                notes(format!(
                    "The column `{name}` keeps the spaces around its cells, as on line {line}."
                ));
            }
            types.push(kind);
        }
        let separators = vec![None; types.len()];
        Ok(Columns {
            names: header.names.clone(),
            types,
            separators,
            layout,
            is_padded,
            notes,
            has_noted_totals: false,
        })
    }
}

impl Source for Csv {
    fn next_row(&mut self) -> io::Result<Option<(u64, String)>> {
        self.table.next(|record, order| Ok((record.line, self.columns.row(record, order)?)))
    }
}

impl Columns {
    fn row(&mut self, record: &Record<'_>, order: &[usize]) -> Result<String, String> {
        let mut fields = Vec::with_capacity(order.len());
        for (cell, &column) in record.cells.iter().zip(order) {
            let (name, kind, trimmed) = (&self.names[column], self.types[column], cell.text.trim());
            let text = if self.is_padded && !cell.is_quoted { trimmed } else { cell.text };
            let json = match kind {
                Type::Text if text.is_empty() => continue,
                Type::Text => json_string(text).into(),
                _ if trimmed.is_empty() => continue,
                Type::Key if text != trimmed && !cell.is_quoted => {
                    return Err(format!(
                        "the key `{text:.50}` has spaces around it; remove them, or put it in quotes"
                    ));
                }
                Type::Key => {
                    if TOTALS.iter().any(|it| it.eq_ignore_ascii_case(text))
                        && !self.has_noted_totals
                    {
                        self.has_noted_totals = true;
                        (self.notes)(format!(
                            "Line {} may have totals, but is the row `{text}`.",
                            record.line
                        ));
                    }
                    json_string(text).into()
                }
                Type::Number(_) if self.layout.reading.is_earlier() => earlier::number(text).into(),
                Type::Number(mark) => {
                    mark.parse(text).expect("the first pass has read this cell").into()
                }
                Type::Counter if is_count(trimmed) => json_string(trimmed).into(),
                Type::Counter => {
                    return Err(format!(
                        "the counter `{name}` must be a whole number without separators, and not \
                         `{text:.50}`"
                    ));
                }
                Type::Set => members(trimmed, &mut self.separators[column])
                    .map_err(|why| format!("`{name}` {why}"))?
                    .into(),
            };
            fields.push(Field { name: name.into(), json, is_set: false });
        }
        self.layout.row(&fields, &mut self.notes)
    }
}

fn is_count(text: &str) -> bool {
    text.parse().is_ok_and(|it: f64| it.fract() == 0.0) && !may_have_thousands_point(text)
}
