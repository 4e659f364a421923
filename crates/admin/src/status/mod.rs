//! Who is doing what, as far as the bucket shows it.
//!
//! A [`Status`] serialises as JSON for programs, and `table` lays it out for people. `look` makes
//! one from what is in the bucket, and `places` adds the mirrors, or `quorum` its places.

mod look;
mod places;
mod quorum;
mod table;

use serde::Serialize;
use tidemark_bucket::format::Role;
use tidemark_crdt::{LogId, Seq, TideNo};

pub use self::look::status;
pub(crate) use self::look::{NEXT_TIDE_TIMEOUT, is_gathering};
pub use self::places::PlaceStatus;
use crate::history::HistoryStatus;

/// A summary of a database.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The database's id.
    pub database: String,
    /// The newest tide.
    pub tide: TideNo,
    /// False if too few places of a quorum answer to rule out a later tide.
    pub is_tide_confirmed: bool,
    /// Every write still to come has seen the tides up to this one.
    pub tidemark: TideNo,
    /// The slot after the newest tide, if it is damaged.
    pub corrupt: Option<String>,
    /// Who wrote the newest tide, if anyone has yet.
    pub gatherer: Option<GathererStatus>,
    /// Who last claimed the snapshot, unless it has stepped down.
    pub compactor: Option<CompactorStatus>,
    /// The live logs.
    pub logs: Vec<LogStatus>,
    /// What the manifest names.
    pub snapshot: SnapshotStatus,
    /// What is kept of the past.
    pub history: HistoryStatus,
    /// What the bucket holds.
    pub sizes: Sizes,
    /// The database's places, if they have been named.
    pub places: Vec<PlaceStatus>,
    /// How many more places can be lost, if the places are a quorum.
    pub spare_places: Option<usize>,
    /// The places before the present ones, as `NAME=URL`, until the move from there has ended.
    pub moving_from: Vec<String>,
    /// The database's settings.
    pub settings: SettingsStatus,
}

/// The process that writes tides.
#[derive(Clone, Debug, Serialize)]
pub struct GathererStatus {
    /// The process's name.
    pub name: String,
    /// The version of its program, if it has told one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// A compactor, or a replica that stands in for one.
    pub role: Role,
    /// The gatherer's term.
    pub term: String,
    /// Whether a new tide came while we watched.
    pub alive: bool,
}

/// The process that writes the snapshot.
#[derive(Clone, Debug, Serialize)]
pub struct CompactorStatus {
    /// The process's name.
    pub name: String,
    /// The version of its program, if it has told one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// The compactor's epoch.
    pub epoch: u64,
    /// The tides that the compactor has yet to fold.
    pub backlog_tides: u64,
}

/// One replica's log.
#[derive(Clone, Debug, Serialize)]
pub struct LogStatus {
    /// The log's id.
    pub log: LogId,
    /// The replica's name.
    pub name: String,
    /// The replica's region.
    pub region: String,
    /// The version of its program, if it has told one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// The log's last segment in a tide.
    pub seq: Seq,
    /// The newest tide that the replica is known to have applied.
    pub floor: TideNo,
    /// The number of tides after `floor`. An idle replica reports only now and then.
    pub lag_tides: u64,
    /// The log's segments that are saved and in no tide yet.
    pub lag_segments: u64,
}

/// The snapshot.
#[derive(Clone, Debug, Serialize)]
pub struct SnapshotStatus {
    /// The manifest's generation.
    pub generation: u64,
    /// The last tide in the snapshot.
    pub tide: TideNo,
    /// The number of runs.
    pub runs: usize,
    /// The number of files.
    pub files: usize,
    /// The total size of the files.
    pub bytes: u64,
    /// The rows in the files. A row with changes in several runs counts once for each.
    pub rows: u64,
    /// How many of the rows have a tombstone.
    pub tombstones: u64,
    /// The receipts of idempotency keys in the files. They do not count as rows.
    pub receipts: u64,
}

/// Everything in the bucket, including what waits to be swept.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "each is the folder of the same name")]
pub struct Sizes {
    pub snapshots: Size,
    pub tides: Size,
    pub logs: Size,
    pub joins: Size,
    pub copies: Size,
}

/// The size of a folder.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Size {
    /// The number of objects.
    pub objects: usize,
    /// The total size of the objects.
    pub bytes: u64,
}

/// The database's [`Settings`](tidemark_bucket::format::Settings).
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "each is the setting of the same name")]
pub struct SettingsStatus {
    pub retire_after_ms: u64,
    pub snapshot_every_ms: u64,
    pub keep_ms: u64,
    pub remember_ms: u64,
    pub history_ms: u64,
}
