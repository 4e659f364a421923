//! The limit on open connections, and which connection is closed to make room for a new one.
//!
//! Anyone who can reach the port can open connections and send nothing, or send slowly. A timeout
//! does not help, since they can be opened again. So a connection is only *provisional* until a
//! request on it has passed the check of its token, and the limit is applied at that moment. Every
//! new connection is accepted. When too many are open, it evicts the oldest provisional one. A
//! connection that has been confirmed is never evicted.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Connections that may be open beyond the limit, so that a full server can still answer 429.
const MAX_OVER_LIMIT: usize = 256;
/// A server without tokens cannot tell clients from attackers, and admits them in order of arrival.
/// It reserves a place for a new connection for this long, and for this many at a time.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESERVATIONS: usize = 32;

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

impl State {
    /// How many places are reserved for connections that arrived before `id`.
    fn reserved_before(&self, id: u64) -> usize {
        let newest = self.provisional.range(..id).rev().take(MAX_RESERVATIONS);
        newest.filter(|(_, (arrived, _))| arrived.elapsed() < RESERVATION_TIMEOUT).count()
    }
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
    /// Room for `limit` confirmed connections.
    pub fn new(limit: usize) -> Self {
        let state = State { limit, confirmed: 0, provisional: BTreeMap::new(), next_id: 0 };
        Self(Arc::new(Mutex::new(state)))
    }

    /// How many slots are taken.
    pub fn used(&self) -> usize {
        let state = self.0.lock();
        state.confirmed + state.provisional.len()
    }

    /// A provisional slot.
    pub fn take(&self) -> (Slot, Evicted) {
        let mut state = self.0.lock();
        if state.confirmed + state.provisional.len() >= state.limit + MAX_OVER_LIMIT {
            state.provisional.pop_first();
            metrics::counter!("tidemark_http_evicted_connections_total").increment(1);
        }
        let (id, (sender, evicted)) = (state.next_id, oneshot::channel());
        state.next_id += 1;
        state.provisional.insert(id, (Instant::now(), sender));
        (Slot { slots: self.clone(), id, confirmed: OnceLock::new() }, evicted)
    }
}

impl Slot {
    /// Whether a request on the connection has passed the check of its token.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed.get().is_some()
    }

    /// Protects the connection from eviction. Returns false if the limit has been reached, or it
    /// has been evicted already. A client that `has_token` goes ahead of every provisional
    /// connection.
    pub fn confirm(&self, has_token: bool) -> bool {
        if self.confirmed.get().is_some() {
            return true;
        }
        let mut state = self.slots.0.lock();
        let reserved = if has_token { 0 } else { state.reserved_before(self.id) };
        if state.confirmed + reserved >= state.limit {
            return false;
        }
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
    async fn only_the_oldest_provisional_connection_is_evicted() {
        let slots = Slots::new(2);
        let (confirmed, mut confirmed_evicted) = slots.take();
        assert!(confirmed.confirm(true));
        let mut silent: Vec<_> = (0..=MAX_OVER_LIMIT).map(|_| slots.take()).collect();
        assert_eq!(silent[0].1.try_recv(), Err(TryRecvError::Empty));

        let (newcomer, _) = slots.take();
        assert_eq!(silent[0].1.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(silent[1].1.try_recv(), Err(TryRecvError::Empty));
        assert_eq!(confirmed_evicted.try_recv(), Err(TryRecvError::Empty));
        assert!(!silent[0].0.confirm(true) && newcomer.confirm(true));

        assert!(!slots.take().0.confirm(true));
        drop((confirmed, silent, newcomer));
        assert_eq!(slots.used(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn without_tokens_a_new_connection_keeps_its_place_for_a_second() {
        let slots = Slots::new(1);
        let ((_silent, _), (client, _)) = (slots.take(), slots.take());
        assert!(!client.confirm(false));
        tokio::time::sleep(RESERVATION_TIMEOUT).await;
        assert!(client.confirm(false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_new_connections_does_not_block_a_client() {
        for (limit, has_token) in [(1, true), (16, true), (100, true), (100, false)] {
            let slots = Slots::new(limit);
            let _flood: Vec<_> = (0..1000).map(|_| slots.take()).collect();
            let (client, _) = slots.take();
            let _more: Vec<_> = (0..99).map(|_| slots.take()).collect();
            assert!(client.confirm(has_token));
            assert_eq!(slots.used(), limit + MAX_OVER_LIMIT);
        }
    }
}
