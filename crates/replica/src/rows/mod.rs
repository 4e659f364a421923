//! Getting rows as they are now, for the read path and the write path alike.
//!
//! - `fetch` takes rows from the row cache, or fetches them and brings them up to date.
//! - `exists` checks `if_exists`, also for rows that are too large to be held whole.
//! - `view` handles the failures of any read from the layers.

mod exists;
mod fetch;
mod view;

pub(crate) use self::exists::check_existence;
pub(crate) use self::fetch::{Fetched, with_rows};
pub(crate) use self::view::read_view;
