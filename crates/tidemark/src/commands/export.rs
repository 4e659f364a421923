//! `tidemark export`

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use tidemark_admin::Error;
use tidemark_admin::export::{Options, Rows, export, export_to_file, incomplete_path};
use tidemark_admin::history::At;
use tidemark_bucket::Env;

use super::files::parquet;
use super::history::RowFlags;
use crate::flags::BucketFlag;
use crate::output::note;
use crate::{bar, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// An earlier version: a snapshot's name, a time such as 2027-03-01T14:05:00Z, or tide:NUMBER
    #[arg(long, env = "TIDEMARK_AT", value_name = "NAME|TIME")]
    at: Option<At>,

    #[command(flatten)]
    rows: RowFlags,

    /// With `parquet`, each field of the table is a column
    #[arg(long, env = "TIDEMARK_FORMAT", default_value = "jsonl")]
    #[arg(requires_ifs = [("parquet", "table"), ("parquet", "to")])]
    format: Format,

    /// Write a file, or an object such as s3://name/backup.jsonl, in place of rows on stdout
    ///
    /// It appears only once it is complete. As JSON Lines it is a backup, with a header and a checksum,
    /// so `tidemark import` refuses a file that was truncated or changed.
    #[arg(long, env = "TIDEMARK_TO", value_name = "FILE|URL")]
    to: Option<PathBuf>,

    /// Where to keep a temporary copy of the database's files during the export [default: the
    /// system's]
    #[arg(long, env = "TIDEMARK_TEMP", value_name = "DIR")]
    temp: Option<PathBuf>,

    /// Keep no temporary copy, and fail if a compactor deletes a file before it has been read
    // This needs no disk, but is no faster: 12.7 s against 6.6 s for 40 million rows, in single
    // runs. Off because compaction can then make the export fail. Turn it on for a quiet database,
    // if the disk cannot hold the snapshot. See journal/export.md.
    #[arg(long, env = "TIDEMARK_DIRECT", conflicts_with = "skip_corrupt")]
    direct: bool,

    /// Leave out the rows that are affected by damaged objects, and name them on stderr
    ///
    /// The other rows are written, and then the command fails if it has left any out. With --to
    /// they are then in FILE.incomplete, and FILE is unchanged.
    // This rescues the rows that damage has spared; the gain was not measured. Off because the
    // result lacks rows, and is no backup. Turn it on when `repair` cannot mend a snapshot file.
    // See journal/repair.md.
    #[arg(long, env = "TIDEMARK_SKIP_CORRUPT")]
    skip_corrupt: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Format {
    Jsonl,
    Parquet,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Self { bucket, at, rows, format, to, temp, direct, skip_corrupt } = self;
        let mut options =
            Options { at, rows: rows.selection()?, direct, skip_corrupt, ..Options::default() };
        options.temp = temp.unwrap_or(options.temp);
        // The standard handle would search every megabyte for line breaks.
        let out = io::stdout().as_fd().try_clone_to_owned().context("cannot write to stdout")?;
        process::run(options.threads, async {
            let (places, out) = (bucket.places_for_reading(Env::system(1)).await?, File::from(out));
            if let (Format::Parquet, Some(to)) = (format, &to) {
                ensure!(!skip_corrupt, "--skip-corrupt works only with JSON Lines");
                let exported = bar::with_progress(async |bar| {
                    let rows = Rows::open(&places, &options, bar.clone());
                    parquet::export(rows, &options.rows, to, &options.temp, bar).await
                });
                let (rows, tide) = exported.await?;
                note!("Exported {} rows as of tide {tide}.", HumanCount(rows));
                return Ok(());
            }
            let exported = bar::with_progress(async |bar| match &to {
                Some(path) => export_to_file(&places, path, &options, bar).await,
                None => export(&places, out, &options, bar).await,
            });
            let done = match exported.await {
                Err(Error::Output(why)) if why.kind() == ErrorKind::BrokenPipe => {
                    bail!("the output was closed before the export was complete")
                }
                Err(Error::Bucket(tidemark_bucket::Error::Corrupt { key, why })) => bail!(
                    "{} is damaged: {why}. Run `tidemark repair`, or export the rest with \
                     --skip-corrupt",
                    places.home().name_of(key)
                ),
                done => done?,
            };
            for range in &done.skipped {
                note!("Left out {range}.");
            }
            for object in done.stopped_at.iter().map(|&key| places.home().name_of(key)) {
                note!("Left out every change from the damaged {object} on.");
            }
            if let Some(object) = done.in_doubt.map(|key| places.home().name_of(key)) {
                note!("The writes from {object} on are included, but may never count.");
            }
            note!("Exported {} rows as of tide {}.", HumanCount(done.rows), done.tide);
            if done.lacks_keys {
                note!(
                    "These rows lack the idempotency keys that the database remembers, so `import` \
                     takes them only with --forget-keys. To move a database, export with --to."
                );
            }
            if done.is_part {
                note!(
                    "This backup lacks the other rows, so do not replay writes after importing it: \
                     each that has counted in the original fails with `key_in_doubt`."
                );
            }
            let is_complete =
                done.skipped.is_empty() && done.stopped_at.is_empty() && done.in_doubt.is_none();
            if let Some(path) = to.filter(|_| !is_complete) {
                let rest = incomplete_path(&path);
                note!("They are in {}, and {} is unchanged.", rest.display(), path.display());
            }
            ensure!(
                is_complete,
                "the export is incomplete. A replica that holds every row may still have the rest, \
                 so read \"A snapshot file is lost or damaged\" in the runbook before you stop any"
            );
            Ok(())
        })
    }
}
