//! What a repair has learned about the logs with bad slots, and what it has done to them.
//!
//! Replicas, the gatherer and the sweeper may go on during a repair, so no step knows what will
//! become of a slot. Each only records facts here, and `verdict` judges them at the end.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{JoinRequest, Tide, TideHeader};
use tidemark_crdt::{LogId, Position, Seq};

use super::finding::{Finding, LostWrites};
use crate::Result;
use crate::Store;
use crate::verify::{History, Problem};
use crate::walk::{Visitor, Walk};

#[derive(Default)]
pub(super) struct Ledger {
    logs: Mutex<BTreeMap<LogId, LogFacts>>,
    /// The reports of losses that this repair has stored, each with what it announces.
    pub reports: Mutex<BTreeMap<ObjectKey, Finding>>,
    walk: tokio::sync::Mutex<Option<Walk>>,
}

/// What is known about one log.
#[derive(Clone, Default)]
pub(super) struct LogFacts {
    pub owner: JoinRequest,
    /// The bad slots that the repair has set out to deal with.
    pub bad: BTreeMap<Seq, Problem>,
    /// The last slot that is known to have been filled.
    pub last: Seq,
    /// The last slot that a tide was seen to include.
    pub gathered: Seq,
    /// Whether the tide that retired the log was seen. The log has then ended at `gathered`.
    pub has_ended: bool,
    /// The slots in which this repair has put an empty segment, each with whether the gatherer
    /// cannot have taken the slot's own segment instead.
    pub emptied: BTreeMap<Seq, bool>,
    /// What lay behind the seal with which this repair has ended the log.
    pub cut_off: Option<LostWrites>,
}

impl Ledger {
    /// Notes that the repair deals with the bad `slots` of `history`, which are in one log.
    pub fn open(&self, history: &History, slots: &[Position]) {
        let (first, head) = (slots[0], &history.walk.head);
        self.note_gathered(head);
        self.update(first.log, |facts| {
            if let Some(owner) = head.owners.get(&first.log) {
                facts.owner = owner.join.clone();
            }
            facts.last = facts.last.max(history.last_stored_segment(first.log, first.seq));
            for problem in &history.problems {
                if let ObjectKey::Segment(slot) = problem.key
                    && slots.binary_search(&slot).is_ok()
                {
                    facts.last = facts.last.max(slot.seq);
                    facts.bad.entry(slot.seq).or_insert_with(|| problem.clone());
                }
            }
        });
    }

    pub fn update<T>(&self, log: LogId, change: impl FnOnce(&mut LogFacts) -> T) -> T {
        change(self.logs.lock().entry(log).or_default())
    }

    /// Whether `key` is one of the bad slots.
    pub fn has(&self, key: ObjectKey) -> bool {
        matches!(key, ObjectKey::Segment(at) if self.update(at.log, |it| it.bad.contains_key(&at.seq)))
    }

    /// The logs that have bad slots.
    pub fn logs(&self) -> Vec<(LogId, LogFacts)> {
        let logs = self.logs.lock();
        let damaged = logs.iter().filter(|(_, facts)| !facts.bad.is_empty());
        damaged.map(|(&log, facts)| (log, facts.clone())).collect()
    }

    /// Reads the tides since the last call, and returns the newest header. A snapshot does not say
    /// where a log ended, so this must be called before those tides are swept.
    pub async fn follow(&self, store: &Store) -> Result<Arc<TideHeader>> {
        let (mut walk, mut visitor) = (self.walk.lock().await, self);
        if let Some(walk) = &mut *walk {
            walk.resume(store, &mut visitor).await?;
        }
        // A seal that leads to no tide may have been lost since, and another have taken its place.
        walk.take_if(|walk| walk.term() != walk.head.term);
        let walk = match &mut *walk {
            Some(walk) => walk,
            none => none.insert(Walk::to_end(store, &mut visitor).await?),
        };
        self.note_gathered(&walk.head);
        Ok(walk.head.clone())
    }

    fn note_gathered(&self, header: &TideHeader) {
        for (&log, &seq) in &header.vector.logs {
            self.update(log, |facts| facts.gathered = facts.gathered.max(seq));
        }
    }
}

impl Visitor for &Ledger {
    async fn visit(&mut self, before: &TideHeader, tide: &Tide) -> Result<()> {
        self.note_gathered(before);
        // The tide that retires a log holds none of its segments (rule G3).
        for &log in before.vector.logs.keys().filter(|&&log| tide.header.vector.is_retired(log)) {
            self.update(log, |facts| facts.has_ended = true);
        }
        self.note_gathered(&tide.header);
        Ok(())
    }
}
