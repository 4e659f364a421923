//! The compactor: the process that flushes tides into the LSM tree, publishes the result, and
//! collects the garbage.
//!
//! ```text
//! segments ──gather──► tides ──fold──► snapshot files, manifest ──sweep──► (nothing)
//! ```
//!
//! A [`Compactor`] runs all three stages, or stands by for them:
//!
//! - Gathering is in [`tidemark_gatherer`]. It joins all new segments into one sequence of tides.
//! - `fold` claims an epoch (a fencing token), gives the tides to a [`tidemark_lsm::Tree`], and
//!   publishes the tree's files in the manifest, by compare-and-swap.
//! - `sweep` deletes the objects that a published manifest has made obsolete.
//!
//! `process` starts these tasks, and `status` reports on them. `spare` counts the places that can be lost.
//!
//! Gathering and folding are taken over separately, so they may run in different processes. A
//! compactor has no state of its own, and may stop or pause at any moment. Section 8 of
//! `docs/protocol.md` has the rules that make this safe.

mod fold;
mod process;
mod spare;
mod status;
mod sweep;

pub use fold::StandIn;
pub use process::{Compactor, Config};
pub use spare::SparePlaces;
pub use status::{Status, Swept};
