//! The benchmark's history checker: is each answer one that its version vector allows?
//!
//! What a read returns is a function of the version that it reports. The conflict rules in
//! `crate::check` compute that function from bounds on what each write had seen. The benchmark has
//! millions of writes and uses short vectors, so it keeps those bounds as tide numbers. Answers at
//! equal versions must also be equal.
//!
//! During the run, the load only appends to a [`journal`]. Judging comes afterwards, when every
//! write's outcome is known and the processor is free:
//!
//! - [`tides`] works out in which tide each saved segment was gathered;
//! - [`history`] turns that into "is this write included?" and "had it seen that one?";
//! - [`scans`] turns the rows that a scan skipped into answers of "no such row";
//! - [`conflicts`] applies the conflict rules to all answers about one row.
//!
//! Nothing here does I/O. `bench::verify` reads the rows back, and takes these steps in order.

pub mod conflicts;
pub mod history;
pub mod journal;
pub mod row;
pub mod scans;
pub mod tides;

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

const MAX_EXAMPLES: usize = 20;

/// How many things of one kind went wrong, with the first few described.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
        self.examples.truncate(MAX_EXAMPLES);
    }
}
