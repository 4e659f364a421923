//! What a reader of a quorum has seen of one term's slots, and what that proves (rules Q6 and Q11 in
//! `docs/protocol.md`). No I/O.
//!
//! A tide in one place proves nothing, since a takeover that does not reach that place can seal the
//! others. Nor do two slots without their twins, since one object may be lost: a tide, or a seal before
//! it. A seal proves nothing either: only the manifest says where a term ends.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Manifest, TideId};
use tidemark_crdt::TideNo;
use tidemark_places::{Moment, Subset, majority};
use tokio::time::Instant;

/// The times at which a probe is planned and sent may differ by this much through rounding.
const ROUNDING: Duration = Duration::from_millis(1);
/// A miss is reported only after the tides before it, so slots are kept this long behind the reader.
const KEPT_SLOTS: TideNo = 8;

/// What one place has in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Held {
    Nothing,
    /// Probably nothing.
    Unknown,
    Seal,
    /// An object of this size, which is the tide unless it is damaged.
    Tide(u64),
    /// Something that shows neither a tide nor its absence.
    Damage,
}

impl Held {
    /// A place that has neither the slot nor its twin.
    pub const FREE: [Self; 2] = [Self::Nothing; 2];
}

/// What a probe has shown that has brought no tide.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shown {
    /// Nothing, since it has asked only one place.
    Nothing,
    /// Two places have answered, but the slot has a seal or one place's tide.
    InDoubt,
    /// No tide counted in the slot, unless it had been swept.
    Absent,
}

/// Whether these objects of each place prove the tide. Two slots must have it. And whichever place a
/// takeover does without, it must meet two objects, since one may be lost. An object of another size may
/// be a damaged seal.
fn is_proof(places: &[[Option<Held>; 2]]) -> bool {
    let mut tides = places.iter().flatten().filter(|it| matches!(it, Some(Held::Tide(_))));
    tides.any(|tide| {
        let counts = places.iter().map(|both| both.iter().filter(|&it| it == tide).count());
        let slots = places.iter().filter(|[slot, _]| slot == tide).count();
        let outside_fullest_place = counts.clone().sum::<usize>() - counts.max().unwrap_or(0);
        slots >= majority(places.len()) && outside_fullest_place >= 2
    })
}

#[derive(Default)]
pub(super) struct Sightings {
    /// The gatherer has said that all tides up to this one are stored.
    acknowledged: TideNo,
    slots: BTreeMap<TideNo, Sighting>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sighting {
    /// The last object that each place has shown in the slot, and in its twin. A seal stays.
    objects: [[Option<Held>; 2]; 3],
    /// When each place last showed a new one. A check of the place must cover that (rule Q30).
    shown_at: [Option<Moment>; 3],
    /// When a place first seemed to have the tide.
    pub first_held: Option<Instant>,
    /// When a place first showed a seal.
    pub first_sealed: Option<Instant>,
    /// When the latest probe was sent that showed the tide to be absent.
    absent_at: Option<Instant>,
    /// When the latest probe was sent that two places have answered.
    heard_at: Option<Instant>,
}

impl Sighting {
    /// Adds what `place` holds in the slot and its twin.
    pub fn add(&mut self, place: usize, both: [Held; 2], now: Instant) {
        for (object, held) in self.objects[place].iter_mut().zip(both) {
            if held == Held::Seal {
                self.first_sealed.get_or_insert(now);
                *object = Some(held);
            }
            if let Held::Tide(_) = held {
                self.first_held.get_or_insert(now);
                if *object != Some(Held::Seal) && object.replace(held) != Some(held) {
                    self.shown_at[place] = None;
                }
            }
        }
    }

    /// Whether the objects of the `vouching` places prove the tide.
    pub fn is_proof(&self, vouching: Subset) -> bool {
        let counted =
            |place| if vouching.contains(place) { self.objects[place] } else { [None; 2] };
        is_proof(&std::array::from_fn::<_, 3, _>(counted))
    }

    /// Whether there is no proof, but would be one if `place` had the twin of the tide that it has shown.
    pub fn lacks_only(&self, place: usize) -> bool {
        let mut objects = self.objects;
        objects[place][1] = objects[place][1].or(objects[place][0]);
        is_proof(&objects) && !is_proof(&self.objects)
    }

    /// Each place that has shown an object, and when it last showed a new one.
    pub fn holders(self) -> impl Iterator<Item = (usize, Moment)> {
        self.shown_at.into_iter().enumerate().filter_map(|(place, at)| Some((place, at?)))
    }
}

impl Sightings {
    pub fn of(&self, slot: TideNo) -> Sighting {
        self.slots.get(&slot).copied().unwrap_or_default()
    }

    /// Records the `answers` of some places to a probe of `slot` and its twin that was sent at `sent`.
    /// They can become a proof once they have been [dated](Self::date).
    pub fn record(
        &mut self,
        slot: TideNo,
        answers: &[(usize, [Held; 2])],
        sent: Instant,
        now: Instant,
    ) {
        let sighting = self.slots.entry(slot).or_default();
        for &(place, both) in answers {
            sighting.add(place, both, now);
        }
        // A takeover may have followed a seal, and so may the next term's tides.
        let are_majority = answers.len() >= majority(sighting.objects.len());
        sighting.heard_at = sighting.heard_at.max(are_majority.then_some(sent));
        if are_majority && answers.iter().all(|it| it.1 == Held::FREE) {
            sighting.absent_at = sighting.absent_at.max(Some(sent));
        }
    }

    /// Dates the objects that have just been recorded for `slot`, by what is `now` for each place.
    pub fn date(&mut self, slot: TideNo, now: impl Fn(usize) -> Moment) {
        let Sighting { objects, shown_at, .. } = self.slots.entry(slot).or_default();
        for place in (0..objects.len()).filter(|&place| objects[place] != [None; 2]) {
            shown_at[place].get_or_insert_with(|| now(place));
        }
    }

    /// Notes what a tide of the term has `acknowledged`. That is true even if the tide never counts.
    pub fn acknowledge(&mut self, acknowledged: TideNo) {
        self.acknowledged = self.acknowledged.max(acknowledged);
    }

    /// Whether the tide of `slot` is known to be stored, or to have been.
    pub fn is_stored(&self, slot: TideNo, vouching: Subset) -> bool {
        slot <= self.acknowledged || self.of(slot).is_proof(vouching)
    }

    /// What the probes of `slot` have shown that were sent at `sent`, or later.
    pub fn shown_since(&self, slot: TideNo, sent: Instant) -> Shown {
        let is_since = |at: Option<Instant>| at.is_some_and(|at| at + ROUNDING >= sent);
        match self.of(slot) {
            it if is_since(it.absent_at) => Shown::Absent,
            it if is_since(it.heard_at) => Shown::InDoubt,
            _ => Shown::Nothing,
        }
    }

    /// Forgets the slots that the reader has long passed, now that it has taken `tide`.
    pub fn passed(&mut self, tide: TideNo) {
        self.slots = self.slots.split_off(&tide.saturating_sub(KEPT_SLOTS));
    }
}

/// The term whose log has `tide`, if `manifest` shows that for good.
pub(crate) fn settled_term(manifest: &Manifest, tide: TideNo) -> Option<Nonce> {
    let holder = manifest.terms.holding(tide).filter(|&term| Some(term) != manifest.terms.last());
    holder.map(|term| term.id).or(manifest.header.term_of(tide))
}

/// The term in which a reader must go on, if `manifest` shows that its next slot `head` has no tide
/// that counts. The manifest may be older than the reader's last tide.
pub(super) fn successor_at(manifest: &Manifest, head: TideId) -> Option<Nonce> {
    let beginning = manifest.terms.holding(head.tide).filter(|term| term.first == head.tide);
    let term = beginning.map(|term| term.id).or(manifest.header.term_of(head.tide));
    term.filter(|&term| term != head.term)
}

#[cfg(test)]
mod tests {
    use tidemark_bucket::format::Term;

    use super::Held::*;
    use super::*;

    #[test]
    fn only_a_second_place_or_an_acknowledgement_shows_that_a_tide_is_stored() {
        let (mut seen, now, all) = (Sightings::default(), Instant::now(), Subset::ALL);
        seen.record(5, &[(0, [Tide(90); 2]), (1, [Seal; 2]), (2, [Damage; 2])], now, now);
        seen.record(5, &[(0, [Tide(90); 2]), (2, [Tide(4096); 2])], now, now);
        seen.acknowledge(4);
        assert!(seen.is_stored(4, all) && !seen.is_stored(5, all));
        seen.record(5, &[(1, [Tide(90); 2])], now, now);
        assert!(!seen.is_stored(5, all), "that place has lost its seal");
        seen.record(5, &[(2, [Tide(90); 2])], now, now);
        assert!(!seen.is_stored(5, Subset::from_iter([0, 1])), "that place may have gone back");
        assert!(seen.is_stored(5, all));
    }

    #[test]
    fn a_proof_takes_both_objects_of_two_places_or_one_of_each_place() {
        let (tide, seal) = (Some(Tide(90)), Some(Seal));
        for half in [[tide, None], [None, tide], [tide, seal], [seal, tide]] {
            assert!(!is_proof(&[half, half]) && !is_proof(&[half, [tide; 2]]), "{half:?}");
            assert!(is_proof(&[half, [tide, None], [tide, None]]), "{half:?}");
        }
        assert!(is_proof(&[[tide; 2]; 2]) && !is_proof(&[[None, tide]; 3]));
    }

    #[test]
    fn only_the_404s_of_two_places_show_that_a_tide_is_absent() {
        let (mut seen, now, free) = (Sightings::default(), Instant::now(), Held::FREE);
        seen.record(5, &[(0, free)], now, now);
        assert_eq!(seen.shown_since(5, now), Shown::Nothing);
        for held in [Seal, Damage, Tide(90)] {
            for other in [[held, Nothing], [Nothing, held]] {
                seen.record(5, &[(0, free), (1, other)], now, now);
                seen.record(5, &[(0, free), (1, free), (2, other)], now, now);
                assert_eq!(seen.shown_since(5, now), Shown::InDoubt, "{other:?}");
            }
        }
        seen.record(5, &[(0, free), (1, free)], now, now);
        let shown = [now, now + 2 * ROUNDING].map(|sent| seen.shown_since(5, sent));
        assert_eq!(shown, [Shown::Absent, Shown::Nothing]);
    }

    #[test]
    fn a_manifest_moves_a_reader_only_to_a_term_that_begins_at_its_next_tide() {
        let mut manifest = Manifest::new(Nonce(0), Nonce(1), Default::default());
        let term = |id, first| Term { id: Nonce(id), first, version: 0, home: 0 };
        manifest.terms.list = vec![term(1, 1), term(2, 5), term(3, 5)];
        let at = |term, tide| successor_at(&manifest, TideId { term: Nonce(term), tide });
        assert_eq!([at(1, 4), at(1, 5), at(2, 5)], [None, Some(Nonce(3)), Some(Nonce(3))]);
        assert_eq!(at(4, 9), None, "the manifest is older than the reader");
        assert_eq!([4, 5].map(|it| settled_term(&manifest, it)), [Some(Nonce(1)), None]);
    }
}
