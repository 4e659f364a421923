//! Conflict detection by field, for optimistic concurrency control (rules K6 and K11 in
//! `docs/protocol.md`).
//!
//! A conditional write's proposal has a [`Check`] for each condition, which is its read set. Its
//! operations are its write set. Both say which [`Touch`]es of other writes drop it.
//!
//! A bound on a counter does not conflict with increments. As in the escrow method, the sequencer keeps
//! track of them: the check has the value that the replica saw, and the gatherer adds the rest.

use serde::{Deserialize, Serialize};

use crate::{Change, FailedCondition, Op, Row, RowKey, Test, Text, TideNo};

/// One way in which a write changes a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Touch<'a> {
    /// Any of the others.
    Any,
    /// A delete of the row.
    Delete,
    /// A `set` or an `unset` of this register.
    Register(&'a Text),
    /// An increment of this counter.
    Incr(&'a Text),
    /// The removal of this counter.
    UnsetCounter(&'a Text),
    /// An `add` or a `remove` in this set, of this member.
    Member(&'a Text, &'a Text),
}

/// Some increments of one counter. There is at least one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(Rust, packed(8))]
pub struct Increments {
    /// Their sum, if no delete overrules any.
    pub sum: i128,
    /// Each has seen this tide.
    pub seen: TideNo,
}

impl Increments {
    /// The increments of both.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { sum: self.sum.wrapping_add(other.sum), seen: self.seen.min(other.seen) }
    }
}

/// What the verdict on one condition rests on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// The row that was tested.
    pub row: RowKey,
    /// The part of it that was read.
    pub read: Read,
}

impl Check {
    /// Its approximate memory, in bytes.
    pub fn memory(&self) -> usize {
        let member = if let Read::Member(_, member) = &self.read { member.len() } else { 0 };
        size_of::<Self>() + self.row.as_bytes().len() + member
    }
}

/// The part of a row that a condition has read. Segments store this, so new variants go last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    /// All of it.
    Row,
    /// Only its deletes.
    Deletes,
    /// This register.
    Register(Text),
    /// In this set, this member.
    Member(Text, Text),
    /// A counter, on which the gatherer has the last word.
    Counter(Bound),
}

/// A bound on a counter, with all that it takes to judge it after further increments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bound {
    /// The counter's name.
    pub field: Text,
    limit: i128,
    is_upper: bool,
    /// `None` if the counter is absent.
    value: Option<i128>,
    /// Whether the row has a register of the same name. This matters only while the counter is absent.
    has_register: bool,
    /// The tide of the row's last delete, or 0 if every write to come has seen all of them.
    deleted_in: TideNo,
}

impl Bound {
    /// Whether the counter is within the bound.
    pub fn holds(&self) -> bool {
        let value = self.value.unwrap_or(0);
        let is_within = if self.is_upper { value <= self.limit } else { value >= self.limit };
        is_within && !self.finds_register()
    }

    /// See [`FailedCondition::found_register`].
    pub fn finds_register(&self) -> bool {
        self.value.is_none() && self.has_register
    }

    /// This bound as a write's condition `index`, if it is false.
    pub fn failure(&self, index: usize) -> Option<FailedCondition> {
        (!self.holds()).then(|| FailedCondition { index, found_register: self.finds_register() })
    }

    /// The same bound after `later` increments, unless a delete may have overruled some of those.
    pub fn after(&self, later: Option<Increments>) -> Option<Self> {
        let Some(Increments { sum, seen }) = later else { return Some(self.clone()) };
        let value = Some(self.value.unwrap_or(0).wrapping_add(sum));
        (seen >= self.deleted_in).then(|| Self { value, ..self.clone() })
    }
}

impl Read {
    /// What `test` reads. For a counter, `row` must have that, the register of its name and the
    /// tombstone.
    pub fn of(test: &Test, row: &Row) -> Self {
        match test {
            Test::Row { .. } | Test::Unchanged { .. } | Test::UnchangedSinceVersion(_) => Self::Row,
            Test::NotDeleted { .. } | Test::NotDeletedSinceVersion(_) => Self::Deletes,
            Test::Register { field, .. }
            | Test::Equals { field, .. }
            | Test::RegisterAtLeast { field, .. }
            | Test::RegisterAtMost { field, .. } => Self::Register(field.clone()),
            Test::Member { field, member, .. } => Self::Member(field.clone(), member.clone()),
            Test::AtLeast { field, bound } | Test::AtMost { field, bound } => {
                Self::Counter(Bound {
                    field: field.clone(),
                    limit: *bound,
                    is_upper: matches!(test, Test::AtMost { .. }),
                    value: row.counter(field),
                    has_register: row.register(field).is_some(),
                    deleted_in: row.tombstone.as_ref().map_or(0, |it| it.tide),
                })
            }
        }
    }

    /// The bound, if a counter was read.
    pub fn bound(&self) -> Option<&Bound> {
        if let Self::Counter(bound) = self { Some(bound) } else { None }
    }

    /// What would make the verdict useless.
    fn conflicts(&self) -> impl Iterator<Item = Touch<'_>> {
        let of_fields = match self {
            Self::Row => [Some(Touch::Any), None],
            Self::Deletes => [None, None],
            Self::Register(field) => [Some(Touch::Register(field)), None],
            Self::Member(field, member) => [Some(Touch::Member(field, member)), None],
            Self::Counter(Bound { field, .. }) => {
                [Some(Touch::UnsetCounter(field)), Some(Touch::Register(field))]
            }
        };
        of_fields.into_iter().flatten().chain([Touch::Delete])
    }

    /// What would have been read after the row's next `delta`, if that follows without the row.
    pub fn after(self, delta: &Row) -> Option<Self> {
        if self.conflicts().any(|touch| delta.has(touch)) {
            return None;
        }
        let Self::Counter(bound) = self else { return Some(self) };
        let later = delta.counters.get(&bound.field).and_then(|it| it.increments());
        bound.after(later).map(Self::Counter)
    }
}

impl Change {
    /// How this changes its row.
    pub fn touch(&self) -> Touch<'_> {
        match self {
            Self::Set { field, .. } | Self::SetRanked { field, .. } | Self::Unset { field } => {
                Touch::Register(field)
            }
            Self::Incr { field, .. } => Touch::Incr(field),
            Self::UnsetCounter { field } => Touch::UnsetCounter(field),
            Self::Add { field, member } | Self::Remove { field, member } => {
                Touch::Member(field, member)
            }
            Self::Delete => Touch::Delete,
        }
    }

    /// The changes that this one replaces, and so must have seen.
    pub fn replaces(&self) -> Option<Touch<'_>> {
        match self {
            Self::Incr { .. } | Self::Add { .. } => None,
            Self::Set { .. }
            | Self::SetRanked { .. }
            | Self::Unset { .. }
            | Self::Remove { .. } => Some(self.touch()),
            Self::UnsetCounter { field } => Some(Touch::Incr(field)),
            Self::Delete => Some(Touch::Any),
        }
    }
}

/// Each touch that drops a proposal with `checks` and `ops`, with its row. Some may be repeated. Only
/// a conditional write has checks, and so any conflicts.
pub fn conflicts<'a>(
    checks: &'a [Check],
    ops: &'a [Op],
) -> impl Iterator<Item = (&'a RowKey, Touch<'a>)> {
    let of_checks =
        checks.iter().flat_map(|it| it.read.conflicts().map(move |touch| (&it.row, touch)));
    // A write to one row that tests only its deletes is otherwise unconditional.
    let tests_only_deletes = |row: &RowKey| {
        checks.iter().all(|it| it.row == *row && it.read == Read::Deletes)
            && ops.iter().all(|op| op.row == *row)
    };
    let is_unconditional = ops.first().is_some_and(|op| tests_only_deletes(&op.row));
    let of_ops = ops.iter().take_while(|_| !checks.is_empty()).flat_map(move |op| {
        let replaced = op.change.replaces().filter(|_| !is_unconditional);
        replaced.into_iter().chain([Touch::Delete]).map(move |touch| (&op.row, touch))
    });
    of_checks.chain(of_ops)
}

impl Row {
    /// Whether this delta has `touch`.
    pub fn has(&self, touch: Touch<'_>) -> bool {
        match touch {
            Touch::Any => !self.is_empty(),
            Touch::Delete => self.has_tombstone(),
            Touch::Register(field) => self.registers.get(field).is_some(),
            Touch::Incr(field) => self.counters.get(field).is_some_and(|it| it.value().is_some()),
            Touch::UnsetCounter(field) => self.counters.get(field).is_some_and(|it| it.is_unset()),
            Touch::Member(field, member) => self.sets.get(field).is_some_and(|it| it.has(member)),
        }
    }

    /// Calls `visit` with each touch of this delta but [`Touch::Any`]. That of a counter comes with its
    /// increments.
    pub fn visit_touches(&self, mut visit: impl FnMut(Touch<'_>, Option<Increments>)) {
        if self.has_tombstone() {
            visit(Touch::Delete, None);
        }
        self.registers.iter().for_each(|(field, _)| visit(Touch::Register(field), None));
        for (field, counter) in self.counters.iter() {
            if counter.is_unset() {
                visit(Touch::UnsetCounter(field), None);
            }
            if let Some(increments) = counter.increments() {
                visit(Touch::Incr(field), Some(increments));
            }
        }
        for (field, set) in self.sets.iter() {
            set.touched().for_each(|member| visit(Touch::Member(field, member), None));
        }
    }
}
