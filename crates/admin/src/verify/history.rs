//! Checking the logs and the tides.
//!
//! The order of the steps is what makes the verdict hold under load. Everything is listed and read
//! *first*. What that shows must once have existed (a tide that some replica has seen, the slots
//! below a seal) is then looked for, and a manifest read *last* excuses what was swept meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_bucket::format::{Header, Seal, Tide};
use tidemark_bucket::{Bucket, Folder, Key, Listed};
use tidemark_crdt::{LogId, Position, Seq};

use super::contents::{Content, read_all};
use super::{MISSING, Problem, rules};
use crate::walk::{Visitor, Walk};
use crate::{Progress, Result};

const SEGMENTS_AT_ONCE: usize = 256;
const TIDES_AT_ONCE: usize = 32;

/// The logs and the tides, checked.
pub(crate) struct History {
    /// Its `damage` also tells of a slot that is free though it was once filled.
    pub walk: Walk,
    pub tides: BTreeMap<Key, Content>,
    pub segments: BTreeMap<Key, Content>,
    /// Tides first, and each log's slots in order.
    pub problems: Vec<Problem>,
}

impl History {
    pub async fn check(bucket: &Bucket, progress: &dyn Progress) -> Result<Self> {
        let list = |folder| bucket.list(folder, usize::MAX);
        let (logs, tides, joins) =
            futures::try_join!(list(Folder::Logs), list(Folder::Tides), list(Folder::Joins))?;
        let size = logs.iter().chain(&tides).chain(&joins).map(|object| object.size).sum();
        progress.begin("history", Some(size));
        let (segments, tides, joins) = futures::try_join!(
            read_all(bucket, logs, SEGMENTS_AT_ONCE, progress),
            read_all(bucket, tides, TIDES_AT_ONCE, progress),
            read_all(bucket, joins, TIDES_AT_ONCE, progress),
        )?;

        let mut chain = Chain { checked: &tides, included: BTreeMap::new(), problems: Vec::new() };
        let walk = Walk::to_end(bucket, &mut chain).await?;
        let Chain { included, problems, .. } = chain;
        let mut history = Self { walk, tides, segments, problems };
        history.check_end(bucket).await?;
        history.find_gaps(bucket, included).await?;
        history.report(&joins);
        Ok(history)
    }

    /// Whether the slot at which the tides end is known to have been filled before it was read.
    async fn end_was_filled(&self, bucket: &Bucket) -> Result<bool> {
        let next = self.walk.head.tide + 1;
        let has_seen =
            |content: &Content| matches!(content, Content::Entry { seen } if *seen >= next);
        // A later tide of the same term proves nothing, since several are stored at once.
        let (mut sealed_later, mut other_terms) = (false, BTreeSet::new());
        for (&key, content) in &self.tides {
            match key {
                Key::Tide(term, tide) if tide >= next && term == self.walk.term() => {
                    sealed_later |= matches!(content, Content::Seal { .. });
                }
                Key::Tide(term, tide) if tide >= next && !self.walk.terms.contains(&term) => {
                    other_terms.insert(term);
                }
                _ => {}
            }
        }
        // A term that the walk never reached is a later one, unless it had already been sealed.
        // That may have happened since the first listing.
        if !other_terms.is_empty() {
            for object in bucket.list(Folder::Tides, usize::MAX).await? {
                if let Key::Tide(term, tide) = object.key
                    && tide < next
                    && object.size <= Seal::SIZE
                {
                    other_terms.remove(&term);
                }
            }
        }
        Ok(sealed_later || !other_terms.is_empty() || self.segments.values().any(has_seen))
    }

    /// Notes whether the slot at which the tides end is damaged or missing.
    async fn check_end(&mut self, bucket: &Bucket) -> Result<()> {
        if self.walk.damage.is_none() && self.end_was_filled(bucket).await? {
            self.walk.damage = Some(MISSING.into());
        }
        let end = self.walk.end();
        match &self.walk.damage {
            Some(why) => self.tides.insert(end, Content::Damaged(why.clone())),
            // Whatever was read there earlier has been mended, or it would have ended the walk.
            None => self.tides.remove(&end),
        };
        Ok(())
    }

    /// Reads the slots that must have been filled and were not listed. `included` has the last
    /// slot of each log that a tide includes.
    async fn find_gaps(
        &mut self,
        bucket: &Bucket,
        mut included: BTreeMap<LogId, Seq>,
    ) -> Result<()> {
        // A sealer has read every slot before its seal.
        for (&log, &seq) in &self.walk.head.vector.logs {
            let slot = |seq| Key::Segment(Position { log, seq });
            let mut later = self.segments.range(slot(seq + 1)..slot(Seq::MAX));
            if let Some((Key::Segment(seal), _)) =
                later.find(|it| matches!(it.1, Content::Seal { .. }))
            {
                included.insert(log, seal.seq - 1);
            }
        }
        let covered = &self.walk.manifest.header.vector;
        let slots = included.into_iter().flat_map(|(log, last)| {
            let first = covered.logs.get(&log).map_or(1, |seq| seq + 1);
            (first..=last).map(move |seq| Position { log, seq })
        });
        let unread: Vec<_> =
            slots.filter(|&slot| !self.segments.contains_key(&Key::Segment(slot))).collect();
        let listed = unread.iter().map(|&slot| Listed { key: Key::Segment(slot), size: 0 });
        self.segments.extend(read_all(bucket, listed.collect(), SEGMENTS_AT_ONCE, &()).await?);

        let manifest = bucket.manifest().await?.value;
        for slot in unread.into_iter().filter(|&slot| !manifest.header.vector.includes(slot)) {
            self.segments.entry(Key::Segment(slot)).or_insert(Content::Damaged(MISSING.into()));
        }
        Ok(())
    }

    /// Adds a problem for each damaged object that has none yet.
    fn report(&mut self, joins: &BTreeMap<Key, Content>) {
        let mut problems = Vec::new();
        for (&key, content) in self.tides.iter().chain(&self.segments).chain(joins) {
            if let Content::Damaged(why) = content {
                problems.push(Problem { key, why: why.clone(), needed: self.is_needed(key) });
            }
        }
        let named: BTreeSet<_> = self.problems.iter().map(|problem| problem.key).collect();
        self.problems.extend(problems.into_iter().filter(|problem| !named.contains(&problem.key)));
    }

    fn is_needed(&self, key: Key) -> bool {
        let head = &self.walk.head;
        match key {
            Key::Tide(_, tide) => tide > head.tide && !self.is_behind_seal(key),
            Key::Segment(slot) => !head.vector.includes(slot) && !self.is_behind_seal(key),
            _ => false,
        }
    }

    /// Whether a seal that may be true lies before the slot `key` in its log.
    fn is_behind_seal(&self, key: Key) -> bool {
        let Header { term: current, tide, vector, .. } = &*self.walk.head;
        let mut before = match key {
            // A seal in a slot that is known to have held an entry is a false one.
            Key::Tide(term, slot) => {
                let first = if term == *current { slot.min(tide + 1) } else { 0 };
                self.tides.range(Key::Tide(term, first)..key)
            }
            Key::Segment(Position { log, seq }) => {
                let first = vector.logs.get(&log).map_or(0, |included| seq.min(included + 1));
                self.segments.range(Key::Segment(Position { log, seq: first })..key)
            }
            _ => return false,
        };
        before.any(|(_, content)| matches!(content, Content::Seal { .. }))
    }
}

/// Checks each tide against the one before.
struct Chain<'a> {
    checked: &'a BTreeMap<Key, Content>,
    included: BTreeMap<LogId, Seq>,
    problems: Vec<Problem>,
}

impl Visitor for Chain<'_> {
    fn restart(&mut self) {
        self.included.clear();
    }

    async fn visit(&mut self, before: &Header, tide: &Tide) -> Result<()> {
        let key = Key::Tide(tide.header.term, tide.header.tide);
        self.included.extend(&tide.header.vector.logs);
        if let Err(why) = rules::succession(before, &tide.header) {
            self.problems.push(Problem::new(key, why));
        } else if !matches!(self.checked.get(&key), Some(Content::Entry { .. }))
            && let Some(Err(error)) = tide.rows.as_deref().map(rules::table)
        {
            self.problems.push(Problem::of(error)?);
        }
        Ok(())
    }
}
