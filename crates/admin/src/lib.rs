//! The operator's commands. They work on the bucket directly, and need no process to be running.
//!
//! - [`import`] loads rows in bulk into a new database, and [`export`] writes them out again.
//!   `backup` is the file format by which an import knows that it has all of an export.
//! - [`history`] makes named snapshots, and restores or lists what the database has kept of its past.
//! - [`verify`] looks for damage, and [`repair`] lets a stalled database continue. [`stranded`]
//!   has what both do about writes that a log has ended without.
//! - [`status`] says who is doing what, [`configure`] changes a setting, and [`upgrade`] switches
//!   new format features on. [`places`] adds and removes mirrors.
//!
//! All but `import` must work while the database is busy, and a reader pins nothing: any object may
//! be swept between learning its name and asking for it. So they all follow one rule. A 404 means
//! nothing until a manifest read *after* it has said whether the object should still be there
//! (rules R2 and R7 in `docs/protocol.md`). `walk` applies that to the tides, and `files` to the
//! snapshot. A [`Store`] gives them the objects of one home, or of a quorum.

mod backup;
mod change;
pub mod configure;
mod error;
pub mod export;
mod files;
pub mod history;
pub mod import;
mod mirrors;
mod newest_tide;
pub mod places;
mod progress;
pub mod repair;
mod salvage;
mod scratch;
mod selection;
pub mod status;
mod store;
pub mod stranded;
pub mod upgrade;
pub mod user_file;
pub mod verify;
mod walk;

// An `async fn` is compiled in each program that awaits it, after all libraries. With this attribute it
// returns a boxed future, and is compiled once, here. See `journal/test-time.md`.
use async_recursion::async_recursion as boxed;
pub use error::{Error, Result};
pub use progress::Progress;
pub use salvage::LostRange;
pub use selection::Selection;
pub use store::Store;

/// Runs `work`, which blocks or computes for long, on a thread of its own.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let done = tokio::task::spawn_blocking(work).await;
    done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
