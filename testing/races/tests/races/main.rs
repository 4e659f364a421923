//! Compactors and replicas, on threads that can be stopped at any lock.

mod backlog;
mod cluster;
mod compactor;
mod replica;
