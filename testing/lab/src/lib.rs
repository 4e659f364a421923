//! The lab: whole Tidemark clusters under load and faults, judged from the outside.
//!
//! Everything here treats Tidemark as a customer would. It starts real `tidemark` processes, talks
//! to them over HTTP, and shares no code with them, so a mistake in the product is not hidden by
//! the same mistake in its checker.
//!
//! [`cluster`] starts the processes and breaks them on demand.
//! [`mod@bench`] offers them load, times it, and checks the answers.
//! [`torture`] records what clients see meanwhile, and checks it against every promise.
//! `check` has the conflict rules by which those two judge a row.
//! [`traces`] writes other loads for the benchmark, modelled on real systems.

pub mod bench;
mod check;
pub mod cluster;
pub mod torture;
pub mod traces;
