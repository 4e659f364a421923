//! The oracle's model of a quorum, updated at every PUT and DELETE in any of its places.
//!
//! An entry counts once it and all before it have been in two places, and so has the carrier of a
//! segment. One that has been in only one counts if a decision takes it: a tide
//! for a segment, and a takeover for a tide.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_bucket::format::{Ballot, Manifest, Seal, Slot, Tide, TideHeader, Vote};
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
    /// The places that have had a seal in each slot.
    seals: BTreeMap<ObjectKey, BTreeSet<BucketId>>,
    /// The places that have accepted each ballot.
    accepted: BTreeMap<(u32, Ballot), BTreeSet<BucketId>>,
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

    fn is_stored(&self, key: ObjectKey) -> bool {
        self.holders.get(&key).is_some_and(|(_, holders)| holders.len() >= 2)
    }

    /// Whether `key` has been given to some places, and not to `place`.
    pub fn has_passed_by(&self, key: ObjectKey, place: BucketId) -> bool {
        self.holders.get(&key).is_some_and(|(_, holders)| !holders.contains(&place))
    }

    pub fn is_sealed(&self, key: ObjectKey) -> bool {
        self.seals.get(&key).is_some_and(|places| places.len() >= 2)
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

    /// Records that `sender` has stored `bytes` in `place`.
    pub fn stored_in_quorum(
        &mut self,
        place: BucketId,
        key: ObjectKey,
        bytes: &Bytes,
        sender: &Arc<Process>,
    ) -> Result<(), Violation> {
        self.note_file(key, bytes);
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
                self.note_tide(ObjectKey::Tide(term, tide), bytes)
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
            ObjectKey::Vote(version) => {
                let vote = Vote::decode(key, bytes).map_err(undecodable)?;
                let Some((ballot, manifest)) = vote.accepted else { return Ok(()) };
                if ballot == Ballot::LAST {
                    let has_moved = self.manifest().places.version > version;
                    ensure!(has_moved, Manifest, "{key} is closed while it is in use");
                    return Ok(());
                }
                let ballot = (version, ballot);
                let places = self.copies.accepted.entry(ballot).or_default();
                if !places.insert(place) || places.len() != 2 {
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
        self.note_terms(&new);
        for key in new.files().map(|file| file.key()).filter(|&it| !self.was_named_at_home(it)) {
            ensure!(self.copies.is_stored(key), Manifest, "it names {key}, which is not stored");
        }
        self.check_receipts_are_kept(&new)?;
        self.check_history(&new)?;
        self.manifest = Some(Arc::new(new));
        self.count_stored_tides()?;
        let is_true = self.tide(header.tide).is_some_and(|tide| tide.header == header);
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
        let is_repeated = !self.swept.insert(key);
        let manifest = self.manifest();
        // A reader trusts a place's 404 by that place's manifest.
        let covered_here = self.copies.published.get(&place).map_or(0, |it| it.header.tide);
        let covered_here = covered_here.max(self.last_folded_at_home());
        let is_needed = match key {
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
            ObjectKey::Mark(list) | ObjectKey::Twin(Original::Mark(list)) => {
                manifest.places.may_use(list)
            }
            _ => matches!(key.original(), ObjectKey::Manifest | ObjectKey::Vote(_)),
        };
        ensure!(!is_needed, Manifest, "{key} was deleted while it was still needed");
        Ok(())
    }
}
