use std::ops::Range;

use tidemark_bucket::format::RequestCount;

use super::*;

const REPLICAS: LogId = 300;
const USUAL_GAP: Duration = Duration::from_millis(50);
const STEP: Duration = Duration::from_millis(100);

/// What happened in one step.
#[derive(Clone, Copy, Debug)]
struct Step {
    gap: Duration,
    is_limited: bool,
    /// The GETs of this step.
    sent: f64,
    throttled: f64,
    /// Successful fetches a second.
    fetches: f64,
}

/// A fleet whose log `n` wants `demand(n)` fetches a second, besides two GETs for each gap. The store
/// serves `capacity(ms)` GETs a second, and saves them up for a second. A decision takes 0.6 s to act.
fn run(seconds: u64, demand: impl Fn(LogId) -> f64, capacity: impl Fn(u64) -> f64) -> Vec<Step> {
    let (start, step) = (Instant::now(), STEP.as_secs_f64());
    let mut throttling = Throttling::new(start, Duration::ZERO, Duration::ZERO);
    let mut decisions = vec![(USUAL_GAP, Duration::ZERO); 6];
    let mut tokens = capacity(0);
    // The fractions differ, so that the replicas do not all fetch in the same step.
    let mut fetched: Vec<_> =
        (0..REPLICAS).map(|log| f64::from(log) / f64::from(REPLICAS)).collect();
    let take_step = |number: u32| {
        let (gap, interval) = decisions[number as usize];
        let fetches = |log| demand(log).min(interval.as_secs_f64().recip());
        let all_fetches: f64 = (0..REPLICAS).map(fetches).sum();
        let wanted = (all_fetches + 2.0 * f64::from(REPLICAS) / gap.as_secs_f64()) * step;
        let capacity = capacity(u64::from(number) * 100);
        tokens = capacity.min(tokens + capacity * step);
        let served_share = (tokens / wanted).min(1.0);
        tokens -= wanted * served_share;

        for log in 0..REPLICAS {
            let before = fetched[log as usize] as u32;
            fetched[log as usize] += fetches(log) * served_share * step;
            let fetches = fetched[log as usize] as u32 - before;
            let refused_reads = ((demand(log) * step) as u32).saturating_sub(fetches);
            let report =
                StoreReport { fetches, refused_reads, period_ms: 100, ..Default::default() };
            throttling.record(log, report);
        }
        let throttled_share = 1.0 - served_share;
        let reads = RequestCount {
            served: (wanted * served_share) as u32,
            throttled: (wanted * throttled_share) as u32,
        };
        let counts = RequestCounts { reads, ..RequestCounts::default() };
        throttling.update(start + STEP * number, counts, USUAL_GAP, REPLICAS as usize);
        decisions.push((throttling.min_gap().max(USUAL_GAP), throttling.fetch_interval()));
        let (is_limited, fetches) = (!interval.is_zero(), all_fetches * served_share);
        Step { gap, is_limited, sent: wanted, throttled: wanted * throttled_share, fetches }
    };
    (0..seconds as u32 * 10).map(take_step).collect()
}

fn mean(steps: &[Step], seconds: Range<usize>, value: fn(&Step) -> f64) -> f64 {
    let steps = &steps[seconds.start * 10..seconds.end * 10];
    steps.iter().map(value).sum::<f64>() / steps.len() as f64
}

fn throttled_share(steps: &[Step], seconds: Range<usize>) -> f64 {
    mean(steps, seconds.clone(), |it| it.throttled) / mean(steps, seconds, |it| it.sent)
}

fn is_normal(step: &Step) -> bool {
    step.gap == USUAL_GAP && !step.is_limited
}

#[test]
fn a_fleet_shares_what_tides_leave_of_a_partition() {
    let demands: [fn(LogId) -> f64; 3] =
        [|_| 25.0, |_| 200.0, |log| if log == 0 { 6000.0 } else { 1.0 }];
    for demand in demands {
        let steps = run(120, demand, |_| 5500.0);
        assert!(throttled_share(&steps, 5..11) < 0.03, "{steps:?}");
        assert!(throttled_share(&steps, 8..120) < 0.03, "{steps:?}");
        assert!(mean(&steps, 8..120, |it| it.fetches) > 3000.0, "{steps:?}");
        assert!(steps[80..].iter().all(|step| step.gap == MAX_STRETCHED_GAP), "{steps:?}");
    }
}

/// The limit on fetches ends at 13 s, far below the demand, and takes until 18 s to be found again.
#[test]
fn a_fleet_that_backed_off_too_far_overshoots_once_and_then_settles() {
    let steps = run(60, |_| 130.0, |ms| if ms < 5000 { 2000.0 } else { 5500.0 });
    assert!(throttled_share(&steps, 6..13) < 0.03, "{steps:?}");
    assert!(throttled_share(&steps, 18..60) < 0.03, "{steps:?}");
    assert!(mean(&steps, 12..60, |it| it.fetches) > 3000.0, "{steps:?}");
}

#[test]
fn fetches_are_not_limited_if_longer_gaps_make_room_for_them() {
    let steps = run(120, |_| 5.0, |_| 5500.0);
    assert!(steps.iter().all(|step| !step.is_limited), "{steps:?}");
}

#[test]
fn the_limit_goes_and_then_the_gaps_shrink_when_the_store_has_room_again() {
    let steps = run(60, |_| 100.0, |ms| if ms < 30_000 { 5500.0 } else { 100_000.0 });
    assert!(steps[390..].iter().all(|step| !step.is_limited), "{steps:?}");
    assert!(steps[450..].iter().all(is_normal), "{steps:?}");
}

#[test]
fn repeated_blips_change_nothing() {
    // A blip of a second may be reported over two.
    let steps = run(120, |_| 100.0, |ms| if ms % 4000 < 2000 { 100_000.0 } else { 0.0 });
    assert!(steps.iter().all(is_normal), "{steps:?}");
}

#[test]
fn an_outage_sets_no_limit_on_fetches() {
    let steps = run(30, |_| 100.0, |ms| if ms < 10_000 { 0.0 } else { 100_000.0 });
    assert!(steps.iter().all(|step| !step.is_limited), "{steps:?}");
}

/// Whether the fleet is slowed within ten seconds, in which one request in `period` of each of the
/// first `affected` replicas is throttled.
fn is_slowed_by(affected: LogId, period: u32) -> bool {
    let start = Instant::now();
    let mut throttling = Throttling::new(start, Duration::ZERO, Duration::ZERO);
    (0..100).any(|step| {
        for log in 0..REPLICAS {
            let throttled = u32::from(log < affected && (log + step) % (period / 5) == 0);
            let reads = RequestCount { served: 5 - throttled, throttled };
            let requests = RequestCounts { reads, ..RequestCounts::default() };
            throttling.record(log, StoreReport { requests, period_ms: 100, ..Default::default() });
        }
        let own = RequestCounts::default();
        throttling.update(start + STEP * step, own, USUAL_GAP, REPLICAS as usize);
        !throttling.min_gap().is_zero()
    })
}

#[test]
fn a_few_503s_for_all_slow_the_fleet_and_many_for_one_region_do_not() {
    assert!(is_slowed_by(REPLICAS, 50));
    assert!(!is_slowed_by(REPLICAS / 3, 5));
}

#[test]
fn a_shortage_of_writes_is_acted_on_although_the_gatherer_changes_every_second() {
    let (start, mut throttled_for) = (Instant::now(), Duration::ZERO);
    let writes = RequestCount { served: 2, throttled: 2 };
    let own = RequestCounts { writes, ..RequestCounts::default() };
    for term in 0..10 {
        let began = start + Duration::from_secs(term);
        let mut throttling = Throttling::new(began, throttled_for, Duration::ZERO);
        assert!(term < 4 || throttling.min_gap() == MAX_STRETCHED_GAP);
        (0..10).for_each(|step| throttling.update(began + STEP * step, own, USUAL_GAP, 3));
        throttled_for = throttling.throttled_for();
    }
}
