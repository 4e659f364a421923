//! What no wrong clock may cost: a write beats what it has seen, a duration is not cut short, and
//! a key counts once.

use tidemark_bucket::ObjectKey;
use tidemark_crdt::{Batch, CheckedOp, GATHERER_LOG, WriteKey};
use tidemark_replica::{Error, Pull};
use tidemark_sim::{Node, Plan, Request, Workload, World};
use tokio::time::sleep;

use crate::{TEN_YEARS_MS, all_ready, key, millis, regions, run_scenario, secs, set};

async fn assert_all_show(world: &World, status: &str) {
    for replica in &world.replicas {
        let answer = world.client().read(replica, vec![key("S")], Pull::Strong).await.unwrap();
        let shown = answer.value[0].as_ref().unwrap().registers["status"].as_str();
        assert_eq!(shown.trim_matches('"'), status);
    }
}

#[test]
fn a_write_beats_a_value_from_years_ahead_that_it_has_seen_in_any_way() {
    // Through its own log, a session token, and a tide.
    for (at, has_token, wait) in [(0, false, 0), (2, true, 0), (2, false, 3)] {
        run_scenario(Plan::default(), async |world| {
            world.skew_store_clock(TEN_YEARS_MS);
            all_ready(world).await?;
            let mut client = world.client();
            client.write(&world.replicas[0], set("S", "ahead")).await.unwrap();
            assert!(world.last_timestamp() > world.true_time_ms() + 1_000_000);
            // While nobody gathers, no tide has that value.
            world.compactors.iter().filter(|_| wait == 0).for_each(Node::pause);
            world.skew_store_clock(0);
            sleep(secs(1 + wait)).await;
            world.compactors.iter().for_each(Node::resume);

            let mut client = if has_token { client } else { world.client() };
            client.write(&world.replicas[at], set("S", "later")).await.unwrap();
            assert!(world.last_timestamp() <= world.true_time_ms());
            assert_all_show(world, "later").await;
            world.quiesce().await
        });
    }
}

/// The first write is gathered last. The third has seen the second, and is dated before both.
#[test]
fn a_wrong_timestamp_lets_no_write_win_in_one_register_and_lose_in_another() {
    for seen_through in ["its own log", "a token's segment", "a token's tide", "a tide"] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, london, sydney] = regions(world);
            let both = |value| [set("S", value), set("T", value)].concat();
            let mut patient = world.client();
            patient.timeout = secs(30);
            us_east
                .lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. }));
            let later = async {
                sleep(millis(500)).await;
                world.compactors.iter().for_each(Node::pause);
                let mut client = world.client();
                client.write(london, both("second")).await.unwrap();
                let second_ms = world.last_timestamp();
                world.skew_store_clock(-60_000);
                [london, sydney].iter().for_each(|node| node.skew_clock(-60_000));
                sleep(millis(700)).await;
                if seen_through == "a token's tide" {
                    sydney.delay_answers(millis(500), |it| {
                        matches!(it, Request::Get { key: ObjectKey::Tide(..), .. })
                    });
                }
                sleep(millis(300)).await;
                world.compactors.iter().for_each(Node::resume);
                let third_at = if seen_through == "its own log" { london } else { sydney };
                if seen_through.ends_with("tide") {
                    let reader = if seen_through == "a tide" { sydney } else { london };
                    while world.newest_tide().clocks.latest_write.ms < second_ms {
                        sleep(millis(5)).await;
                    }
                    let tide = world.newest_tide().tide;
                    while reader.replica_status().unwrap().tide < tide {
                        sleep(millis(5)).await;
                    }
                    client.read(reader, vec![key("S")], Pull::None).await.unwrap();
                }
                if !seen_through.contains("token") {
                    client.forget();
                }
                client.write(third_at, set("S", "third")).await.unwrap();
                assert!(world.last_timestamp() + 50_000 < second_ms);
                [us_east, sydney].iter().for_each(|node| node.reconnect());
            };
            futures::join!(patient.write(us_east, both("first")), later).0.unwrap();
            world.converge().await?;
            assert_all_show(world, "third").await;
            world.quiesce().await
        });
    }
}

#[test]
fn a_timestamp_from_years_ahead_does_not_disturb_the_order_of_later_writes() {
    run_scenario(Plan::default(), async |world| {
        world.skew_store_clock(TEN_YEARS_MS);
        all_ready(world).await?;
        world.client().write(&world.replicas[0], set("S", "ahead")).await.unwrap();
        world.skew_store_clock(0);
        sleep(secs(5)).await;
        for (earlier, later) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
            let write = async |at: usize, delay_ms, status| {
                sleep(millis(delay_ms)).await;
                world.client().write(&world.replicas[at], set("S", status)).await.unwrap();
            };
            futures::join!(write(earlier, 0, "earlier"), write(later, 5, "later"));
            assert_all_show(world, "later").await;
        }
        world.quiesce().await
    });
}

#[test]
fn single_dates_that_are_years_early_lower_no_timestamp() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        for round in 0..40 {
            sleep(secs(2)).await;
            us_east.spoil_next_date(-TEN_YEARS_MS);
            sleep(millis(10 * round)).await;
            let sent_ms = world.true_time_ms();
            world.client().write(us_east, set("S", "booked")).await.unwrap();
            assert_eq!(world.last_timestamp(), sent_ms);
        }
        Ok(())
    });
}

/// A wall clock that agrees with the last tide would be used, whatever the dates say.
#[test]
fn single_dates_that_are_years_early_lower_no_timestamp_although_the_wall_clock_is_wrong() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        us_east.skew_clock(-55_000);
        all_ready(world).await?;
        for round in 0..40 {
            sleep(secs(2)).await;
            us_east.spoil_next_date(-TEN_YEARS_MS);
            sleep(millis(10 * round)).await;
            let sent_ms = world.true_time_ms();
            world.client().write(us_east, set("S", "booked")).await.unwrap();
            let error_ms = world.last_timestamp().abs_diff(sent_ms);
            assert!(error_ms <= 2_000, "a timestamp is wrong by {error_ms} ms");
        }
        Ok(())
    });
}

#[test]
fn a_date_that_is_ahead_raises_no_timestamp_although_the_first_one_was_too_early() {
    for round in 0..10 {
        run_scenario(Plan::default(), async |world| {
            let [us_east, ..] = regions(world);
            all_ready(world).await?;
            us_east.skew_clock(-55_000);
            us_east.spoil_next_date(-TEN_YEARS_MS);
            us_east.restart();
            all_ready(world).await?;
            us_east.spoil_next_date(600_000);
            sleep(millis(20 * round)).await;
            world.client().write(us_east, set("S", "booked")).await.unwrap();
            assert!(world.last_timestamp() <= world.true_time_ms());
            Ok(())
        });
    }
}

#[test]
fn a_timestamp_that_was_far_ahead_is_not_given_again_when_the_true_time_comes_near_it() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        world.skew_store_clock(55_000);
        all_ready(world).await?;
        world.client().write(us_east, set("S", "ahead")).await.unwrap();
        world.skew_store_clock(0);
        sleep(secs(51)).await;
        let sent_ms = world.true_time_ms();
        world.client().write(us_east, set("S", "later")).await.unwrap();
        assert_eq!(world.last_timestamp(), sent_ms);
        Ok(())
    });
}

#[test]
fn a_clock_that_is_set_back_to_1970_still_counts() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        us_east.skew_clock(-10 * TEN_YEARS_MS);
        world.client().write(us_east, set("S", "booked")).await.unwrap();
        sleep(secs(2)).await;
        assert_eq!(world.newest_tide().clocks.slowest_s, 0);
        Ok(())
    });
}

#[test]
fn a_duration_is_refused_while_the_wall_clock_and_the_stores_are_far_apart() {
    for (wall_ms, store_ms) in [(17_000, 0), (-17_000, 0), (0, 17_000), (0, -17_000)] {
        run_scenario(Plan::default(), async |world| {
            let [us_east, ..] = regions(world);
            us_east.skew_clock(wall_ms);
            world.skew_store_clock(store_ms);
            all_ready(world).await?;
            let lease = Batch::of_checked([CheckedOp::expire("t", "S", 60)].into_iter()).unwrap();
            let refusal = world.client().refusal_of(us_east, lease).await;
            assert_eq!(refusal, Some(Error::ClocksDisagree));
            world.client().write(us_east, set("S", "booked")).await.unwrap();
            Ok(())
        });
    }
}

#[test]
fn a_duration_is_refused_after_the_replica_and_the_store_are_set_back_while_one_machine_is_not() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        sleep(secs(12)).await;
        world.skew_store_clock(-40_000);
        world.nodes().filter(|it| it.name() != sydney.name()).for_each(|it| it.skew_clock(-40_000));
        for _ in 0..10 {
            sleep(secs(12)).await;
            let lease = Batch::of_checked([CheckedOp::expire("t", "S", 60)].into_iter()).unwrap();
            let refusal = world.client().refusal_of(us_east, lease).await;
            assert_eq!(refusal, Some(Error::ClocksDisagree));
        }
        Ok(())
    });
}

#[test]
fn a_duration_is_refused_while_only_one_machine_has_ever_been_right() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, _, sydney] = regions(world);
        world.skew_store_clock(-40_000);
        world.nodes().filter(|it| it.name() != sydney.name()).for_each(|it| it.skew_clock(-40_000));
        all_ready(world).await?;
        let lease = Batch::of_checked([CheckedOp::expire("t", "S", 60)].into_iter()).unwrap();
        assert_eq!(world.client().refusal_of(us_east, lease).await, Some(Error::ClocksDisagree));
        Ok(())
    });
}

/// To the replica, a suspend that stops both of its clocks is a jump of the store's.
#[test]
fn a_write_is_refused_just_after_a_pause_that_only_the_stores_clock_shows() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        world.client().write(us_east, set("S1", "booked")).await.unwrap();
        world.skew_store_clock(60_000);
        sleep(millis(400)).await;
        let failure = world.client().write(us_east, set("S1", "late")).await.unwrap_err();
        assert_eq!(failure.error, Error::NotReady);
        sleep(secs(2)).await;
        world.client().write(us_east, set("S1", "loaded")).await.unwrap();
        Ok(())
    });
}

/// A write that had waited in a socket would see that tide's deletes.
#[test]
fn no_write_is_stamped_on_top_of_the_first_tide_from_such_a_pause() {
    for round in 0..10 {
        run_scenario(Plan::default(), async |world| {
            let [us_east, ..] = regions(world);
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(3) + millis(17 * round)).await;
            // The replica has every tide and no request in flight, so its next answer is a new tide.
            world.compactors.iter().for_each(Node::pause);
            sleep(millis(300)).await;
            us_east.pause();
            sleep(millis(400)).await;
            let before = world.newest_tide().tide;
            world.skew_store_clock(60_000);
            world.compactors.iter().for_each(Node::resume);
            sleep(millis(300)).await;
            us_east.resume();
            while us_east.replica_status().unwrap().tide <= before {
                sleep(millis(1)).await;
            }
            let result = world.client().write(us_east, set("S1", "late")).await;
            assert_eq!(result.map_err(|failure| failure.error), Err(Error::NotReady));
            Ok(())
        });
    }
}

/// A key as a client library makes it, from the hints of `home`.
fn library_key(home: &Node, name: &str) -> WriteKey {
    let name = format!("{name}@{}", home.home().unwrap());
    WriteKey::new(home.clock_ms().unwrap() / 1000, &name).unwrap()
}

#[test]
fn the_keys_of_a_library_work_at_their_home_and_elsewhere_during_and_after_any_wrong_clocks() {
    let (ahead, behind) = (TEN_YEARS_MS, -TEN_YEARS_MS);
    for (machines_ms, store_ms) in
        [(ahead, 0), (behind, 0), (0, ahead), (0, behind), (ahead, ahead)]
    {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            for (phase, is_wrong) in [("during", true), ("after", false)] {
                world.nodes().for_each(|node| node.skew_clock(machines_ms * i64::from(is_wrong)));
                world.skew_store_clock(store_ms * i64::from(is_wrong));
                sleep(secs(20)).await;
                for (first, second) in [(us_east, london), (london, us_east)] {
                    let key = library_key(us_east, &format!("{phase}-{}", first.name()));
                    let write = world.keyed_write(&world.client(), key, set("S", phase), false);
                    let saved = world.client().send(first, &write).await.result.unwrap().position;
                    let again = world.client().send(second, &write).await;
                    assert_eq!((again.result.unwrap().position, again.replayed), (saved, true));
                    // A home that has followed a store far ahead has closed the keys of today.
                    if !is_wrong && first.name() == us_east.name() && store_ms <= 0 {
                        assert_ne!(saved.log, GATHERER_LOG, "the fast path stays closed");
                    }
                }
            }
            Ok(())
        });
    }
}

#[test]
fn a_home_whose_clocks_are_set_back_does_not_count_a_key_again() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let key = library_key(us_east, "once");
        let write = world.keyed_write(&world.client(), key, set("S", "booked"), false);
        world.client().send(us_east, &write).await.result.unwrap();
        sleep(secs(15)).await;
        world.skew_store_clock(-20_000);
        us_east.skew_clock(-20_000);
        sleep(secs(2)).await;
        assert!(world.client().send(us_east, &write).await.replayed);
        Ok(())
    });
}

#[test]
fn a_slow_replica_that_gets_the_log_which_a_used_key_names_does_not_count_that_key_again() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        let next_log = world.newest_tide().vector.next_log;
        let key = world.new_key(0, Some(next_log));
        let write = world.keyed_write(&world.client(), key, set("S", "booked"), false);
        world.client().send(us_east, &write).await.result.unwrap();

        world.skew_store_clock(-20_000);
        london.skew_clock(-20_000);
        london.restart();
        all_ready(world).await?;
        assert_eq!(london.home(), Some(next_log));
        assert!(world.client().send(london, &write).await.replayed);
        Ok(())
    });
}
