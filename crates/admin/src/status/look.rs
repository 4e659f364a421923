//! Reads the status from the bucket.

use std::time::Duration;

use tidemark_bucket::format::{Manifest, Program, TideHeader, may_be_seal};
use tidemark_bucket::{Bucket, Listed, ObjectKey, Prefix};
use tidemark_places::Places;

use super::{
    CompactorStatus, GathererStatus, LogStatus, SettingsStatus, Size, Sizes, SnapshotStatus, Status,
};
use crate::history::HistoryStatus;
use crate::newest_tide::{NewestTide, recent_manifest};
use crate::walk::Walk;
use crate::{Result, Store};

/// An idle gatherer writes a tide every second.
pub(crate) const NEXT_TIDE_TIMEOUT: Duration = Duration::from_secs(2);

/// Reads the database's status. This takes a few seconds if nobody is gathering.
pub async fn status(places: impl Into<Places>) -> Result<Status> {
    let places = &places.into();
    let bucket = places.home();
    // Where there is no database, say so before listing anything.
    recent_manifest(places).await?;
    // Listed before the tides are read, or segments that came meanwhile would count as lag.
    let list = async |folder| match places.quorum() {
        // These give only sizes, so an unsound place may stand in for one that is down.
        Some(quorum) => quorum.map_clients(Bucket::unchecked).list(folder, usize::MAX).await,
        None => bucket.list(folder, usize::MAX).await,
    };
    let (snapshots, tides, logs, joins, copies) = futures::try_join!(
        list(Prefix::Snapshots),
        list(Prefix::Tides),
        list(Prefix::Logs),
        list(Prefix::Joins),
        list(Prefix::Copies)
    )?;
    let mut newest = NewestTide::begin(places).await?;
    let is_tide_confirmed = newest.confirm().await.is_ok();
    bucket.check_not_halted()?;
    let (manifest, head) = (&newest.manifest(), &newest.header());
    let corrupt = newest.damaged_slot().map(|key| bucket.name_of(key));
    let gatherer = gatherer(newest, is_tide_confirmed).await?;
    let history = HistoryStatus::read(places, manifest).await?;
    // A move may have begun meanwhile.
    let known = bucket.known_manifest().map_or_else(|| manifest.clone(), |(known, _)| known);
    let leaving = known.places.leaving.iter().flat_map(|list| list.iter());
    let listed = places.at(known.places.version);
    let (places, spare_places) = match listed.as_ref().and_then(Places::quorum) {
        Some(quorum) => {
            let pins = tidemark_history::pin::hold_all(places, &known.history).await;
            let (places, spare) = super::quorum::look(quorum, &known, head).await;
            (places, Some(if pins.is_ok() { spare } else { 0 }))
        }
        None => (super::places::look(places, manifest, head).await, None),
    };
    let compactor = (!manifest.is_vacant()).then(|| CompactorStatus {
        name: manifest.compactor.clone(),
        version: version(manifest.compactor_program),
        epoch: manifest.epoch,
        backlog_tides: head.tide - manifest.header.tide,
    });
    Ok(Status {
        database: manifest.database.to_string(),
        tide: head.tide,
        is_tide_confirmed,
        tidemark: head.tidemark,
        corrupt,
        gatherer,
        compactor,
        logs: live_logs(head, &logs),
        snapshot: snapshot(manifest),
        history,
        sizes: Sizes {
            snapshots: size(&snapshots),
            tides: size(&tides),
            logs: size(&logs),
            joins: size(&joins),
            copies: size(&copies),
        },
        places,
        spare_places,
        moving_from: leaving.map(ToString::to_string).collect(),
        settings: settings(manifest),
    })
}

async fn gatherer(newest: NewestTide<'_>, may_watch: bool) -> Result<Option<GathererStatus>> {
    let head = newest.header();
    // A new or restored database begins at a tide which nobody gathered.
    if head.lineage.is_empty() && head.gatherer.name.is_empty() {
        return Ok(None);
    }
    Ok(Some(GathererStatus {
        name: head.gatherer.name.to_string(),
        version: version(head.gatherer.program),
        role: head.gatherer.role,
        term: head.term.to_string(),
        alive: may_watch && newest.sees_another().await?,
    }))
}

/// Whether the gatherer of the term in which `walk` ended soon stores another tide. `false` says
/// nothing about a successor.
pub(crate) async fn is_gathering(store: &Store, walk: &Walk) -> Result<bool> {
    let deadline = tokio::time::Instant::now() + NEXT_TIDE_TIMEOUT;
    while walk.damage.is_none() && tokio::time::Instant::now() < deadline {
        if let Some(size) = store.head(walk.end()).await? {
            // A seal means that a standby has taken over from this gatherer.
            return Ok(!may_be_seal(size));
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(false)
}

fn live_logs(head: &TideHeader, listed: &[Listed]) -> Vec<LogStatus> {
    let waiting: Vec<_> = (listed.iter().filter(|object| !may_be_seal(object.size)))
        .filter_map(|object| match object.key {
            ObjectKey::Segment(slot) if !head.vector.includes(slot) => Some(slot.log),
            _ => None,
        })
        .collect();
    let logs = head.owners.iter().map(|(&log, owner)| LogStatus {
        log,
        name: owner.join.name.to_string(),
        region: owner.join.region.to_string(),
        version: version(owner.join.program),
        seq: head.vector.logs.get(&log).copied().unwrap_or(0),
        floor: owner.floor,
        lag_tides: head.tide.saturating_sub(owner.floor),
        lag_segments: waiting.iter().filter(|&&of| of == log).count() as u64,
    });
    logs.collect()
}

fn version(program: Program) -> Option<String> {
    program.version.map(|it| it.to_string())
}

fn snapshot(manifest: &Manifest) -> SnapshotStatus {
    SnapshotStatus {
        generation: manifest.generation,
        tide: manifest.header.tide,
        runs: manifest.runs.len(),
        files: manifest.files().count(),
        bytes: manifest.files().map(|file| file.size()).sum(),
        rows: manifest.files().map(|file| u64::from(file.meta.data_rows())).sum(),
        receipts: manifest.files().map(|file| u64::from(file.meta.receipts)).sum(),
        tombstones: manifest.files().map(|file| u64::from(file.meta.tombstones)).sum(),
    }
}

fn size(folder: &[Listed]) -> Size {
    Size { objects: folder.len(), bytes: folder.iter().map(|object| object.size).sum() }
}

fn settings(Manifest { settings, history, .. }: &Manifest) -> SettingsStatus {
    SettingsStatus {
        retire_after_ms: settings.retire_after.as_millis() as u64,
        snapshot_every_ms: settings.snapshot_every.as_millis() as u64,
        keep_ms: settings.keep.as_millis() as u64,
        remember_ms: settings.remember.as_millis() as u64,
        history_ms: history.window.as_millis() as u64,
    }
}
