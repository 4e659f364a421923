//! Tidemark from a Rust program, over HTTP.
//!
//! ```no_run
//! use tidemark_client::{Client, Pull, RowId};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let mut db = Client::new(["http://127.0.0.1:7400", "http://127.0.0.1:7401"])?;
//! let shipment = RowId::new("shipments", "S1");
//! db.write([shipment.set("status", "booked"), shipment.incr("scans", 1)]).await?;
//!
//! let row = db.get(&shipment, Pull::Recent).await?.value.expect("a session reads its writes");
//! assert_eq!(row.counters["scans"], 1);
//! # Ok(()) }
//! ```
//!
//! The client does three things for its caller:
//!
//! - **The session.** A [`Client`] sends the token of its last answer with its next request, so it
//!   reads its own writes and never goes back in time. Its watches move that token too. A session
//!   is a sequence, which is why calls take `&mut self`. A clone is a session of its own, on the
//!   same connections. These are the session guarantees (rule R4 in `docs/protocol.md`).
//! - **Failover.** It uses the nearest replica that works. It leaves one that is unresponsive or
//!   stale after a second or two, and returns when that is ready again.
//! - **Exactly once.** Every write has an idempotency key, and is sent again until it has an
//!   answer. If none comes, [`WriteError::Unknown`] has the key, with which it is safe to go on
//!   trying.
//!
//! To do without HTTP altogether, embed `tidemark-replica` instead.

mod answer;
mod batches;
mod client;
mod condition;
mod envelope;
mod error;
mod events;
mod fleet;
mod index_hosts;
mod keys;
mod live_query;
mod op;
mod options;
mod outdated;
mod queries;
mod rows;
mod session;
mod vectors;
mod watch;
mod write;
mod writers;

pub use tidemark_api::{Code, Group, Groups, Pull, Query, Since, Totals};
pub use tidemark_crdt::Json;

pub use self::answer::{Answer, Digest, Fields, Page, Row, Saved, Version};
pub use self::client::{Client, Scan};
pub use self::condition::Condition;
pub use self::error::{Error, WriteError};
pub use self::live_query::LiveQuery;
pub use self::op::{Op, RowId};
pub use self::options::Options;
pub use self::rows::Rows;
pub use self::watch::{Change, Event, KeyChange, TooLarge, Watch, WatchOptions};
pub use self::write::WriteOptions;
