//! Bulk loading by external merge sort: JSON Lines in any order become the bottom run of a new
//! database.
//!
//! ```text
//! input ─► chunks of lines ─► parse and sort ─► spills ─► merge by key range ─► snapshot files
//!          one thread         every core        on disk   every core            in the bucket
//! ```
//!
//! - `parse` turns lines into rows, and `batch` sorts as many as its share of the memory holds.
//! - `long_line` reads a row that is too large for that, and sorts its elements on disk.
//! - `grammar` says what a line may hold, for both, and `warnings` counts the doubtful lines.
//! - `spill` keeps a sorted batch on disk, compressed about as well as the snapshot will be.
//! - `merge` cuts the key space into ranges, makes a file of each, and frees the spills that it has
//!   passed.
//! - `horizon` decides which dated keys the database rejects.
//! - `claim` makes the import atomic. No reader knows of a file until one swap of the manifest
//!   names them all, and that swap fails if anyone has opened the database meanwhile.
//! - `traces` tells other commands whether there has been an import.

mod batch;
mod claim;
mod grammar;
mod horizon;
mod long_line;
mod merge;
mod parse;
mod spill;
pub(crate) mod traces;
mod warnings;

use std::io::Read;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidemark_places::Places;

use self::claim::Claim;
pub use self::parse::parse_row;
pub use self::warnings::Lines;
use self::warnings::Warnings;
use crate::places::fill_all;
use crate::scratch::Scratch;
use crate::{Error, Progress, Result, backup};

/// How to import.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where to keep the sorted batches. They take about as much room as the database will.
    pub temp: PathBuf,
    /// Roughly the most memory to use, in bytes. With little of it, fewer threads work.
    pub memory: usize,
    /// The most threads to use.
    pub threads: usize,
    /// The size that snapshot files should come near.
    pub file_size: usize,
    /// Whether to take a plain export of a database that remembered plain keys.
    pub forget_keys: bool,
}

impl Default for Options {
    fn default() -> Self {
        let threads = crate::cores();
        let memory = (threads * (128 << 20)).clamp(512 << 20, 4 << 30);
        Self {
            temp: std::env::temp_dir(),
            memory,
            threads,
            file_size: 32 << 20,
            forget_keys: false,
        }
    }
}

/// What an import has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Imported {
    /// Rows. One without a field does not exist, and is not counted.
    pub rows: u64,
    /// The receipts of idempotency keys, which only a backup has.
    pub receipts: u64,
    /// Snapshot files.
    pub files: usize,
    /// The total size of the snapshot files.
    pub bytes: u64,
    /// The rows whose `_expires` is no deadline. They are stored unchanged, and never expire.
    pub invalid_deadlines: Option<Lines>,
    /// The rows that were left out, because they have no field.
    pub without_fields: Option<Lines>,
    /// The setting that the database has taken from the backup, if the backup had it.
    pub remember: Option<Duration>,
    /// Whether the backup is from an export that left out what was damaged.
    pub incomplete: bool,
    /// Whether the manifest's copy could not be stored. The rows are imported all the same.
    pub lacks_manifest_copy: bool,
    /// Whether the rows could not be copied to every other place. They are imported all the same.
    pub has_unfilled_place: bool,
}

/// Loads the rows in `input`, which has `size` bytes if that is known, into a database on which
/// no replica or compactor has run. `input` is plain JSON Lines, or a backup, which must be whole.
///
/// After any error but [`Error::Unknown`] the database has none of the rows.
pub async fn import(
    places: impl Into<Places>,
    input: impl Read + Send + 'static,
    size: Option<u64>,
    options: &Options,
    progress: Arc<dyn Progress>,
) -> Result<Imported> {
    let places = &places.into();
    let bucket = places.home();
    let scratch = Arc::new(Scratch::new(&options.temp)?);
    let Some(claim) = Claim::make(bucket).await? else {
        // That import may have been interrupted after its swap.
        let stored = store_manifest_copy(places).await;
        return Err(match stored.and(Box::pin(fill_all(places, &*progress)).await) {
            Ok(()) => Error::AlreadyImported,
            Err(why) => Error::ImportNotCopied(why.into()),
        });
    };

    progress.begin("sorting", size);
    let warnings = Arc::new(Warnings::default());
    let (spills, mut keys) = {
        let warnings = warnings.clone();
        let (scratch, options, progress) = (scratch.clone(), options.clone(), progress.clone());
        crate::run_blocking(move || {
            let (spills, keys) =
                backup::read_rows(input, options.forget_keys, |rows, receipts| {
                    parse::sort(rows, receipts, &warnings, &scratch, &options, &*progress)
                })?;
            merge::merge_until_few(spills, &scratch, &options).map(|spills| (spills, keys))
        })
        .await?
    };
    claim.check().await?;
    if !keys.has_later_receipts() {
        keys.raise_horizon(horizon::after(horizon::clocks_ms(bucket))?);
    }

    let stored = async {
        let files =
            merge::store(places, claim.epoch(), spills, scratch, options, progress.clone()).await?;
        let imported = Imported {
            rows: files.iter().map(|file| u64::from(file.meta.data_rows())).sum(),
            receipts: files.iter().map(|file| u64::from(file.meta.receipts)).sum(),
            files: files.len(),
            bytes: files.iter().map(|file| file.size()).sum(),
            invalid_deadlines: warnings.invalid_deadlines.total(),
            without_fields: warnings.without_fields.total(),
            remember: keys.remember(),
            incomplete: keys.incomplete,
            lacks_manifest_copy: false,
            has_unfilled_place: false,
        };
        horizon::wait_for(bucket, keys.horizon()).await;
        claim.publish(files, keys).await.map(|()| imported)
    };
    match stored.await {
        Err(error) if !matches!(error, Error::Unknown(_)) => {
            // Whatever this misses is swept by the next import, or by the first compactor.
            claim.withdraw().await.ok();
            Err(error)
        }
        Ok(imported) => {
            let lacks_manifest_copy = store_manifest_copy(places).await.is_err();
            let has_unfilled_place = Box::pin(fill_all(places, &*progress)).await.is_err();
            Ok(Imported { lacks_manifest_copy, has_unfilled_place, ..imported })
        }
        unknown => unknown,
    }
}

/// Stores the copy from which `repair` can put the published manifest back.
async fn store_manifest_copy(places: &Places) -> Result<()> {
    let published = places.home().manifest().await?.value;
    Ok(places.home().store_manifest_copy(&published).await?)
}
