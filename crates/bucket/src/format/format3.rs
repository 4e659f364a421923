//! The objects that format 3 stored, and what they mean today.
//!
//! `tidemark upgrade` rewrites only the manifest. All other objects stay as they are until they are
//! swept, and are converted whenever they are read. The layouts here must never change. The
//! metadata in old rows is converted by [`tidemark_crdt::metadata`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use tidemark_crdt::{
    CommitMode, KeyWindow, LogId, Op, Seq, Span, TideNo, Timestamp, VersionVector, Write, WriteKey,
};

use super::frame::{self, Extensions, Kind};
use super::tide::EnvelopeValue;
use super::{
    Announcements, Clocks, Features, File, GathererInfo, Manifest, Owners, Reading, Run, SavedMark,
    Segment, SendTiming, Settings, TideHeader, TideId,
};
use crate::sst::{Continuation, KeyRange, SstMeta};
use crate::{Error, FileName, Nonce, ObjectKey, Result};

/// The required features are ignored. The only one was that of keyed writes, which are now always on.
fn deserialize<T: DeserializeOwned>(key: ObjectKey, plain: &[u8]) -> Result<(T, Extensions)> {
    let (Features(_), value, by_tag) =
        postcard::from_bytes(plain).map_err(|why| Error::corrupt(key, why))?;
    Ok((value, Extensions { key, by_tag }))
}

#[derive(Deserialize)]
struct OldManifest {
    database: Nonce,
    _features: Features,
    generation: u64,
    epoch: u64,
    compactor: String,
    compactor_understands: Features,
    opened: bool,
    settings: Settings,
    header: OldHeader,
    runs: Vec<OldRun>,
}

#[derive(Deserialize)]
struct OldRun {
    span: Span,
    tidemark: TideNo,
    keys: KeyRange,
    files: Vec<(FileName, OldMeta)>,
}

#[derive(Deserialize)]
struct OldMeta(#[serde(with = "OldMetaFields")] SstMeta);

#[derive(Deserialize)]
#[serde(remote = "SstMeta")]
struct OldMetaFields {
    first: Vec<u8>,
    last: Vec<u8>,
    rows: u32,
    receipts: u32,
    latest_until: Option<u64>,
    tombstones: u32,
    rows_with_metadata: u32,
    blocks_size: u32,
    index_size: u32,
    filter_size: u32,
    parts_size: u32,
    continuation: Option<Continuation>,
    #[serde(skip)]
    earliest_deadline_ms: u64,
}

pub(super) fn manifest(bytes: &[u8]) -> Result<Manifest> {
    let (plain, _) = frame::open(ObjectKey::Manifest, Kind::Manifest, bytes)?;
    let (old, extensions) = deserialize::<OldManifest>(ObjectKey::Manifest, &plain)?;
    let mut deadlines = extensions.get::<Vec<u64>>(3)?.into_iter();
    let mut file = |(name, OldMeta(meta))| {
        let earliest_deadline_ms = deadlines.next().unwrap_or(0);
        File { name, meta: SstMeta { earliest_deadline_ms, ..meta } }
    };
    let run = |OldRun { span, tidemark, keys, files }| {
        let files = files.into_iter().map(&mut file).collect();
        Run { span, tidemark, keys, files }
    };
    Ok(Manifest {
        features: Features::NONE,
        generation: old.generation,
        epoch: old.epoch,
        compactor: old.compactor,
        compactor_program: old.compactor_understands.into(),
        opened: old.opened,
        runs: old.runs.into_iter().map(run).collect(),
        header: Arc::new(header(old.header)),
        retention: extensions.get(1).unwrap_or_default(),
        claim: extensions.get(4)?,
        ages: extensions.get(9).unwrap_or_default(),
        ..Manifest::new(old.database, Nonce(0), old.settings)
    })
}

/// The contents of a tide's envelope, from its decompressed payload.
pub(super) fn tide(key: ObjectKey, plain: &[u8]) -> Result<EnvelopeValue> {
    let ((old, send_timing, sst), extensions) =
        deserialize::<(OldHeader, SendTiming, Option<(OldMeta, u32)>)>(key, plain)?;
    let announcements = Announcements {
        awaited_homes: extensions.get(2)?,
        dropped: extensions.get(3)?,
        offer: extensions.get(4)?,
        is_deduced: extensions.get(5)?,
        ..send_timing.into()
    };
    Ok((header(old), announcements, sst.map(|(OldMeta(meta), checksum)| (meta, checksum))))
}

/// Format 3 stored this as a signal.
pub(super) fn saved_mark(key: ObjectKey, bytes: &[u8]) -> Result<SavedMark> {
    let (saved, extensions) = deserialize::<u32>(key, &frame::open(key, Kind::Signal, bytes)?.0)?;
    Ok(SavedMark { owner: Nonce(extensions.get(1)?), saved: saved.into() })
}

#[derive(Deserialize)]
struct OldHeader {
    term: Nonce,
    gatherer: GathererInfo,
    tide: TideNo,
    lineage: Vec<TideId>,
    acknowledged: TideNo,
    next_may_be_large: bool,
    clock_ms: u64,
    clock_unconfirmed_ms: u64,
    _clock_is_current: bool,
    _clock_step_ms: u64,
    _excess_uptime_ms: u64,
    remember: Duration,
    uptime: Duration,
    horizon: u64,
    #[serde(with = "super::live_logs::vector")]
    vector: VersionVector,
    owners: Owners,
    tidemark: TideNo,
    _max_timestamp: Timestamp,
    drain_asked: TideNo,
    drained: TideNo,
    caught_up: TideNo,
    damaged_logs: BTreeSet<LogId>,
}

fn header(mut old: OldHeader) -> TideHeader {
    // Rows and keys expired by this time.
    let time_s = old.clock_ms.saturating_sub(old.clock_unconfirmed_ms) / 1000;
    let reading = Reading { time_s, uptime_s: old.uptime.as_secs() };
    old.owners.values_mut().for_each(|owner| owner.clock = reading);
    TideHeader {
        term: old.term,
        gatherer: old.gatherer,
        tide: old.tide,
        lineage: old.lineage,
        acknowledged: old.acknowledged,
        next_may_be_large: old.next_may_be_large,
        clocks: Clocks::at(reading),
        keys: KeyWindow::of_format_3(old.remember, old.uptime, old.horizon, old.vector.next_log),
        vector: old.vector,
        owners: old.owners,
        tidemark: old.tidemark,
        open_from: WriteKey::open_from(old.clock_ms),
        drain_asked: old.drain_asked,
        drained: old.drained,
        caught_up: old.caught_up,
        damaged_logs: old.damaged_logs,
        placement: Default::default(),
    }
}

#[derive(Deserialize)]
struct OldSegment {
    send_timing: SendTiming,
    wall_clock_ms: u64,
    acknowledged: Seq,
    applied: TideId,
    floor: TideNo,
    wants_drain: bool,
    /// Each has its `seen`, its timestamp and its operations.
    writes: Vec<(TideNo, Timestamp, Vec<Op>)>,
}

/// The segment at `key`. The one that it carries is converted too.
pub(super) fn segment(key: ObjectKey, bytes: &[u8]) -> Result<Segment> {
    let (carrier, carried) = segment_and_carried(key, &frame::open(key, Kind::Segment, bytes)?.0)?;
    let Some(carried) = carried else { return Ok(carrier) };
    Ok(carrier.carrying(&segment_and_carried(key, &carried)?.0))
}

fn segment_and_carried(key: ObjectKey, plain: &[u8]) -> Result<(Segment, Option<Vec<u8>>)> {
    let ObjectKey::Segment(at) = key else { return Err(Error::corrupt(key, "it is in no log")) };
    let (old, mut extensions) = deserialize::<OldSegment>(key, plain)?;
    let mut commit_modes = extensions.get::<Vec<_>>(1)?.into_iter();
    // How far below its timestamp each write's values rank.
    let mut lags = extensions.get::<Vec<u64>>(4)?.into_iter();
    let write = |(seen, timestamp, ops): (_, Timestamp, _)| {
        let of_values = timestamp.saturating_sub(lags.next().unwrap_or(0));
        let (is_proposal, receipt) = commit_modes.next().unwrap_or((false, None));
        let commit_mode = CommitMode { is_proposal, receipt, ..CommitMode::default() };
        Arc::new(Write { commit_mode, ..Write::of_format_3(at.log, seen, of_values, ops) })
    };
    let segment = Segment {
        send_timing: old.send_timing,
        wall_clock_ms: old.wall_clock_ms,
        acknowledged: old.acknowledged,
        floor: old.floor,
        oldest_seen: old.floor,
        wants_drain: old.wants_drain,
        writes: old.writes.into_iter().map(write).collect(),
        awaited_homes: extensions.get(2)?,
        ..Segment::empty(old.applied)
    };
    Ok((segment, extensions.by_tag.remove(&3)))
}
