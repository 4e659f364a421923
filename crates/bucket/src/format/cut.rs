//! Cuts: the gatherer's decisions about each tide (rule K9 in `docs/protocol.md`). No I/O.
//!
//! This is command logging. A tide follows from the header before it, from its segments and from its
//! cut, so a lost tide can be made again with the same bytes. The gatherer and `repair` both turn
//! segments into a tide with an [`Intake`].
//!
//! A cut holds the tide's envelope as it is, whatever fields that has. It leaves out only the large
//! parts that the segments determine: the live logs and the times of the writes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_crdt::{Dot, LogId, Position, Write};

use super::frame::{self, Kind};
use super::tide::{deserialize_envelope, serialize_envelope};
use super::{
    Announcements, Features, LostOps, Owners, Segment, TideEncoder, TideHeader, TideId, WriteTimes,
};
use crate::{Error, ObjectKey, Result};

/// The segments that go into one tide.
#[derive(Default)]
pub struct Intake {
    /// Their writes, in any order of the logs until they are sorted.
    writes: Vec<(Dot, Arc<Write>)>,
    /// The segments, without their writes.
    segments: Vec<(LogId, Segment)>,
    /// The log of the first write, even if that is dropped.
    first_log: Option<LogId>,
    /// Differs if `repair` has emptied or rewritten one of the segments.
    checksum: u32,
    /// Whether the tide lists its [lost operations](Announcements::lost). Its cut says so, since an
    /// earlier program made the same tide without them.
    lists_lost: bool,
}

impl Intake {
    /// Adds the next `segment` of a log.
    pub fn push(&mut self, position: Position, segment: Segment) {
        let Segment { applied, wall_clock_ms, writes, .. } = segment;
        let marks = [applied.term.0, applied.tide, wall_clock_ms, writes.len() as u64];
        let sum = frame::checksum(marks.map(u64::to_le_bytes).as_flattened(), position.log);
        self.checksum = self.checksum.wrapping_add(sum);
        self.first_log = self.first_log.or(writes.first().map(|_| position.log));
        self.lists_lost = self.lists_lost || writes.iter().any(|it| it.can_displace_others());
        self.writes.extend((0..).map(|index| Dot { position, index }).zip(writes));
        let rest = Segment { writes: Vec::new(), carried: Vec::new(), ..segment };
        self.segments.push((position.log, rest));
    }

    /// Whether the segments have any write.
    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    /// The writes, in their order in the tide.
    pub fn writes(&mut self) -> &[(Dot, Arc<Write>)] {
        self.sort();
        &self.writes
    }

    /// Puts the writes in the order of [`Cut::slots`], however the logs were interleaved. The order
    /// decides what a tide holds, and a cut records only the first log.
    fn sort(&mut self) {
        let first = self.first_log;
        self.writes.sort_by_key(|(dot, _)| (Some(dot.position.log) < first, dot.position.log));
    }

    /// Returns the writes for the [`TideEncoder`] of the tide with `header`, and puts their times in
    /// its `announcements`. Those have the verdicts on the proposals.
    pub fn finish(
        mut self,
        before: &TideHeader,
        header: &TideHeader,
        announcements: &mut Announcements,
    ) -> Vec<(LogId, Arc<Write>)> {
        self.sort();
        announcements.lost = self.lists_lost.then(LostOps::default);
        let dropped = BTreeSet::from_iter(&announcements.dropped);
        let refused = BTreeMap::from_iter(announcements.refused.iter().copied());
        self.writes.retain_mut(|(dot, write)| {
            refused.get(dot).into_iter().for_each(|&decision| write.refuse(decision));
            write.set_receipt_expiry(&header.keys);
            !dropped.contains(dot)
        });
        let by_log = self.writes.chunk_by(|a, b| a.0.position.log == b.0.position.log);
        announcements.write_times = WriteTimes::of(by_log.filter_map(|of_log| {
            let region = &*before.owners.get(&of_log[0].0.position.log)?.join.region;
            Some((region, of_log.iter().map(|(_, write)| write.timestamp)))
        }));
        self.writes.into_iter().map(|(dot, write)| (dot.position.log, write)).collect()
    }

    /// The owners of `before`, as these segments change them in the tide with `header`.
    fn expected_owners(&self, before: &TideHeader, header: &TideHeader) -> Owners {
        let mut owners = before.owners.clone();
        for (log, segment) in &self.segments {
            if let Some(owner) = owners.get_mut(log) {
                owner.include(segment, header.keys.uptime);
            }
        }
        owners
    }
}

/// All that it takes to make one tide again from its segments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The tide.
    pub id: TideId,
    /// How many earlier cuts the tide repeats.
    pub repeats: usize,
    /// The tide's envelope. Of the live logs it has only the owners that differ from the expected ones.
    envelope: Vec<u8>,
    /// For each [possible log](possible_logs), 0 if it is retired, and otherwise 1 more than the
    /// number of its segments. The tide that retires a log holds none of them (rule G3).
    taken: Vec<u64>,
    /// These two are those of the [`Intake`].
    first_log: Option<LogId>,
    checksum: u32,
}

/// The logs that can be live in the tide after `before`, each with its last included segment.
fn possible_logs(before: &TideHeader, next_log: LogId) -> impl Iterator<Item = Position> {
    let live = before.vector.logs.iter().map(|(&log, &seq)| Position { log, seq });
    live.chain((before.vector.next_log..next_log).map(|log| Position { log, seq: 0 }))
}

impl Cut {
    /// The cut of the tide with `header`, which follows `before`. The `announcements` must not have
    /// the cuts or the times of the writes yet.
    pub fn new(
        before: &TideHeader,
        header: &TideHeader,
        announcements: &Announcements,
        intake: &Intake,
    ) -> Self {
        let (expected, mut rest) = (intake.expected_owners(before, header), header.clone());
        rest.owners.retain(|log, owner| expected.get(log) != Some(owner));
        let included = std::mem::take(&mut rest.vector.logs);
        let taken = possible_logs(before, header.vector.next_log)
            .map(|last| included.get(&last.log).map_or(0, |seq| 1 + seq - last.seq));
        let lost = intake.lists_lost.then(LostOps::default);
        let announcements = &Announcements { lost, ..announcements.clone() };
        Self {
            id: header.id(),
            repeats: 0,
            envelope: serialize_envelope(&rest, announcements, None),
            taken: taken.collect(),
            first_log: intake.first_log,
            checksum: intake.checksum,
        }
    }

    /// Whether the tide's segments have any write.
    pub fn has_writes(&self) -> bool {
        self.first_log.is_some()
    }

    /// The tide's header, without its live logs.
    pub fn header(&self) -> Result<TideHeader> {
        let (header, ..) = deserialize_envelope(self.id.key(), &self.envelope)?;
        Ok(TideHeader { owners: Owners::default(), ..header })
    }

    /// The live logs after the tide, each with its last segment in `before` and the number of further
    /// ones.
    fn live_logs(&self, before: &TideHeader) -> impl Iterator<Item = (Position, u64)> {
        let logs = possible_logs(before, LogId::MAX).zip(&self.taken);
        logs.filter_map(|(last, taken)| Some((last, taken.checked_sub(1)?)))
    }

    /// The slots of the tide's segments, in the order in which the gatherer took their writes.
    pub fn slots(&self, before: &TideHeader) -> impl Iterator<Item = Position> + use<> {
        let mut logs = Vec::from_iter(self.live_logs(before));
        let turn = logs.partition_point(|(last, _)| Some(last.log) < self.first_log);
        logs.rotate_left(turn);
        logs.into_iter().flat_map(|(last, count)| {
            (1..=count).map(move |step| Position { seq: last.seq + step, ..last })
        })
    }

    /// Makes the tide from the `intake` of its [`Self::slots`] and the `cuts` that it repeats. Returns
    /// `None` if those are not the segments that the gatherer took.
    pub fn rebuild(
        &self,
        before: &TideHeader,
        intake: Intake,
        cuts: Cuts,
    ) -> Result<Option<(Arc<TideHeader>, Bytes)>> {
        let (mut header, mut announcements, _) =
            deserialize_envelope(self.id.key(), &self.envelope)?;
        if intake.checksum != self.checksum || !header.descends_from(before.id()) {
            return Ok(None);
        }
        let included = self.live_logs(before).map(|(last, count)| (last.log, last.seq + count));
        header.vector.logs = included.collect();
        let mut owners = intake.expected_owners(before, &header);
        owners.retain(|log, _| header.vector.logs.contains_key(log));
        owners.append(&mut header.owners);
        header.owners = owners;

        announcements.cuts = cuts;
        let intake = Intake { lists_lost: announcements.lost.is_some(), ..intake };
        let writes = intake.finish(before, &header, &mut announcements);
        let header = Arc::new(header);
        Ok(Some((header.clone(), TideEncoder::new(header, writes).encode(announcements))))
    }
}

/// The cuts of consecutive tides, oldest first. They stay compressed, since few readers need them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts(Arc<[u8]>);

impl Cuts {
    /// The most cuts in a stored batch. So the one that has a tide can be found without LIST.
    pub const MAX_BATCH: usize = 32;

    /// Compresses `cuts`.
    pub fn pack(cuts: &[Cut]) -> Self {
        let mut packed = Vec::new();
        frame::compress(&frame::serialize(Features::NONE, &cuts), 1, &mut packed);
        Self(packed.into())
    }

    /// The cuts, which were read from the object at `key`.
    pub fn unpack(&self, key: ObjectKey) -> Result<Vec<Cut>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let plain = frame::decompress(&self.0).map_err(|why| Error::corrupt(key, why))?;
        frame::deserialize(key, &plain)
    }

    /// The object to store under `key`.
    pub fn encode(&self, key: ObjectKey) -> Bytes {
        frame::wrap(key, Kind::Cuts, &self.0).into()
    }

    /// Checks and decodes the object stored under `key`.
    pub fn decode(key: ObjectKey, bytes: &[u8]) -> Result<Vec<Cut>> {
        frame::unpack(key, Kind::Cuts, bytes)
    }
}
