//! Judges a row's registers, counters and sets, given the writes that count in it.

use std::collections::{BTreeSet, HashMap};

use serde_json::Value;

use super::causality::Causality;
use super::effect::{Effect, WriteId};
use super::record::Record;
use crate::check::Truth;
use crate::check::rules::{self, Evidence, WriteIndex};
use crate::torture::api::{Row, RowId};
use crate::torture::promise::{Promise, Violation};

/// The writes that count in a row, certainly or possibly.
struct Counting<'a> {
    causality: &'a Causality<'a>,
    effects: &'a [(&'a Effect<'a>, Truth)],
}

impl<'a> Counting<'a> {
    /// The entries of one field. `change` gives what a write did to that field, if anything.
    fn entries<T>(&self, change: impl Fn(&'a Effect<'a>) -> Option<T>) -> Vec<(WriteIndex, T)> {
        let effects = self.effects.iter().enumerate();
        effects.filter_map(|(index, (effect, _))| Some((index, change(effect)?))).collect()
    }

    fn id(&self, write: WriteIndex) -> WriteId {
        self.effects[write].0.write
    }
}

impl Evidence for Counting<'_> {
    fn counts(&self, write: WriteIndex) -> Truth {
        self.effects[write].1
    }

    fn has_seen(&self, write: WriteIndex, other: WriteIndex) -> Truth {
        self.causality.sees(self.id(write), self.id(other))
    }
}

pub struct Fields<'a> {
    record: &'a Record<'a>,
    causality: &'a Causality<'a>,
    id: &'a RowId,
    /// For a winner and a loser of a register, a call that showed the one beating the other.
    /// Timestamps are hidden, but whichever order they give must hold in every read.
    wins: HashMap<(WriteId, WriteId), usize>,
}

impl<'a> Fields<'a> {
    pub fn new(record: &'a Record<'a>, causality: &'a Causality<'a>, id: &'a RowId) -> Self {
        Self { record, causality, id, wins: HashMap::new() }
    }

    /// Judges every field that the row has, or that a counting write touched.
    pub fn judge(
        &mut self,
        call: usize,
        row: Option<&Row>,
        effects: &[(&Effect, Truth)],
    ) -> Result<(), Violation> {
        let counting = &Counting { causality: self.causality, effects };
        let (mut registers, mut counters) = (BTreeSet::new(), BTreeSet::new());
        let mut members = BTreeSet::new();
        if let Some(row) = row {
            registers.extend(row.registers.keys().map(String::as_str));
            counters.extend(row.counters.keys().map(String::as_str));
            for (field, set) in &row.sets {
                members.extend(set.iter().map(|member| (field.as_str(), member.as_str())));
            }
        }
        let shown_members = members.clone();
        for (effect, _) in effects {
            registers.extend(effect.registers.keys());
            counters.extend(effect.counters.keys());
            members.extend(effect.members.keys());
        }

        for field in registers {
            self.register(call, field, row.and_then(|row| row.registers.get(field)), counting)?;
        }
        for field in counters {
            let shown = row.and_then(|row| row.counters.get(field)).copied();
            self.counter(call, field, shown, counting)?;
        }
        for member in members {
            self.member(call, member, shown_members.contains(&member), counting)?;
        }
        Ok(())
    }

    /// Judges a register's value, and records the winner if only one write can have won.
    fn register(
        &mut self,
        call: usize,
        field: &str,
        shown: Option<&Value>,
        counting: &Counting,
    ) -> Result<(), Violation> {
        let entries = counting.entries(|effect| effect.registers.get(field).copied());
        let writes = entries.iter().map(|&(write, _)| write);
        let certain = writes.filter(|&write| counting.counts(write) == Truth::Yes);
        let certain = certain.map(|write| counting.id(write));
        if !rules::allows_register(counting, &entries, shown) {
            let shown = shown.map_or("unset".to_owned(), Value::to_string);
            let detail = format!("register {field} is {shown}, which no latest write made it");
            return Err(self.broken(detail, call, certain.rev()));
        }

        let winners: Vec<_> = rules::possible_winners(counting, &entries, shown).collect();
        let [winner] = winners[..] else { return Ok(()) };
        let winner = counting.id(winner);
        let mut losers = certain.filter(|&loser| loser != winner);
        losers.try_for_each(|loser| self.record_win(call, winner, loser))
    }

    fn record_win(
        &mut self,
        call: usize,
        winner: WriteId,
        loser: WriteId,
    ) -> Result<(), Violation> {
        self.wins.entry((winner, loser)).or_insert(call);
        let Some(&other_call) = self.wins.get(&(loser, winner)) else { return Ok(()) };
        let detail = "each of two writes has beaten the other in a register".to_owned();
        let mut violation = self.broken(detail, call, [winner, loser]);
        violation.calls.push(other_call);
        Err(violation)
    }

    fn counter(
        &self,
        call: usize,
        field: &str,
        shown: Option<i128>,
        counting: &Counting,
    ) -> Result<(), Violation> {
        let entries = counting.entries(|effect| effect.counters.get(field).copied());
        rules::check_counter(counting, &entries, shown)
            .map_err(|error| self.broken(format!("counter {field} {error}"), call, []))
    }

    fn member(
        &self,
        call: usize,
        (field, member): (&str, &str),
        shown: bool,
        counting: &Counting,
    ) -> Result<(), Violation> {
        let entries = counting.entries(|effect| effect.members.get(&(field, member)).copied());
        if rules::allows_member(counting, &entries, shown) {
            return Ok(());
        }
        let detail =
            format!("set {field} wrongly {} {member}", if shown { "has" } else { "lacks" });
        Err(self.broken(detail, call, entries.iter().rev().map(|&(write, _)| counting.id(write))))
    }

    fn broken(
        &self,
        detail: String,
        call: usize,
        writes: impl IntoIterator<Item = WriteId>,
    ) -> Violation {
        let writes = writes.into_iter().map(|write| self.record.writes[write].number);
        let calls = [call].into_iter().chain(writes);
        Promise::Conflicts.broken(format!("in {}, {detail}", self.id), calls)
    }
}
