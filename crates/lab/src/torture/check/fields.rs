//! Judges a row's registers, counters and sets, given the writes that count in it.

use std::collections::{BTreeSet, HashMap};

use serde_json::Value;

use super::causality::{Causality, Truth};
use super::effect::{Effect, Membership};
use super::record::{Record, WriteId};
use crate::torture::api::{Row, RowId};
use crate::torture::promise::{Promise, Violation};

/// The writes that count in a row, certainly or possibly.
type Counting<'a> = [(&'a Effect<'a>, Truth)];

pub struct Fields<'a> {
    record: &'a Record<'a>,
    causality: &'a Causality<'a>,
    id: &'a RowId,
    /// For a winner and a loser of a register, a call that showed the one beating the other.
    /// Timestamps are hidden, but whichever order they give must hold in every read.
    victories: HashMap<(WriteId, WriteId), usize>,
}

impl<'a> Fields<'a> {
    pub fn new(record: &'a Record<'a>, causality: &'a Causality<'a>, id: &'a RowId) -> Self {
        Self { record, causality, id, victories: HashMap::new() }
    }

    /// Judges every field that the row has, or that a counting write touched.
    pub fn judge(
        &mut self,
        call: usize,
        row: Option<&Row>,
        counting: &Counting,
    ) -> Result<(), Violation> {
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
        for (effect, _) in counting {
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

    /// The value is that of a write which no other has seen.
    fn register(
        &mut self,
        call: usize,
        field: &str,
        shown: Option<&Value>,
        counting: &Counting,
    ) -> Result<(), Violation> {
        let (mut certain, mut candidates) = (Vec::new(), Vec::new());
        for (effect, counts) in counting {
            let Some(&value) = effect.registers.get(field) else { continue };
            certain.extend((*counts == Truth::Yes).then_some(effect.write));
            candidates.extend((value == shown).then_some(effect.write));
        }
        if shown.is_none() && certain.is_empty() {
            return Ok(());
        }

        let sees = |write, other| self.causality.sees(write, other) == Truth::Yes;
        candidates.retain(|&candidate| !certain.iter().any(|&later| sees(later, candidate)));
        match candidates[..] {
            [] => {
                let shown = shown.map_or("unset".to_owned(), Value::to_string);
                let detail = format!("register {field} is {shown}, which no latest write made it");
                Err(self.broken(detail, call, certain.into_iter().rev()))
            }
            [winner] => certain
                .into_iter()
                .filter(|&loser| loser != winner)
                .try_for_each(|loser| self.note_victory(call, winner, loser)),
            _ => Ok(()),
        }
    }

    fn note_victory(
        &mut self,
        call: usize,
        winner: WriteId,
        loser: WriteId,
    ) -> Result<(), Violation> {
        self.victories.entry((winner, loser)).or_insert(call);
        let Some(&other_call) = self.victories.get(&(loser, winner)) else { return Ok(()) };
        let detail = "each of two writes has beaten the other in a register".to_owned();
        let mut violation = self.broken(detail, call, [winner, loser]);
        violation.calls.push(other_call);
        Err(violation)
    }

    /// The value is the exact sum, and exists once there is an increment.
    fn counter(
        &self,
        call: usize,
        field: &str,
        shown: Option<i128>,
        counting: &Counting,
    ) -> Result<(), Violation> {
        let (mut least, mut most, mut exists) = (0, 0, Truth::No);
        for (effect, counts) in counting {
            let Some(&by) = effect.counters.get(field) else { continue };
            exists = exists.max(*counts);
            least += if *counts == Truth::Yes { by } else { by.min(0) };
            most += if *counts == Truth::Yes { by } else { by.max(0) };
        }
        let detail = match shown {
            None if exists == Truth::Yes => format!("counter {field} is missing"),
            Some(sum) if exists == Truth::No => {
                format!("counter {field} is {sum}, though no increment counts")
            }
            Some(sum) if !(least..=most).contains(&sum) => {
                format!("counter {field} is {sum}, not within {least}..={most}")
            }
            _ => return Ok(()),
        };
        Err(self.broken(detail, call, []))
    }

    /// A member is present if it has an add that no remove has seen.
    fn member(
        &self,
        call: usize,
        (field, member): (&str, &str),
        shown: bool,
        counting: &Counting,
    ) -> Result<(), Violation> {
        let touches: Vec<(WriteId, Membership, Truth)> = counting
            .iter()
            .filter_map(|(effect, counts)| {
                Some((effect.write, *effect.members.get(&(field, member))?, *counts))
            })
            .collect();
        let removed = |add: WriteId| {
            let removes = touches.iter().filter(|(_, membership, _)| membership.removes);
            removes
                .map(|&(remove, _, counts)| counts.min(self.causality.sees(remove, add)))
                .fold(Truth::No, Truth::max)
        };
        let adds = touches.iter().filter(|(_, membership, _)| membership.adds);
        let present =
            adds.map(|&(add, _, counts)| counts.min(!removed(add))).fold(Truth::No, Truth::max);

        if present != Truth::from(!shown) {
            return Ok(());
        }
        let detail =
            format!("set {field} wrongly {} {member}", if shown { "has" } else { "lacks" });
        Err(self.broken(detail, call, touches.iter().rev().map(|&(write, ..)| write)))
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
