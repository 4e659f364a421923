//! The limit on open connections, and which connection is closed to make room for a new one.
//!
//! Anyone who can reach the port can open connections and send nothing, or send slowly. A timeout
//! does not help, since they can be opened again. So a connection is only *provisional* until a
//! request on it has passed the check of its token, and the limit is applied at that moment. Every
//! new connection is accepted. When too many are open, it evicts the oldest provisional one: of
//! one address, if that has most of them. A connection that has been confirmed is never evicted.
//!
//! Provisional connections also share a fixed amount of memory. Each is charged for all that it has
//! sent and been sent, which is the most that it can be holding. When they are charged too much,
//! the oldest of the costly ones are evicted.
//!
//! An eighth of the places are kept for clients that may write. The eighth before those is kept from
//! any read-only or limited token that has many connections already.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{Permit, Role, TokenUsage};

/// Connections that may be open beyond the limit, so that a full server can still answer 429.
const MAX_OVER_LIMIT: usize = 256;
/// A new connection is safe until this many more have come, if there are descriptors for them. That
/// does not depend on the limit, or on how much of it is in use.
const MAX_PROVISIONAL: usize = 8192;
/// A server without tokens cannot tell clients from attackers, and admits them in order of arrival.
/// It reserves a place for a new connection for this long, and for this many at a time.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESERVATIONS: usize = 32;
/// A connection is not evicted for this much memory, which is enough for a TLS handshake and a head.
const FREE_MEMORY: usize = 8 << 10;
/// The memory beyond that, for all provisional connections together.
const SHARED_MEMORY: usize = 64 << 20;
/// The charge at which a connection should be closed after its answer, so that one which is used
/// for long, as for metrics, does not get evicted in the middle of a request.
const CLOSING_CHARGE: usize = 256 << 10;
/// A connection that is closing can hold no more than this, however much it goes on to send.
const MAX_CHARGE: usize = 2 << 20;

/// A fixed number of slots for connections.
#[derive(Clone)]
pub struct Slots(Arc<Mutex<State>>);

struct State {
    limit: usize,
    /// No connection is evicted for its place while fewer than this are provisional.
    provisional_room: usize,
    confirmed: usize,
    /// In order of arrival. Dropping the sender tells the connection that it is evicted.
    provisional: BTreeMap<u64, (Instant, IpAddr, oneshot::Sender<()>)>,
    /// The keys of `provisional`, for each client address.
    by_address: HashMap<IpAddr, BTreeSet<u64>>,
    /// The last address that was seen to have most of them.
    crowded: Option<IpAddr>,
    /// The provisional connections that are charged more than [`FREE_MEMORY`], and by how much.
    costly: BTreeMap<u64, usize>,
    costly_total: usize,
    next_id: u64,
}

impl State {
    fn remove_provisional(&mut self, id: u64) -> Option<oneshot::Sender<()>> {
        self.costly_total -= self.costly.remove(&id).unwrap_or(0);
        let (_, address, sender) = self.provisional.remove(&id)?;
        let ids = self.by_address.get_mut(&address).expect("each is listed under its address");
        ids.remove(&id);
        if ids.is_empty() {
            self.by_address.remove(&address);
        }
        Some(sender)
    }

    /// The connection that must make room for a new one from `address`.
    fn replaced_by(&mut self, address: IpAddr) -> Option<u64> {
        let most = |address| {
            let ids = self.by_address.get(&address)?;
            (ids.len() > self.provisional.len() / 2).then_some((address, *ids.first()?))
        };
        let crowded = most(address).or_else(|| most(self.crowded?));
        self.crowded = crowded.map(|(address, _)| address);
        crowded.map(|(_, oldest)| oldest).or_else(|| self.provisional.keys().next().copied())
    }

    fn evict(&mut self, id: u64) {
        self.remove_provisional(id);
        metrics::counter!("tidemark_http_evicted_connections_total").increment(1);
    }

    /// How many places are reserved for connections that arrived before `id`.
    fn reserved_before(&self, id: u64) -> usize {
        let newest = self.provisional.range(..id).rev().take(MAX_RESERVATIONS);
        newest.filter(|(_, (arrived, ..))| arrived.elapsed() < RESERVATION_TIMEOUT).count()
    }
}

/// One connection's slot, which is freed when dropped.
pub struct Slot {
    slots: Slots,
    pub id: u64,
    charged: AtomicUsize,
    /// Holds the sender once the connection is confirmed, so that it is not dropped, and its place
    /// among the first few of its token.
    confirmed: OnceLock<(oneshot::Sender<()>, Option<Permit>)>,
}

/// Completes when its connection is evicted.
pub type Evicted = oneshot::Receiver<()>;

impl Slots {
    /// Room for `limit` confirmed connections. Provisional ones may also take `spare_files`.
    pub fn new(limit: usize, spare_files: usize) -> Self {
        let (confirmed, provisional, costly, costly_total, next_id) = Default::default();
        let state = State {
            limit,
            provisional_room: spare_files.min(MAX_PROVISIONAL),
            confirmed,
            provisional,
            by_address: HashMap::new(),
            crowded: None,
            costly,
            costly_total,
            next_id,
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// How many slots are taken.
    pub fn used(&self) -> usize {
        let state = self.0.lock();
        state.confirmed + state.provisional.len()
    }

    /// A provisional slot, for a client at `address`.
    pub fn take(&self, address: IpAddr) -> (Slot, Evicted) {
        let mut state = self.0.lock();
        if state.confirmed + state.provisional.len() >= state.limit + MAX_OVER_LIMIT
            && state.provisional.len() >= state.provisional_room
            && let Some(oldest) = state.replaced_by(address)
        {
            state.evict(oldest);
        }
        let (id, (sender, evicted)) = (state.next_id, oneshot::channel());
        state.next_id += 1;
        state.provisional.insert(id, (Instant::now(), address, sender));
        state.by_address.entry(address).or_default().insert(id);
        let (charged, confirmed) = Default::default();
        (Slot { slots: self.clone(), id, charged, confirmed }, evicted)
    }
}

impl Slot {
    /// Whether a request on the connection has passed the check of its token.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed.get().is_some()
    }

    /// How many connections the server has, with this one.
    pub fn connections(&self) -> usize {
        self.slots.used()
    }

    /// Records that the connection may hold `bytes` more, if it is provisional.
    pub fn charge(&self, bytes: usize) {
        if bytes == 0 || self.is_confirmed() {
            return;
        }
        let charged = (self.charged.fetch_add(bytes, Relaxed) + bytes).min(MAX_CHARGE);
        let state = &mut *self.slots.0.lock();
        if charged > FREE_MEMORY && state.provisional.contains_key(&self.id) {
            let cost = charged - FREE_MEMORY;
            state.costly_total += cost - state.costly.insert(self.id, cost).unwrap_or(0);
        }
        while state.costly_total > SHARED_MEMORY
            && let Some((&oldest, _)) = state.costly.first_key_value()
        {
            state.evict(oldest);
        }
    }

    /// Whether the connection has been charged for more than a handshake and a head.
    pub fn is_costly(&self) -> bool {
        self.charged.load(Relaxed) > FREE_MEMORY
    }

    /// Whether the connection has been provisional for so much traffic that it should be closed.
    pub fn should_close(&self) -> bool {
        !self.is_confirmed() && self.charged.load(Relaxed) >= CLOSING_CHARGE
    }

    /// Protects the connection from eviction. Returns false if the limit has been reached, or it
    /// has been evicted already. A client with a token, which has this `role`, goes ahead of every
    /// provisional connection. `usage` is given for a token that must leave room for others.
    pub fn confirm(&self, role: Option<Role>, usage: Option<&TokenUsage>) -> bool {
        if self.confirmed.get().is_some() {
            return true;
        }
        let mut state = self.slots.0.lock();
        let for_writers = state.limit.div_ceil(8).min(state.limit - 1);
        let among_first = usage.map(|it| it.among_first_connections(state.limit));
        let reserved = match role {
            _ if matches!(among_first, Some(None)) => for_writers + state.limit / 8,
            None => state.reserved_before(self.id),
            Some(Role::Read) => for_writers,
            Some(Role::Write | Role::Admin) => 0,
        };
        if state.confirmed + reserved >= state.limit {
            return false;
        }
        let Some(sender) = state.remove_provisional(self.id) else { return false };
        state.confirmed += 1;
        self.confirmed.set((sender, among_first.flatten())).is_ok()
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.slots.0.lock();
        state.remove_provisional(self.id);
        state.confirmed -= usize::from(self.confirmed.get().is_some());
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError;

    use super::*;

    const CLIENT: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

    #[tokio::test]
    async fn one_token_leaves_connections_for_the_readers_of_another() {
        for role in [Role::Read, Role::Write] {
            let slots = Slots::new(64, 0);
            let fill = |role| {
                let (usage, new) =
                    (TokenUsage::default(), std::iter::repeat_with(|| slots.take(CLIENT).0));
                Vec::from_iter(new.take_while(|slot| slot.confirm(Some(role), Some(&usage))))
            };
            assert_eq!([fill(role), fill(Role::Read)].map(|it| it.len()), [48, 4]);
        }
    }

    #[tokio::test]
    async fn a_flood_from_one_address_evicts_only_its_own_connections() {
        let slots = Slots::new(16, 0);
        let clients: Vec<_> = (0..16).map(|_| slots.take(CLIENT)).collect();
        let flood: Vec<_> = (0..1000).map(|_| slots.take([192, 0, 2, 1].into())).collect();
        let later = slots.take(CLIENT);
        assert_eq!(slots.used(), 16 + MAX_OVER_LIMIT);
        assert!(clients.iter().all(|(slot, _)| slot.confirm(Some(Role::Write), None)));
        drop((flood, later));
        assert!(slots.0.lock().by_address.is_empty());
    }

    #[tokio::test]
    async fn new_connections_have_the_same_room_however_low_or_full_the_limit() {
        let slots = Slots::new(16, usize::MAX);
        let confirmed: Vec<_> = (0..15).map(|_| slots.take(CLIENT).0).collect();
        assert!(confirmed.iter().all(|slot| slot.confirm(Some(Role::Write), None)));
        let (client, _) = slots.take(CLIENT);
        let _flood: Vec<_> = (1..MAX_PROVISIONAL).map(|_| slots.take(CLIENT)).collect();
        assert!(client.confirm(Some(Role::Write), None));
        let _more: Vec<_> = (0..100).map(|_| slots.take(CLIENT)).collect();
        assert_eq!(slots.used(), 16 + MAX_PROVISIONAL);
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_oldest_provisional_connection_is_evicted() {
        let slots = Slots::new(2, 0);
        let (confirmed, mut confirmed_evicted) = slots.take(CLIENT);
        assert!(confirmed.confirm(Some(Role::Write), None));
        let mut silent: Vec<_> = (0..=MAX_OVER_LIMIT).map(|_| slots.take(CLIENT)).collect();
        assert_eq!(silent[0].1.try_recv(), Err(TryRecvError::Empty));

        let (newcomer, _) = slots.take(CLIENT);
        assert_eq!(silent[0].1.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(silent[1].1.try_recv(), Err(TryRecvError::Empty));
        assert_eq!(confirmed_evicted.try_recv(), Err(TryRecvError::Empty));
        assert!(
            !silent[0].0.confirm(Some(Role::Write), None)
                && newcomer.confirm(Some(Role::Write), None)
        );

        assert!(!slots.take(CLIENT).0.confirm(Some(Role::Write), None));
        drop((confirmed, silent, newcomer));
        assert_eq!(slots.used(), 0);
    }

    #[tokio::test]
    async fn costly_connections_evict_the_oldest_of_their_own_kind() {
        let slots = Slots::new(8192, 0);
        let (cheap, mut cheap_evicted) = slots.take(CLIENT);
        cheap.charge(FREE_MEMORY);
        let mut costly: Vec<_> = (0..100).map(|_| slots.take(CLIENT)).collect();
        costly.iter().for_each(|(slot, _)| slot.charge(FREE_MEMORY + SHARED_MEMORY / 64));
        assert_eq!(slots.used(), 1 + 64);
        assert_eq!(cheap_evicted.try_recv(), Err(TryRecvError::Empty));
        assert_eq!(costly[0].1.try_recv(), Err(TryRecvError::Closed));
        assert!(costly[99].0.should_close() && !cheap.should_close());
        drop(costly);
        assert_eq!(slots.0.lock().costly_total, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn without_tokens_a_new_connection_keeps_its_place_for_a_second() {
        let slots = Slots::new(1, 0);
        let ((_silent, _), (client, _)) = (slots.take(CLIENT), slots.take(CLIENT));
        assert!(!client.confirm(None, None));
        tokio::time::sleep(RESERVATION_TIMEOUT).await;
        assert!(client.confirm(None, None));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_new_connections_does_not_block_a_client() {
        for (limit, has_token) in [(1, true), (16, true), (100, true), (100, false)] {
            let slots = Slots::new(limit, 0);
            let _flood: Vec<_> = (0..1000).map(|_| slots.take(CLIENT)).collect();
            let (client, _) = slots.take(CLIENT);
            let _more: Vec<_> = (0..99).map(|_| slots.take(CLIENT)).collect();
            assert!(client.confirm(has_token.then_some(Role::Write), None));
            assert_eq!(slots.used(), limit + MAX_OVER_LIMIT);
        }
    }
}
