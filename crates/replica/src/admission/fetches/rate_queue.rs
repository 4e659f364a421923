//! The reads that wait for a limited rate of fetches: one for each token.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, MutexGuard};
use tokio::time::timeout;

use super::MAX_DEBT;
use crate::Caller;

#[derive(Default)]
pub(super) struct RateQueue {
    head: AsyncMutex<()>,
    callers: Mutex<BTreeSet<Caller>>,
}

/// The head of the queue, until this is dropped.
pub(super) struct Turn<'a> {
    _head: MutexGuard<'a, ()>,
    _entry: Option<Entry<'a>>,
}

struct Entry<'a>(&'a RateQueue, Caller);

impl RateQueue {
    /// Waits for the turn, however long that takes.
    pub async fn wait(&self) -> Turn<'_> {
        Turn { _head: self.head.lock().await, _entry: None }
    }

    /// Waits only behind other tokens' reads, and for twice as long as one of those can take.
    pub async fn wait_behind_others(&self) -> Option<Turn<'_>> {
        let Some(caller) = Caller::current() else {
            return Some(Turn { _head: self.head.try_lock().ok()?, _entry: None });
        };
        let is_first = self.callers.lock().insert(caller);
        let entry = is_first.then(|| Entry(self, caller))?;
        let head = timeout(2 * MAX_DEBT, self.head.lock()).await.ok()?;
        Some(Turn { _head: head, _entry: Some(entry) })
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.callers.lock().remove(&self.1);
    }
}
