//! The stored objects.
//!
//! Stored bytes are a contract with every later version, and are untrusted input: a decoder returns
//! [`Error::Corrupt`](crate::Error::Corrupt) for anything malformed, and never panics.
//! `tests/fixtures` holds one of each object, so a change to a format fails a test.

mod clocks;
pub(crate) mod column;
mod cut;
mod features;
mod fences;
mod format3;
pub(crate) mod frame;
mod header;
mod history;
pub mod invariants;
mod live_logs;
mod log_ends;
mod lost_ops;
mod manifest;
mod mark;
mod owners;
mod places;
mod program;
mod recent_deletes;
mod restore_plan;
mod retention;
mod saved_mark;
mod segment;
mod signal;
mod slot;
mod terms;
mod tide;
mod tide_encoder;
mod vote;
mod write_times;

pub use clocks::{Clocks, Reading, TimeNote};
pub use cut::{Cut, Cuts, Intake};
pub use features::Features;
pub use fences::{Fences, Writer};
pub use frame::VERSION;
pub use header::{GathererInfo, Owner, REPAIR_GATHERER, Role, TideHeader, TideId};
pub use history::{History, Pack, Pin};
pub use log_ends::{Gathered, LogEnds};
pub use lost_ops::LostOps;
pub use manifest::{Ages, File, Manifest, Run, Settings};
pub use mark::Mark;
pub use owners::Owners;
pub use places::{MirrorManifest, PlaceInfo, PlaceList};
pub use program::{Program, Version};
pub use recent_deletes::RecentDeletes;
pub use restore_plan::RestorePlan;
pub use retention::{Retained, Retention};
pub use saved_mark::SavedMark;
pub use segment::{JoinRequest, Segment};
pub use signal::Signal;
pub use slot::{Entry, Seal, SendTiming, Slot, may_be_seal};
pub use terms::{Placement, Term, Terms};
pub use tide::{Announcements, Tide};
pub use tide_encoder::TideEncoder;
pub use vote::{Ballot, Vote};
pub use write_times::WriteTimes;
