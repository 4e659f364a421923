//! Compaction, in its three stages: gather, fold and sweep.
//!
//! ```text
//! segments ──gather──► tides ──fold──► snapshot files, manifest ──sweep──► (nothing)
//! ```
//!
//! - [`gather`] joins every replica's new segments into one stream of tides.
//! - `fold` holds an epoch, folds the tides into a [`tree`] of files, and publishes the manifest.
//! - `sweep` deletes what a published manifest has made needless.
//!
//! A [`Compactor`] does all three, or stands by for them. Gathering and folding are taken over
//! separately, so they may end up in different processes. Replicas use two parts on their own:
//! each stands by to [`gather`], and one that holds every row keeps a [`tree`] on its disk.

mod fold;
pub mod gather;
mod process;
mod status;
mod sweep;
pub mod tree;

pub use process::{Compactor, Config};
pub use status::{Status, Swept};
pub use tree::Effort;
