//! Which replica last answered for each secondary index, so that a query need not search. No I/O.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

/// After this long a query searches again, since a nearer replica may have got the index.
const SEARCH_INTERVAL: Duration = Duration::from_secs(60);

/// For each index, a replica and when it was found.
#[derive(Debug, Default)]
pub(crate) struct IndexHosts(Mutex<BTreeMap<String, (usize, Instant)>>);

impl IndexHosts {
    /// The replica to ask first, unless a search is due.
    pub fn get(&self, index: &str) -> Option<usize> {
        self.current().get(index).map(|&(replica, _)| replica)
    }

    /// Records that `replica` has answered.
    pub fn record(&self, index: &str, replica: usize) {
        if self.get(index) != Some(replica) {
            self.current().insert(index.into(), (replica, Instant::now()));
        }
    }

    fn current(&self) -> MutexGuard<'_, BTreeMap<String, (usize, Instant)>> {
        let mut hosts = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        hosts.retain(|_, (_, found_at)| found_at.elapsed() < SEARCH_INTERVAL);
        hosts
    }
}
