//! The bucket and the disks.
//!
//! - `objects` is a correct store, with the conditional writes of S3.
//! - `network` stands between the processes and the bucket's objects. A request that has been sent
//!   has a life of its own there: it may land late, twice, or after its sender has died.
//! - `weather` says how often that happens, and `disk` is a node's own store, with its own faults.
//! - `adapter` makes either look like the `ObjectStore` that Tidemark's code expects.

mod adapter;
mod disk;
mod network;
mod objects;
mod weather;

pub(crate) use adapter::Adapter;
pub(crate) use disk::Disk;
pub(crate) use network::{Lag, Line, Link, Network};
pub(crate) use objects::Objects;
pub use objects::{Damage, Request};
pub use weather::{Cut, Weather};
