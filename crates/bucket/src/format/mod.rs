//! The stored objects.
//!
//! Stored bytes are a contract with every later version, and they are hostile: a decoder returns
//! [`Error::Corrupt`](crate::Error::Corrupt) for anything it cannot vouch for, and never panics.
//! `tests/fixtures` holds one of each object, so a change to a format fails a test.

pub(crate) mod column;
mod features;
pub(crate) mod frame;
mod header;
mod live_logs;
mod manifest;
mod report;
mod retention;
mod segment;
mod signal;
mod slot;
mod tide;

pub use features::Features;
pub use header::{Gatherer, Header, Owner, Role, TideId};
pub use manifest::{File, Manifest, Run, Settings};
pub use report::{RequestCount, RequestCounts, StoreReport};
pub use retention::{Retained, Retention};
pub use segment::{Join, Segment};
pub use signal::Signal;
pub use slot::{Entry, Pulse, Seal, Slot};
pub use tide::{Tide, Timing};
