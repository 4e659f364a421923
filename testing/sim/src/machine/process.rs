//! A simulated process, which can be paused or killed between any two steps.

use std::future::poll_fn;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_bucket::{Env, Host};
use tokio::time::{Instant, sleep_until};

use super::cpu::{Cpu, Thread};
use super::{CpuCost, Scheduler};
use crate::SimRng;

/// What a correct clock shows when a simulation begins.
const BEGINNING_MS: i64 = 1_800_000_000_000;

/// A machine's wall clock, which may be skewed, and its timer, which may jump or run fast.
///
/// Only the code that reads [`Host::timer`] sees the timer's faults. Timeouts keep the true time.
pub(crate) struct WallClock {
    began: Instant,
    skew_ms: AtomicI64,
    timer: Mutex<Timer>,
}

/// A timer that showed `showed` at the true instant `at`.
struct Timer {
    at: Instant,
    showed: Instant,
    rate: f64,
}

impl WallClock {
    pub fn new() -> Arc<Self> {
        let began = Instant::now();
        let timer = Mutex::new(Timer { at: began, showed: began, rate: 1.0 });
        Arc::new(Self { began, skew_ms: AtomicI64::new(0), timer })
    }

    pub fn timer(&self) -> Instant {
        let timer = self.timer.lock();
        timer.showed + timer.at.elapsed().mul_f64(timer.rate)
    }

    /// Moves the timer forward by `jump`, and lets it run at `rate` from now on.
    pub fn disturb_timer(&self, jump: Duration, rate: f64) {
        let showed = self.timer() + jump;
        *self.timer.lock() = Timer { at: Instant::now(), showed, rate };
    }

    pub fn now_ms(&self) -> u64 {
        let now = BEGINNING_MS + self.began.elapsed().as_millis() as i64;
        (now + self.skew_ms.load(Ordering::Relaxed)).max(0) as u64
    }

    pub fn set_skew(&self, skew_ms: i64) {
        self.skew_ms.store(skew_ms, Ordering::Relaxed);
    }
}

enum State {
    Running,
    /// The process pauses after this many more steps.
    PausingAfter(usize),
    /// Holds the wakers of the tasks that would have run.
    Paused(Vec<Waker>),
    Dead,
}

pub(crate) struct Process {
    pub name: Arc<str>,
    /// Processes are numbered in the order in which they start.
    pub number: u64,
    pub started: Instant,
    this: Weak<Self>,
    scheduler: Arc<Scheduler>,
    clock: Arc<WallClock>,
    cpu: Cpu,
    rng: SimRng,
    state: Mutex<State>,
}

impl Process {
    pub fn start(
        name: &str,
        scheduler: Arc<Scheduler>,
        clock: Arc<WallClock>,
        rng: SimRng,
    ) -> Arc<Self> {
        let (name, state) = (name.into(), Mutex::new(State::Running));
        let (number, started, cpu) = (scheduler.number_process(), Instant::now(), Cpu::default());
        Arc::new_cyclic(|this| Self {
            name,
            number,
            started,
            this: this.clone(),
            scheduler,
            clock,
            cpu,
            rng,
            state,
        })
    }

    /// The machine, as Tidemark's code sees it.
    pub fn env(self: &Arc<Self>) -> Env {
        Env::new(self.clone())
    }

    pub fn is_alive(&self) -> bool {
        !matches!(*self.state.lock(), State::Dead)
    }

    /// Pauses the process once it has taken `steps` more steps.
    pub fn pause_after(&self, steps: usize) {
        let mut state = self.state.lock();
        if let State::Running | State::PausingAfter(_) = *state {
            *state =
                if steps == 0 { State::Paused(Vec::new()) } else { State::PausingAfter(steps) };
        }
    }

    pub fn resume(&self) {
        if self.is_alive()
            && let State::Paused(waiting) = self.replace(State::Running)
        {
            waiting.into_iter().for_each(Waker::wake);
        }
    }

    pub fn kill(&self) {
        self.replace(State::Dead);
        self.scheduler.drop_dead_tasks();
    }

    fn replace(&self, state: State) -> State {
        std::mem::replace(&mut self.state.lock(), state)
    }

    /// Whether a task may go on now. If not, it is woken when it may.
    pub(super) fn may_step(&self, task: &Waker) -> bool {
        let mut state = self.state.lock();
        match &mut *state {
            State::Running => return true,
            State::PausingAfter(0) => *state = State::Paused(vec![task.clone()]),
            State::PausingAfter(steps) => {
                *steps -= 1;
                return true;
            }
            State::Paused(waiting) => waiting.push(task.clone()),
            State::Dead => {}
        }
        false
    }

    /// A point within a step at which the process can be paused.
    pub async fn checkpoint(&self) {
        poll_fn(|cx| if self.may_step(cx.waker()) { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    pub fn set_cpu_cost(&self, cost: CpuCost) {
        self.cpu.set_cost(cost);
    }

    /// Charges the running task's thread for encoding or decoding `size` bytes, and waits for it.
    pub async fn compute(&self, size: usize) {
        self.cpu.charge(|cost| cost.per_byte * size as u32);
        if let Some(until) = self.cpu.busy_until(self.cpu.current_thread()) {
            sleep_until(until).await;
        }
    }

    /// Runs `task`, one step at a time, whenever `thread` is not busy.
    fn spawn_on(&self, thread: Thread, mut task: BoxFuture<'static, ()>) {
        let process = self.this.upgrade().expect("the caller holds it");
        let (owner, mut waiting) = (process.clone(), None);
        let steps = poll_fn(move |context| {
            while let Some(until) = process.cpu.busy_until(thread) {
                ready!(waiting.insert(Box::pin(sleep_until(until))).poll_unpin(context));
            }
            process.cpu.run(thread, || task.poll_unpin(context))
        });
        self.scheduler.spawn(owner, steps.boxed());
    }
}

impl Host for Process {
    fn wall_clock_ms(&self) -> u64 {
        self.clock.now_ms()
    }

    fn timer(&self) -> Instant {
        self.clock.timer()
    }

    fn random(&self) -> u64 {
        self.rng.bits()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.spawn_on(self.cpu.current_thread(), task);
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        self.spawn_on(Thread::Background, task);
    }

    fn spawn_urgent(&self, task: BoxFuture<'static, ()>) {
        self.spawn_on(Thread::Urgent, task);
    }
}
