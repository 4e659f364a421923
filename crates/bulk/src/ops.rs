//! Turning changes into writes that are within the limits. No I/O.

use tidemark_client::{Op, RowId};
use tidemark_crdt::{Change, CheckedOp, Invalid, Json, Text, limits};

/// A write's operations have at most this many bytes, which leaves room for JSON's escapes.
const MAX_WRITE_SIZE: usize = limits::WRITE / 8;
/// The bytes of an operation's JSON beside its names and values.
const OP_OVERHEAD: usize = 64;
/// About what an operation takes in a replica until a tide has it, beyond its JSON.
const OP_MEMORY: usize = 240;

/// The changes of one write.
#[derive(Clone, Default)]
pub(crate) struct Ops {
    pub rows: Vec<(RowId, Vec<Change>)>,
    count: usize,
    size: usize,
    counts: bool,
}

impl Ops {
    /// An `unset` may be the first half of lowering a rank, which must be one write.
    fn is_full_for(&self, next: &Change) -> bool {
        let last = self.rows.last().and_then(|(_, changes)| changes.last());
        match (last, next) {
            (Some(Change::Unset { .. }), Change::SetRanked { .. }) => false,
            (_, Change::Unset { .. }) if self.count + 1 >= limits::OPS => true,
            _ => self.count >= limits::OPS || self.size >= MAX_WRITE_SIZE,
        }
    }

    /// About the memory that the write takes in a replica.
    pub fn memory(&self) -> usize {
        self.size + self.count * OP_MEMORY
    }

    /// About the bytes of the write's request.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The writes that make these `changes`.
    pub fn split(row: &RowId, changes: impl Iterator<Item = Change>) -> Vec<Self> {
        let mut writes = Vec::new();
        for change in changes {
            if writes.last().is_none_or(|last: &Self| last.is_full_for(&change)) {
                writes.push(Self { rows: vec![(row.clone(), Vec::new())], ..Self::default() });
            }
            let last = writes.last_mut().expect("there is one");
            last.count += 1;
            last.counts |= addend(&change).is_some();
            last.size += OP_OVERHEAD + row.table.len() + row.key.len() + change.size();
            last.rows[0].1.push(change);
        }
        writes
    }

    pub fn ids(&self) -> Vec<RowId> {
        self.rows.iter().map(|(row, _)| row.clone()).collect()
    }

    /// Whether the write changes the value of a counter, and so must not be made twice.
    pub fn counts(&self) -> bool {
        self.counts
    }

    /// A write that counts has no more rows than a conditional one may have.
    pub fn has_room_for(&self, other: &Self) -> bool {
        let max_rows = if self.counts || other.counts { limits::GUARDED_ROWS } else { limits::OPS };
        self.rows.len() + other.rows.len() <= max_rows
            && self.count + other.count <= limits::OPS
            && self.size + other.size <= MAX_WRITE_SIZE
    }

    pub fn append(&mut self, other: Self) {
        self.rows.extend(other.rows);
        self.count += other.count;
        self.size += other.size;
        self.counts |= other.counts;
    }
}

/// The operations that make the changes to these `rows`.
pub(crate) fn encode(rows: &[(RowId, Vec<Change>)]) -> Vec<Op> {
    let op = |row: &RowId, change: &Change| match change {
        Change::Set { field, value } => row.set_json(field, value.clone()),
        Change::SetRanked { field, ranked } => {
            row.set_json(field, ranked.value.clone()).rank(ranked.rank)
        }
        Change::Unset { field } => row.unset(field),
        Change::Incr { field, by } => row.incr(field, *by),
        Change::UnsetCounter { field } => row.unset_counter(field),
        Change::Add { field, member } => row.add(field, member),
        Change::Remove { field, member } => row.remove(field, member),
        Change::Delete => row.delete(),
    };
    rows.iter().flat_map(|(row, changes)| changes.iter().map(move |it| op(row, it))).collect()
}

pub(crate) fn changes_counter(change: &Change) -> bool {
    matches!(change, Change::Incr { .. } | Change::UnsetCounter { .. })
}

/// The counter whose value `change` changes, and by how much.
pub(crate) fn addend(change: &Change) -> Option<(&str, i64)> {
    match change {
        Change::Incr { field, by } if *by != 0 => Some((field, *by)),
        _ => None,
    }
}

/// Checks `changes` by the rules of a replica.
pub(crate) fn check(
    table: &str,
    key: &str,
    mut changes: impl Iterator<Item = Change>,
) -> Result<(), Invalid> {
    changes.try_for_each(|change| CheckedOp::new(table, key, change).map(drop))
}

/// Whether `value` is a deadline that has passed at `time_ms`.
pub(crate) fn is_due(value: &Json, time_ms: u64) -> bool {
    let has_passed = |seconds: f64| seconds * 1000.0 <= time_ms as f64;
    value.is_deadline() && value.as_str().parse().is_ok_and(has_passed)
}

/// The increments that add `total` to a counter. There is at least one.
pub(crate) fn increments(field: &Text, total: i128) -> impl Iterator<Item = Change> + use<> {
    let (field, mut left) = (field.clone(), Some(total));
    std::iter::from_fn(move || {
        let by = left?.clamp(i64::MIN.into(), i64::MAX.into());
        left = left.map(|left| left - by).filter(|&left| left != 0);
        Some(Change::Incr { field: field.clone(), by: by as i64 })
    })
}
