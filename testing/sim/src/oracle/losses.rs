//! What it may cost when the bucket loses an object.
//!
//! | Lost | May cost |
//! |---|---|
//! | A join, a second copy, or a segment that a tide includes | Nothing. |
//! | A tide or a term's seal | Nothing. The same history goes on. |
//! | A tide and its copy | Readers wait there until a snapshot covers it, `repair` rebuilds it with the same writes, or it is put back. |
//! | The manifest | Every process stops until `repair` has put it back. No write is lost. |
//! | A snapshot file, or its twin | Nothing. A compactor stores it again, without an operator. |
//! | Any one segment or seal of a log | No saved write and no right answer. A write that was not saved may never appear. |
//! | A segment and the next, which carries it | Strong reads may miss the writes from there on while both are missing, but only until a later segment says that the first was stored. `repair` may put an empty segment there, which loses its own writes. Or its log may end there, and lose them all. |
//! | Both seals of a log | The writes that its owner stores from there on may be lost although they were reported saved. |
//!
//! The writes that a log loses in either way are *forfeited*. One may have been reported saved only
//! if two slots in a row were lost. It must then be in a report that `repair` has stored, which may
//! not give up a segment whose owner could write it again. There is one exception: a log may end
//! without `repair` if nothing in the bucket showed that the slot had been filled when the seal
//! landed. Its owner must then raise an alarm, if it is still alive.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Seal, Slot, Tide, TideHeader};
use tidemark_crdt::{LogId, Position, Seq};
use tokio::time::Instant;

use super::bucket::TideSlot;
use super::writes::Counted;
use super::{Oracle, Violation, WriteId, WriteSet, bail, ensure};
use crate::machine::Process;
use crate::store::Objects;

#[derive(Clone, Default)]
pub(super) struct Losses {
    /// The objects that are lost, and have not been stored again.
    pub missing: BTreeSet<ObjectKey>,
    /// The objects that have ever been lost or damaged.
    struck: BTreeSet<ObjectKey>,
    /// The slots of the tides whose copies have ever been lost.
    pub lost_copies: BTreeSet<ObjectKey>,
    /// Every lost segment that no tide included, and when it was stored again.
    holes: BTreeMap<Position, Option<Instant>>,
    /// The slots that were missing when their owner last listed its log.
    pub hidden_from_owner: BTreeSet<Position>,
    /// The slots of the tides that have ever been lost.
    pub lost_tides: BTreeSet<ObjectKey>,
    /// Whether the manifest has ever been lost.
    pub manifest_was_lost: bool,
    /// The slots that `repair` has said it gave up.
    reported: Vec<(LogId, RangeInclusive<Seq>)>,
    /// The lost slots that `repair` has filled with an empty segment.
    pub skipped: BTreeSet<Position>,
    /// The holes in which a seal landed although a later segment showed that they had been filled.
    sealed_when_attested: BTreeSet<Position>,
}

impl Oracle {
    /// Records that the bucket has lost `key`.
    pub fn lost(&mut self, key: ObjectKey) {
        self.losses.missing.insert(key);
        if let ObjectKey::Segment(at) = key {
            let is_included = self.newest_tide().vector.includes(at);
            let log = self.logs.entry(at.log).or_default();
            log.lost.insert(at.seq);
            if !is_included && log.first.contains_key(&at.seq) {
                self.losses.holes.insert(at, None);
            }
        }
        self.losses.struck.insert(key);
        if let ObjectKey::TideCopy(tide, term) = key {
            self.losses.lost_copies.insert(ObjectKey::Tide(term, tide));
        }
        self.losses.lost_tides.extend(matches!(key, ObjectKey::Tide(..)).then_some(key));
        self.losses.manifest_was_lost |= key == ObjectKey::Manifest;
        self.damage_done = true;
        self.tally.lost_objects += 1;
    }

    /// Records that objects, or the answers that have them, may be damaged from now on.
    pub fn damaged(&mut self) {
        (self.damage_done, self.has_garbled_answers) = (true, true);
    }

    /// Records that the object at `key` is damaged.
    pub fn damaged_object(&mut self, key: ObjectKey) {
        self.damage_done = true;
        self.losses.struck.insert(key);
        if let ObjectKey::Segment(at) = key {
            self.logs.entry(at.log).or_default().damaged.insert(at.seq);
        }
    }

    /// The saved writes that a starting replica or a snapshot may miss: those behind two slots in a row that have been
    /// lost or damaged, and those behind a tide that has been, with its copy.
    pub fn hidden_by_faults(&self) -> WriteSet {
        let struck = &self.losses.struck;
        let hides = |key: &ObjectKey, write: &Counted| match *key {
            ObjectKey::Segment(at) if struck.contains(&ObjectKey::Segment(at.next())) => {
                at.log == write.dot.position.log && at.seq <= write.dot.position.seq
            }
            ObjectKey::Tide(term, tide) if struck.contains(&ObjectKey::TideCopy(tide, term)) => {
                self.tide(tide - 1).is_some_and(|it| !self.is_in(&it.header.vector, write))
            }
            _ => false,
        };
        self.writes_where(|it| self.has_garbled_answers || struck.iter().any(|key| hides(key, it)))
    }

    /// Records that an operator has put `key` back as it was.
    pub fn found(&mut self, key: ObjectKey) {
        self.losses.missing.remove(&key);
    }

    /// Records that `reader` has listed the objects whose names start with `prefix`.
    pub fn listed(&mut self, prefix: &str, reader: &Process) {
        let is_listed_by_owner = |at: Position| {
            let owner = self.logs.get(&at.log).and_then(|log| log.owner.as_ref());
            owner.is_some_and(|owner| owner.number == reader.number)
                && ObjectKey::Segment(at).to_string().starts_with(prefix)
        };
        self.losses.hidden_from_owner.retain(|&at| !is_listed_by_owner(at));
        for &key in &self.losses.missing {
            if let ObjectKey::Segment(at) = key
                && is_listed_by_owner(at)
            {
                self.losses.hidden_from_owner.insert(at);
            }
        }
    }

    /// The lost objects that a process might still have to read.
    pub fn needed_losses(&self) -> Vec<ObjectKey> {
        let manifest = self.manifest();
        let is_needed = |key: &ObjectKey| match *key {
            ObjectKey::Manifest => true,
            ObjectKey::File(_) | ObjectKey::FileTwin(_) => self.keeps(*key),
            ObjectKey::Tide(_, tide) => tide > manifest.header.tide,
            ObjectKey::Segment(at) => {
                self.holds_segment(at) && !manifest.header.vector.includes(at)
            }
            _ => false,
        };
        self.losses.missing.iter().copied().filter(is_needed).collect()
    }

    fn holds_segment(&self, at: Position) -> bool {
        self.logs
            .get(&at.log)
            .is_some_and(|log| at.seq < log.end() && log.first.contains_key(&at.seq))
    }

    /// Whether the rest of the bucket holds a copy of `key`, or shows that it was stored.
    pub fn is_attested(&self, key: ObjectKey, objects: &Objects) -> bool {
        match key {
            ObjectKey::Segment(at) => {
                let log = self.logs.get(&at.log);
                self.newest_tide().vector.includes(at)
                    || log.is_some_and(|log| log.acknowledged() >= at.seq)
            }
            ObjectKey::Tide(..) => !self.losses.lost_copies.contains(&key),
            ObjectKey::TideCopy(tide, term) => {
                !self.losses.missing.contains(&ObjectKey::Tide(term, tide))
            }
            ObjectKey::Manifest => {
                let is_copy = |key: &ObjectKey| matches!(key, ObjectKey::ManifestCopy(_));
                let newest_lost = self.losses.missing.iter().copied().filter(is_copy).max();
                objects.keys().into_iter().filter(is_copy).max() > newest_lost
            }
            _ => true,
        }
    }

    /// Whether the bucket proves that `key` was stored. A slot's own copy does not: its writer
    /// may have died between the two PUTs.
    pub fn is_proven(&self, key: ObjectKey, objects: &Objects) -> bool {
        match self.tide_slots.get(&key) {
            Some(TideSlot::Filled(..)) => self.is_attested_by_later_copy(key, objects),
            Some(TideSlot::Sealed(seal)) => {
                let leads_to_tide =
                    matches!(key, ObjectKey::Tide(_, it) if self.tide(it).is_some());
                leads_to_tide
                    && self.terms.contains(&seal.successor)
                    && self.is_attested(key, objects)
            }
            // With a carrier behind it, a slot may have been passed without ever being filled.
            None => match key {
                ObjectKey::Segment(at) if objects.contains(ObjectKey::Segment(at.next())) => {
                    let log = &self.logs[&at.log];
                    let is_carried = !log.sealed.contains(&(at.seq + 1));
                    let is_passed = self.newest_tide().vector.includes(at) && objects.contains(key);
                    (log.acknowledged() >= at.seq || !is_carried)
                        && !is_passed
                        && self.is_attested(key, objects)
                }
                // The only segment that said so may have been lost with it.
                ObjectKey::Segment(at) => {
                    self.newest_tide().vector.includes(at)
                        || self.logs[&at.log].shows_filled(at, objects)
                }
                _ => self.is_attested(key, objects),
            },
        }
    }

    /// Whether a later tide's copy says that the tide `key` was stored.
    pub fn is_attested_by_later_copy(&self, key: ObjectKey, objects: &Objects) -> bool {
        let (ObjectKey::Tide(term, tide), newest) = (key, self.newest_tide()) else { return false };
        self.tide(tide).is_some_and(|it| it.header.term == term)
            && newest.acknowledged >= tide
            && objects.contains(ObjectKey::TideCopy(newest.tide, newest.term))
    }

    /// Whether the log has an owner who is alive and has not been stopped by a seal.
    pub fn can_rewrite(&self, log: LogId) -> bool {
        self.logs.get(&log).is_some_and(|log| {
            log.has_live_owner() && log.sealed.iter().all(|&seq| seq <= log.acknowledged())
        })
    }

    /// Whether `sender` is about to fork the tides at the slot `key`, which was lost *with its
    /// copy*, and was already running when that slot was free.
    pub fn is_contested_double_loss(
        &self,
        key: ObjectKey,
        bytes: &Bytes,
        sender: &Process,
    ) -> bool {
        let ObjectKey::Tide(_, tide) = key else { return false };
        self.losses.missing.contains(&key)
            && self.losses.lost_copies.contains(&key)
            && self.tide(tide).is_some_and(|tide| sender.started <= tide.stored)
            && self.would_fork(key, bytes)
    }

    /// Whether `bytes` in the lost slot `key` would show a reader another history.
    fn would_fork(&self, key: ObjectKey, bytes: &Bytes) -> bool {
        let (ObjectKey::Tide(_, tide), Some(first)) = (key, self.tide_slots.get(&key)) else {
            return false;
        };
        let is_covered = tide <= self.manifest().header.tide;
        let true_term = self.tide(tide).map(|tide| tide.header.term);
        let writes =
            |header: &TideHeader| self.writes_where(|write| self.is_in(&header.vector, write));
        match (first, Slot::<Tide>::decode(key, bytes.clone())) {
            (TideSlot::Filled(first, _), Ok(Slot::Filled(new))) => {
                writes(first) != writes(&new.header)
            }
            (TideSlot::Sealed(first), Ok(Slot::Sealed(new))) if *first == new => false,
            // A seal that is put back leaves out the terms that stored nothing.
            (TideSlot::Sealed(_), Ok(Slot::Sealed(new))) if Some(new.successor) == true_term => {
                false
            }
            // Such a seal leads to a term with no tides, and from there to the snapshot.
            (_, Ok(Slot::Sealed(_))) => !is_covered,
            (TideSlot::Sealed(first), _) => self.terms.contains(&first.successor),
            (TideSlot::Filled(..), Err(_)) => true,
        }
    }

    /// Records that `bytes` were stored in place of the lost object `key`.
    pub(super) fn refilled(
        &mut self,
        key: ObjectKey,
        bytes: &Bytes,
        objects: &Objects,
    ) -> Result<(), Violation> {
        ensure!(!self.would_fork(key, bytes), Loss, "{key} was lost, and now holds something else");
        if let ObjectKey::Tide(term, number) = key
            && let Ok(Slot::Filled(new)) = Slot::<Tide>::decode(key, bytes.clone())
            && let Some(tide) = self.tides.get_mut(number as usize - 1)
            && tide.header.term == term
        {
            tide.rebuilt = Some(new.header);
        }
        if let ObjectKey::Segment(at) = key {
            self.refilled_segment(at, bytes, objects);
        }
        Ok(())
    }

    /// Records that `repair` has put an empty segment in place of the lost one at `at`.
    pub(super) fn skipped(&mut self, at: Position) -> Result<(), Violation> {
        let writes = self.logs.get(&at.log).and_then(|log| log.segments.get(at.seq as usize - 1));
        let Some(writes) = writes.cloned() else { bail!(Loss, "{at:?} never held a segment") };
        ensure!(
            !self.newest_tide().vector.includes(at),
            Loss,
            "{at:?} is emptied after a tide has it"
        );
        ensure!(self.is_reported(at.log, at.seq), Loss, "{at:?} is emptied without a report");
        self.losses.skipped.insert(at);
        writes.into_iter().for_each(|write| self.forfeit(write));
        Ok(())
    }

    fn refilled_segment(&mut self, at: Position, bytes: &Bytes, objects: &Objects) {
        let is_attested = self.logs.get(&at.log).is_some_and(|log| {
            log.acknowledged() >= at.seq
                && (!log.lost_both(at.seq) || log.shows_filled(at, objects))
        });
        if bytes.len() as u64 != Seal::SIZE {
            self.losses.holes.entry(at).and_modify(|filled| *filled = Some(Instant::now()));
        } else if is_attested && !self.newest_tide().vector.includes(at) {
            // The segment is still lost, and its owner or `repair` may have to replace the seal.
            self.losses.missing.insert(ObjectKey::Segment(at));
            self.losses.sealed_when_attested.insert(at);
        }
    }

    pub(super) fn forfeit(&mut self, write: WriteId) {
        self.forfeited.insert(write);
        self.tally.forfeited += 1;
    }

    /// The writes at or behind two slots in a row that have been holes at some time `since` then,
    /// although no later segment said by then that the first had been filled. A segment that has
    /// been a hole itself since then says nothing.
    pub(super) fn behind_double_holes(&self, since: Instant) -> WriteSet {
        let was_hole = |at: &Position| {
            self.losses.holes.get(at).is_some_and(|filled| filled.is_none_or(|at| at >= since))
        };
        let was_attested = |hole: &Position| {
            (1..).zip(&self.logs[&hole.log].attestations).any(|(seq, &(at, filled))| {
                at <= since && filled >= hole.seq && !was_hole(&Position { seq, ..*hole })
            })
        };
        let holes = self.losses.holes.keys();
        let holes = holes.filter(|it| was_hole(it) && was_hole(&it.next()) && !was_attested(it));
        let hides = |write: &Counted, hole: &Position| {
            hole.log == write.dot.position.log && *hole <= write.dot.position
        };
        self.writes_where(|write| holes.clone().any(|hole| hides(write, hole)))
    }

    /// Records the slots that a `report` of `repair` gives up, if it names any.
    pub(super) fn reported(&mut self, report: &str) {
        // For example "Lost: slots 3 to 4 of log 2, from sydney".
        let parse = |line: &str| {
            let (slots, rest) = line.trim().strip_prefix("Lost: ")?.split_once(" of log ")?;
            let slots: Vec<Seq> = slots.split(' ').filter_map(|word| word.parse().ok()).collect();
            Some((rest.split(',').next()?.parse().ok()?, *slots.first()?..=*slots.last()?))
        };
        self.losses.reported.extend(report.lines().filter_map(parse));
    }

    fn is_reported(&self, log: LogId, seq: Seq) -> bool {
        self.losses.reported.iter().any(|(of, slots)| *of == log && slots.contains(&seq))
    }

    /// Checks that no object was called corrupt or lost in a run in which none can have been.
    pub fn check_alarms(&self, alarms: &[ObjectKey]) -> Result<(), Violation> {
        // A file may also be a replica's own copy, on a damaged disk.
        let named = alarms.iter().find(|key| !matches!(key, ObjectKey::File(_)));
        let is_allowed = named.is_none() || self.damage_done || self.was_replaced();
        ensure!(is_allowed, Available, "a false alarm names {named:?}");
        Ok(())
    }

    /// Checks that no saved write was lost silently. `alarms` are the objects named in alarms.
    pub fn check_losses(&self, alarms: &[ObjectKey]) -> Result<(), Violation> {
        let saved = self.saved();
        for (&id, log) in &self.logs {
            let emptied = self.losses.skipped.iter().filter(|at| at.log == id);
            let given_up = emptied.map(|at| at.seq..at.seq + 1);
            for slots in given_up.chain(log.retired_at.map(|end| end..log.next_slot())) {
                let mut writes = slots.clone().flat_map(|seq| &log.segments[seq as usize - 1]);
                let write = writes.find(|&&write| saved.contains(write));
                let is_allowed = write.is_none() || log.lost_both(slots.start);
                ensure!(
                    is_allowed,
                    Loss,
                    "one loss in log {id} has cost the saved write {write:?}"
                );
            }
            let Some(seq) = log.retired_at else { continue };
            let unreported = (seq..log.next_slot())
                .filter(|&seq| !self.is_reported(id, seq))
                .flat_map(|seq| &log.segments[seq as usize - 1])
                .find(|&&write| saved.contains(write));
            let Some(write) = unreported else { continue };
            ensure!(
                !self.losses.sealed_when_attested.contains(&Position { log: id, seq }),
                Loss,
                "log {id} was sealed at a hole, {seq}, losing {write}"
            );
            let alarmed =
                alarms.iter().any(|key| matches!(key, ObjectKey::Segment(at) if at.log == id));
            ensure!(
                alarmed || !log.has_live_owner(),
                Loss,
                "log {id} lost write {write}, and its owner raised no alarm"
            );
        }
        Ok(())
    }
}
