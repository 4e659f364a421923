//! The manifests, tides and segments that format 3 stored, and what they mean today.
//!
//! `tidemark upgrade` rewrites only the manifest. All other objects stay as they are until they are
//! swept, and are converted whenever they are read. The layouts here must never change. The
//! metadata in old rows is converted by [`tidemark_crdt::metadata`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use tidemark_crdt::{KeyWindow, LogId, Op, Seq, TideNo, Timestamp, VersionVector, Write, WriteKey};

use super::frame::{self, Extensions, Kind, Unpacked};
use super::tide::EnvelopeValue;
use super::{
    Clocks, Features, GathererInfo, Manifest, Owners, Reading, Run, Segment, SendTiming, Settings,
    TideHeader, TideId,
};
use crate::{Error, Nonce, ObjectKey, Result};

/// The tag of a segment's extension that says how far below its timestamp each write's values rank.
const VALUE_LAGS: u16 = 4;

#[derive(Deserialize)]
pub(super) struct OldManifest {
    database: Nonce,
    features: Features,
    generation: u64,
    epoch: u64,
    compactor: String,
    compactor_understands: Features,
    opened: bool,
    settings: Settings,
    header: OldHeader,
    runs: Vec<Run>,
}

/// The manifest that `old` stands for, without its extensions.
pub(super) fn manifest(old: OldManifest) -> Manifest {
    Manifest {
        features: old.features,
        generation: old.generation,
        epoch: old.epoch,
        compactor: old.compactor,
        compactor_understands: old.compactor_understands,
        opened: old.opened,
        runs: old.runs,
        header: Arc::new(header(old.header)),
        ..Manifest::new(old.database, Nonce(0), old.settings)
    }
}

/// The contents of a tide's envelope.
pub(super) fn tide((old, timing, sst): EnvelopeValue<OldHeader>) -> EnvelopeValue<TideHeader> {
    (header(old), timing, sst)
}

#[derive(Deserialize)]
pub(super) struct OldHeader {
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

/// Checks and decodes the segment at `key`, and the one that it carries.
pub(super) fn decode_segment(key: ObjectKey, bytes: &[u8]) -> Result<Segment> {
    let Unpacked { value, extensions, .. } = frame::unpack(key, Kind::Segment, bytes)?;
    let carrier = segment(key, (value, extensions))?;
    if carrier.carried.is_empty() {
        return Ok(carrier);
    }
    let previous = segment(key, frame::deserialize(key, &carrier.carried)?)?;
    Ok(carrier.carrying(&previous))
}

fn segment(key: ObjectKey, (old, extensions): (OldSegment, Extensions)) -> Result<Segment> {
    let ObjectKey::Segment(at) = key else { return Err(Error::corrupt(key, "it is in no log")) };
    let mut lags = frame::get_extension::<Vec<u64>>(key, &extensions, VALUE_LAGS)?.into_iter();
    let write = |(seen, timestamp, ops): (_, Timestamp, _)| {
        let of_values = timestamp.saturating_sub(lags.next().unwrap_or(0));
        Arc::new(Write::of_format_3(at.log, seen, of_values, ops))
    };
    let segment = Segment {
        send_timing: old.send_timing,
        wall_clock_ms: old.wall_clock_ms,
        acknowledged: old.acknowledged,
        floor: old.floor,
        oldest_seen: old.floor,
        wants_drain: old.wants_drain,
        writes: old.writes.into_iter().map(write).collect(),
        ..Segment::empty(old.applied)
    };
    Segment::complete(key, segment, extensions)
}
