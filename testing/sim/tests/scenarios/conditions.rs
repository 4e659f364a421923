//! Conditional writes. The oracle checks each verdict, and that all are linearizable.

use futures::future::join_all;
use tidemark_crdt::{Change, Condition, Json, Op, Test};
use tidemark_replica::{Error, Hold, Outcome, Pull, Saved, WriteError};
use tidemark_sim::{Client, Node, Plan, Region, ReplicaPlan, World};
use tokio::time::{Instant, sleep};

use crate::{
    all_ready, delete, expect, gatherer, key, millis, regions, run_scenario, secs, set, shows,
};

fn has_status(name: &str, status: &str) -> Condition {
    let test = Test::Equals { field: "status".into(), value: Json::of(&status).unwrap() };
    Condition { row: key(name), test }
}

fn exists(name: &str, exists: bool) -> Condition {
    Condition { row: key(name), test: Test::Row { exists } }
}

async fn write_if(
    world: &World,
    (mut client, node): (Client, &Node),
    condition: Condition,
    ops: Vec<Op>,
) -> Result<Saved, WriteError> {
    let write = world.conditional_write(&client, world.new_key(0, None), vec![condition], ops);
    client.send(node, &write).await.result
}

async fn book(world: &World, names: &[&str]) {
    let ops = names.iter().flat_map(|name| set(name, "booked")).collect();
    world.client().write(&world.replicas[0], ops).await.unwrap();
    sleep(secs(2)).await;
}

#[test]
fn exactly_one_claim_wins_even_if_the_gatherer_dies_during_the_race() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        book(world, &["L1"]).await;
        let claim = async |driver: usize| {
            let (mut client, ops) = (world.client(), set("L1", &driver.to_string()));
            let conditions = vec![has_status("L1", "booked")];
            let write = world.conditional_write(&client, world.new_key(0, None), conditions, ops);
            loop {
                let answer = client.send(&world.replicas[driver % 3], &write).await;
                if write.is_answered() {
                    return answer.result.is_ok();
                }
            }
        };
        let kill = async {
            sleep(world.rng().millis(0..=400)).await;
            gatherer(world).kill();
        };
        let (won, ()) = futures::join!(join_all((0..12).map(claim)), kill);
        assert_eq!(won.into_iter().filter(|&won| won).count(), 1);
        Ok(())
    });
}

#[test]
fn of_two_writes_that_each_test_what_the_other_changes_only_one_is_saved() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        book(world, &["A", "B"]).await;
        let leave = |node, own, other| {
            write_if(world, (world.client(), node), has_status(other, "booked"), set(own, "off"))
        };
        let [us_east, london, _] = regions(world);
        let (a, b) = futures::join!(leave(us_east, "A", "B"), leave(london, "B", "A"));
        assert!(a.is_ok() != b.is_ok(), "{a:?} and {b:?}");
        Ok(())
    });
}

/// With the past of its arrival, the delete would overrule the write.
#[test]
fn a_write_that_is_judged_again_has_seen_the_delete_that_made_its_condition_true() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        book(world, &["L1"]).await;
        let [us_east, _, sydney] = regions(world);
        world.client().write(us_east, delete("L1")).await.unwrap();
        let caller = (world.client(), sydney);
        write_if(world, caller, exists("L1", false), set("L1", "new")).await.unwrap();
        assert!(shows(world, sydney, "L1").await);
        Ok(())
    });
}

#[test]
fn a_write_that_is_judged_again_after_a_delete_is_not_counted_as_overruled() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        book(world, &["L1", "L2"]).await;
        let [us_east, _, sydney] = regions(world);
        for (name, condition, is_saved) in
            [("L1", exists("other", false), true), ("L2", exists("L2", true), false)]
        {
            world.client().write(us_east, delete(name)).await.unwrap();
            let result = write_if(world, (world.client(), sydney), condition, set(name, "x")).await;
            assert_eq!((result.is_ok(), shows(world, sydney, name).await), (is_saved, is_saved));
        }
        assert!(world.tally().dropped_proposals > 0);
        assert_eq!(sydney.replica_status().unwrap().overruled_writes, 0);
        Ok(())
    });
}

#[test]
fn a_write_just_after_its_replica_has_saved_the_row_is_proposed_only_once() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        book(world, &["L1"]).await;
        let (mut client, us_east) = (world.client(), &world.replicas[0]);
        client.write(us_east, set("L1", "open")).await.unwrap();
        write_if(world, (client, us_east), has_status("L1", "open"), set("L1", "x")).await.unwrap();
        assert_eq!(world.tally().dropped_proposals, 0);
        Ok(())
    });
}

#[test]
fn a_row_that_never_rests_gets_a_refusal_and_not_an_unknown_outcome() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        book(world, &["L1"]).await;
        let [us_east, _, sydney] = regions(world);
        let scan = async |number| {
            sleep(millis(20) * number).await;
            let change = Change::Incr { field: "scans".into(), by: 1 };
            world.client().write(us_east, vec![Op { row: key("L1"), change }]).await.unwrap();
        };
        let claim = async |node| {
            sleep(secs(1)).await;
            write_if(world, (world.client(), node), exists("L1", true), set("L1", "x")).await
        };
        let (_, near, far) =
            futures::join!(join_all((0..350).map(scan)), claim(us_east), claim(sydney));
        let contended = Err(WriteError { outcome: Outcome::Refused, error: Error::Contended });
        assert_eq!((&near, &far), (&contended, &contended));
        Ok(())
    });
}

/// The next gatherer finds one of the last tides gone, and so drops older proposals (rule K10b).
async fn kill_gatherer_and_lose_a_tide(world: &World) {
    gatherer(world).kill();
    sleep(millis(500)).await;
    let tide = world.newest_tide().previous();
    world.lose(tide.key());
    world.lose(tide.copy_key());
}

#[test]
fn a_takeover_is_not_reported_as_contention() {
    create_during_takeover(kill_gatherer_and_lose_a_tide, true);
}

#[test]
fn a_takeover_drops_no_proposal_if_the_last_tides_can_be_read() {
    create_during_takeover(async |world| gatherer(world).kill(), false);
}

fn create_during_takeover(kill_gatherer: impl AsyncFn(&World) + Sync, drops_proposals: bool) {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [.., sydney] = regions(world);
        let create = async |number: u32| {
            sleep(millis(10) * number).await;
            if number == 80 {
                kill_gatherer(world).await;
            }
            let (name, mut client) = (format!("L{number}"), world.client());
            client.timeout = secs(2) + millis(250) * (number % 16);
            write_if(world, (client, sydney), exists(&name, false), set(&name, "x")).await.err()
        };
        let failures = Vec::from_iter(join_all((0..120).map(create)).await.into_iter().flatten());
        assert!(failures.iter().all(|it| it.error != Error::Contended), "{failures:?}");
        assert_eq!(world.tally().dropped_proposals > 0, drops_proposals);
        Ok(())
    });
}

#[test]
fn a_row_that_is_too_large_to_cache_is_judged_by_its_elements() {
    let mut plan = Plan::default();
    plan.replicas[2] = ReplicaPlan { memory: 2_000, disk: 1_000, ..plan.replicas[1] };
    plan.settings.snapshot_every = secs(1);
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let [us_east, _, small] = regions(world);
        let add = |number| Change::Add { field: "s".into(), member: format!("m{number}").into() };
        let members = (0..300).map(|number| Op { row: key("L1"), change: add(number) });
        world.client().write(us_east, members.chain(set("L1", "booked")).collect()).await.unwrap();
        sleep(secs(5)).await;
        let member = |name: &str| Condition {
            row: key("L1"),
            test: Test::Member { field: "s".into(), member: name.into(), exists: true },
        };
        let at_most = |field: &str| Condition {
            row: key("L1"),
            test: Test::AtMost { field: field.into(), bound: 100 },
        };
        for (condition, holds) in [
            (member("m99"), true),
            (member("m990"), false),
            (has_status("L1", "booked"), true),
            (exists("L1", false), false),
            (at_most("absent"), true),
            (at_most("status"), false),
        ] {
            let mut client = world.client();
            (client.write_pull, client.timeout) = (Pull::None, secs(20));
            let result = write_if(world, (client, small), condition, set("L2", "x")).await;
            let is_false =
                matches!(&result, Err(it) if matches!(it.error, Error::ConditionFailed { .. }));
            assert!(if holds { result.is_ok() } else { is_false }, "{result:?}");
        }
        // The row changes while it is being read.
        for number in 0..12 {
            let (name, mut client) = (format!("m{}", 1000 + number), world.client());
            client.timeout = secs(20);
            let change = async {
                let op = Op { row: key("L1"), change: add(1000 + number) };
                world.client().write(us_east, vec![op]).await.unwrap();
            };
            let test = async {
                sleep(millis(25) * number).await;
                write_if(world, (client, small), member(&name), set("L2", "x")).await.ok();
            };
            futures::join!(change, test);
        }
        Ok(())
    });
}

#[test]
#[should_panic(expected = "only one change")]
fn a_row_takes_a_change_each_second_while_a_far_replica_gathers() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot)];
    run_scenario(Plan { replicas, compactors: 0, ..Plan::default() }, async |world| {
        let sydney = &world.replicas[0];
        expect(world, secs(30), "it is ready", || sydney.is_ready()).await?;
        book(world, &["L1"]).await;
        let began = Instant::now();
        for turn in 0..10 {
            let ops = set("L1", &turn.to_string());
            write_if(world, (world.client(), sydney), exists("L1", true), ops).await.unwrap();
        }
        assert!(began.elapsed() < secs(10), "only one change in {:?}", began.elapsed() / 10);
        Ok(())
    });
}
