//! What the processes run on.
//!
//! Tokio supplies the clock, which is paused and leaps to the next timer whenever nothing can run.
//! It does not choose who runs: the [`Scheduler`] does, by the dice. Every task belongs to a
//! [`Process`] or to the simulator, so freezing a process stops its background work and the calls
//! that it is serving at whichever `await` each has reached, as `SIGSTOP` would.
//!
//! Computation takes no time, unless a machine is given a [`CpuCost`].

mod cpu;
mod process;
mod scheduler;

pub use cpu::CpuCost;
pub(crate) use process::{Process, WallClock};
pub(crate) use scheduler::Scheduler;
