//! The history, sorted for judging: its writes, its successful reads, and the history of each row.

use std::collections::{BTreeMap, HashMap};

use super::effect::{Effect, WriteId};
use super::vector::Vector;
use crate::torture::api::{Answer, Outcome, Pull, Query, Row, RowId, Scan, Slot, Write};
use crate::torture::history::{Call, Exchange, History};

pub struct Record<'a> {
    pub writes: Vec<WriteCall<'a>>,
    pub reads: Vec<ReadCall<'a>>,
    pub rows: BTreeMap<RowId, RowHistory<'a>>,
}

pub struct WriteCall<'a> {
    /// The call's place in the history.
    pub number: usize,
    pub call: &'a Call,
    pub write: &'a Write,
    pub outcome: &'a Outcome,
    /// All that the session had read or saved before, which its token therefore covered.
    pub token: Vector,
}

impl WriteCall<'_> {
    /// Whether this is a keyed write in log 0, whose slots are tides and hold any replica's writes.
    pub fn is_saved_in_tide(&self) -> bool {
        self.call.is_keyed && self.slot().is_some_and(|slot| slot.log == 0)
    }

    pub fn slot(&self) -> Option<Slot> {
        match self.outcome {
            Outcome::Saved(slot) => Some(*slot),
            _ => None,
        }
    }
}

pub struct ReadCall<'a> {
    /// The call's place in the history.
    pub number: usize,
    pub call: &'a Call,
    pub query: &'a Query,
    pub pull: Pull,
    pub answer: &'a Answer,
    pub vector: Vector,
    /// All that the session had read or saved before.
    pub token: Vector,
}

/// All that was written to one row, and all that was read from it.
#[derive(Default)]
pub struct RowHistory<'a> {
    pub effects: Vec<Effect<'a>>,
    pub observations: Vec<Observation<'a>>,
}

/// What one read said of one row. A scan observes every row in its range, also those that it leaves
/// out.
#[derive(Clone, Copy)]
pub struct Observation<'a> {
    /// A place in [`Record::reads`].
    pub read: usize,
    pub row: Option<&'a Row>,
}

impl<'a> Record<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut record = Self { writes: Vec::new(), reads: Vec::new(), rows: BTreeMap::new() };
        record.follow_sessions(history);
        (0..record.writes.len()).for_each(|write| record.add_effects(write));
        (0..record.reads.len()).for_each(|read| record.add_observations(read));
        record
    }

    fn follow_sessions(&mut self, history: &'a History) {
        let mut tokens: HashMap<u64, Vector> = HashMap::new();
        for (number, call) in history.calls.iter().enumerate() {
            let latest = tokens.entry(call.session).or_default();
            let token = latest.clone();
            match &call.exchange {
                Exchange::Write(write, outcome) => {
                    if let Outcome::Saved(slot) = outcome {
                        latest.raise(*slot);
                    }
                    self.writes.push(WriteCall { number, call, write, outcome, token });
                }
                Exchange::Read(query, pull, Ok(answer)) => {
                    let (vector, pull) = (Vector::of(&answer.version), *pull);
                    latest.join(&vector);
                    self.reads.push(ReadCall { number, call, query, pull, answer, vector, token });
                }
                Exchange::Read(..) | Exchange::Ready(_) => {}
            }
        }
    }

    fn add_effects(&mut self, write: WriteId) {
        let mut effects: BTreeMap<&RowId, Effect<'a>> = BTreeMap::new();
        for op in &self.writes[write].write.ops {
            let effect = effects.entry(&op.row).or_insert(Effect { write, ..Effect::default() });
            effect.apply(&op.change);
        }
        for (row, effect) in effects {
            self.rows.entry(row.clone()).or_default().effects.push(effect);
        }
    }

    fn add_observations(&mut self, read: usize) {
        let ReadCall { query, answer, .. } = self.reads[read];
        let asked = match query {
            Query::Get(id) => std::slice::from_ref(id),
            Query::Batch(ids) => ids,
            Query::Scan(scan) => return self.add_page(read, scan, answer),
            Query::Digest => return,
        };
        for (id, row) in asked.iter().zip(&answer.rows) {
            let observation = Observation { read, row: row.as_ref() };
            self.rows.entry(id.clone()).or_default().observations.push(observation);
        }
    }

    fn add_page(&mut self, read: usize, scan: &Scan, answer: &'a Answer) {
        let shown: BTreeMap<RowId, &Row> =
            answer.rows.iter().flatten().map(|row| (row.id(), row)).collect();
        for (id, &row) in &shown {
            let observation = Observation { read, row: Some(row) };
            self.rows.entry(id.clone()).or_default().observations.push(observation);
        }

        let range = self
            .rows
            .range_mut(RowId::new(&scan.table, &scan.prefix)..)
            .take_while(|(id, _)| id.table == scan.table && id.key.starts_with(&scan.prefix))
            .skip_while(|(id, _)| scan.after.as_ref().is_some_and(|after| id.key <= *after))
            .take_while(|(id, _)| answer.next.as_ref().is_none_or(|next| id.key <= *next));
        for (_, history) in range.filter(|(id, _)| !shown.contains_key(id)) {
            history.observations.push(Observation { read, row: None });
        }
    }
}
