//! Judges the versions that reads reported. That the rows match them is judged elsewhere, so a
//! version that includes a write stands for a read that shows it.

use std::collections::{BTreeMap, HashMap};

use super::causality::Causality;
use super::effect::WriteId;
use super::record::{ReadCall, Record, WriteCall};
use super::vector::Vector;
use crate::check::Truth;
use crate::torture::api::{Outcome, Pull, Slot};
use crate::torture::history::{Event, History, Micros};
use crate::torture::promise::{Promise, Violation};

pub fn check(history: &History, record: &Record, causality: &Causality) -> Vec<Violation> {
    let judge = VersionJudge::new(record, causality);
    let mut found = judge.sessions();
    found.extend(judge.causal_pasts());
    found.extend(judge.strong_reads());
    found.extend(judge.slots_are_fresh());
    found.extend(judge.digests());
    found.extend(history.events.iter().filter_map(|event| match *event {
        Event::Restart { replica, at } => judge.catches_up(replica, at),
        _ => None,
    }));
    found
}

struct VersionJudge<'a> {
    record: &'a Record<'a>,
    causality: &'a Causality<'a>,
    /// By log and seq, one of the writes saved there.
    saved: BTreeMap<(u64, u64), WriteId>,
    /// The writes of unknown outcome that may have taken effect.
    unknown: Vec<WriteId>,
}

impl<'a> VersionJudge<'a> {
    fn new(record: &'a Record<'a>, causality: &'a Causality<'a>) -> Self {
        let (mut saved, mut unknown) = (BTreeMap::new(), Vec::new());
        for (id, write) in record.writes.iter().enumerate() {
            match write.outcome {
                Outcome::Saved(Slot { log, seq }) => drop(saved.insert((*log, *seq), id)),
                Outcome::Unknown(_) => unknown.push(id),
                Outcome::Refused(_) => {}
            }
        }
        Self { record, causality, saved, unknown }
    }

    /// The last saved write at or before `slot` in its log.
    fn last_saved(&self, Slot { log, seq }: Slot) -> Option<WriteId> {
        self.saved.range((log, 0)..=(log, seq)).next_back().map(|(_, &write)| write)
    }

    /// The call of a write that `required` includes and `read` does not. Vectors that differ only
    /// in empty segments name the same state, so it is writes that are compared.
    fn lacks(&self, read: &ReadCall, required: &Vector) -> Option<usize> {
        if read.vector.covers(required) {
            return None;
        }
        let saved = required.slots().filter_map(|slot| self.last_saved(slot));
        let mut writes = saved.chain(self.unknown.iter().copied());
        let lacking = writes.find(|&write| {
            self.causality.includes(required, write) == Truth::Yes
                && self.causality.includes(&read.vector, write) == Truth::No
        });
        lacking.map(|write| self.record.writes[write].number)
    }

    fn sessions(&self) -> Vec<Violation> {
        let mut found = Vec::new();
        let mut previous: HashMap<u64, &ReadCall> = HashMap::new();
        for read in &self.record.reads {
            let before = previous.insert(read.call.session, read);
            if let Some(write) = self.lacks(read, &read.token) {
                let detail = "a read lacks a write that its session had saved or read";
                found.push(Promise::Session.broken(detail, [read.number, write]));
            } else if let Some(before) = before
                && read.answer.version.tide < before.answer.version.tide
            {
                let detail = "a session was answered from an earlier tide than before";
                found.push(Promise::Session.broken(detail, [read.number, before.number]));
            }
        }
        found
    }

    /// A write has seen all that its token covers, so whatever shows it shows all that too.
    fn causal_pasts(&self) -> Vec<Violation> {
        let mut found = Vec::new();
        for (id, write) in self.record.writes.iter().enumerate() {
            for read in self.causality.earliest_reads(id) {
                if let Some(cause) = self.lacks(read, &write.token) {
                    let detail = "a read has a write, but not one that its session had seen";
                    found.push(Promise::Session.broken(detail, [read.number, write.number, cause]));
                }
            }
        }
        found
    }

    fn strong_reads(&self) -> Vec<Violation> {
        let mut reads: Vec<&ReadCall> =
            self.record.reads.iter().filter(|read| read.pull == Pull::Strong).collect();
        reads.sort_by_key(|read| read.call.sent);
        let mut writes: Vec<&WriteCall> = self.record.writes.iter().collect();
        writes.sort_by_key(|write| write.call.answered);

        let mut writes = writes.into_iter().peekable();
        let (mut saved_before, mut found) = (Vector::default(), Vec::new());
        for read in reads {
            while let Some(write) = writes.next_if(|write| write.call.answered < read.call.sent) {
                write.slot().into_iter().for_each(|slot| saved_before.raise(slot));
            }
            if let Some(write) = self.lacks(read, &saved_before) {
                let detail = "a strong read lacks a write that was saved before it began";
                found.push(Promise::Strong.broken(detail, [read.number, write]));
            }
        }
        found
    }

    /// A write that is saved into a slot which a version had already passed, such as one in a
    /// retired log, will never be gathered.
    fn slots_are_fresh(&self) -> Vec<Violation> {
        let saved = self.record.writes.iter().enumerate().filter(|(_, w)| w.slot().is_some());
        saved
            .filter_map(|(id, write)| {
                let mut reads = self.causality.earliest_reads(id);
                let read = reads.find(|read| read.call.answered < write.call.sent)?;
                let detail =
                    "a write was saved in a slot that an earlier read's version had passed";
                Some(Promise::Saved.broken(detail, [write.number, read.number]))
            })
            .collect()
    }

    /// Digests of the same writes are equal, whatever has been compacted in between.
    fn digests(&self) -> Vec<Violation> {
        let mut found = Vec::new();
        let (mut by_version, mut by_writes) = (HashMap::new(), HashMap::new());
        for read in self.record.reads.iter().filter(|read| read.answer.digest.is_some()) {
            let saved: Vec<WriteId> =
                read.vector.slots().filter_map(|slot| self.last_saved(slot)).collect();
            let unknown: Vec<Truth> =
                self.unknown.iter().map(|&id| self.causality.read_includes(read, id)).collect();

            let mut earlier = vec![*by_version.entry(&read.vector).or_insert(read)];
            if !unknown.contains(&Truth::Maybe) {
                earlier.push(*by_writes.entry((saved, unknown)).or_insert(read));
            }
            if let Some(other) =
                earlier.iter().find(|other| other.answer.digest != read.answer.digest)
            {
                let detail = "two digests of the same writes differ";
                found.push(Promise::Vector.broken(detail, [read.number, other.number]));
            }
        }
        found
    }

    /// Once restarted, a replica never answers from before a tide that a client had seen by then.
    fn catches_up(&self, replica: usize, restarted: Micros) -> Option<Violation> {
        let reads = || self.record.reads.iter();
        let tide = |read: &&ReadCall| read.answer.version.tide;
        let newest = reads().filter(|read| read.call.answered < restarted).max_by_key(tide)?;
        let behind = reads()
            .filter(|read| read.call.replica == replica && read.call.sent > restarted)
            .find(|read| tide(read) < tide(&newest))?;
        let detail = format!("replica {replica} answered from a tide older than its restart");
        Some(Promise::CatchUp.broken(detail, [behind.number, newest.number]))
    }
}
