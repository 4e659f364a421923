//! What Tidemark's data means: rows, operations, version vectors and the join. No I/O.
//!
//! A replica stamps each [`Write`] with `seen`, the last tide it had applied. The write's causal
//! past is then *the tides up to `seen`, plus the ordinary writes of its own log so far*: two
//! numbers, however many replicas there are. The order of tides extends causal order, so history can
//! be cut into **layers**, each covering a [`Span`] of tides, and the state of a row is its layers
//! joined from the oldest up.
//!
//! A [`Row`] is what one layer knows about one row. Three functions do all the work:
//!
//! - [`Row::apply`] turns operations into a layer. The gatherer makes tides with it, and a replica
//!   shows its own writes with it.
//! - [`Row::join`] puts one layer on top of another. It is associative, so it does not matter who
//!   merged what, or when.
//! - [`Row::trim`] forgets what no write still to come can depend on, as told by the tidemark.
//!
//! A join costs in proportion to the upper layer, times a logarithm, however large the row beneath
//! it is. Cloning a large row is cheap, since the clones share what neither has changed.
//!
//! | | Rule |
//! |---|---|
//! | Register | The highest timestamp wins, and a write is stamped above all that it has seen. |
//! | Counter | The exact sum of increments. |
//! | Set | A remove takes out the adds it has seen, so a concurrent add wins. |
//! | Row | Delete wins: an operation counts only if it has seen every delete of its row. |

mod adds;
mod causality;
mod cells;
mod clock;
mod counter;
mod deadline;
mod element;
mod fields;
mod json;
mod key;
mod key_order;
mod op;
mod receipt;
mod register;
mod row;
mod set;
mod sorted;
mod value;
mod version;
mod write_key;

pub use causality::{Span, Tombstone};
pub use cells::{Number, visit_cells};
pub use clock::HybridClock;
pub use deadline::DEADLINE_FIELD;
pub use element::{Element, ElementKey, ElementRange, FieldKind};
pub use json::Json;
pub use key::{RowKey, Text, check_name};
pub use op::{Batch, Change, JsonOp, Op, OpKind, Write};
pub use receipt::{Admission, Decision, Dot, Receipt};
pub use row::{Row, Undecodable, gather};
pub use value::RowValue;
pub use version::{Position, VersionVector};
pub use write_key::{FAST_PATH_MS, KeyWindow, WriteKey};

/// Names one life of one replica. Never reused.
pub type LogId = u32;
/// The log in which accepted proposals are saved. Its segments are the tides.
pub const GATHERER_LOG: LogId = 0;
/// The number of a segment in its log, from 1.
pub type Seq = u64;
/// The number of a tide. Numbers run on from one gatherer to the next.
pub type TideNo = u64;
/// A hybrid logical timestamp, close to milliseconds since 1970.
pub type Timestamp = u64;

/// The sizes beyond which input is turned away.
pub mod limits {
    /// Bytes in a table or field name.
    pub const NAME: usize = 64;
    /// Bytes in a key or a set member.
    pub const KEY: usize = 1024;
    /// Characters in the name of an idempotency key.
    pub const WRITE_KEY: usize = 128;
    /// Bytes in a register value, as compact JSON.
    pub const VALUE: usize = 65_536;
    /// Operations in one write.
    pub const OPS: usize = 1000;
    /// Bytes in one write.
    pub const WRITE: usize = 4 << 20;
    /// Rows in one batch read, or in one page of a scan.
    pub const ROWS: usize = 1000;
    /// Bytes in a row that one read returns whole, as JSON. A larger row is read in pages.
    pub const ROW: usize = 64 << 20;
    /// Registers, counters and set members in one page of a row.
    pub const ELEMENTS: usize = 10_000;
    /// Bytes of rows after which a batch read, or a page, takes no further row.
    pub const ANSWER: usize = 128 << 20;
}

/// Why input was turned away. The text says what to change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// It breaks a rule.
    #[error("{0}")]
    Malformed(String),
    /// The write as a whole is too big.
    #[error("{0}")]
    TooLarge(String),
}
