//! Deducing which proposals some lost tides have accepted.
//!
//! The gatherer accepts a proposal unless it is older than the term, or a write has touched one of
//! its guards since its `checked` (rule K2 in `docs/protocol.md`). The kept tides and the logs show
//! every such write, but not in which of the lost tides it was. So a proposal is *undecided* if a
//! write of those tides may have come before it or after it. It is then left out, since its client
//! may have been told that it was refused.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_bucket::Error as BucketError;
use tidemark_bucket::format::{Tide, TideId};
use tidemark_crdt::{LogId, RowKey, TideNo, Write};

use super::rebuild::{REPAIR_GATHERER, decode_rows, shows_accepted};
use crate::walk::Walk;
use crate::{Result, Store};

/// Writes with their logs. Those of one log are in order.
type Writes<'a> = Vec<(LogId, &'a Write)>;

/// Removes the proposals that are not known to count from `writes`, which are those of the lost tides
/// between `walk` and `next`. Returns the keyed ones that may have counted.
pub(super) async fn retain_accepted<'a>(
    store: &Store,
    walk: &Walk,
    next: &Tide,
    writes: &mut Writes<'a>,
) -> Result<Vec<&'a Write>> {
    let before = Before::read(store, walk, next, writes).await?;
    // The next tide lists what the last lost one has dropped, and `writes` lacks those.
    let is_shown = |it: &Write| shows_accepted(walk, next) && it.checked + 2 == next.header.tide;
    writes.retain(|(_, it)| !before.has_dropped(it));

    let mut writers = BTreeMap::<&RowKey, Vec<usize>>::new();
    for (at, (_, write)) in writes.iter().enumerate() {
        write.rows().for_each(|row| writers.entry(row).or_default().push(at));
    }
    let has_rival = |at: usize| {
        let mut others = guards(writes[at].1).filter_map(|row| writers.get(row)).flatten();
        others.any(|&other| may_have_beaten(writes, other, at))
    };
    let (mut kept, mut receipts, mut undecided) = (Vec::new(), BTreeSet::new(), Vec::new());
    for (at, &(log, write)) in writes.iter().enumerate() {
        if !write.is_proposal() {
            kept.push((log, write));
        } else if !is_shown(write) && (write.checked < before.known_after || has_rival(at)) {
            undecided.push(write);
        } else if receipt_row(write).is_none_or(|row| receipts.insert(row)) {
            kept.push((log, write));
        }
    }
    *writes = kept;
    undecided
        .retain(|it| !it.ops.is_empty() && receipt_row(it).is_some_and(|it| receipts.insert(it)));
    Ok(undecided)
}

fn guards(write: &Write) -> impl Iterator<Item = &RowKey> {
    write.guard_row().into_iter().chain(&write.commit_mode.guards)
}

fn receipt_row(write: &Write) -> Option<&RowKey> {
    write.commit_mode.receipt.as_ref().map(|(row, _)| row)
}

/// Whether the write at `rival`, which touches a guard of the proposal at `at`, may have kept it
/// from taking effect.
fn may_have_beaten(writes: &Writes<'_>, rival: usize, at: usize) -> bool {
    let ((rival_log, write), (log, proposal)) = (writes[rival], writes[at]);
    if let (Some((row, one)), Some((other_row, other))) =
        (&write.commit_mode.receipt, &proposal.commit_mode.receipt)
        && row == other_row
    {
        // Of two attempts with the same effect, either can stand for the one that was accepted.
        return (one.checksum, one.decision) != (other.checksum, other.decision);
    }
    match write.is_proposal() {
        _ if rival_log != log => true,
        true => rival < at,
        // A conditional write waits until the tides have what its own log has saved to its rows.
        false => !(1..=proposal.past.plus_of(log)).contains(&write.seq),
    }
}

/// What the gatherer of the lost tides knew before the first of them.
struct Before {
    /// The last tide before its term, or 0 if that is unknown.
    term_after: TideNo,
    /// `touched` is complete for the tides after this one.
    known_after: TideNo,
    /// The last kept tide that has touched each row.
    touched: BTreeMap<RowKey, TideNo>,
}

impl Before {
    async fn read(store: &Store, walk: &Walk, next: &Tide, writes: &Writes<'_>) -> Result<Self> {
        let (head, term, mut touched) = (&walk.head, walk.term(), BTreeMap::new());
        let of_term = [head, &next.header].into_iter().find(|it| it.term == term);
        // A term of `repair` joins those of several gatherers. And the receipts get the expiry of the
        // next tide's, which must not be earlier than their own.
        if of_term.is_none_or(|it| &*it.gatherer.name == REPAIR_GATHERER)
            || next.header.keys.remember < head.keys.remember
        {
            return Ok(Self { term_after: 0, known_after: TideNo::MAX, touched });
        }
        let previous_end = head.lineage.last().filter(|_| head.term == term);
        let term_after = previous_end.map_or(head.tide, |end| end.tide);
        let checked = writes.iter().filter(|(_, it)| it.is_proposal()).map(|(_, it)| it.checked);
        let oldest = checked.filter(|&it| it >= term_after).fold(head.tide, TideNo::min);
        let mut known_after = head.tide;
        while known_after > oldest {
            let tide = match store.read_settled(TideId { term, tide: known_after }).await {
                Err(BucketError::Gone(_) | BucketError::Corrupt { .. }) => break,
                tide => tide?,
            };
            for row in decode_rows(&tide)?.into_keys() {
                touched.entry(row).or_insert(known_after);
            }
            known_after -= 1;
        }
        Ok(Self { term_after, known_after, touched })
    }

    /// Whether `write` is a proposal that was dropped, whatever the lost tides held.
    fn has_dropped(&self, write: &Write) -> bool {
        let is_touched = |row| self.touched.get(row).is_some_and(|&tide| tide > write.checked);
        write.is_proposal() && (write.checked < self.term_after || guards(write).any(is_touched))
    }
}
