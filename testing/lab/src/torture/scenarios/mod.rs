//! The scenarios that test an object store best. Each takes a running cluster with an empty
//! database and uses no injected bucket faults, so it can run on any store.

mod end_to_end;
mod mirrors;
mod paused_replica;

pub use end_to_end::end_to_end;
pub use mirrors::mirrors;
pub use paused_replica::paused_replica;
