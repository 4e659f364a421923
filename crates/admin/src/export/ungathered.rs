//! Reading the saved writes that are in no tide yet.
//!
//! The order of the steps makes the result exact, although the database may be in full use:
//!
//! 1. Read the logs' marks, and then list the logs. Every segment that was saved before the export
//!    began, or that a mark covers, is in that listing, unless it has been swept or lost. So is the
//!    next segment, which carries it.
//! 2. Read the tides to their end. They now include every swept segment, and every tide that a
//!    listed segment has seen.
//! 3. Read the listed slots that the last tide does not include.
//! 4. Read the tides to their end again, and ignore the slots that they include by then. Only such
//!    a slot can have been swept, hold a false seal, or hold a refused write in place of a seal.
//! 5. Repeat step 4 while there are [`doubts`](super::doubts) whether some write counts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tidemark_bucket::format::{SavedMark, Seal, Segment, Slot, TideHeader};
use tidemark_bucket::{Error as BucketError, ObjectKey, Prefix};
use tidemark_crdt::{KeyWindow, LogId, Position, Seq, VersionVector, Write, WriteKey};
use tidemark_log::{Witness, last_stored};
use tokio::time::{Instant, sleep};

use super::doubts::{Ends, make_count};
use super::later::LaterObjects;
use crate::verify::{Damage, Problem, read_marks};
use crate::walk::{Ancestry, Visitor, Walk};
use crate::{Error, Result, Store};

const MAX_CONCURRENT_READS: usize = 128;
/// After this long without a tide, the command decides by itself what a gatherer would have.
const MAX_SILENCE: Duration = Duration::from_secs(10);
/// A gatherer ends a silent log within `retire_after` and this time.
const RETIREMENT_MARGIN: Duration = Duration::from_secs(60);
/// How often a command says what it waits for.
const NOTICE_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The logs as they were when the export began.
pub(super) struct Listing {
    /// The occupied slots of each log.
    logs: BTreeMap<LogId, BTreeSet<Seq>>,
    marks: BTreeMap<LogId, SavedMark>,
    store: Store,
}

/// The slowest clock may only seem this far behind, because its log is idle or dead.
const MAX_READING_AGE_S: u64 = 30;

/// What a gatherer would put in the tide after the last one.
pub(crate) struct Ungathered {
    /// Each log's writes are in order.
    pub writes: Vec<(LogId, Arc<Write>)>,
    /// The vector of the last tide, extended by the segments of those writes.
    pub vector: VersionVector,
    /// The end of the second of the last tide, or of the last dated key among `writes`.
    pub clock_ms: u64,
    /// The key window of the last tide.
    pub keys: KeyWindow,
    /// The damaged or missing objects at which reading had to stop.
    pub damage: Vec<Problem>,
    /// Whether the segments also have proposals, which a later tide may accept.
    pub has_proposals: bool,
    /// What could not be decided. The version then has writes that may never count.
    pub doubt: Option<Doubt>,
}

/// An object of which it is unknown whether it counts.
pub(crate) struct Doubt {
    pub key: ObjectKey,
    /// Why it stays so.
    why: String,
}

pub(super) type Slots = BTreeMap<Position, Found>;

pub(super) enum Found {
    Segment(Segment),
    Seal(Seal),
    Free,
    Corrupt(String),
}

impl Ungathered {
    /// Nothing beyond the tide with this `header`.
    pub fn none(header: &TideHeader) -> Self {
        // Any time is safe, since a backup has the receipts of all later keys. But one that is ahead
        // would make the imported database reject new keys.
        let clocks = &header.clocks;
        let limit_s = clocks.slowest_s.saturating_add(MAX_READING_AGE_S);
        Self {
            writes: Vec::new(),
            vector: header.vector.clone(),
            clock_ms: clocks.store.time_s.min(limit_s).saturating_mul(1000).saturating_add(999),
            keys: header.keys,
            damage: Vec::new(),
            has_proposals: false,
            doubt: None,
        }
    }

    /// Fails unless the version has every saved write, and none that may never count.
    pub fn check(&self, store: &Store) -> Result<()> {
        if let Some(problem) = self.damage.first() {
            return Err(BucketError::from(problem).into());
        }
        let Some(Doubt { key, why }) = &self.doubt else { return Ok(()) };
        Err(Error::Refused(format!(
            "it is not decided whether the writes in {} count, and {why}. Start a compactor that \
             reaches every bucket, and run this again. `export --skip-corrupt` includes them anyway",
            store.home().name_of(*key)
        )))
    }
}

/// If `write` has a dated key, a time that both its key and its timestamp have reached.
fn dated_at_ms(write: &Write) -> Option<u64> {
    let born = WriteKey::of_receipt(&write.commit_mode.receipt.as_ref()?.0)?.born()?;
    Some(write.timestamp.min(born * 1000 + 999))
}

impl Listing {
    pub async fn take(store: &Store) -> Result<Self> {
        let copies = store.list(Prefix::Copies).await?;
        let marks = read_marks(store, copies.clone()).await?;
        let mut logs: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for object in store.list(Prefix::Logs).await? {
            if let ObjectKey::Segment(Position { log, seq }) = object.key {
                logs.entry(log).or_default().insert(seq);
            }
        }
        Ok(Self { logs, marks, store: store.clone() })
    }

    /// Reads the listed segments that no tide includes. `walk` must have begun after the listing.
    /// It is continued to the new end of the tides, and the result follows on from there.
    pub async fn read_ungathered(
        &self,
        store: &Store,
        later: &mut LaterObjects,
        walk: &mut Walk,
        visitor: &mut impl Visitor,
    ) -> Result<Ungathered> {
        let (mut slots, began) = (Slots::new(), Instant::now());
        let (mut tide, mut tide_found_at) = (walk.last_stored_tide(), began);
        let (mut made_to_count, mut last_notice) = (BTreeSet::new(), began);
        loop {
            self.read_slots(store, later, walk, visitor, &mut slots).await?;
            let mut ungathered = self.take_logs(later, walk, &slots);
            if std::mem::replace(&mut tide, walk.last_stored_tide()) != tide {
                tide_found_at = Instant::now();
            }
            let weak = store.weak_objects();
            let weak = weak.difference(&made_to_count).filter_map(|key| match *key {
                ObjectKey::Segment(at) if slots.contains_key(&at) => Some(at),
                _ => None,
            });
            let ends =
                Ends { walk, slots: &slots, vector: &ungathered.vector, weak: weak.collect() };
            let doubts = ends.doubts();
            let Some(&key) = doubts.first().filter(|_| ungathered.damage.is_empty()) else {
                return Ok(ungathered);
            };
            if began.elapsed() > walk.manifest.settings.retire_after + RETIREMENT_MARGIN {
                ungathered.doubt = Some(Doubt { key, why: "no gatherer decides it".into() });
                return Ok(ungathered);
            }
            if last_notice.elapsed() > NOTICE_INTERVAL {
                last_notice = Instant::now();
                let object = store.home().name_of(key);
                tracing::warn!(
                    object,
                    tide,
                    "waiting for a gatherer to decide whether an object counts"
                );
            }
            for key in doubts.into_iter().filter(|_| tide_found_at.elapsed() > MAX_SILENCE) {
                if let Err(error) = make_count(store, key).await {
                    let why = format!("this command could not store it a second time ({error})");
                    ungathered.doubt = Some(Doubt { key, why });
                    return Ok(ungathered);
                }
                made_to_count.insert(key);
            }
            sleep(POLL_INTERVAL).await;
            walk.resume(store, visitor).await?;
        }
    }

    /// Steps 3 and 4, for the `slots` that have not been read yet.
    async fn read_slots(
        &self,
        store: &Store,
        later: &mut LaterObjects,
        walk: &mut Walk,
        visitor: &mut impl Visitor,
        slots: &mut Slots,
    ) -> Result<()> {
        loop {
            let wanted = self.wanted(&walk.decided().vector).chain(self.wanted(&walk.head.vector));
            let unread = BTreeSet::from_iter(wanted.filter(|it| !slots.contains_key(it)));
            let has_read_later = later.read_after(store, walk.head.tide).await?;
            if unread.is_empty() && !has_read_later {
                break;
            }
            slots.extend(read_all(store, unread).await?);
            walk.resume(store, visitor).await?;
        }
        slots.retain(|&position, _| !walk.decided().vector.includes(position));
        Ok(())
    }

    fn take_logs(&self, later: &LaterObjects, walk: &Walk, slots: &Slots) -> Ungathered {
        let mut ungathered = Ungathered::none(&walk.head);
        if let Some(problem) = walk.problem() {
            ungathered.damage.push(problem);
            return ungathered;
        }
        for &log in walk.head.vector.logs.keys() {
            self.take_log(walk, log, slots, &mut ungathered);
        }
        // Only a tide that is now lost can have admitted such a log.
        let has_unknown_log = self.logs.range(walk.head.vector.next_log..).next().is_some();
        if has_unknown_log || later.attest_end_of(walk) {
            ungathered.damage.push(Problem::new(walk.end(), Damage::Missing));
        }
        ungathered.damage.dedup();
        ungathered
    }

    /// The listed slots of live logs that `vector` does not include, and the first slot of each gap.
    fn wanted(&self, vector: &VersionVector) -> impl Iterator<Item = Position> {
        vector.logs.iter().flat_map(|(&log, &included)| {
            let listed =
                self.logs.get(&log).into_iter().flat_map(move |it| it.range(included + 1..));
            let expected = [included].into_iter().chain(listed.clone().copied()).map(|it| it + 1);
            let gaps = expected.zip(listed.clone()).filter(|&(seq, &listed)| seq != listed);
            listed.copied().chain(gaps.map(|(seq, _)| seq)).map(move |seq| Position { log, seq })
        })
    }

    /// Adds the segments of `log` to `ungathered`, up to the first that neither slot has.
    fn take_log(&self, walk: &Walk, log: LogId, slots: &Slots, ungathered: &mut Ungathered) {
        let mark = self.marks.get(&log).zip(walk.head.nonce_of(log));
        let marked = mark.map_or(0, |(mark, owner)| mark.saved_by(owner));
        for position in (ungathered.vector.logs[&log] + 1..).map(|seq| Position { log, seq }) {
            let key = ObjectKey::Segment(position);
            let carried = carried(position, slots);
            let problem = match carried.as_ref().or(slots.get(&position)) {
                Some(Found::Segment(segment)) => match walk.ancestry_of(segment.applied) {
                    Ancestry::Shared => {
                        // A proposal is saved only once a tide has accepted it.
                        let saved = segment.writes.iter().filter(|write| !write.is_proposal());
                        ungathered.has_proposals |=
                            segment.writes.iter().any(|it| it.is_proposal());
                        let dates = saved.clone().filter_map(|write| dated_at_ms(write));
                        ungathered.clock_ms = dates.fold(ungathered.clock_ms, u64::max);
                        ungathered.writes.extend(saved.map(|it| (log, it.clone())));
                        ungathered.vector.logs.insert(log, position.seq);
                        continue;
                    }
                    Ancestry::Later => Problem::new(walk.end(), Damage::Missing),
                    Ancestry::Foreign => Problem::new(key, Damage::Foreign),
                },
                Some(Found::Corrupt(why)) => Problem::corrupt(key, why),
                Some(Found::Free | Found::Seal(_)) if self.was_filled(position, slots) => {
                    Problem::new(key, Damage::Missing)
                }
                Some(Found::Seal(Seal::BY_REPAIR)) => return,
                _ if position.seq <= marked => Problem::new(key, Damage::Missing),
                Some(Found::Free | Found::Seal(_)) | None => match slots.get(&position.next()) {
                    Some(Found::Corrupt(why)) => {
                        Problem::corrupt(ObjectKey::Segment(position.next()), why)
                    }
                    _ => return,
                },
            };
            return ungathered.damage.push(problem);
        }
    }

    /// Whether the slot `end`, which is free or sealed, held a segment before it was read. A later
    /// segment alone does not show that, because several are stored at once (rule X2 in
    /// `docs/protocol.md`).
    fn was_filled(&self, end: Position, slots: &Slots) -> bool {
        let log = end.log;
        let witness = |&seq| match &slots[&Position { log, seq }] {
            Found::Segment(later) => Some(Witness::Acknowledged(later.acknowledged)),
            Found::Seal(seal) => Some(self.store.witness_of(*seal, seq)),
            // The listing had an object there. In a quorum, a single place may have had it.
            Found::Free if seq == end.seq => Some(Witness::Acknowledged(seq)),
            Found::Free | Found::Corrupt(_) => None,
        };
        // A segment without its carrier was not saved. One lost object and an outage can hide it.
        let may_be_hidden = self.store.has_met_outage()
            && !matches!(slots.get(&end.next()), Some(Found::Segment(_)));
        let stored = last_stored(self.logs[&log].range(end.seq..).filter_map(witness));
        stored > end.seq || stored == end.seq && !may_be_hidden
    }
}

/// The segment at `position`, if its own slot lacks it and the next one carries it.
fn carried(position: Position, slots: &Slots) -> Option<Found> {
    if let Some(Found::Segment(_) | Found::Seal(Seal::BY_REPAIR)) = slots.get(&position) {
        return None;
    }
    let Found::Segment(carrier) = slots.get(&position.next())? else { return None };
    match carrier.previous(position.next()) {
        Ok(previous) => previous.map(Found::Segment),
        Err(error) => Some(Found::Corrupt(error.to_string())),
    }
}

async fn read_all(store: &Store, slots: BTreeSet<Position>) -> Result<Vec<(Position, Found)>> {
    let start = |position| store.env().spawn(read(store.clone(), position));
    let reads = futures::stream::iter(slots).map(start);
    reads.buffer_unordered(MAX_CONCURRENT_READS).try_collect().await
}

async fn read(store: Store, position: Position) -> Result<(Position, Found)> {
    let found = match store.read_slot(ObjectKey::Segment(position)).await {
        Ok(Some(Slot::Filled(segment))) => Found::Segment(segment),
        Ok(Some(Slot::Sealed(seal))) => Found::Seal(seal),
        Ok(None) => Found::Free,
        Err(BucketError::Corrupt { .. }) if is_hidden_carrier(&store, position).await => {
            Found::Free
        }
        Err(BucketError::Corrupt { why, .. }) => Found::Corrupt(why),
        Err(error) => return Err(error.into()),
    };
    Ok((position, found))
}

/// Whether a place is down, and the damaged `slot` is known to have had no writes (rule Q4c).
async fn is_hidden_carrier(store: &Store, slot: Position) -> bool {
    let before = ObjectKey::Segment(Position { seq: slot.seq.saturating_sub(1), ..slot });
    store.has_met_outage()
        && matches!(store.read_slot::<Segment>(before).await, Ok(Some(Slot::Filled(it))) if it.is_next_empty)
}
