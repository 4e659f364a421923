//! One client's GETs, counted by the folder of the database that they read.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use http::{StatusCode, header};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The last name stands for every key that has none of the others in its path.
const FOLDERS: [&str; 7] = ["manifest", "joins", "logs", "tides", "copies", "snapshots", "other"];

/// About how many of a folder's latest hits are remembered, to recognise repeats.
const REMEMBERED_HITS: usize = 1_024;

/// The GETs and HEADs in one folder.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gets {
    /// All requests, including those that failed or that the client abandoned.
    pub requests: u64,
    /// The requests that found their object.
    pub hits: u64,
    /// The hits on bytes that the client had fetched shortly before. The count may be slightly too
    /// low.
    pub repeats: u64,
    /// The requests that got a 404.
    pub not_found: u64,
}

#[derive(Default)]
pub(crate) struct Folders([Counters; FOLDERS.len()]);

#[derive(Default)]
struct Counters {
    requests: AtomicU64,
    hits: AtomicU64,
    repeats: AtomicU64,
    not_found: AtomicU64,
    recent: RecentHits,
}

/// Fingerprints in a table without chaining: a new one replaces the one in its place.
struct RecentHits(Box<[AtomicU32]>);

impl Default for RecentHits {
    fn default() -> Self {
        Self((0..REMEMBERED_HITS).map(|_| AtomicU32::new(0)).collect())
    }
}

/// A GET that has been counted, and whose outcome is not yet known.
pub(crate) struct PendingGet<'a> {
    counters: &'a Counters,
    /// The hash of the request's path and range.
    hash: u64,
}

impl Folders {
    /// A folder's name may stand anywhere in the path, so neither the database's prefix nor the
    /// layout inside the folder matters.
    pub fn count_request(&self, head: &http::request::Parts) -> PendingGet<'_> {
        let path = head.uri.path();
        let named = path.rsplit('/').find_map(|part| FOLDERS.iter().position(|name| *name == part));
        let counters = &self.0[named.unwrap_or(FOLDERS.len() - 1)];
        counters.requests.fetch_add(1, Relaxed);
        let range = head.headers.get(header::RANGE).map_or(0, |range| xxh3_64(range.as_bytes()));
        PendingGet { counters, hash: xxh3_64_with_seed(path.as_bytes(), range) }
    }

    pub fn add_to(&self, totals: &mut BTreeMap<String, Gets>) {
        let used = FOLDERS.iter().zip(&self.0).filter(|(_, it)| it.requests.load(Relaxed) > 0);
        for (name, counters) in used {
            let total = totals.entry((*name).to_owned()).or_default();
            total.requests += counters.requests.load(Relaxed);
            total.hits += counters.hits.load(Relaxed);
            total.repeats += counters.repeats.load(Relaxed);
            total.not_found += counters.not_found.load(Relaxed);
        }
    }
}

impl PendingGet<'_> {
    pub fn count_outcome(self, status: StatusCode) {
        let Counters { hits, repeats, not_found, recent, .. } = self.counters;
        if status.is_success() {
            hits.fetch_add(1, Relaxed);
            let fingerprint = (self.hash >> 32) as u32;
            let earlier = recent.0[self.hash as usize % REMEMBERED_HITS].swap(fingerprint, Relaxed);
            repeats.fetch_add(u64::from(earlier == fingerprint), Relaxed);
        } else if status == StatusCode::NOT_FOUND {
            not_found.fetch_add(1, Relaxed);
        }
    }
}
