//! Checking that two places of a quorum have each slot that is needed, and that none has damage (rule
//! Q1 in `docs/protocol.md`). Otherwise the database works, but would not survive the loss of a place.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Manifest, Seal, TideId, may_be_seal};
use tidemark_bucket::{ObjectKey, Revision};
use tidemark_places::{Place, Quorum};

use super::{Content, Damage, History, Problem};
use crate::store::{Holding, Object};
use crate::{Result, Store};

const MAX_CONCURRENT_READS: usize = 32;

/// What one place lacks in one slot.
pub(crate) struct WeakSlot {
    pub problem: Problem,
    /// What to store, unless the object only waits for the sweeper.
    pub cure: Option<Cure>,
    /// Otherwise a silent place may have the object, or it may never have been in two places.
    pub is_certain: bool,
    /// The same slot in the other places that lack it. Nothing shows which of them once had it.
    pub also_missing: Vec<Problem>,
}

/// A conditional PUT in one place.
pub(crate) struct Cure {
    pub place: Place,
    pub key: ObjectKey,
    pub old: Option<Revision>,
    pub new: Bytes,
}

/// What the places that answer have in a slot, and as its copy if it is a tide's.
struct Holders {
    key: ObjectKey,
    slots: Vec<(Place, Option<Object>)>,
    copies: Vec<(Place, Option<Object>)>,
    twins: Vec<(Place, Option<Object>)>,
    silent: usize,
    majority: usize,
}

/// Looks again at the slots that were weak when `history` read them, and at the seals of the terms.
pub(crate) async fn find_weak_slots(store: &Store, history: &History) -> Result<Vec<WeakSlot>> {
    let Some(quorum) = store.quorum() else { return Ok(Vec::new()) };
    let terms = history.walk.manifest.terms.list.windows(2);
    let terms = terms.filter(|pair| pair[0].version == quorum.version());
    let fences = BTreeSet::from_iter(terms.map(|pair| ObjectKey::Tide(pair[0].id, pair[1].first)));
    let slots = store.weak_objects().into_iter().filter_map(|key| match key.original() {
        slot @ (ObjectKey::Segment(_) | ObjectKey::Tide(..)) => Some(slot),
        ObjectKey::TideCopy(tide, term) => Some(ObjectKey::Tide(term, tide)),
        _ => None,
    });
    let slots = BTreeSet::from_iter(slots.chain(fences.iter().copied()));
    let reads = stream::iter(slots).map(|key| Holders::read(store, quorum, key));
    let found: Vec<_> = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
    // It is read last, since each place is swept at its own time.
    let manifest = store.manifest().await?;
    let judge = |holders: &Holders| match holders.key {
        key if fences.contains(&key) => holders.lacking_seal(),
        key if history.problems.iter().any(|it| it.key == key && it.needed) => Vec::new(),
        key => holders.lacking_entry(history.needs(key, &manifest)),
    };
    Ok(found.iter().flat_map(|it| judge(it).into_iter().chain(it.damaged_twins())).collect())
}

/// How much the database depends on the entry of a slot.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    None,
    /// It may count, but nothing shows that it ever was in two places.
    Perhaps,
    TwoPlaces,
}

impl History {
    fn needs(&self, key: ObjectKey, newest: &Manifest) -> Need {
        let head = &self.walk.head;
        let was_stored = match key {
            ObjectKey::Segment(at)
                if !head.vector.includes(at) && !newest.header.vector.includes(at) =>
            {
                at.seq <= self.last_stored_segment(at.log, at.seq.saturating_sub(1))
            }
            ObjectKey::Tide(term, tide)
                if tide > newest.header.tide && head.descends_from(TideId { term, tide }) =>
            {
                let has_applied = |it: &Content| matches!(it, Content::Segment { applied, .. } if applied.key() == key);
                tide <= self.walk.last_stored_tide() || self.segments.values().any(has_applied)
            }
            _ => return Need::None,
        };
        if was_stored { Need::TwoPlaces } else { Need::Perhaps }
    }
}

impl Holders {
    async fn read(store: &Store, quorum: &Quorum, key: ObjectKey) -> Result<Self> {
        let read = |key| store.read_each(quorum, key);
        let read_if = async |key: Option<_>| OptionFuture::from(key.map(read)).await.transpose();
        let (slots, twins, copies) =
            futures::try_join!(read(key), read_if(key.twin()), read_if(copy_key(key)))?;
        let (twins, copies) = (twins.unwrap_or_default(), copies.unwrap_or_default());
        let silent = quorum.places().len() - slots.len();
        Ok(Self { key, majority: quorum.majority(), silent, slots, copies, twins })
    }

    /// A damaged twin is cured with what the slot of its place holds.
    fn damaged_twins(&self) -> impl Iterator<Item = WeakSlot> {
        let is_damaged = |it: &Object| it.holding == Holding::Damage;
        let damaged = self.twins.iter().filter(move |(_, it)| it.as_ref().is_some_and(is_damaged));
        damaged.map(move |held @ (place, _)| {
            let slot = self.slots.iter().find(|it| it.0.index() == place.index());
            let intact = slot.and_then(|it| it.1.as_ref()).filter(|it| !is_damaged(it));
            WeakSlot::new(self.key.with_twin()[1], held, intact.map(|it| it.stored.value.clone()))
        })
    }

    /// For the slot that ends a term, whose gatherer may only be paused (rule L5).
    fn lacking_seal(&self) -> Vec<WeakSlot> {
        let is_seal = |it: &Object| it.holding != Holding::Entry;
        let seals = self.slots.iter().filter(|(_, it)| it.as_ref().is_some_and(is_seal)).count();
        let is_lacking = |object: &Option<Object>| match object {
            Some(object) => object.holding == Holding::Damage,
            None => seals < self.majority,
        };
        let weak = |held: &(Place, Option<Object>)| WeakSlot {
            is_certain: held.1.is_some() || seals + self.silent < self.majority,
            ..WeakSlot::new(self.key, held, Some(Seal::FINAL.encode(self.key)))
        };
        self.slots.iter().filter(|(_, object)| is_lacking(object)).map(weak).collect()
    }

    fn lacking_entry(&self, need: Need) -> Vec<WeakSlot> {
        let holds = |object: &Option<Object>, holding| {
            object.as_ref().is_some_and(|it| it.holding == holding)
        };
        let entries =
            self.slots.iter().chain(&self.copies).filter(|it| holds(&it.1, Holding::Entry));
        let mut holders = BTreeSet::from_iter(entries.clone().map(|(place, _)| place.index()));
        let entries = entries.chain(self.twins.iter().filter(|it| holds(&it.1, Holding::Entry)));
        // A twin shows that its place has had the entry.
        let had_it = BTreeSet::from_iter(entries.clone().map(|(place, _)| place.index()));
        let was_stored = need == Need::TwoPlaces || had_it.len() >= self.majority;
        let entry = entries.flat_map(|(_, object)| object).next().filter(|_| need != Need::None);
        let entry = entry.map(|it| it.stored.value.clone());
        let copies = self.copies.iter().filter_map(|held| Some((copy_key(self.key)?, held)));
        let all = Vec::from_iter(self.slots.iter().map(|held| (self.key, held)).chain(copies));

        let mut weak = Vec::new();
        for &(key, held @ (place, object)) in
            all.iter().filter(|it| holds(&it.1.1, Holding::Damage))
        {
            // An entry in place of a seal could let a paused owner save a write in a log that has ended.
            let may_fence =
                key == self.key && object.as_ref().is_some_and(|it| may_be_seal(it.size()));
            holders.extend((!may_fence).then(|| place.index()));
            let cure = if may_fence { Some(Seal::FINAL.encode(key)) } else { entry.clone() };
            weak.push(WeakSlot::new(key, held, cure));
        }
        // To fill a free key is safe, since the owner's own PUT could land there at any time.
        for &(key, held @ (place, _)) in all.iter().filter(|it| it.1.1.is_none() && entry.is_some())
        {
            if holders.len() < self.majority && holders.insert(place.index()) {
                let is_certain = was_stored && holders.len() + self.silent <= self.majority;
                let others = self.slots.iter().filter(|it| !holders.contains(&it.0.index()));
                let also_missing = others
                    .filter(|(_, object)| object.is_none())
                    .map(|(other, _)| Problem::in_place(other, key, Damage::Missing))
                    .collect();
                let slot = WeakSlot::new(key, held, entry.clone());
                weak.push(WeakSlot { is_certain, also_missing, ..slot });
            }
        }
        weak
    }
}

impl WeakSlot {
    fn new(key: ObjectKey, (place, object): &(Place, Option<Object>), new: Option<Bytes>) -> Self {
        let old = object.as_ref().map(|it| it.stored.revision.clone());
        let damage = match old {
            Some(_) => Damage::Corrupt("it fails its checksums".into()),
            None => Damage::Missing,
        };
        let cure = new.map(|new| Cure { place: place.clone(), key, old, new });
        let problem = Problem::in_place(place, key, damage);
        Self { problem, cure, is_certain: true, also_missing: Vec::new() }
    }
}

fn copy_key(slot: ObjectKey) -> Option<ObjectKey> {
    let ObjectKey::Tide(term, tide) = slot else { return None };
    Some(ObjectKey::TideCopy(tide, term))
}
