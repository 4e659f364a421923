//! A single-threaded executor that picks the next task at random, from the seed.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::task::coop::has_budget_remaining;
use tokio::time::Instant;

use super::Process;
use crate::{Promise, SimRng, Violation, trace};

/// Computing takes no virtual time, so a loop that never waits would stop the clock forever.
const MAX_STEPS_PER_INSTANT: u64 = 200_000;

type TaskId = u64;

struct Task {
    future: BoxFuture<'static, ()>,
    waker: Waker,
    process: Arc<Process>,
}

pub(crate) struct Scheduler {
    rng: SimRng,
    next_id: AtomicU64,
    next_process: AtomicU64,
    /// All tasks except the one that is running.
    tasks: Mutex<BTreeMap<TaskId, Task>>,
    ready: Arc<Ready>,
}

/// The tasks that can go on. They are kept sorted, because tokio's channels wake their listeners
/// in an order that is really random.
#[derive(Default)]
struct Ready {
    ids: Mutex<Vec<TaskId>>,
    scheduler: AtomicWaker,
}

struct TaskWaker {
    id: TaskId,
    ready: Arc<Ready>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        let mut ids = self.ready.ids.lock();
        if let Err(at) = ids.binary_search(&self.id) {
            ids.insert(at, self.id);
        }
        self.ready.scheduler.wake();
    }
}

impl Scheduler {
    pub fn new(rng: SimRng) -> Self {
        let (next_id, next_process, tasks, ready) = Default::default();
        Self { rng, next_id, next_process, tasks, ready }
    }

    /// The number that the next process to start will have.
    pub fn next_process(&self) -> u64 {
        self.next_process.load(Ordering::Relaxed)
    }

    pub(super) fn number_process(&self) -> u64 {
        self.next_process.fetch_add(1, Ordering::Relaxed)
    }

    pub(super) fn spawn(&self, process: Arc<Process>, future: BoxFuture<'static, ()>) {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let waker = Waker::from(Arc::new(TaskWaker { id, ready: self.ready.clone() }));
        waker.wake_by_ref();
        self.tasks.lock().insert(id, Task { future, waker, process });
    }

    /// Runs tasks forever, unless they spin.
    pub async fn run(&self) -> Violation {
        let (mut instant, mut steps) = (Instant::now(), 0);
        poll_fn(|context| {
            let now = Instant::now();
            if std::mem::replace(&mut instant, now) != now {
                steps = 0;
            }
            while let Some((id, task)) = self.pick() {
                steps += 1;
                if steps > MAX_STEPS_PER_INSTANT {
                    let detail = format!("{} spins without waiting", task.process.name);
                    return Poll::Ready(Violation { promise: Promise::NoCrash, detail });
                }
                self.step(id, task);
                if !has_budget_remaining() {
                    context.waker().wake_by_ref();
                    break;
                }
            }
            self.ready.scheduler.register(context.waker());
            Poll::Pending
        })
        .await
    }

    fn pick(&self) -> Option<(TaskId, Task)> {
        let mut ids = self.ready.ids.lock();
        while !ids.is_empty() {
            let at = if ids.len() == 1 { 0 } else { self.rng.below(ids.len()) };
            if let Some(task) = self.tasks.lock().remove_entry(&ids.remove(at)) {
                return Some(task);
            }
        }
        None
    }

    fn step(&self, id: TaskId, mut task: Task) {
        if task.process.may_step(&task.waker) {
            trace::set_actor(Some(task.process.name.clone()));
            let finished = task.future.as_mut().poll(&mut Context::from_waker(&task.waker));
            trace::set_actor(None);
            if finished.is_ready() {
                return;
            }
        }
        if task.process.is_alive() {
            self.tasks.lock().insert(id, task);
        }
    }

    /// Drops the tasks of killed processes.
    pub(super) fn drop_dead_tasks(&self) {
        let dead = |_: &TaskId, task: &mut Task| !task.process.is_alive();
        let dead: Vec<_> = self.tasks.lock().extract_if(.., dead).collect();
        drop(dead);
    }

    /// Drops every task. They refer to the scheduler, so nothing is freed without this.
    pub fn clear(&self) {
        let tasks = std::mem::take(&mut *self.tasks.lock());
        drop(tasks);
    }
}
