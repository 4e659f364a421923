//! Bounds on causality. This is what the history proves about two hidden relations: which versions
//! include a write, and which writes had seen it.

use std::collections::{BTreeMap, HashMap};

use super::effect::WriteId;
use super::record::{ReadCall, Record};
use super::vector::Vector;
use crate::check::Truth;
use crate::torture::api::{Outcome, Slot};
use crate::torture::history::Micros;

/// Where the marks of a write of unknown outcome were and were not found. Inclusion is monotonic,
/// so only the lowest versions with it and the highest without it are kept.
#[derive(Default)]
struct Bounds<'a> {
    with: Vec<&'a ReadCall<'a>>,
    without: Vec<&'a Vector>,
}

impl<'a> Bounds<'a> {
    fn found_by(&mut self, read: &'a ReadCall<'a>) {
        if !self.with.iter().any(|low| read.vector.covers(&low.vector)) {
            self.with.retain(|higher| !higher.vector.covers(&read.vector));
            self.with.push(read);
        }
    }

    fn missing_at(&mut self, vector: &'a Vector) {
        if !self.without.iter().any(|high| high.covers(vector)) {
            self.without.retain(|lower| !vector.covers(lower));
            self.without.push(vector);
        }
    }

    fn included_in(&self, vector: &Vector) -> Truth {
        if self.with.iter().any(|low| vector.covers(&low.vector)) {
            Truth::Yes
        } else if self.without.iter().any(|high| high.covers(vector)) {
            Truth::No
        } else {
            Truth::Maybe
        }
    }
}

pub struct Causality<'a> {
    record: &'a Record<'a>,
    unknown: HashMap<WriteId, Bounds<'a>>,
    /// By log and seq, the read of lowest tide whose version reaches that far.
    first_to_reach: HashMap<u64, BTreeMap<u64, &'a ReadCall<'a>>>,
    /// By log and seq, the time of the first answer by the log's owner that reaches that far.
    first_answers: HashMap<u64, BTreeMap<u64, Micros>>,
}

impl<'a> Causality<'a> {
    pub fn new(record: &'a Record<'a>) -> Self {
        Self {
            record,
            unknown: bound_unknown_writes(record),
            first_to_reach: first_to_reach(record),
            first_answers: first_answers(record),
        }
    }

    /// Whether `write` is part of the state that `vector` names.
    pub fn includes(&self, vector: &Vector, write: WriteId) -> Truth {
        match self.record.writes[write].outcome {
            Outcome::Saved(slot) => vector.includes(*slot).into(),
            Outcome::Refused(_) => Truth::No,
            Outcome::Unknown(_) => {
                self.unknown.get(&write).map_or(Truth::Maybe, |bounds| bounds.included_in(vector))
            }
        }
    }

    /// Whether `write` is part of what `read` answered from.
    pub fn read_includes(&self, read: &ReadCall, write: WriteId) -> Truth {
        if read.call.answered < self.record.writes[write].call.sent {
            return Truth::No;
        }
        self.includes(&read.vector, write)
    }

    /// Whether `other` is in the causal past of `write`.
    pub fn sees(&self, write: WriteId, other: WriteId) -> Truth {
        let (this, that) = (&self.record.writes[write], &self.record.writes[other]);
        if write == other {
            return Truth::No;
        }
        if self.includes(&this.token, other) == Truth::Yes {
            return Truth::Yes;
        }
        let (has_own_slot, sent) = (!this.is_saved_in_tide(), this.call.sent);
        if let (Some(this), Some(that)) = (this.slot(), that.slot())
            && this.log == that.log
            && has_own_slot
        {
            // A write has seen its log only as far as that was saved at its arrival (rule W2).
            return match that.seq < this.seq {
                true if !self.was_saved_before(that, sent) => Truth::Maybe,
                is_earlier => is_earlier.into(),
            };
        }
        if this.slot().is_some() && this.call.answered < that.call.sent {
            return Truth::No;
        }
        // A version holds the causal past of all that it holds.
        let shown_without = |read: &ReadCall| self.read_includes(read, other) == Truth::No;
        if self.earliest_reads(write).any(shown_without) { Truth::No } else { Truth::Maybe }
    }

    /// Whether the log's owner had shown, by `time`, that the log had reached `slot`. Another
    /// replica may get the segment in a tide before the owner learns that it is saved.
    fn was_saved_before(&self, slot: Slot, time: Micros) -> bool {
        let answers = self.first_answers.get(&slot.log);
        answers.and_then(|it| it.range(slot.seq..).next()).is_some_and(|(_, &at)| at <= time)
    }

    /// Reads whose versions include `write`, and little else.
    pub fn earliest_reads(&self, write: WriteId) -> impl Iterator<Item = &'a ReadCall<'a>> {
        let if_saved = self.record.writes[write].slot().and_then(|Slot { log, seq }| {
            self.first_to_reach.get(&log)?.range(seq..).next().map(|(_, read)| read)
        });
        let if_unknown = self.unknown.get(&write).into_iter().flat_map(|bounds| &bounds.with);
        if_saved.into_iter().chain(if_unknown).copied()
    }
}

fn bound_unknown_writes<'a>(record: &'a Record<'a>) -> HashMap<WriteId, Bounds<'a>> {
    let mut unknown: HashMap<WriteId, Bounds> = HashMap::new();
    for history in record.rows.values() {
        let deletes = history.effects.iter().filter(|effect| effect.deletes);
        let first_delete = deletes.map(|delete| record.writes[delete.write].call.sent).min();
        for effect in &history.effects {
            let (Some(mark), Outcome::Unknown(_)) =
                (effect.mark, record.writes[effect.write].outcome)
            else {
                continue;
            };
            let bounds = unknown.entry(effect.write).or_default();
            for observation in &history.observations {
                let read = &record.reads[observation.read];
                if mark.times_in(observation.row) > 0 {
                    bounds.found_by(read);
                } else if first_delete.is_none_or(|sent| read.call.answered < sent) {
                    // With no delete to hide it, a missing mark means a missing write.
                    bounds.missing_at(&read.vector);
                }
            }
        }
    }
    unknown
}

fn first_to_reach<'a>(record: &'a Record<'a>) -> HashMap<u64, BTreeMap<u64, &'a ReadCall<'a>>> {
    let mut reads: Vec<&ReadCall> = record.reads.iter().collect();
    reads.sort_by_key(|read| (read.answer.version.tide, read.call.answered));

    let mut first: HashMap<u64, BTreeMap<u64, &ReadCall>> = HashMap::new();
    for read in reads {
        for Slot { log, seq } in read.vector.slots() {
            let reached = first.entry(log).or_default();
            if reached.last_key_value().is_none_or(|(&furthest, _)| furthest < seq) {
                reached.insert(seq, read);
            }
        }
    }
    first
}

fn first_answers(record: &Record) -> HashMap<u64, BTreeMap<u64, Micros>> {
    let writes = || record.writes.iter().filter_map(|it| Some((it.call, it.slot()?)));
    // Any replica may have answered a keyed write.
    let plain = writes().filter(|(call, _)| !call.is_keyed);
    let owners: HashMap<_, _> = plain.map(|(call, slot)| (slot.log, call.replica)).collect();
    let reads = record.reads.iter().flat_map(|it| it.vector.slots().map(|slot| (it.call, slot)));
    let mut answers: Vec<_> = (writes().chain(reads))
        .filter(|(call, slot)| owners.get(&slot.log) == Some(&call.replica))
        .map(|(call, slot)| (call.answered, slot))
        .collect();
    answers.sort_by_key(|&(at, _)| at);

    let mut first: HashMap<u64, BTreeMap<u64, Micros>> = HashMap::new();
    for (at, Slot { log, seq }) in answers {
        let reached = first.entry(log).or_default();
        if reached.last_key_value().is_none_or(|(&furthest, _)| furthest < seq) {
            reached.insert(seq, at);
        }
    }
    first
}
