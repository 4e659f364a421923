//! Judging a conditional write's conditions on the last tide applied (rule K6 in
//! `docs/protocol.md`).
//!
//! A row that is too large to be held whole is judged without the lock, on the elements that the
//! test needs. That verdict stands if no tide has changed those meanwhile, but for increments.
//!
//! Large values that differ as text are compared without the lock too. That verdict stands while the
//! register has the same text.
//!
//! A test of the tides since an earlier read needs no row, and is left to `since`.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join_all;
use tidemark_crdt::{
    Bound, Check, Condition, ElementKey, FailedCondition, FieldKind, Json, Read, Row, RowKey, Test,
    Text, TideNo,
};
use tokio::time::{Instant, timeout_at};

use super::fetch::{Fetched, with_rows_from};
use super::{SinceTests, Verdict, read_view};
use crate::Error;
use crate::admission::cpu::Background;
use crate::cache::View;
use crate::shared::Shared;
use crate::state::State;

/// Values of up to this many bytes together are compared at once.
const MAX_QUICK_COMPARISON: usize = 1 << 10;

/// What one condition finds.
#[derive(Clone)]
struct Finding {
    holds: bool,
    read: Read,
    is_row_missing: bool,
}

impl Finding {
    /// What the condition on the row `key` finds now, if it found this at `tide` and that tells.
    fn catch_up(&self, key: &RowKey, tide: TideNo, state: &State) -> Option<Self> {
        let deltas = state.layers().deltas_after(key, tide)?;
        let read = deltas.iter().try_fold(self.read.clone(), Read::after)?;
        Some(Self { holds: read.bound().map_or(self.holds, Bound::holds), read, ..*self })
    }
}

impl<'a> Verdict<'a> {
    /// Adds the `finding` of the next condition, which tests `row`.
    fn add(&mut self, row: &'a RowKey, Finding { holds, read, is_row_missing }: Finding) {
        if !holds {
            let found_register = read.bound().is_some_and(Bound::finds_register);
            let failed = FailedCondition { index: self.checks.len(), found_register };
            self.missing = self.missing.or(is_row_missing.then_some(row));
            self.false_condition.get_or_insert(failed);
            self.firmly_false = read.bound().is_none().then_some(failed);
        }
        self.checks.push(Check { row: row.clone(), read });
    }
}

/// What must be done without the lock, before a condition can be judged.
enum Pending {
    /// Reading large rows, as of a tide.
    Read(View, TideNo),
    /// Comparing a register with a value.
    Compare(Arc<Row>),
}

/// Calls `finish` under the lock, with the verdict on `conditions` as of the last tide applied.
pub(crate) async fn check_conditions<T>(
    shared: &Shared,
    conditions: &[Condition],
    since_tests: &SinceTests,
    deadline: Instant,
    finish: impl FnOnce(&mut State, Verdict<'_>) -> T,
) -> Result<T, Error> {
    let of_values = conditions.iter().filter(|it| needs_row(&it.test));
    let keys = Vec::from_iter(BTreeSet::from_iter(of_values.map(|it| it.row.clone())));
    let (mut finish, mut rows) = (finish, vec![None; keys.len()]);
    // A condition on a large row, with what it found and the tide as of which that is.
    let mut of_large: Vec<Option<(Finding, TideNo)>> = vec![None; conditions.len()];
    // A comparison of large values, with its result and the row that it was made on.
    let mut compared: Vec<Option<(Finding, Arc<Row>)>> = vec![None; conditions.len()];
    let mut _pin = None;
    loop {
        let check = |state: &mut State, rows: Vec<Fetched>| {
            let mut verdict = Verdict::default();
            for (index, condition @ Condition { row, test }) in conditions.iter().enumerate() {
                let fetched = || &rows[keys.partition_point(|key| key < row)];
                let large = of_large[index].as_ref();
                let finding = match large.and_then(|(then, tide)| then.catch_up(row, *tide, state))
                {
                    _ if !needs_row(test) => match since_tests.judge(index, condition, state) {
                        Ok(holds) => {
                            let read = Read::of(test, &Row::default());
                            Finding { holds, read, is_row_missing: false }
                        }
                        Err(doubt) => {
                            verdict.doubt = Some(doubt);
                            break;
                        }
                    },
                    _ if fetched().is_whole() => {
                        match (slow_value(test, &fetched().row), &compared[index]) {
                            (None, _) => find(test, &fetched().row),
                            (value, Some((finding, then))) if value == slow_value(test, then) => {
                                finding.clone()
                            }
                            _ => {
                                let pending = Pending::Compare(fetched().row.clone());
                                return ControlFlow::Continue((finish, rows, index, pending));
                            }
                        }
                    }
                    Some(finding) => finding,
                    None => {
                        _pin = Some(state.pin_new_tides());
                        let pending = Pending::Read(state.layers().view(), state.header().tide);
                        return ControlFlow::Continue((finish, rows, index, pending));
                    }
                };
                verdict.add(row, finding);
                if verdict.firmly_false.is_some() {
                    break;
                }
            }
            ControlFlow::Break(finish(state, verdict))
        };
        let (held, next, pending);
        (finish, held, next, pending) =
            match with_rows_from(shared, rows, &keys, deadline, check).await? {
                ControlFlow::Break(finished) => return Ok(finished),
                ControlFlow::Continue(unfinished) => unfinished,
            };
        if Instant::now() >= deadline {
            // Only a change of its row makes a finding useless.
            let has_changed = of_large.iter().any(Option::is_some) || compared[next].is_some();
            return Err(if has_changed { Error::Contended } else { Error::Timeout });
        }
        rows = held.iter().cloned().map(Some).collect();
        let (view, tide) = match pending {
            Pending::Read(view, tide) => (view, tide),
            Pending::Compare(row) => {
                let finding =
                    timeout_at(deadline, find_in_turn(shared, &conditions[next].test, &row));
                compared[next] = Some((finding.await.map_err(|_| Error::Timeout)?, row));
                continue;
            }
        };
        let is_large = |&index: &usize| {
            let Condition { row, test } = &conditions[index];
            needs_row(test) && !held[keys.partition_point(|key| key < row)].is_whole()
        };
        let large = Vec::from_iter((next..conditions.len()).filter(is_large));
        let reads =
            Vec::from_iter(large.iter().map(|&at| find_in_large(shared, &view, &conditions[at])));
        let findings = read_view(shared, &view, deadline, try_join_all(reads)).boxed().await?;
        for (index, finding) in large.into_iter().zip(findings.unwrap_or_default()) {
            of_large[index] = Some((finding, tide));
        }
    }
}

fn needs_row(test: &Test) -> bool {
    !test.is_of_changes() && !test.is_of_deletes()
}

/// What `test` finds in the whole `row`.
fn find(test: &Test, row: &Row) -> Finding {
    let read = Read::of(test, row);
    let holds = match test {
        Test::Row { exists } => row.exists() == *exists,
        Test::Register { field, exists } => row.register(field).is_some() == *exists,
        Test::Equals { field, value } => row
            .register(field)
            .is_some_and(|found| tidemark_index::are_equal(found.as_str(), value.as_str())),
        Test::AtLeast { .. } | Test::AtMost { .. } => read.bound().is_some_and(Bound::holds),
        Test::RegisterAtLeast { field, bound } => {
            compare_number(row, field, bound).is_some_and(Ordering::is_ge)
        }
        Test::RegisterAtMost { field, bound } => {
            compare_number(row, field, bound).is_some_and(Ordering::is_le)
        }
        Test::Member { field, member, exists } => row.has_member(field, member) == *exists,
        Test::Unchanged { .. }
        | Test::NotDeleted { .. }
        | Test::UnchangedSinceVersion(_)
        | Test::NotDeletedSinceVersion(_) => unreachable!("this test needs no row"),
    };
    Finding { holds, read, is_row_missing: !row.exists() }
}

/// The name of the counter that `test` concerns, if `row` lacks it.
fn absent_counter<'a>(test: &'a Test, row: &Row) -> Option<&'a Text> {
    let (Test::AtLeast { field, .. } | Test::AtMost { field, .. }) = test else { return None };
    row.counter(field).is_none().then_some(field)
}

/// How the register `field` compares with `bound`, if it is a number.
fn compare_number(row: &Row, field: &Text, bound: &Json) -> Option<Ordering> {
    let found = row.register(field).filter(|found| found.is_number())?;
    Some(tidemark_index::compare(found.as_str(), bound.as_str()))
}

/// The value in `row` that `test` would take long to compare, if any.
fn slow_value<'a>(test: &Test, row: &'a Row) -> Option<&'a Json> {
    let (Test::Equals { field, value }
    | Test::RegisterAtLeast { field, bound: value }
    | Test::RegisterAtMost { field, bound: value }) = test
    else {
        return None;
    };
    let is_large =
        |found: &Json| found.as_str().len() + value.as_str().len() > MAX_QUICK_COMPARISON;
    row.register(field).filter(|found| is_large(found) && *found != value)
}

/// As [`find`], but a slow comparison gives way to small requests.
async fn find_in_turn(shared: &Shared, test: &Test, row: &Row) -> Finding {
    if slow_value(test, row).is_some() {
        shared.cpu.background_turn(Background::Comparison).await;
    }
    find(test, row)
}

async fn find_in_large(
    shared: &Shared,
    view: &View,
    condition: &Condition,
) -> tidemark_bucket::Result<Finding> {
    let joined = view.all_joined(&[&condition.row]).await?.remove(0);
    let first = joined.clone().first_visible().await?;
    let is_row_missing = first.is_none();
    let mut chunk = match condition.test.element().or(first) {
        Some(element) => joined.clone().read_from(element).next().await?,
        None => None,
    };
    // A bound must know of the row's last delete, even if the row has no further element.
    let empty = Row::of_tombstone(joined.tombstone());
    let mut part = chunk.map_or_else(|| empty.clone(), |chunk| chunk.row);
    if let Some(field) = absent_counter(&condition.test, &part).cloned() {
        let register = ElementKey { kind: FieldKind::Register, field, ..ElementKey::MIN };
        chunk = joined.read_from(register).next().await?;
        part = chunk.map_or(empty, |chunk| chunk.row);
    }
    Ok(Finding { is_row_missing, ..find_in_turn(shared, &condition.test, &part).await })
}
