//! Dependency injection for deterministic simulation: the wall clock, randomness and threads.
//!
//! Elapsed time comes from `tokio::time`, which a simulator can pause and advance.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::FutureExt;
use futures::future::{AbortHandle, BoxFuture, Fuse};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// What a process needs from its machine.
pub trait Host: Send + Sync + 'static {
    /// The wall clock, in milliseconds since 1970. The clock may be wrong, and may jump.
    fn wall_clock_ms(&self) -> u64;
    /// The monotonic timer, for code that computes a time of day from it. It may jump forward, or
    /// run at a wrong rate. A real machine has only the timer of `tokio::time`.
    fn timer(&self) -> Instant {
        Instant::now()
    }
    /// 64 random bits.
    fn random(&self) -> u64;
    /// Runs `task` on the threads that the caller is on.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs `task` on low-priority background threads, where heavy computation delays no request.
    fn spawn_background(&self, task: BoxFuture<'static, ()>);
    /// Runs `task` on separate threads at normal priority, where heavy computation delays no
    /// request, and no background work delays the task.
    fn spawn_urgent(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
}

/// A shared [`Host`].
#[derive(Clone)]
pub struct Env(Arc<dyn Host>);

impl Env {
    /// Runs on `host`.
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self(host)
    }

    /// The real machine. It starts `background_threads` threads when it is first given background
    /// work, and as many for urgent work. With 0, all work shares the caller's threads, which suits
    /// a test that pauses time.
    pub fn system(background_threads: usize) -> Self {
        Self(Arc::new(System {
            background_threads,
            background: OnceLock::new(),
            urgent: OnceLock::new(),
        }))
    }

    /// See [`Host::wall_clock_ms`].
    pub fn wall_clock_ms(&self) -> u64 {
        self.0.wall_clock_ms()
    }

    /// See [`Host::timer`].
    pub fn timer(&self) -> Instant {
        self.0.timer()
    }

    /// See [`Host::random`].
    pub fn random(&self) -> u64 {
        self.0.random()
    }

    /// A random duration from half of `pause` to one and a half times it.
    pub fn jittered(&self, pause: Duration) -> Duration {
        pause.mul_f64(0.5 + (self.random() % 1024) as f64 / 1024.0)
    }

    /// See [`Host::spawn`].
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, future) = Task::new(work);
        self.0.spawn(future);
        task
    }

    /// As [`Self::spawn`], for `work` that ends by itself and that nobody waits for.
    pub fn spawn_detached(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(work.boxed());
    }

    /// See [`Host::spawn_background`].
    pub fn spawn_background<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, future) = Task::new(work);
        self.0.spawn_background(future);
        task
    }

    /// See [`Host::spawn_urgent`].
    pub fn spawn_urgent<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, future) = Task::new(work);
        self.0.spawn_urgent(future);
        task
    }
}

/// A running task. Await it for its result; drop it to stop it.
#[must_use = "dropping a task stops it"]
pub struct Task<T> {
    result: Fuse<oneshot::Receiver<T>>,
    abort: AbortHandle,
}

impl<T: Send + 'static> Task<T> {
    fn new(work: impl Future<Output = T> + Send + 'static) -> (Self, BoxFuture<'static, ()>) {
        let (sender, result) = oneshot::channel();
        let (future, abort) = futures::future::abortable(work.map(|done| sender.send(done).ok()));
        (Self { result: result.fuse(), abort }, future.map(drop).boxed())
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match self.result.poll_unpin(context) {
            Poll::Ready(Ok(done)) => Poll::Ready(done),
            // A task ends without a result only when its whole process is shutting down.
            Poll::Ready(Err(_)) | Poll::Pending => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.abort.abort();
    }
}

struct System {
    background_threads: usize,
    background: OnceLock<Runtime>,
    urgent: OnceLock<Runtime>,
}

impl System {
    /// Runs `task` on `threads`, which are started if need be. While they cannot be, for lack of
    /// file descriptors, the task runs on the caller's threads.
    fn spawn_on(
        &self,
        threads: &OnceLock<Runtime>,
        name: &str,
        on_start: fn(),
        task: BoxFuture<'static, ()>,
    ) {
        if self.background_threads > 0 && threads.get().is_none() {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(self.background_threads).thread_name(name);
            match builder.on_thread_start(on_start).enable_all().build() {
                // Another thread may have been quicker.
                Ok(runtime) => threads.set(runtime).unwrap_or_else(Runtime::shutdown_background),
                Err(error) => tracing::warn!(%error, "cannot start threads"),
            }
        }
        match threads.get() {
            Some(threads) => drop(threads.spawn(task)),
            None => self.spawn(task),
        }
    }
}

#[allow(clippy::disallowed_methods, reason = "the one place that may use the real machine")]
impl Host for System {
    fn wall_clock_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        self.spawn_on(&self.background, "tidemark-bulk", lower_priority, task);
    }

    fn spawn_urgent(&self, task: BoxFuture<'static, ()>) {
        self.spawn_on(&self.urgent, "tidemark-urgent", || (), task);
    }
}

impl Drop for System {
    fn drop(&mut self) {
        for runtime in [self.background.take(), self.urgent.take()].into_iter().flatten() {
            runtime.shutdown_background();
        }
    }
}

/// Lowers the calling thread's priority, where priorities belong to threads.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    rustix::process::nice(5).ok();
}
