//! The two stories that say most about a store. Each takes a running cluster with an empty
//! database and uses no injected bucket faults, so it can be played on any store.

mod end_to_end;
mod paused_replica;

pub use end_to_end::end_to_end;
pub use paused_replica::paused_replica;
