use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::concurrency::{ConcurrencyLimit, limit_for, overdue_after};
use super::rate_queue::RateQueue;
use crate::Caller;

const FAR: Duration = Duration::from_millis(200);

/// Makes `rate` fetches a second for `seconds`, each given up after five seconds. `latency` gives a
/// fetch's time in ms, from its number and the second in which it is sent. Returns the time that
/// each took, and the most that were in flight in each second.
async fn offer(
    rate: u64,
    seconds: u64,
    latency: impl Fn(u64, u64) -> u64,
) -> (Vec<Duration>, Vec<usize>) {
    struct InFlight<'a>(&'a Cell<usize>);
    impl Drop for InFlight<'_> {
        fn drop(&mut self) {
            self.0.update(|count| count - 1);
        }
    }
    let (limit, start, in_flight) = (ConcurrencyLimit::default(), Instant::now(), Cell::new(0));
    let peaks = vec![Cell::new(0); seconds as usize + 6];
    let fetch = async |number| {
        let _permit = limit.acquire(limit_for(FAR, 1), overdue_after(FAR, 5000), false).await;
        let (_counted, second) = (InFlight(&in_flight), start.elapsed().as_secs());
        in_flight.update(|count| count + 1);
        peaks[second as usize].update(|peak| peak.max(in_flight.get()));
        sleep(Duration::from_millis(latency(number, second))).await;
    };
    let read = async |number: u64| {
        sleep(Duration::from_micros(number * 1_000_000 / rate)).await;
        let began = Instant::now();
        timeout(Duration::from_secs(5), fetch(number)).await.ok();
        began.elapsed()
    };
    let times = tokio::task::unconstrained(join_all((0..rate * seconds).map(read))).await;
    (times, peaks.iter().map(Cell::get).collect())
}

#[tokio::test(start_paused = true)]
async fn a_sudden_load_with_jitter_and_new_connections_does_not_queue() {
    let latency = |number, second| match number % 25 {
        _ if second == 0 => 650,
        0 => 700,
        other => 210 + 6 * other,
    };
    let (times, _) = offer(2000, 5, latency).await;
    assert!(times.iter().all(|&time| time < Duration::from_millis(710)));
}

#[tokio::test(start_paused = true)]
async fn a_request_does_not_wait_behind_the_fetches_of_a_watch() {
    let (limit, start) = (ConcurrencyLimit::default(), Instant::now());
    let fetch = async |is_for_watch| {
        let _permit = limit.acquire(100, overdue_after(FAR, 5000), is_for_watch).await;
        sleep(FAR).await;
        start.elapsed()
    };
    let kinds = [true; 999].into_iter().chain([false]);
    let times = tokio::task::unconstrained(join_all(kinds.map(fetch))).await;
    assert_eq!(times[999], 2 * FAR);
    assert_eq!(times[998], 10 * FAR, "the watch must get every permit that no request needs");
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_gets_few_connections_until_it_recovers() {
    let latency = |_, second| if second < 20 { 2000 } else { 250 };
    let (times, peaks) = offer(200, 40, latency).await;
    assert!(peaks[10..20].iter().all(|&peak| peak <= 16), "{peaks:?}");
    assert!(times[30 * 200..].iter().all(|&time| time < Duration::from_millis(260)));
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_built_up_during_an_outage_clears() {
    let latency = |_, second| if second < 10 { 60_000 } else { 300 };
    let (times, peaks) = offer(200, 30, latency).await;
    assert!(peaks[2..10].iter().all(|&peak| peak <= 16), "{peaks:?}");
    assert!(times[20 * 200..].iter().all(|&time| time < Duration::from_secs(5)));
}

#[test]
fn a_large_fleet_that_shares_the_rate_needs_no_more_connections_than_a_small_one() {
    let in_flight = |replicas| replicas * limit_for(FAR, replicas);
    assert_eq!(limit_for(FAR, 8), limit_for(FAR, 1));
    assert!(
        [100, 300, 1000].into_iter().all(|replicas| in_flight(replicas) <= in_flight(9) + 1000)
    );
}

/// Runs `work` 999 times for one token, and then once for another.
async fn flood_and_one_more<T>(work: impl AsyncFn() -> T) -> Vec<T> {
    let run = |token| Caller::run(Some(Caller { token, must_share: true }), work());
    tokio::task::unconstrained(join_all([1; 999].into_iter().chain([2]).map(run))).await
}

#[tokio::test(start_paused = true)]
async fn a_token_does_not_wait_behind_the_fetches_of_another() {
    let (limit, start) = (ConcurrencyLimit::default(), Instant::now());
    let times = flood_and_one_more(async || {
        let _permit = limit.acquire(100, overdue_after(FAR, 5000), false).await;
        sleep(FAR).await;
        start.elapsed()
    });
    assert_eq!(times.await[998..], [10 * FAR, 2 * FAR]);
}

#[tokio::test(start_paused = true)]
async fn one_read_of_each_token_may_wait_for_a_limited_rate() {
    let queue = RateQueue::default();
    for _ in 0..2 {
        let admitted = flood_and_one_more(async || {
            let turn = queue.wait_behind_others().await;
            sleep(super::MAX_DEBT).await;
            turn.is_some()
        })
        .await;
        assert_eq!(Vec::from_iter((0..1000).filter(|&read| admitted[read])), [0, 999]);
    }
}
