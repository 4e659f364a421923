//! The checker: is each answer one that its version vector allows?
//!
//! What a read returns is a function of the version it reports. A client cannot always compute that
//! function, because it does not learn a write's timestamp or exactly what the write had seen. It
//! does learn bounds. So the checker reasons with yes, no and maybe: where nothing was concurrent
//! it demands the one right answer, and elsewhere it accepts what the rules of conflict allow, as
//! long as equal versions give equal answers.
//!
//! During the run, the load only appends to a [`journal`]. Judging comes afterwards, when every
//! write's outcome is known and the processor is free:
//!
//! - [`tides`] works out in which tide each saved segment was gathered;
//! - [`history`] turns that into "is this write included?" and "had it seen that one?";
//! - [`ledger`] applies the rules for registers, counters, sets and deletes to one row;
//! - [`scans`] turns the rows that a scan passed over into answers of "no such row";
//! - [`audit`] reads every written row once more, and runs all of that;
//! - [`digests`] compares whole replicas.

pub mod audit;
pub mod digests;
pub mod history;
pub mod journal;
pub mod ledger;
pub mod row;
pub mod scans;
pub mod tides;

#[cfg(test)]
mod tests;

use serde::Serialize;

const EXAMPLES_KEPT: usize = 20;

/// How many things of one kind went wrong, with the first few described.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Findings {
    pub fn add(&mut self, description: String) {
        self.merge(Findings { count: 1, examples: vec![description] });
    }

    pub fn merge(&mut self, other: Findings) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_KEPT);
    }
}
