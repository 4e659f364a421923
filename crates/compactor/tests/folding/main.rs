//! Folding, merging and sweeping, on a store in memory and a paused clock.

mod exactly_once;
mod history;
mod oracle;
mod process;
mod rig;
mod scribe;
mod tree;
