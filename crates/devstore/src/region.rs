//! The places that a client can pretend to be in.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Where a client is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Region {
    /// The bucket's own region.
    UsEast,
    /// At a medium distance from the bucket.
    London,
    /// The farthest from the bucket.
    Sydney,
}

impl Region {
    /// Every region, nearest first.
    pub const ALL: [Self; 3] = [Self::UsEast, Self::London, Self::Sydney];

    /// The bucket's own region. Bytes to and from any other cost money.
    pub const HOME: Self = Self::UsEast;

    /// The region's name in flags, access key ids and JSON.
    pub const fn name(self) -> &'static str {
        match self {
            Self::UsEast => "us-east",
            Self::London => "london",
            Self::Sydney => "sydney",
        }
    }

    /// How long a request from here takes at the standard latency.
    pub const fn round_trip(self) -> Duration {
        Duration::from_millis(match self {
            Self::UsEast => 80,
            Self::London => 150,
            Self::Sydney => 300,
        })
    }

    /// The access key id that tells the store that `client` is in this region.
    pub fn access_key_id(self, client: &str) -> String {
        format!("{self}.{client}")
    }
}

impl fmt::Display for Region {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// A name that is not one of the regions.
#[derive(Debug, thiserror::Error)]
#[error("there is no region {0:?}; use us-east, london or sydney")]
pub struct UnknownRegion(String);

impl FromStr for Region {
    type Err = UnknownRegion;

    fn from_str(name: &str) -> Result<Self, UnknownRegion> {
        let found = Self::ALL.into_iter().find(|region| region.name() == name);
        found.ok_or_else(|| UnknownRegion(name.to_owned()))
    }
}
