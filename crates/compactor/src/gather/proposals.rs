//! Deciding which proposals count. No I/O.
//!
//! A proposal counts only if its guard row is known to be untouched since the tide that it has
//! seen. The gatherer remembers only its own recent tides, and drops a proposal that is older than
//! those. Dropping is always safe, so a successor still needs nothing but a header.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tidemark_bucket::table::KeyHash;
use tidemark_crdt::{Dot, RowKey, TideNo, Write};

/// The tides whose rows are remembered. They cover 4.5 s or more.
const REMEMBERED_TIDES: usize = 64;

pub(super) struct Proposals {
    /// What each recent tide of this term touched, oldest first.
    tides: VecDeque<Touched>,
    /// The last tide that was decided.
    last_tide: TideNo,
    /// The proposals that it dropped.
    last_dropped: Vec<Dot>,
}

/// The rows of one tide. Two rows with one hash can only cause a needless drop.
struct Touched {
    rows: Vec<KeyHash>,
    /// Sorting waits for the first lookup, so that it costs nothing without proposals.
    is_sorted: bool,
}

impl Touched {
    fn contains(&mut self, row: KeyHash) -> bool {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.rows.sort_unstable();
        }
        self.rows.binary_search(&row).is_ok()
    }
}

fn hash(row: &RowKey) -> KeyHash {
    KeyHash::of(row.as_bytes())
}

impl Proposals {
    /// For the term that follows `last_tide`.
    pub fn new(last_tide: TideNo) -> Self {
        Self { tides: VecDeque::new(), last_tide, last_dropped: Vec::new() }
    }

    /// Removes the proposals that do not count from `writes`, which are all of the next tide.
    /// Returns those that this tide and the one before have dropped.
    pub fn decide(&mut self, writes: &mut Vec<(Dot, Arc<Write>)>) -> Vec<Dot> {
        let ordinary = writes.iter().filter(|(_, write)| !write.is_proposal());
        let rows = ordinary.flat_map(|(_, write)| write.rows().map(hash)).collect();
        let mut this_tide = Touched { rows, is_sorted: false };
        let (mut accepted_rows, mut dropped) = (BTreeSet::new(), Vec::new());
        writes.retain(|(dot, write)| {
            let Some(guard) = write.guard_row().map(hash) else { return true };
            let is_contested = this_tide.contains(guard) || accepted_rows.contains(&guard);
            let counts = !is_contested && self.is_untouched_since(write.seen, guard);
            match counts {
                true => accepted_rows.extend(write.rows().map(hash)),
                false => dropped.push(*dot),
            }
            let decision = if counts { "accepted" } else { "dropped" };
            metrics::counter!("tidemark_proposals_total", "decision" => decision).increment(1);
            counts
        });

        this_tide.is_sorted &= accepted_rows.is_empty();
        this_tide.rows.extend(accepted_rows);
        if self.tides.len() == REMEMBERED_TIDES {
            self.tides.pop_front();
        }
        self.tides.push_back(this_tide);
        self.last_tide += 1;
        let mut both = std::mem::replace(&mut self.last_dropped, dropped.clone());
        both.extend(dropped);
        both
    }

    /// Whether it is certain that no tide after `seen` has touched `row`.
    fn is_untouched_since(&mut self, seen: TideNo, row: KeyHash) -> bool {
        let unseen = self.last_tide.saturating_sub(seen) as usize;
        let is_remembered = unseen <= self.tides.len();
        is_remembered && !self.tides.iter_mut().rev().take(unseen).any(|tide| tide.contains(row))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_crdt::{Admission, Change, Op, Position};

    use super::*;

    /// Whether each of `writes` (its row, its `seen`, whether it is a proposal) counts.
    fn decide(proposals: &mut Proposals, writes: &[(&str, TideNo, bool)]) -> Vec<bool> {
        let stamp = |(index, &(row, seen, is_proposal)): (usize, &(&str, TideNo, bool))| {
            let ops = vec![Op { row: RowKey::new("t", row).unwrap(), change: Change::Delete }];
            let admission = Admission { is_proposal, receipt: None };
            let dot = Dot { position: Position { log: 1, seq: 1 }, index };
            (dot, Arc::new(Write { seen, timestamp: 0, ops, admission }))
        };
        let mut kept = writes.iter().enumerate().map(stamp).collect();
        proposals.decide(&mut kept);
        (0..writes.len()).map(|at| kept.iter().any(|(dot, _)| dot.index == at)).collect()
    }

    #[test]
    fn a_proposal_counts_only_if_it_has_seen_every_write_to_its_row() {
        let mut proposals = Proposals::new(10);
        let tide_11 = [("a", 10, true), ("a", 10, true), ("b", 10, true), ("b", 10, false)];
        assert_eq!(decide(&mut proposals, &tide_11), [true, false, false, true]);
        let tide_12 = [("a", 10, true), ("b", 11, true), ("c", 10, true)];
        assert_eq!(decide(&mut proposals, &tide_12), [false, true, true]);
    }

    #[test]
    fn a_proposal_from_before_what_is_remembered_is_dropped() {
        let mut proposals = Proposals::new(10);
        assert_eq!(decide(&mut proposals, &[("a", 9, true)]), [false]);
        (0..REMEMBERED_TIDES).for_each(|_| drop(decide(&mut proposals, &[])));
        assert_eq!(decide(&mut proposals, &[("a", 10, true), ("b", 11, true)]), [false, true]);
    }
}
