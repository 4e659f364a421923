//! Keyed writes and proposals.
//!
//! All copies of a keyed write share one id, so a second copy that counts is seen at once. A
//! proposal counts from the tide that includes its segment, unless that tide says that it dropped
//! it. Reads then show whether the tide told the truth.
//!
//! If the bucket loses the copy that counted, it loses the receipt too, and another copy may count.
//! That one gets a new id.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_bucket::format::Header;
use tidemark_crdt::{Dot, LogId, Op, Position, RowKey, Write, WriteKey};
use tidemark_replica::{Error, KeyedAnswer, Outcome, WriteError};
use tokio::time::Instant;

use super::writes::{Counted, Sent, UNNOTICED_FREEZE};
use super::{Asked, Broken, Oracle, WriteId, WriteSet, bail, ensure};

/// What is known of all the copies of one keyed write.
#[derive(Clone)]
pub(super) struct Copies {
    pub key: WriteKey,
    arrived: usize,
    /// Those that were told that they would never appear.
    refused: usize,
    /// Whether any was given a final answer.
    is_answered: bool,
    /// Those that were given the write's answer without `replayed`.
    firsts: usize,
    /// The latest time at which any of them may be stamped.
    pub stamp_deadline: Option<Instant>,
}

/// The proposals that are in a log, and in no tide yet.
pub(super) type Undecided = BTreeMap<Dot, Arc<Write>>;

impl Oracle {
    /// As [`Self::send`], for the first copy of a keyed write.
    pub fn send_keyed(
        &mut self,
        key: WriteKey,
        ops: Vec<Op>,
        if_exists: bool,
        asked: Asked,
    ) -> (WriteId, Vec<Op>) {
        let (id, ops) = self.send(ops, if_exists, asked);
        self.sent[id].copies = Some(Copies {
            key,
            arrived: 0,
            refused: 0,
            is_answered: false,
            firsts: 0,
            stamp_deadline: None,
        });
        (id, ops)
    }

    /// Takes in that a copy of the write whose first id is `id` has reached a replica.
    pub fn copy_arrived(&mut self, id: WriteId, asked: &Asked) {
        self.arrived(id);
        let copies = self.copies(id);
        copies.arrived += 1;
        // A keyed write may wait for its home until it times out.
        let deadline = Instant::now().min(asked.at + UNNOTICED_FREEZE) + asked.call.timeout;
        copies.stamp_deadline = copies.stamp_deadline.max(Some(deadline));
        if asked.has_lost_token {
            self.sent[id].asked.known = WriteSet::default();
        }
    }

    /// Whether any copy of the keyed write `id` has been given a final answer.
    pub fn is_answered(&self, id: WriteId) -> bool {
        self.sent[id].copies.as_ref().is_some_and(|copies| copies.is_answered)
    }

    fn copies(&mut self, id: WriteId) -> &mut Copies {
        self.sent[id].copies.as_mut().expect("it was sent with a key")
    }

    /// The ids of the write with the receipt `row`, in order.
    fn ids_of(&self, row: &RowKey) -> Vec<WriteId> {
        let has_row = |sent: &Sent| sent.copies.iter().any(|it| it.key.receipt_row() == row);
        (0..self.sent.len()).filter(|&id| has_row(&self.sent[id])).collect()
    }

    /// The id under which `write`, which has the receipt `row`, counts at `at`.
    pub(super) fn identify_copy(
        &mut self,
        row: &RowKey,
        write: &Write,
        at: Position,
    ) -> Result<WriteId, Broken> {
        let ids = self.ids_of(row);
        let Some(&first) = ids.first() else { bail!(Saved, "nobody sent {write:?}") };
        let Sent { ops, if_exists, .. } = &self.sent[first];
        let was_sent = write.ops == *ops || write.ops.is_empty() && *if_exists;
        ensure!(was_sent, Saved, "nobody sent {write:?}");

        let is_lost = self.logs.get(&at.log).is_some_and(|log| at.seq >= log.end());
        let counts = |id: WriteId| self.sent[id].counted.is_some() && !self.forfeited.contains(id);
        let is_twice = ids.iter().any(|&id| counts(id)) && !is_lost;
        ensure!(!is_twice, Once, "write {first} counts again, at {at:?}");
        let Copies { arrived, refused, .. } = *self.copies(first);
        let may_appear = refused < arrived || self.is_behind_lost_seal(at);
        ensure!(
            may_appear,
            Refused,
            "every copy of write {first} was refused, but it is at {at:?}"
        );

        if self.sent[first].counted.is_none() && !self.forfeited.contains(first) {
            return Ok(first);
        }
        self.sent.push(self.sent[first].again());
        Ok(self.sent.len() - 1)
    }

    /// Takes in that the tide `this`, which follows `last`, includes more of `log`.
    pub(super) fn decide_proposals(
        &mut self,
        log: LogId,
        dropped: &[Dot],
        last: &Header,
        this: &Header,
    ) -> Result<(), Broken> {
        let is_included = |dot: &Dot| dot.position.log == log && this.vector.includes(dot.position);
        let decided: Vec<_> = self.undecided.extract_if(.., |dot, _| is_included(dot)).collect();
        for (dot, write) in decided {
            let is_lost = dot.position.seq >= self.logs[&log].end()
                || self.losses.skipped.contains(&dot.position);
            if is_lost || dropped.contains(&dot) {
                self.tally.dropped_proposals += 1;
                continue;
            }
            self.tally.accepted_proposals += 1;
            let id = self.count(dot, write, Some(this.tide))?;
            self.gathered(id, last, this)?;
        }
        Ok(())
    }

    /// Takes in the answer to a copy of the write whose first id is `id`. If it is saved, returns
    /// all that its session now knows of.
    pub fn copy_answered(
        &mut self,
        id: WriteId,
        asked: &Asked,
        answer: &KeyedAnswer,
    ) -> Result<Option<WriteSet>, Broken> {
        let key = self.copies(id).key.clone();
        let ids = self.ids_of(key.receipt_row());
        let counted = |&id: &WriteId| self.sent[id].counted.clone();
        let counted: Vec<_> = ids.iter().filter_map(counted).collect();
        self.tally.replayed += u64::from(answer.replayed);
        let (outcome, error) = match &answer.result {
            Ok(saved) => {
                let at = saved.position;
                let is_it = |it: &&Counted| it.saved_at == at && !it.write.ops.is_empty();
                let Some(it) = counted.iter().rfind(is_it) else {
                    bail!(Saved, "write {id} was told that it is at {at:?}, and is not");
                };
                self.check_replayed(id, answer, ids.len())?;
                return Ok(Some(self.told_saved(it.id)));
            }
            Err(WriteError { outcome, error }) => (*outcome, error),
        };
        let is_refused = match error {
            Error::NoSuchRow(_) => {
                let is_final = counted.iter().any(|it| it.write.ops.is_empty());
                ensure!(is_final, Once, "write {id} failed `if_exists`, and another copy may not");
                self.check_replayed(id, answer, ids.len())?;
                if !asked.has_lost_token && ids.len() == 1 {
                    self.check_refusal(id, error)?;
                }
                false
            }
            Error::KeyExpired => {
                let (keys, newest) = (self.manifest().settings.keys, self.newest_tide());
                let is_old = key.born() < keys.oldest_born(newest.clock_ms);
                ensure!(is_old, Available, "the key of write {id} has not expired yet");
                self.copies(id).is_answered = true;
                self.tally.expired_keys += 1;
                true
            }
            // A replica that is far behind takes the key to be from the future.
            Error::Invalid(_) => true,
            _ => self.check_error(asked, error).map(|()| outcome == Outcome::Refused)?,
        };
        let copies = self.copies(id);
        copies.refused += usize::from(is_refused);
        let all_are_refused = copies.refused == copies.arrived;
        let is_fair = |it: &Counted| {
            self.is_behind_lost_seal(it.dot.position) || self.forfeited.contains(it.id)
        };
        let is_true = !all_are_refused || counted.iter().all(is_fair);
        ensure!(is_true, Refused, "write {id} counts, and its last copy was told: {error}");
        Ok(None)
    }

    /// Takes in that a copy was given the answer of write `id`, which has counted `times` times. That
    /// is more than once only if the bucket has lost its receipt.
    fn check_replayed(
        &mut self,
        id: WriteId,
        answer: &KeyedAnswer,
        times: usize,
    ) -> Result<(), Broken> {
        let copies = self.copies(id);
        copies.is_answered = true;
        copies.firsts += usize::from(!answer.replayed);
        ensure!(copies.firsts <= times, Once, "two copies of write {id} were told they were first");
        let is_alone = copies.arrived == 1;
        ensure!(!(answer.replayed && is_alone), Once, "the only copy of write {id} is `replayed`");
        Ok(())
    }
}
