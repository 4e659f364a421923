//! The replica's fetch limiter loses no wake-up when permits are released and waiters cancel at the
//! same time.

#[path = "../../../crates/replica/src/admission/caller.rs"]
#[expect(dead_code, reason = "these fetches have no token")]
mod caller;
#[path = "../../../crates/replica/src/admission/fetches/concurrency.rs"]
#[expect(dead_code, reason = "the limit is fixed here")]
mod source;

use std::future::{pending, ready};
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use shuttle::future::block_on;
use shuttle::{check_random_with_seed, thread};

use self::caller::Caller;
use self::source::ConcurrencyLimit;

/// The limiter's limit.
const PERMITS: usize = 24;
const NEVER_OVERDUE: Duration = Duration::from_secs(3600);
const SCHEDULES: usize = 5000;

fn fetch(limiter: &Arc<ConcurrencyLimit>, work: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
    let limiter = limiter.clone();
    let fetch = async move {
        let _permit = limiter.acquire(PERMITS, NEVER_OVERDUE, false).await;
        work.await;
    };
    fetch.boxed()
}

/// A fetch that never ends, and has either taken a permit or joined the queue.
fn stuck_fetch(limiter: &Arc<ConcurrencyLimit>) -> BoxFuture<'static, ()> {
    let mut fetch = fetch(limiter, pending().boxed());
    assert!(fetch.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending());
    fetch
}

/// Only one permit becomes free, so each wake-up must be passed on. Shuttle reports a deadlock if a
/// waiter is left behind.
fn one_free_permit_serves_every_waiter() {
    let limiter = Arc::new(ConcurrencyLimit::default());
    let mut permits: Vec<_> = (0..PERMITS).map(|_| stuck_fetch(&limiter)).collect();
    let waiters = [(); 2].map(|()| fetch(&limiter, ready(()).boxed()));
    let waiters = waiters.map(|fetch| thread::spawn(|| block_on(fetch)));
    let cancelling = thread::spawn(move || drop(stuck_fetch(&limiter)));
    permits.pop();
    waiters.into_iter().chain([cancelling]).for_each(|thread| thread.join().unwrap());
}

fn main() {
    check_random_with_seed(one_free_permit_serves_every_waiter, 0, SCHEDULES);
}
