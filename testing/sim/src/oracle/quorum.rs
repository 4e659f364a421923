//! The oracle's model of a quorum, updated at every PUT and DELETE in any of its places.
//!
//! An entry counts once it and all before it have been in two places, and so has the carrier of a
//! segment. One that has been in only one
//! counts if a decision takes it: a tide for a segment, and a takeover for a tide.
//!
//! In a quorum of one, a tide counts once it has been in its slot and in the slot's twin.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_bucket::format::{
    Ballot, Manifest, MirrorManifest, Seal, Slot, Tide, TideHeader, Vote,
};
use tidemark_bucket::{ObjectKey, Original};
use tidemark_crdt::Position;
use xxhash_rust::xxh3::xxh3_64;

use super::bucket::{TideSlot, TrueTide, undecodable};
use super::{Oracle, Violation, ensure};
use crate::machine::Process;
use crate::store::{BucketId, Objects};

/// What the places have ever been given.
#[derive(Clone, Default)]
pub(super) struct Copies {
    /// The hash of each entry and file, and the places that have had it.
    holders: BTreeMap<ObjectKey, (u64, BTreeSet<BucketId>)>,
    /// Whether the quorum has only one place.
    is_sole: bool,
    /// The entries and files that a sole place has had in a twin, by their own keys.
    twinned: BTreeSet<ObjectKey>,
    /// The places that have had a seal in each slot.
    seals: BTreeMap<ObjectKey, BTreeSet<BucketId>>,
    /// The votes that have accepted each ballot. Those of a sole place are the vote and its twin.
    accepted: BTreeMap<(u32, Ballot), BTreeSet<(BucketId, ObjectKey)>>,
    /// The rank of the manifest that each ballot has chosen.
    chosen: BTreeMap<(u32, Ballot), (u64, u64)>,
    /// The newest manifest that each place has had.
    published: BTreeMap<BucketId, Arc<Manifest>>,
    /// Whether any place has lost or damaged anything.
    has_forgotten: bool,
    /// Present if the quorum has been a home with mirrors.
    pub former_home: Option<super::moves::FormerHome>,
}

impl Copies {
    fn add(&mut self, place: BucketId, key: ObjectKey, bytes: &Bytes) -> Result<(), Violation> {
        self.note_bytes(key, bytes)?.insert(place);
        Ok(())
    }

    /// Checks that `key` has had no other bytes, and returns its holders.
    fn note_bytes(
        &mut self,
        key: ObjectKey,
        bytes: &Bytes,
    ) -> Result<&mut BTreeSet<BucketId>, Violation> {
        let hash = xxh3_64(bytes);
        let (first, holders) = self.holders.entry(key).or_insert((hash, BTreeSet::new()));
        ensure!(*first == hash, Saved, "{key} was stored again with other bytes");
        Ok(holders)
    }

    fn majority(&self) -> usize {
        if self.is_sole { 1 } else { 2 }
    }

    fn is_stored(&self, key: ObjectKey) -> bool {
        let has_two = |holders: &BTreeSet<_>| !self.is_sole && holders.len() >= self.majority();
        let has_twin = |holders: &BTreeSet<_>| !holders.is_empty() && self.twinned.contains(&key);
        self.holders.get(&key).is_some_and(|(_, holders)| has_two(holders) || has_twin(holders))
    }

    /// Whether `key` has been given to some places, and not to `place`.
    pub fn has_passed_by(&self, key: ObjectKey, place: BucketId) -> bool {
        self.holders.get(&key).is_some_and(|(_, holders)| !holders.contains(&place))
    }

    pub fn is_sealed(&self, key: ObjectKey) -> bool {
        self.seals.get(&key).is_some_and(|it| it.len() >= self.majority())
    }
}

impl Oracle {
    pub fn is_quorum(&self) -> bool {
        self.manifest.as_ref().is_some_and(|manifest| manifest.places.is_quorum())
    }

    /// Notes that a place has lost or damaged something, and so may get an older manifest.
    pub fn place_has_forgotten(&mut self) {
        self.copies.has_forgotten = true;
    }

    /// What a PUT of `key` counts as in `place`, which now has `objects`. An entry in the slot of a lost
    /// seal, whose twin is still there, makes no holder. So it counts only as a twin does.
    pub fn counts_as(&self, place: BucketId, key: ObjectKey, objects: &Objects) -> ObjectKey {
        let was_sealed = self.copies.seals.get(&key).is_some_and(|it| it.contains(&place));
        let replaces_seal = was_sealed && !objects.is_seal(key);
        key.twin().filter(|&twin| replaces_seal && objects.is_seal(twin)).unwrap_or(key)
    }

    /// As [`Self::stored_in_quorum`], for a sole voter, which now has `objects`. Its losses are followed
    /// as those of one bucket are.
    pub fn stored_in_sole_voter(
        &mut self,
        place: BucketId,
        key: ObjectKey,
        bytes: &Bytes,
        sender: &Arc<Process>,
        objects: &Objects,
    ) -> Result<(), Violation> {
        if let ObjectKey::Segment(_) = key {
            return self.stored(key, bytes, sender, objects);
        }
        if self.stored_by_promotion(place, key, bytes, objects)? {
            return Ok(());
        }
        let (counted, slot) = (self.counts_as(place, key, objects), key.original());
        let is_seal = Seal::decode(slot, bytes).is_ok();
        // `repair` may give a tide other bytes, once both its objects are lost.
        if self.has_lost_both(slot) && !is_seal {
            self.refilled(slot, bytes, objects)?;
            self.copies.holders.entry(slot).and_modify(|(hash, _)| *hash = xxh3_64(bytes));
        }
        // A seal ends no term, and a takeover that cuts off a stored tide is caught at its swap.
        if matches!(slot, ObjectKey::Tide(..)) {
            self.losses.missing.remove(&key);
        } else if self.note_recovery(key, bytes, sender, objects)? {
            return Ok(());
        }
        self.stored_in_quorum(place, counted, bytes, sender)
    }

    /// Records a PUT if it is a step of a promotion. Returns whether that is all that it means.
    fn stored_by_promotion(
        &mut self,
        place: BucketId,
        key: ObjectKey,
        bytes: &Bytes,
        objects: &Objects,
    ) -> Result<bool, Violation> {
        match key.original() {
            ObjectKey::Manifest if MirrorManifest::is_kind_of(bytes) => {
                self.stopped_by_final_manifest(bytes).map(|()| true)
            }
            // The votes of the next list choose nothing before its manifest is stored.
            ObjectKey::Vote(version) => Ok(version > self.manifest().places.version),
            ObjectKey::Manifest if self.is_stopped_for_promotion() => {
                self.end_promotion();
                // A snapshot that was chosen and never published is given up.
                let published = self.copies.published.values().max_by_key(|it| it.rank());
                let last = Manifest::clone(published.expect("a world begins with a manifest"));
                self.manifest =
                    Some(Manifest { terms: self.manifest().terms.clone(), ..last }.into());
                self.copies.chosen.clear();
                self.note_copied_tides(place, objects);
                self.chosen_in_quorum(Manifest::decode(bytes).map_err(undecodable)?).map(|()| false)
            }
            _ => Ok(false),
        }
    }

    /// Notes the tides among the `objects` that a promotion has left in `place`.
    fn note_copied_tides(&mut self, place: BucketId, objects: &Objects) {
        for (&key, (_, holders)) in &mut self.copies.holders {
            if key.twin().is_some_and(|twin| objects.has_entry(twin) && objects.has_entry(key)) {
                holders.insert(place);
                self.copies.twinned.insert(key);
            }
        }
    }

    /// Whether `seal` is one of the two at which a listed term has ended.
    fn ends_term(&self, seal: ObjectKey) -> bool {
        let mut ends = self.manifest().terms.list.windows(2);
        ends.any(|pair| seal.original() == ObjectKey::Tide(pair[0].id, pair[1].first))
    }

    /// Records that a sole voter was told to delete `key`. Says whether it is a slot that its owner once
    /// filled.
    pub fn deleted_in_sole_voter(&mut self, key: ObjectKey) -> Result<bool, Violation> {
        if let ObjectKey::Segment(_) = key {
            return self.deleted(key);
        }
        self.losses.missing.remove(&key);
        let slot = key.original();
        let is_folded =
            matches!(slot, ObjectKey::Tide(_, tide) if tide <= self.manifest().header.tide);
        Ok(is_folded && self.copies.is_stored(slot))
    }

    /// Records that `sender` has stored `bytes` in `place`.
    pub fn stored_in_quorum(
        &mut self,
        place: BucketId,
        key: ObjectKey,
        bytes: &Bytes,
        sender: &Arc<Process>,
    ) -> Result<(), Violation> {
        self.note_file(key, bytes);
        let is_mark = matches!(key.original(), ObjectKey::Mark(_));
        // A move to three voters stores its marks before it begins.
        let is_mark = is_mark && &*sender.name != crate::world::OPERATOR;
        ensure!(!is_mark || !self.copies.is_sole, Bounded, "a sole place has been given {key}");
        if self.stored_by_rules_of_home(place, key, bytes)? {
            return Ok(());
        }
        if let Ok(seal) = Seal::decode(key.original(), bytes) {
            if let (ObjectKey::Segment(at), Seal::BY_REPAIR) = (key, seal) {
                self.logs.entry(at.log).or_default().seals.insert(at.seq, seal);
            }
            self.copies.seals.entry(key).or_default().insert(place);
            return Ok(());
        }
        match key {
            // A decision may take an entry that only a twin has. It makes no place a holder.
            ObjectKey::Twin(Original::Tide(term, tide) | Original::TideCopy(tide, term)) => {
                self.copies.note_bytes(ObjectKey::Tide(term, tide), bytes)?;
                self.note_tide(ObjectKey::Tide(term, tide), bytes)?;
                self.note_twin(key)
            }
            ObjectKey::Segment(at) => {
                self.copies.add(place, key, bytes)?;
                self.tally.late_puts += u64::from(self.swept.contains(&key));
                self.note_segment(at, bytes, sender)?;
                self.check_carriers(at)?;
                self.count_stored_segments(Position { seq: 0, ..at })
            }
            ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
                self.copies.add(place, key, bytes)?;
                self.note_tide(ObjectKey::Tide(term, tide), bytes)?;
                self.count_stored_tides()
            }
            ObjectKey::File(_) => self.copies.add(place, key, bytes),
            ObjectKey::FileTwin(name) if self.copies.is_sole => {
                self.copies.twinned.insert(ObjectKey::File(name));
                self.copies.note_bytes(ObjectKey::File(name), bytes).map(drop)
            }
            ObjectKey::Manifest => {
                let new = Manifest::decode(bytes).map_err(undecodable)?;
                let is_chosen = self.manifest.as_ref().is_none_or(|it| new.rank() <= it.rank());
                ensure!(is_chosen, Manifest, "{:?} is published before it is chosen", new.rank());
                let newest = self.copies.published.entry(place).or_insert(new.clone().into());
                let is_forward = new.rank() >= newest.rank();
                ensure!(
                    is_forward || self.copies.has_forgotten,
                    Manifest,
                    "it goes back in {place:?}"
                );
                if is_forward {
                    *newest = new.clone().into();
                }
                self.chosen_in_quorum(new)
            }
            ObjectKey::Twin(Original::Vote(_)) if !self.copies.is_sole => Ok(()),
            ObjectKey::Vote(version) | ObjectKey::Twin(Original::Vote(version)) => {
                let vote = Vote::decode(key.original(), bytes).map_err(undecodable)?;
                let Some((ballot, manifest)) = vote.accepted else { return Ok(()) };
                if ballot == Ballot::LAST {
                    let has_moved = self.manifest().places.version > version;
                    ensure!(has_moved, Manifest, "{key} is closed while it is in use");
                    return Ok(());
                }
                let ballot = (version, ballot);
                let acceptors = self.copies.accepted.entry(ballot).or_default();
                if !acceptors.insert((place, key)) || acceptors.len() != 2 {
                    return Ok(());
                }
                self.copies.chosen.insert(ballot, manifest.rank());
                let is_one_history = self.copies.chosen.values().is_sorted();
                ensure!(is_one_history, Manifest, "{ballot:?} has chosen a manifest out of order");
                self.chosen_in_quorum(Manifest::clone(&manifest))
            }
            _ => Ok(()),
        }
    }

    /// Counts the entries that have lacked only this `twin`.
    fn note_twin(&mut self, twin: ObjectKey) -> Result<(), Violation> {
        let slot = match twin.original() {
            ObjectKey::TideCopy(tide, term) => ObjectKey::Tide(term, tide),
            slot => slot,
        };
        if !self.is_of_sole_voter(slot) {
            return Ok(());
        }
        self.copies.twinned.insert(twin.original());
        self.count_stored_tides()
    }

    fn note_tide(&mut self, slot: ObjectKey, bytes: &Bytes) -> Result<(), Violation> {
        let decoded = Slot::<Tide>::decode(slot, bytes.clone()).map_err(undecodable)?;
        if let Slot::Filled(Tide { header, announcements, .. }) = decoded {
            self.tide_slots.entry(slot).or_insert(TideSlot::Filled(header, announcements.into()));
        }
        Ok(())
    }

    /// Counts the segments of a live log up to `taken`, and then those that are stored, as are their carriers.
    fn count_stored_segments(&mut self, taken: Position) -> Result<(), Violation> {
        loop {
            let counts_at_home = self.next_segment_counts_at_home(taken.log);
            let log = self.logs.entry(taken.log).or_default();
            let next = Position { seq: log.next_slot(), ..taken };
            let counts = counts_at_home
                || next.seq <= taken.seq
                || [next, next.next()]
                    .iter()
                    .all(|&at| self.copies.is_stored(ObjectKey::Segment(at)));
            if log.retired_at.is_some() || !counts || !self.count_next_segment(taken.log)? {
                return Ok(());
            }
        }
    }

    /// Counts the segments that the tide with `header` takes.
    fn count_gathered_segments(&mut self, header: &TideHeader) -> Result<(), Violation> {
        if self.copies.is_sole {
            return Ok(());
        }
        let mut taken = header.vector.logs.iter().map(|(&log, &seq)| Position { log, seq });
        taken.try_for_each(|taken| self.count_stored_segments(taken))
    }

    fn count_stored_tides(&mut self) -> Result<(), Violation> {
        loop {
            let (terms, next) = (&self.manifest().terms, self.newest_tide().tide + 1);
            let Some(term) = terms.holding(next) else { return Ok(()) };
            let (key, is_adopted) = (ObjectKey::Tide(term.id, next), terms.last() != Some(term));
            let Some(TideSlot::Filled(header, verdicts)) = self.tide_slots.get(&key).cloned()
            else {
                ensure!(!is_adopted, Tides, "a takeover has adopted {key}, which no place has had");
                return Ok(());
            };
            let is_copied = is_adopted && self.copies.is_stored(ObjectKey::TideCopy(next, term.id));
            if !self.copies.is_stored(key) && !is_copied {
                ensure!(!is_adopted, Tides, "a takeover has adopted {key} without storing it");
                return Ok(());
            }
            self.count_gathered_segments(&header)?;
            self.record_tide(header, &verdicts)?;
        }
    }

    /// Records a manifest that has been chosen, now or long ago.
    fn chosen_in_quorum(&mut self, new: Manifest) -> Result<(), Violation> {
        let (generation, header) = (new.generation, new.header.clone());
        match self.manifest.clone() {
            Some(old) if new.rank() < old.rank() => return Ok(()),
            Some(old) if new.rank() == old.rank() => {
                ensure!(new == *old, Manifest, "two manifests have generation {generation}");
                return Ok(());
            }
            Some(old) => {
                let forward = new.epoch >= old.epoch
                    && header.tide >= old.header.tide
                    && new.terms.takeovers >= old.terms.takeovers;
                ensure!(forward, Manifest, "generation {generation} replaces {}", old.generation);
                self.tally.epochs += u64::from(new.epoch > old.epoch);
                self.tally.terms += new.terms.takeovers - old.terms.takeovers;
                for tide in old.header.tide + 1..=self.newest_tide().tide {
                    let term = self.tide(tide).map(|it| it.header.term);
                    let is_kept = new.terms.holding(tide).is_none_or(|it| Some(it.id) == term);
                    ensure!(is_kept, Tides, "a takeover has cut off tide {tide}, which was stored");
                }
            }
            None => self.tides.push(TrueTide::new(header.clone())),
        }
        self.copies.is_sole = new.places.quorum.len() == 1;
        self.note_terms(&new);
        for key in new.files().map(|file| file.key()).filter(|&it| !self.was_named_at_home(it)) {
            ensure!(self.copies.is_stored(key), Manifest, "it names {key}, which is not stored");
        }
        self.check_receipts_are_kept(&new)?;
        self.check_history(&new)?;
        self.manifest = Some(Arc::new(new));
        self.count_stored_tides()?;
        let is_true =
            self.tide(header.tide).is_some_and(|tide| tide.headers().any(|it| *it == header));
        ensure!(is_true, Tides, "generation {generation} has another tide {}", header.tide);
        Ok(())
    }

    /// Records that `key` was deleted from `place`, where it `was_seal` or not.
    pub fn deleted_in_quorum(
        &mut self,
        place: BucketId,
        key: ObjectKey,
        was_seal: bool,
    ) -> Result<(), Violation> {
        if self.copies.is_sole && matches!(key, ObjectKey::Segment(_)) {
            return Ok(());
        }
        let is_repeated = !self.swept.insert(key);
        let manifest = self.manifest();
        // A reader trusts a place's 404 by that place's manifest.
        let covered_here = self.copies.published.get(&place).map_or(0, |it| it.header.tide);
        let covered_here = covered_here.max(self.last_folded_at_home());
        let is_needed = match key {
            _ if was_seal && self.copies.is_sole && self.ends_term(key) => true,
            ObjectKey::Twin(Original::Tide(_, tide) | Original::TideCopy(tide, _)) => {
                tide > manifest.header.tide
            }
            ObjectKey::Segment(at) if was_seal => !self.newest_tide().vector.includes(at),
            // A DELETE of a seal can land again, after a late PUT of a segment.
            ObjectKey::Segment(at) if is_repeated && self.copies.seals.contains_key(&key) => {
                !self.newest_tide().vector.includes(at)
            }
            ObjectKey::Segment(at) => {
                let counts = self.logs.get(&at.log).is_some_and(|log| at.seq < log.end());
                counts && !manifest.header.vector.includes(at)
            }
            ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) if !was_seal => {
                tide > covered_here && self.tide(tide).is_some_and(|it| it.header.term == term)
            }
            ObjectKey::File(_) => self.keeps(key),
            ObjectKey::FileTwin(_) => self.copies.is_sole && self.keeps(key),
            ObjectKey::Mark(list) | ObjectKey::Twin(Original::Mark(list)) => {
                manifest.places.may_use(list)
            }
            _ => matches!(key.original(), ObjectKey::Manifest | ObjectKey::Vote(_)),
        };
        ensure!(!is_needed, Manifest, "{key} was deleted while it was still needed");
        Ok(())
    }
}
