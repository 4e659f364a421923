//! Writing out every row, at one version.
//!
//! Readers pin nothing, so the files of a version may be swept seconds after it was current, while
//! printing it takes minutes and whoever reads the output may be slower still. An export therefore
//! has two stages, and prints nothing in the first:
//!
//! - `capture` copies a whole version, still compressed, to the local disk. `held` is such a copy,
//!   and `fold` makes a few of them out of many tides.
//! - `print` merges the copies by key range on every core, and writes the ranges out in order.

mod capture;
mod fold;
mod held;
mod print;

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use tidemark_bucket::format::Header;
use tidemark_bucket::{Bucket, Error as BucketError, Key};

use crate::{Error, LostRange, Progress, Result};

/// How to export.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where to keep the copy, which is as large as the snapshot.
    pub temp: PathBuf,
    /// Whether to print straight from the bucket, with no copy of the snapshot. The export then
    /// fails if a compactor sweeps a file that it has yet to read.
    pub direct: bool,
    /// Whether to leave out what damage has made unknowable, rather than fail. It overrides
    /// `direct`.
    pub skip_corrupt: bool,
    /// The most threads to keep busy.
    pub threads: usize,
}

impl Default for Options {
    fn default() -> Self {
        let (temp, threads) = (std::env::temp_dir(), crate::cores());
        Self { temp, direct: false, skip_corrupt: false, threads }
    }
}

/// What an export has written.
#[derive(Clone, Debug)]
pub struct Exported {
    /// How many rows.
    pub rows: u64,
    /// The tide whose state they are, and its version vector.
    pub version: Arc<Header>,
    /// The keys that [`Options::skip_corrupt`] left out.
    pub skipped: Vec<LostRange>,
    /// The damaged tide, if [`Options::skip_corrupt`] made it stop short of one.
    pub stopped_at: Option<Key>,
}

/// Writes every row to `out` as JSON Lines, in key order, at one version that is no older than
/// the newest tide at the time of the call.
pub async fn export(
    bucket: &Bucket,
    out: impl Write + Send + 'static,
    options: &Options,
    progress: Arc<dyn Progress>,
) -> Result<Exported> {
    let version = capture::capture(bucket, options, &*progress).await?;
    let rows = match print::print(bucket.env(), &version, out, options, &*progress).await {
        Err(Error::Bucket(BucketError::Gone(_))) => Err(Error::Outrun(
            "a file was swept before it was read, so the output is incomplete; \
             export again without `--direct`",
        )),
        printed => printed,
    }?;
    Ok(Exported {
        rows,
        version: version.header,
        skipped: version.lost,
        stopped_at: version.stopped_at,
    })
}
