//! Writes with an idempotency key, whose first copy meets with misfortune.

use tidemark_bucket::Key;
use tidemark_crdt::{Change, GATHERER_LOG, KeyWindow, Op};
use tidemark_replica::{Error, Pull};
use tidemark_sim::{KeyedWrite, Node, Plan, Request, World};
use tokio::time::{Instant, sleep};

use crate::{TEN_YEARS_MS, all_ready, brisk, gatherer, key, millis, regions, secs, tell};

fn incr(by: i64) -> Vec<Op> {
    vec![Op { row: key("S1"), change: Change::Incr { field: "scans".into(), by } }]
}

fn write_with_home(world: &World, home: Option<&Node>) -> KeyedWrite {
    let key = world.new_key(0, home.and_then(Node::home));
    world.keyed_write(&world.client(), key, incr(500), false)
}

async fn scans(world: &World, at: &Node) -> i128 {
    let answer = world.client().read(at, vec![key("S1")], Pull::Strong).await.unwrap();
    answer.value[0].as_ref().map_or(0, |row| row.counters["scans"])
}

/// Sends `write` to `node` again and again, as a client library does. Returns when it is saved.
async fn resend(world: &World, node: &Node, write: &KeyedWrite) {
    while world.client().send(node, write).await.result.is_err() {
        sleep(millis(50)).await;
    }
}

#[test]
fn copies_that_race_each_other_all_get_the_answer_of_one() {
    tell(Plan::default(), async |world| {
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
fn a_frozen_home_holds_a_resent_write_up_for_seconds_and_then_wakes_in_vain() {
    for (gatherer_dies, limit) in [(false, secs(7)), (true, secs(10))] {
        tell(Plan::default(), async |world| {
            all_ready(world).await?;
            let [_, london, sydney] = regions(world);
            sleep(secs(5) + world.dice().millis(0..=1_000)).await;
            let (write, began) = (write_with_home(world, Some(london)), Instant::now());
            london.freeze();
            if gatherer_dies {
                gatherer(world).kill();
            }
            let mut client = world.client();
            (client.hangs_up, client.timeout) = (false, millis(1_400));
            assert!(client.send(london, &write).await.result.is_err());
            resend(world, sydney, &write).await;
            assert!(began.elapsed() < limit, "{:?}", began.elapsed());

            london.thaw();
            all_ready(world).await?;
            resend(world, london, &write).await;
            assert_eq!(scans(world, london).await, 500);
            Ok(())
        });
    }
}

#[test]
fn an_idle_home_that_never_got_the_write_answers_and_keeps_its_log() {
    tell(Plan::default(), async |world| {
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
fn a_key_is_turned_away_once_its_receipt_may_be_gone() {
    let mut plan = Plan::default();
    plan.settings.keys = KeyWindow::of(secs(20));
    tell(plan, async |world| {
        all_ready(world).await?;
        let write = write_with_home(world, None);
        resend(world, &world.replicas[0], &write).await;
        // The snapshot is compact only when the receipt is gone.
        world.settle().await?;
        for replica in &world.replicas {
            let answer = world.client().send(replica, &write).await;
            assert_eq!(answer.result.unwrap_err().error, Error::KeyExpired);
        }
        Ok(())
    });
}

#[test]
fn two_copies_whose_tide_is_swept_unread_are_not_both_told_that_they_were_first() {
    tell(brisk(), async |world| {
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
fn a_replica_that_shuts_down_knows_that_its_copy_was_not_the_first() {
    tell(Plan::default(), async |world| {
        all_ready(world).await?;
        let ([us_east, _, sydney], write) = (regions(world), &write_with_home(world, None));
        let send = async |node| world.client().send(node, write).await;
        let shut_down = async {
            // Sydney has looked for a receipt in vain, and its proposal is on its way.
            sydney
                .delay_answers(secs(2), |it| matches!(it, Request::Get { key: Key::Tide(..), .. }));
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
fn one_clock_that_is_ahead_lets_in_no_key_whose_receipt_would_never_expire() {
    for (machine_ms, store_ms) in [(TEN_YEARS_MS, 0), (0, TEN_YEARS_MS)] {
        tell(Plan::default(), async |world| {
            let [_, london, _] = regions(world);
            london.skew_clock(machine_ms);
            world.skew_store_clock(store_ms);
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
