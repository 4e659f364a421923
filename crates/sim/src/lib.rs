//! A deterministic simulator. It runs the real replica, gatherer, compactor and sweeper, on one
//! thread and on virtual time, against a bucket that does all the harm a real one is allowed to.
//!
//! One seed picks the settings, the workload, the faults and the order of every step, so a failure
//! comes back exactly when its seed is run again.
//!
//! - `machine` is what the processes run on. It can freeze or kill one between any two steps.
//! - `store` is the bucket, the network in front of it, and each node's disk.
//! - `oracle` learns the truth from the bytes that reach the bucket, and judges every answer.
//! - `world` is a cluster made of those, with clients, and the calm that ends every run.
//! - `storm` is the random story: break everything for a while, then heal it. Each [`Kind`]
//!   adds its own faults.
//!
//! [`simulate`] runs any story in a [`World`]. Those in `tests/stories` are written by hand.

mod dice;
mod machine;
mod oracle;
mod plan;
mod run;
mod store;
mod storm;
mod trace;
mod world;

pub use dice::Dice;
pub use machine::CpuCost;
pub use oracle::{Broken, Promise, Tally};
pub use plan::{Plan, Region, ReplicaPlan};
pub use run::{Report, for_each_in_parallel, simulate};
pub use store::{Cut, Damage, Failure, Latency, Partition, Request, RequestKind, Weather};
pub use storm::{Kind, Workload, large_write, storm};
pub use tracing::Level;
pub use world::{Backup, Client, KeyedWrite, Node, Probes, Watcher, World};
