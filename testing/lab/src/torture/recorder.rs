//! The clock and the history that all clients of one run share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use reqwest::Url;

use super::history::{Event, History, Micros};
use crate::cluster::Cluster;

/// Numbers sessions, and collects their calls into one [`History`].
#[derive(Debug)]
pub struct Recorder {
    pub(super) http: reqwest::Client,
    pub(super) http_without_pool: reqwest::Client,
    pub(super) replicas: Vec<Url>,
    began: Instant,
    sessions: AtomicU64,
    history: Mutex<History>,
}

impl Recorder {
    /// Starts an empty history of calls to this cluster's replicas.
    pub fn new(cluster: &Cluster) -> Result<Arc<Self>> {
        let replicas = cluster.replicas().map(|node| cluster.url(node).parse());
        // A hidden retry would send a write twice and record it once.
        let client = || reqwest::Client::builder().no_proxy().retry(reqwest::retry::never());
        Ok(Arc::new(Self {
            http: client().build()?,
            http_without_pool: client().pool_max_idle_per_host(0).build()?,
            replicas: replicas.collect::<Result<_, _>>()?,
            began: Instant::now(),
            sessions: AtomicU64::new(0),
            history: Mutex::default(),
        }))
    }

    pub(super) fn next_session_id(&self) -> u64 {
        self.sessions.fetch_add(1, Ordering::Relaxed)
    }

    /// The time since the run began.
    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    /// Adds an event to the history.
    pub fn record(&self, event: Event) {
        self.history().events.push(event);
    }

    /// The history so far. Sessions wait while the lock is held.
    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }
}
