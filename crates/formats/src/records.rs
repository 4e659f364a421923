//! Cutting CSV into cells, with exact line numbers whichever way the lines end.

use std::io::{self, BufRead};

use csv_core::{ReadRecordResult, ReaderBuilder};

use crate::{MAX_RECORD_SIZE, bad_line};

const MAX_CELLS: usize = 1 << 15;

/// The cells of one record.
pub(crate) struct Record<'a> {
    /// The line on which it begins.
    pub line: u64,
    pub cells: Vec<&'a [u8]>,
}

impl Record<'_> {
    pub fn is_blank(&self) -> bool {
        self.cells.iter().all(|cell| cell.trim_ascii().is_empty())
    }
}

pub(crate) struct Records<R> {
    input: R,
    parser: csv_core::Reader,
    lines: LineCount,
    bytes: Vec<u8>,
    /// Where each cell ends in `bytes`.
    ends: Vec<usize>,
}

impl<R: BufRead> Records<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        let parser = ReaderBuilder::new().delimiter(delimiter).build();
        let (bytes, ends) = (vec![0; MAX_RECORD_SIZE], vec![0; MAX_CELLS]);
        Self { input, parser, lines: LineCount::default(), bytes, ends }
    }

    pub fn next(&mut self) -> io::Result<Option<Record<'_>>> {
        if !self.skip_line_ends()? {
            return Ok(None);
        }
        let (line, mut size, mut count) = (self.lines.ended + 1, 0, 0);
        loop {
            let input = self.input.fill_buf()?;
            // The parser would take the end of the file for a closing quote. A line end is none.
            let is_end = input.is_empty();
            let input = if is_end { b"\n" } else { input };
            let (result, read, written, ended) =
                self.parser.read_record(input, &mut self.bytes[size..], &mut self.ends[count..]);
            self.lines.add(&input[..read]);
            self.input.consume(if is_end { 0 } else { read });
            (size, count) = (size + written, count + ended);
            let why = match result {
                ReadRecordResult::Record => break,
                ReadRecordResult::InputEmpty if !is_end => continue,
                ReadRecordResult::OutputFull => "it is longer than 4 MiB; is a quote never closed?",
                ReadRecordResult::OutputEndsFull => "it has more than 32,768 cells",
                ReadRecordResult::InputEmpty | ReadRecordResult::End => "a quote is never closed",
            };
            return Err(bad_line(line, why));
        }
        let mut start = 0;
        let cell = |&end: &usize| &self.bytes[std::mem::replace(&mut start, end)..end];
        Ok(Some(Record { line, cells: self.ends[..count].iter().map(cell).collect() }))
    }

    /// Returns whether anything follows.
    fn skip_line_ends(&mut self) -> io::Result<bool> {
        loop {
            let input = self.input.fill_buf()?;
            let count = input.iter().take_while(|byte| b"\r\n".contains(byte)).count();
            if count == 0 {
                return Ok(!input.is_empty());
            }
            self.lines.add(&input[..count]);
            self.input.consume(count);
        }
    }
}

/// A line ends with CR, LF or both.
#[derive(Default)]
struct LineCount {
    ended: u64,
    last_byte: u8,
}

impl LineCount {
    fn add(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            self.ended += u64::from(byte == b'\r' || byte == b'\n' && self.last_byte != b'\r');
            self.last_byte = byte;
        }
    }
}
