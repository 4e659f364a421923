//! The *places* of a database: its buckets, one in each region.
//!
//! ```text
//! home (us-east)                     mirror (london)          mirror (sydney)
//! manifest ───────── heal ─────────► manifest                 manifest
//! snapshots/… ────── heal ─────────► snapshots/…              snapshots/…
//! logs/…  tides/…  joins/…                 ▲                        ▲
//!       ▲                             cold reads               cold reads
//!  every process                      from London              from Sydney
//! ```
//!
//! This is asynchronous replication of immutable files. The *home* decides everything, and no write
//! waits for a *mirror*. A file never changes under its name and has checksums, so a mirror can be
//! late or lose it, but cannot make an answer wrong. The rules begin with M in `docs/protocol.md`.
//!
//! Each place has a [`Bucket`](tidemark_bucket::Bucket) of its own, and so its own connections,
//! hedges, congestion control and clock. From the bottom up:
//!
//! - `silence` decides when a place counts as not answering. No I/O.
//! - [`Root`] says whether a bucket is a home, a mirror or neither.
//! - [`Mirror`] is one mirror, and [`Places`] is all places, as the newest known manifest lists them.
//! - `find` finds the home from any of the places, and `lookout` a quorum that it has become.
//! - `former_home` stops the database at a home that a forced promotion has replaced.
//! - `read` reads files in the process's own region, and falls back to the other places.
//! - `restore` replaces a damaged file from another place.
//! - [`Healer`] keeps one mirror filled and swept.
//!
//! A database may have a [`Quorum`] of three equal places instead, and then has no home or mirror.

mod find;
mod former_home;
mod heal;
mod lookout;
mod mirror;
mod places;
mod quorum;
mod read;
mod restore;
mod root;
mod silence;
mod spill;
mod tide_copies;

pub use self::find::{ANSWER_TIMEOUT, Baseline, Found, MayBeSilent, Objection, Survey};
pub use self::find::{find_database, find_with_objections, wait_for_database};
pub use self::heal::{Epoch, Healer};
pub use self::mirror::Mirror;
pub use self::places::Places;
pub use self::quorum::{
    Answers, Filled, Kind, Moment, Place, Promise, Purpose, Quorum, Rest, Subset, Unfit, Upkeep,
    Verdict, Votes, majority,
};
pub use self::read::{ReadLimits, patience_for, until_late};
pub use self::root::Root;
pub use self::tide_copies::{
    FreeSlot, put_back, read_copy, read_intact, restore_slot, restore_slot_by, second_keys,
};
