//! The bucket and the disks.
//!
//! - `objects` is a correct store, with the conditional writes of S3.
//! - `network` stands between the processes and the bucket's objects. A request that has been sent
//!   has a life of its own there: it may land late, twice, or after its sender has died.
//! - `weather` says how often that happens, and `line` has the faults that strike one node alone.
//! - `outage` takes one kind of request out of service.
//! - `damage` is what can go wrong with the stored objects themselves.
//! - `service` and `bandwidth` are the limits of a store and a line that have no fault.
//! - `disk` is a node's own store, with its own faults.
//! - `adapter` makes a line or a disk look like the `ObjectStore` that Tidemark's code expects.

mod adapter;
mod bandwidth;
mod damage;
mod disk;
mod line;
mod network;
mod objects;
mod outage;
mod service;
mod weather;

pub(crate) use adapter::Adapter;
pub(crate) use disk::Disk;
pub(crate) use line::{Lag, Line, Link};
pub(crate) use network::Network;
pub(crate) use objects::Objects;
pub use objects::{Damage, Request};
pub use outage::{Failure, RequestKind};
pub(crate) use service::Throttle;
pub use service::{Latency, Partition};
pub use weather::{Cut, Weather};
