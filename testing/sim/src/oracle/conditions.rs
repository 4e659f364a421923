//! Checks that conditional writes are linearizable.
//!
//! The tides are the witness, so no search over a whole history is needed. Each write's tide must lie
//! within its call. A tide's ordinary writes come first, and then its proposals, log by log. At its
//! place in that order, each conditional write must get the answer and have the effect that it would
//! on one thread. Where no unconditional write interferes, that is a linearization of all calls.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_crdt::{
    Change, Condition, Decision, FailedCondition, GATHERER_LOG, Json, Op, Position, RowKey,
    RowValue, Test, Tested, TideNo, Write,
};

use super::expiry::purged_row;
use super::rows::Event;
use super::writes::{Counted, Sent};
use super::{Oracle, Violation, WriteId, WriteSet, ensure};

/// Some rows of a database that has one thread.
type Rows<'a> = BTreeMap<&'a RowKey, RowValue>;

/// Whether `write` only announces a checked delete, and so changes no row.
pub(super) fn is_intent(write: &Write) -> bool {
    !write.ops.is_empty() && write.ops.iter().all(|op| RowKey::is_intent(op.row.as_bytes()))
}

impl Sent {
    /// Whether the write deletes or unsets in a row that it tests for changes.
    pub(super) fn takes_out_unchanged(&self) -> bool {
        let takes_out = |op: &&Op| matches!(op.change, Change::Delete | Change::Unset { .. });
        let tests = |it: &Condition, row: &RowKey| {
            it.row == *row && matches!(it.test, Test::Unchanged { .. })
        };
        self.ops
            .iter()
            .filter(takes_out)
            .any(|op| self.conditions.iter().any(|it| tests(it, &op.row)))
    }

    /// The rows that the write tests or would change.
    fn named_rows(&self) -> impl Iterator<Item = &RowKey> {
        self.ops.iter().map(|op| &op.row).chain(self.conditions.iter().map(|it| &it.row))
    }
}

impl Counted {
    /// The condition that the write's receipt says was false.
    pub(super) fn false_condition(&self) -> Option<usize> {
        match self.write.commit_mode.receipt.as_ref()?.1.decision {
            Decision::ConditionFailed { index, .. } => {
                Some(FailedCondition::from_code(index).index)
            }
            _ => None,
        }
    }

    /// The tide in which its receipt says that the condition was false.
    pub(super) fn false_in(&self) -> Option<TideNo> {
        match self.write.commit_mode.receipt.as_ref()?.1.decision {
            Decision::ConditionFailed { tide: 0, .. } => Some(self.saved_at.seq - 1),
            Decision::ConditionFailed { tide, .. } => Some(tide),
            _ => None,
        }
    }
}

impl Oracle {
    /// Checks the conditional writes of the newest tide.
    pub(super) fn check_conditions(&mut self) -> Result<(), Violation> {
        let tide = self.newest_tide().tide;
        let here = Position { log: GATHERER_LOG, seq: tide };
        let proposals = self.writes_where(|it| it.saved_at == here).without(&self.forfeited);
        let mut order = Vec::from_iter(proposals.ids().flat_map(|id| &self.sent[id].counted));
        let is_conditional = |it: &&&Counted| !self.sent[it.id].conditions.is_empty();
        let count = order.iter().filter(is_conditional).count() as u64;
        if count == 0 {
            return Ok(());
        }
        let failed = order.iter().filter(|it| it.false_condition().is_some()).count() as u64;
        let [before, after] =
            [tide - 1, tide].map(|it| self.writes_up_to(it).expect("it is stored"));
        for it in order.iter().filter(is_conditional) {
            self.check_tide_named(it, &before)?;
        }

        // The gatherer may begin with any log.
        order.sort_by_key(|it| it.dot);
        let logs = BTreeSet::from_iter(order.iter().map(|it| it.dot.position.log));
        let (ordinary, mut outcome) = (after.without(&proposals), Ok(()));
        for first in logs {
            let turn = order.partition_point(|it| it.dot.position.log < first);
            let mut earlier = ordinary.clone();
            let in_order = (order[turn..].iter().chain(&order[..turn]))
                .try_for_each(|it| self.check_at_place(it, &mut earlier));
            if in_order.is_ok() {
                self.tally.false_conditions += failed;
                self.tally.true_conditions += count - failed;
                return Ok(());
            }
            outcome = outcome.and(in_order);
        }
        outcome
    }

    /// Checks the tides that the answer to a conditional write names. `before` has the writes of the
    /// tides before its own.
    fn check_tide_named(&self, it: &Counted, before: &WriteSet) -> Result<(), Violation> {
        let (id, sent, tide) = (it.id, &self.sent[it.id], it.saved_at.seq);
        let stored = self.tide(tide).expect("it is stored").stored;
        ensure!(sent.asked.at <= stored, Conditions, "write {id} was decided before its call");
        if let Some(named) = it.false_in().filter(|&named| named != tide) {
            let told = it.false_condition();
            let is_true =
                named == tide - 1 && self.first_false(&sent.conditions, before, told) == told;
            ensure!(is_true, Conditions, "the refusal of write {id} is untrue of tide {named}");
        }
        Ok(())
    }

    /// Checks a proposal that follows the `earlier` writes, and adds it to those.
    fn check_at_place(&self, it: &Counted, earlier: &mut WriteSet) -> Result<(), Violation> {
        let (id, sent) = (it.id, &self.sent[it.id]);
        if sent.conditions.is_empty() {
            earlier.insert(id);
            return Ok(());
        }
        let named = sent.named_rows().collect();
        let mut rows = self.rows_of(&named, earlier);
        let told = it.false_condition();
        let truth = self.first_false(&sent.conditions, earlier, told);
        ensure!(
            told == truth && it.write.ops.is_empty() == told.is_some(),
            Conditions,
            "write {id} found {told:?} false, and at its place that is {truth:?}"
        );
        for op in &it.write.ops {
            let rivals = self.events_of(&op.row, earlier).filter(|it| must_see(op, it.change()));
            let unseen = rivals.map(|event| event.id).find(|&other| !it.past.contains(other));
            ensure!(unseen.is_none(), Conditions, "write {id} has not seen {unseen:?} for {op:?}");
            apply(op, &mut rows);
        }
        earlier.insert(id);
        let has_effect = told.is_some() || rows == self.rows_of(&named, earlier);
        ensure!(has_effect, Conditions, "write {id} has another effect than on one thread");
        Ok(())
    }

    /// Whether the false condition of write `id` was false on a missing row in its `past`. A bound that
    /// held there is false only after an increment, so its row exists.
    pub(super) fn failed_on_missing_row(&self, id: WriteId, index: u64, past: &WriteSet) -> bool {
        let condition = self.sent[id].conditions.get(FailedCondition::from_code(index).index);
        condition.is_none_or(|it| self.row(&it.row, past).is_none() && !self.holds(it, past))
    }

    /// Checks that no client's checked delete overrules a write to a row of write `id` without having
    /// seen it.
    pub(super) fn check_checked_deletes(&self, id: WriteId) -> Result<(), Violation> {
        let is_checked = |it: &&Event| {
            it.is_delete()
                && it.write.commit_mode.tested == Tested::Unchanged
                && purged_row(&it.write).is_none()
        };
        for events in self.sent[id].ops.iter().filter_map(|op| self.events.get(&op.row)) {
            for delete in events.iter().filter(is_checked) {
                let is_erased = |it: &&Event| {
                    it.id != delete.id && !it.is_delete() && !delete.saw(it) && delete.overrules(it)
                };
                let erased = events.iter().find(is_erased).map(|it| it.id);
                ensure!(erased.is_none(), Conditions, "delete {} erases {erased:?}", delete.id);
            }
        }
        Ok(())
    }

    /// The first of `conditions` that is false after `writes`. A replica that lacks the tides for a test
    /// of changes calls it false, so such a test also is if a client was `told` so.
    fn first_false(
        &self,
        conditions: &[Condition],
        writes: &WriteSet,
        told: Option<usize>,
    ) -> Option<usize> {
        conditions.iter().enumerate().position(|(index, it)| {
            let needs_tides = matches!(it.test, Test::Unchanged { .. } | Test::NotDeleted { .. });
            !self.holds(it, writes) || needs_tides && told == Some(index)
        })
    }

    fn holds(&self, Condition { row: key, test }: &Condition, writes: &WriteSet) -> bool {
        let row = self.row(key, writes).unwrap_or_else(|| RowValue::empty(key));
        let has_any_after = |tide, is_wanted: fn(&Event) -> bool| {
            let later = writes.without(&self.writes_up_to(tide).expect("a read has named it"));
            self.events_of(key, &later).any(is_wanted)
        };
        let if_absent = |field| (!row.registers.contains_key(field)).then_some(0);
        let count = |field| row.counters.get(field).copied().or(if_absent(field));
        // The workloads' numbers are integers.
        let number = |value: &Json| value.as_str().parse::<i128>().ok();
        let register = |field| row.registers.get(field).and_then(number);
        match test {
            Test::Row { exists } => (row != RowValue::empty(key)) == *exists,
            Test::Register { field, exists } => row.registers.contains_key(field) == *exists,
            Test::Equals { field, value } => row.registers.get(field) == Some(value),
            Test::AtLeast { field, bound } => count(field).is_some_and(|it| it >= *bound),
            Test::AtMost { field, bound } => count(field).is_some_and(|it| it <= *bound),
            Test::RegisterAtLeast { field, bound } => {
                register(field).is_some_and(|it| Some(it) >= number(bound))
            }
            Test::RegisterAtMost { field, bound } => {
                register(field).is_some_and(|it| Some(it) <= number(bound))
            }
            Test::Member { field, member, exists } => {
                row.sets.get(field).is_some_and(|set| set.contains(member)) == *exists
            }
            Test::UnchangedSinceVersion(_) | Test::NotDeletedSinceVersion(_) => {
                unreachable!("the workloads name only tides")
            }
            Test::Unchanged { since } => !has_any_after(*since, |_| true),
            Test::NotDeleted { since } => !has_any_after(*since, Event::is_delete),
        }
    }

    fn rows_of<'a>(&self, keys: &BTreeSet<&'a RowKey>, writes: &WriteSet) -> Rows<'a> {
        let row = |key| self.row(key, writes).unwrap_or_else(|| RowValue::empty(key));
        keys.iter().map(|&key| (key, row(key))).collect()
    }
}

/// Whether `op` of a conditional write must have seen an `earlier` change to its row.
fn must_see(op: &Op, earlier: &Change) -> bool {
    use Change::*;
    match (&op.change, earlier) {
        (Delete, _) | (_, Delete) => true,
        (
            Set { field, .. } | SetRanked { field, .. } | Unset { field },
            Set { field: other, .. } | SetRanked { field: other, .. } | Unset { field: other },
        )
        | (UnsetCounter { field }, Incr { field: other, .. }) => field == other,
        (Remove { field, member }, Add { field: other, member: added }) => {
            (field, member) == (other, added)
        }
        _ => false,
    }
}

fn apply(Op { row: key, change }: &Op, rows: &mut Rows) {
    let row = rows.get_mut(key).expect("every row of a call is held");
    match change.clone() {
        Change::Set { field, value } => {
            row.ranks.remove(&field);
            row.registers.insert(field, value);
        }
        Change::SetRanked { field, ranked } => {
            if row.ranks.get(&field) <= Some(&ranked.rank) {
                row.ranks.insert(field.clone(), ranked.rank);
                row.registers.insert(field, ranked.value);
            }
        }
        Change::Unset { field } => {
            row.ranks.remove(&field);
            row.registers.remove(&field);
        }
        Change::Incr { field, by } => *row.counters.entry(field).or_default() += i128::from(by),
        Change::UnsetCounter { field } => drop(row.counters.remove(&field)),
        Change::Add { field, member } => row.sets.entry(field).or_default().push(member),
        Change::Remove { field, member } => {
            row.sets.entry(field).or_default().retain(|it| *it != member);
        }
        Change::Delete => *row = RowValue::empty(key),
    }
    row.sets.retain(|_, members| {
        members.sort();
        members.dedup();
        !members.is_empty()
    });
}
