//! Writes with an idempotency key, whose first attempt meets a fault.

use tidemark_bucket::ObjectKey;
use tidemark_crdt::{Change, GATHERER_LOG, Op};
use tidemark_replica::{Error, Pull};
use tidemark_sim::{Cut, KeyedWrite, Node, Plan, Request, Workload, World};
use tokio::time::{Instant, sleep};

use crate::{
    TEN_YEARS_MS, all_ready, gatherer, key, millis, regions, run_scenario, secs, short_timers,
};

pub fn incr(by: i64) -> Vec<Op> {
    vec![Op { row: key("S1"), change: Change::Incr { field: "scans".into(), by } }]
}

fn write_with_home(world: &World, home: Option<&Node>) -> KeyedWrite {
    let key = world.new_key(0, home.and_then(Node::home));
    world.keyed_write(&world.client(), key, incr(500), false)
}

pub async fn scans(world: &World, at: &Node) -> i128 {
    let answer = world.client().read(at, vec![key("S1")], Pull::Strong).await.unwrap();
    answer.value[0].as_ref().map_or(0, |row| row.counters["scans"])
}

/// Sends `write` to `node` again and again, as a client library does. Returns when it is saved.
pub async fn resend(world: &World, node: &Node, write: &KeyedWrite) {
    while world.client().send(node, write).await.result.is_err() {
        sleep(millis(50)).await;
    }
}

#[test]
fn attempts_that_race_each_other_all_get_the_answer_of_one() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        for home in [None, Some(&world.replicas[2])] {
            let write = &write_with_home(world, home);
            let send = |node| async move { world.client().send(node, write).await };
            let answers = futures::future::join_all(world.replicas.iter().map(send)).await;
            let saved: Vec<_> =
                answers.iter().map(|it| it.result.clone().unwrap().position).collect();
            assert!(saved.iter().all(|&position| position == saved[0]), "{answers:?}");
            assert_eq!(saved[0].log, home.and_then(Node::home).unwrap_or(GATHERER_LOG));
            assert_eq!(answers.iter().filter(|answer| !answer.replayed).count(), 1);
        }
        assert_eq!(scans(world, &world.replicas[0]).await, 1000);
        Ok(())
    });
}

#[test]
fn a_paused_home_holds_a_resent_write_up_for_seconds_and_then_resumes_without_applying_it() {
    for (gatherer_dies, limit) in [(false, secs(7)), (true, secs(10))] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [_, london, sydney] = regions(world);
            sleep(secs(5) + world.rng().millis(0..=1_000)).await;
            let (write, began) = (write_with_home(world, Some(london)), Instant::now());
            london.pause();
            if gatherer_dies {
                gatherer(world).kill();
            }
            let mut client = world.client();
            (client.disconnects, client.timeout) = (false, millis(1_400));
            assert!(client.send(london, &write).await.result.is_err());
            resend(world, sydney, &write).await;
            assert!(began.elapsed() < limit, "{:?}", began.elapsed());

            london.resume();
            all_ready(world).await?;
            resend(world, london, &write).await;
            assert_eq!(scans(world, london).await, 500);
            Ok(())
        });
    }
}

/// The home fails while it is processing the write. The client leaves each replica as a library
/// does.
#[test]
fn a_write_whose_home_fails_is_saved_once_within_seconds_in_an_idle_fleet_and_a_busy_one() {
    let harms: [fn(&Node); 3] = [Node::kill, Node::pause, |it| it.cut_off(Cut::BLACK_HOLE)];
    for (harm, is_busy) in harms.into_iter().flat_map(|harm| [(harm, false), (harm, true)]) {
        for (gatherer_dies, limit) in [(false, secs(7)), (true, secs(10))] {
            run_scenario(Plan::default(), async |world| {
                all_ready(world).await?;
                let _clients = is_busy.then(|| Workload::default().start(world));
                sleep(secs(9) + world.rng().millis(0..=1_000)).await;
                let mut replicas = world.replicas.clone();
                replicas.rotate_left(world.rng().below(3));
                // No other client deletes this row, which would have a later attempt refused (rule W10).
                let ops = vec![Op { row: key("T1"), ..incr(500).remove(0) }];
                let dated = world.new_key(0, replicas[0].home());
                let write = world.keyed_write(&world.client(), dated, ops, false);
                let began = Instant::now();
                let fail = async {
                    sleep(world.rng().millis(0..=100)).await;
                    harm(&replicas[0]);
                    if gatherer_dies {
                        gatherer(world).kill();
                    }
                };
                let send = async {
                    let mut client = world.client();
                    client.timeout = secs(1);
                    for node in replicas[..1].iter().chain(replicas[1..].iter().cycle()) {
                        let Err(failed) = client.send(node, &write).await.result else { break };
                        assert!(began.elapsed() < limit, "it is still not saved: {failed:?}");
                        sleep(millis(50)).await;
                    }
                };
                futures::join!(fail, send);
                assert!(began.elapsed() < limit, "{:?}", began.elapsed());
                Ok(())
            });
        }
    }
}

#[test]
fn an_idle_home_that_never_got_the_write_answers_and_keeps_its_log() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        sleep(secs(4)).await;
        let log = sydney.home();
        resend(world, us_east, &write_with_home(world, Some(sydney))).await;
        sleep(secs(5)).await;
        assert_eq!(sydney.home(), log);
        Ok(())
    });
}

#[test]
fn a_key_is_rejected_once_its_receipt_may_be_gone() {
    let mut plan = Plan::default();
    plan.settings.remember = secs(20);
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let write = write_with_home(world, None);
        resend(world, &world.replicas[0], &write).await;
        // The snapshot is compact only when the receipt is gone.
        world.quiesce().await?;
        for replica in &world.replicas {
            let answer = world.client().send(replica, &write).await;
            assert_eq!(answer.result.unwrap_err().error, Error::KeyExpired);
        }
        Ok(())
    });
}

#[test]
fn two_attempts_whose_tide_is_swept_unread_are_not_both_told_that_they_were_first() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let (node, write) = (&world.replicas[0], &write_with_home(world, None));
        let send = async || {
            let mut client = world.client();
            client.timeout = secs(30);
            client.send(node, write).await
        };
        let stop_reading = async {
            node.delay_answers(secs(60), |request| matches!(request, Request::Get { .. }));
            sleep(secs(8)).await;
            node.reconnect();
        };
        let ((), first, second) = futures::join!(stop_reading, send(), send());
        assert!(first.result.is_ok() && second.result.is_ok(), "{first:?} {second:?}");
        assert!(first.replayed || second.replayed);
        assert_eq!(scans(world, node).await, 500);
        Ok(())
    });
}

#[test]
fn a_replica_that_shuts_down_knows_that_its_attempt_was_not_the_first() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let ([us_east, _, sydney], write) = (regions(world), &write_with_home(world, None));
        let send = async |node| world.client().send(node, write).await;
        let shut_down = async {
            // Sydney has looked for a receipt and found none, and its proposal is on its way.
            sydney.delay_answers(secs(2), |it| {
                matches!(it, Request::Get { key: ObjectKey::Tide(..), .. })
            });
            sleep(millis(500)).await;
            sydney.shut_down().await;
        };
        let ((), near, far) = futures::join!(shut_down, send(us_east), send(sydney));
        assert!(near.result.is_ok() && far.result.is_ok(), "{near:?} {far:?}");
        assert_ne!(near.replayed, far.replayed);
        Ok(())
    });
}

#[test]
fn one_machine_that_is_ahead_admits_no_key_whose_receipt_would_never_expire() {
    for (machine_ms, gatherer_ms) in [(TEN_YEARS_MS, 0), (0, TEN_YEARS_MS)] {
        run_scenario(Plan::default(), async |world| {
            let [_, london, _] = regions(world);
            london.skew_clock(machine_ms);
            world.compactors.iter().for_each(|node| node.skew_clock(gatherer_ms));
            all_ready(world).await?;
            let next_year = world.new_key(-TEN_YEARS_MS / 10_000, None);
            let write = world.keyed_write(&world.client(), next_year, incr(1), false);
            let answer = world.client().send(london, &write).await.result;
            assert!(
                matches!(&answer, Err(it) if matches!(it.error, Error::Invalid(_))),
                "{answer:?}"
            );

            resend(world, london, &write_with_home(world, None)).await;
            assert_eq!(scans(world, london).await, 500);
            Ok(())
        });
    }
}

/// There is no reaper, whose log would report the gatherer's clock a second time.
#[test]
fn a_correct_gatherer_keeps_the_store_and_all_replicas_from_expiring_a_key_early() {
    run_scenario(Plan { expire: false, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let ([us_east, london, _], write) = (regions(world), write_with_home(world, None));
        resend(world, us_east, &write).await;
        world.replicas.iter().for_each(|node| node.skew_clock(TEN_YEARS_MS));
        world.skew_store_clock(TEN_YEARS_MS);
        sleep(secs(45)).await;
        let answer = world.client().send(london, &write).await;
        assert!(answer.result.is_ok() && answer.replayed, "{answer:?}");
        Ok(())
    });
}

#[test]
fn a_write_counts_once_although_its_home_sends_it_after_every_clock_has_closed_its_key() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        let (write, mut client) = (write_with_home(world, Some(london)), world.client());
        client.timeout = secs(20);
        let is_segment =
            |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. });
        let pause = async {
            london.pause_at(false, is_segment).await;
            sleep(secs(6)).await;
            london.resume();
        };
        // The fast path is open for 3 s.
        let retry = async {
            sleep(secs(5)).await;
            resend(world, us_east, &write).await;
        };
        futures::join!(pause, client.send(london, &write), retry);
        assert_eq!(scans(world, us_east).await, 500);
        Ok(())
    });
}
