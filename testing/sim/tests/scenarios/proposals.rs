//! Keyed writes that wait for the gatherer, and the writes that are made beside them.

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_crdt::{Change, Op};
use tidemark_replica::{Error, Hold, KeyedAnswer, Outcome, Pull};
use tidemark_sim::{KeyedWrite, Level, Node, Plan, Region, ReplicaPlan, Request, World, simulate};
use tokio::time::{Instant, sleep};

use crate::{
    all_ready, check_each, delete, expect, gatherer, key, millis, regions, run_scenario, secs, set,
    shows,
};

/// A write whose key has no home, so that each attempt is a proposal.
fn proposal(world: &World, ops: Vec<Op>, if_exists: bool) -> KeyedWrite {
    world.keyed_write(&world.client(), world.new_key(0, None), ops, if_exists)
}

async fn send(world: &World, node: &Node, write: &KeyedWrite) -> KeyedAnswer {
    world.client().send(node, write).await
}

fn add_tag(name: &str) -> Op {
    Op { row: key(name), change: Change::Add { field: "tags".into(), member: "fragile".into() } }
}

fn remove_tag(name: &str) -> Op {
    Op { row: key(name), change: Change::Remove { field: "tags".into(), member: "fragile".into() } }
}

/// Books the row `name` at `node`, and waits until every replica has it.
async fn book(world: &World, node: &Node, name: &str) {
    world.client().write(node, set(name, "booked")).await.unwrap();
    sleep(secs(2)).await;
}

#[test]
fn a_write_has_not_seen_an_undecided_proposal_of_its_own_replica() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [.., sydney] = regions(world);
        book(world, sydney, "S1").await;
        let keyed = proposal(world, [delete("S1"), vec![add_tag("S2")]].concat(), false);
        let other = async {
            // By now the keyed write has found no receipt, and is on its way to the gatherer.
            sleep(millis(100)).await;
            let ops = [set("S1", "delivered"), vec![remove_tag("S2")]].concat();
            world.client().write(sydney, ops).await.unwrap();
        };
        futures::join!(send(world, sydney, &keyed), other).0.result.unwrap();

        assert!(!shows(world, sydney, "S1").await, "the delete wins");
        assert!(shows(world, sydney, "S2").await, "the add wins");
        assert_eq!(sydney.replica_status().unwrap().overruled_writes, 1);
        Ok(())
    });
}

#[test]
fn a_proposal_has_seen_its_own_operations_and_the_ordinary_writes_before_it() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [.., sydney] = regions(world);
        let mut client = world.client();
        client.write(sydney, [set("S1", "booked"), vec![add_tag("S2")]].concat()).await.unwrap();
        let ops = [delete("S1"), vec![remove_tag("S2"), add_tag("S3"), remove_tag("S3")]].concat();
        let keyed = world.keyed_write(&client, world.new_key(0, None), ops, false);
        client.send(sydney, &keyed).await.result.unwrap();

        for name in ["S1", "S2", "S3"] {
            assert!(!shows(world, sydney, name).await, "{name}");
        }
        assert_eq!(sydney.replica_status().unwrap().overruled_writes, 0);
        Ok(())
    });
}

#[test]
fn if_exists_does_not_wait_for_keyed_removes_from_its_row() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, ..] = regions(world);
        book(world, us_east, "S1").await;
        let remove = async |number| {
            sleep(millis(50) * number).await;
            send(world, us_east, &proposal(world, vec![remove_tag("S1")], false)).await
        };
        let update = async {
            sleep(secs(1)).await;
            let began = Instant::now();
            world.client().update(us_east, set("S1", "delivered")).await.unwrap();
            assert!(began.elapsed() < secs(1), "{:?}", began.elapsed());
        };
        futures::join!(join_all((0..100).map(remove)), update);
        Ok(())
    });
}

#[test]
fn an_attempt_behind_a_seal_is_not_told_that_it_was_first() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let (write, log) = (proposal(world, set("S1", "booked"), false), sydney.home().unwrap());
        let send_near_and_seal = async {
            // Sydney's proposal is stamped, and has not reached the bucket.
            let is_segment =
                |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. });
            sydney.pause_at(false, is_segment).await;
            let near = send(world, us_east, &write).await;
            world.seal(log);
            sydney.resume();
            near
        };
        sydney.delay_answers(secs(1), |it| matches!(it, Request::Get { .. }));
        let (near, far) = futures::join!(send_near_and_seal, send(world, sydney, &write));
        assert!(near.result.is_ok() && far.result.is_ok(), "{near:?} {far:?}");
        assert!(!near.replayed && far.replayed);
        Ok(())
    });
}

/// The seal races with the other attempt. If it wins, there is no receipt yet when the log ends.
#[test]
fn an_attempt_behind_a_seal_is_refused_only_if_its_log_ends_before_the_key_is_decided() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let (write, log) = (proposal(world, set("S1", "booked"), false), sydney.home().unwrap());
        let seal = async {
            // Sydney's proposal is stamped, and has not reached the bucket.
            sleep(millis(50)).await;
            world.seal(log);
            let mut last_with_log = world.newest_tide();
            while !world.newest_tide().vector.is_retired(log) {
                last_with_log = world.newest_tide();
                sleep(millis(1)).await;
            }
            last_with_log.tide + 1
        };
        sydney.delay_answers(secs(1), |it| matches!(it, Request::Get { .. }));
        let (near, far, retired_in) =
            futures::join!(send(world, us_east, &write), send(world, sydney, &write), seal);
        assert!(!near.replayed);
        let decided_in = near.result.unwrap().position.seq;
        match far.result {
            Ok(_) => assert!(far.replayed),
            Err(failure) => {
                assert!(retired_in < decided_in, "{failure:?}");
                assert_eq!((failure.outcome, failure.error), (Outcome::Refused, Error::NotReady));
            }
        }
        Ok(())
    });
}

#[test]
fn an_attempt_gets_the_answer_of_another_without_waiting_for_its_own_proposal() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let ([us_east, _, sydney], write) = (regions(world), &proposal(world, delete("S1"), false));
        sydney.lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. }));
        let (far, near) = futures::join!(send(world, sydney, write), send(world, us_east, write));
        assert_eq!(far.result.unwrap().position, near.result.unwrap().position);
        assert!(far.replayed);
        Ok(())
    });
}

#[test]
fn a_keyed_if_exists_finds_a_row_that_was_just_saved_elsewhere() {
    for has_home in [false, true] {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            book(world, us_east, "other").await;
            for (name, pull) in [("S1", Pull::Recent), ("S2", Pull::None)] {
                world.client().write(us_east, set(name, "booked")).await.unwrap();
                let mut client = world.client();
                client.write_pull = pull;
                let key = world.new_key(0, sydney.home().filter(|_| has_home));
                let write = world.keyed_write(&client, key, set(name, "delivered"), true);
                let result = client.send(sydney, &write).await.result;
                match pull {
                    Pull::None => assert!(matches!(result.unwrap_err().error, Error::NoSuchRow(_))),
                    _ => assert!(result.is_ok(), "{result:?}"),
                }
            }
            Ok(())
        });
    }
}

/// The only replica is far away and gathers too, so each of the two waits takes about 2 s.
#[test]
fn a_late_attempt_confirms_a_missing_row_while_it_waits_for_its_home() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot)];
    let plan = Plan { replicas, compactors: 0, ..Plan::default() };
    let scenario = async |world: &World| {
        let sydney = &world.replicas[0];
        expect(world, secs(30), "it is ready", || sydney.is_ready()).await?;
        let mut elapsed = Vec::new();
        for if_exists in [false, true] {
            sleep(secs(5)).await;
            let (key, name) = (world.new_key(10, sydney.home()), format!("S{}", elapsed.len()));
            let write = world.keyed_write(&world.client(), key, set(&name, "booked"), if_exists);
            let began = Instant::now();
            send(world, sydney, &write).await;
            assert!(write.is_answered());
            elapsed.push(began.elapsed());
        }
        assert!(elapsed[1] < elapsed[0] + secs(1), "{elapsed:?}");
        Ok(())
    };
    // Few schedules have no other tide to carry the home's answer.
    check_each(0..50, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

#[test]
fn a_large_row_that_is_created_while_if_exists_searches_it_is_not_recorded_as_missing() {
    let mut plan = Plan::default();
    plan.replicas[2] = ReplicaPlan { memory: 2_000, disk: 1_000, ..plan.replicas[1] };
    plan.settings.snapshot_every = secs(1);
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let [us_east, london, small] = regions(world);
        // A dead replica holds the tidemark back, so the rows keep their many empty registers.
        london.kill();
        let names = Vec::from_iter((0..12).map(|number| format!("S{number}")));
        for name in &names {
            let unset = |it| Op { row: key(name), change: Change::Unset { field: it } };
            let ops = (0..40).map(|number| unset(format!("f{number}").into())).collect();
            world.client().write(us_east, ops).await.unwrap();
        }
        sleep(secs(5)).await;
        for (number, name) in (0..).zip(&names) {
            let mut client = world.client();
            (client.write_pull, client.timeout) = (Pull::None, secs(30));
            let key = world.new_key(0, small.home());
            let update = world.keyed_write(&client, key, set(name, "delivered"), true);
            let create = async {
                sleep(millis(75) * number).await;
                world.client().write(small, set(name, "booked")).await.unwrap();
            };
            let (answer, ()) = futures::join!(client.send(small, &update), create);
            assert!(update.is_answered(), "{answer:?}");
        }
        Ok(())
    });
}

#[test]
fn a_strong_write_has_seen_a_delete_that_was_just_saved_elsewhere() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        for (name, is_keyed) in [("S1", false), ("S2", true)] {
            world.client().write(us_east, delete(name)).await.unwrap();
            let (mut client, ops) = (world.client(), set(name, "booked"));
            client.write_pull = Pull::Strong;
            if is_keyed {
                let write = world.keyed_write(&client, world.new_key(0, None), ops, false);
                client.send(sydney, &write).await.result.unwrap();
            } else {
                client.write(sydney, ops).await.unwrap();
            }
            sleep(secs(2)).await;
            assert!(shows(world, us_east, name).await, "{name}");
        }
        Ok(())
    });
}

#[test]
fn a_proposal_counts_however_many_tides_it_takes_to_reach_the_gatherer() {
    run_scenario(Plan { tide_gap: Some(millis(10)), ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let log = sydney.home().unwrap();
        let is_from_sydney = move |request: &Request| matches!(request, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == log);
        world.compactors.iter().for_each(|it| it.delay_answers(secs(1), is_from_sydney));
        // Other writes keep the tides coming.
        let write = async |number| {
            sleep(millis(50) * number).await;
            world.client().write(us_east, set("other", "booked")).await
        };
        let propose = async {
            sleep(secs(1)).await;
            let (before, keyed) = (world.newest_tide().tide, proposal(world, delete("S1"), false));
            let accepted_by = send(world, sydney, &keyed).await.result.unwrap().position.seq;
            assert!(accepted_by - before > 100, "only {} tides passed", accepted_by - before);
        };
        futures::join!(join_all((0..80).map(write)), propose);
        Ok(())
    });
}

/// The next gatherer reads the earlier tides slowly, and older proposals wait for that (rule K10).
fn kill_gatherer_with_slow_tides(world: &World) {
    let last = world.newest_tide().tide - 3;
    let reads_earlier = move |it: &Request| matches!(it, Request::Get { key: ObjectKey::Tide(_, tide), .. } if *tide <= last);
    world.compactors.iter().for_each(|node| node.delay_answers(secs(1), reads_earlier));
    gatherer(world).kill();
}

#[test]
fn a_proposal_that_a_new_gatherer_drops_is_made_again_by_its_replica() {
    propose_during_takeover(kill_gatherer_with_slow_tides);
    propose_during_takeover(|world| gatherer(world).kill());
}

fn propose_during_takeover(kill_gatherer: fn(&World)) {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        // Other writes keep the tides coming, so Sydney has not seen the gatherer's last one.
        let write = async |number| {
            sleep(millis(50) * number).await;
            world.client().write(us_east, set("other", "booked")).await
        };
        let propose = async {
            sleep(secs(2)).await;
            let keyed = proposal(world, set("S1", "booked"), false);
            let kill = async {
                sleep(millis(50)).await;
                kill_gatherer(world);
            };
            let (answer, ()) = futures::join!(send(world, sydney, &keyed), kill);
            assert!(answer.result.is_ok() && !answer.replayed, "{answer:?}");
        };
        futures::join!(join_all((0..60).map(write)), propose);
        Ok(())
    });
}

#[test]
fn a_far_replica_keeps_up_with_a_short_tide_gap() {
    run_scenario(Plan { tide_gap: Some(millis(10)), ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let [.., sydney] = regions(world);
        for _ in 0..30 {
            let began = Instant::now();
            send(world, sydney, &proposal(world, delete("S1"), false)).await.result.unwrap();
            assert!(began.elapsed() < secs(2), "{:?}", began.elapsed());
        }
        Ok(())
    });
}

/// The delete reaches Sydney while its proposal is undecided, or just after.
#[test]
fn an_overruled_write_is_counted_once_however_many_of_its_proposals_are_dropped() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        book(world, us_east, "S1").await;
        let (keyed, mut deleter) = (proposal(world, set("S1", "late"), false), world.client());
        let (first, second, deleted) = futures::join!(
            send(world, sydney, &keyed),
            send(world, sydney, &keyed),
            deleter.write(us_east, delete("S1"))
        );
        assert!(first.result.is_ok() && second.result.is_ok() && deleted.is_ok());
        sleep(secs(2)).await;
        assert!(!shows(world, sydney, "S1").await);
        assert_eq!(world.tally().dropped_proposals, 1);
        assert_eq!(sydney.replica_status().unwrap().overruled_writes, 1);
        Ok(())
    });
}
