use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::MAX_FETCHES;
use super::concurrency::ConcurrencyLimit;
use super::rate::{RateLimit, Throttling};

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
    let (limit, start, in_flight) =
        (ConcurrencyLimit::new(MAX_FETCHES), Instant::now(), Cell::new(0));
    let peaks = vec![Cell::new(0); seconds as usize + 6];
    let fetch = async |number| {
        let _permit = limit.acquire(FAR, 5000, false).await;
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
    let (limit, start) = (ConcurrencyLimit::new(100), Instant::now());
    let fetch = async |is_for_watch| {
        let _permit = limit.acquire(FAR, 5000, is_for_watch).await;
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
    let (times, peaks) = offer(200, 40, |_, second| if second < 20 { 2000 } else { 250 }).await;
    assert!(peaks[10..20].iter().all(|&peak| peak <= 16), "{peaks:?}");
    assert!(times[30 * 200..].iter().all(|&time| time < Duration::from_millis(260)));
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_built_up_during_an_outage_clears() {
    let (times, peaks) = offer(200, 30, |_, second| if second < 10 { 60_000 } else { 300 }).await;
    assert!(peaks[2..10].iter().all(|&peak| peak <= 16), "{peaks:?}");
    assert!(times[20 * 200..].iter().all(|&time| time < Duration::from_secs(5)));
}

/// What a store counted in one second.
#[derive(Clone, Copy, Debug, Default)]
struct Second {
    sent: u32,
    throttled: u32,
    cold_served: u32,
}

/// A fleet in three regions. Each replica makes 10 GETs a second for tides, and wants `demand` for
/// cold reads. `capacity` gives the GETs that the store serves in each second.
fn run_fleet(replicas: usize, demand: f64, capacity: &[f64]) -> Vec<Second> {
    const STEP: Duration = Duration::from_millis(2);
    let (start, step) = (Instant::now(), STEP.as_secs_f64());
    let mut draws = 0u64;
    let mut chance = |rate: f64| {
        draws += 1;
        (xxhash_rust::xxh3::xxh3_64(&draws.to_le_bytes()) as f64) < rate * step * u64::MAX as f64
    };
    let replica = |_| (RateLimit::new(start), 0, VecDeque::<Instant>::new());
    let mut fleet: Vec<_> = (0..replicas).map(replica).collect();
    let (mut seconds, mut tokens) = (vec![Second::default(); capacity.len()], capacity[0]);
    for elapsed in (0..).map(|n| STEP * n).take_while(|it| it.as_secs() < capacity.len() as u64) {
        let (now, second) = (start + elapsed, elapsed.as_secs() as usize);
        tokens = capacity[second].min(tokens + capacity[second] * step);
        let first = (elapsed.as_millis() * 7919) as usize;
        for number in (first..first + replicas).map(|number| number % replicas) {
            let (limit, total, answers_due) = &mut fleet[number];
            let distance = Duration::from_millis([12, 86, 210][number % 3]);
            while answers_due.pop_front_if(|due| *due <= now).is_some() {
                *total += 1;
            }
            let is_cold = chance(demand) && {
                limit.update(now, Throttling { is_active: *total >= 3, total: *total, distance });
                limit.wait_for_read().is_none()
            };
            if is_cold {
                limit.count_fetch();
            }
            for is_cold in [is_cold.then_some(true), chance(10.0).then_some(false)].iter().flatten()
            {
                seconds[second].sent += 1;
                if tokens >= 1.0 {
                    tokens -= 1.0;
                    seconds[second].cold_served += u32::from(*is_cold);
                } else {
                    seconds[second].throttled += 1;
                    answers_due.push_back(now + distance);
                }
            }
        }
    }
    seconds
}

fn mean(seconds: &[Second], count: fn(&Second) -> u32) -> f64 {
    f64::from(seconds.iter().map(count).sum::<u32>()) / seconds.len() as f64
}

fn throttled_share(seconds: &[Second]) -> f64 {
    mean(seconds, |it| it.throttled) / mean(seconds, |it| it.sent)
}

#[tokio::test(start_paused = true)]
async fn a_fleet_shares_what_tides_leave_of_a_partition() {
    for demand in [25.0, 200.0] {
        let seconds = run_fleet(300, demand, &[5500.0; 60]);
        assert!(throttled_share(&seconds[2..8]) < 0.03, "{seconds:?}");
        assert!(throttled_share(&seconds[10..]) < 0.03, "{seconds:?}");
        assert!(mean(&seconds[10..], |it| it.cold_served) > 2200.0, "{seconds:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fleet_that_backed_off_too_far_recovers_without_swinging() {
    let seconds = run_fleet(300, 130.0, &[[2000.0; 5].as_slice(), &[5500.0; 45]].concat());
    assert!(throttled_share(&seconds[6..]) < 0.04, "{seconds:?}");
    assert!(mean(&seconds[12..], |it| it.cold_served) > 2200.0, "{seconds:?}");
}

#[tokio::test(start_paused = true)]
async fn the_limit_goes_when_the_store_has_room_again() {
    let seconds = run_fleet(30, 100.0, &[[550.0; 20], [50_000.0; 20]].concat());
    assert!(mean(&seconds[30..], |it| it.cold_served) > 2900.0, "{seconds:?}");
}
