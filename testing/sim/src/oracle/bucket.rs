//! The oracle's model of the bucket, updated and checked at every PUT and DELETE.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{
    Entry, Manifest, MirrorManifest, Seal, Segment, Slot, Tide, TideHeader,
};
use tidemark_bucket::sst::KeyRange;
use tidemark_crdt::{Dot, LogId, Position, Seq, TideNo};
use tokio::time::Instant;

use super::clocks::LogClock;
use super::conditions::is_intent;
use super::keyed::Verdicts;
use super::{Oracle, Promise, Violation, WriteId, ensure};
use crate::machine::Process;
use crate::store::Objects;
use crate::world::OPERATOR;

/// A replica's log.
#[derive(Clone, Default)]
pub(super) struct Log {
    /// The segment that each slot has been given.
    pub first: BTreeMap<Seq, Bytes>,
    /// The writes of each segment that counts: it, and each before it, has been in its own slot or
    /// in the next.
    pub segments: Vec<Vec<WriteId>>,
    /// Every slot that has been given a seal, and the last such seal.
    pub seals: BTreeMap<Seq, Seal>,
    /// The slots of `seals` that have been given no segment since.
    pub sealed: BTreeSet<Seq>,
    /// The slot at which a tide has retired the log.
    pub retired_at: Option<Seq>,
    /// The slots whose objects the bucket has ever lost.
    pub lost: BTreeSet<Seq>,
    /// The slots whose objects have ever been damaged.
    pub damaged: BTreeSet<Seq>,
    pub owner: Option<Arc<Process>>,
    /// For each segment that counts, since when, and the last slot that it says was filled.
    pub attestations: Vec<(Instant, Seq)>,
}

impl Log {
    pub fn next_slot(&self) -> Seq {
        self.segments.len() as Seq + 1
    }

    /// The last slot that any segment says was filled.
    pub fn acknowledged(&self) -> Seq {
        self.attestations.iter().map(|&(_, seq)| seq).max().unwrap_or(0)
    }

    /// The slot after the last segment that tides may include.
    pub fn end(&self) -> Seq {
        self.retired_at.unwrap_or(self.next_slot())
    }

    /// Whether the bucket has lost the objects of both `seq` and the slot after it.
    pub fn lost_both(&self, seq: Seq) -> bool {
        self.lost.contains(&seq) && self.lost.contains(&(seq + 1))
    }

    fn segment(&self, at: Position) -> Result<Option<Segment>, tidemark_bucket::Error> {
        let bytes = self.first.get(&at.seq).cloned();
        bytes.map(|bytes| Segment::decode(ObjectKey::Segment(at), bytes)).transpose()
    }

    /// Whether the slot `at` has been given `segment`, apart from what that carries.
    fn was_given(&self, at: Position, segment: &Segment) -> bool {
        let Ok(Some(first)) = self.segment(at) else { return false };
        *segment
            == Segment {
                carried: segment.carried.clone(),
                next_places: segment.next_places,
                is_next_empty: segment.is_next_empty,
                ..first
            }
    }

    /// Whether a segment that is still among `objects` says that the slot `at` was filled.
    pub fn shows_filled(&self, at: Position, objects: &Objects) -> bool {
        let later = self.first.range(at.seq + 1..).map(|(&seq, _)| Position { seq, ..at });
        later
            .filter(|it| {
                objects.contains(ObjectKey::Segment(*it)) && !self.sealed.contains(&it.seq)
            })
            .any(|it| matches!(self.segment(it), Ok(Some(later)) if later.acknowledged >= at.seq))
    }

    /// Whether the segment at `at` carries exactly the one before it, as far as both are known.
    fn carries_truly(&self, at: Position) -> bool {
        let before = Position { seq: at.seq - 1, ..at };
        if !self.first.contains_key(&at.seq) {
            return true;
        }
        let (Ok(Some(carrier)), Ok(Some(before))) = (self.segment(at), self.segment(before)) else {
            return true;
        };
        let is_as_announced = !before.is_next_empty || carrier.writes.is_empty();
        // No carrier repeats what a segment says about the next.
        let carried =
            Segment { carried: Vec::new(), next_places: 0, is_next_empty: false, ..before };
        is_as_announced && carrier.previous(at).ok().flatten() == Some(carried)
    }

    /// The segment after those that count, if its slot or the next has had it.
    fn next_segment(&self, log: LogId) -> Result<Option<Segment>, tidemark_bucket::Error> {
        let at = Position { log, seq: self.next_slot() };
        match self.segment(at)? {
            Some(segment) => Ok(Some(segment)),
            None => {
                self.segment(at.next())?.map_or(Ok(None), |carrier| carrier.previous(at.next()))
            }
        }
    }

    pub fn has_live_owner(&self) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.is_alive())
    }
}

/// What was first stored in a slot of a term's log.
#[derive(Clone)]
pub(super) enum TideSlot {
    /// A tide, and what it says of its proposals.
    Filled(Arc<TideHeader>, Verdicts),
    Sealed(Seal),
}

#[derive(Clone)]
pub(super) struct TrueTide {
    pub header: Arc<TideHeader>,
    /// When this tide, and all before it, had been stored.
    pub stored: Instant,
    /// The header with which `repair` rebuilt this tide after it was lost. The rebuilt tide has the
    /// same writes.
    pub rebuilt: Option<Arc<TideHeader>>,
}

impl TrueTide {
    pub fn new(header: Arc<TideHeader>) -> Self {
        Self { header, stored: Instant::now(), rebuilt: None }
    }

    pub fn headers(&self) -> impl Iterator<Item = &Arc<TideHeader>> {
        std::iter::once(&self.header).chain(&self.rebuilt)
    }
}

pub(super) fn undecodable(error: tidemark_bucket::Error) -> Violation {
    Violation {
        promise: Promise::NoCrash,
        detail: format!("a process stored undecodable bytes: {error}"),
    }
}

impl Oracle {
    pub fn has_database(&self) -> bool {
        self.manifest.is_some()
    }

    pub fn manifest(&self) -> &Arc<Manifest> {
        self.manifest.as_ref().expect("a world begins with a manifest")
    }

    pub fn newest_tide(&self) -> &Arc<TideHeader> {
        &self.tides.last().expect("a world begins with tide 1").header
    }

    pub(super) fn tide(&self, number: TideNo) -> Option<&TrueTide> {
        self.tides.get(number.checked_sub(1)? as usize)
    }

    /// The first free slot of `log`, which anyone may seal.
    pub fn end_of(&self, log: LogId) -> ObjectKey {
        ObjectKey::Segment(Position { log, seq: self.logs.get(&log).map_or(1, Log::next_slot) })
    }

    /// Whether the seal at `position` may stay forever. It may not if the log's owner has lived to
    /// delete it, unless this is a late duplicate of one that the owner deleted, or found lost.
    pub fn may_leave_seal(&self, position: Position) -> bool {
        let Some(log) = self.logs.get(&position.log) else { return false };
        let is_owed = (log.end()..=log.end() + 1).contains(&position.seq)
            && log.has_live_owner()
            && !self.swept.contains(&ObjectKey::Segment(position))
            && !self.losses.hidden_from_owner.contains(&position);
        self.newest_tide().vector.is_retired(position.log) && !is_owed
    }

    /// Whether the segment at `position` may stay until `repair`, as the last copy of a write. It must lie
    /// behind its log's end, and the slot at that end must have counted, or be among those that some bucket
    /// `has`. A log that was only killed or fenced has neither.
    pub fn may_leave_segment(&self, position: Position, has: impl Fn(Position) -> bool) -> bool {
        let Some(log) = self.logs.get(&position.log) else { return false };
        let Some(end) = log.retired_at.map(|seq| Position { seq, ..position }) else {
            return false;
        };
        let has_carrier = has(end.next());
        position >= end && (log.next_slot() > end.seq || has(end) || has_carrier)
    }

    /// Records that `sender` has stored `bytes`, and that the bucket now holds `objects`.
    pub fn stored(
        &mut self,
        key: ObjectKey,
        bytes: &Bytes,
        sender: &Arc<Process>,
        objects: &Objects,
    ) -> Result<(), Violation> {
        self.note_file(key, bytes);
        let is_slot = matches!(key, ObjectKey::Segment(_) | ObjectKey::Tide(..));
        self.tally.late_puts += u64::from(is_slot && self.swept.contains(&key));
        let was_lost = self.losses.missing.contains(&key);
        if self.note_recovery(key, bytes, sender, objects)? {
            return Ok(());
        }
        match key {
            ObjectKey::Segment(position) => self.stored_segment(position, bytes, sender),
            ObjectKey::Tide(..) => self.stored_tide(key, bytes),
            ObjectKey::Manifest if MirrorManifest::is_kind_of(bytes) => {
                self.stored_final_manifest(bytes, objects)
            }
            ObjectKey::Manifest => {
                self.end_promotion();
                self.published(Manifest::decode(bytes).map_err(undecodable)?, was_lost, objects)
            }
            _ => Ok(()),
        }
    }

    /// Records what a PUT means for the lost objects. Returns whether that is all that it means.
    fn note_recovery(
        &mut self,
        key: ObjectKey,
        bytes: &Bytes,
        sender: &Arc<Process>,
        objects: &Objects,
    ) -> Result<bool, Violation> {
        let was_lost = self.losses.missing.remove(&key);
        if was_lost {
            self.refilled(key, bytes, objects)?;
        }
        if let ObjectKey::LossReport(_) = key {
            self.reported(&String::from_utf8_lossy(bytes));
        }
        if let ObjectKey::Segment(at) = key
            && &*sender.name == OPERATOR
            && let Ok(Slot::Filled(segment)) = Slot::<Segment>::decode(key, bytes.clone())
        {
            let log = self.logs.entry(at.log).or_default();
            let was_sealed = log.sealed.remove(&at.seq);
            if log.was_given(at, &segment) {
                return Ok(true);
            }
            // The slot's own PUT may never have landed, if the bucket has lost its carrier.
            let was_free = was_lost || !log.first.contains_key(&at.seq);
            if segment.writes.is_empty() && (was_sealed || was_free) {
                return self.skipped(at).map(|()| true);
            }
        }
        Ok(false)
    }

    fn stored_segment(
        &mut self,
        at: Position,
        bytes: &Bytes,
        sender: &Arc<Process>,
    ) -> Result<(), Violation> {
        let log = self.logs.entry(at.log).or_default();
        if let Ok(seal) = Seal::decode(ObjectKey::Segment(at), bytes) {
            log.seals.insert(at.seq, seal);
            log.sealed.insert(at.seq);
            return Ok(());
        }
        log.sealed.remove(&at.seq);
        self.note_segment(at, bytes, sender)?;
        self.check_carriers(at)?;
        let log = &self.logs[&at.log];
        // Behind the end of a retired log, nothing can be saved unless both its seals were lost.
        if log.retired_at.is_some_and(|end| !log.lost_both(end)) {
            return Ok(());
        }
        while self.count_next_segment(at.log)? {}
        Ok(())
    }

    /// Checks that the segment `at` carries the one before it, and is carried by the next.
    pub(super) fn check_carriers(&self, at: Position) -> Result<(), Violation> {
        for carrier in [at, at.next()] {
            let is_true = self.logs[&at.log].carries_truly(carrier);
            ensure!(is_true, Saved, "{carrier:?} carries something else");
        }
        Ok(())
    }

    /// Checks and records that `sender` has given the slot `at` a segment.
    pub(super) fn note_segment(
        &mut self,
        at: Position,
        bytes: &Bytes,
        sender: &Arc<Process>,
    ) -> Result<(), Violation> {
        let log = self.logs.entry(at.log).or_default();
        let first = log.first.entry(at.seq).or_insert_with(|| bytes.clone());
        let owner = log.owner.get_or_insert_with(|| sender.clone());
        ensure!(Arc::ptr_eq(owner, sender), Saved, "log {} has two owners", at.log);
        ensure!(first == bytes, Saved, "{at:?} was given two segments");
        Ok(())
    }

    /// Lets the next segment of the log `id` count. Returns `false` if it is not known.
    pub(super) fn count_next_segment(&mut self, id: LogId) -> Result<bool, Violation> {
        let log = self.logs.entry(id).or_default();
        let position = Position { log: id, seq: log.next_slot() };
        let Some(segment) = log.next_segment(id).map_err(undecodable)? else { return Ok(false) };
        log.segments.push(Vec::new());
        log.attestations.push((Instant::now(), segment.acknowledged));
        for (index, write) in segment.writes.into_iter().enumerate() {
            let dot = Dot { position, index };
            match write.is_proposal() {
                true => drop(self.undecided.insert(dot, write)),
                false if is_intent(&write) => {}
                false => drop(self.count(dot, write, None)?),
            }
        }
        Ok(true)
    }

    pub(super) fn stored_tide(&mut self, key: ObjectKey, bytes: &Bytes) -> Result<(), Violation> {
        let slot = match Slot::<Tide>::decode(key, bytes.clone()).map_err(undecodable)? {
            Slot::Filled(Tide { header, announcements: timing, .. }) => {
                let legitimate = self.terms.contains(&header.term);
                ensure!(legitimate, Tides, "{key} is of a term that began with a false seal");
                TideSlot::Filled(header, timing.into())
            }
            Slot::Sealed(seal) => TideSlot::Sealed(seal),
        };
        self.tide_slots.entry(key).or_insert(slot);
        loop {
            let term = *self.terms.last().expect("a world begins with a term");
            match self.tide_slots.get(&ObjectKey::Tide(term, self.newest_tide().tide + 1)).cloned()
            {
                Some(TideSlot::Filled(header, verdicts)) => self.record_tide(header, &verdicts)?,
                Some(TideSlot::Sealed(seal)) => {
                    let is_new = !self.terms.contains(&seal.successor);
                    ensure!(is_new, Tides, "the seal of {term} leads back to an earlier term");
                    self.terms.push(seal.successor);
                    self.tally.terms += 1;
                }
                None => return Ok(()),
            }
        }
    }

    /// Checks and records the next tide.
    pub(super) fn record_tide(
        &mut self,
        header: Arc<TideHeader>,
        verdicts: &Verdicts,
    ) -> Result<(), Violation> {
        let (last, tide) = (self.newest_tide().clone(), header.tide);
        ensure!(header.vector.descends_from(&last.vector), Tides, "tide {tide} forgets segments");
        let (keys, before) = (header.keys, last.keys);
        let runs_on =
            keys.uptime >= before.uptime && keys.confirmed_uptime >= before.confirmed_uptime;
        ensure!(runs_on, Tides, "tide {tide} sets the uptime back");
        ensure!(keys.horizon >= before.horizon, Tides, "tide {tide} sets the horizon back");
        self.tally.remember_changes += u64::from(keys.remember != before.remember);
        self.check_times(&header)?;
        let marks = last.tidemark..=tide;
        ensure!(
            marks.contains(&header.tidemark),
            Tidemark,
            "tide {tide} moves it out of {marks:?}"
        );

        let admitted = last.vector.next_log..header.vector.next_log;
        for id in last.vector.logs.keys().copied().chain(admitted) {
            let from = last.vector.logs.get(&id).map_or(0, |&seq| seq as usize);
            if header.vector.is_retired(id) {
                self.retired(Position { log: id, seq: from as Seq + 1 }, tide)?;
            }
            let log = self.logs.entry(id).or_default();
            let upto = header.vector.logs.get(&id).map_or(log.end() - 1, |&seq| seq) as usize;
            ensure!(upto <= log.segments.len(), Tides, "tide {tide} passes a gap in log {id}");
            for write in log.segments[from..upto].concat() {
                self.gathered(write, &last)?;
            }
            self.decide_proposals(id, verdicts, &last, &header)?;
        }
        self.tides.push(TrueTide::new(header));
        self.tally.tides += 1;
        self.check_conditions()
    }

    /// Checks the times in the `header` of the next tide.
    fn check_times(&mut self, header: &TideHeader) -> Result<(), Violation> {
        let stored = |tide| self.tide(tide).unwrap_or(&self.tides[0]).stored;
        let live = header.owners.iter().map(|(&log, owner)| {
            let process = self.logs.get(&log).and_then(|log| log.owner.as_ref());
            let machine = process.map_or(owner.join.name.as_str(), |it| &it.name);
            // The reading in a join request may be of any age.
            let is_new = header.vector.logs[&log] == 0;
            let max_age = if is_new { Duration::MAX } else { stored(owner.floor).elapsed() };
            LogClock { log, machine, max_age }
        });
        // A damaged join request has no name, so its machine is known only from its first segment.
        let live = Vec::from_iter(live.filter(|it| !it.machine.is_empty()));
        let cut_after = stored(header.acknowledged);
        self.clocks.check_tide(&self.tides[0].header, header, &live, cut_after)
    }

    /// Checks and records that `tide` retires a log, of which the earlier tides have all before `end`.
    fn retired(&mut self, end: Position, tide: TideNo) -> Result<(), Violation> {
        let Position { log: id, seq } = end;
        let log = self.logs.entry(id).or_default();
        // One of the two slots may hold a damaged segment in place of a seal.
        let [first, second] = [seq, seq + 1].map(|slot| log.seals.get(&slot));
        let is_sealed = match (first, second) {
            (Some(_), Some(_)) | (Some(&Seal::BY_REPAIR), None) => true,
            (Some(_), None) => {
                log.damaged.contains(&(seq + 1)) || self.losses.skipped.contains(&end.next())
            }
            (None, second) => second.is_some() && log.damaged.contains(&seq),
        };
        let seals = [end, end.next()].map(|at| self.copies.is_sealed(ObjectKey::Segment(at)));
        let is_sealed =
            is_sealed || seals == [true; 2] || self.damage_done && seals.contains(&true);
        ensure!(is_sealed, Saved, "tide {tide} retires log {id}, which lacks a seal at {seq}");
        let has_fault = |slot| log.lost.contains(slot) || log.damaged.contains(slot);
        let is_whole = seq >= log.next_slot() || [seq, seq + 1].iter().any(has_fault);
        let lost_both = log.lost_both(seq);
        ensure!(is_whole, Tides, "tide {tide} retires log {id} before its end");
        log.retired_at = Some(seq);
        for write in log.segments[seq as usize - 1..].concat() {
            let is_allowed = lost_both || !self.saved().contains(write);
            ensure!(is_allowed, Saved, "one fault in log {id} has cost the saved write {write}");
            self.forfeit(write);
        }
        self.tally.retired_logs += 1;
        Ok(())
    }

    pub(super) fn published(
        &mut self,
        new: Manifest,
        was_lost: bool,
        objects: &Objects,
    ) -> Result<(), Violation> {
        let Manifest { generation, epoch, header, .. } = &new;
        if let Some(old) = &self.manifest {
            let forward = *generation == old.generation + 1
                && *epoch >= old.epoch
                && header.tide >= old.header.tide;
            self.tally.epochs += u64::from(*epoch > old.epoch);
            // A copy may be older than the lost manifest, but must not use its numbers again.
            let restored = was_lost && *generation > old.generation && *epoch > old.epoch;
            ensure!(
                forward || restored || !was_lost && new == **old,
                Manifest,
                "generation {generation} replaces {}",
                old.generation
            );
        } else {
            self.terms.push(header.term);
            self.tides.push(TrueTide::new(header.clone()));
        }
        let is_true =
            self.tide(header.tide).is_some_and(|tide| tide.headers().any(|it| it == header));
        ensure!(is_true, Tides, "generation {generation} has another tide {}", header.tide);
        for key in new.files().flat_map(|file| file.name.keys()) {
            let was_stored = objects.contains(key) || self.losses.missing.contains(&key);
            ensure!(was_stored, Manifest, "it names {key}, which is not there");
        }
        self.check_receipts_are_kept(&new)?;
        self.check_history(&new)?;
        self.tally.partial_merges += u64::from(new.runs.iter().any(|it| it.keys != KeyRange::ALL));
        self.manifest = Some(Arc::new(new));
        Ok(())
    }

    /// Records that `key` was deleted. Says whether it is a slot that its owner once filled.
    pub fn deleted(&mut self, key: ObjectKey) -> Result<bool, Violation> {
        let is_repeated = !self.swept.insert(key);
        self.losses.missing.remove(&key);
        let Manifest { header, .. } = &**self.manifest();
        let (needed, was_filled) = match key {
            ObjectKey::Segment(position) => {
                let log = self.logs.get(&position.log);
                let is_seal = log.is_some_and(|log| log.sealed.contains(&position.seq));
                let counts = !is_seal && log.is_some_and(|log| position.seq < log.end());
                let is_end = is_seal && log.is_some_and(|log| position.seq >= log.end());
                let is_retired = self.newest_tide().vector.is_retired(position.log);
                // The owner's PUT can land again where the owner has deleted a seal, and so can that
                // DELETE. The log was read without this object, and the carrier still has its writes.
                let carrier = ObjectKey::Segment(position.next());
                let is_spare = is_repeated
                    && is_retired
                    && log.is_some_and(|log| {
                        log.seals.contains_key(&position.seq)
                            && log.first.contains_key(&(position.seq + 1))
                    })
                    && !self.swept.contains(&carrier);
                let is_unfolded = counts && !is_spare && !header.vector.includes(position);
                (is_end && !is_retired || is_unfolded, counts)
            }
            ObjectKey::Tide(_, tide) => match self.tide_slots.get(&key) {
                Some(TideSlot::Filled(..)) => (tide > header.tide, true),
                Some(TideSlot::Sealed(seal)) => (self.terms.contains(&seal.successor), false),
                None => (false, false),
            },
            ObjectKey::TideCopy(tide, term) => {
                let slot = self.tide_slots.get(&ObjectKey::Tide(term, tide));
                (false, tide <= header.tide && matches!(slot, Some(TideSlot::Filled(..))))
            }
            ObjectKey::File(_) | ObjectKey::FileTwin(_) => (self.keeps(key), false),
            _ => (key == ObjectKey::Manifest, false),
        };
        ensure!(!needed, Manifest, "{key} was deleted while it was still needed");
        Ok(was_filled)
    }
}
