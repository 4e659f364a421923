//! The development store: an S3 server with injected latency and faults, which stands in for a
//! distant bucket.
//!
//! Tidemark's promises depend on its bucket, so the storage is real. A write is on disk before it
//! is answered or can be read, and conditional writes are atomic. Only the network is simulated:
//! each client names its region in its access key id (`sydney.replica-7`) and gets the round trip
//! from there to the store's region, together with any faults that have been set for it. A bucket in
//! each region takes a store for each.
//!
//! A request passes through these modules in order:
//!
//! - `server` runs a few threads, and `connection` distributes the connections among them.
//! - `network` identifies the client, counts the request, and delays or loses it.
//! - `s3` implements the operations. The `s3s` crate parses and encodes the protocol.
//! - `disk` keeps the objects.
//!
//! Addressing is path-style, every bucket exists, and signatures are not checked, so the store is
//! for development and tests only. Beside S3 it serves a small control API:
//!
//! | Call | Meaning |
//! |---|---|
//! | `GET /_store/healthz` | 200 once the store serves. |
//! | `GET /_store/stats` | The [`Stats`]. |
//! | `PUT /_store/faults/{target}` | Sets the [`Faults`] of a [`Target`]. |
//! | `DELETE /_store/faults/{target}` | Clears a target's faults. |
//! | `DELETE /_store/faults` | Clears all faults. |
//! | `PUT /_store/partition` | Sets the limits of `--partition`, from a body such as `3500,5500`. |
//! | `DELETE /_store/partition` | Lifts those limits. |
//! | `DELETE /_store/objects` | Deletes every object. |
//! | `POST /_store/backup` | Remembers the objects as they are, until the store stops. |
//! | `POST /_store/rollback` | Makes the objects what they were at the last backup. |
//!
//! ```
//! use tidemark_devstore::{Config, Latency, Server};
//!
//! let data = tempfile::tempdir()?;
//! let server = Server::start(Config::on_free_port(data.path(), Latency::None))?;
//! println!("AWS_ENDPOINT_URL={}", server.endpoint());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod background;
mod config;
mod connection;
mod connection_table;
mod control;
mod disk;
mod network;
mod region;
mod s3;
mod server;

pub use config::{Config, Latency, Partition};
pub use network::faults::{Access, Cut, Faults, Target};
pub use network::folders::Gets;
pub use network::stats::{ClientStats, Requests, Stats};
pub use region::{Region, UnknownRegion};
pub use server::{Error, Server, serve};
