//! How a store is set up.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The settings of a store, which are also the flags of `tidemark store`.
#[derive(Debug, Clone, clap::Args)]
#[group(id = "store")]
pub struct Config {
    /// The address to serve S3 on
    #[arg(long, env = "TIDEMARK_LISTEN", value_name = "ADDR")]
    pub listen: SocketAddr,

    /// The directory that holds the objects, created if it is missing
    #[arg(long, env = "TIDEMARK_DATA", value_name = "DIR")]
    pub data: PathBuf,

    /// The delay for clients whose access key id names a region, as in sydney.replica-7
    #[arg(long, env = "TIDEMARK_LATENCY", value_enum, default_value_t)]
    pub latency: Latency,
}

impl Config {
    /// Settings for a store on any free loopback port. [`crate::Server::addr`] tells which.
    pub fn on_free_port(data: impl Into<PathBuf>, latency: Latency) -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 0).into(), data: data.into(), latency }
    }
}

/// How far away the store seems.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Latency {
    /// A round trip of 80 ms from us-east, 150 ms from london and 300 ms from sydney
    #[default]
    Standard,
    /// As standard, but 1% of requests take 500 ms more, 0.1% get a 503, and each prefix is
    /// throttled as on S3
    Tail,
    /// No delay
    None,
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Standard => "standard",
            Self::Tail => "tail",
            Self::None => "none",
        })
    }
}
