//! Cutting CSV into cells, with exact line numbers whichever way the lines end.
//!
//! Unlike the usual parsers, this refuses text after a closing quote, as RFC 4180 does. That is how a
//! quote that was left open shows: the next quoted cell closes it.

use std::io::{self, BufRead};

use crate::{BYTE_ORDER_MARK, MAX_RECORD_SIZE, bad_line};

const MAX_CELLS: usize = 1 << 15;

/// The cells of one record.
pub(crate) struct Record<'a> {
    /// The line on which it begins.
    pub line: u64,
    pub cells: Vec<Cell<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    /// Without its quotes, and the spaces around those.
    pub text: &'a str,
    pub is_quoted: bool,
    /// Whether a space follows the delimiter before it.
    pub follows_space: bool,
}

impl Record<'_> {
    pub fn filled_cells(&self) -> impl Iterator<Item = (usize, Cell<'_>)> {
        self.cells.iter().copied().enumerate().filter(|(_, cell)| !cell.text.trim().is_empty())
    }

    /// Whether a space follows each delimiter, or `None` if no later cell is filled.
    pub fn is_padded(&self) -> Option<bool> {
        let later = self.filled_cells().filter(|&(index, _)| index > 0);
        later.map(|(_, cell)| cell.follows_space).reduce(|all, this| all && this)
    }
}

/// Where the parser is within a cell.
#[derive(Clone, Copy, PartialEq)]
enum State {
    /// There have been only spaces.
    Start,
    Plain,
    Quoted,
    /// The quote before may close the cell, or be the first of two.
    AfterQuote,
    Closed,
}

/// A cell that has been cut.
struct Cut {
    end: usize,
    is_quoted: bool,
    follows_space: bool,
}

pub(crate) struct Records<R> {
    input: R,
    cutter: Cutter,
}

/// The state machine that takes one byte at a time.
struct Cutter {
    delimiter: u8,
    state: State,
    follows_space: bool,
    bytes: Vec<u8>,
    cuts: Vec<Cut>,
    /// A line ends with CR, LF or both.
    ended_lines: u64,
    last_byte: u8,
}

impl<R: BufRead> Records<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        let (follows_space, bytes, cuts, ended_lines, last_byte) = Default::default();
        let state = State::Start;
        let cutter =
            Cutter { delimiter, state, follows_space, bytes, cuts, ended_lines, last_byte };
        Self { input, cutter }
    }

    /// The next record. An empty line is one with an empty cell.
    pub fn next(&mut self) -> io::Result<Option<Record<'_>>> {
        let (cutter, mut size) = (&mut self.cutter, 0);
        let line = cutter.begin_record();
        let mut is_whole = false;
        while !is_whole {
            let (input, mut read) = (self.input.fill_buf()?, 0);
            if input.is_empty() {
                match (size, cutter.state) {
                    (0, _) => return Ok(None),
                    (_, State::Quoted) => return Err(bad_line(line, "a quote is never closed")),
                    _ => cutter.end_cell(),
                }
                break;
            }
            while !is_whole && read < input.len() {
                is_whole = cutter.take(input[read]).map_err(|why| bad_line(line, why))?;
                read += 1;
            }
            self.input.consume(read);
            size += read;
            if size > MAX_RECORD_SIZE {
                return Err(bad_line(line, "it is longer than 4 MiB; is a quote never closed?"));
            }
        }
        let mut start = 0;
        let cell = |&Cut { end, is_quoted, follows_space }: &Cut| {
            let text = str::from_utf8(&cutter.bytes[std::mem::replace(&mut start, end)..end]);
            text.map(|text| Cell { text, is_quoted, follows_space })
        };
        let cells = cutter.cuts.iter().map(cell).collect::<Result<_, _>>();
        let cells = cells.map_err(|_| bad_line(line, "it is not UTF-8; save the file as that"))?;
        Ok(Some(Record { line, cells }))
    }
}

impl Cutter {
    /// Returns the line on which the next record begins.
    fn begin_record(&mut self) -> u64 {
        self.bytes.clear();
        self.cuts.clear();
        (self.state, self.follows_space) = (State::Start, false);
        self.ended_lines + 1
    }

    /// Returns whether `byte` ends the record.
    fn take(&mut self, byte: u8) -> Result<bool, String> {
        let completes_line_end = byte == b'\n' && self.last_byte == b'\r';
        let ends_line = b"\r\n".contains(&byte) && !completes_line_end;
        (self.ended_lines, self.last_byte) = (self.ended_lines + u64::from(ends_line), byte);
        match (self.state, byte) {
            (State::Quoted, b'"') => self.state = State::AfterQuote,
            (State::Quoted, _) | (State::AfterQuote, b'"') => self.push(byte, State::Quoted),
            _ if completes_line_end => {}
            _ if self.cuts.len() == MAX_CELLS => return Err("it has more than 32,768 cells".into()),
            _ if ends_line || byte == self.delimiter => self.end_cell(),
            (State::Start, b' ') => {
                self.follows_space = true;
                self.push(byte, State::Start);
            }
            (State::Start, b'"') => {
                self.bytes.truncate(self.cuts.last().map_or(0, |it| it.end));
                self.state = State::Quoted;
            }
            (State::Start | State::Plain, _) => self.push(byte, State::Plain),
            (State::AfterQuote | State::Closed, b' ') => self.state = State::Closed,
            (State::AfterQuote | State::Closed, _) => {
                return Err(format!(
                    "cell {} begins with a quote, and goes on after the next one, on line {}; close \
                     the cell, and double each quote inside it",
                    self.cuts.len() + 1,
                    self.ended_lines + 1
                ));
            }
        }
        // Files that were joined have a mark at the start of each.
        if self.state == State::Plain && self.cuts.is_empty() && self.bytes == BYTE_ORDER_MARK {
            self.bytes.clear();
            self.state = State::Start;
        }
        Ok(ends_line && self.state != State::Quoted)
    }

    fn push(&mut self, byte: u8, state: State) {
        self.bytes.push(byte);
        self.state = state;
    }

    fn end_cell(&mut self) {
        let is_quoted = matches!(self.state, State::AfterQuote | State::Closed);
        let follows_space = std::mem::take(&mut self.follows_space);
        self.cuts.push(Cut { end: self.bytes.len(), is_quoted, follows_space });
        self.state = State::Start;
    }
}
