//! `tidemark import`

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use indicatif::{HumanBytes, HumanCount};
use tidemark_admin::import::{Lines, Options, import};
use tidemark_bucket::Env;

use super::files::FileFlags;
use crate::flags::{self, BucketFlag};
use crate::output::{note, say};
use crate::{bar, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    #[command(flatten)]
    file: FileFlags,

    /// Where to sort; needs about as much room as the database [default: the system's]
    #[arg(long, env = "TIDEMARK_TEMP", value_name = "DIR")]
    temp: Option<PathBuf>,

    /// Roughly the most memory to use [default: 128MiB a core, from 512MiB to 4GiB]
    #[arg(long, env = "TIDEMARK_MEMORY", value_name = "SIZE", value_parser = memory)]
    memory: Option<usize>,

    /// Take a plain export although it lacks its database's idempotency keys
    ///
    /// A write that is sent again with a plain key then counts twice. A backup keeps the keys.
    // It lets such a file in, which has no figure. Off because a resent write then counts again. Turn it
    // on once no earlier write can be sent again. See journal/bugs/plain_key_counts_twice_after_an_import_of_rows.md.
    #[arg(long, env = "TIDEMARK_FORGET_KEYS")]
    forget_keys: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let mut options = Options { forget_keys: self.forget_keys, ..Options::default() };
        options.temp = self.temp.unwrap_or(options.temp);
        options.memory = self.memory.unwrap_or(options.memory);
        // A file is built in memory, so with little memory the files must be smaller.
        options.file_size = options.file_size.min(options.memory / 24);
        let (input, size) = self.file.open(&options.temp)?;
        let began = Instant::now();
        process::run(options.threads.min(8), async {
            // No mirror can have been promoted, since one that may lack an import never is.
            let places = self.bucket.places_for_reading(Env::system(1)).await?;
            let done =
                bar::with_progress(async |bar| import(places, input, size, &options, bar).await);
            let (done, took) = (done.await?, began.elapsed().as_secs_f64());
            say!(
                "Imported {} rows in {took:.1} s ({} a second), stored as {}.",
                HumanCount(done.rows),
                HumanCount((done.rows as f64 / took) as u64),
                HumanBytes(done.bytes),
            );
            if done.receipts > 0 {
                say!("It remembers {} idempotency keys.", HumanCount(done.receipts));
            }
            if let Some(remember) = done.remember.map(humantime::format_duration) {
                say!("The setting `remember` is {remember}, as in the backup.");
            }
            if done.lacks_manifest_copy {
                note!(
                    "The manifest's second copy could not be stored. Store it with `tidemark repair \
                     --accept-loss`, or start a compactor."
                );
            }
            if done.has_unfilled_place {
                note!(
                    "The rows could not be copied to every place. Copy them with `tidemark places \
                     set`, or start a compactor."
                );
            }
            if done.incomplete {
                note!(
                    "This backup is incomplete: its export left out what was damaged. Rows may be \
                     missing or old, and no earlier write with a plain key may be sent again."
                );
            }
            if let Some(Lines { rows, first_line }) = done.without_fields {
                note!(
                    "{} rows have no field, and so do not exist; the first is on line \
                     {first_line}. They were left out. To keep such a row, give it a register.",
                    HumanCount(rows),
                );
            }
            if let Some(Lines { rows, first_line }) = done.invalid_deadlines {
                note!(
                    "In {} rows, `_expires` is not a time in Unix seconds; the first is on line \
                     {first_line}. They were imported unchanged, and never expire.",
                    HumanCount(rows),
                );
            }
            Ok(())
        })
    }
}

fn memory(text: &str) -> Result<usize, String> {
    match flags::size(text)? {
        size if size < 1 << 20 => Err("an import needs at least 1MiB".into()),
        size => Ok(usize::try_from(size).unwrap_or(usize::MAX)),
    }
}
