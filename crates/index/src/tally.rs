//! Counts and sums of entries, for one group of a selection or for all of it.
//!
//! Both are linear in the weights. So entries can be added in any order, a removed entry need not
//! meet the one that it removes, and the runs of an index need no merge.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_api::Totals;
use tidemark_crdt::{Invalid, Json, Text};

use crate::decimal::Sum;
use crate::entries::Entries;
use crate::order::Number;
use crate::selection::Selection;

/// The totals so far.
#[derive(Clone, Debug)]
pub(crate) struct Tally<'a> {
    selection: &'a Selection,
    pub count: i64,
    /// For each summed field: the sum, and how many of its values are no numbers.
    fields: Vec<(Sum, i64)>,
}

/// A tally for each group, by [`Selection::group_of`].
pub(crate) type Tallies<'a> = BTreeMap<Vec<u8>, Tally<'a>>;

impl<'a> Tally<'a> {
    pub fn new(selection: &'a Selection) -> Self {
        Self { selection, count: 0, fields: vec![Default::default(); selection.summed.len()] }
    }

    /// Adds the selected ones of the sorted `entries` at `positions`.
    pub fn add_all(&mut self, entries: &Entries, positions: Range<usize>) {
        if self.selection.needs_only_weights() {
            return self.count += entries.total_weight(positions);
        }
        // Entries with the same values are next to each other, and are added as one.
        let (mut values, mut weight) = (&[][..], 0);
        for at in positions {
            let entry = entries.entry(at);
            if values.is_empty() || !entry.starts_with(values) {
                self.add(values, weight);
                (values, weight) = (self.selection.values_of(entry), 0);
            }
            if self.selection.has_key(&entry[values.len()..]) {
                weight += i64::from(entries.weight(at));
            }
        }
        self.add(values, weight);
    }

    /// Adds an entry that begins with `values`.
    pub fn add(&mut self, values: &[u8], weight: i64) {
        if weight == 0 {
            return;
        }
        self.count += weight;
        for (&field, (sum, skipped)) in self.selection.summed.iter().zip(&mut self.fields) {
            match values.split(|&byte| byte == 0).nth(field).and_then(Number::of) {
                Some(number) => sum.add(&number, weight),
                None => *skipped += weight,
            }
        }
    }

    /// The approximate memory, in bytes.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.fields.iter().map(|(sum, _)| sum.memory()).sum::<usize>()
    }

    /// The error for a tally that has outgrown its memory.
    pub fn too_long(&self) -> Invalid {
        let sums = self.selection.summed_names().zip(&self.fields);
        let longest = sums.max_by_key(|(_, (sum, _))| sum.memory());
        too_long(longest.expect("only a sum takes memory").0)
    }

    /// False if more was removed than had been added, which only a broken index does.
    pub fn is_possible(&self) -> bool {
        self.count >= 0 && self.fields.iter().all(|(_, skipped)| (0..=self.count).contains(skipped))
    }

    /// The answer, unless a sum is too long. The tally must be [possible](Self::is_possible).
    pub fn into_totals(self) -> Result<Totals, Invalid> {
        let mut totals = Totals { count: self.count as u64, ..Totals::default() };
        for (name, (sum, skipped)) in self.selection.summed_names().zip(self.fields) {
            let text = sum.into_text().ok_or_else(|| too_long(name))?;
            let sum: Json = serde_json::from_str(&text).expect("a sum is a short number");
            totals.sums.insert(name.to_string(), sum);
            totals.skipped.insert(name.to_string(), skipped as u64);
        }
        Ok(totals)
    }
}

fn too_long(field: &Text) -> Invalid {
    Invalid::TooLarge(format!(
        "the sum of `{field}` has more than {} digits; leave out the rows with the largest or the \
         finest numbers",
        Totals::MAX_DIGITS
    ))
}
