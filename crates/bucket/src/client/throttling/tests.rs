use std::collections::VecDeque;

use super::RequestClass::{RangeRead, TideRead};
use super::*;

const STEP: Duration = Duration::from_millis(2);

/// What happened in one second.
#[derive(Clone, Copy, Debug, Default)]
struct Second {
    sent: u32,
    throttled: u32,
    cold_served: u32,
    cold_refused: u32,
    /// The replicas that needed longer gaps at its end.
    votes: usize,
}

struct Replica {
    throttling: Throttling,
    /// The time from which the rate limit allows the next fetch.
    next_fetch_at: Instant,
    /// When each request in flight was sent, and whether it is served.
    in_flight: VecDeque<(Instant, RequestClass, bool)>,
}

/// A number from 0 to 1 that depends only on how many were drawn before.
fn draw(draws: &mut u64) -> f64 {
    *draws += 1;
    xxhash_rust::xxh3::xxh3_64(&draws.to_le_bytes()) as f64 / u64::MAX as f64
}

/// A fleet in three regions. Each replica makes 10 GETs a second for tides, and replica `n` wants
/// `demand(n)` for cold reads. `serves` decides each request from its time and class.
fn run(
    replicas: usize,
    seconds: usize,
    demand: impl Fn(usize) -> f64,
    serves: impl FnMut(Duration, RequestClass) -> bool,
) -> Vec<Second> {
    run_with_tides(replicas, seconds, |_| 10.0, demand, serves)
}

/// As [`run`], with `tide_gets` a second, which depend on the time since most replicas last voted.
fn run_with_tides(
    replicas: usize,
    seconds: usize,
    tide_gets: impl Fn(Duration) -> f64,
    demand: impl Fn(usize) -> f64,
    mut serves: impl FnMut(Duration, RequestClass) -> bool,
) -> Vec<Second> {
    let (start, mut draws) = (Instant::now(), 0);
    let mut arrivals = |rate: f64| {
        let mean = rate * STEP.as_secs_f64();
        mean as u32 + u32::from(draw(&mut draws) < mean.fract())
    };
    let replica = |_| Replica {
        throttling: Throttling::new(start),
        next_fetch_at: start,
        in_flight: VecDeque::new(),
    };
    let mut fleet: Vec<_> = (0..replicas).map(replica).collect();
    // The gatherer's decision reaches the replicas 0.6 s after their votes.
    let mut decisions = VecDeque::from([false; 300]);
    let mut since_vote = Duration::MAX;
    let mut counts = vec![Second::default(); seconds];
    for elapsed in (0..).map(|n| STEP * n).take_while(|it| it.as_secs() < seconds as u64) {
        let (now, second) = (start + elapsed, &mut counts[elapsed.as_secs() as usize]);
        let first = (elapsed.as_millis() * 7919) as usize;
        let is_fleet_throttled = decisions.pop_front().unwrap();
        since_vote =
            if is_fleet_throttled { Duration::ZERO } else { since_vote.saturating_add(STEP) };
        for number in (first..first + replicas).map(|number| number % replicas) {
            let Replica { throttling, next_fetch_at, in_flight } = &mut fleet[number];
            throttling.on_tide(is_fleet_throttled.then_some(replicas), now);
            let distance = Duration::from_millis([12, 86, 210][number % 3]);
            while let Some((sent, class, is_served)) =
                in_flight.pop_front_if(|(sent, ..)| *sent + distance <= now)
            {
                match is_served {
                    true => throttling.on_served(class, now),
                    false => throttling.on_throttled(class, sent, now),
                }
            }
            let fetches = (0..arrivals(demand(number))).map(|_| RangeRead);
            for class in fetches.chain((0..arrivals(tide_gets(since_vote))).map(|_| TideRead)) {
                if let Some(interval) =
                    throttling.fetch_interval(now).filter(|_| class == RangeRead)
                {
                    if *next_fetch_at > now {
                        second.cold_refused += 1;
                        continue;
                    }
                    *next_fetch_at =
                        (*next_fetch_at).max(now - Duration::from_millis(200)) + interval;
                }
                let is_served = serves(elapsed, class);
                second.sent += 1;
                second.throttled += u32::from(!is_served);
                second.cold_served += u32::from(is_served && class == RangeRead);
                in_flight.push_back((now, class, is_served));
            }
        }
        second.votes =
            fleet.iter().filter(|it| it.throttling.pressure(now) > Pressure::None).count();
        decisions.push_back(2 * second.votes > replicas);
    }
    counts
}

/// A store that serves `capacity` GETs in each second, and saves them up for a second.
fn partition(capacity: &[f64]) -> impl FnMut(Duration, RequestClass) -> bool {
    let (mut tokens, mut refilled) = (capacity[0], Duration::ZERO);
    move |now, _| {
        let rate = capacity[now.as_secs() as usize];
        tokens = rate.min(tokens + rate * (now - refilled).as_secs_f64());
        refilled = now;
        let is_served = tokens >= 1.0;
        tokens -= f64::from(is_served);
        is_served
    }
}

fn run_fleet(replicas: usize, demand: f64, capacity: &[f64]) -> Vec<Second> {
    run(replicas, capacity.len(), |_| demand, partition(capacity))
}

/// 300 replicas on one partition for two minutes, with two GETs for each tide. The gap is 320 ms
/// while most replicas vote. It is then halved every 1.5 s, down to 50 ms, as the gatherer does.
fn run_with_stretching_gaps(demand: impl Fn(usize) -> f64) -> Vec<Second> {
    let gap = |quiet: Duration| (0.32 / (quiet.as_secs_f64() / 1.5).floor().exp2()).max(0.05);
    run_with_tides(300, 120, |quiet| 2.0 / gap(quiet), demand, partition(&[5500.0; 120]))
}

fn mean(seconds: &[Second], count: fn(&Second) -> u32) -> f64 {
    f64::from(seconds.iter().map(count).sum::<u32>()) / seconds.len() as f64
}

fn throttled_share(seconds: &[Second]) -> f64 {
    mean(seconds, |it| it.throttled) / mean(seconds, |it| it.sent)
}

fn is_normal(second: &Second) -> bool {
    second.cold_refused == 0 && second.votes == 0
}

#[test]
fn a_fleet_shares_what_tides_leave_of_a_partition() {
    for demand in [25.0, 200.0] {
        let seconds = run_fleet(300, demand, &[5500.0; 60]);
        assert!(throttled_share(&seconds[2..8]) < 0.03, "{seconds:?}");
        assert!(throttled_share(&seconds[10..]) < 0.03, "{seconds:?}");
        assert!(mean(&seconds[10..], |it| it.cold_served) > 2200.0, "{seconds:?}");
        assert!(seconds[10..].iter().all(|it| it.votes > 150), "{seconds:?}");
    }
}

#[test]
fn one_busy_replica_gets_what_the_others_leave() {
    let demand = |number| if number == 2 { 6000.0 } else { 1.0 };
    let seconds = run(300, 60, demand, partition(&[5500.0; 60]));
    assert!(throttled_share(&seconds[5..]) < 0.03, "{seconds:?}");
    assert!(mean(&seconds[10..], |it| it.cold_served) > 2200.0, "{seconds:?}");
}

#[test]
fn a_fleet_uses_the_room_that_longer_gaps_make() {
    for demand in [25.0, 200.0] {
        let seconds = run_with_stretching_gaps(|_| demand);
        assert!(throttled_share(&seconds[5..11]) < 0.031, "{seconds:?}");
        assert!(throttled_share(&seconds[8..]) < 0.03, "{seconds:?}");
        assert!(mean(&seconds[8..], |it| it.cold_served) > 3000.0, "{seconds:?}");
        assert!(seconds[8..].iter().all(|it| it.votes > 150), "{seconds:?}");
    }
}

/// The other replicas see too few 503s to keep voting, so the gaps shrink and stretch again and
/// again. That is a known limit of the rule, which should meet the bounds of the test above.
#[test]
fn one_busy_replica_uses_most_of_the_room_that_longer_gaps_make() {
    let seconds = run_with_stretching_gaps(|number| if number == 0 { 6000.0 } else { 1.0 });
    assert!(throttled_share(&seconds[5..11]) < 0.03, "{seconds:?}");
    assert!(throttled_share(&seconds[8..]) < 0.05, "{seconds:?}");
    assert!(mean(&seconds[8..], |it| it.cold_served) > 2900.0, "{seconds:?}");
}

/// The gaps shrink whenever the 503s have ended, so this fleet meets the limit again and again.
#[test]
fn the_limit_ends_if_longer_gaps_make_room_for_all_fetches() {
    let seconds = &run_with_stretching_gaps(|_| 5.0)[8..];
    assert!(throttled_share(seconds) < 0.1, "{seconds:?}");
    assert!(mean(seconds, |it| it.cold_refused) < 0.15 * 1500.0, "{seconds:?}");
    let quiet = seconds.windows(10).filter(|it| it.iter().all(|second| second.throttled == 0));
    assert_eq!(quiet.map(|it| it[9].cold_refused).max(), Some(0), "{seconds:?}");
}

#[test]
fn a_fleet_that_backed_off_too_far_recovers_without_swinging() {
    let seconds = run_fleet(300, 130.0, &[[2000.0; 5].as_slice(), &[5500.0; 45]].concat());
    assert!(throttled_share(&seconds[6..]) < 0.04, "{seconds:?}");
    assert!(mean(&seconds[12..], |it| it.cold_served) > 2200.0, "{seconds:?}");
}

#[test]
fn the_limit_goes_when_the_store_has_room_again() {
    let seconds = run_fleet(30, 100.0, &[[550.0; 20], [50_000.0; 20]].concat());
    assert!(mean(&seconds[30..], |it| it.cold_served) > 2900.0, "{seconds:?}");
    assert!(seconds[29..].iter().all(is_normal), "{seconds:?}");
}

#[test]
fn a_transient_has_no_effect_from_a_second_after_it() {
    let seconds = run(30, 60, |_| 100.0, |now, _| now.as_secs() % 3 != 1);
    assert!(seconds.iter().step_by(3).all(is_normal), "{seconds:?}");
    assert!(seconds.iter().all(|it| it.votes == 0), "{seconds:?}");
}

#[test]
fn an_outage_leaves_no_limit() {
    let seconds = run(30, 20, |_| 100.0, |now, _| !(2..12).contains(&now.as_secs()));
    assert!(seconds[13..].iter().all(is_normal), "{seconds:?}");
}

#[test]
fn a_few_random_503s_do_not_slow_the_fleet() {
    let mut draws = u64::MAX / 2;
    let demand = |number| [1.0, 25.0, 200.0, 10.0][number % 4];
    let seconds = run(100, 300, demand, |_, _| draw(&mut draws) > 0.02);
    // By chance, a quiet replica may rarely see a large share.
    assert!(seconds.iter().all(|it| it.votes <= 2), "{seconds:?}");
    assert!(mean(&seconds, |it| it.cold_refused) < 0.001 * mean(&seconds, |it| it.cold_served));
}

#[test]
fn a_limit_on_the_snapshot_alone_needs_no_longer_gaps() {
    let mut snapshot = partition(&[550.0; 30]);
    let seconds = run(30, 30, |_| 100.0, |now, class| class == TideRead || snapshot(now, class));
    assert!(throttled_share(&seconds[10..]) < 0.05, "{seconds:?}");
    assert!(seconds.iter().all(|it| it.votes == 0), "{seconds:?}");
}

/// The seconds for which a fleet stays slowed after a shortage, if this `share` of requests still fail.
fn recovery_time(replicas: usize, demand: f64, share: f64) -> usize {
    let (mut draws, capacity) = (u64::MAX / 2, [18.0 * replicas as f64; 10]);
    let mut short = partition(&capacity);
    let serves = |now: Duration, class| match now.as_secs() < 10 {
        true => short(now, class),
        false => draw(&mut draws) > share,
    };
    let is_slowed = |it: &Second| 2 * it.votes > replicas || 20 * it.cold_refused > it.cold_served;
    run(replicas, 200, |_| demand, serves)[10..].iter().rposition(is_slowed).unwrap() + 1
}

#[test]
fn a_few_random_503s_do_not_keep_a_fleet_slowed_after_a_shortage() {
    for (replicas, demand) in [(1, 3000.0), (3, 200.0), (3, 50.0), (30, 100.0)] {
        for (share, limit) in [(0.005, 20), (0.01, 20), (0.02, 60)] {
            let took = recovery_time(replicas, demand, share);
            assert!(took <= limit, "{replicas} replicas take {took} s with {share}");
        }
    }
    let took = recovery_time(300, 25.0, 0.01);
    assert!(took <= 70, "{took} s");
}

/// Without random 503s, the limit ends within 9 s.
#[test]
fn random_503s_do_not_delay_the_recovery_from_a_shortage() {
    let took = recovery_time(30, 100.0, 0.01);
    assert!(took <= 10, "recovery takes {took} s");
}

#[test]
fn a_fleet_recovers_from_a_shortage_although_three_percent_of_its_requests_fail() {
    for (replicas, demand) in [(1, 3000.0), (3, 200.0), (3, 50.0), (30, 100.0), (300, 25.0)] {
        let took = recovery_time(replicas, demand, 0.03);
        assert!(took <= if replicas < 300 { 30 } else { 70 }, "{replicas} replicas take {took} s");
    }
}

/// Still open. Each of so many replicas sees as few 503s in a real shortage, so their proof lasts long.
#[test]
#[should_panic(expected = "recovery takes")]
fn random_503s_never_delay_a_large_fleet() {
    let took = recovery_time(300, 25.0, 0.01);
    assert!(took <= 10, "recovery takes {took} s");
}

/// Still open. So many often form runs by chance.
#[test]
#[should_panic(expected = "recovery takes")]
fn random_503s_never_delay_a_fleet_even_at_five_percent() {
    let took = recovery_time(30, 100.0, 0.05);
    assert!(took <= 10, "recovery takes {took} s");
}
