//! The replica's own log, from stamping a write until the tidemark has passed it. No I/O.
//!
//! ```text
//!  … covered by a tide │ saved, and shown on top of the tides │ being pushed │ unsent
//!               `covered`                                `saved`
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_bucket::format::{Header, Pulse, Segment, StoreReport, Tide, TideId};
use tidemark_bucket::table::KeyRange;
use tidemark_crdt::{
    Admission, Change, Dot, GATHERER_LOG, LogId, Op, Position, Row, RowKey, Seq, TideNo, Timestamp,
    Tombstone, Write,
};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::overlay::{Overlay, OwnOp};
use crate::health::CAUGHT_UP;

/// The slot of a saved segment, when it was sent, and its bytes.
pub(super) type SavedSegment = (Position, Instant, Bytes);

/// The memory that an operation takes here, besides its text.
const OP_OVERHEAD: usize = 300;
/// A segment takes no write that would bring its operations past this many bytes. A larger write
/// has a segment to itself. This bounds the time to encode, upload, fetch and decode one.
const MAX_SEGMENT_SIZE: usize = 1 << 20;
/// The bytes that an operation takes in a segment, besides its text.
const STORED_OP_OVERHEAD: usize = 16;
/// Covered writes are remembered only in order to report those overruled, and only up to this.
const REMEMBERED: usize = 8 << 20;

/// What became of a stamped write. If the sender is dropped instead, nobody knows.
pub(crate) enum Fate {
    Saved,
    Refused,
}

/// A write that is in the own log.
pub(crate) struct Stamped {
    pub dot: Dot,
    pub seen: TideId,
    pub fate: oneshot::Receiver<Fate>,
}

#[derive(Default)]
struct OwnSegment {
    writes: Vec<Arc<Write>>,
    waiters: Vec<oneshot::Sender<Fate>>,
    memory: usize,
    /// Roughly its size in the bucket, before compression.
    size: usize,
    /// The indexes of the writes that were reported as overruled.
    overruled: BTreeSet<usize>,
    /// When it was sent and what was sent, until a tide covers it.
    sent: Option<(Instant, Bytes)>,
    /// The tide that covered it.
    landed: Option<TideNo>,
}

impl OwnSegment {
    fn settle(&mut self, fate: fn() -> Fate) {
        for waiter in self.waiters.drain(..) {
            waiter.send(fate()).ok();
        }
    }
}

pub(crate) struct OwnLog {
    id: LogId,
    /// The segments sent and still remembered, the first of which is number `oldest`.
    segments: VecDeque<OwnSegment>,
    oldest: Seq,
    /// Segments that are full and still unsent, each with its floor: the tide that the first write
    /// after it had seen.
    full: VecDeque<(OwnSegment, Arc<Header>)>,
    /// The unsent segment after those, which takes new writes.
    open: OwnSegment,
    wants_drain: bool,
    /// The homes for the next segment to name.
    awaited_homes: Vec<LogId>,
    /// Whether a tide since the last segment has named this log as an awaited home.
    is_awaited: bool,
    covered: Seq,
    saved: Seq,
    /// The last saved segment that had any writes.
    last_with_writes: Seq,
    overlay: Overlay,
    uncovered_memory: usize,
    covered_memory: usize,
    /// The tide gap while the gatherer has stretched it, and otherwise zero.
    pub(super) min_push_gap: Duration,
}

impl OwnLog {
    pub fn new(id: LogId) -> Self {
        Self {
            id,
            segments: VecDeque::new(),
            oldest: 1,
            full: VecDeque::new(),
            open: OwnSegment::default(),
            wants_drain: false,
            awaited_homes: Vec::new(),
            is_awaited: false,
            covered: 0,
            saved: 0,
            last_with_writes: 0,
            overlay: Overlay::default(),
            uncovered_memory: 0,
            covered_memory: 0,
            min_push_gap: Duration::ZERO,
        }
    }

    pub fn id(&self) -> LogId {
        self.id
    }

    /// Where the first unsent segment will go.
    pub fn next_position(&self) -> Position {
        Position { log: self.id, seq: self.oldest + self.segments.len() as Seq }
    }

    fn segment(&self, seq: Seq) -> Option<&OwnSegment> {
        self.segments.get(seq.checked_sub(self.oldest)? as usize)
    }

    fn segment_mut(&mut self, seq: Seq) -> &mut OwnSegment {
        &mut self.segments[(seq - self.oldest) as usize]
    }

    pub fn has_room_for(&self, ops: &[Op], budget: usize) -> bool {
        self.uncovered_memory + memory_of(ops) <= budget
    }

    /// Stamps `ops` as having seen the tide with the header `applied`, and adds them to the log.
    /// `admission` is told their place.
    pub fn append(
        &mut self,
        ops: Vec<Op>,
        admission: impl FnOnce(Dot) -> Admission,
        applied: &Arc<Header>,
        timestamp: Timestamp,
    ) -> Stamped {
        let size = ops.iter().map(Op::size).sum::<usize>() + STORED_OP_OVERHEAD * ops.len().max(1);
        if self.open.size > 0 && self.open.size + size > MAX_SEGMENT_SIZE {
            self.full.push_back((std::mem::take(&mut self.open), applied.clone()));
        }
        let seq = self.next_position().seq + self.full.len() as Seq;
        let position = Position { log: self.id, seq };
        let dot = Dot { position, index: self.open.writes.len() };
        let admission = admission(dot);
        let write = Arc::new(Write { seen: applied.tide, timestamp, ops, admission });
        let (waiter, fate) = oneshot::channel();
        let memory = memory_of(&write.ops);
        self.overlay.add(position, dot.index, &write);
        self.uncovered_memory += memory;
        self.open.memory += memory;
        self.open.size += size;
        self.open.writes.push(write);
        self.open.waiters.push(waiter);
        Stamped { dot, seen: applied.id(), fate }
    }

    /// Has the next segment ask the gatherer for a drain, and says where that will be.
    pub fn ask_for_drain(&mut self) -> Position {
        self.wants_drain = true;
        self.next_position()
    }

    /// Has the next segment tell the gatherer that a resent write is waiting for `home`.
    pub fn ask_for_home(&mut self, home: LogId) {
        if !self.awaited_homes.contains(&home) {
            self.awaited_homes.push(home);
        }
    }

    /// Whether a new gatherer, or a resent write at any replica, is waiting for this log's next segment.
    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn has_unsent(&self) -> bool {
        let has_request = self.wants_drain || !self.awaited_homes.is_empty();
        has_request || self.is_awaited || !self.open.writes.is_empty()
    }

    /// Whether the unsent writes need more than one segment.
    pub fn has_full_segment(&self) -> bool {
        !self.full.is_empty()
    }

    /// Closes the first unsent segment. `applied` is the header of the last tide applied, which
    /// every write that is still to be stamped will have seen.
    pub fn cut(
        &mut self,
        applied: &Arc<Header>,
        pulse: Pulse,
        report: StoreReport,
        wall_clock_ms: u64,
    ) -> (Position, Bytes) {
        let position = self.next_position();
        let (mut segment, floor) = (self.full.pop_front())
            .unwrap_or_else(|| (std::mem::take(&mut self.open), applied.clone()));
        let (writes, wants_drain) = (segment.writes.clone(), std::mem::take(&mut self.wants_drain));
        let (applied, floor, acknowledged) = (applied.id(), floor.tide, self.saved);
        let awaited_homes = std::mem::take(&mut self.awaited_homes);
        self.is_awaited = false;
        let bytes = Segment {
            pulse,
            wall_clock_ms,
            acknowledged,
            applied,
            floor,
            wants_drain,
            writes,
            awaited_homes,
            report,
        }
        .encode(position);
        segment.sent = Some((Instant::now(), bytes.clone()));
        self.segments.push_back(segment);
        (position, bytes)
    }

    /// Notes that every segment up to `upto` is in the bucket, and tells their writers.
    pub fn acknowledge(&mut self, upto: Seq) {
        for seq in self.saved + 1..=upto {
            self.saved = seq;
            let segment = self.segment_mut(seq);
            segment.settle(|| Fate::Saved);
            if !segment.writes.is_empty() {
                self.last_with_writes = seq;
            }
        }
    }

    /// The last segment that is known to be in the bucket, with all before it.
    pub fn saved(&self) -> Seq {
        self.saved
    }

    pub fn has_saved(&self, position: Position) -> bool {
        position.log == self.id && position.seq <= self.saved
    }

    /// Whether a segment has gone unanswered for so long that more writes would only pile up.
    pub fn is_stuck(&self) -> bool {
        let sent = self.segment(self.saved + 1).and_then(|segment| segment.sent.as_ref());
        sent.is_some_and(|(at, _)| at.elapsed() > CAUGHT_UP)
    }

    /// The saved segments that no tide has covered, oldest first.
    pub fn uncovered(&self) -> impl Iterator<Item = SavedSegment> {
        (self.covered + 1..=self.saved).map_while(|seq| {
            let (sent, bytes) = self.segment(seq)?.sent.clone()?;
            Some((Position { log: self.id, seq }, sent, bytes))
        })
    }

    /// Whether `header` includes segments under this log's id that this log never sent.
    pub fn is_contradicted_by(&self, header: &Header) -> bool {
        header.vector.logs.get(&self.id).is_some_and(|&seq| seq >= self.next_position().seq)
    }

    /// Notes what `tide` says of this log. Its rows must not have been looked at yet.
    pub fn hear(&mut self, tide: &Tide) {
        self.note_landed(&tide.header);
        let tide_gap = Duration::from_millis(tide.timing.pulse.gap_ms.into());
        self.min_push_gap = if tide.timing.pulse.pressure > 0 { tide_gap } else { Duration::ZERO };
        self.is_awaited |= tide.timing.awaited_homes.contains(&self.id);
    }

    /// Notes which segments are in the tide with `header`, or before it.
    fn note_landed(&mut self, header: &Header) {
        let Some(&covered) = header.vector.logs.get(&self.id) else { return };
        // A tide can overtake the answer to a PUT, and is just as good a proof.
        self.acknowledge(covered);
        for seq in self.covered + 1..=covered {
            let segment = self.segment_mut(seq);
            segment.landed = Some(header.tide);
            segment.sent = None;
            let memory = segment.memory;
            self.uncovered_memory -= memory;
            self.covered_memory += memory;
        }
        self.covered = covered;
    }

    /// Stops showing what `header` covers, and forgets what no delete can still be concurrent with.
    pub fn on_tide(&mut self, header: &Header) {
        self.overlay.forget_layers();
        // After a leap, there was no tide to hear it from.
        self.note_landed(header);
        while let Some(segment) = self.segments.pop_front_if(|segment| {
            segment
                .landed
                .is_some_and(|at| at <= header.tidemark || self.covered_memory > REMEMBERED)
        }) {
            segment.writes.iter().for_each(|write| self.overlay.forget(write));
            self.covered_memory -= segment.memory;
            self.oldest += 1;
        }
    }

    /// The last segment that reads show on top of the tides, if any.
    pub fn shown(&self) -> Option<Position> {
        let seq = self.last_with_writes;
        (seq > self.covered).then_some(Position { log: self.id, seq })
    }

    /// What reads show of the row `key` on top of `tide`, the last tide applied.
    pub fn shown_layer(&self, key: &RowKey, tide: TideNo) -> Option<Row> {
        self.overlay.layer(key, tide, self.covered, self.saved)
    }

    /// The operations that reads show within `keys`, leaving out the segments up to `after`.
    pub fn shown_rows(&self, keys: &KeyRange, after: Seq) -> Vec<(RowKey, Vec<OwnOp>)> {
        self.overlay.rows(keys, self.covered.max(after), self.saved)
    }

    /// What the next write has seen of the row `key` on top of `tide`, saved or not.
    pub fn stamped_layer(&self, key: &RowKey, tide: TideNo) -> Option<Row> {
        self.overlay.layer(key, tide, self.covered, Seq::MAX)
    }

    /// The rows for which [`Self::report_overruled`] may have something to report.
    pub fn written_rows(&self) -> impl Iterator<Item = &RowKey> {
        self.overlay.keys()
    }

    /// Whether `key` is one of [`Self::written_rows`].
    pub fn has_written(&self, key: &[u8]) -> bool {
        self.overlay.ops(key, 0, Seq::MAX).next().is_some()
    }

    /// Logs each write to `key` that a new tide's `tombstone` overrules, and counts them.
    pub fn report_overruled(&mut self, key: &[u8], tombstone: Tombstone) -> u64 {
        let own_delete = self.last_delete_in(key, tombstone);
        let has_other_deletes = tombstone.log != self.id || tombstone.other_tide > 0;
        // No write stamped so far has seen this tide. What is left is whether the delete saw it, or
        // the two are ordinary writes of this log.
        let mut by_segment = BTreeMap::<Seq, u64>::new();
        for op in self.overlay.ops(key, 0, Seq::MAX) {
            let is_ordered_by_log = match Some(op.dot()) < own_delete {
                true => !op.write.is_proposal(),
                false => !has_other_deletes,
            };
            let at = (op.position.seq - self.oldest) as usize;
            let segment = match at.checked_sub(self.segments.len()) {
                None => &mut self.segments[at],
                Some(at) => self.full.get_mut(at).map_or(&mut self.open, |(full, _)| full),
            };
            let concurrent = segment.landed.is_none_or(|landed| landed > tombstone.least_seen);
            if concurrent
                && !is_ordered_by_log
                && *op.change() != Change::Delete
                && segment.overruled.insert(op.write_index)
            {
                *by_segment.entry(op.position.seq).or_default() += 1;
            }
        }
        for (seq, writes) in &by_segment {
            let (row, log) = (RowKey::from_bytes(key).ok(), self.id);
            tracing::info!(?row, log, seq, writes, "a concurrent delete overruled a write");
        }
        by_segment.values().sum()
    }

    /// The last write of this log that is among the deletes of `key` in a new tide's `tombstone`.
    /// A tombstone does not name a proposal's log, so an own proposal that fits is taken to be it.
    fn last_delete_in(&self, key: &[u8], tombstone: Tombstone) -> Option<Dot> {
        let may_be_proposal = tombstone.log == GATHERER_LOG || tombstone.other_tide > 0;
        let landed = |op: &OwnOp| self.segment(op.position.seq).and_then(|it| it.landed);
        (self.overlay.ops(key, 0, self.covered))
            .filter(|op| *op.change() == Change::Delete && landed(op) == Some(tombstone.tide))
            .filter(|op| may_be_proposal || !op.write.is_proposal())
            .map(OwnOp::dot)
            .max()
    }

    /// Tells the writers of segment `first` and all after it that their writes will never appear.
    pub fn refuse_from(&mut self, first: Seq) {
        let skipped = first.saturating_sub(self.oldest) as usize;
        let unsent = self.full.iter_mut().map(|(full, _)| full).chain([&mut self.open]);
        for segment in self.segments.iter_mut().skip(skipped).chain(unsent) {
            segment.settle(|| Fate::Refused);
        }
    }
}

/// However a log ends, what was never sent is refused, and the rest is unknown.
impl Drop for OwnLog {
    fn drop(&mut self) {
        self.refuse_from(self.next_position().seq);
    }
}

fn memory_of(ops: &[Op]) -> usize {
    // A write with no operation still has a receipt.
    ops.iter().map(|op| op.size() + OP_OVERHEAD).sum::<usize>().max(OP_OVERHEAD)
}

#[cfg(test)]
mod tests;
