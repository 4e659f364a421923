//! Compaction, in its three stages: gather, fold and sweep.

pub mod gather;
pub mod tree;
