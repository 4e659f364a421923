//! Plain keys, whose receipts expire by the database's uptime.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tidemark_crdt::Op;
use tidemark_replica::{Error, Outcome};
use tidemark_sim::{Cut, KeyedWrite, Node, Plan, ReplicaPlan, Request, World};
use tokio::time::sleep;

use crate::keyed::{incr, resend, scans};
use crate::{all_ready, key, millis, regions, run_scenario, secs, short_timers};

const REMEMBER: Duration = Duration::from_secs(20);
/// Longer than `REMEMBER` and the minute by which a receipt outlasts it.
const LIFETIME: Duration = Duration::from_secs(90);

fn plan() -> Plan {
    let mut plan = short_timers();
    plan.settings.remember = REMEMBER;
    plan
}

fn new_write(world: &World) -> KeyedWrite {
    world.keyed_write(&world.client(), world.new_plain_key(), incr(500), false)
}

async fn saved_write(world: &World) -> KeyedWrite {
    let write = new_write(world);
    resend(world, &world.replicas[0], &write).await;
    write
}

#[test]
fn a_key_counts_again_after_its_receipt_has_expired_and_then_has_a_new_one() {
    // In the second database, the old receipt stays in the snapshot beneath the new one.
    for compacts in [true, false] {
        run_scenario(plan(), async |world| {
            all_ready(world).await?;
            let write = saved_write(world).await;
            sleep(secs(5)).await;
            world.compactors.iter().filter(|_| !compacts).for_each(Node::kill);
            sleep(LIFETIME).await;
            for (index, replica) in world.replicas.iter().enumerate() {
                let answer = world.client().send(replica, &write).await;
                assert!(answer.result.is_ok() && answer.replayed == (index > 0), "{answer:?}");
            }
            assert_eq!(scans(world, &world.replicas[0]).await, 1000);
            Ok(())
        });
    }
}

#[test]
fn a_timer_that_runs_fast_or_jumps_does_not_use_up_a_key() {
    for (jump, rate) in [(Duration::ZERO, 20.0), (secs(60), 1.0)] {
        run_scenario(plan(), async |world| {
            all_ready(world).await?;
            let write = saved_write(world).await;
            // Writes keep the tides frequent.
            for _ in 0..150 {
                world.compactors.iter().for_each(|node| node.disturb_timer(jump, rate));
                let (mut client, other) = (world.client(), crate::set("other", "booked"));
                let _ = tokio::join!(client.write(&world.replicas[0], other), sleep(millis(100)));
            }
            let answer = world.client().send(&world.replicas[1], &write).await;
            assert!(answer.result.is_ok() && answer.replayed, "{answer:?}");
            Ok(())
        });
    }
}

#[test]
fn an_outage_of_the_whole_database_does_not_use_up_a_key() {
    let outages: [fn(&Node); 3] = [Node::kill, Node::pause, |node| node.cut_off(Cut::BLACK_HOLE)];
    for outage in outages {
        run_scenario(plan(), async |world| {
            all_ready(world).await?;
            let write = saved_write(world).await;
            world.nodes().for_each(outage);
            sleep(2 * LIFETIME).await;
            world.heal();
            world.converge().await?;
            resend(world, &world.replicas[1], &write).await;
            assert_eq!(scans(world, &world.replicas[1]).await, 500);
            Ok(())
        });
    }
}

#[test]
fn an_attempt_that_arrives_in_time_does_not_count_however_long_it_looks_for_its_receipt() {
    for delay in [secs(25), LIFETIME] {
        run_scenario(plan(), async |world| {
            all_ready(world).await?;
            let ([_, london, _], write) = (regions(world), saved_write(world).await);
            sleep(secs(5)).await;
            london.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::File(_), .. }));
            london.restart();
            all_ready(world).await?;
            let mut client = world.client();
            client.timeout = 2 * LIFETIME;
            let reconnect = async {
                sleep(delay).await;
                london.reconnect();
            };
            futures::join!(client.send(london, &write), reconnect);
            assert_eq!(scans(world, london).await, 500);
            Ok(())
        });
    }
}

#[test]
fn an_attempt_that_counts_while_its_replica_is_paused_for_long_is_not_refused() {
    run_scenario(plan(), async |world| {
        all_ready(world).await?;
        let ([us_east, london, _], write) = (regions(world), new_write(world));
        let mut client = world.client();
        client.timeout = 2 * LIFETIME;
        let pause = async {
            // The proposal is in the bucket, and its tide is swept before it is read.
            london.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::Tide(..), .. }));
            sleep(millis(500)).await;
            london.pause();
            london.reconnect();
            sleep(LIFETIME).await;
            london.resume();
        };
        let ((), answer) = futures::join!(pause, client.send(london, &write));
        assert_eq!(scans(world, us_east).await, 500);
        assert!(answer.result.err().is_none_or(|it| it.outcome == Outcome::Unknown));
        Ok(())
    });
}

#[test]
fn a_key_keeps_the_remember_under_which_it_counted() {
    run_scenario(plan(), async |world| {
        all_ready(world).await?;
        assert!(world.set_remember(4 * LIFETIME).await.unwrap().is_in_use);
        let long = saved_write(world).await;
        assert!(world.set_remember(REMEMBER).await.unwrap().is_in_use);
        let short = saved_write(world).await;
        sleep(LIFETIME).await;
        for (write, is_remembered) in [(long, true), (short, false)] {
            let answer = world.client().send(&world.replicas[1], &write).await;
            assert!(answer.result.is_ok() && answer.replayed == is_remembered, "{answer:?}");
        }
        world.quiesce().await
    });
}

#[test]
fn a_replica_that_can_cache_nothing_fetches_a_missing_row_only_before_and_after_its_drain() {
    let mut plan = plan();
    plan.replicas[1] = ReplicaPlan { memory: 0, disk: 0, ..plan.replicas[1] };
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let [us_east, london, _] = regions(world);
        let incr_of = |row| Op { row: key(row), ..incr(1).remove(0) };
        world.client().write(us_east, vec![incr_of("S1"), incr_of("S3")]).await.unwrap();
        sleep(secs(15)).await;
        // Each fetch then takes over 4 s, for the index and the block. There is no time for a
        // third.
        london.delay_answers(secs(2), |it| {
            matches!(it, Request::Get { key: ObjectKey::File(_), .. })
        });
        let mut client = world.client();
        client.timeout = secs(12);
        let write = world.keyed_write(&client, world.new_plain_key(), vec![incr_of("S2")], true);
        let error = client.send(london, &write).await.result.unwrap_err().error;
        assert_eq!(error, Error::NoSuchRow(key("S2")));
        Ok(())
    });
}

#[test]
fn configure_waits_for_a_takeover() {
    for compactors in [1, 2] {
        run_scenario(plan(), async |world| {
            all_ready(world).await?;
            sleep(secs(3)).await;
            let gathers = |node: &&Node| node.compactor_status().is_some_and(|it| it.gathering);
            let (active, standby): (Vec<_>, Vec<_>) = world.compactors.iter().partition(gathers);
            active.into_iter().chain(standby).take(compactors).for_each(Node::kill);
            assert!(world.set_remember(LIFETIME).await.unwrap().is_in_use);
            Ok(())
        });
    }
}
