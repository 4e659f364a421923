//! The local store: an S3 server that stands in for a bucket on the other side of the world.
//!
//! Tidemark's promises rest on its bucket, so this is a real one. A write is on disk before it is
//! answered or can be read, and conditional writes are atomic. What is simulated is the way there:
//! each client names its region in its access key id (`sydney.replica-7`) and gets that region's
//! round trip, together with any faults that have been set for it.
//!
//! A request passes through these modules in order:
//!
//! - `server` keeps a few threads, and `connection` deals the clients out to them.
//! - `network` finds out who is asking, counts the request, and delays or loses it.
//! - `s3` gives the request its meaning. The `s3s` crate speaks the protocol.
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
//! | `DELETE /_store/faults/{target}` | Clears them. |
//! | `DELETE /_store/faults` | Clears every target's. |
//! | `DELETE /_store/partition` | Lifts the limits of `--partition`. |
//!
//! ```
//! use tidemark_store::{Config, Latency, Server};
//!
//! let data = tempfile::tempdir()?;
//! let server = Server::start(Config::on_free_port(data.path(), Latency::None))?;
//! println!("AWS_ENDPOINT_URL={}", server.endpoint());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod background;
mod config;
mod connection;
mod control;
mod crowd;
mod disk;
mod network;
pub mod prices;
mod region;
mod s3;
mod server;

pub use config::{Config, Latency, Partition};
pub use network::faults::{Access, Cut, Faults, Target};
pub use network::folders::Gets;
pub use network::stats::{ClientStats, Requests, Stats};
pub use region::{Region, UnknownRegion};
pub use server::{Error, Server, serve};
