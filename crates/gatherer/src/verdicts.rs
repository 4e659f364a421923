//! Repeating the verdicts on proposals in every tide, until a snapshot has their own (rule K9 in
//! `docs/protocol.md`). No I/O.

use std::collections::BTreeMap;

use tidemark_bucket::format::Verdicts;
use tidemark_crdt::{Dot, LogId, Position, Seq, TideNo};

/// Beyond this many dropped proposals, those are left out whose own log has recorded the verdict.
const USUAL_DROPPED: usize = 128;
/// Beyond this many, the oldest are left out. They take about 5 kB of each tide.
const MAX_DROPPED: usize = 1024;
/// The same for the segments with deletes, and for those with adds. Either kind takes about 1 kB.
const MAX_SEGMENTS: usize = 256;

pub(crate) struct RecentVerdicts {
    /// The last tide that is in a snapshot, or whose verdicts are unknown.
    after: TideNo,
    /// The last tide that has decided a proposal.
    last_deciding: TideNo,
    /// Each with its tide, oldest first.
    dropped: Vec<(TideNo, Dot)>,
    /// [`Verdicts::omitted`], with the tide of each segment.
    omitted: BTreeMap<LogId, (TideNo, Seq)>,
    /// The part of [`Verdicts::tides`] that has the term's deletes, oldest first.
    deletes: Vec<(Position, TideNo)>,
    /// The same for its adds. They have a limit of their own, so that they displace no delete.
    adds: Vec<(Position, TideNo)>,
    /// The same for earlier terms.
    earlier: Vec<(Position, TideNo)>,
}

impl RecentVerdicts {
    /// The state for a term that follows the tide `after`.
    pub fn new(after: TideNo) -> Self {
        Self {
            after,
            last_deciding: 0,
            dropped: Vec::new(),
            omitted: BTreeMap::new(),
            deletes: Vec::new(),
            adds: Vec::new(),
            earlier: Vec::new(),
        }
    }

    /// The state for a term that follows the tide `last`, which has `verdicts`. They do not say
    /// which tide dropped a proposal, so all are repeated until a snapshot has `last`.
    pub fn inherited(last: TideNo, verdicts: &Verdicts) -> Self {
        let mut earlier = Vec::from_iter(verdicts.tides.clone());
        earlier.sort_by_key(|&(_, tide)| tide);
        Self {
            last_deciding: last,
            dropped: verdicts.dropped.iter().map(|&dot| (last, dot)).collect(),
            omitted: verdicts.omitted.iter().map(|(&log, &seq)| (log, (last, seq))).collect(),
            earlier,
            ..Self::new(verdicts.after)
        }
    }

    pub fn record(&mut self, tide: TideNo, proposal: Dot, counts: bool) {
        self.last_deciding = tide;
        if !counts {
            self.dropped.push((tide, proposal));
        }
    }

    pub fn record_delete(&mut self, tide: TideNo, segment: Position) {
        if self.deletes.last() != Some(&(segment, tide)) {
            self.deletes.push((segment, tide));
        }
    }

    pub fn record_add(&mut self, tide: TideNo, segment: Position) {
        if self.adds.last() != Some(&(segment, tide)) {
            self.adds.push((segment, tide));
        }
    }

    /// What the next tide repeats, unless `snapshot` has all verdicts. `floor` gives the last tide
    /// that a log's gathered segments have seen.
    pub fn since(&mut self, snapshot: TideNo, floor: impl Fn(LogId) -> TideNo) -> Option<Verdicts> {
        self.after = self.after.max(snapshot);
        self.dropped.retain(|&(tide, _)| tide > snapshot);
        self.omitted.retain(|_, &mut (tide, _)| tide > snapshot);
        self.omit_beyond(USUAL_DROPPED, |tide, log| tide <= floor(log));
        self.omit_beyond(MAX_DROPPED, |_, _| true);
        let mut tides = BTreeMap::new();
        for (segments, limit) in [
            (&mut self.earlier, 2 * MAX_SEGMENTS),
            (&mut self.deletes, MAX_SEGMENTS),
            (&mut self.adds, MAX_SEGMENTS),
        ] {
            segments.retain(|&(_, tide)| tide > snapshot);
            segments.drain(..segments.len().saturating_sub(limit));
            tides.extend(segments.iter().copied());
        }
        (self.last_deciding > self.after || !tides.is_empty()).then(|| Verdicts {
            tides,
            after: self.after,
            dropped: self.dropped.iter().map(|&(_, dot)| dot).collect(),
            omitted: self.omitted.iter().map(|(&log, &(_, seq))| (log, seq)).collect(),
        })
    }

    fn omit_beyond(&mut self, limit: usize, may_omit: impl Fn(TideNo, LogId) -> bool) {
        let excess = self.dropped.len().saturating_sub(limit);
        let oldest = self.dropped.extract_if(.., |(tide, dot)| may_omit(*tide, dot.position.log));
        for (tide, Dot { position, .. }) in oldest.take(excess) {
            self.omitted.insert(position.log, (tide, position.seq));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dot(log: LogId, seq: Seq) -> Dot {
        Dot { position: Position { log, seq }, index: 0 }
    }

    #[test]
    fn verdicts_are_repeated_until_a_snapshot_has_them() {
        let mut recent = RecentVerdicts::new(10);
        assert_eq!(recent.since(5, |_| 0), None);
        recent.record(11, dot(1, 1), false);
        recent.record(12, dot(1, 2), true);
        let mut since = |snapshot| recent.since(snapshot, |_| 12).map(|it| (it.after, it.dropped));
        assert_eq!(since(5), Some((10, vec![dot(1, 1)])));
        assert_eq!(since(11), Some((11, vec![])));
        assert_eq!(since(5), Some((11, vec![])));
        assert_eq!(since(12), None);
    }

    #[test]
    fn the_next_term_repeats_the_same_until_a_snapshot_has_it() {
        let mut recent = RecentVerdicts::new(10);
        recent.record_delete(11, dot(1, 1).position);
        for seq in 1..2000 {
            recent.record(12, dot(2, seq), false);
            recent.record_add(12, dot(3, seq).position);
        }
        let last = recent.since(5, |_| 0).unwrap();
        assert_eq!(last.tides.get(&dot(1, 1).position), Some(&11));
        let mut next = RecentVerdicts::inherited(13, &last);
        assert_eq!(next.since(5, |_| 0), Some(last));
        assert_eq!(next.since(13, |_| 0), None);
    }

    #[test]
    fn a_dead_replicas_verdicts_are_the_last_to_be_omitted() {
        for (floor_of_busy, keeps_dead) in [(TideNo::MAX, true), (0, false)] {
            let mut recent = RecentVerdicts::new(10);
            let all = Vec::from_iter([dot(1, 1)].into_iter().chain((1..5000).map(|it| dot(2, it))));
            (11..).zip(&all).for_each(|(tide, &dot)| recent.record(tide, dot, false));
            let found = recent.since(10, |log| if log == 2 { floor_of_busy } else { 10 }).unwrap();
            assert!(found.dropped.len() <= MAX_DROPPED);
            assert_eq!(found.covers(all[0].position), keeps_dead);
            assert!(all.iter().all(|it| found.covers(it.position) == found.dropped.contains(it)));
        }
    }
}
