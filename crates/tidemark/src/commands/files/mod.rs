//! `tidemark load`, the export to Parquet, and the flags for reading a file that `import` has too.

pub mod load;
pub mod parquet;
mod rows;

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tidemark_formats::{Format, Input, Layout, Notes, Opened};

use crate::output::note;

#[derive(Debug, clap::Args)]
pub struct FileFlags {
    /// The rows, in any order and each key only once: a file, an object such as
    /// s3://name/rows.csv, or - for stdin. They may be gzipped
    ///
    /// Without --table, a line looks like {"table":"shipments","key":"S1",
    /// "registers":{"status":"booked"},"counters":{"scans":3},"sets":{"tags":["fragile"]}}.
    /// `import` also takes a backup from `export --to`.
    pub file: PathBuf,

    /// What the file holds. With --table, `jsonl` is one plain object a line
    #[arg(long, env = "TIDEMARK_FORMAT", default_value = "jsonl")]
    format: FormatName,

    /// The table for the file's records
    #[arg(long, env = "TIDEMARK_TABLE", requires = "key")]
    table: Option<String>,

    /// The column with each row's key. If this is repeated, the values are joined with /, and a / in any but the last becomes %2F
    #[arg(long, env = "TIDEMARK_KEY", value_name = "FIELD", requires = "table")]
    key: Vec<String>,

    /// A column that is a counter. It may be repeated
    #[arg(long, env = "TIDEMARK_COUNTER", value_name = "FIELD", requires = "table")]
    counter: Vec<String>,

    /// A column that is a set. It may be repeated
    #[arg(long, env = "TIDEMARK_SET", value_name = "FIELD", requires = "table")]
    set: Vec<String>,

    /// Allow values of several lines in a CSV file
    // It lets such a file in, which has no figure. Off because a stray quote then swallows rows. Turn it
    // on for a file that a program has written. See journal/bugs/stray_quotes_pass_for_one_value.md.
    #[arg(long, env = "TIDEMARK_MULTILINE", requires = "table")]
    multiline: bool,

    /// The line of a CSV file that is its header [default: the first that names the key]
    #[arg(long, env = "TIDEMARK_HEADER_LINE", value_name = "NUMBER", requires = "table")]
    header_line: Option<u64>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum FormatName {
    Jsonl,
    Csv,
    Dynamodb,
}

impl FileFlags {
    /// The rows as JSON Lines, and the size of those if it is known. A CSV file waits in `temp`.
    pub fn open(&self, temp: &Path) -> Result<(Input, Option<u64>)> {
        let plain = |input, format: &_, temp: &_, notes| {
            tidemark_formats::open(input, format, temp, notes).map(|opened| (opened, ()))
        };
        self.open_with(temp, plain).map(|(lines, size, ())| (lines, size))
    }

    /// As [`Self::open`], with a `convert` that has a further result.
    fn open_with<T>(
        &self,
        temp: &Path,
        convert: impl FnOnce(Input, &Format, &Path, Notes) -> io::Result<(Opened, T)>,
    ) -> Result<(Input, Option<u64>, T)> {
        let format = self.format()?;
        let opened = open(&self.file).and_then(|(input, size)| {
            let notes = Box::new(|it| note!("{it}"));
            let (Opened { lines, is_unchanged }, more) = convert(input, &format, temp, notes)?;
            Ok((lines, size.filter(|_| is_unchanged), more))
        });
        opened.with_context(|| format!("cannot read {}", self.file.display()))
    }

    fn format(&self) -> Result<Format> {
        let layout =
            |table| Layout::new(table, self.key.clone(), self.counter.clone(), self.set.clone());
        Ok(match (self.format, self.table.clone().map(layout).transpose()?) {
            (FormatName::Jsonl, None) => Format::Rows,
            (FormatName::Jsonl, Some(layout)) => Format::Objects(layout),
            (FormatName::Csv, Some(layout)) => Format::Csv(
                layout.trusting_quotes(self.multiline).with_header_line(self.header_line),
            ),
            (FormatName::Dynamodb, Some(layout)) => Format::DynamoDb(layout),
            (_, None) => bail!("this format needs --table, and --key with the key's column"),
        })
    }
}

/// The input, and its size unless it is a stream.
fn open(path: &Path) -> io::Result<(Input, Option<u64>)> {
    if path == "-" {
        // A pipe holds 64 KiB by default, and both ends would spend their time waking each other.
        #[cfg(target_os = "linux")]
        rustix::pipe::fcntl_setpipe_size(io::stdin(), 1 << 20).ok();
        return Ok((Box::new(io::stdin()), None));
    }
    tidemark_admin::user_file::open(path)
}
