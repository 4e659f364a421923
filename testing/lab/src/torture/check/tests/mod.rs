//! The checker must catch wrong histories, and must never reject a right one.
//!
//! `planted` has small histories written by hand, each breaking one promise. `simulated` runs the
//! real workload against a naive database, first as it should be and then with one bug at a time.

mod naive;
mod planted;
mod row_deleted;
mod script;
mod simulated;

use std::collections::BTreeSet;

use crate::torture::Promise;
use crate::torture::history::History;

fn broken_promises(history: &History) -> BTreeSet<Promise> {
    super::check(history).iter().map(|violation| violation.promise).collect()
}
