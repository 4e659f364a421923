//! The rules of conflict, applied to all that is known about one row.
//!
//! Answers are judged in the order of their tides. A hub row has a million writes, so the ledger
//! holds only those that can still make a difference: it takes a write in when some answer might
//! include it, and lets it go once it is beaten for good.

use std::collections::{BTreeMap, BTreeSet};

use super::history::Truth::{self, Maybe, No, Yes};
use super::history::{Answer, Version, Write};
use super::row::{Change, Row};

/// Up to this many doubtful writes are tried both ways, which shows that each one counts wholly or
/// not at all. With more, each field is judged on its own.
const MOST_GUESSES: usize = 8;

/// Judges every answer about one row. Returns the wrong ones by position, each with the reason.
pub fn judge(writes: &mut [Write], answers: &[Answer]) -> Vec<(usize, String)> {
    writes.sort_by_key(|write| write.seen.earliest);
    let mut answers: Vec<(usize, &Answer)> = answers.iter().enumerate().collect();
    answers.sort_by_key(|(_, answer)| &answer.version);

    let mut ledger = Ledger { writes, ..Ledger::default() };
    let mut wrong = Vec::new();
    for same_version in answers.chunk_by(|a, b| a.1.version == b.1.version) {
        let (position, first) = same_version[0];
        ledger.advance_to(first.version.tide);
        let verdict = ledger.check(first);
        for &(position, answer) in &same_version[1..] {
            if answer.row != first.row {
                let reason = format!("replica {} differs at the same version", first.replica);
                wrong.push((position, ledger.check(answer).err().unwrap_or(reason)));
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

#[derive(Default)]
struct Ledger<'a> {
    writes: &'a [Write],
    taken: usize,
    tide: Option<u64>,
    deletes: Entries<()>,
    registers: BTreeMap<&'a str, Entries<Option<u64>>>,
    counters: BTreeMap<&'a str, Entries<i128>>,
    members: BTreeMap<(&'a str, &'a str), Entries<bool>>,
}

/// A version, with guesses about its doubtful writes.
struct World<'a> {
    writes: &'a [Write],
    deletes: &'a [(usize, ())],
    version: &'a Version,
    replica: Option<usize>,
    guesses: Vec<(usize, bool)>,
}

impl World<'_> {
    fn guess(&self, write: usize) -> Option<Truth> {
        self.guesses.iter().find(|(index, _)| *index == write).map(|&(_, guess)| guess.into())
    }

    fn includes(&self, write: usize) -> Truth {
        self.guess(write).unwrap_or_else(|| self.writes[write].is_in(self.version, self.replica))
    }

    /// The other deletes overrule nothing, and a hot row can have thousands of them.
    fn possibly_included(&self, deletes: &[(usize, ())]) -> Entries<()> {
        deletes.iter().copied().filter(|&(delete, ())| self.includes(delete) != No).collect()
    }

    fn saw(&self, write: usize, other: usize) -> Truth {
        if write == other { No } else { self.writes[write].saw(&self.writes[other]) }
    }

    /// Delete wins: a write has to have seen every delete of its row.
    fn survives(&self, write: usize) -> Truth {
        let spares = |&(delete, ()): &_| (!self.includes(delete)).max(self.saw(write, delete));
        let unless_no = |all: Truth, one| (one != No).then_some(all.min(one));
        self.deletes.iter().rev().map(spares).try_fold(Yes, unless_no).unwrap_or(No)
    }

    fn counts(&self, write: usize) -> Truth {
        self.guess(write).unwrap_or_else(|| match self.includes(write) {
            No => No,
            included => included.min(self.survives(write)),
        })
    }

    /// Whether one of the rivals counts and has seen this write.
    fn beaten(&self, write: usize, rivals: impl Iterator<Item = usize>) -> Truth {
        rivals.map(|rival| self.saw(rival, write).min(self.counts(rival))).max().unwrap_or(No)
    }

    /// Any write that no other has seen may have the highest timestamp.
    fn allows_register(&self, entries: &[(usize, Option<u64>)], shown: Option<u64>) -> bool {
        let rivals = || entries.iter().map(|&(write, _)| write);
        let may_win = |write| self.counts(write) != No && self.beaten(write, rivals()) != Yes;
        entries.iter().any(|&(write, value)| value == shown && may_win(write))
            || (shown.is_none() && rivals().all(|write| self.counts(write) != Yes))
    }

    /// The least and greatest sum, if `shown` does not lie between them.
    fn refutes_counter(&self, entries: &[(usize, i128)], shown: Option<i128>) -> Option<[i128; 2]> {
        let (mut least, mut most, mut exists) = (0, 0, No);
        for &(write, by) in entries {
            let counts = self.counts(write);
            exists = exists.max(counts);
            match counts {
                Yes => (least, most) = (least + by, most + by),
                Maybe => (least, most) = (least + by.min(0), most + by.max(0)),
                No => {}
            }
        }
        let allowed = match shown {
            Some(sum) => exists != No && (least..=most).contains(&sum),
            None => exists != Yes,
        };
        (!allowed).then_some([least, most])
    }

    /// A member is there if some add of it counts, and no remove has seen that add.
    fn has_member(&self, entries: &[(usize, bool)]) -> Truth {
        let writes = |adds| entries.iter().filter(move |it| it.1 == adds).map(|it| it.0);
        let stands = |add| self.counts(add).min(!self.beaten(add, writes(false)));
        writes(true).map(stands).max().unwrap_or(No)
    }

    /// Drops the entries that a delete has overruled, or that a certain one of them has seen.
    fn drop_beaten<T>(&self, entries: &mut Entries<T>, is_certain: impl Fn(usize) -> bool) {
        let certain = entries.iter().map(|it| it.0).filter(|&write| is_certain(write));
        if let Some(newest) = certain.max_by_key(|&write| self.writes[write].seen.earliest) {
            let seen = self.writes[newest].seen.earliest;
            entries.retain(|&(write, _)| write == newest || self.writes[write].tide.latest > seen);
        }
        // Writes that are still to come are not compared with every delete at every tide.
        entries.retain(|&(write, _)| self.includes(write) == No || self.survives(write) != No);
    }

    /// Increments that surely count now share their fate: any further delete overrules them all.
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

impl<'a> Ledger<'a> {
    fn advance_to(&mut self, tide: u64) {
        if self.tide.replace(tide) == Some(tide) {
            return;
        }
        // A replica shows no write of its own before it shows the tides which that write has seen.
        while self.writes.get(self.taken).is_some_and(|write| write.seen.earliest <= tide) {
            self.take(self.taken);
            self.taken += 1;
        }

        // Every version still to come includes this one.
        let version = &Version { tide, plus: Vec::new() };
        let (writes, guesses) = (self.writes, Vec::new());
        let world = World { writes, deletes: &[], version, replica: None, guesses };
        world.drop_beaten(&mut self.deletes, |delete| world.includes(delete) == Yes);
        let deletes = &world.possibly_included(&self.deletes);
        let world = World { deletes, ..world };
        let is_certain = |write| world.counts(write) == Yes;
        self.registers.values_mut().for_each(|entries| world.drop_beaten(entries, is_certain));
        self.members.values_mut().for_each(|entries| world.drop_beaten(entries, is_certain));
        self.counters.values_mut().for_each(|entries| world.sum_certain(entries));
    }

    fn take(&mut self, write: usize) {
        /// Within one write, the last operation on a register or member is the one that stands.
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
                    replace(self.members.entry((field, member)).or_default(), write, *adds);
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
        let world = World {
            writes: self.writes,
            deletes: &[],
            version: &answer.version,
            replica: Some(answer.replica),
            guesses: Vec::new(),
        };
        let deletes = &world.possibly_included(&self.deletes);
        self.search(&mut World { deletes, ..world }, row)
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

    /// Looks for a way to settle the doubtful writes that explains all of the row's fields at once.
    fn search(&self, world: &mut World, row: &Row) -> Result<(), String> {
        self.check_fields(world, row)?;
        let doubts = self.doubts(world);
        let Some(&doubt) = doubts.first() else { return Ok(()) };
        if doubts.len() + world.guesses.len() > MOST_GUESSES {
            return Ok(());
        }
        let mut try_guess = |guess| {
            world.guesses.push((doubt, guess));
            let verdict = self.search(world, row);
            world.guesses.pop();
            verdict
        };
        try_guess(true).or_else(|_| try_guess(false))
    }

    /// Doubtful deletes come first, since the fate of every other write depends on them.
    fn doubts(&self, world: &World) -> BTreeSet<usize> {
        let deletes = self.deletes.iter().map(|it| it.0);
        let deletes: BTreeSet<usize> = deletes.filter(|&it| world.includes(it) == Maybe).collect();
        if !deletes.is_empty() {
            return deletes;
        }
        let registers = self.registers.values().flatten().map(|it| it.0);
        let counters = self.counters.values().flatten().map(|it| it.0);
        let members = self.members.values().flatten().map(|it| it.0);
        registers.chain(counters).chain(members).filter(|&it| world.counts(it) == Maybe).collect()
    }

    fn check_fields(&self, world: &World, row: &Row) -> Result<(), String> {
        for (&field, entries) in &self.registers {
            let shown = row.registers.get(field).copied();
            if !world.allows_register(entries, shown) {
                let fault = if shown.is_some() { "has a value that cannot win" } else { "is gone" };
                return Err(format!("register {field} {fault}"));
            }
        }
        for (&field, entries) in &self.counters {
            let shown = row.counters.get(field).copied();
            if let Some([least, most]) = world.refutes_counter(entries, shown) {
                return Err(format!("counter {field} is {shown:?}, not {least}..={most}"));
            }
        }
        for (&(field, member), entries) in &self.members {
            let members = row.sets.get(field).map_or(&[][..], Vec::as_slice);
            let shown = members.binary_search_by(|it| it.as_str().cmp(member)).is_ok();
            if world.has_member(entries) == Truth::from(!shown) {
                let fault = if shown { "should not have" } else { "lacks" };
                return Err(format!("set {field} {fault} {member:?}"));
            }
        }
        Ok(())
    }
}
