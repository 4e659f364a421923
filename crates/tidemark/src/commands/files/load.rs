//! `tidemark load`

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use indicatif::HumanCount;
use tidemark_bulk::load::{Loaded, check, default_window, load};

use super::FileFlags;
use super::rows::rows;
use crate::commands::shell::Target;
use crate::output::{note, say};
use crate::{bar, flags, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    file: FileFlags,

    /// Where to keep a compressed copy of the rows [default: the system's]
    #[arg(long, env = "TIDEMARK_TEMP", value_name = "DIR")]
    temp: Option<PathBuf>,

    /// How much of the replica's memory the writes in flight may take. Less is slower, and leaves
    /// more to other clients [default: 7/8 of the replica's write buffer, up to 128MiB]
    #[arg(long, env = "TIDEMARK_WINDOW", value_name = "SIZE", value_parser = flags::size)]
    window: Option<u64>,

    #[command(flatten)]
    target: Target,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (Self { file, temp, window, target }, began) = (self, Instant::now());
        let temp = temp.unwrap_or_else(std::env::temp_dir);
        let (input, size) = file.open(&temp)?;
        process::run(4, async {
            let client = target.bulk_client()?;
            let loaded = bar::with_progress(async |bar| {
                bar.begin("checking", size);
                let mut size = 0;
                let on_read = |bytes| {
                    size += bytes;
                    bar.advance(bytes);
                };
                let checked = check(rows(input, on_read), &temp);
                let checked = checked.context("nothing was written")?;
                let window = match window {
                    Some(window) => window,
                    None => default_window(&client).await,
                };
                let row_size = size / checked.count().max(1);
                bar.begin("writing", Some(row_size * checked.count()));
                load(&client, checked, window as usize, || bar.advance(row_size)).await.context(
                    "the load is not complete; run it again with the same file, within the \
                     database's `remember`",
                )
            });
            summarize(loaded.await?, began.elapsed().as_secs_f64());
            Ok(())
        })
    }
}

fn summarize(loaded: Loaded, took: f64) {
    let [rows, rate] = [loaded.rows, (loaded.rows as f64 / took) as u64].map(HumanCount);
    say!("Loaded {rows} rows in {took:.1} s ({rate} a second).");
    if loaded.replayed > 0 {
        let [replayed, writes] = [loaded.replayed, loaded.writes].map(HumanCount);
        note!("{replayed} of the {writes} writes had been made before, and counted only once.");
    }
    if let rows @ HumanCount(1..) = HumanCount(loaded.without_fields) {
        note!("{rows} rows have no field, and were left out.");
    }
}
