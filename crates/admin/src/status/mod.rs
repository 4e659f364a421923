//! Who is doing what, as far as the bucket shows it.
//!
//! A [`Status`] serialises as JSON for programs, and `table` lays it out for people.

mod table;

use std::time::Duration;

use serde::Serialize;
use tidemark_bucket::format::{Manifest, Role, Seal, Settings};
use tidemark_bucket::{Bucket, Folder, Key, Listed};
use tidemark_crdt::{LogId, Seq, TideNo};

use crate::Result;
use crate::walk::Walk;

/// An idle gatherer writes a tide every second.
const HEARTBEAT_WITHIN: Duration = Duration::from_secs(2);

/// A database at a glance.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Its id.
    pub database: String,
    /// The newest tide.
    pub tide: TideNo,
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
    /// What the bucket holds.
    pub sizes: Sizes,
    /// What was chosen when it was created.
    pub settings: SettingsStatus,
}

/// The process that writes tides.
#[derive(Clone, Debug, Serialize)]
pub struct GathererStatus {
    /// Its name.
    pub name: String,
    /// A compactor, or a replica that stands in for one.
    pub role: Role,
    /// Its term.
    pub term: String,
    /// Whether a new tide came while we watched.
    pub alive: bool,
}

/// The process that writes the snapshot.
#[derive(Clone, Debug, Serialize)]
pub struct CompactorStatus {
    /// Its name.
    pub name: String,
    /// Its epoch.
    pub epoch: u64,
    /// The tides that it has yet to fold.
    pub backlog_tides: u64,
}

/// One replica's log.
#[derive(Clone, Debug, Serialize)]
pub struct LogStatus {
    /// Its id.
    pub log: LogId,
    /// The replica's name.
    pub name: String,
    /// The replica's region.
    pub region: String,
    /// Its last segment in a tide.
    pub seq: Seq,
    /// The newest tide that the replica is known to have applied.
    pub floor: TideNo,
    /// The tides since then. An idle replica reports only now and then.
    pub lag_tides: u64,
    /// Its segments that are saved and in no tide yet.
    pub lag_segments: u64,
}

/// The snapshot.
#[derive(Clone, Debug, Serialize)]
pub struct SnapshotStatus {
    /// The manifest's generation.
    pub generation: u64,
    /// The last tide in it.
    pub tide: TideNo,
    /// Its runs.
    pub runs: usize,
    /// Its files.
    pub files: usize,
    /// The bytes in those.
    pub bytes: u64,
    /// The rows in those. One with changes in several runs counts once for each.
    pub rows: u64,
    /// How many of them have a tombstone.
    pub tombstones: u64,
}

/// Everything in the bucket, including what waits to be swept.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "each is the folder of the same name")]
pub struct Sizes {
    pub snapshots: Size,
    pub tides: Size,
    pub logs: Size,
    pub joins: Size,
}

/// The size of a folder.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Size {
    /// Its objects.
    pub objects: usize,
    /// The bytes in those.
    pub bytes: u64,
}

/// The database's [`Settings`].
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "each is the setting of the same name")]
pub struct SettingsStatus {
    pub retire_after_ms: u64,
    pub snapshot_every_ms: u64,
    pub keep_ms: u64,
}

/// Looks at the database. It takes a few seconds if nobody is gathering.
pub async fn status(bucket: &Bucket) -> Result<Status> {
    bucket.manifest().await?;
    // Listed before the tides are read, or segments that came meanwhile would count as lag.
    let list = |folder| bucket.list(folder, usize::MAX);
    let (snapshots, tides, logs, joins) = futures::try_join!(
        list(Folder::Snapshots),
        list(Folder::Tides),
        list(Folder::Logs),
        list(Folder::Joins)
    )?;
    let walk = Walk::to_end(bucket, &mut ()).await?;
    let (manifest, head) = (&walk.manifest, &walk.head);
    let gatherer = match head.tide {
        1 => None,
        _ => Some(GathererStatus {
            name: head.gatherer.name.to_string(),
            role: head.gatherer.role,
            term: head.term.to_string(),
            alive: walk.damage.is_none() && fills_soon(bucket, walk.end()).await?,
        }),
    };
    let compactor = (!manifest.is_vacant()).then(|| CompactorStatus {
        name: manifest.compactor.clone(),
        epoch: manifest.epoch,
        backlog_tides: head.tide - manifest.header.tide,
    });
    let size =
        |all: &[Listed]| Size { objects: all.len(), bytes: all.iter().map(|o| o.size).sum() };
    let Settings { retire_after, snapshot_every, keep } = manifest.settings;
    let [retire_after_ms, snapshot_every_ms, keep_ms] =
        [retire_after, snapshot_every, keep].map(|time| time.as_millis() as u64);
    Ok(Status {
        database: manifest.database.to_string(),
        tide: head.tide,
        tidemark: head.tidemark,
        corrupt: walk.damage.as_ref().map(|_| walk.end().to_string()),
        gatherer,
        compactor,
        logs: live_logs(&walk, &logs),
        snapshot: snapshot(manifest),
        sizes: Sizes {
            snapshots: size(&snapshots),
            tides: size(&tides),
            logs: size(&logs),
            joins: size(&joins),
        },
        settings: SettingsStatus { retire_after_ms, snapshot_every_ms, keep_ms },
    })
}

async fn fills_soon(bucket: &Bucket, slot: Key) -> Result<bool> {
    let deadline = tokio::time::Instant::now() + HEARTBEAT_WITHIN;
    while tokio::time::Instant::now() < deadline {
        if bucket.head(slot).await?.is_some() {
            return Ok(true);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(false)
}

fn live_logs(walk: &Walk, listed: &[Listed]) -> Vec<LogStatus> {
    let head = &walk.head;
    let waiting: Vec<_> = (listed.iter().filter(|object| object.size > Seal::SIZE))
        .filter_map(|object| match object.key {
            Key::Segment(slot) if !head.vector.includes(slot) => Some(slot.log),
            _ => None,
        })
        .collect();
    let logs = head.owners.iter().map(|(&log, owner)| LogStatus {
        log,
        name: owner.join.name.to_string(),
        region: owner.join.region.to_string(),
        seq: head.vector.logs.get(&log).copied().unwrap_or(0),
        floor: owner.floor,
        lag_tides: head.tide.saturating_sub(owner.floor),
        lag_segments: waiting.iter().filter(|&&of| of == log).count() as u64,
    });
    logs.collect()
}

fn snapshot(manifest: &Manifest) -> SnapshotStatus {
    SnapshotStatus {
        generation: manifest.generation,
        tide: manifest.header.tide,
        runs: manifest.runs.len(),
        files: manifest.files().count(),
        bytes: manifest.files().map(|file| file.size()).sum(),
        rows: manifest.files().map(|file| u64::from(file.meta.rows)).sum(),
        tombstones: manifest.files().map(|file| u64::from(file.meta.tombstones)).sum(),
    }
}
