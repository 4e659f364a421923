//! Why requests failed: the replicas' own explanations, counted.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::bench::clock::{Micros, seconds};

/// An explanation may name a row, so there is a limit. Further ones are counted by their code.
const MAX_CAUSES: usize = 200;

/// The failures with each explanation.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Causes(BTreeMap<String, Failures>);

#[derive(Debug, Serialize, Deserialize)]
struct Failures {
    count: u64,
    first: Micros,
    last: Micros,
    replicas: BTreeSet<usize>,
}

/// One line of the report. Its times count from the start of the warm-up.
#[derive(Debug, PartialEq, Serialize)]
pub struct Cause {
    why: String,
    count: u64,
    replicas: usize,
    first_s: f64,
    last_s: f64,
}

impl Causes {
    /// Counts a failure of some `kind`. Details that differ only in numbers count as one.
    pub fn record(&mut self, kind: &str, detail: &str, replica: usize, at: Micros) {
        let words = detail.split(|it: char| it.is_ascii_digit()).filter(|it| !it.is_empty());
        let why = format!("{kind}: {}", Vec::from_iter(words).join("N"));
        let has_room = self.0.len() < MAX_CAUSES || self.0.contains_key(&why);
        let failure = Failures { count: 1, first: at, last: at, replicas: [replica].into() };
        self.add(if has_room { why } else { kind.into() }, failure);
    }

    pub fn merge(&mut self, other: Causes) {
        other.0.into_iter().for_each(|(why, failures)| self.add(why, failures));
    }

    fn add(&mut self, why: String, more: Failures) {
        let none = Failures { count: 0, replicas: BTreeSet::new(), ..more };
        let known = self.0.entry(why).or_insert(none);
        known.count += more.count;
        (known.first, known.last) = (known.first.min(more.first), known.last.max(more.last));
        known.replicas.extend(more.replicas);
    }

    pub fn most_frequent_first(&self) -> Vec<Cause> {
        let mut causes = Vec::from_iter(self.0.iter().map(|(why, it)| Cause {
            why: why.clone(),
            count: it.count,
            replicas: it.replicas.len(),
            first_s: seconds(it.first),
            last_s: seconds(it.last),
        }));
        causes.sort_by_key(|cause| std::cmp::Reverse(cause.count));
        causes
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { why, count, replicas, first_s, last_s } = self;
        write!(out, "{count} on {replicas} replicas, {first_s:.0} to {last_s:.0} s: {why:.160}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::clock::SECOND;

    #[test]
    fn details_that_differ_in_numbers_are_one_cause() {
        let (mut causes, mut other) = (Causes::default(), Causes::default());
        causes.record("read, timeout", "no tide", 1, SECOND);
        causes.record("read, overloaded", "waited 250 ms", 1, 7 * SECOND);
        other.record("read, overloaded", "waited 9 ms", 2, 3 * SECOND);
        causes.merge(other);
        let first = &causes.most_frequent_first()[0];
        assert_eq!(first.to_string(), "2 on 2 replicas, 3 to 7 s: read, overloaded: waited N ms");
    }
}
