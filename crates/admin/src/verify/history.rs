//! Checking the logs and the tides.
//!
//! The order of the steps keeps the result correct under load. Everything is listed and read
//! *first*. Then the check looks for the objects that must once have existed (see `evidence`). A
//! manifest that is read *last* shows which missing objects were only swept meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidemark_bucket::format::{
    Manifest, SavedMark, Seal, Tide, TideHeader, TideId, invariants, may_be_seal,
};
use tidemark_bucket::{Listed, ObjectKey, Prefix};
use tidemark_crdt::{LogId, Position, Seq};
use tidemark_log::Log;

use super::contents::{Content, read_all, read_marks};
use super::tide_copies::find_bad_copies;
use super::{Damage, Problem, rules};
use crate::Store;
use crate::walk::{Ancestry, Visitor, Walk};
use crate::{Progress, Result};

const SEGMENT_CONCURRENCY: usize = 256;
/// So many tides are read at once, and more if they fit in [`TIDE_MEMORY`] bytes.
const MIN_TIDE_CONCURRENCY: usize = 32;
const TIDE_MEMORY: u64 = 32 << 20;
/// The most missing slots to name in one log. After an old copy of the bucket is put back, a log
/// can lack millions.
pub(crate) const MAX_MISSING: usize = 1000;

/// The logs and the tides, checked. The maps also have the objects that are missing.
pub(crate) struct History {
    pub(super) store: Store,
    /// The walk's `damage` also reports a slot that is free though it was once filled.
    pub walk: Walk,
    pub tides: BTreeMap<ObjectKey, Content>,
    pub copies: BTreeMap<ObjectKey, Content>,
    pub segments: BTreeMap<ObjectKey, Content>,
    /// Tides that only mirrors have. Nothing else may show that the home has lost any.
    pub(super) mirrored: Vec<Arc<TideHeader>>,
    /// The intact marks of the logs.
    pub marks: BTreeMap<LogId, SavedMark>,
    /// The copies that could not take the place of their intact slots, each with that slot.
    pub bad_copies: BTreeMap<ObjectKey, TideId>,
    /// Tides first, and each log's slots in order.
    pub problems: Vec<Problem>,
}

impl History {
    #[crate::boxed]
    pub async fn check(store: &Store, progress: &dyn Progress) -> Result<Self> {
        Self::check_after(store, None, Vec::new(), progress).await
    }

    /// As [`Self::check`], but with an `assumed` manifest in place of one that cannot be read. The
    /// `mirrored` tides were read before this call.
    #[crate::boxed]
    pub async fn check_after(
        store: &Store,
        assumed: Option<Arc<Manifest>>,
        mirrored: Vec<Arc<TideHeader>>,
        progress: &dyn Progress,
    ) -> Result<Self> {
        let list = |folder| store.list(folder);
        let (logs, mut tides, copies, joins) = futures::try_join!(
            list(Prefix::Logs),
            list(Prefix::Tides),
            list(Prefix::Copies),
            list(Prefix::Joins)
        )?;
        add_lone_twins(store, &mut tides, &copies);
        let listed = logs.iter().chain(&tides).chain(&copies).chain(&joins);
        progress.begin("history", Some(listed.map(|object| object.size).sum()));
        let read_tides = |listed: Vec<Listed>| {
            let fitting = TIDE_MEMORY / listed.iter().map(|it| it.size).fold(1, u64::max);
            let at_once = (fitting as usize).clamp(MIN_TIDE_CONCURRENCY, SEGMENT_CONCURRENCY);
            read_all(store, listed, at_once, progress)
        };
        let (marks, segments, tides, copies, joins) = futures::try_join!(
            read_marks(store, copies.clone()),
            read_all(store, logs, SEGMENT_CONCURRENCY, progress),
            read_tides(tides),
            read_tides(copies),
            read_tides(joins),
        )?;

        let mut chain = Chain {
            checked: &tides,
            walked: Vec::new(),
            included: BTreeMap::new(),
            problems: Vec::new(),
        };
        let walk = match assumed.clone() {
            Some(manifest) => Walk::after(store, manifest, &mut chain).await?,
            None => Walk::to_end(store, &mut chain).await?,
        };
        let Chain { walked, included, problems, .. } = chain;
        let mut history = Self {
            store: store.clone(),
            walk,
            tides,
            copies,
            segments,
            mirrored,
            marks,
            bad_copies: BTreeMap::new(),
            problems,
        };
        history.check_end();
        let bad_copies =
            find_bad_copies(store, history.copied_slots(&walked), &history.copies).await?;
        let manifest = history.find_missing(store, &included, assumed).await?;
        for (slot, damage) in bad_copies {
            if slot.tide > manifest.header.tide || history.tides[&slot.key()].is_seal() {
                history.copies.insert(slot.copy_key(), Content::Damaged(damage));
                history.bad_copies.insert(slot.copy_key(), slot);
            }
        }
        for key in history.sealed_holes() {
            history.segments.insert(key, Content::Damaged(Damage::Missing));
        }
        let foreign = history.find_foreign(store, &manifest).await?;
        history.report(&joins, &foreign);
        Ok(history)
    }

    /// Notes whether the slot at which the tides end is damaged or missing.
    fn check_end(&mut self) {
        if self.walk.damage.is_none() && self.tides_end().was_filled() {
            self.walk.damage = Some(Damage::Missing);
        }
        let end = self.walk.end();
        match &self.walk.damage {
            Some(damage) => self.tides.insert(end, Content::Damaged(damage.clone())),
            // Whatever was read there earlier has been repaired, or it would have ended the walk.
            None => self.tides.remove(&end),
        };
    }

    /// The slots that were read and must have a copy: the `walked` tides, and the seals that lead there.
    fn copied_slots(&self, walked: &[ObjectKey]) -> Vec<(TideId, &Content)> {
        let in_chain =
            BTreeSet::from_iter(self.old_seals().map(|(key, _)| key).chain(walked.iter().copied()));
        let copied =
            self.tides.iter().filter(|_| self.walk.follows_seals()).filter_map(|(key, content)| {
                let &ObjectKey::Tide(term, tide) = key else { return None };
                let is_walked_seal = matches!(*content, Content::Seal { successor }
                if self.walk.terms.windows(2).any(|pair| *pair == [term, successor]));
                (is_walked_seal || in_chain.contains(key))
                    .then_some((TideId { term, tide }, content))
            });
        copied.collect()
    }

    /// Reads the slots that must have been filled and were not listed. `included` has the last
    /// slot of each log that a tide includes. Returns a manifest that was read after all of them.
    async fn find_missing(
        &mut self,
        store: &Store,
        included: &BTreeMap<LogId, Seq>,
        assumed: Option<Arc<Manifest>>,
    ) -> Result<Manifest> {
        let (head, covered) = (&self.walk.head, &self.walk.manifest.header.vector);
        let old_seals: BTreeSet<_> = self.old_seals().map(|(key, _)| key).collect();
        let mut unread: Vec<_> =
            old_seals.iter().copied().filter(|key| !self.tides.contains_key(key)).collect();
        let mut expect = |log: Log, slots: RangeInclusive<u64>| {
            let is_unread =
                |key: &ObjectKey| !self.tides.contains_key(key) && !self.segments.contains_key(key);
            unread.extend(slots.map(|slot| log.slot(slot)).filter(is_unread).take(MAX_MISSING));
        };
        expect(Log::Term(self.walk.term()), head.tide + 1..=self.tides_end().last_stored_tide());
        // Retired logs are checked too, unless the snapshot has all of them.
        for log in covered.logs.keys().copied().chain(covered.next_log..head.vector.next_log) {
            let covered = covered.logs.get(&log).copied().unwrap_or(0);
            let included = included.get(&log).copied().unwrap_or(covered);
            let last = self.last_stored_segment(log, included).max(self.before_last_corrupt(log));
            expect(Log::Replica(log), covered + 1..=last);
        }

        let listed = unread.iter().map(|&key| Listed { key, size: 0 }).collect();
        let mut found = read_all(store, listed, SEGMENT_CONCURRENCY, &()).await?;
        let manifest = match assumed {
            Some(manifest) => manifest,
            None => store.manifest().await?,
        };
        // Last slot first, since each is judged by the slots after it.
        for key in unread.into_iter().rev() {
            let (objects, may_be_absent) = match key {
                ObjectKey::Segment(slot) => {
                    // A quorum's gatherer may have taken it from the only place that had it.
                    let is_excused = store.quorum().is_some() && head.vector.includes(slot)
                        || manifest.header.vector.includes(slot)
                        || self.may_be_bypassed(slot);
                    (&mut self.segments, is_excused)
                }
                ObjectKey::Tide(_, tide) => {
                    (&mut self.tides, tide <= manifest.header.tide && !old_seals.contains(&key))
                }
                _ => unreachable!("only slots are expected"),
            };
            let missing = (!may_be_absent).then_some(Content::Damaged(Damage::Missing));
            objects.extend(found.remove(&key).or(missing).map(|content| (key, content)));
        }
        Ok(Manifest::clone(&manifest))
    }

    /// The slot before the last corrupt object that `log` needs, or 0. That object may have shown that
    /// the slots before it were filled, so a free one among them is not taken for the end (rule X8).
    fn before_last_corrupt(&self, log: LogId) -> Seq {
        let corrupt = self.slots_after(log, 0).filter(|&(seq, content)| {
            matches!(content, Content::Damaged(Damage::Corrupt(_)))
                && self.is_needed(ObjectKey::Segment(Position { log, seq }))
        });
        corrupt.last().map_or(0, |(seq, _)| seq - 1)
    }

    /// The objects that belong to another history. `manifest` is the newest.
    async fn find_foreign(
        &self,
        store: &Store,
        manifest: &Manifest,
    ) -> Result<BTreeSet<ObjectKey>> {
        let head = &self.walk.head;
        let mut suspects: Vec<_> = (self.tides.iter().chain(&self.copies))
            .filter_map(|(&key, content)| match content {
                Content::Tide(header) if header.diverges_from(head) => Some((key, header)),
                _ => None,
            })
            .collect();
        // Any takeover can leave such tides behind its seal, which may be newer than the listing. One
        // that has failed leaves those that it has sent ahead.
        if !suspects.is_empty() {
            let listed = store.list(Prefix::Tides).await?;
            let seals = listed.iter().filter(|it| may_be_seal(it.size)).map(|it| it.key);
            let seals: BTreeSet<_> = seals.chain(self.old_seals().map(|(key, _)| key)).collect();
            suspects.retain(|(_, header)| {
                let up_to_tide = ObjectKey::Tide(header.term, 0)..=header.id().key();
                header.shows_fork_from(head)
                    || !header.may_be_ahead() && seals.range(up_to_tide).next().is_none()
            });
        }

        // While a tide is lost, what seems to be from another history may only lie beyond that
        // tide.
        let is_blocked = self.walk.damage.is_some();
        let is_foreign = |(&key, content): (&ObjectKey, &Content)| match (key, content) {
            (_, Content::Manifest(copy)) if copy.generation == manifest.generation => {
                !copy.is_same_snapshot(manifest)
            }
            (ObjectKey::ManifestCopy(generation) | ObjectKey::GenerationMark(generation), _) => {
                generation > manifest.generation
            }
            (ObjectKey::Segment(Position { log, .. }) | ObjectKey::SavedMark(log), _)
                if log >= head.vector.next_log =>
            {
                !is_blocked
            }
            // The log's id was given out again, after the tides that first gave it out were lost.
            (ObjectKey::SavedMark(log), _) => self
                .marks
                .get(&log)
                .zip(head.nonce_of(log))
                .is_some_and(|(mark, owner)| mark.owner != owner),
            (ObjectKey::OrphanMark(..), _) => true,
            (_, Content::Segment { applied, .. }) if is_blocked => {
                head.conflicts_with(*applied) && self.is_needed(key)
            }
            (_, Content::Segment { applied, .. }) => {
                self.walk.ancestry_of(*applied) == Ancestry::Foreign && self.is_needed(key)
            }
            _ => false,
        };
        let others = self.copies.iter().chain(&self.segments).filter(|&object| is_foreign(object));
        Ok(suspects.into_iter().map(|(key, _)| key).chain(others.map(|(&key, _)| key)).collect())
    }

    /// Adds a problem for each damaged or foreign object that has none yet.
    fn report(&mut self, joins: &BTreeMap<ObjectKey, Content>, foreign: &BTreeSet<ObjectKey>) {
        let named: BTreeSet<_> = self.problems.iter().map(|problem| problem.key).collect();
        let objects = self.tides.iter().chain(&self.copies).chain(&self.segments).chain(joins);
        let problems =
            objects.filter(|(key, _)| !named.contains(key)).filter_map(|(&key, content)| {
                let (damage, needed) = match content {
                    _ if foreign.contains(&key) => {
                        (Damage::Foreign, matches!(key, ObjectKey::Segment(_)))
                    }
                    Content::Damaged(damage) => {
                        let is_carried =
                            matches!(key, ObjectKey::Segment(at) if self.is_carried(at));
                        (damage.clone(), self.is_needed(key) && !is_carried)
                    }
                    _ => return None,
                };
                Some(Problem { needed, ..Problem::new(key, damage) })
            });
        let problems: Vec<_> = problems.collect();
        self.problems.extend(problems);
    }

    /// Whether the database does not depend on the object of `problem`, even as a seal.
    pub async fn is_harmless(&self, store: &Store, problem: &Problem) -> Result<bool> {
        let Problem { key, damage, needed, .. } = problem;
        let is_kept =
            self.bad_copies.contains_key(key) || self.old_seals().any(|(seal, _)| seal == *key);
        if *needed || *damage == Damage::Foreign || is_kept {
            return Ok(false);
        }
        let covered = &self.walk.manifest.header;
        let may_fence = match *key {
            // Only its carrier has this segment, and `repair` stores it again unless a seal may
            // have won the slot.
            ObjectKey::Segment(slot) if self.is_needed(*key) => {
                return Ok(
                    self.may_be_bypassed(slot) && store.head(*key).await?.is_none_or(may_be_seal)
                );
            }
            _ if *damage == Damage::Missing => false,
            ObjectKey::Segment(slot) => covered.vector.is_retired(slot.log),
            ObjectKey::Tide(_, tide) => tide <= covered.tide,
            _ => false,
        };
        Ok(!may_fence || !store.head(*key).await?.is_some_and(may_be_seal))
    }

    fn is_needed(&self, key: ObjectKey) -> bool {
        let head = &self.walk.head;
        match key {
            // Nothing behind a slot that was never filled has counted (rule L3).
            ObjectKey::Tide(_, tide) => {
                self.walk.damage.is_some() && tide > head.tide && !self.is_behind_seal(key)
            }
            ObjectKey::Segment(slot) => !head.vector.includes(slot) && !self.is_behind_seal(key),
            _ => false,
        }
    }

    /// Whether the slot `key` lies behind seals that may have ended its log.
    fn is_behind_seal(&self, key: ObjectKey) -> bool {
        let TideHeader { term: current, tide, vector, .. } = &*self.walk.head;
        let mut before = match key {
            // A seal in a slot that is known to have held an entry is a false one.
            ObjectKey::Tide(term, slot) => {
                let first = if term == *current { slot.min(tide + 1) } else { 0 };
                self.tides.range(ObjectKey::Tide(term, first)..key)
            }
            ObjectKey::Segment(Position { log, seq }) => {
                let first = vector.logs.get(&log).map_or(0, |included| seq.min(included + 1));
                let before = self.slots_after(log, first.saturating_sub(1));
                return before.take_while(|&(it, _)| it < seq).any(|(it, content)| {
                    let next = ObjectKey::Segment(Position { log, seq: it + 1 });
                    matches!(*content, Content::Seal { successor } if Seal { successor } == Seal::BY_REPAIR)
                        || content.is_seal() && self.segments.get(&next).is_some_and(Content::is_seal)
                });
            }
            _ => return false,
        };
        before.any(|(_, content)| content.is_seal())
    }
}

/// Adds to the listed `tides` each slot whose twin alone is listed, since a read of it finds that twin.
/// Those that the snapshot covers are left out.
fn add_lone_twins(store: &Store, tides: &mut Vec<Listed>, copies: &[Listed]) {
    let covered = store.home().known_manifest().map_or(0, |(known, _)| known.header.tide);
    let is_needed = |key: &ObjectKey| matches!(*key, ObjectKey::Tide(_, tide) if tide > covered);
    let slots = BTreeSet::from_iter(tides.iter().map(|it| it.key).filter(is_needed));
    let twins = BTreeSet::from_iter(copies.iter().map(|it| it.key.original()).filter(is_needed));
    tides.extend(twins.difference(&slots).map(|&key| Listed { key, size: 0 }));
}

/// Checks each tide against the one before.
struct Chain<'a> {
    checked: &'a BTreeMap<ObjectKey, Content>,
    walked: Vec<ObjectKey>,
    included: BTreeMap<LogId, Seq>,
    problems: Vec<Problem>,
}

impl Visitor for Chain<'_> {
    fn restart(&mut self) {
        self.walked.clear();
        self.included.clear();
    }

    async fn visit(&mut self, before: &TideHeader, tide: &Tide) -> Result<()> {
        let key = tide.header.id().key();
        self.walked.push(key);
        self.included.extend(&tide.header.vector.logs);
        if let Err(error) = invariants::check_succession(before, &tide.header) {
            self.problems.push(Problem::of(error)?);
        } else if !matches!(self.checked.get(&key), Some(Content::Tide(_)))
            && let Some(Err(error)) = tide.rows.as_deref().map(rules::check_sst)
        {
            self.problems.push(Problem::of(error)?);
        }
        Ok(())
    }
}
