//! The wire types of the HTTP API that the server and the Rust client share. No I/O.
//!
//! - [`JsonOp`] is one operation of a write, and [`Pull`] the consistency level of a request.
//! - [`Query`] asks a secondary index for rows.
//! - [`Code`] says why a request failed, and [`Outcome`] whether a failed write may still appear.
//!
//! The test harnesses define these types again, so that they notice a change to the JSON.

mod error;
mod op;
mod pull;
mod query;

pub use error::{ApiError, Code, Outcome, how_to_read_large_row};
pub use op::{JsonOp, OpKind, parse_batch};
pub use pull::Pull;
pub use query::Query;
