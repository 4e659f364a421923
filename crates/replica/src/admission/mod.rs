//! Admission control: everything that may delay a request, or reject it with 429.
//!
//! - `cpu` orders the requests that wait for the CPU, and sheds load when too many do.
//! - `memory` bounds what reads and watches hold while they are answered.
//! - `fetches` limits the GETs that reads send to the bucket.
//! - `caller` tells those two which token a read is for.
//! - `context` carries what these know of one read through the code that serves it.

pub(crate) mod caller;
pub(crate) mod context;
pub(crate) mod cpu;
pub(crate) mod fetches;
pub(crate) mod memory;
