//! The connections of one class: which one a request gets, and when to open or close one.
//! This module only decides. It does no I/O, and gets the time as an argument.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::budget::ConnectionBudget;
use super::class::PoolClass;
use super::connection_state::{ConnectionState, INITIAL_WINDOW};
use super::estimates::StoreEstimates;
use crate::client::hedge::REQUEST_TIMEOUT;

/// The smoothing factors of the demand estimate, when a tick's peak is above it and below it.
const DEMAND_RISE: f64 = 1.0 / 4.0;
const DEMAND_FALL: f64 = 1.0 / 64.0;
/// The connections to keep for each request of that estimate, before the class's spares.
const HEADROOM: f64 = 1.0 + 1.0 / 16.0;
/// A larger range, such as a whole file, may occupy its connection for seconds.
const MAX_SHORT_RANGE: u64 = 1 << 20;
/// A group may have this many connections even if other pools have used up its descriptors.
const MIN_CONNECTIONS: usize = 8;

/// What a request needs from a connection in order not to be delayed.
#[derive(Clone, Copy, Default)]
pub struct Need {
    /// The expected size of the answer.
    pub window: u64,
    /// Whether the class's other connections are likely to have that window, and worth waiting for.
    pub wait_for_window: bool,
    /// Reads and writes wait in separate queues, since a store can be slow for only one of them.
    pub is_write: bool,
    /// The size of the request's body.
    pub upload: u64,
    /// Whether the request is a [spare upload](super::SpareUpload).
    pub is_spare: bool,
}

/// A connection that has been taken from its group, and how the group counts it meanwhile.
pub struct Taken<C> {
    pub connection: C,
    pub conn_state: ConnectionState,
    pub ticket: Ticket,
}

/// Which counters a busy connection is included in. Must be passed to [`Group::release`].
#[derive(Clone, Copy)]
pub struct Ticket {
    is_warm: bool,
    is_lasting: bool,
    is_demand: bool,
    is_short_range: bool,
    is_write: bool,
}

struct Waiter<W> {
    reply: W,
    need: Need,
    /// After this time the request accepts a cold connection.
    deadline: Instant,
}

/// A pool of connections of type `C`. A waiting request gets its connection through a `W`.
pub struct Group<C, W> {
    class: PoolClass,
    /// The most recently used is last.
    idle: VecDeque<(C, ConnectionState)>,
    /// The reads that wait, and the writes.
    waiters: [VecDeque<Waiter<W>>; 2],
    dialing: usize,
    /// The number of busy connections whose [`Ticket`] has each flag.
    busy_warm: usize,
    busy_lasting: usize,
    busy_demand: usize,
    busy_with_short_range: usize,
    busy_with_write: usize,
    /// The most requests at once since the last tick.
    peak: usize,
    /// A moving average of `peak`. `None` until the class is expected to be used.
    demand: Option<f64>,
    /// How many long-idle connections should get a request, to keep them open.
    to_refresh: usize,
    pub budget: ConnectionBudget,
    /// How many more connections the limit on open files allows.
    pub descriptors: usize,
}

impl<C, W> Group<C, W> {
    pub fn new(class: PoolClass) -> Self {
        Self {
            class,
            idle: VecDeque::new(),
            waiters: Default::default(),
            dialing: 0,
            busy_warm: 0,
            busy_lasting: 0,
            busy_demand: 0,
            busy_with_short_range: 0,
            busy_with_write: 0,
            peak: 0,
            demand: None,
            to_refresh: 0,
            budget: ConnectionBudget::new(),
            descriptors: usize::MAX,
        }
    }

    /// Makes the group keep spare connections from now on.
    pub fn activate(&mut self) {
        self.demand.get_or_insert(0.0);
    }

    /// The connections that the class's usual peak of requests needs.
    fn usually_busy(&self) -> usize {
        (self.demand.unwrap_or(0.0) * HEADROOM).round() as usize
    }

    /// The connections to keep open. A quiet process keeps enough for the load to return at once.
    fn target(&self, store: &StoreEstimates) -> usize {
        let for_ready_rate = self.class.ready_rate() * store.round_trip().as_secs_f64();
        let target = (self.usually_busy() + self.class.spares()).max(for_ready_rate as usize);
        if self.demand.is_some() { target } else { 0 }
    }

    /// An idle connection that serves a new request without delay.
    pub fn take(&mut self, need: Need, store: &StoreEstimates, now: Instant) -> Option<Taken<C>> {
        if self.waiting() > 0 {
            return None;
        }
        let (index, is_warm) = self.choose(need, store, now)?;
        is_warm.then(|| self.remove(index, true, Some(need), store, now))
    }

    /// Queues a request. It waits until `deadline` for a warm connection, rather than take a cold
    /// one.
    pub fn wait(&mut self, reply: W, need: Need, deadline: Instant) {
        self.waiters[usize::from(need.is_write)].push_back(Waiter { reply, need, deadline });
        self.peak = self.peak.max(self.busy_demand + self.unserved_waiters());
    }

    fn waiting(&self) -> usize {
        self.waiters.iter().map(VecDeque::len).sum()
    }

    /// The queue of the next waiter, and its index there.
    ///
    /// Of reads and writes, those that hold fewer connections go first, so that the slow kind does
    /// not make the other time out. The oldest goes first, unless that is a read which would time
    /// out before its answer. Then the newest goes first, or every read would wait as long.
    fn next_turn(&self, store: &StoreEstimates, now: Instant) -> (usize, usize) {
        let [reads, writes] = &self.waiters;
        let is_turn_of_writes = !writes.is_empty() && 2 * self.busy_with_write <= self.busy_demand;
        match reads.front().filter(|_| !is_turn_of_writes) {
            Some(oldest) => {
                let is_too_late = now + store.last_latency > oldest.deadline + REQUEST_TIMEOUT;
                (0, if is_too_late { reads.len() - 1 } else { 0 })
            }
            None => (1, 0),
        }
    }

    /// The next waiter and its connection, if it should have one now.
    pub fn serve_waiter(
        &mut self,
        store: &StoreEstimates,
        now: Instant,
        has_left: impl Fn(&W) -> bool,
    ) -> Option<(W, Taken<C>)> {
        for queue in &mut self.waiters {
            while queue.pop_front_if(|waiter| has_left(&waiter.reply)).is_some() {}
            while queue.pop_back_if(|waiter| has_left(&waiter.reply)).is_some() {}
        }
        let (queue, place) = self.next_turn(store, now);
        let &Waiter { need, deadline, .. } = self.waiters[queue].get(place)?;
        let (index, is_warm) = self.choose(need, store, now)?;
        let warm_one_is_due = self.waiting() <= self.busy_warm && now < deadline;
        if !is_warm && warm_one_is_due {
            return None;
        }
        let reply = self.waiters[queue].remove(place)?.reply;
        Some((reply, self.remove(index, is_warm, Some(need), store, now)))
    }

    /// The best idle connection, and whether it is warm enough that waiting for another is no use.
    ///
    /// The most recently used is preferred. So connections reach the limit on requests one after
    /// another, and those that are not needed expire. But tides use the connections with a large
    /// enough window in round-robin order, since a window stays large only while it is used.
    fn choose(
        &mut self,
        need: Need,
        store: &StoreEstimates,
        now: Instant,
    ) -> Option<(usize, bool)> {
        if let Some(index) = self.choose_for_upload(need, store, now) {
            return Some((index, true));
        }
        let class = self.class;
        let window = |conn_state: &ConnectionState| window_of(class, conn_state, store, now);
        let suits = |conn_state: &ConnectionState| {
            window(conn_state) >= need.window && conn_state.is_established(store, now)
        };
        let conn_states = || self.idle.iter().map(|(_, conn_state)| conn_state);
        if self.to_refresh > 0
            && let Some(index) = conn_states()
                .take_while(|conn_state| conn_state.needs_refresh(store, now))
                .position(suits)
        {
            self.to_refresh -= 1;
            return Some((index, true));
        }
        let round_robin = || {
            let lasting = conn_states()
                .position(|conn_state| suits(conn_state) && conn_state.has_requests_left(store));
            lasting.or_else(|| conn_states().position(suits))
        };
        let is_round_robin = need.wait_for_window && need.window > INITIAL_WINDOW;
        if let Some(index) =
            if is_round_robin { round_robin() } else { conn_states().rposition(suits) }
        {
            return Some((index, true));
        }
        let (index, best) = conn_states().enumerate().max_by_key(|(_, conn_state)| {
            (
                conn_state.is_established(store, now),
                window(conn_state),
                conn_state.window,
                Reverse(conn_state.dialed),
            )
        })?;
        Some((index, best.is_established(store, now) && !need.wait_for_window))
    }

    /// The connection for a body that needs a wide upload window: the most recently used that has
    /// it, or else the widest. A spare upload goes to the widest of those that lack it.
    fn choose_for_upload(&self, need: Need, store: &StoreEstimates, now: Instant) -> Option<usize> {
        if need.upload <= INITIAL_WINDOW || !store.window_matters() {
            return None;
        }
        let rank = |conn_state: &ConnectionState| {
            let window = conn_state.upload_window_after_silence(store, now).min(need.upload);
            let needs_widening = window < need.upload && conn_state.has_requests_left(store);
            (need.is_spare && needs_widening, window)
        };
        let conn_states = self.idle.iter().map(|(_, conn_state)| conn_state).enumerate();
        let established = conn_states.filter(|(_, it)| it.is_established(store, now));
        established.max_by_key(|(_, conn_state)| rank(conn_state)).map(|(index, _)| index)
    }

    /// Takes an idle connection for a request with `need`, or else for a warm-up.
    fn remove(
        &mut self,
        index: usize,
        is_warm: bool,
        need: Option<Need>,
        store: &StoreEstimates,
        now: Instant,
    ) -> Taken<C> {
        let (connection, mut conn_state) =
            self.idle.remove(index).expect("the index was just found");
        conn_state.window = window_of(self.class, &conn_state, store, now);
        conn_state.upload_window = conn_state.upload_window_after_silence(store, now);
        let ticket = Ticket {
            is_warm,
            is_lasting: conn_state.has_requests_left(store),
            is_demand: need.is_some(),
            // In this class, only the answer to a ranged GET has a known size.
            is_short_range: self.class == PoolClass::Other
                && need.is_some_and(|need| (1..=MAX_SHORT_RANGE).contains(&need.window)),
            is_write: need.is_some_and(|need| need.is_write),
        };
        self.busy_with_write += usize::from(ticket.is_write);
        self.busy_with_short_range += usize::from(ticket.is_short_range);
        self.busy_warm += usize::from(ticket.is_warm);
        self.busy_lasting += usize::from(ticket.is_lasting);
        self.busy_demand += usize::from(ticket.is_demand);
        self.peak = self.peak.max(self.busy_demand);
        Taken { connection, conn_state, ticket }
    }

    /// An idle connection whose window should be raised to `window`, if too few have that.
    pub fn take_for_warm_up(
        &mut self,
        window: u64,
        store: &StoreEstimates,
        now: Instant,
    ) -> Option<Taken<C>> {
        let conn_states = self.idle.iter().map(|(_, conn_state)| conn_state).enumerate();
        let lasting =
            conn_states.filter(|(_, conn_state)| !conn_state.needs_replacement(store, now));
        let is_wide =
            |conn_state: &ConnectionState| conn_state.window_after_silence(store, now) >= window;
        let wide = lasting.clone().filter(|(_, conn_state)| is_wide(conn_state)).count();
        // More than one spare would lose its window again. Requests need connections meanwhile.
        if wide + self.busy_lasting > self.usually_busy() || self.idle.len() <= 2 {
            return None;
        }
        let narrow = lasting.filter(|(_, conn_state)| !is_wide(conn_state));
        let (index, _) =
            narrow.max_by_key(|(_, conn_state)| conn_state.window_after_silence(store, now))?;
        Some(self.remove(index, false, None, store, now))
    }

    /// Ends a use of a connection. The connection is given back if it can be used again.
    pub fn release(&mut self, ticket: Ticket, reusable: Option<(C, ConnectionState)>) {
        self.busy_warm -= usize::from(ticket.is_warm);
        self.busy_lasting -= usize::from(ticket.is_lasting);
        self.busy_demand -= usize::from(ticket.is_demand);
        self.busy_with_short_range -= usize::from(ticket.is_short_range);
        self.busy_with_write -= usize::from(ticket.is_write);
        self.idle.extend(reusable);
    }

    /// How many connections to open for waiting requests. Each must be reported when it ends.
    pub fn dials_for_waiters(&mut self, store: &StoreEstimates) -> usize {
        let coming = self.dialing + self.idle.len();
        self.start_dials(self.unserved_waiters().saturating_sub(coming), store)
    }

    /// The waiters that need a further connection. One that is reading a short range will be free
    /// in about a round trip, which is sooner than a new one could serve.
    fn unserved_waiters(&self) -> usize {
        self.waiting().saturating_sub(self.busy_with_short_range)
    }

    fn start_dials(&mut self, wanted: usize, store: &StoreEstimates) -> usize {
        let open = self.dialing + self.idle.len() + self.busy_demand;
        let wanted = wanted.min(self.descriptors.max(MIN_CONNECTIONS.saturating_sub(open)));
        let allowed = (0..wanted).take_while(|_| self.budget.take(store)).count();
        self.dialing += allowed;
        allowed
    }

    pub fn dial_succeeded(&mut self, connection: C, conn_state: ConnectionState) {
        self.dialing -= 1;
        self.idle.push_back((connection, conn_state));
    }

    /// Returns the waiters that should fail: all, unless a busy connection may serve them.
    pub fn dial_failed(&mut self) -> Vec<W> {
        self.dialing -= 1;
        let failing = if self.busy_demand == 0 {
            std::mem::take(&mut self.waiters)
        } else {
            Default::default()
        };
        failing.into_iter().flatten().map(|waiter| waiter.reply).collect()
    }

    /// Closes the idle connections for which `keep` is false.
    pub fn retain_idle(&mut self, mut keep: impl FnMut(&mut C, &ConnectionState) -> bool) {
        self.idle.retain_mut(|(connection, conn_state)| keep(connection, conn_state));
    }

    /// To be called every `interval`. Returns how many spare connections to open.
    pub fn tick(
        &mut self,
        interval: Duration,
        store: &StoreEstimates,
        now: Instant,
        has_left: impl Fn(&W) -> bool,
    ) -> usize {
        self.budget.time_passed(interval, store.is_healthy());
        self.waiters.iter_mut().for_each(|it| it.retain(|waiter| !has_left(&waiter.reply)));
        let peak = self.peak as f64;
        self.peak = self.busy_demand + self.unserved_waiters();
        // Requests that overlap because the store is slow are no reason to keep more connections.
        let rise = if store.is_healthy() { DEMAND_RISE } else { 0.0 };
        if let Some(demand) = &mut self.demand {
            *demand += (peak - *demand) * if peak > *demand { rise } else { DEMAND_FALL };
        }

        let conn_states = self.idle.iter().map(|(_, conn_state)| conn_state);
        let lasting = conn_states.filter(|conn_state| !conn_state.needs_replacement(store, now));
        let recent = lasting.clone().filter(|conn_state| !conn_state.needs_refresh(store, now));
        let wanted_idle = self.target(store).saturating_sub(self.busy_lasting + self.dialing);
        self.to_refresh = wanted_idle.saturating_sub(recent.count());
        let missing = wanted_idle.saturating_sub(lasting.count());
        // One connection at a time is enough to find out when the store accepts them again.
        let limit = if store.last_dial_failed { usize::from(self.dialing == 0) } else { missing };
        self.start_dials(missing.min(limit), store)
    }
}

/// The window to count on for a request that is sent `now`.
fn window_of(
    class: PoolClass,
    conn_state: &ConnectionState,
    store: &StoreEstimates,
    now: Instant,
) -> u64 {
    if class == PoolClass::Tide {
        conn_state.window_after_silence(store, now)
    } else {
        conn_state.window
    }
}
