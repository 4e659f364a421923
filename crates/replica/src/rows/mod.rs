//! Getting rows as they are now, for the read path and the write path alike.
//!
//! - `fetch` takes rows from the row cache, or fetches them and brings them up to date.
//! - `exists` checks `if_exists`, also for rows that are too large to be held whole.
//! - `conditions` judges the conditions of a conditional write.
//! - `since` judges those that test the tides since a read, and `old_tides` fetches such tides.
//! - `view` handles the failures of any read from the layers.

mod conditions;
mod exists;
mod fetch;
mod old_tides;
mod since;
mod view;

use tidemark_crdt::{Check, FailedCondition, RowKey};

pub(crate) use self::conditions::check_conditions;
pub(crate) use self::exists::check_existence;
pub(crate) use self::fetch::{Fetched, with_rows};
pub(crate) use self::old_tides::{OldTides, TideSummary, Wanted, search_old_tides};
pub(crate) use self::since::{Doubt, SinceTests};
pub(crate) use self::view::read_view;

/// Why a write's precondition does not hold. The default means that it holds.
#[derive(Default)]
pub(crate) struct Verdict<'a> {
    /// A row at fault that does not exist.
    pub missing: Option<&'a RowKey>,
    /// The first condition that is false.
    pub false_condition: Option<FailedCondition>,
    /// The same, without the bounds on counters. The gatherer may find those true.
    pub firmly_false: Option<FailedCondition>,
    /// What each condition up to that one has read.
    pub checks: Vec<Check>,
    /// If present, the verdict is incomplete, and must not be acted on.
    pub doubt: Option<Doubt>,
}
