//! Counters of requests and bytes, for each client.
//!
//! Every request that gets past a cut is counted, whatever its answer. A bulk delete is one
//! request. Bytes are those of the bodies, without headers.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use http::{HeaderValue, Method};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidemark_bucket::prices;

use super::faults::Access;
use super::folders::{Folders, Gets};
use crate::disk::Usage;
use crate::{Latency, Region};

/// Running totals since the store started, and what it holds now.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// The store's profile.
    #[serde(default)]
    pub latency: Latency,
    /// Everyone's requests.
    pub requests: Requests,
    /// Bytes to and from clients in regions other than the store's.
    pub cross_region_bytes: u64,
    /// The objects in all buckets now.
    pub objects: u64,
    /// The total size of the objects.
    pub bytes: u64,
    /// Each client's share, by name.
    pub clients: BTreeMap<String, ClientStats>,
}

impl Stats {
    /// What the requests and the traffic so far would have cost on S3 Standard, in the region `store`.
    pub fn dollars(&self, store: Region) -> f64 {
        let traffic = self.clients.values().filter_map(|client| {
            let region = client.region.filter(|&region| region != store)?;
            let up = client.bytes_up as f64 * region.dollars_per_byte_sent();
            Some(up + client.bytes_down as f64 * store.dollars_per_byte_sent())
        });
        self.requests.dollars() + traffic.sum::<f64>()
    }
}

/// One client's running totals.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientStats {
    /// The region in the client's access key id, if that names one.
    pub region: Option<Region>,
    /// The client's requests.
    pub requests: Requests,
    /// Bytes that the client sent.
    pub bytes_up: u64,
    /// Bytes that the client received.
    pub bytes_down: u64,
    /// The connections on which the client has sent a request.
    pub connections: u64,
    /// The requests that got a 503 because a partition or prefix was over its limit.
    pub throttled: u64,
    /// The client's GETs and HEADs by folder, such as `tides`.
    pub gets: BTreeMap<String, Gets>,
}

/// Requests, in the classes that S3 bills.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    /// PUTs, and the steps of multipart uploads.
    pub put: u64,
    /// GETs and HEADs.
    pub get: u64,
    /// Pages of listings.
    pub list: u64,
    /// Single and bulk deletes.
    pub delete: u64,
}

impl Requests {
    /// What these requests would have cost.
    pub fn dollars(&self) -> f64 {
        (self.put + self.list) as f64 * prices::PER_PUT_OR_LIST + self.get as f64 * prices::PER_GET
    }
}

impl AddAssign for Requests {
    fn add_assign(&mut self, more: Self) {
        self.put += more.put;
        self.get += more.get;
        self.list += more.list;
        self.delete += more.delete;
    }
}

/// The class of one request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verb {
    Put,
    Get,
    List,
    Delete,
}

impl Verb {
    pub fn of(head: &http::request::Parts) -> Self {
        let names_object = names_object(head.uri.path());
        match head.method {
            Method::GET if !names_object => Self::List,
            Method::GET | Method::HEAD => Self::Get,
            Method::DELETE => Self::Delete,
            Method::POST if !names_object => Self::Delete,
            _ => Self::Put,
        }
    }

    pub fn access(self) -> Access {
        match self {
            Self::Get | Self::List => Access::Reads,
            Self::Put | Self::Delete => Access::Writes,
        }
    }
}

/// Whether a URL's path names an object, and not only a bucket.
pub(crate) fn names_object(path: &str) -> bool {
    path.trim_matches('/').contains('/')
}

/// Everyone who uses one access key id.
#[derive(Default)]
pub(crate) struct Client {
    pub name: String,
    pub region: Option<Region>,
    pub folders: Folders,
    requests: [AtomicU64; 4],
    connections: AtomicU64,
    throttled: AtomicU64,
    bytes_up: AtomicU64,
    bytes_down: AtomicU64,
}

impl Client {
    fn new(access_key_id: &str) -> Self {
        let (region, name) = access_key_id.split_once('.').unwrap_or(("", access_key_id));
        Self { name: name.to_owned(), region: region.parse().ok(), ..Self::default() }
    }

    pub fn count_request(&self, verb: Verb, bytes: u64) {
        self.requests[verb as usize].fetch_add(1, Relaxed);
        self.bytes_up.fetch_add(bytes, Relaxed);
    }

    pub fn count_connection(&self) {
        self.connections.fetch_add(1, Relaxed);
    }

    pub fn count_throttled(&self) {
        self.throttled.fetch_add(1, Relaxed);
    }

    pub fn count_answer(&self, bytes: u64) {
        self.bytes_down.fetch_add(bytes, Relaxed);
    }

    fn add_to(&self, stats: &mut Stats, store: Region) {
        let [put, get, list, delete] = self.requests.each_ref().map(|count| count.load(Relaxed));
        let requests = Requests { put, get, list, delete };
        let (up, down) = (self.bytes_up.load(Relaxed), self.bytes_down.load(Relaxed));

        stats.requests += requests;
        if self.region.is_some_and(|region| region != store) {
            stats.cross_region_bytes += up + down;
        }
        let own = stats.clients.entry(self.name.clone()).or_default();
        own.region = own.region.max(self.region);
        own.requests += requests;
        own.bytes_up += up;
        own.bytes_down += down;
        own.connections += self.connections.load(Relaxed);
        own.throttled += self.throttled.load(Relaxed);
        self.folders.add_to(&mut own.gets);
    }
}

/// Every client seen so far, by access key id.
#[derive(Default)]
pub(crate) struct Clients(RwLock<HashMap<String, Arc<Client>>>);

impl Clients {
    pub fn identify(&self, authorization: Option<&HeaderValue>) -> Arc<Client> {
        let id = authorization.and_then(access_key_id).unwrap_or("anonymous");
        if let Some(client) = self.0.read().get(id) {
            return client.clone();
        }
        self.0.write().entry(id.to_owned()).or_insert_with(|| Arc::new(Client::new(id))).clone()
    }

    pub fn stats(&self, store: Region, usage: Usage) -> Stats {
        let mut stats = Stats { objects: usage.objects, bytes: usage.bytes, ..Stats::default() };
        for client in self.0.read().values() {
            client.add_to(&mut stats, store);
        }
        stats
    }
}

/// Finds the id in `AWS4-HMAC-SHA256 Credential=<id>/<date>/...`.
pub(super) fn access_key_id(authorization: &HeaderValue) -> Option<&str> {
    let (_, credential) = authorization.to_str().ok()?.split_once('=')?;
    credential.split_once('/').map(|(id, _)| id)
}
