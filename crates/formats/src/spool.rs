//! Temporary files of rows or bytes, for whoever must see all of them before using the first.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use tidemark_crdt::RowValue;

use crate::BUFFER_SIZE;

const COMPRESSION_LEVEL: i32 = 1;

fn create(folder: &Path) -> io::Result<zstd::Encoder<'static, File>> {
    let file = std::fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
    zstd::Encoder::new(file?, COMPRESSION_LEVEL)
}

fn read_back(file: zstd::Encoder<'static, File>) -> io::Result<impl BufRead + Send + use<>> {
    let mut file = file.finish()?;
    file.rewind()?;
    Ok(BufReader::with_capacity(BUFFER_SIZE, zstd::Decoder::new(file)?))
}

/// A stream that can be read again, as far as it has been read.
pub(crate) struct Recorded<R> {
    input: R,
    copy: zstd::Encoder<'static, File>,
}

impl<R> Recorded<R> {
    pub fn new(input: R, folder: &Path) -> io::Result<Self> {
        Ok(Self { input, copy: create(folder).map_err(in_temp)? })
    }

    pub fn replay(self) -> io::Result<impl BufRead + Send + use<R>> {
        read_back(self.copy).map_err(in_temp)
    }
}

impl<R: Read> Read for Recorded<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(out)?;
        self.copy.write_all(&out[..count]).map(|()| count).map_err(in_temp)
    }
}

fn write_sized(file: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    file.write_all(&bytes.len().to_ne_bytes())?;
    file.write_all(bytes)
}

fn in_temp(error: io::Error) -> io::Error {
    io::Error::other(format!("its copy cannot be kept in the temporary folder: {error}"))
}

/// Rows in a compressed file that has no name. So nothing else can change it, and it vanishes however
/// the process ends.
pub struct Spool {
    file: BufWriter<zstd::Encoder<'static, File>>,
    encoded: Vec<u8>,
}

impl Spool {
    /// An empty spool in `folder`.
    pub fn new(folder: &Path) -> io::Result<Self> {
        let file = create(folder)?;
        Ok(Self { file: BufWriter::with_capacity(BUFFER_SIZE, file), encoded: Vec::new() })
    }

    /// Appends `row`, and returns its encoding. Only equal rows have the same one.
    pub fn push(&mut self, row: &RowValue) -> io::Result<&[u8]> {
        self.encoded.clear();
        postcard::to_io(row, &mut self.encoded).expect("a vector takes any bytes");
        write_sized(&mut self.file, &self.encoded)?;
        Ok(&self.encoded)
    }

    pub(crate) fn push_encoded(&mut self, row: &[u8]) -> io::Result<()> {
        write_sized(&mut self.file, row)
    }

    /// The rows, in the order in which they came.
    pub fn into_rows(self) -> io::Result<impl Iterator<Item = io::Result<RowValue>>> {
        let mut file = read_back(self.file.into_inner()?)?;
        let (mut encoded, mut size) = (self.encoded, [0; size_of::<usize>()]);
        let mut next = move || {
            if file.fill_buf()?.is_empty() {
                return Ok(None);
            }
            file.read_exact(&mut size)?;
            encoded.resize(usize::from_ne_bytes(size), 0);
            file.read_exact(&mut encoded)?;
            // A row without ranks leaves out their number too.
            encoded.push(0);
            postcard::from_bytes(&encoded).map(Some).map_err(io::Error::other)
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }
}
