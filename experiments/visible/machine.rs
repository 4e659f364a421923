//! A machine on virtual time, whose process may have to wait for a core.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::ready;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_bucket::{Env, Host};
use tokio::time::{Instant, sleep_until};

/// How long a process keeps a core that it has waited for.
const TIME_SLICE: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct Machine {
    epoch: Instant,
    /// From when on each wake-up waits for a core, and for how long on average.
    shortage: Option<(Instant, Duration)>,
    /// When the process has last got a core, or will.
    runs_at: Arc<Mutex<Instant>>,
}

impl Machine {
    pub fn env(epoch: Instant, shortage: Option<(Instant, Duration)>) -> Env {
        Env::new(Arc::new(Self { epoch, shortage, runs_at: Arc::new(epoch.into()) }))
    }

    fn next_run(&self, mean_wait: Duration) -> Instant {
        let (mut runs_at, now) = (self.runs_at.lock(), Instant::now());
        if now > *runs_at + TIME_SLICE {
            *runs_at = now + mean_wait.mul_f64(-(1.0 - rand::random::<f64>()).ln());
        }
        *runs_at
    }
}

impl Host for Machine {
    fn wall_clock_ms(&self) -> u64 {
        1_800_000_000_000 + self.epoch.elapsed().as_millis() as u64
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let Some((begins, mean_wait)) = self.shortage else { return drop(tokio::spawn(task)) };
        let (machine, mut wait) = (self.clone(), Box::pin(sleep_until(begins)));
        tokio::spawn(poll_fn(move |context| {
            if Instant::now() >= begins
                && let runs_at = machine.next_run(mean_wait)
                && runs_at > Instant::now()
            {
                wait.as_mut().reset(runs_at);
                ready!(wait.poll_unpin(context));
            }
            task.poll_unpin(context)
        }));
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
}
