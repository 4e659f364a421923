//! Turns the files that people have into the JSON Lines that `import` and `load` read.
//!
//! ```text
//! file ─► gunzip ─► records ─► named values ─► Layout ─► one row a line
//! ```
//!
//! Each row comes out on the line on which its record began. So whoever refuses a row later names the
//! right line, and nothing here repeats the checks of names, sizes and counts.
//!
//! - `records` cuts CSV into cells, `header` finds the delimiter and the columns, `table` picks out
//!   the rows, and `csv` gives their cells types, with `numbers` and `sets`.
//! - `objects` reads one JSON object a line, and `dynamodb` takes the types off an item.
//! - [`Layout`] says which values are the key, the counters and the sets. `names` makes any name a field's.
//! - `earlier` reads a file as the program of format 4 did, to finish a load that it began.
//!
//! [`ParquetTable`] goes the other way, and a [`Spool`] keeps rows on the disk between two passes.

mod csv;
mod dynamodb;
mod earlier;
mod header;
mod layout;
mod names;
mod numbers;
mod objects;
mod parquet;
mod records;
mod sets;
pub mod sort;
mod spool;
mod table;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use flate2::read::MultiGzDecoder;

use self::csv::Csv;
pub use self::earlier::{EarlierReading, open_for_load};
pub use self::layout::Layout;
use self::objects::Objects;
pub use self::parquet::ParquetTable;
pub use self::spool::Spool;

/// The most bytes in one record. More is most likely a quote that is never closed.
const MAX_RECORD_SIZE: usize = 4 << 20;
const BUFFER_SIZE: usize = 64 << 10;
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
/// How other kinds of file begin, each with what to do about it.
const OTHER_MAGIC: [(&[u8], &str); 8] = [
    (b"PAR1\x15", "Parquet; save it as CSV or JSON Lines"),
    (b"PK\x03\x04", "a ZIP archive or a spreadsheet; save it as CSV or JSON Lines"),
    (b"\xd0\xcf\x11\xe0", "a spreadsheet; save it as CSV or JSON Lines"),
    (b"BZh91AY", "compressed with bzip2; unpack it"),
    (b"\xfd7zXZ", "compressed with xz; unpack it"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd; unpack it"),
    (b"\xff\xfe", "UTF-16; save it as UTF-8"),
    (b"\xfe\xff", "UTF-16; save it as UTF-8"),
];
const MAGIC_SIZE: usize = 8;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A stream of bytes.
pub type Input = Box<dyn Read + Send>;

/// Takes what the user should know about how a file is read.
pub type Notes = Box<dyn FnMut(String) + Send>;

/// What a file holds. Any of these may be gzipped.
#[derive(Clone, Debug)]
pub enum Format {
    /// Tidemark's own rows, or a backup.
    Rows,
    /// One JSON object a line, with a property for each field.
    Objects(Layout),
    /// CSV with a header.
    Csv(Layout),
    /// An export of DynamoDB, in its JSON format.
    DynamoDb(Layout),
}

/// A file that is being read.
pub struct Opened {
    /// Its rows as JSON Lines. An error that is the fault of a record names its line.
    pub lines: Input,
    /// Whether those are the file's own bytes.
    pub is_unchanged: bool,
}

/// Starts to read `input`. A CSV file is read to its end, and then waits in the folder `temp`.
pub fn open(input: Input, format: &Format, temp: &Path, notes: Notes) -> io::Result<Opened> {
    let (head, mut input) = peek(input)?;
    let is_gzip = head.starts_with(GZIP_MAGIC);
    if is_gzip {
        (_, input) = peek(Box::new(MultiGzDecoder::new(input)))?;
    }
    let text = |input| -> Text { Box::new(BufReader::with_capacity(BUFFER_SIZE, input)) };
    let source: Box<dyn Source> = match format.clone() {
        Format::Rows => return Ok(Opened { lines: input, is_unchanged: !is_gzip }),
        Format::Objects(layout) => {
            Box::new(Objects::new(text(input), layout, objects::flat, notes))
        }
        Format::DynamoDb(layout) => {
            Box::new(Objects::new(text(input), layout, dynamodb::item, notes))
        }
        Format::Csv(layout) => Box::new(Csv::new(text(input), layout, temp, notes)?),
    };
    let lines = Box::new(Lines { source, ready: Cursor::default(), line: 1 });
    Ok(Opened { lines, is_unchanged: false })
}

/// The first bytes of `input`, and all of it. Fails if it is a kind of file that cannot be read.
fn peek(input: Input) -> io::Result<(Vec<u8>, Input)> {
    let (head, rest) = split_head(input, MAGIC_SIZE)?;
    match OTHER_MAGIC.iter().find(|(magic, _)| head.starts_with(magic)) {
        Some((_, what)) => Err(io::Error::other(format!("it is {what}"))),
        None => Ok((head.clone(), Box::new(Cursor::new(head).chain(rest)))),
    }
}

/// The first `size` bytes, unless there are fewer, and the rest.
fn split_head<R: Read>(mut input: R, size: usize) -> io::Result<(Vec<u8>, R)> {
    let mut head = Vec::new();
    input.by_ref().take(size as u64).read_to_end(&mut head)?;
    Ok((head, input))
}

type Text = Box<dyn BufRead + Send>;

fn bad_line(line: u64, why: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("line {line}: {why}"))
}

/// Yields rows.
trait Source: Send {
    /// The next row as one line of JSON without its end, and the line on which its record began.
    fn next_row(&mut self) -> io::Result<Option<(u64, String)>>;
}

/// Reads as the rows of `source`, each on its own line.
struct Lines {
    source: Box<dyn Source>,
    ready: Cursor<Vec<u8>>,
    /// The line that comes after `ready`.
    line: u64,
}

impl Read for Lines {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.ready.fill_buf()?.is_empty() {
            let Some((line, row)) = self.source.next_row()? else { return Ok(0) };
            let mut bytes = std::mem::take(&mut self.ready).into_inner();
            bytes.clear();
            bytes.resize((line - self.line) as usize, b'\n');
            bytes.extend(row.as_bytes());
            bytes.push(b'\n');
            (self.ready, self.line) = (Cursor::new(bytes), line + 1);
        }
        self.ready.read(out)
    }
}

fn json_string(text: &str) -> String {
    serde_json::to_string(text).expect("any text is a JSON string")
}
