//! The bucket: the only place where Tidemark's processes meet.
//!
//! ```text
//! manifest                    the snapshot, and the only object that ever changes
//! joins/<nonce>               a replica asking for a log
//! logs/<log>/<seq>            a replica's segments, ending in a seal
//! tides/<term>/<lane>/<n>     a gatherer's tides, ending in a seal
//! snapshots/<epoch>/…/<id>    the snapshot's sorted files
//! ```
//!
//! From the bottom up:
//!
//! - [`Env`] is the clock, the dice and the scheduler, and [`Bucket`] the one seam to the object
//!   store. Everything else gets them from outside, so a simulator can run it unchanged.
//! - [`format`] has the stored objects. Each has a magic number, a version and a checksum.
//! - [`table`] has the sorted, compressed rows inside tides and snapshot files, and merges them.
//! - [`log`] has the sealed log, which carries both segments and tides: filling its slots, and
//!   following it with probes timed to arrive just after each object does.

mod env;
mod error;
pub mod format;
mod init;
mod key;
pub mod log;
mod store;
pub mod table;

pub use env::{Env, Host, Task};
pub use error::{Error, Result};
pub use init::{InitError, init};
pub use key::{FileName, Folder, Key, Nonce};
pub use store::{Bucket, Listed, Revision, Versioned};
pub use store::{InvalidClock, check_clock, while_clock_is_valid};
