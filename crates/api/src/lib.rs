//! The wire types of the HTTP API that the server and the Rust client share. No I/O.
//!
//! - [`JsonOp`] is one operation of a write, and [`Pull`] the consistency level of a request.
//! - [`JsonCondition`] and [`IfExists`] say what a write requires.
//! - [`Query`] asks a secondary index for rows, for their [`Totals`] or for [`Groups`] of them.
//! - [`Code`] says why a request failed, and [`Outcome`] whether a failed write may still appear.
//! - [`connection_id`] tells a client whether a refusal has come through a proxy.
//!
//! The test harnesses define these types again, so that they notice a change to the JSON.

mod condition;
mod connection;
mod error;
mod list;
mod op;
mod pull;
mod query;
mod since;
mod totals;
mod value;

pub use condition::{IfExists, JsonCondition, JsonRow, parse_conditions};
pub use connection::{CONNECTION_HEADER, connection_id};
pub use error::{ApiError, Code, FalseCondition, Outcome, how_to_read_large_row};
pub use list::list_of_up_to;
pub use op::{JsonOp, OpKind, parse_batch, present};
pub use pull::Pull;
pub use query::Query;
pub use since::Since;
pub use totals::{Group, Groups, Totals};
pub use value::to_json;
