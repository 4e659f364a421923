//! The stored objects.
//!
//! Stored bytes are a contract with every later version, and they are hostile: a decoder returns
//! [`Error::Corrupt`](crate::Error::Corrupt) for anything it cannot vouch for, and never panics.
//! `tests/fixtures` holds one of each object, so a change to a format fails a test.

pub(crate) mod frame;
mod header;
mod manifest;
mod segment;
mod slot;
mod tide;

pub use header::{Gatherer, Header, Owner, Role};
pub use manifest::{File, Manifest, Run, Settings};
pub use segment::{Join, Segment};
pub use slot::{Entry, Pulse, Seal, Slot};
pub use tide::{Tide, Timing};
