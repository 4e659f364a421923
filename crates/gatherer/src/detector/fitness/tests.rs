use super::*;

const TICK: Duration = Duration::from_millis(100);

fn healthy(now: Instant) -> Measurements {
    Measurements {
        last_stored: now,
        oldest_put: None,
        is_link_full: false,
        last_read: Some(now),
        last_write: Some(now),
        lacks_majority: false,
        are_writes_throttled: false,
        are_many_writes_throttled: false,
        are_reads_limited: false,
        has_reports: true,
        is_fleet_throttled: false,
        logs: vec![(1, None), (2, None)],
        trouble_with_joins: None,
        is_asked_to_stop: false,
        has_caught_up: true,
        false_takeovers: FalseTakeovers::default(),
    }
}

/// The trouble of a reader that has read nothing since it `began`.
fn stuck(began: Instant, now: Instant) -> Trouble {
    Trouble { since: began, first_seen: began, last_seen: now, entry_due_at: None, gained_at: None }
}

/// The first verdict that is neither to go on nor to wait, and after how many milliseconds it comes.
fn first_action(measure: impl Fn(Instant, Instant) -> Measurements) -> Option<(u32, Verdict)> {
    let began = Instant::now();
    let mut fitness = Fitness::new(began);
    (1..600).find_map(|ticks| {
        let now = began + ticks * TICK;
        fitness.on_run(now, now);
        let verdict = fitness.judge(&measure(began, now));
        (!matches!(verdict, Verdict::GoOn | Verdict::Wait)).then_some((100 * ticks, verdict))
    })
}

#[test]
fn a_gatherer_offers_only_the_log_that_it_cannot_read_and_only_if_the_fleet_is_not_throttled() {
    let unread = |began, now, is_fleet_throttled| Measurements {
        logs: vec![(1, None), (2, Some(stuck(began, now)))],
        is_fleet_throttled,
        ..healthy(now)
    };
    assert!(first_action(|_, now| healthy(now)).is_none());
    assert!(first_action(|began, now| unread(began, now, true)).is_none());
    let action = first_action(|began, now| unread(began, now, false));
    assert!(matches!(action, Some((2500, Verdict::Offer(logs))) if logs == [2]));
}

#[test]
fn a_few_slow_logs_cause_an_offer_only_if_they_are_far_behind() {
    let with_slow_logs = |count, behind_ms| {
        first_action(|began, now| {
            let entry_due_at = Some(now - Duration::from_millis(behind_ms));
            let slow = Trouble { entry_due_at, ..stuck(began, now) };
            let logs = (0..300).map(|log| (log, (log < count).then_some(slow))).collect();
            Measurements { logs, ..healthy(now) }
        })
    };
    assert!(with_slow_logs(2, 1_500).is_none());
    assert!(matches!(with_slow_logs(2, 3_000), Some((2500, Verdict::Offer(it))) if it == [0, 1]));
    assert!(matches!(with_slow_logs(200, 1_500), Some((2500, Verdict::Offer(_)))));
}

#[test]
fn no_offer_is_made_while_the_backlog_shrinks() {
    let action = first_action(|began, now| {
        let gained_at = Some(now.min(began + 60 * TICK));
        let gaining = Trouble { gained_at, ..stuck(began, now) };
        Measurements {
            logs: vec![(1, Some(gaining)), (2, Some(stuck(began, now)))],
            ..healthy(now)
        }
    });
    assert!(matches!(action, Some((8500, Verdict::Offer(_)))));
}

#[test]
fn a_gatherers_503s_count_against_it_although_a_quiet_fleet_reports_with_gaps() {
    let action = first_action(|began, now| Measurements {
        last_stored: began,
        oldest_put: Some(Put { began, is_small: true, has_failed: true, has_given_up: false }),
        are_writes_throttled: true,
        are_reads_limited: true,
        has_reports: (now - began).as_secs() % 2 == 1,
        ..healthy(now)
    });
    assert!(matches!(action, Some((7900, Verdict::Stop(Ending { has_failed: true, .. })))));
}

#[test]
fn a_lucky_tide_does_not_excuse_a_gatherers_503s_but_rare_bursts_cause_no_offer() {
    let with_bursts_every = |seconds| {
        first_action(|began, now| {
            let are_writes_throttled = (now - began).as_secs() % seconds < 2;
            let are_many_writes_throttled = are_writes_throttled;
            Measurements { are_writes_throttled, are_many_writes_throttled, ..healthy(now) }
        })
    };
    assert!(matches!(with_bursts_every(3), Some((6100, Verdict::Offer(_)))));
    assert!(with_bursts_every(5).is_none());
}

#[test]
fn a_slow_tide_causes_an_offer_unless_its_size_or_an_outage_explains_it() {
    for (is_small, are_reads_answered) in [(true, true), (false, true), (true, false)] {
        let action = first_action(|began, now| {
            let is_slow = now - began < 5 * SLOW_READ;
            let put = Put { began, is_small, has_failed: false, has_given_up: false };
            Measurements {
                last_stored: if is_slow { began } else { now },
                oldest_put: is_slow.then_some(put),
                last_read: Some(if is_slow && !are_reads_answered { began } else { now }),
                ..healthy(now)
            }
        });
        match is_small && are_reads_answered {
            true => assert!(matches!(action, Some((2500, Verdict::Offer(_))))),
            false => assert!(action.is_none()),
        }
    }
}

#[test]
fn a_pause_is_not_taken_for_a_bucket_that_cannot_be_read() {
    let began = Instant::now();
    let (mut fitness, resumed) = (Fitness::new(began), began + 10 * READ_TIMEOUT);
    fitness.on_run(resumed, began + TICK);
    assert!(matches!(fitness.judge(&healthy(began)), Verdict::GoOn));
    let ending = fitness.replaced(&healthy(began), "");
    assert!(ending.is_false_takeover && !ending.has_failed);
}

#[test]
fn a_put_that_times_out_in_a_pause_is_no_failure_although_the_one_before_it_is_answered() {
    let began = Instant::now();
    let (mut fitness, resumed) = (Fitness::new(began), began + READ_TIMEOUT);
    fitness.on_run(resumed, began + TICK);
    let put = Put { began, is_small: true, has_failed: true, has_given_up: false };
    let seen = Measurements { oldest_put: Some(put), ..healthy(resumed) };
    assert!(!fitness.replaced(&seen, "").has_failed);
}
