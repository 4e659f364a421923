//! The connections of one class: which one a request gets, and when to open or close one.
//! This module only decides. It does no I/O, and is told the time.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::budget::ConnectionBudget;
use super::class::Class;
use super::observed::Observed;
use super::usage::{INITIAL_WINDOW, Usage};

/// The share of the distance to a tick's peak by which the estimate of demand rises, or falls.
const DEMAND_RISE: f64 = 1.0 / 4.0;
const DEMAND_FALL: f64 = 1.0 / 64.0;
/// The connections to keep for each request of that estimate, before the class's spares.
const HEADROOM: f64 = 1.0 + 1.0 / 16.0;

/// What a request needs from a connection in order not to be delayed.
#[derive(Clone, Copy, Default)]
pub struct Need {
    /// The expected size of the answer.
    pub window: u64,
    /// Whether the class's other connections are likely to have that window, and worth waiting for.
    pub wait_for_window: bool,
}

/// A connection that has been taken from its group, and how the group counts it meanwhile.
pub struct Taken<C> {
    pub connection: C,
    pub usage: Usage,
    pub ticket: Ticket,
}

/// Must be given back to [`Group::release`].
#[derive(Clone, Copy)]
pub struct Ticket {
    is_warm: bool,
    is_lasting: bool,
    is_demand: bool,
}

struct Waiter<W> {
    reply: W,
    need: Need,
    /// From then on it takes any connection.
    deadline: Instant,
}

/// Holds connections of type `C`, and requests that wait for one at a `W`.
pub struct Group<C, W> {
    class: Class,
    /// The most recently used is last.
    idle: VecDeque<(C, Usage)>,
    waiters: VecDeque<Waiter<W>>,
    dialing: usize,
    /// Counts of the tickets that are out, by their flags.
    busy_warm: usize,
    busy_lasting: usize,
    busy_demand: usize,
    /// The most requests at once since the last tick.
    peak: usize,
    /// A moving average of `peak`. `None` until the class is expected to be used.
    demand: Option<f64>,
    /// How many long-idle connections should get a request, to keep them open.
    to_refresh: usize,
    pub budget: ConnectionBudget,
}

impl<C, W> Group<C, W> {
    pub fn new(class: Class) -> Self {
        Self {
            class,
            idle: VecDeque::new(),
            waiters: VecDeque::new(),
            dialing: 0,
            busy_warm: 0,
            busy_lasting: 0,
            busy_demand: 0,
            peak: 0,
            demand: None,
            to_refresh: 0,
            budget: ConnectionBudget::new(),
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
    fn target(&self, store: &Observed) -> usize {
        let for_ready_rate = self.class.ready_rate() * store.round_trip().as_secs_f64();
        let target = (self.usually_busy() + self.class.spares()).max(for_ready_rate as usize);
        if self.demand.is_some() { target } else { 0 }
    }

    /// An idle connection that serves a new request without delay.
    pub fn take(&mut self, need: Need, store: &Observed, now: Instant) -> Option<Taken<C>> {
        if !self.waiters.is_empty() {
            return None;
        }
        let (index, is_warm) = self.choose(need, store, now)?;
        is_warm.then(|| self.remove(index, true, true, store, now))
    }

    /// Queues a request. It waits until `deadline` for a warm connection, rather than take a cold one.
    pub fn wait(&mut self, reply: W, need: Need, deadline: Instant) {
        self.waiters.push_back(Waiter { reply, need, deadline });
        self.peak = self.peak.max(self.busy_demand + self.waiters.len());
    }

    /// The first waiter and its connection, if it should have one now.
    pub fn serve_waiter(
        &mut self,
        store: &Observed,
        now: Instant,
        has_left: impl Fn(&W) -> bool,
    ) -> Option<(W, Taken<C>)> {
        while self.waiters.pop_front_if(|waiter| has_left(&waiter.reply)).is_some() {}
        let &Waiter { need, deadline, .. } = self.waiters.front()?;
        let (index, is_warm) = self.choose(need, store, now)?;
        let warm_one_is_due = self.waiters.len() <= self.busy_warm && now < deadline;
        if !is_warm && warm_one_is_due {
            return None;
        }
        Some((self.waiters.pop_front()?.reply, self.remove(index, is_warm, true, store, now)))
    }

    /// The best idle connection, and whether it is warm enough that waiting for another is no use.
    ///
    /// The most recently used is preferred. So connections reach the limit on requests one after
    /// another, and those that are not needed expire. But tides take turns on the connections that
    /// are wide enough, since a window stays wide only while it is used.
    fn choose(&mut self, need: Need, store: &Observed, now: Instant) -> Option<(usize, bool)> {
        let class = self.class;
        let window = |usage: &Usage| window_of(class, usage, store, now);
        let suits =
            |usage: &Usage| window(usage) >= need.window && usage.is_established(store, now);
        let usages = || self.idle.iter().map(|(_, usage)| usage);
        if self.to_refresh > 0
            && let Some(index) =
                usages().take_while(|usage| usage.needs_refresh(store, now)).position(suits)
        {
            self.to_refresh -= 1;
            return Some((index, true));
        }
        let in_turn = || {
            let lasting = usages().position(|usage| suits(usage) && usage.has_requests_left(store));
            lasting.or_else(|| usages().position(suits))
        };
        let takes_turns = need.wait_for_window && need.window > INITIAL_WINDOW;
        if let Some(index) = if takes_turns { in_turn() } else { usages().rposition(suits) } {
            return Some((index, true));
        }
        let (index, best) = usages().enumerate().max_by_key(|(_, usage)| {
            (usage.is_established(store, now), window(usage), usage.window, Reverse(usage.dialed))
        })?;
        Some((index, best.is_established(store, now) && !need.wait_for_window))
    }

    fn remove(
        &mut self,
        index: usize,
        is_warm: bool,
        is_demand: bool,
        store: &Observed,
        now: Instant,
    ) -> Taken<C> {
        let (connection, mut usage) = self.idle.remove(index).expect("the index was just found");
        usage.window = window_of(self.class, &usage, store, now);
        let ticket = Ticket { is_warm, is_lasting: usage.has_requests_left(store), is_demand };
        self.busy_warm += usize::from(ticket.is_warm);
        self.busy_lasting += usize::from(ticket.is_lasting);
        self.busy_demand += usize::from(ticket.is_demand);
        self.peak = self.peak.max(self.busy_demand);
        Taken { connection, usage, ticket }
    }

    /// An idle connection whose window should be raised to `window`, if too few have that.
    pub fn take_for_warm_up(
        &mut self,
        window: u64,
        store: &Observed,
        now: Instant,
    ) -> Option<Taken<C>> {
        let usages = self.idle.iter().map(|(_, usage)| usage).enumerate();
        let lasting = usages.filter(|(_, usage)| !usage.needs_replacement(store, now));
        let is_wide = |usage: &Usage| usage.window_after_silence(store, now) >= window;
        let wide = lasting.clone().filter(|(_, usage)| is_wide(usage)).count();
        // More than one spare would lose its window again. Requests need connections meanwhile.
        if wide + self.busy_lasting > self.usually_busy() || self.idle.len() <= 2 {
            return None;
        }
        let narrow = lasting.filter(|(_, usage)| !is_wide(usage));
        let (index, _) = narrow.max_by_key(|(_, usage)| usage.window_after_silence(store, now))?;
        Some(self.remove(index, false, false, store, now))
    }

    /// Ends a use of a connection. The connection is given back if it can be used again.
    pub fn release(&mut self, ticket: Ticket, reusable: Option<(C, Usage)>) {
        self.busy_warm -= usize::from(ticket.is_warm);
        self.busy_lasting -= usize::from(ticket.is_lasting);
        self.busy_demand -= usize::from(ticket.is_demand);
        self.idle.extend(reusable);
    }

    /// How many connections to open for waiting requests. Each must be reported when it ends.
    pub fn dials_for_waiters(&mut self, store: &Observed) -> usize {
        self.start_dials(self.waiters.len().saturating_sub(self.dialing + self.idle.len()), store)
    }

    fn start_dials(&mut self, wanted: usize, store: &Observed) -> usize {
        let allowed = (0..wanted).take_while(|_| self.budget.take(store.is_healthy())).count();
        self.dialing += allowed;
        allowed
    }

    pub fn dial_succeeded(&mut self, connection: C, usage: Usage) {
        self.dialing -= 1;
        self.idle.push_back((connection, usage));
    }

    /// Returns the waiters that should fail: all, unless a busy connection may serve them.
    pub fn dial_failed(&mut self) -> Vec<W> {
        self.dialing -= 1;
        let failing = if self.busy_demand == 0 { self.waiters.len() } else { 0 };
        self.waiters.drain(..failing).map(|waiter| waiter.reply).collect()
    }

    /// Closes the idle connections for which `keep` is false.
    pub fn retain_idle(&mut self, mut keep: impl FnMut(&mut C, &Usage) -> bool) {
        self.idle.retain_mut(|(connection, usage)| keep(connection, usage));
    }

    /// To be called every `interval`. Returns how many spare connections to open.
    pub fn tick(
        &mut self,
        interval: Duration,
        store: &Observed,
        now: Instant,
        has_left: impl Fn(&W) -> bool,
    ) -> usize {
        self.budget.time_passed(interval, store.is_healthy());
        self.waiters.retain(|waiter| !has_left(&waiter.reply));
        let peak = std::mem::replace(&mut self.peak, self.busy_demand + self.waiters.len()) as f64;
        // Requests that overlap because the store is slow are no reason to keep more connections.
        let rise = if store.is_healthy() { DEMAND_RISE } else { 0.0 };
        if let Some(demand) = &mut self.demand {
            *demand += (peak - *demand) * if peak > *demand { rise } else { DEMAND_FALL };
        }

        let usages = self.idle.iter().map(|(_, usage)| usage);
        let lasting = usages.filter(|usage| !usage.needs_replacement(store, now));
        let recent = lasting.clone().filter(|usage| !usage.needs_refresh(store, now));
        let wanted_idle = self.target(store).saturating_sub(self.busy_lasting + self.dialing);
        self.to_refresh = wanted_idle.saturating_sub(recent.count());
        let missing = wanted_idle.saturating_sub(lasting.count());
        // One connection at a time is enough to find out when the store accepts them again.
        let limit = if store.last_dial_failed { usize::from(self.dialing == 0) } else { missing };
        self.start_dials(missing.min(limit), store)
    }
}

/// The window to count on for a request that is sent `now`.
fn window_of(class: Class, usage: &Usage, store: &Observed, now: Instant) -> u64 {
    if class == Class::Tide { usage.window_after_silence(store, now) } else { usage.window }
}
