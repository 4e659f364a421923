//! The limit on open connections, and which connection is closed to make room for a new one.
//!
//! Anyone who can reach the port can open connections and send nothing, or send slowly. A timeout
//! does not help, since they can be opened again. So a connection is only *provisional* until a
//! request on it has passed the check of its token. When all slots are taken, a new connection
//! evicts the oldest provisional one. A connection that has been confirmed is never evicted.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A provisional connection has this long to send its first request before it can be evicted.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// With more provisional connections than this there is no grace period. Otherwise an attacker
/// could hold every slot by opening connections quickly enough.
const MAX_IN_GRACE_PERIOD: usize = 32;

/// A fixed number of slots for connections.
#[derive(Clone)]
pub struct Slots(Arc<Mutex<State>>);

struct State {
    limit: usize,
    confirmed: usize,
    /// In order of arrival. Dropping the sender tells the connection that it is evicted.
    provisional: BTreeMap<u64, (Instant, oneshot::Sender<()>)>,
    next_id: u64,
}

/// One connection's slot, which is freed when dropped.
pub struct Slot {
    slots: Slots,
    id: u64,
    /// Holds the sender once the connection is confirmed, so that it is not dropped.
    confirmed: OnceLock<oneshot::Sender<()>>,
}

/// Completes when its connection is evicted.
pub type Evicted = oneshot::Receiver<()>;

impl Slots {
    /// Room for `limit` connections.
    pub fn new(limit: usize) -> Self {
        let state = State { limit, confirmed: 0, provisional: BTreeMap::new(), next_id: 0 };
        Self(Arc::new(Mutex::new(state)))
    }

    /// How many slots are taken.
    pub fn used(&self) -> usize {
        let state = self.0.lock();
        state.confirmed + state.provisional.len()
    }

    /// A provisional slot, if one is free or can be freed.
    pub fn take(&self) -> Option<(Slot, Evicted)> {
        let mut state = self.0.lock();
        if state.confirmed + state.provisional.len() >= state.limit {
            let is_flood = state.provisional.len() > MAX_IN_GRACE_PERIOD;
            let oldest = state.provisional.first_entry()?;
            if !is_flood && oldest.get().0.elapsed() < GRACE_PERIOD {
                return None;
            }
            oldest.remove();
            metrics::counter!("tidemark_http_evicted_connections_total").increment(1);
        }
        let (id, (sender, evicted)) = (state.next_id, oneshot::channel());
        state.next_id += 1;
        state.provisional.insert(id, (Instant::now(), sender));
        Some((Slot { slots: self.clone(), id, confirmed: OnceLock::new() }, evicted))
    }
}

impl Slot {
    /// Protects the connection from eviction. Returns false if it has been evicted already.
    pub fn confirm(&self) -> bool {
        if self.confirmed.get().is_some() {
            return true;
        }
        let mut state = self.slots.0.lock();
        let Some((_, sender)) = state.provisional.remove(&self.id) else { return false };
        state.confirmed += 1;
        self.confirmed.set(sender).is_ok()
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.slots.0.lock();
        state.provisional.remove(&self.id);
        state.confirmed -= usize::from(self.confirmed.get().is_some());
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_provisional_connection_past_its_grace_period_is_evicted() {
        let slots = Slots::new(2);
        let (confirmed, mut confirmed_evicted) = slots.take().unwrap();
        let (silent, mut silent_evicted) = slots.take().unwrap();
        assert!(confirmed.confirm() && slots.take().is_none());

        tokio::time::sleep(GRACE_PERIOD).await;
        let (newcomer, _) = slots.take().unwrap();
        assert_eq!(silent_evicted.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(confirmed_evicted.try_recv(), Err(TryRecvError::Empty));
        assert!(!silent.confirm() && newcomer.confirm());

        tokio::time::sleep(GRACE_PERIOD).await;
        assert!(slots.take().is_none());
        drop((confirmed, silent, newcomer));
        assert_eq!(slots.used(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_new_connections_keeps_nobody_out() {
        let slots = Slots::new(100);
        let _flood: Vec<_> = (0..1000).map(|_| slots.take().unwrap()).collect();
        let (client, _) = slots.take().unwrap();
        let _more: Vec<_> = (0..99).map(|_| slots.take().unwrap()).collect();
        assert!(client.confirm());
        assert_eq!(slots.used(), 100);
    }
}
