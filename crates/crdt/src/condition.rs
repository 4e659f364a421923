//! What must be true for a write to be saved.

use std::collections::BTreeSet;

use crate::key::check_length;
use crate::{
    Change, ElementKey, FieldKind, Invalid, Json, Op, Past, RowKey, Tested, Text, TideNo,
    check_name, limits,
};

/// What a write requires of the database.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Precondition {
    /// Nothing.
    #[default]
    None,
    /// Every row that the write changes exists, as far as its replica knows.
    AllExist,
    /// These rows exist, as far as its replica knows.
    Exist(Vec<RowKey>),
    /// These conditions hold at the write's place in its tide. The write is *conditional*.
    Conditions(Vec<Condition>),
}

/// A test of one row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Condition {
    /// The row to test.
    pub row: RowKey,
    /// What must be true of it.
    pub test: Test,
}

/// What a [`Condition`] requires of its row. Receipts hold a hash of it, so new variants go last.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[allow(missing_docs, reason = "the fields are named in each variant's description")]
pub enum Test {
    /// Whether the row `exists`.
    Row { exists: bool },
    /// Whether the register `field` `exists`.
    Register { field: Text, exists: bool },
    /// The register `field` exists, and has this `value`.
    Equals { field: Text, value: Json },
    /// The counter `field` is `bound` or more. An absent counter is 0, but the test is false if the
    /// row has a register of that name instead.
    AtLeast { field: Text, bound: i128 },
    /// The counter `field` is `bound` or less. An absent counter is treated as above.
    AtMost { field: Text, bound: i128 },
    /// Whether `member` `exists` in the set `field`.
    Member { field: Text, member: Text, exists: bool },
    /// No tide after `since` has a write to the row. False if those tides are no longer kept.
    Unchanged { since: TideNo },
    /// No tide after `since` deletes the row.
    NotDeleted { since: TideNo },
    /// The register `field` is a number, and is `bound` or more.
    RegisterAtLeast { field: Text, bound: Json },
    /// The register `field` is a number, and is `bound` or less.
    RegisterAtMost { field: Text, bound: Json },
    /// As [`Self::Unchanged`], without the writes that a read showed before a tide had them.
    UnchangedSinceVersion(Past),
    /// The same for [`Self::NotDeleted`].
    NotDeletedSinceVersion(Past),
}

/// The first condition of a write that is false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FailedCondition {
    /// Its place in the write's list.
    pub index: usize,
    /// Whether it tests a counter, and the row has only a register of that name.
    pub found_register: bool,
}

impl FailedCondition {
    /// The form that a receipt stores.
    pub fn to_code(self) -> u64 {
        (self.index + usize::from(self.found_register) * limits::CONDITIONS) as u64
    }

    /// The inverse of [`Self::to_code`].
    pub fn from_code(code: u64) -> Self {
        let code = code as usize;
        Self { index: code % limits::CONDITIONS, found_register: code >= limits::CONDITIONS }
    }
}

impl Test {
    /// Whether this is `unchanged_since`.
    pub fn is_of_changes(&self) -> bool {
        matches!(self, Self::Unchanged { .. } | Self::UnchangedSinceVersion(_))
    }

    /// Whether this is `not_deleted_since`.
    pub fn is_of_deletes(&self) -> bool {
        matches!(self, Self::NotDeleted { .. } | Self::NotDeletedSinceVersion(_))
    }

    /// What the earlier read has shown, for either of those tests.
    pub fn since(&self) -> Option<Past> {
        match self {
            Self::Unchanged { since } | Self::NotDeleted { since } => Some(Past::of_tides(*since)),
            Self::UnchangedSinceVersion(read) | Self::NotDeletedSinceVersion(read) => {
                Some(read.clone())
            }
            _ => None,
        }
    }

    /// The element that the test names, unless it concerns the whole row.
    pub fn element(&self) -> Option<ElementKey> {
        let (kind, field, member) = match self {
            Self::Row { .. }
            | Self::Unchanged { .. }
            | Self::NotDeleted { .. }
            | Self::UnchangedSinceVersion(_)
            | Self::NotDeletedSinceVersion(_) => return None,
            Self::Register { field, .. }
            | Self::Equals { field, .. }
            | Self::RegisterAtLeast { field, .. }
            | Self::RegisterAtMost { field, .. } => (FieldKind::Register, field, ""),
            Self::AtLeast { field, .. } | Self::AtMost { field, .. } => {
                (FieldKind::Counter, field, "")
            }
            Self::Member { field, member, .. } => (FieldKind::Set, field, member.as_str()),
        };
        Some(ElementKey { kind, field: field.clone(), member: member.into() })
    }
}

impl Condition {
    fn check(&self) -> Result<(), Invalid> {
        check_row(&self.row)?;
        if let Some(ElementKey { field, member, .. }) = self.test.element() {
            check_name("field", &field).and(check_length("member", &member))?;
        }
        match &self.test {
            Test::Equals { value, .. } => value.check(),
            Test::RegisterAtLeast { bound, .. } | Test::RegisterAtMost { bound, .. } => {
                let why = || Invalid::Malformed("the bound of a register must be a number".into());
                if bound.is_number() { bound.check() } else { Err(why()) }
            }
            _ => Ok(()),
        }
    }
}

impl Precondition {
    /// The rows in which other writes can [conflict](crate::conflicts) with a write with `ops`.
    pub fn guards<'a>(&'a self, ops: &'a [Op]) -> BTreeSet<&'a RowKey> {
        if self.conditions().is_empty() {
            return BTreeSet::new();
        }
        let rows = BTreeSet::from_iter(self.named_rows(ops));
        // A delete that such a write has not seen overrules it, so a busy row need not hold it up.
        // But nothing overrules a delete.
        let deletes = ops.iter().any(|op| op.change == Change::Delete);
        let tests_deletes = |it: &Condition| it.test.is_of_deletes();
        let needs_none = !deletes && rows.len() == 1 && self.conditions().iter().all(tests_deletes);
        if needs_none { BTreeSet::new() } else { rows }
    }

    /// What a write with `ops` has tested, as far as that matters to a checked delete.
    pub fn tested(&self, ops: &[Op]) -> Tested {
        let takes_out = |op: &Op| matches!(op.change, Change::Delete | Change::Unset { .. });
        let is_taken_out = |row| ops.iter().any(|op| takes_out(op) && &op.row == row);
        let mut unchanged = self.conditions().iter().filter(|it| it.test.is_of_changes());
        if unchanged.any(|it| is_taken_out(&it.row)) {
            Tested::Unchanged
        } else if matches!(self, Self::None) || !self.guards(ops).is_empty() {
            // The gatherer drops a write with guards if a delete comes first.
            Tested::Nothing
        } else {
            Tested::NotDeleted
        }
    }

    /// The conditions, which only a conditional write has.
    pub fn conditions(&self) -> &[Condition] {
        if let Self::Conditions(conditions) = self { conditions } else { &[] }
    }

    /// The rows that must exist for a write with `ops`. A receipt names one by its place here.
    pub fn required_rows<'a>(&'a self, ops: &'a [Op]) -> impl Iterator<Item = &'a RowKey> {
        let (ops, listed): (&[Op], &[RowKey]) = match self {
            Self::AllExist => (ops, &[]),
            Self::Exist(rows) => (&[], rows),
            Self::None | Self::Conditions(_) => (&[], &[]),
        };
        ops.iter().map(|op| &op.row).chain(listed)
    }

    /// Every row that a write with `ops` changes or tests. A row may be repeated.
    pub fn named_rows<'a>(&'a self, ops: &'a [Op]) -> impl Iterator<Item = &'a RowKey> {
        let tested = self.conditions().iter().map(|condition| &condition.row);
        ops.iter().map(|op| &op.row).chain(self.required_rows(&[])).chain(tested)
    }

    /// Checks this against every limit, for a write with `ops`.
    pub(crate) fn check(&self, ops: &[Op]) -> Result<(), Invalid> {
        match self {
            Self::None | Self::AllExist => Ok(()),
            Self::Exist(rows) => check_list("if_exists", rows, limits::OPS, check_row),
            Self::Conditions(conditions) => {
                check_list("if", conditions, limits::CONDITIONS, Condition::check)?;
                match BTreeSet::from_iter(self.named_rows(ops)).len() {
                    ..=limits::GUARDED_ROWS => Ok(()),
                    rows => Err(Invalid::Malformed(format!(
                        "a conditional write may test and change {} rows in all, and this one \
                         names {rows}",
                        limits::GUARDED_ROWS
                    ))),
                }
            }
        }
    }
}

fn check_row(row: &RowKey) -> Result<(), Invalid> {
    RowKey::new(row.table(), row.key()).map(drop)
}

/// An empty list is an error, since a program that builds one by mistake would write unchecked.
fn check_list<T>(
    name: &str,
    items: &[T],
    max: usize,
    check: impl Fn(&T) -> Result<(), Invalid>,
) -> Result<(), Invalid> {
    if !(1..=max).contains(&items.len()) {
        let why = format!("`{name}` takes 1 to {max} entries, and this one has {}", items.len());
        return Err(Invalid::Malformed(why));
    }
    items
        .iter()
        .enumerate()
        .try_for_each(|(index, item)| check(item).map_err(|it| it.at(name, index)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_takes_out_of_an_unchanged_row_is_checked() {
        let row = |key| RowKey::new("t", key).unwrap();
        let on_a = |test| Precondition::Conditions(vec![Condition { row: row("a"), test }]);
        let unchanged = || on_a(Test::Unchanged { since: 1 });
        let unset = || Change::Unset { field: "f".into() };
        for (precondition, key, change, tested) in [
            (unchanged(), "a", Change::Delete, Tested::Unchanged),
            (unchanged(), "a", unset(), Tested::Unchanged),
            (unchanged(), "b", Change::Delete, Tested::Nothing),
            (on_a(Test::Row { exists: true }), "a", Change::Delete, Tested::Nothing),
            (on_a(Test::NotDeleted { since: 1 }), "a", unset(), Tested::NotDeleted),
            (on_a(Test::NotDeleted { since: 1 }), "a", Change::Delete, Tested::Nothing),
            (Precondition::AllExist, "a", unset(), Tested::NotDeleted),
            (Precondition::None, "a", Change::Delete, Tested::Nothing),
        ] {
            assert_eq!(precondition.tested(&[Op { row: row(key), change }]), tested);
        }
    }
}
