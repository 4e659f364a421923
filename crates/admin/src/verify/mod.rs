//! Looking for damage, in a database that may be in full use.
//!
//! - `rules` says what must hold of a manifest, of one header after another, and of a table.
//! - `contents` reads each object of the logs and the tides, and `history` checks that they join
//!   up with the snapshot.
//! - `snapshot` reads the snapshot's files, until it has seen all that one manifest names.

mod contents;
mod history;
mod rules;
mod snapshot;

use std::fmt;
use std::sync::Arc;

use tidemark_bucket::{Bucket, Error as BucketError, Key};
use tidemark_crdt::TideNo;

pub(crate) use self::contents::Content;
pub(crate) use self::history::History;
pub(crate) use self::snapshot::Snapshot;
use crate::{Error, Progress, Result};

/// The [`Problem::why`] of an object that has been lost.
pub(crate) const MISSING: &str = "it is missing";

/// A bad object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// Which.
    pub key: Key,
    /// What is wrong with it.
    pub why: String,
    /// False if what it held is safe elsewhere, or never counted.
    pub needed: bool,
}

impl Problem {
    pub(crate) fn new(key: Key, why: impl ToString) -> Self {
        Self { key, why: why.to_string(), needed: true }
    }

    /// The problem that `error` reports, or else the error.
    pub(crate) fn of(error: impl Into<Error>) -> Result<Self> {
        match error.into() {
            Error::Bucket(BucketError::Corrupt { key, why }) => Ok(Self::new(key, why)),
            other => Err(other),
        }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let aside = if self.needed { "" } else { " (the database no longer depends on it)" };
        write!(f, "{} is corrupt: {}{aside}", self.key, self.why)
    }
}

/// What was checked, and what was found.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The newest tide that can be reached from the snapshot.
    pub tide: TideNo,
    /// Files checked.
    pub files: usize,
    /// The rows in those files. One with changes in several runs counts once for each.
    pub rows: u64,
    /// The bytes in those files.
    pub bytes: u64,
    /// Slots of the tide log checked.
    pub tides: usize,
    /// Slots of replicas' logs checked.
    pub segments: usize,
    /// The bad objects. The database is sound if there are none.
    pub problems: Vec<Problem>,
}

/// Checks every object, and that the snapshot, the tides and the logs join without gap or overlap.
pub async fn verify(bucket: &Bucket, progress: Arc<dyn Progress>) -> Result<Report> {
    if let Err(error) = bucket.manifest().await {
        return Ok(Report { problems: vec![Problem::of(error)?], ..Report::default() });
    }
    let History { walk, tides, segments, mut problems, .. } =
        History::check(bucket, &*progress).await?;
    let Snapshot { files, rows, bytes, damage } = Snapshot::check(bucket, &*progress).await?;
    problems.extend(damage.into_iter().map(|(problem, _)| problem));
    let (tides, segments) = (tides.len(), segments.len());
    Ok(Report { tide: walk.head.tide, files, rows, bytes, tides, segments, problems })
}
