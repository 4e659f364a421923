//! Parsing JSON Lines in a pipeline: one thread reads and converts the input, and another parses it.

use std::io::{BufRead, BufReader, Read};
use std::sync::mpsc::sync_channel;

use tidemark_admin::import::parse_row;
use tidemark_bulk::Error;
use tidemark_crdt::{RowValue, limits, line_content};
use tidemark_formats::Input;

const CHUNK_SIZE: usize = 128 << 10;
const MAX_CHUNKS_AHEAD: usize = 2;

/// Whole lines.
struct Chunk {
    first_line: u64,
    text: Vec<u8>,
    /// Where each line ends in `text`.
    ends: Vec<usize>,
}

/// Each row with its line. `on_read` is told how many bytes they took.
pub fn rows(
    input: Input,
    mut on_read: impl FnMut(u64),
) -> impl Iterator<Item = Result<(u64, RowValue), Error>> {
    let parsed = on_own_thread(on_own_thread(chunks(input)).map(|chunk| match chunk {
        Ok(chunk) => (chunk.text.len(), chunk.parse()),
        Err(error) => (0, vec![Err(error)]),
    }));
    parsed.flat_map(move |(size, rows)| {
        on_read(size as u64);
        rows
    })
}

fn bad_line(line: u64, why: &str) -> Error {
    Error::Input(format!("line {line}: {why}").into())
}

fn chunks(input: Input) -> impl Iterator<Item = Result<Chunk, Error>> {
    let (mut input, mut line) = (BufReader::with_capacity(CHUNK_SIZE, input), 1);
    let mut next = move || {
        let mut chunk = Chunk { first_line: line, text: Vec::new(), ends: Vec::new() };
        while chunk.text.len() < CHUNK_SIZE {
            let read = input.by_ref().take(limits::ROW as u64).read_until(b'\n', &mut chunk.text);
            match read.map_err(|why| Error::Input(why.into()))? {
                0 => break,
                limits::ROW => return Err(bad_line(line, "it is longer than 64 MiB")),
                _ => chunk.ends.push(chunk.text.len()),
            }
            line += 1;
        }
        Ok((!chunk.text.is_empty()).then_some(chunk))
    };
    std::iter::from_fn(move || next().transpose())
}

impl Chunk {
    fn parse(&self) -> Vec<Result<(u64, RowValue), Error>> {
        let mut start = 0;
        let row = |(line, &end): (u64, &usize)| {
            let text = line_content(&self.text[std::mem::replace(&mut start, end)..end]);
            let row = (!text.is_empty()).then(|| parse_row(text))?;
            Some(row.map(|row| (line, row)).map_err(|why| bad_line(line, &why)))
        };
        (self.first_line..).zip(&self.ends).filter_map(row).collect()
    }
}

/// The same `items`, computed ahead. If that panics, so does the reader: it must not see an early end.
fn on_own_thread<T: Send + 'static>(
    mut items: impl Iterator<Item = T> + Send + 'static,
) -> impl Iterator<Item = T> {
    let (sender, receiver) = sync_channel(MAX_CHUNKS_AHEAD);
    std::thread::spawn(move || {
        items.try_for_each(|item| sender.send(Some(item))).and_then(|()| sender.send(None)).ok()
    });
    std::iter::from_fn(move || receiver.recv().expect("the thread has not panicked")).fuse()
}
