//! Writing out every row, at one version.
//!
//! Readers pin nothing (rule R7 in `docs/protocol.md`), so the files of a version may be swept
//! seconds after it was current, while printing it takes minutes and whoever reads the output may
//! be slower still. An export therefore has two stages, and prints nothing in the first:
//!
//! - `capture` copies a whole version, still compressed, to the local disk. `captured_sst` is one
//!   SST of that version, and `fold` makes a few SSTs out of many tides. `ungathered` adds the
//!   saved writes that are in no tide yet, `later` looks for signs of a loss, and `doubts` decides
//!   the ends of the logs.
//! - `print` merges the SSTs by key range on every core, and writes the ranges out in order. `line`
//!   prints a large row without holding it whole. `rows` yields the rows one by one instead.

mod capture;
mod captured_sst;
mod doubts;
mod fold;
mod later;
mod line;
mod print;
mod rows;
mod ungathered;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_bucket::{Error as BucketError, ObjectKey};
use tidemark_crdt::{TideNo, VersionVector};

use self::capture::Version;
pub(crate) use self::capture::read_saved;
pub(crate) use self::later::LaterObjects;
use self::print::Format;
pub use self::rows::Rows;
pub(crate) use self::ungathered::Ungathered;
use crate::Store;
pub use crate::backup::incomplete_path;
use crate::backup::{BackupWriter, Origin};
use crate::history::At;
use crate::{Error, LostRange, Progress, Result, Selection};

/// How to export.
#[derive(Clone, Debug)]
pub struct Options {
    /// An earlier version to export, in place of the present one.
    pub at: Option<At>,
    /// The rows to export.
    pub rows: Selection,
    /// Where to keep the local snapshot, which is as large as the one in the bucket.
    pub temp: PathBuf,
    /// Whether to print straight from the bucket, with no local snapshot. The export then fails if
    /// a compactor sweeps a file that it has yet to read.
    // This needs no disk, but is no faster: 12.7 s against 6.6 s for 40 million rows, in single
    // runs. Off because compaction can then make the export fail. Turn it on for a quiet database,
    // if the disk cannot hold the snapshot. See journal/export.md.
    pub direct: bool,
    /// Whether to leave out the rows that damage makes unreadable, rather than fail. It overrides
    /// `direct`.
    // This rescues the rows that damage has spared; the gain was not measured. Off because the
    // result lacks rows, and is no backup. Turn it on when `repair` cannot mend a snapshot file.
    // See journal/repair.md.
    pub skip_corrupt: bool,
    /// The most threads to keep busy.
    pub threads: usize,
}

impl Default for Options {
    fn default() -> Self {
        let (temp, threads) = (std::env::temp_dir(), crate::cores());
        let (at, rows) = Default::default();
        Self { at, rows, temp, direct: false, skip_corrupt: false, threads }
    }
}

/// What an export has written.
#[derive(Clone, Debug)]
pub struct Exported {
    /// How many rows.
    pub rows: u64,
    /// The last tide that the rows include.
    pub tide: TideNo,
    /// The segments that the rows include: those of that tide, and those saved but not yet
    /// gathered.
    pub vector: VersionVector,
    /// The keys that [`Options::skip_corrupt`] left out.
    pub skipped: Vec<LostRange>,
    /// The damaged tide or segments before which [`Options::skip_corrupt`] made the export stop.
    pub stopped_at: Vec<ObjectKey>,
    /// The first object whose writes [`Options::skip_corrupt`] included, although they may never count.
    pub in_doubt: Option<ObjectKey>,
    /// Whether this is a backup that lacks rows which were not selected.
    pub is_part: bool,
    /// Whether these are plain rows of a database that remembers plain keys. An import forgets those.
    pub lacks_keys: bool,
}

/// Writes every row to `out` as JSON Lines, in key order, at one version that includes every write
/// that was saved before the call. It needs no running process. It writes to the bucket only to decide
/// whether a last write counts, which nobody else has done.
pub async fn export(
    store: impl Into<Store>,
    out: impl Write + Send + 'static,
    options: &Options,
    progress: Arc<dyn Progress>,
) -> Result<Exported> {
    let store = &store.into();
    let version = capture::capture(store, options, Format::JsonLines, &*progress).await?;
    write_rows(store, version, Format::JsonLines, out, options, &*progress).await
}

/// As [`export`], but into a backup file that an import can check, and that has the receipts of
/// plain keys. The file appears at `path`, replacing any earlier one, only once it is whole and on
/// the disk. If [`Options::skip_corrupt`] has left anything out, it appears at [`incomplete_path`]
/// instead.
pub async fn export_to_file(
    store: impl Into<Store>,
    path: &Path,
    options: &Options,
    progress: Arc<dyn Progress>,
) -> Result<Exported> {
    let store = &store.into();
    let mut backup = BackupWriter::create(path).map_err(Error::Output)?;
    let mut version = capture::capture(store, options, Format::Backup, &*progress).await?;
    // Nearly all receipts of dated keys are left out, so the horizon passes those keys.
    version.keys.horizon = version.keys.horizon.max(version.clock_ms.div_ceil(1000));
    let is_complete =
        version.lost.is_empty() && version.stopped_at.is_empty() && version.in_doubt.is_none();
    if !is_complete {
        backup = BackupWriter::create(&incomplete_path(path)).map_err(Error::Output)?;
    }
    let is_part = version.lacks_files || rows::has_others(store, &version, &options.rows).await?;
    let (Version { database, tide, keys, .. }, next_log) = (&version, version.vector.next_log);
    let origin =
        Origin { database: *database, tide: *tide, keys: *keys, next_log, is_complete, is_part };
    let out = backup.begin(origin).map_err(Error::Output)?;
    let exported = write_rows(store, version, Format::Backup, out, options, &*progress).await?;
    if is_complete {
        options.rows.check_found(exported.rows)?;
    }
    crate::run_blocking(|| backup.finish()).await.map_err(Error::Output)?;
    Ok(Exported { is_part, ..exported })
}

async fn write_rows(
    store: &Store,
    version: Version,
    format: Format,
    out: impl Write + Send + 'static,
    options: &Options,
    progress: &dyn Progress,
) -> Result<Exported> {
    let rows = match print::print(store.env(), &version, format, out, options, progress).await {
        Err(Error::Bucket(BucketError::Gone(_))) => Err(Error::TooSlow(
            "a file was swept before it was read, so the output is incomplete; \
             export again without `--direct`",
        )),
        printed => printed,
    }?;
    let lacks_keys = rows > 0 && format.lacks_keys_of(&version);
    let Version { tide, vector, lost: skipped, stopped_at, in_doubt, .. } = version;
    Ok(Exported { rows, tide, vector, skipped, stopped_at, in_doubt, is_part: false, lacks_keys })
}
