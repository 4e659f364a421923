//! Wall clocks are wrong: one, most, all, or the store's.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tidemark_crdt::{Batch, CheckedOp};
use tidemark_replica::{Error, Outcome, Pull};
use tidemark_sim::{Cut, Level, Node, Plan, Request, Violation, Workload, World, simulate};
use tokio::time::{Instant, sleep};

use crate::{
    MAX_READING_AGE_MS, TEN_YEARS_MS, all_ready, expect, gatherer, key, millis, regions,
    run_scenario, secs, set,
};

/// Sydney writes just after US-East has, and so before it can have seen that write.
async fn later_write_wins(world: &World) -> Result<(), Violation> {
    let [us_east, _, sydney] = regions(world);
    for number in 0..10 {
        let name = format!("S{number}");
        world.client().write(us_east, set(&name, "earlier")).await.unwrap();
        world.client().write(sydney, set(&name, "later")).await.unwrap();
        let answer = world.client().read(us_east, vec![key(&name)], Pull::Strong).await.unwrap();
        assert_eq!(answer.value[0].as_ref().unwrap().registers["status"].as_str(), r#""later""#);
    }
    Ok(())
}

#[test]
fn one_write_from_a_clock_years_ahead_does_not_spoil_the_order_of_later_ones() {
    run_scenario(Plan::default(), async |world| {
        let [_, london, _] = regions(world);
        all_ready(world).await?;
        london.skew_clock(TEN_YEARS_MS);
        london.restart();
        all_ready(world).await?;
        world.client().write(london, set("other", "booked")).await.unwrap();
        london.shut_down().await;

        later_write_wins(world).await?;
        world.quiesce().await
    });
}

#[test]
fn a_replica_with_a_clock_years_ahead_does_not_break_the_write_order_when_it_is_the_only_one_left()
{
    run_scenario(crate::short_timers(), async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        london.skew_clock(TEN_YEARS_MS);
        [us_east, sydney].into_iter().for_each(Node::kill);
        sleep(secs(20)).await;
        world.client().write(london, set("other", "booked")).await.unwrap();

        world.heal();
        all_ready(world).await?;
        later_write_wins(world).await?;
        world.quiesce().await
    });
}

/// Waits for the next tide. Then checks that the `clock` of each replica is within 1.5 s of the true
/// time, and that the slowest clock is behind by no more than some machine's, read when idle.
async fn assert_times_are_right(world: &World) {
    let last = world.newest_tide().tide;
    while world.newest_tide().tide == last {
        sleep(secs(1) / 100).await;
    }
    for replica in &world.replicas {
        let error_ms = replica.clock_ms().unwrap().abs_diff(world.true_time_ms());
        assert!(error_ms < 1_500, "the clock of {} is off by {error_ms} ms", replica.name());
    }
    let slowest_ms = world.nodes().map(Node::wall_clock_ms).fold(world.true_time_ms(), u64::min);
    let lag_ms = slowest_ms.checked_sub(world.newest_tide().clocks.slowest_ms());
    assert!(lag_ms.is_some_and(|ms| ms < MAX_READING_AGE_MS), "expiry lags by {lag_ms:?} ms");
}

#[test]
fn no_time_is_lost_in_a_takeover() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        sleep(secs(2)).await;
        gatherer(world).kill();
        sleep(secs(5)).await;
        assert_times_are_right(world).await;
        Ok(())
    });
}

#[test]
fn the_dead_logs_of_a_restarted_fleet_hold_back_only_expiry_and_only_until_soon_after_their_end() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        world.nodes().for_each(Node::kill);
        sleep(secs(30)).await;
        world.nodes().for_each(Node::start);
        all_ready(world).await?;
        assert_eq!(world.replicas[0].clock_ms(), Some(world.true_time_ms()));
        sleep(world.plan().settings.retire_after + secs(25)).await;
        assert_times_are_right(world).await;
        Ok(())
    });
}

/// Sets a register at `earlier`, and 1.5 s afterwards at `later`, which has not seen that.
async fn set_at_both(world: &World, earlier: &Node, later: &Node) {
    later.delay_answers(secs(3), |it| matches!(it, Request::Get { key: ObjectKey::Tide(..), .. }));
    world.client().write(earlier, set("S", "earlier")).await.unwrap();
    sleep(millis(1_500)).await;
    world.client().write(later, set("S", "later")).await.unwrap();
    later.reconnect();
}

async fn assert_in_order(world: &World, earlier: &Node, later: &Node) {
    set_at_both(world, earlier, later).await;
    assert_later_won(world, earlier).await;
}

async fn assert_later_won(world: &World, replica: &Node) {
    let answer = world.client().read(replica, vec![key("S")], Pull::Strong).await.unwrap();
    assert_eq!(answer.value[0].as_ref().unwrap().registers["status"].as_str(), r#""later""#);
}

/// Stops every node for 5 s, so that the next gatherer goes on from a clock that has lost time.
async fn restart_all(world: &World) -> Result<(), Violation> {
    world.nodes().for_each(Node::kill);
    sleep(secs(5)).await;
    world.nodes().for_each(Node::start);
    all_ready(world).await
}

#[test]
fn a_fast_machine_that_is_alone_for_a_moment_spoils_neither_the_clock_nor_the_order() {
    run_scenario(Plan { compactors: 0, ..crate::short_timers() }, async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        london.skew_clock(TEN_YEARS_MS);
        [us_east, sydney].into_iter().for_each(Node::kill);
        sleep(secs(20)).await;
        restart_all(world).await?;
        world.client().write(london, set("other", "booked")).await.unwrap();
        assert_in_order(world, london, us_east).await;
        assert_in_order(world, us_east, london).await;
        Ok(())
    });
}

#[test]
fn a_slow_machine_and_the_last_report_of_a_dead_log_do_not_hold_the_clock_back() {
    run_scenario(Plan { compactors: 0, ..Plan::default() }, async |world| {
        let [us_east, london, sydney] = regions(world);
        london.skew_clock(-TEN_YEARS_MS);
        all_ready(world).await?;
        // Only the next gatherer reads this segment, whose wall clock is old by then.
        gatherer(world).pause();
        let other = world.replicas.iter().find(|it| it.name() != gatherer(world).name()).unwrap();
        world.client().write(other, set("other", "booked")).await.unwrap();
        sydney.skew_clock(-TEN_YEARS_MS);
        restart_all(world).await?;
        world.client().write(us_east, set("other", "delivered")).await.unwrap();
        sleep(secs(2)).await;
        assert_in_order(world, us_east, london).await;
        Ok(())
    });
}

#[test]
fn lost_time_is_made_up_although_the_gatherer_and_half_of_the_machines_are_behind() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        [london, &world.compactors[0]].into_iter().for_each(|it| it.skew_clock(-TEN_YEARS_MS));
        world.nodes().for_each(Node::kill);
        sleep(secs(5)).await;
        world.compactors[0].start();
        sleep(secs(10)).await;
        world.replicas.iter().for_each(Node::start);
        sleep(secs(30)).await;
        assert!(world.true_time_ms() - london.clock_ms().unwrap() < 1_000);
        assert_in_order(world, us_east, london).await;
        Ok(())
    });
}

#[test]
fn writes_stay_in_order_while_every_machine_is_years_ahead() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        world.nodes().zip(1..).for_each(|(node, times)| node.skew_clock(times * TEN_YEARS_MS));
        all_ready(world).await?;
        sleep(secs(3)).await;
        assert_in_order(world, london, us_east).await;
        world.quiesce().await
    });
}

#[test]
fn a_store_whose_clock_is_years_ahead_orders_writes_less_exactly_and_only_while_it_is() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, _, sydney] = regions(world);
        world.skew_store_clock(TEN_YEARS_MS);
        all_ready(world).await?;
        assert_in_order(world, us_east, sydney).await;
        world.skew_store_clock(0);
        sleep(secs(2)).await;
        later_write_wins(world).await?;
        world.quiesce().await
    });
}

#[test]
fn the_timestamp_of_a_write_that_was_never_stored_is_forgotten_with_its_log() {
    run_scenario(Plan::default(), async |world| {
        let [_, london, _] = regions(world);
        all_ready(world).await?;
        let log = london.home().unwrap();
        world.skew_store_clock(24_000);
        sleep(secs(5)).await;
        london.lose_requests(|it| matches!(it, Request::Put { .. }));
        london.skew_clock(24_000);
        sleep(millis(1_500)).await;
        world.client().write(london, set("refused", "booked")).await.unwrap_err();
        london.skew_clock(0);
        world.skew_store_clock(0);
        world.seal(log);
        london.reconnect();
        let has_new_log = || london.is_ready() && london.home().is_some_and(|it| it != log);
        expect(world, secs(30), "London has a new log", has_new_log).await?;

        world.client().write(london, set("other", "booked")).await.unwrap();
        sleep(secs(2)).await;
        assert!(world.last_timestamp() < world.true_time_ms() + 1_000);
        later_write_wins(world).await
    });
}

const DAY: Duration = Duration::from_secs(86_400);

/// Saves a write as soon as `replica` takes one. It takes a jump of its wall clock for a pause.
async fn save_after_jump(world: &World, replica: &Node) {
    let began = Instant::now();
    while let Err(error) = world.client().write(replica, set("other", "booked")).await {
        assert!(error.outcome == Outcome::Refused && began.elapsed() < secs(3), "{error:?}");
        sleep(millis(20)).await;
    }
}

#[test]
fn a_timer_that_jumps_moves_neither_the_clock_nor_a_timestamp() {
    for index in 0..5 {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let node = world.nodes().nth(index).unwrap();
            node.disturb_timer(DAY, 1.0);
            node.skew_clock(DAY.as_millis() as i64);
            for replica in &world.replicas {
                if replica.name() == node.name() {
                    save_after_jump(world, replica).await;
                } else {
                    world.client().write(replica, set("other", "booked")).await.unwrap();
                }
            }
            sleep(secs(2)).await;
            gatherer(world).kill();
            sleep(secs(5)).await;
            assert_times_are_right(world).await;
            let [us_east, london, sydney] = regions(world);
            for (earlier, later) in [(us_east, london), (london, sydney), (sydney, us_east)] {
                // The last round has kept the tides from `earlier` for about as long as rule W7 allows.
                all_ready(world).await?;
                assert_in_order(world, earlier, later).await;
            }
            Ok(())
        });
    }
}

#[test]
fn a_fast_timer_does_not_carry_the_clock_ahead_whatever_the_store_shows() {
    for store_ms in [0, TEN_YEARS_MS, -TEN_YEARS_MS] {
        run_scenario(Plan::default(), async |world| {
            world.skew_store_clock(store_ms);
            all_ready(world).await?;
            world.compactors.iter().for_each(|node| node.disturb_timer(Duration::ZERO, 1.083));
            sleep(secs(65)).await;
            gatherer(world).kill();
            sleep(secs(65)).await;
            match store_ms {
                0 => assert_times_are_right(world).await,
                _ => {
                    assert!(world.newest_tide().clocks.slowest_ms() < world.true_time_ms() + 2_000)
                }
            }
            Ok(())
        });
    }
}

#[test]
fn single_wrong_dates_do_not_confirm_machines_that_are_ahead() {
    for lead_ms in [8_000, TEN_YEARS_MS] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            world.nodes().for_each(|node| node.skew_clock(lead_ms));
            for round in 0..60 {
                world.nodes().for_each(|node| node.spoil_next_date(lead_ms));
                if round == 0 {
                    save_after_jump(world, &world.replicas[0]).await;
                }
                world.client().write(&world.replicas[0], set("other", "booked")).await.unwrap();
                sleep(millis(700)).await;
            }
            assert_times_are_right(world).await;
            Ok(())
        });
    }
}

#[test]
fn a_machine_that_is_less_than_a_second_ahead_does_not_spoil_the_order_at_others() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, sydney] = regions(world);
        us_east.skew_clock(900);
        all_ready(world).await?;
        sleep(secs(5)).await;
        for number in 0..10 {
            let (earlier, later) =
                if number % 2 == 0 { (london, sydney) } else { (sydney, london) };
            let name = format!("S{number}");
            let write_after = async |delay, node, value| {
                sleep(millis(delay)).await;
                world.client().write(node, set(&name, value)).await.unwrap();
            };
            write_after(0, us_east, "first").await;
            tokio::join!(write_after(500, earlier, "earlier"), write_after(650, later, "later"));
            let answer = world.client().read(us_east, vec![key(&name)], Pull::Strong).await;
            let row = answer.unwrap().value.remove(0).unwrap();
            assert_eq!(row.registers["status"].as_str(), r#""later""#);
        }
        Ok(())
    });
}

#[test]
fn times_are_right_after_a_long_outage_although_machines_are_far_behind() {
    // A machine that is behind by less than the outage knows that only if it keeps running.
    let outages = [
        (Node::kill as fn(&Node), -TEN_YEARS_MS),
        (Node::pause, -60_000),
        (|node| node.cut_off(Cut::BLACK_HOLE), -60_000),
    ];
    for (outage, skew_ms) in outages {
        run_scenario(Plan::default(), async |world| {
            world.replicas[2].skew_clock(skew_ms);
            world.compactors.iter().for_each(|node| node.skew_clock(skew_ms));
            all_ready(world).await?;
            world.nodes().for_each(outage);
            sleep(secs(600)).await;
            world.heal();
            // The logs of killed machines count for 80 s.
            sleep(secs(if skew_ms == -TEN_YEARS_MS { 90 } else { 30 })).await;
            assert_times_are_right(world).await;
            Ok(())
        });
    }
}

#[test]
fn a_replica_that_is_years_ahead_together_with_the_store_does_not_spoil_the_order_of_writes() {
    for restarts in [false, true] {
        run_scenario(Plan::default(), async |world| {
            let [_, london, _] = regions(world);
            all_ready(world).await?;
            london.skew_clock(TEN_YEARS_MS);
            world.skew_store_clock(TEN_YEARS_MS);
            if restarts {
                london.restart();
                all_ready(world).await?;
            }
            save_after_jump(world, london).await;
            for _ in 0..30 {
                world.client().write(london, set("other", "booked")).await.unwrap();
                sleep(secs(1)).await;
            }
            assert_in_order(world, london, &world.replicas[0]).await;
            world.skew_store_clock(0);
            sleep(secs(2)).await;
            later_write_wins(world).await?;
            // The log of a replica that was killed counts for 80 s.
            sleep(secs(50)).await;
            assert_times_are_right(world).await;
            Ok(())
        });
    }
}

/// Waits for the first tide that has the logs of all replicas, after an outage.
async fn first_tide_after_outage(world: &World) -> Result<(), Violation> {
    let last = world.newest_tide().tide;
    expect(world, secs(10), "a new tide", || world.newest_tide().tide > last + 1).await?;
    all_ready(world).await
}

#[test]
fn a_slow_replica_that_starts_after_an_outage_writes_in_order_at_once() {
    let scenario = async |world: &World| {
        let [us_east, london, _] = regions(world);
        london.skew_clock(-TEN_YEARS_MS);
        all_ready(world).await?;
        world.nodes().for_each(Node::kill);
        sleep(secs(600)).await;
        world.heal();
        first_tide_after_outage(world).await?;
        assert_in_order(world, us_east, london).await;
        Ok(())
    };
    // Only in a few seeds does the slow replica gather, and find nothing but old join requests.
    crate::check_each(0..200, |seed| simulate(seed, Plan::default(), Level::INFO, scenario));
}

#[test]
fn a_slow_replica_writes_in_order_after_an_outage_although_the_store_is_ahead() {
    writes_after_an_outage_are_in_order(200, secs(600), -TEN_YEARS_MS, 8_000);
}

#[test]
fn a_replica_that_is_some_seconds_behind_writes_in_order_after_an_outage() {
    writes_after_an_outage_are_in_order(200, secs(600), -8_000, 0);
}

#[test]
fn a_slow_replica_writes_in_order_after_a_short_outage() {
    writes_after_an_outage_are_in_order(200, secs(5), -TEN_YEARS_MS, 0);
}

#[test]
fn a_replica_that_is_as_far_behind_as_an_old_join_request_writes_in_order() {
    writes_after_an_outage_are_in_order(2_000, secs(600), -2_500, 0);
}

fn writes_after_an_outage_are_in_order(
    seeds: u64,
    outage: Duration,
    replica_skew_ms: i64,
    store_skew_ms: i64,
) {
    let scenario = async |world: &World| {
        let [us_east, london, _] = regions(world);
        london.skew_clock(replica_skew_ms);
        all_ready(world).await?;
        world.nodes().for_each(Node::kill);
        sleep(outage).await;
        world.heal();
        world.skew_store_clock(store_skew_ms);
        first_tide_after_outage(world).await?;
        assert_in_order(world, us_east, london).await;
        Ok(())
    };
    crate::check_each(0..seeds, |seed| simulate(seed, Plan::default(), Level::INFO, scenario));
}

/// The age of that tide must not be taken for an error of the replica's timer.
#[test]
fn a_slow_replica_writes_in_order_although_it_reads_a_tide_from_before_an_outage_after_it() {
    for (outage, skew_ms) in [(secs(28), -8_000), (secs(600), -TEN_YEARS_MS)] {
        writes_are_in_order_after_a_late_tide(outage, skew_ms, 0);
    }
}

#[test]
fn a_replica_whose_clock_is_set_back_during_an_outage_writes_in_order_after_a_late_tide() {
    writes_are_in_order_after_a_late_tide(secs(28), -8_000, 20_000);
}

fn writes_are_in_order_after_a_late_tide(outage: Duration, skew_ms: i64, set_back_ms: i64) {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let [us_east, london, _] = regions(world);
        london.skew_clock(skew_ms);
        all_ready(world).await?;
        sleep(secs(3)).await;
        london.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::Tide(..), .. }));
        world.client().write(us_east, set("other", "booked")).await.unwrap();
        sleep(millis(800)).await;
        world.nodes().for_each(|node| node.cut_off(Cut { silent: false, ..Cut::BLACK_HOLE }));
        london.skew_clock(skew_ms - set_back_ms);
        sleep(outage).await;
        // The gatherer stays away, so London's newest tide is the one that it had missed.
        world.replicas.iter().for_each(Node::reconnect);
        let are_ready = || us_east.is_ready() && london.is_ready();
        expect(world, secs(10), "both are ready", are_ready).await?;
        set_at_both(world, us_east, london).await;
        // A strong read needs a gatherer, so the takeover must end first.
        sleep(secs(10)).await;
        assert_later_won(world, us_east).await;
        Ok(())
    });
}

#[test]
fn a_jump_of_the_timer_is_not_taken_for_an_outage_although_the_store_is_ahead() {
    run_scenario(Plan::default(), async |world| {
        let [_, london, _] = regions(world);
        world.skew_store_clock(TEN_YEARS_MS);
        all_ready(world).await?;
        sleep(secs(5)).await;
        london.disturb_timer(DAY, 1.0);
        sleep(secs(2)).await;
        save_after_jump(world, london).await;
        sleep(secs(2)).await;
        assert!(world.last_timestamp() < world.true_time_ms() + TEN_YEARS_MS as u64);
        Ok(())
    });
}

#[test]
fn a_slow_replica_that_starts_after_an_outage_does_not_pass_a_store_that_is_ahead() {
    timestamps_after_an_outage_do_not_lead(-TEN_YEARS_MS, TEN_YEARS_MS);
    timestamps_after_an_outage_do_not_lead(-800, 2_500);
}

#[test]
fn a_very_slow_replica_does_not_pass_a_store_that_is_two_seconds_ahead() {
    timestamps_after_an_outage_do_not_lead(-TEN_YEARS_MS, 2_500);
}

fn timestamps_after_an_outage_do_not_lead(replica_skew_ms: i64, store_skew_ms: i64) {
    let scenario = async |world: &World| {
        let [_, london, _] = regions(world);
        london.skew_clock(replica_skew_ms);
        all_ready(world).await?;
        world.nodes().for_each(Node::kill);
        sleep(secs(600)).await;
        world.heal();
        world.skew_store_clock(store_skew_ms);
        first_tide_after_outage(world).await?;
        for _ in 0..10 {
            world.client().write(london, set("S1", "booked")).await.ok();
            sleep(millis(100)).await;
            let store_ms = world.true_time_ms().saturating_add_signed(store_skew_ms);
            let lead_ms = world.last_timestamp().saturating_sub(store_ms);
            assert!(lead_ms == 0, "a write is stamped {lead_ms} ms ahead");
        }
        Ok(())
    };
    crate::check_each(0..20, |seed| simulate(seed, Plan::default(), Level::INFO, scenario));
}

#[test]
fn the_timestamps_of_a_slow_replica_do_not_fall_back_when_a_slow_machine_takes_over() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, sydney] = regions(world);
        let slow = world.compactors.iter().chain([london, sydney]);
        slow.for_each(|node| node.skew_clock(-TEN_YEARS_MS));
        all_ready(world).await?;
        sleep(secs(3)).await;
        us_east.pause();
        gatherer(world).kill();
        sleep(secs(6)).await;
        let sent_ms = world.true_time_ms();
        world.client().write(london, set("other", "booked")).await.unwrap();
        sleep(secs(1)).await;
        let lag_ms = sent_ms.saturating_sub(world.last_timestamp());
        assert!(lag_ms < 1_000, "{lag_ms} ms");
        Ok(())
    });
}

/// Restarts all machines after 15 minutes, and `slow` with a clock that is ten minutes behind.
async fn restart_with_slow_clock(world: &World, slow: &Node) -> Result<(), Violation> {
    all_ready(world).await?;
    world.nodes().for_each(Node::kill);
    sleep(secs(900)).await;
    slow.skew_clock(-600_000);
    let last = world.newest_tide().tide;
    world.compactors[0].start();
    expect(world, secs(10), "it gathers", || world.newest_tide().tide > last).await?;
    world.heal();
    first_tide_after_outage(world).await
}

#[test]
fn a_replica_that_holds_the_clock_back_does_not_slow_the_uptime() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        world.nodes().for_each(Node::kill);
        sleep(secs(50)).await;
        world.replicas[1].skew_clock(-60_000);
        world.compactors[0].start();
        world.heal();
        sleep(secs(60)).await;
        let before = world.newest_tide().keys.uptime;
        sleep(secs(200)).await;
        let keys = world.newest_tide().keys;
        assert!(keys.uptime - keys.confirmed_uptime < millis(MAX_READING_AGE_MS));
        let counted = keys.uptime - before;
        assert!((secs(192)..=secs(201)).contains(&counted), "{counted:?} in 200 s");
        Ok(())
    });
}

#[test]
fn a_gatherer_that_holds_the_clock_back_does_not_spoil_the_order_at_correct_replicas() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let [us_east, london, _] = regions(world);
        restart_with_slow_clock(world, &world.compactors[0]).await?;
        for _ in 0..5 {
            assert_in_order(world, us_east, london).await;
            assert_in_order(world, london, us_east).await;
        }
        assert!(world.newest_tide().clocks.slowest_ms() < world.true_time_ms() - 500_000);
        Ok(())
    });
}

#[test]
fn a_home_takes_keys_with_the_true_time_although_a_slow_machine_holds_expiry_back() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        restart_with_slow_clock(world, london).await?;
        for _ in 0..30 {
            let key = world.new_key(0, us_east.home());
            let write = world.keyed_write(&world.client(), key, set("other", "booked"), false);
            world.client().send(us_east, &write).await.result.unwrap();
            sleep(secs(1)).await;
        }
        london.skew_clock(0);
        // The logs from before the outage count for 80 s.
        sleep(secs(55)).await;
        assert_times_are_right(world).await;
        Ok(())
    });
}

#[test]
fn timestamps_soon_follow_a_suspension_of_all_machines() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        sydney.kill();
        // Timers stand still in a suspension, so it looks like a jump of every clock.
        world.nodes().for_each(|node| node.skew_clock(600_000));
        world.skew_store_clock(600_000);
        sleep(secs(6)).await;
        world.client().write(us_east, set("other", "booked")).await.unwrap();
        sleep(secs(1)).await;
        assert!(world.last_timestamp() > world.true_time_ms() + 590_000);
        Ok(())
    });
}

#[test]
fn a_duration_is_refused_until_timestamps_have_followed_a_suspension_of_all_machines() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        world.nodes().for_each(|node| node.skew_clock(600_000));
        world.skew_store_clock(600_000);
        save_after_jump(world, us_east).await;
        assert!(world.last_timestamp() < world.true_time_ms() + 10_000);
        let lease = Batch::of_checked([CheckedOp::expire("t", "S", 60)].into_iter()).unwrap();
        assert_eq!(world.client().refusal_of(us_east, lease).await, Some(Error::ClocksDisagree));
        Ok(())
    });
}

#[test]
fn times_are_right_although_the_timer_of_the_gatherer_is_slow() {
    for rate in [0.9, 0.5] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            world.compactors.iter().for_each(|node| node.disturb_timer(Duration::ZERO, rate));
            for _ in 0..30 {
                sleep(secs(7)).await;
                assert_times_are_right(world).await;
            }
            Ok(())
        });
    }
}

#[test]
fn times_are_right_through_many_takeovers_although_a_machine_is_behind() {
    for lag_ms in [0, 8_000, 20_000] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            world.replicas[2].skew_clock(-lag_ms);
            for _ in 0..10 {
                let last = gatherer(world);
                last.kill();
                sleep(secs(20)).await;
                last.start();
                assert_times_are_right(world).await;
            }
            Ok(())
        });
    }
}

/// Has the answers to `replica`'s reads come late, and checks the timestamp of a write there.
async fn assert_stamped_on_time(world: &World, replica: &Node, after: Duration) {
    replica.delay_answers(secs(3), |it| matches!(it, Request::Get { .. }));
    sleep(after).await;
    let sent_ms = world.true_time_ms();
    world.client().write(replica, set("other", "booked")).await.unwrap();
    replica.reconnect();
    sleep(secs(4)).await;
    let error_ms = world.last_timestamp() as i64 - sent_ms as i64;
    // The timer adds at most a second to the last date, which came up to a probe before the delay.
    let lag_ms = (after + millis(500)).as_millis() as i64;
    assert!((-lag_ms..=0).contains(&error_ms), "the timestamp is off by {error_ms} ms");
}

/// Found by the random run `keyed-mixed` 500000184.
#[test]
fn a_replica_whose_wall_clock_stands_still_stamps_by_its_last_date_while_answers_are_late() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        us_east.skew_clock(-10 * TEN_YEARS_MS);
        all_ready(world).await?;
        for _ in 0..10 {
            assert_stamped_on_time(world, us_east, millis(2_000)).await;
        }
        Ok(())
    });
}

/// Found by the random runs `clocks` 16 and 630000179. The oracle checks the timestamps.
#[test]
fn a_replica_whose_wall_clock_stands_still_does_not_stamp_far_ahead_by_a_wrong_timer() {
    for (jump, rate) in [(Duration::ZERO, 2.0), (secs(4), 1.0)] {
        run_scenario(Plan::default(), async |world| {
            let [us_east, ..] = regions(world);
            us_east.skew_clock(-10 * TEN_YEARS_MS);
            all_ready(world).await?;
            for round in 0..20 {
                sleep(millis(3_000 + 70 * round)).await;
                us_east.delay_answers(secs(3), |it| matches!(it, Request::Get { .. }));
                us_east.disturb_timer(jump, rate);
                sleep(millis(100 * round)).await;
                world.client().write(us_east, set("other", "booked")).await.unwrap();
                us_east.disturb_timer(Duration::ZERO, 1.0);
                us_east.reconnect();
            }
            Ok(())
        });
    }
}

/// Found by the random run `clocks` 700002865.
#[test]
fn a_fast_timer_adds_under_a_second_to_the_timestamps_of_a_correct_wall_clock() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        us_east.disturb_timer(Duration::ZERO, 2.0);
        for round in 0..20 {
            sleep(millis(1_000 + 70 * round)).await;
            let sent_ms = world.true_time_ms();
            world.client().write(us_east, set("other", "booked")).await.unwrap();
            sleep(secs(2)).await;
            let lead_ms = world.last_timestamp().saturating_sub(sent_ms);
            assert!(lead_ms < 1_000, "{lead_ms} ms");
        }
        Ok(())
    });
}

/// Found by the random run `clocks` 500000579.
#[test]
fn a_wrong_date_does_not_let_a_fast_timer_raise_a_timestamp() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        us_east.disturb_timer(Duration::ZERO, 2.0);
        for round in 0..10 {
            sleep(millis(1_000 + 70 * round)).await;
            us_east.delay_answers(secs(2), |_| true);
            sleep(millis(100)).await;
            us_east.spoil_next_date(55_000);
            sleep(millis(2_300)).await;
            world.client().write(us_east, set("other", "booked")).await.ok();
            us_east.reconnect();
        }
        Ok(())
    });
}

/// Found by the random run `clocks` 900001175. The oracle checks the tides.
#[test]
fn a_wrong_date_and_a_jump_of_the_wall_clock_do_not_let_a_fast_timer_raise_the_clock() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let gatherer = &world.compactors[0];
        all_ready(world).await?;
        gatherer.disturb_timer(Duration::ZERO, 2.0);
        for round in 1..30 {
            sleep(millis(2_000 + 70 * round)).await;
            gatherer.skew_clock(55_000 * round as i64);
            for _ in 0..360 {
                gatherer.spoil_next_date(55_000);
                sleep(millis(5)).await;
            }
        }
        Ok(())
    });
}

/// From the random run `clocks` 700001420.
#[test]
fn a_write_by_a_fast_timer_loses_to_a_later_one_at_a_slow_replica_that_gathers() {
    run_scenario(Plan { compactors: 0, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let slow = gatherer(world);
        let fast = world.replicas.iter().find(|it| it.name() != slow.name()).unwrap();
        slow.skew_clock(-TEN_YEARS_MS);
        fast.disturb_timer(Duration::ZERO, 2.0);
        for round in 0..10 {
            if round == 5 {
                fast.skew_clock(TEN_YEARS_MS);
            }
            sleep(millis(6_000 + 130 * round)).await;
            assert_in_order(world, fast, slow).await;
        }
        Ok(())
    });
}

/// Found by the random run `clocks` 910000383. The oracle checks the timestamp.
#[test]
fn a_replica_stamps_by_its_wall_clock_after_a_pause_in_which_the_stores_clock_has_jumped() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        us_east.pause();
        sleep(secs(8)).await;
        world.skew_store_clock(TEN_YEARS_MS);
        us_east.resume();
        save_after_jump(world, us_east).await;
        Ok(())
    });
}

/// Found by the random run `clocks` 910001569. Under load, every usual request for a tide finds one.
#[test]
fn a_replica_in_a_busy_fleet_soon_takes_writes_again_after_its_wall_clock_has_jumped() {
    let gap = Some(millis(300));
    run_scenario(Plan { tide_gap: gap, push_gap: gap, ..crate::short_timers() }, async |world| {
        let [_, _, sydney] = regions(world);
        all_ready(world).await?;
        let _clients = Workload::default().start(world);
        for round in 1..=30 {
            sleep(millis(4_000 + 70 * round)).await;
            sydney.skew_clock(55_000 * round as i64);
            sleep(secs(3)).await;
            assert!(sydney.is_ready(), "in round {round}");
        }
        Ok(())
    });
}

#[test]
fn a_right_replica_takes_writes_while_another_joins_a_gatherer_that_is_ahead_with_the_store() {
    let scenario = async |world: &World| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        world.skew_store_clock(3_600_000);
        world.compactors.iter().for_each(|node| node.skew_clock(3_600_000));
        sleep(secs(12)).await;
        let gathers = |node: &&Node| node.compactor_status().is_some_and(|it| it.gathering);
        world.compactors.iter().find(gathers).unwrap().kill();
        sydney.kill();
        sydney.skew_clock(11_000);
        let has_gatherer = || world.compactors.iter().any(|node| gathers(&node));
        expect(world, secs(10), "the standby takes over", has_gatherer).await?;
        sydney.start();
        for _ in 0..80 {
            sleep(millis(50)).await;
            assert!(us_east.is_ready(), "a right replica takes no writes");
        }
        Ok(())
    };
    crate::check_each(0..40, |seed| simulate(seed, Plan::default(), Level::INFO, scenario));
}
