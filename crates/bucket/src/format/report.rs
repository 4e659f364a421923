//! What a replica tells the gatherer about its use of the store.

use serde::{Deserialize, Serialize};

/// A replica's requests since its previous segment. No read depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreReport {
    /// All of its requests.
    pub requests: RequestCounts,
    /// Its successful ranged GETs of snapshot files and tides.
    pub fetches: u32,
    /// The cold reads that it refused because of its limit on those.
    pub refused_reads: u32,
    /// The time since the previous segment.
    pub period_ms: u32,
}

/// The requests of some period. A store limits reads and writes separately.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    /// GETs and HEADs.
    pub reads: RequestCount,
    /// PUTs.
    pub writes: RequestCount,
}

/// Requests of one kind. Each attempt counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCount {
    /// Those that the store served.
    pub served: u32,
    /// Those that it throttled.
    pub throttled: u32,
}
