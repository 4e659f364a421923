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
//! The client takes three duties off its caller:
//!
//! - **The session.** A [`Client`] sends the token of its last answer with its next request, so it
//!   reads its own writes and never goes back in time. A session is a sequence, which is why calls
//!   take `&mut self`. A clone is a session of its own, on the same connections.
//! - **Failover.** It stays with one replica until that fails, and then tries the others in turn.
//! - **Knowing when not to retry.** A refused write will never appear, so it is sent again. One
//!   whose outcome is unknown may have been saved, and sending it again could count it twice. That
//!   choice is the caller's: see [`WriteError`].
//!
//! To do without HTTP altogether, embed `tidemark-replica` instead.

mod answer;
mod client;
mod error;
mod events;
mod fleet;
mod op;
mod options;
mod watch;

pub use tidemark_crdt::Json;

pub use self::answer::{Answer, Digest, Fields, Page, Row, Saved, Version};
pub use self::client::{Client, Pull, Scan};
pub use self::error::{Code, Error, WriteError};
pub use self::op::{Op, RowId};
pub use self::options::Options;
pub use self::watch::{Change, Event, TooLarge, Watch};
