//! The simulated machine: virtual time, processes, and a seeded scheduler.
//!
//! Tokio supplies the clock, which is paused and jumps to the next timer whenever nothing can run.
//! Tokio does not choose which task runs: the [`Scheduler`] does, at random. Every task belongs to
//! a [`Process`] or to the simulator, so pausing a process stops its background work and the calls
//! that it is serving at whichever `await` each has reached, as `SIGSTOP` would.
//!
//! Computation takes no time, unless a machine is given a [`CpuCost`].

mod cpu;
mod process;
mod scheduler;

pub use cpu::CpuCost;
pub(crate) use process::{Process, WallClock};
pub(crate) use scheduler::Scheduler;
