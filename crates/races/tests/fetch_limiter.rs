//! The replica's fetch limiter loses no wake-up when turns end and waiters give up at the same time.
//!
//! This has no test harness, which would also run the source file's own tests with Shuttle's locks.

#[allow(unused, reason = "the source file's own tests are left out")]
#[path = "../../replica/src/layers/turnstile.rs"]
mod source;

use std::future::{pending, ready};
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use shuttle::future::block_on;
use shuttle::{check_random_with_seed, thread};

use self::source::Turnstile;

/// The limiter's initial limit.
const TURNS: usize = 24;
const SCHEDULES: usize = 5000;

fn fetch(
    limiter: &Arc<Turnstile>,
    work: BoxFuture<'static, Result<(), ()>>,
) -> BoxFuture<'static, ()> {
    let limiter = limiter.clone();
    async move { limiter.pass(Duration::MAX / 2, work).await.unwrap_or(()) }.boxed()
}

/// A fetch that never ends, and has either taken a turn or joined the queue.
fn stuck_fetch(limiter: &Arc<Turnstile>) -> BoxFuture<'static, ()> {
    let mut fetch = fetch(limiter, pending().boxed());
    assert!(fetch.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending());
    fetch
}

/// Only one turn becomes free, so each wake-up must be passed on. Shuttle reports a deadlock if a
/// waiter is left behind.
fn one_free_turn_serves_every_waiter() {
    let limiter = Arc::new(Turnstile::new());
    let mut turns: Vec<_> = (0..TURNS).map(|_| stuck_fetch(&limiter)).collect();
    // A fetch that fails does not raise the limit, which would wake another waiter.
    let waiters = [(); 2].map(|()| fetch(&limiter, ready(Err(())).boxed()));
    let waiters = waiters.map(|fetch| thread::spawn(|| block_on(fetch)));
    let impatient = thread::spawn(move || drop(stuck_fetch(&limiter)));
    turns.pop();
    waiters.into_iter().chain([impatient]).for_each(|thread| thread.join().unwrap());
}

fn main() {
    check_random_with_seed(one_free_turn_serves_every_waiter, 0, SCHEDULES);
}
