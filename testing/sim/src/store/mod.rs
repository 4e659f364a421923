//! The simulated object stores, network and disks, with fault injection.
//!
//! - `objects` is a correct store, with the conditional writes of S3.
//! - `network` stands between the processes and one bucket's objects. A request that has been sent
//!   is independent of its sender: it may land late, twice, or after its sender has died.
//! - `roles` says which bucket is the home.
//! - `fault_rates` says how often requests fail, and `overload` makes a bucket slow for one node.
//! - `link` has the faults of one stretch of the network, and `connection` takes a request through
//!   the links on its way. `traffic` counts what arrives.
//! - `outage` takes one kind of request out of service, and `partial_fault` does that to one
//!   node, or to one prefix.
//! - `damage` is what can go wrong with the stored objects themselves.
//! - `service`, `bandwidth` and `sockets` are the limits of a store and a link that have no fault.
//! - `disk` is a node's own store, with its own faults.
//! - `adapter` makes a link or a disk look like the `ObjectStore` that Tidemark's code expects.

mod adapter;
mod bandwidth;
mod connection;
mod damage;
mod disk;
mod fault_rates;
mod link;
mod network;
mod objects;
mod outage;
mod overload;
mod partial_fault;
mod roles;
mod service;
mod sockets;
mod traffic;

pub(crate) use adapter::Adapter;
pub(crate) use connection::{Connection, NodeLink};
pub(crate) use disk::Disk;
pub use fault_rates::{Cut, FaultRates};
pub use link::Link;
pub(crate) use network::{BucketId, Network};
pub(crate) use objects::Objects;
pub use objects::{Damage, Request};
pub use outage::{Failure, RequestKind};
pub use partial_fault::{Effect, PartialFault};
pub(crate) use roles::Roles;
pub use service::{Latency, Partition};
pub(crate) use service::{Queue, Throttle};
pub(crate) use sockets::Sockets;
pub use traffic::Traffic;
