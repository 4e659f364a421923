//! Finding which proposals some lost tides have accepted.
//!
//! The next tide repeats their verdicts (rule K9 in `docs/protocol.md`). They have to be deduced only
//! if an earlier release was gathering, or there was no room for them.
//!
//! The gatherer accepts a proposal unless it is too old to judge, or a write has touched one of
//! its guards since its `checked` (rule K2). The kept tides and the logs show every such write, but
//! not in which of the lost tides it was. So a proposal is *undecided* if a write of those tides may
//! have come before it or after it, and no later segment says that it was accepted. It is then left
//! out, since its client may have been told that it was refused.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_bucket::Error as BucketError;
use tidemark_bucket::format::{REPAIR_GATHERER, Tide, TideId, Verdicts};
use tidemark_crdt::{Decision, Dot, LogId, Position, Receipt, RowKey, TideNo, Write};

use super::rebuild::{decode_rows, shows_accepted};
use crate::verify::{Content, History};
use crate::walk::Walk;
use crate::{Result, Store};

/// Writes with their logs. Those of one log are in order.
type Writes<'a> = Vec<(LogId, &'a Write)>;

/// The verdicts that `next` repeats, if they reach back to the first tide after `walk` that can have
/// judged `proposal`.
fn repeated<'a>(walk: &Walk, next: &'a Tide, proposal: &Write) -> Option<&'a Verdicts> {
    next.announcements
        .verdicts
        .as_deref()
        .filter(|it| it.after <= walk.head.tide.max(proposal.checked))
}

/// Every proposal that `tide` lists as dropped.
pub(super) fn listed_as_dropped(Tide { announcements, .. }: &Tide) -> Vec<Dot> {
    let earlier = announcements.verdicts.iter().flat_map(|it| &it.dropped);
    earlier.chain(&announcements.dropped).copied().collect()
}

/// Removes the proposals that are not known to count from `writes`, which are those of the lost tides
/// between `walk` and `next`. Returns those that may have counted.
pub(super) async fn retain_accepted<'a>(
    store: &Store,
    history: &History,
    next: &Tide,
    writes: &mut Writes<'a>,
) -> Result<Vec<&'a Write>> {
    let walk = &history.walk;
    let before = Before::read(store, walk, next, writes).await?;
    // `writes` lacks the proposals that the next tide lists as dropped.
    let is_shown = |&(log, it): &(LogId, &Write)| {
        repeated(walk, next, it).is_some_and(|all| all.covers(Position { log, seq: it.seq }))
            || shows_accepted(walk, next) && it.checked + 2 == next.header.tide
    };
    let accepted = named_as_accepted(history, next, writes);
    writes.retain(|it| is_shown(it) || !before.has_dropped(it.1));

    let mut writers = BTreeMap::<&RowKey, Vec<usize>>::new();
    for (at, (_, write)) in writes.iter().enumerate() {
        write.rows().for_each(|row| writers.entry(row).or_default().push(at));
    }
    let is_accepted = |write: &Write| accepted.contains(&std::ptr::from_ref(write));
    let rivals = |at: usize| writes[at].1.guards().filter_map(|row| writers.get(row)).flatten();
    let has_rival = |at: usize| {
        if is_accepted(writes[at].1) {
            return false;
        }
        // An attempt cannot stand for another that would have excluded more than it does.
        let excludes_more = |other: usize| {
            rivals(other).map(|&third| writes[third].1).any(|third| {
                let is_attempt = third.is_proposal() && !is_copy(third);
                is_attempt && excludes(writes[other].1, third) && !excludes(writes[at].1, third)
            })
        };
        rivals(at).any(|&other| {
            may_have_beaten(writes, other, at)
                || excludes(writes[other].1, writes[at].1) && excludes_more(other)
        })
    };
    let (mut kept, mut counted, mut undecided) = (Vec::new(), Counted::default(), Vec::new());
    let is_certain = |entry @ &(_, it): &(LogId, &Write)| {
        !it.is_proposal() || is_shown(entry) || is_accepted(it) && it.checked >= before.known_after
    };
    for (_, write) in writes.iter().filter(|it| is_certain(it)) {
        counted.insert(write);
    }
    for (at, &(log, write)) in writes.iter().enumerate() {
        if is_certain(&(log, write)) {
            kept.push((log, write));
        } else if write.checked < before.known_after || has_rival(at) {
            undecided.push(write);
        } else if counted.insert(write) {
            kept.push((log, write));
        }
    }
    *writes = kept;
    undecided.retain(|it| !it.ops.is_empty() && counted.insert(it));
    Ok(undecided)
}

/// The addresses of those `writes` that a later segment names as accepted. They are in order, and
/// lack only the proposals that `next` lists as dropped.
fn named_as_accepted(
    history: &History,
    next: &Tide,
    writes: &Writes<'_>,
) -> BTreeSet<*const Write> {
    let named = BTreeSet::from_iter(history.segments.values().flat_map(|it| match it {
        Content::Segment { accepted, .. } => &accepted[..],
        _ => &[],
    }));
    let (mut accepted, dropped) = (BTreeSet::new(), listed_as_dropped(next));
    for segment in writes.chunk_by(|a, b| (a.0, a.1.seq) == (b.0, b.1.seq)) {
        let position = Position { log: segment[0].0, seq: segment[0].1.seq };
        let dots = (0..).map(|index| Dot { position, index });
        let dots = dots.filter(|dot| !dropped.contains(dot));
        let writes = segment.iter().zip(dots).filter(|(_, dot)| named.contains(dot));
        accepted.extend(writes.map(|(&(_, write), _)| std::ptr::from_ref(write)));
    }
    accepted
}

/// The rows of the receipts that some writes leave, each with its checksum.
#[derive(Default)]
struct Counted<'a>(BTreeSet<(&'a RowKey, u64)>);

impl<'a> Counted<'a> {
    /// Adds `write`, unless it would have found the receipt of another attempt here.
    fn insert(&mut self, write: &'a Write) -> bool {
        let Some(&Receipt { checksum, .. }) = receipt(write).filter(|_| !is_copy(write)) else {
            return true;
        };
        let is_new = !write.guards().any(|row| self.0.contains(&(row, checksum)));
        if is_new {
            self.0.extend(write.commit_mode.receipts().map(|(row, _)| (row, checksum)));
        }
        is_new
    }
}

fn receipt(write: &Write) -> Option<&Receipt> {
    write.commit_mode.receipt.as_ref().map(|(_, receipt)| receipt)
}

/// Whether `write` only stores again that another was saved.
fn is_copy(write: &Write) -> bool {
    let is_saved =
        |it: &Receipt| matches!(it.decision, Decision::SavedInTide(_) | Decision::SavedAtHome(_));
    write.ops.is_empty() && receipt(write).is_some_and(is_saved)
}

/// Whether a receipt of `write` would have `other` dropped, or `other` is no proposal.
fn excludes(write: &Write, other: &Write) -> bool {
    !other.is_proposal()
        || write.commit_mode.receipts().any(|(row, _)| other.guards().any(|guard| guard == row))
}

/// Whether the write at `rival`, which touches a guard of the proposal at `at`, may have kept it
/// from taking effect.
fn may_have_beaten(writes: &Writes<'_>, rival: usize, at: usize) -> bool {
    let ((rival_log, write), (log, proposal)) = (writes[rival], writes[at]);
    if let (Some(one), Some(other)) = (receipt(write), receipt(proposal))
        && excludes(write, proposal)
        && excludes(proposal, write)
    {
        // Of two attempts with the same effect, either can stand for the one that was accepted. And a
        // load's receipt is renewed only after that.
        let is_renewal = is_copy(write) && proposal.commit_mode.receipts().count() == 1;
        return one.checksum != other.checksum || one.decision != other.decision && !is_renewal;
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
    /// The last tide before its term, or 0 unless it surely dropped the proposals from before that.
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
        // If a seal is lost too, only repeated verdicts show what the later terms have dropped.
        let repeats_after = next.announcements.verdicts.as_ref().map_or(TideNo::MAX, |it| it.after);
        let last_unrepeated = repeats_after.min(next.header.tide - 1);
        let has_unknown_term =
            last_unrepeated > head.tide && next.header.term_of(last_unrepeated) != Some(term);
        // A term of `repair` joins those of several gatherers. And the receipts get the expiry of the
        // next tide's, which must not be earlier than their own.
        if of_term.is_none_or(|it| &*it.gatherer.name == REPAIR_GATHERER)
            || has_unknown_term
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
        // A gatherer that repeats no verdicts is of a release without rule K10.
        let is_earlier_release = next.header.term == term && next.announcements.verdicts.is_none();
        Ok(Self {
            term_after: if is_earlier_release { term_after } else { 0 },
            known_after,
            touched,
        })
    }

    /// Whether `write` is a proposal that was dropped, whatever the lost tides held.
    fn has_dropped(&self, write: &Write) -> bool {
        let is_touched = |row| self.touched.get(row).is_some_and(|&tide| tide > write.checked);
        write.is_proposal() && (write.checked < self.term_after || write.guards().any(is_touched))
    }
}
