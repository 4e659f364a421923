//! Judges each row that a read covered: which writes count in it, and whether equal versions gave
//! equal answers.
//!
//! A write counts in a row if the read's version includes it, and it has seen every delete of the
//! row that the version includes. Its mark, where it has one, shows whether it did count.

use std::collections::HashMap;

use super::causality::Causality;
use super::effect::Effect;
use super::fields::Fields;
use super::record::{Observation, Record, RowHistory};
use crate::check::{Truth, rules};
use crate::torture::api::{Outcome, RowId};
use crate::torture::promise::{Promise, Violation};

/// One wrong answer tends to repeat in every later read, so only a row's first is reported.
pub fn check(record: &Record, causality: &Causality) -> Vec<Violation> {
    let judge = |(id, history)| RowJudge::new(record, causality, id, history).judge().err();
    record.rows.iter().filter_map(judge).collect()
}

/// A delete of the row. Writes to the row are numbered by their place in its history.
struct Delete {
    effect: usize,
    /// For each write to the row, whether it had seen this delete.
    seen_by: Vec<Truth>,
    /// For each write to the row, a call that showed it counting in spite of this delete.
    survived_in: Vec<Option<usize>>,
}

/// An observation, with whether its version includes each write to the row.
struct Case<'a> {
    observation: Observation<'a>,
    call: usize,
    included: Vec<Truth>,
}

struct RowJudge<'a> {
    record: &'a Record<'a>,
    causality: &'a Causality<'a>,
    id: &'a RowId,
    history: &'a RowHistory<'a>,
    deletes: Vec<Delete>,
}

impl<'a> RowJudge<'a> {
    fn new(
        record: &'a Record<'a>,
        causality: &'a Causality<'a>,
        id: &'a RowId,
        history: &'a RowHistory<'a>,
    ) -> Self {
        let effects = &history.effects;
        let deletes = effects.iter().enumerate().filter(|(_, effect)| effect.deletes);
        let deletes = deletes.map(|(effect, delete)| Delete {
            effect,
            seen_by: effects.iter().map(|by| causality.sees(by.write, delete.write)).collect(),
            survived_in: vec![None; effects.len()],
        });
        Self { record, causality, id, history, deletes: deletes.collect() }
    }

    fn judge(mut self) -> Result<(), Violation> {
        let (cases, disagreement) = self.distinct_cases();
        cases.iter().for_each(|case| self.note_survivors(case));

        let mut fields = Fields::new(self.record, self.causality, self.id);
        for case in &cases {
            let mut counting = Vec::new();
            for (index, effect) in self.history.effects.iter().enumerate() {
                match self.counts(case, index)? {
                    Truth::No => self.check_value_is_hidden(case, index)?,
                    counts => counting.push((effect, counts)),
                }
            }
            fields.judge(case.call, case.observation.row, &counting)?;
        }
        disagreement.map_or(Ok(()), Err)
    }

    /// Drops the observations that repeat an earlier one. Two reads must agree if they have the
    /// same version, and also if their versions differ only in what does not touch this row. The
    /// second is how a compaction that changes an answer is caught.
    fn distinct_cases(&self) -> (Vec<Case<'a>>, Option<Violation>) {
        let mut cases: Vec<Case> = Vec::new();
        let mut disagreement = None;
        let (mut by_version, mut by_writes) = (HashMap::new(), HashMap::new());
        for &observation in &self.history.observations {
            let read = &self.record.reads[observation.read];
            let includes = |effect: &Effect| self.causality.read_includes(read, effect.write);
            let included: Vec<Truth> = self.history.effects.iter().map(includes).collect();

            let mut earlier = *by_version.entry(&read.vector).or_insert(cases.len());
            if !included.contains(&Truth::Maybe) {
                earlier = *by_writes.entry(included.clone()).or_insert(earlier);
                by_version.insert(&read.vector, earlier);
            }
            match cases.get(earlier) {
                Some(earlier) if earlier.observation.row == observation.row => continue,
                Some(earlier) if disagreement.is_none() => {
                    let detail = format!("two reads of the same writes to {} differ", self.id);
                    disagreement =
                        Some(Promise::Vector.broken(detail, [read.number, earlier.call]));
                }
                _ => {}
            }
            cases.push(Case { observation, call: read.number, included });
        }
        (cases, disagreement)
    }

    fn note_survivors(&mut self, case: &Case) {
        for (index, effect) in self.history.effects.iter().enumerate() {
            if effect.mark.is_some_and(|mark| mark.times_in(case.observation.row) > 0) {
                let applied = |delete: &&mut Delete| case.included[delete.effect] == Truth::Yes;
                for delete in self.deletes.iter_mut().filter(applied) {
                    delete.survived_in[index].get_or_insert(case.call);
                }
            }
        }
    }

    /// Whether a write counts in this observation, by the rules and then by its mark.
    fn counts(&self, case: &Case, index: usize) -> Result<Truth, Violation> {
        let effect = &self.history.effects[index];
        let deletes = self.deletes.iter().map(|delete| rules::Delete {
            is_included: case.included[delete.effect],
            was_seen: delete.seen_by[index],
        });
        let expected = case.included[index].and(|| rules::survives_deletes(deletes));
        let Some(mark) = effect.mark else { return Ok(expected) };

        match mark.times_in(case.observation.row) {
            0 => self.check_may_be_missing(case, index, expected).map(|()| Truth::No),
            1 if expected == Truth::No => Err(self.wrongly_shown(case, index)),
            1 => Ok(Truth::Yes),
            times => {
                let detail = format!("a write counts {times} times in {}", self.id);
                Err(Promise::Once.broken(detail, [case.call, self.call_of(index)]))
            }
        }
    }

    fn check_may_be_missing(
        &self,
        case: &Case,
        index: usize,
        expected: Truth,
    ) -> Result<(), Violation> {
        let calls = [case.call, self.call_of(index)];
        if expected == Truth::Yes {
            let detail = format!("{} lacks a write that the read's version includes", self.id);
            return Err(match self.outcome_of(index) {
                Outcome::Saved(_) => Promise::Saved.broken(detail, calls),
                // Only its marks in other rows or reads can have shown that it is included.
                _ => Promise::Atomic.broken(detail, calls),
            });
        }
        if expected == Truth::No || case.included[index] != Truth::Yes {
            return Ok(());
        }

        // Some delete must have overruled the write, and then it must do so in every read.
        let suspects = self.deletes.iter().filter(|delete| {
            case.included[delete.effect] != Truth::No && delete.seen_by[index] != Truth::Yes
        });
        match suspects.map(|delete| delete.survived_in[index]).collect::<Option<Vec<_>>>() {
            None => Ok(()),
            Some(shown_in) => {
                let detail = format!("a delete of {} hides a write in some reads only", self.id);
                Err(Promise::Deleted.broken(detail, calls.into_iter().chain(shown_in)))
            }
        }
    }

    /// A write without a mark can still be recognised by a register value that only it wrote.
    fn check_value_is_hidden(&self, case: &Case, index: usize) -> Result<(), Violation> {
        let Some(row) = case.observation.row else { return Ok(()) };
        for (&field, &value) in &self.history.effects[index].registers {
            let wrote_it = |effect: &&Effect| effect.registers.get(field) == Some(&value);
            if value.is_some()
                && row.registers.get(field) == value
                && self.history.effects.iter().filter(wrote_it).count() == 1
            {
                return Err(self.wrongly_shown(case, index));
            }
        }
        Ok(())
    }

    fn wrongly_shown(&self, case: &Case, index: usize) -> Violation {
        let (id, calls) = (self.id, [case.call, self.call_of(index)]);
        let overruling = self.deletes.iter().find(|delete| {
            case.included[delete.effect] == Truth::Yes && delete.seen_by[index] == Truth::No
        });
        if let Outcome::Refused(_) = self.outcome_of(index) {
            Promise::Refused.broken(format!("{id} shows a refused write"), calls)
        } else if case.included[index] == Truth::No {
            Promise::Vector.broken(format!("{id} shows a write outside the read's version"), calls)
        } else if let Some(delete) = overruling {
            let detail = format!("{id} shows a write that had not seen the row's delete");
            Promise::Deleted.broken(detail, calls.into_iter().chain([self.call_of(delete.effect)]))
        } else {
            Promise::Atomic.broken(format!("{id} shows a write's value but not its mark"), calls)
        }
    }

    fn call_of(&self, index: usize) -> usize {
        self.record.writes[self.history.effects[index].write].number
    }

    fn outcome_of(&self, index: usize) -> &Outcome {
        self.record.writes[self.history.effects[index].write].outcome
    }
}
