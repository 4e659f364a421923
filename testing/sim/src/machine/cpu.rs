//! Charging virtual time for computation.
//!
//! Measured CPU time would make a seed unrepeatable, so work is estimated from what can be counted:
//! the steps that a thread takes, and the bytes that it sends to the bucket or receives from it.
//! While a thread is busy, none of its tasks run, timers included.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Timers are no finer than this, so a smaller charge is carried over to the next step.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// What computation costs on one machine. By default it is free.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuCost {
    /// The cost of running a task from one `await` to the next.
    pub per_step: Duration,
    /// The cost of encoding or decoding one byte that goes to the bucket or comes from it.
    pub per_byte: Duration,
}

/// The threads of a process.
#[derive(Clone, Copy, Default)]
pub(super) enum Thread {
    #[default]
    Serving,
    Background,
    Urgent,
}

/// The threads of one process.
#[derive(Default)]
pub(super) struct Cpu(Mutex<State>);

#[derive(Default)]
struct State {
    cost: CpuCost,
    /// The thread of the task that is running. Calls from outside belong to the serving thread.
    current: Thread,
    busy_until: [Option<Instant>; 3],
}

impl Cpu {
    pub fn set_cost(&self, cost: CpuCost) {
        self.0.lock().cost = cost;
    }

    pub fn current_thread(&self) -> Thread {
        self.0.lock().current
    }

    /// When `thread` can take its next step, if it cannot now.
    pub fn busy_until(&self, thread: Thread) -> Option<Instant> {
        let until = self.0.lock().busy_until[thread as usize];
        until.filter(|&until| until >= Instant::now() + TIMER_RESOLUTION)
    }

    /// Runs one `step` of a task on `thread`, and charges for it.
    pub fn run<T>(&self, thread: Thread, step: impl FnOnce() -> T) -> T {
        self.0.lock().current = thread;
        let result = step();
        self.charge(|cost| cost.per_step);
        self.0.lock().current = Thread::Serving;
        result
    }

    /// Adds work to the current thread.
    pub fn charge(&self, work: impl FnOnce(CpuCost) -> Duration) {
        let State { cost, current, busy_until } = &mut *self.0.lock();
        let (work, until) = (work(*cost), &mut busy_until[*current as usize]);
        if !work.is_zero() {
            let now = Instant::now();
            *until = Some(until.map_or(now, |until| until.max(now)) + work);
        }
    }
}
