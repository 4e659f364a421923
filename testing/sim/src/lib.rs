//! Deterministic simulation testing, in the style of FoundationDB and TigerBeetle.
//!
//! The real replica, gatherer, compactor and sweeper run on one thread and on virtual time. They
//! get their clock, random numbers, tasks and object store from outside, and here all four are
//! simulated. One seed picks the settings, the workload, the faults and the order of every step, so
//! running a seed again replays its failure.
//!
//! # How the parts fit
//!
//! [`simulate`] builds a [`World`] from a [`Plan`] and runs a *scenario* in it: an async function
//! that sends calls and injects faults. The scenarios in `tests/scenarios` are written by hand. A
//! *random run* draws its plan and scenario from the seed. The first [`Violation`] of a
//! [`Promise`] ends the run.
//!
//! - `machine` schedules the tasks. It can pause or kill a process between any two steps.
//! - `store` is each `region`'s bucket, the network, and each node's disk, with their faults.
//! - `oracle` is the reference model. It sees every change to the bucket and every answer to a
//!   client, and checks safety at each.
//! - `world` is the cluster made of those parts, with its clients. It also has the *liveness
//!   phase* that ends a run: all faults stop, and the replicas must converge within a deadline.
//! - `random_run` has the random workloads and faults. Each [`Kind`] adds faults of its own.
//! - `rng` is the source of every choice, and `trace` records what happened.
//!
//! Tasks switch only where they await, so races between threads are left to `testing/races`. The
//! bugs in `planted/` show that the checks can fail.

mod machine;
mod oracle;
mod plan;
mod random_run;
mod region;
mod rng;
mod run;
mod store;
mod trace;
mod world;

pub use machine::CpuCost;
pub use oracle::{Promise, Tally, Violation};
pub use plan::{Plan, ReplicaPlan};
pub use random_run::{Kind, Workload, large_write, lose_scattered_objects, random_run};
pub use region::Region;
pub use rng::SimRng;
pub use run::{Report, for_each_in_parallel, simulate};
pub use store::{
    Cut, Damage, Effect, Failure, FaultRates, Latency, Link, PartialFault, Partition, Request,
    RequestKind, Traffic,
};
pub use tracing::Level;
pub use world::{
    Backup, BucketBackup, Canary, Client, GroupPage, KeyedWrite, LiveQuery, Node, QueryPage,
    SimBucket, Watcher, World,
};
