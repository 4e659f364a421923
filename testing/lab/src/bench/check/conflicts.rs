//! Applies the conflict rules to all answers about one row, with a backtracking search over the
//! writes that may or may not count.
//!
//! Answers are judged in the order of their tides. A hot row has a million writes, so
//! [`LiveWrites`] holds only those that can still affect an answer. A write is added when some
//! answer might include it, and dropped once it is superseded in every later version.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{Answer, Version, Write};
use super::row::{Change, Row};
use crate::check::Truth::{self, Maybe, No, Yes};
use crate::check::rules::{self, Delete, Evidence, Membership};

/// Up to this many uncertain writes are tried both ways, which shows that each one counts wholly or
/// not at all. With more, each field is judged on its own.
const MAX_GUESSES: usize = 8;

/// Judges every answer about one row. Returns the wrong ones by position, each with the reason.
pub fn judge(writes: &mut [Write], answers: &[Answer]) -> Vec<(usize, String)> {
    writes.sort_by_key(|write| write.seen.earliest);
    let mut answers: Vec<(usize, &Answer)> = answers.iter().enumerate().collect();
    answers.sort_by_key(|(_, answer)| &answer.version);

    let mut live = LiveWrites { writes, ..LiveWrites::default() };
    let mut wrong = Vec::new();
    for same_version in answers.chunk_by(|a, b| a.1.version == b.1.version) {
        let (position, first) = same_version[0];
        live.advance_to(first.version.tide);
        let verdict = live.check(first);
        for &(position, answer) in &same_version[1..] {
            if answer.row != first.row {
                let reason = format!("replica {} differs at the same version", first.replica);
                wrong.push((position, live.check(answer).err().unwrap_or(reason)));
            } else if let Err(reason) = &verdict {
                wrong.push((position, reason.clone()));
            }
        }
        wrong.extend(verdict.err().map(|reason| (position, reason)));
    }
    wrong
}

/// What the writes say about one field: each write's index, and its value for the field.
type Entries<T> = Vec<(usize, T)>;

/// The writes that can affect an answer at `tide` or later, by field.
#[derive(Default)]
struct LiveWrites<'a> {
    writes: &'a [Write],
    /// How many of `writes` have been added.
    added: usize,
    tide: Option<u64>,
    deletes: Entries<()>,
    registers: BTreeMap<&'a str, Entries<Option<u64>>>,
    counters: BTreeMap<&'a str, Entries<i128>>,
    members: BTreeMap<(&'a str, &'a str), Entries<Membership>>,
}

/// A version, with guesses about its uncertain writes.
struct Hypothesis<'a> {
    writes: &'a [Write],
    deletes: &'a [(usize, ())],
    version: &'a Version,
    replica: Option<usize>,
    guesses: Vec<(usize, bool)>,
}

impl Evidence for Hypothesis<'_> {
    fn counts(&self, write: usize) -> Truth {
        self.guess(write).unwrap_or_else(|| self.includes(write).and(|| self.survives(write)))
    }

    fn has_seen(&self, write: usize, other: usize) -> Truth {
        if write == other { No } else { self.writes[write].saw(&self.writes[other]) }
    }
}

impl Hypothesis<'_> {
    fn guess(&self, write: usize) -> Option<Truth> {
        self.guesses.iter().find(|(index, _)| *index == write).map(|&(_, guess)| guess.into())
    }

    fn includes(&self, write: usize) -> Truth {
        self.guess(write).unwrap_or_else(|| self.writes[write].is_in(self.version, self.replica))
    }

    /// Leaves out the deletes that the version lacks. They overrule nothing, and a hot row can have
    /// thousands of them.
    fn possibly_included(&self, deletes: &[(usize, ())]) -> Entries<()> {
        deletes.iter().copied().filter(|&(delete, ())| self.includes(delete) != No).collect()
    }

    fn survives(&self, write: usize) -> Truth {
        // The newest delete is the most likely to overrule the write, which ends the search.
        rules::survives_deletes(self.deletes.iter().rev().map(|&(delete, ())| Delete {
            is_included: self.includes(delete),
            was_seen: self.has_seen(write, delete),
        }))
    }

    /// Drops the entries that a delete has overruled, or that the newest certain write has seen.
    fn drop_superseded<T>(&self, entries: &mut Entries<T>, is_certain: impl Fn(usize) -> bool) {
        let certain = entries.iter().map(|it| it.0).filter(|&write| is_certain(write));
        if let Some(newest) = certain.max_by_key(|&write| self.writes[write].seen.earliest) {
            let seen = self.writes[newest].seen.earliest;
            entries.retain(|&(write, _)| write == newest || self.writes[write].tide.latest > seen);
        }
        // Writes that are still to come are not compared with every delete at every tide.
        entries.retain(|&(write, _)| self.includes(write) == No || self.survives(write) != No);
    }

    /// Sums the increments that certainly count into one entry. A later delete overrules them all.
    fn sum_certain(&self, entries: &mut Entries<i128>) {
        let mut total: Option<(usize, i128)> = None;
        entries.retain(|&(write, by)| {
            let certain = self.counts(write) == Yes;
            if certain {
                total.get_or_insert((write, 0)).1 += by;
            }
            !certain && self.survives(write) != No
        });
        entries.extend(total);
    }
}

impl<'a> LiveWrites<'a> {
    fn advance_to(&mut self, tide: u64) {
        if self.tide.replace(tide) == Some(tide) {
            return;
        }
        // A replica shows no write of its own before it shows the tides which that write has seen.
        while self.writes.get(self.added).is_some_and(|write| write.seen.earliest <= tide) {
            self.add(self.added);
            self.added += 1;
        }

        // Every version still to come includes this one.
        let version = &Version { tide, plus: Vec::new() };
        let (writes, guesses) = (self.writes, Vec::new());
        let hypothesis = Hypothesis { writes, deletes: &[], version, replica: None, guesses };
        hypothesis.drop_superseded(&mut self.deletes, |delete| hypothesis.includes(delete) == Yes);
        let deletes = &hypothesis.possibly_included(&self.deletes);
        let hypothesis = Hypothesis { deletes, ..hypothesis };
        let is_certain = |write| hypothesis.counts(write) == Yes;
        self.registers
            .values_mut()
            .for_each(|entries| hypothesis.drop_superseded(entries, is_certain));
        self.members
            .values_mut()
            .for_each(|entries| hypothesis.drop_superseded(entries, is_certain));
        self.counters.values_mut().for_each(|entries| hypothesis.sum_certain(entries));
    }

    fn add(&mut self, write: usize) {
        /// Within one write, the last operation on a register or member is the one that takes
        /// effect.
        fn replace<T>(entries: &mut Entries<T>, write: usize, value: T) {
            entries.pop_if(|last| last.0 == write);
            entries.push((write, value));
        }
        for change in &self.writes[write].changes {
            match change {
                Change::Delete => replace(&mut self.deletes, write, ()),
                Change::Set(field, value) => {
                    replace(self.registers.entry(field).or_default(), write, *value);
                }
                Change::Member(field, member, adds) => {
                    let change = Membership { adds: *adds, removes: !adds };
                    replace(self.members.entry((field, member)).or_default(), write, change);
                }
                Change::Incr(field, by) => {
                    self.counters.entry(field).or_default().push((write, *by));
                }
            }
        }
    }

    fn check(&self, answer: &Answer) -> Result<(), String> {
        let absent = Row::default();
        if answer.row.as_ref() == Some(&absent) {
            return Err("a row with no field is shown".into());
        }
        let row = answer.row.as_ref().unwrap_or(&absent);
        self.check_shape(row)?;
        let hypothesis = Hypothesis {
            writes: self.writes,
            deletes: &[],
            version: &answer.version,
            replica: Some(answer.replica),
            guesses: Vec::new(),
        };
        let deletes = &hypothesis.possibly_included(&self.deletes);
        self.search(&mut Hypothesis { deletes, ..hypothesis }, row)
    }

    fn check_shape(&self, row: &Row) -> Result<(), String> {
        for field in row.registers.keys() {
            if !self.registers.contains_key(field.as_str()) {
                return Err(format!("register {field} was never written"));
            }
        }
        for field in row.counters.keys() {
            if !self.counters.contains_key(field.as_str()) {
                return Err(format!("counter {field} was never incremented"));
            }
        }
        for (field, members) in &row.sets {
            if members.is_empty() || !members.is_sorted_by(|a, b| a < b) {
                return Err(format!("set {field} is empty, unsorted or has a member twice"));
            }
            let is_known = |member: &str| self.members.contains_key(&(field.as_str(), member));
            if let Some(member) = members.iter().find(|member| !is_known(member)) {
                return Err(format!("{member:?} was never added to set {field}"));
            }
        }
        Ok(())
    }

    /// Looks for a way to decide the uncertain writes that explains all of the row's fields at
    /// once.
    fn search(&self, hypothesis: &mut Hypothesis, row: &Row) -> Result<(), String> {
        self.check_fields(hypothesis, row)?;
        let uncertain = self.uncertain_writes(hypothesis);
        let Some(&write) = uncertain.first() else { return Ok(()) };
        if uncertain.len() + hypothesis.guesses.len() > MAX_GUESSES {
            return Ok(());
        }
        let mut try_guess = |guess| {
            hypothesis.guesses.push((write, guess));
            let verdict = self.search(hypothesis, row);
            hypothesis.guesses.pop();
            verdict
        };
        try_guess(true).or_else(|_| try_guess(false))
    }

    /// The writes that may or may not count. Uncertain deletes come first, since it depends on them
    /// whether any other write counts.
    fn uncertain_writes(&self, hypothesis: &Hypothesis) -> BTreeSet<usize> {
        let deletes = self.deletes.iter().map(|it| it.0);
        let deletes: BTreeSet<usize> =
            deletes.filter(|&it| hypothesis.includes(it) == Maybe).collect();
        if !deletes.is_empty() {
            return deletes;
        }
        let registers = self.registers.values().flatten().map(|it| it.0);
        let counters = self.counters.values().flatten().map(|it| it.0);
        let members = self.members.values().flatten().map(|it| it.0);
        registers
            .chain(counters)
            .chain(members)
            .filter(|&it| hypothesis.counts(it) == Maybe)
            .collect()
    }

    fn check_fields(&self, hypothesis: &Hypothesis, row: &Row) -> Result<(), String> {
        for (&field, entries) in &self.registers {
            let shown = row.registers.get(field).copied();
            if !rules::allows_register(hypothesis, entries, shown) {
                let fault = if shown.is_some() { "has a value that cannot win" } else { "is gone" };
                return Err(format!("register {field} {fault}"));
            }
        }
        for (&field, entries) in &self.counters {
            let shown = row.counters.get(field).copied();
            rules::check_counter(hypothesis, entries, shown)
                .map_err(|error| format!("counter {field} {error}"))?;
        }
        for (&(field, member), entries) in &self.members {
            let members = row.sets.get(field).map_or(&[][..], Vec::as_slice);
            let shown = members.binary_search_by(|it| it.as_str().cmp(member)).is_ok();
            if !rules::allows_member(hypothesis, entries, shown) {
                let fault = if shown { "should not have" } else { "lacks" };
                return Err(format!("set {field} {fault} {member:?}"));
            }
        }
        Ok(())
    }
}
