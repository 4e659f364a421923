//! Serving threads, which take the connections over while the main thread is busy.
//!
//! One thread is the cheapest way to serve a light load, since it never wakes another. So all
//! connections begin on the main thread, beside the process's other tasks. When that is busy they all
//! leave it, for as few further threads as have room for them, and later they return.
//!
//! This is the thread-per-core model, with connection migration in place of work stealing. Each
//! thread has a single-threaded runtime, and starts when it is first needed. A connection moves
//! between two polls, with its requests in progress. `placement` has the rules, and
//! `journal/serving-threads.md` the other designs.

mod placement;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::io;
use std::mem::ManuallyDrop;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout};

use self::placement::{MAIN, Placement, Sample};
use super::connection::Connection;
use super::listener::CHECK_INTERVAL;

/// What serving threads need from their program.
pub trait ThreadHost: Send + Sync + 'static {
    /// A single-threaded runtime for a new thread.
    fn runtime(&self) -> io::Result<Runtime>;

    /// Is called on a new thread, inside its runtime, before it serves a connection.
    fn prepare_thread(&self);

    /// The CPU time that the calling thread has used.
    fn cpu_time(&self) -> Duration;

    /// The time for which the calling thread has been ready to run, and has had no core.
    fn core_wait(&self) -> Duration;

    /// Whether requests are waiting for the calling thread.
    fn has_queue(&self) -> bool;
}

/// The threads of one server. There is only the main thread until [`Self::allow`] is called.
#[derive(Clone)]
pub struct ServingThreads(Arc<Shared>);

struct Shared {
    main: Arc<Thread>,
    host: OnceLock<Box<dyn ThreadHost>>,
    state: Mutex<State>,
    stopped: SetOnce<()>,
}

struct State {
    placement: Placement,
    /// The serving threads, by their numbers from 1.
    started: Vec<(Arc<Thread>, JoinHandle<()>)>,
}

struct Thread {
    number: usize,
    runtime: Handle,
    /// How often its load has been measured.
    samples: AtomicU64,
    last_reading: Mutex<Option<Reading>>,
    /// The time that its connections have taken.
    polled_ns: AtomicU64,
}

/// A thread's counters at one moment.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    cpu_time: Duration,
    /// This costs more to read, and is needed only while requests queue.
    core_wait: Option<Duration>,
}

/// Stops the serving threads when it is dropped. That must be before the main runtime ends, since a
/// connection that has moved still uses its timers.
#[must_use = "dropping it stops the threads"]
pub struct StopGuard(ServingThreads);

impl ServingThreads {
    /// The caller's thread is the main one.
    pub fn with_main() -> Self {
        Self(Arc::new(Shared {
            main: Thread::new(MAIN, Handle::current()),
            host: OnceLock::new(),
            state: Mutex::new(State { placement: Placement::new(0), started: Vec::new() }),
            stopped: SetOnce::new(),
        }))
    }

    /// Lets up to `max` serving threads start. The main runtime must have one thread.
    pub fn allow(&self, max: usize, host: impl ThreadHost) -> StopGuard {
        assert!(self.0.host.set(Box::new(host)).is_ok(), "threads are allowed once");
        self.0.state.lock().placement = Placement::new(max);
        StopGuard(self.clone())
    }

    /// Measures the load of the main thread, which must call this once in each [`CHECK_INTERVAL`].
    pub(super) fn sample_main(&self) {
        self.sample(&self.0.main);
    }

    fn sample(&self, thread: &Thread) {
        let Some(host) = self.0.host.get() else { return };
        let core_wait = host.has_queue().then(|| host.core_wait());
        let now = Reading { at: Instant::now(), cpu_time: host.cpu_time(), core_wait };
        let Some(last) = thread.last_reading.lock().replace(now) else { return };
        let part = |(to, from): (Duration, _)| {
            to.saturating_sub(from).div_duration_f32(now.at - last.at).min(1.0)
        };
        let sample = Sample {
            load: part((now.cpu_time, last.cpu_time)),
            core_wait_with_queue: now.core_wait.zip(last.core_wait).map(part),
        };
        self.0.state.lock().placement.record(thread.number, sample);
        thread.samples.fetch_add(1, Relaxed);
    }

    /// Runs `serving`, which serves `connection`. The result is polled on the main thread, and ends
    /// early if the connection moves.
    pub(super) fn serve(
        &self,
        connection: Arc<Connection>,
        serving: BoxFuture<'static, ()>,
    ) -> BoxFuture<'static, ()> {
        self.clone().serve_on(self.0.main.clone(), None, connection, serving)
    }

    /// The connection's thread is chosen anew after each sample. It was last `placed` at that one.
    fn serve_on(
        self,
        thread: Arc<Thread>,
        mut placed: Option<u64>,
        connection: Arc<Connection>,
        mut serving: BoxFuture<'static, ()>,
    ) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let (mut own_ns, mut all_ns_before) = (0, thread.polled_ns.load(Relaxed));
            let until_moved = poll_fn(|context| {
                let samples = Some(thread.samples.load(Relaxed));
                // A provisional connection stays within the time that its scheduler allows.
                if placed != samples && connection.is_confirmed() {
                    let all_ns = thread.polled_ns.load(Relaxed);
                    let part = own_ns as f32 / (all_ns - all_ns_before).max(1) as f32;
                    (placed, own_ns, all_ns_before) = (samples, 0, all_ns);
                    if let Some(other) = self.place(thread.number, part) {
                        return Poll::Ready(Some(other));
                    }
                }
                let began = Instant::now();
                let served = serving.as_mut().poll(context);
                let took_ns = began.elapsed().as_nanos() as u64;
                own_ns += took_ns;
                thread.polled_ns.fetch_add(took_ns, Relaxed);
                served.map(|()| None)
            });
            let Some(other) = until_moved.await else { return };
            other.runtime.clone().spawn(async move {
                connection.socket.register_here().await;
                let placed = Some(other.samples.load(Relaxed));
                self.serve_on(other, placed, connection, serving).await;
            });
        })
    }

    /// The thread to which a connection should move, as in [`Placement::place`].
    fn place(&self, from: usize, part: f32) -> Option<Arc<Thread>> {
        let State { placement, started } = &mut *self.0.state.lock();
        let to = placement.place(from, part);
        if to == from || self.0.stopped.initialized() {
            return None;
        }
        while started.len() < to {
            match self.start(started.len() + 1) {
                Ok(thread) => started.push(thread),
                Err(error) => {
                    tracing::warn!(%error, "cannot start another thread for requests");
                    placement.give_up_from(started.len() + 1);
                    return None;
                }
            }
        }
        Some(if to == MAIN { self.0.main.clone() } else { started[to - 1].0.clone() })
    }

    fn start(&self, number: usize) -> io::Result<(Arc<Thread>, JoinHandle<()>)> {
        // The runtime never ends, since tasks on other threads may use its timers and sockets.
        let runtime = ManuallyDrop::new(self.host().runtime()?);
        let thread = Thread::new(number, runtime.handle().clone());
        let running = self.clone().run(thread.clone());
        let builder = std::thread::Builder::new().name("tidemark-serve".into());
        Ok((thread, builder.spawn(move || runtime.block_on(running))?))
    }

    /// The main task of a serving thread. Its runtime polls this before any other.
    async fn run(self, thread: Arc<Thread>) {
        self.host().prepare_thread();
        self.sample(&thread);
        while timeout(CHECK_INTERVAL, self.0.stopped.wait()).await.is_err() {
            self.sample(&thread);
        }
    }

    fn host(&self) -> &dyn ThreadHost {
        &**self.0.host.get().expect("threads start only once they are allowed")
    }
}

impl Thread {
    fn new(number: usize, runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            number,
            runtime,
            samples: AtomicU64::new(0),
            last_reading: Mutex::new(None),
            polled_ns: AtomicU64::new(0),
        })
    }
}

impl Drop for StopGuard {
    fn drop(&mut self) {
        let Shared { state, stopped, .. } = &*self.0.0;
        stopped.set(()).ok();
        let started = std::mem::take(&mut state.lock().started);
        for (_, thread) in started {
            thread.join().ok();
        }
    }
}
