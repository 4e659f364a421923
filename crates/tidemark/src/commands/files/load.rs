//! `tidemark load`

use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use indicatif::HumanCount;
use tidemark_bulk::load::{
    Checked, Existing, Loaded, check, default_window, load, resume_earlier, survey,
};
use tidemark_formats::{EarlierReading, open_for_load};

use super::FileFlags;
use super::rows::rows;
use crate::commands::shell::{Target, unfinished};
use crate::output::{note, say};
use crate::{bar, flags, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    file: FileFlags,

    /// Add to the counters that exist. Give the present Unix second, and the same again to finish an
    /// interrupted run
    // Off because a counter that exists may have this file's value already, which has no figure. Turn
    // it on for a file of differences. See journal/bulk-writes.md.
    #[arg(long, env = "TIDEMARK_ADD", value_name = "SECOND", conflicts_with = "keep_counters")]
    add: Option<u64>,

    /// Leave the counters that exist as they are, and create only the others
    // Off because it would ignore a file of differences, which has no figure. Turn it on to finish a
    // load that was interrupted longer ago than `remember`. See journal/bulk-writes.md.
    #[arg(long, env = "TIDEMARK_KEEP_COUNTERS")]
    keep_counters: bool,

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
        let (Self { file, add, keep_counters, temp, window, target }, began) =
            (self, Instant::now());
        let temp = temp.unwrap_or_else(std::env::temp_dir);
        let existing = match add {
            Some(second) => Existing::Add(second),
            None if keep_counters => Existing::Keep,
            None => Existing::Refuse,
        };
        let (input, size, earlier) = file.open_with(&temp, open_for_load)?;
        process::run(4, async {
            let mut client = target.bulk_client()?;
            let loaded = bar::with_progress(async |bar| {
                bar.begin("checking", size);
                let mut size = 0;
                let on_read = |bytes| {
                    size += bytes;
                    bar.advance(bytes);
                };
                let checked = check(rows(input, on_read), &temp);
                let mut checked = checked.context("nothing was written")?;
                if let Some(earlier) =
                    earlier_rows(earlier, &temp).context("nothing was written")?
                    && resume_earlier(&mut client, &mut checked, earlier, existing, &temp)
                        .await
                        .context("nothing was written")?
                {
                    note!(
                        "An earlier version began this load, so the file's numbers and keys are \
                         read as that version read them."
                    );
                }
                let window = match window {
                    Some(window) => window,
                    None => default_window(&client).await,
                };
                let (count, now) = (checked.count(), SystemTime::UNIX_EPOCH.elapsed()?);
                bar.begin("comparing", None);
                let surveyed = survey(client, checked, existing, now.as_millis() as u64, &temp);
                let surveyed = surveyed.await.context("nothing was written")?;
                let row_size = size / count;
                bar.begin("writing", Some(row_size * count));
                load(surveyed, window as usize, || bar.advance(row_size))
                    .await
                    .map_err(|why| unfinished("load", why))
            });
            summarize(loaded.await?, existing, began.elapsed().as_secs_f64());
            Ok(())
        })
    }
}

/// The rows that an earlier version made of the file, if they are other ones, and it took them.
fn earlier_rows(earlier: Option<EarlierReading>, temp: &Path) -> Result<Option<Checked>> {
    let Some(lines) = earlier.map(EarlierReading::open).transpose()?.flatten() else {
        return Ok(None);
    };
    match check(rows(lines, drop), temp) {
        Err(tidemark_bulk::Error::Input(why)) if !why.is::<std::io::Error>() => Ok(None),
        checked => Ok(Some(checked?)),
    }
}

fn summarize(loaded: Loaded, existing: Existing, took: f64) {
    let [rows, rate] = [loaded.rows, (loaded.rows as f64 / took) as u64].map(HumanCount);
    say!("Loaded {rows} rows in {took:.1} s ({rate} a second).");
    if loaded.replayed > 0 && existing != Existing::Keep {
        let [replayed, writes] = [loaded.replayed, loaded.writes].map(HumanCount);
        note!("{replayed} of the {writes} writes had been made before, and counted only once.");
    }
    if let counters @ HumanCount(1..) = HumanCount(loaded.other_counters) {
        note!(
            "{counters} counters were not added to again, and have another value than the file's."
        );
    }
    if let rows @ HumanCount(1..) = HumanCount(loaded.overdue) {
        note!(
            "warning: the `_expires` of {rows} rows has passed, so a compactor with --expire \
             deletes them."
        );
    }
    if let rows @ HumanCount(1..) = HumanCount(loaded.without_fields) {
        note!("{rows} rows have no field, and were left out.");
    }
}
