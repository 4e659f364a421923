//! Checks that conditional writes are linearizable.
//!
//! The tides are the witness, so no search over a whole history is needed. Each write's tide must lie
//! within its call. And one thread that starts from the rows of the tide before, and runs that tide's
//! conditional writes in some order, must get their answers and end with the tide's rows. Where no
//! unconditional write interferes, those orders add up to a linearization of all calls.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_crdt::{
    Change, Condition, Decision, FailedCondition, GATHERER_LOG, Json, Op, Position, RowKey,
    RowValue, Test, TideNo,
};

use super::expiry::purged_row;
use super::writes::{Counted, Sent};
use super::{Oracle, Violation, WriteId, WriteSet, ensure};

/// Some rows of a database that has one thread.
type Rows<'a> = BTreeMap<&'a RowKey, RowValue>;

/// A conditional write, or a delete by the reaper, and what it was told.
struct Call<'a> {
    sent: &'a Sent,
    /// None, if a condition was false.
    ops: &'a [Op],
    false_condition: Option<usize>,
}

impl Sent {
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
}

impl Oracle {
    /// Checks the conditional writes of the newest tide.
    pub(super) fn check_conditions(&mut self) -> Result<(), Violation> {
        let tide = self.newest_tide().tide;
        let here = Position { log: GATHERER_LOG, seq: tide };
        let proposals = self.writes_where(|it| it.saved_at == here).without(&self.forfeited);
        let is_conditional = |&id: &WriteId| !self.sent[id].conditions.is_empty();
        let conditional = Vec::from_iter(proposals.ids().filter(is_conditional));
        if conditional.is_empty() {
            return Ok(());
        }
        let [before, after] =
            [tide - 1, tide].map(|it| self.writes_up_to(it).expect("it is stored"));
        let ordinary = after.without(&before).without(&proposals);
        for &id in &conditional {
            self.check_verdict(id, tide, &before, &ordinary)?;
        }

        let mut named =
            BTreeSet::from_iter(conditional.iter().flat_map(|&id| self.sent[id].named_rows()));
        let start = self.rows_of(&named, &before);
        let mut calls = Vec::new();
        for sent in proposals.ids().map(|id| &self.sent[id]) {
            let it = sent.counted.as_ref().expect("it counts");
            let Sent { conditions, ops, .. } = sent;
            if !conditions.is_empty()
                || purged_row(&it.write).is_some_and(|row| start.contains_key(row))
            {
                calls.push(Call {
                    sent,
                    ops: &it.write.ops,
                    false_condition: it.false_condition(),
                });
            } else {
                // An unconditional proposal may follow in the same tide, and merges as usual.
                named.retain(|&row| ops.iter().all(|op| op.row != *row));
            }
        }
        let failed = calls.iter().filter(|call| call.false_condition.is_some()).count();
        let has_order = has_serial_order(calls, start, &self.rows_of(&named, &after));
        ensure!(
            has_order,
            Conditions,
            "no order of the writes {conditional:?} explains tide {tide}"
        );

        self.tally.false_conditions += failed as u64;
        self.tally.true_conditions += (conditional.len() - failed) as u64;
        Ok(())
    }

    /// Checks write `id` of `tide` by itself. `before` has the writes of the earlier tides, and
    /// `ordinary` those of `tide` that are not proposals.
    fn check_verdict(
        &self,
        id: WriteId,
        tide: TideNo,
        before: &WriteSet,
        ordinary: &WriteSet,
    ) -> Result<(), Violation> {
        let sent = &self.sent[id];
        let it = sent.counted.as_ref().expect("it counts");
        let stored = self.tide(tide).expect("it is stored").stored;
        ensure!(sent.asked.at <= stored, Conditions, "write {id} was decided before its call");
        let rows = self.rows_of(&sent.named_rows().collect(), before);
        let (told, truth) = (it.false_condition(), first_false(&sent.conditions, &rows));
        ensure!(
            told == truth && it.write.ops.is_empty() == told.is_some(),
            Conditions,
            "write {id} found {told:?} false, and in the tide before its own that is {truth:?}"
        );
        for row in sent.named_rows() {
            let mut earlier = self.events_of(row, before).chain(self.events_of(row, ordinary));
            let unseen = earlier.find(|event| !it.past.contains(event.id)).map(|event| event.id);
            ensure!(unseen.is_none(), Conditions, "write {id} has not seen {unseen:?} on {row:?}");
        }
        Ok(())
    }

    /// Whether write `id`, which has seen `past`, has a false condition on a row that exists.
    pub(super) fn failed_on_live_row(&self, id: WriteId, index: u64, past: &WriteSet) -> bool {
        let condition = self.sent[id].conditions.get(FailedCondition::from_code(index).index);
        condition.is_some_and(|it| self.row(&it.row, past).is_some())
    }

    fn rows_of<'a>(&self, keys: &BTreeSet<&'a RowKey>, writes: &WriteSet) -> Rows<'a> {
        let row = |key| self.row(key, writes).unwrap_or_else(|| RowValue::empty(key));
        keys.iter().map(|&key| (key, row(key))).collect()
    }
}

/// Whether some order of `calls` gives their answers, and leads from `rows` to the rows in `end`.
///
/// It tries only orders in which no call changes a row that a later one names. Those need no search,
/// and the gatherer promises that there is one (rule K6 in `docs/protocol.md`).
fn has_serial_order<'a>(mut calls: Vec<Call<'a>>, mut rows: Rows<'a>, end: &Rows<'a>) -> bool {
    while !calls.is_empty() {
        let can_go_first = |&at: &usize| {
            let others = calls[..at].iter().chain(&calls[at + 1..]);
            let mut named = others.flat_map(|it| it.sent.named_rows());
            !named.any(|row| calls[at].ops.iter().any(|op| op.row == *row))
        };
        let Some(next) = (0..calls.len()).find(can_go_first) else { return false };
        let Call { sent, ops, false_condition } = calls.remove(next);
        if first_false(&sent.conditions, &rows) != false_condition {
            return false;
        }
        ops.iter().for_each(|op| apply(op, &mut rows));
    }
    end.iter().all(|(key, row)| rows[key] == *row)
}

fn first_false(conditions: &[Condition], rows: &Rows) -> Option<usize> {
    conditions.iter().position(|Condition { row: key, test }| {
        let row = &rows[key];
        let if_absent = |field| (!row.registers.contains_key(field)).then_some(0);
        let count = |field| row.counters.get(field).copied().or(if_absent(field));
        // The workloads' numbers are integers.
        let number = |value: &Json| value.as_str().parse::<i128>().ok();
        let register = |field| row.registers.get(field).and_then(number);
        !match test {
            Test::Row { exists } => (*row != RowValue::empty(key)) == *exists,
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
            Test::Unchanged { .. } | Test::NotDeleted { .. } => {
                unreachable!("no workload tests tides")
            }
        }
    })
}

fn apply(Op { row: key, change }: &Op, rows: &mut Rows) {
    let row = rows.get_mut(key).expect("every row of a call is held");
    match change.clone() {
        Change::Set { field, value } => drop(row.registers.insert(field, value)),
        Change::Unset { field } => drop(row.registers.remove(&field)),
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
