//! Keeping the order of writes that move from several tides into one. No I/O.
//!
//! A write sees a proposal only through its tide, so in one tide the two would be concurrent. A delete
//! would then overrule a later write, and an add would outlive a later remove. So such a proposal
//! becomes an ordinary write, and the later writes to that row get its segment into their past.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_crdt::{Change, LogId, Op, Position, RowKey, TideNo, Write};

/// The writes that have the effect of `writes`, if they are gathered together.
pub(super) fn for_one_tide(writes: &[(LogId, &Write)]) -> Vec<(LogId, Write)> {
    let mut changes = BTreeMap::<&RowKey, Vec<(TideNo, &Change)>>::new();
    for (_, write) in writes {
        for op in &write.ops {
            changes.entry(&op.row).or_default().push((write.past.seen, &op.change));
        }
    }
    // The proposals that a later write to each row must see, by their index.
    let mut followed = BTreeMap::<&RowKey, BTreeSet<usize>>::new();
    for (at, (_, write)) in writes.iter().enumerate().filter(|(_, (_, it))| it.is_proposal()) {
        for op in &write.ops {
            let mut later = changes[&op.row].iter().filter(|(seen, _)| *seen > write.checked);
            let is_followed = match &op.change {
                Change::Delete => later.next().is_some(),
                Change::Add { field, member } => {
                    let remove = Change::Remove { field: field.clone(), member: member.clone() };
                    later.any(|(_, change)| **change == remove)
                }
                _ => false,
            };
            if is_followed {
                followed.entry(&op.row).or_default().insert(at);
            }
        }
    }

    let mut moved = Vec::new();
    for (at, &(log, write)) in writes.iter().enumerate() {
        // A write has seen its own log's earlier ones, although they are now in its own tide.
        let mut rest = Write { needs_only_tides: false, ..write.clone() };
        let mut parts = BTreeMap::<Option<&RowKey>, Vec<Op>>::from([(None, Vec::new())]);
        for op in std::mem::take(&mut rest.ops) {
            parts.entry(followed.get_key_value(&op.row).map(|(row, _)| *row)).or_default().push(op);
        }
        for (row, ops) in parts {
            let mut part = Write { ops, ..rest.clone() };
            for &other in row.iter().flat_map(|row| &followed[row]) {
                let (log, proposal) = writes[other];
                if other == at {
                    part.commit_mode.is_proposal = false;
                } else if write.past.seen > proposal.checked {
                    part.past = part.past.with(Position { log, seq: proposal.seq });
                }
            }
            let rank = row.map(|row| match followed[row].contains(&at) {
                true => (write.checked, true),
                false => (write.past.seen, false),
            });
            moved.push((rank, (log, part)));
        }
    }
    // A write must be joined after those that it has seen.
    moved.sort_by_key(|&(rank, _)| rank);
    moved.into_iter().map(|(_, write)| write).collect()
}
