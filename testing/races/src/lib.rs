//! Randomized concurrency testing: finds races between threads in the real compactor and replica.
//!
//! The simulator runs on one thread, so it switches tasks only where they await. Here every task is
//! a [Shuttle](shuttle) thread, and the scheduler can also stop it wherever it takes or releases a
//! lock, for up to a second of virtual time.
//!
//! The product has no hooks for these tests. The packages beside this file's folder, such as
//! `replica/`, compile its source a second time, with Shuttle's locks under the name `parking_lot`.
//! Only these tests use them. `tokio/` gives them task-local values and `watch` channels that work
//! under Shuttle.
//!
//! A failure prints its seed. `RACES_SEED` runs that seed alone, and `RACES_RUNS` sets the number
//! of seeds for a longer search.

mod machine;
mod scheduler;

pub use self::machine::{Machine, explore};
