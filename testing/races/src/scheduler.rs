//! Chooses the next thread at random, and sometimes deschedules the running one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shuttle::scheduler::{Schedule, Scheduler, Task, TaskId};

/// The share of threads that are slow. Each run uses one of these.
const SLOW_SHARES: [f64; 3] = [0.05, 0.2, 0.5];
/// The chance of descheduling a thread at one lock. A race needs a few threads to be late while the
/// others go on at full speed, so one rate for all threads finds fewer races.
const SLOW_RATE: f64 = 0.3;
const USUAL_RATE: f64 = 0.002;
/// A thread is descheduled for fewer than 2^n ticks of the clock, for a random n up to this.
const MAX_PAUSE_BITS: u32 = 8;
/// The thread that advances the clock. It runs only when no other thread can.
const CLOCK: usize = 0;
/// The thread that spawns all tasks. It is never descheduled.
const SPAWNER: usize = 1;

/// The schedule of one run.
pub(crate) struct Preempting {
    seed: Option<u64>,
    random: SmallRng,
    slow_share: f64,
    is_slow: BTreeMap<TaskId, bool>,
    enabled: Arc<AtomicBool>,
    ticks: u64,
    /// The descheduled threads. Each goes on when nothing else can run, at its tick or later.
    paused: BTreeMap<TaskId, u64>,
}

impl Preempting {
    /// Threads are descheduled only while `enabled` is true.
    pub fn new(seed: u64, enabled: Arc<AtomicBool>) -> Self {
        Self {
            seed: Some(seed),
            random: SmallRng::seed_from_u64(seed),
            slow_share: SLOW_SHARES[seed as usize % SLOW_SHARES.len()],
            is_slow: BTreeMap::new(),
            enabled,
            ticks: 0,
            paused: BTreeMap::new(),
        }
    }

    fn should_preempt(&mut self, thread: TaskId) -> bool {
        let draw = || self.random.random_bool(self.slow_share);
        let is_slow = *self.is_slow.entry(thread).or_insert_with(draw);
        self.enabled.load(Ordering::Relaxed)
            && thread != TaskId::from(SPAWNER)
            && self.random.random_bool(if is_slow { SLOW_RATE } else { USUAL_RATE })
    }
}

impl Scheduler for Preempting {
    fn new_execution(&mut self) -> Option<Schedule> {
        self.seed.take().map(Schedule::new)
    }

    fn next_task(&mut self, tasks: &[&Task], current: Option<TaskId>, _: bool) -> Option<TaskId> {
        let clock = TaskId::from(CLOCK);
        let mut ready: Vec<_> = tasks.iter().map(|it| it.id()).filter(|&id| id != clock).collect();
        if let Some(current) = current.filter(|current| ready.contains(current))
            && self.should_preempt(current)
        {
            let bits = self.random.random_range(0..=MAX_PAUSE_BITS);
            self.paused.insert(current, self.ticks + self.random.random_range(0..1 << bits));
        }
        let due = ready.iter().find(|id| self.paused.get(id).is_some_and(|&at| at <= self.ticks));
        let due = due.copied();
        ready.retain(|id| !self.paused.contains_key(id));
        if !ready.is_empty() {
            return Some(ready[self.random.random_range(0..ready.len())]);
        }
        match due {
            Some(due) => drop(self.paused.remove(&due)),
            None => self.ticks += 1,
        }
        Some(due.unwrap_or(clock))
    }

    fn next_u64(&mut self) -> u64 {
        self.random.random()
    }
}
