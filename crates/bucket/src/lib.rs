//! The bucket: the only place where Tidemark's processes meet.
//!
//! ```text
//! manifest                          the snapshot, and the only object that ever changes
//! joins/<db>/<nonce>                a replica asking for a log
//! logs/<db>/<log>/<seq>             a replica's segments, ending in a seal
//! tides/<db>/<shard>/<term>/<n>     a gatherer's tides, ending in a seal
//! copies/<db>/…                     second copies of the manifest and of recent tides
//! snapshots/<db>/…/<epoch>/<id>     the snapshot's sorted files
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

mod clock;
mod env;
mod error;
pub mod format;
mod init;
mod key;
mod latency;
pub mod log;
mod store;
pub mod table;

pub use clock::RunningClock;
pub use env::{Env, Host, Task};
pub use error::{Error, Result};
pub use init::{InitError, init};
pub use key::{FileName, Folder, Key, Nonce};
pub use latency::LatencyWindow;
pub use store::{Bucket, Listed, Listing, Revision, Versioned};
pub use store::{InvalidClock, StoreClock, check_clock, while_clock_is_valid};
