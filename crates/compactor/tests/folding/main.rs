//! Folding, merging and sweeping, on a store in memory and a paused clock.

mod exactly_once;
mod histories;
mod history;
mod large_rows;
mod oracle;
mod process;
mod rig;
mod stall;
mod sweeping;
mod tree;
mod writer;
