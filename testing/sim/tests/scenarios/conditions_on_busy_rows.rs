//! Conditional writes conflict by field, and bounds on counters are judged in order within a tide.

use futures::future::join_all;
use tidemark_crdt::{Change, Condition, Json, Op, Test};
use tidemark_replica::{Error, Pull, Saved, WriteError};
use tidemark_sim::{Node, Plan, ReplicaPlan, World};
use tokio::time::{Instant, sleep};

use crate::{all_ready, delete, gatherer, key, millis, regions, run_scenario, secs, set};

fn on_row(change: Change) -> Op {
    Op { row: key("L1"), change }
}

fn add_stock(by: i64) -> Op {
    on_row(Change::Incr { field: "stock".into(), by })
}

fn put(field: &str, value: u32) -> Op {
    on_row(Change::Set { field: field.into(), value: Json::of(&value).unwrap() })
}

fn at_least(bound: i128) -> Test {
    Test::AtLeast { field: "stock".into(), bound }
}

async fn write(world: &World, node: &Node, ops: Vec<Op>) {
    world.client().write(node, ops).await.unwrap();
}

async fn prepare(world: &World, ops: Vec<Op>) {
    all_ready(world).await.unwrap();
    write(world, &world.replicas[0], ops).await;
    sleep(secs(2)).await;
}

/// Makes one attempt.
async fn write_if(
    world: &World,
    node: &Node,
    test: Test,
    ops: Vec<Op>,
) -> Result<Saved, WriteError> {
    let (mut client, conditions) = (world.client(), vec![Condition { row: key("L1"), test }]);
    client.write_pull = Pull::None;
    let write = world.conditional_write(&client, world.new_key(0, None), conditions, ops);
    client.send(node, &write).await.result
}

/// Whether the write was saved. Its condition must have been judged.
fn is_saved(result: Result<Saved, WriteError>) -> bool {
    let is_false = |it: &WriteError| matches!(it.error, Error::ConditionFailed { .. });
    assert!(result.as_ref().err().is_none_or(is_false), "{result:?}");
    result.is_ok()
}

#[test]
fn callers_from_every_region_buy_exactly_the_stock_and_none_starts_again() {
    run_scenario(Plan::default(), async |world| {
        prepare(world, vec![add_stock(250)]).await;
        let buy = async |number: u32| {
            sleep(millis(5) * number).await;
            let (region, began) = (number as usize % 3, Instant::now());
            let buyer = Change::Add { field: "buyers".into(), member: number.to_string().into() };
            let ops = vec![add_stock(-1), on_row(buyer)];
            let result = write_if(world, &world.replicas[region], at_least(1), ops).await;
            assert!(began.elapsed() < secs(2));
            is_saved(result).then_some(region)
        };
        let sold = Vec::from_iter(join_all((0..400).map(buy)).await.into_iter().flatten());
        assert_eq!((sold.len(), world.tally().dropped_proposals), (250, 0));
        assert!((0..3).all(|region| sold.iter().filter(|&&it| it == region).count() > 50));
        Ok(())
    });
}

#[test]
fn exactly_the_stock_is_sold_across_a_takeover_and_with_every_write_sent_twice() {
    run_scenario(Plan::default(), async |world| {
        prepare(world, vec![add_stock(100)]).await;
        let buy = async |number: u32| {
            sleep(millis(15) * number).await;
            let conditions = vec![Condition { row: key("L1"), test: at_least(1) }];
            let (key, ops) = (world.new_key(0, None), vec![add_stock(-1)]);
            let write = world.conditional_write(&world.client(), key, conditions, ops);
            let send = async |turn: u32| loop {
                let node = &world.replicas[(number + turn) as usize % 3];
                match world.client().send(node, &write).await.result.map_err(|it| it.error) {
                    Ok(_) => return true,
                    Err(Error::ConditionFailed { .. }) => return false,
                    Err(error) => assert_ne!(error, Error::Contended),
                }
            };
            futures::join!(send(0), send(1)).0
        };
        let kill = async {
            sleep(world.rng().millis(500..=1_200)).await;
            gatherer(world).kill();
        };
        let (sold, ()) = futures::join!(join_all((0..160).map(buy)), kill);
        assert_eq!(sold.into_iter().filter(|&is_sold| is_sold).count(), 100);
        Ok(())
    });
}

#[test]
fn a_takeover_makes_no_write_to_a_busy_row_start_again() {
    run_scenario(Plan::default(), async |world| {
        prepare(world, vec![add_stock(60)]).await;
        let buy = async |number: u32| {
            sleep(millis(20) * number).await;
            if number == 50 {
                gatherer(world).kill();
            }
            let (mut client, node) = (world.client(), &world.replicas[number as usize % 3]);
            client.timeout = secs(20);
            let conditions = vec![Condition { row: key("L1"), test: at_least(1) }];
            let (key, ops) = (world.new_key(0, None), vec![add_stock(-1)]);
            let write = world.conditional_write(&client, key, conditions, ops);
            is_saved(client.send(node, &write).await.result)
        };
        let sold = join_all((0..80).map(buy)).await.into_iter().filter(|&it| it).count();
        assert_eq!((sold, world.tally().dropped_proposals), (60, 0));
        Ok(())
    });
}

#[test]
fn a_bound_that_is_false_at_a_far_replica_holds_after_a_restock() {
    run_scenario(Plan::default(), async |world| {
        prepare(world, vec![add_stock(0)]).await;
        let [us_east, _, sydney] = regions(world);
        write(world, us_east, vec![add_stock(1)]).await;
        assert!(is_saved(write_if(world, sydney, at_least(1), vec![add_stock(-1)]).await));
        assert_eq!(world.tally().dropped_proposals, 0);
        Ok(())
    });
}

#[test]
fn a_refused_write_takes_nothing_from_the_next_in_its_tide() {
    run_scenario(Plan::default(), async |world| {
        prepare(world, vec![add_stock(1)]).await;
        let buy = async |count: i64| {
            let ops = vec![add_stock(-count)];
            is_saved(write_if(world, &world.replicas[0], at_least(count.into()), ops).await)
        };
        assert_eq!(join_all([2, 2, 1, 2].map(buy)).await, [false, false, true, false]);
        Ok(())
    });
}

#[test]
fn a_bound_on_an_absent_counter_is_false_after_a_register_of_its_name_is_set_elsewhere() {
    run_scenario(Plan::default(), async |world| {
        prepare(world, set("L1", "booked")).await;
        let [us_east, _, sydney] = regions(world);
        write(world, us_east, vec![put("stock", 5_000)]).await;
        assert!(!is_saved(write_if(world, sydney, at_least(0), vec![put("note", 1)]).await));
        Ok(())
    });
}

#[test]
fn writes_to_other_fields_make_no_write_start_again() {
    run_scenario(Plan::default(), async |world| {
        prepare(world, set("L1", "booked")).await;
        let scan = async |number: u32| {
            sleep(millis(20) * number).await;
            let node = &world.replicas[number as usize % 3];
            write(world, node, vec![put("position", number), add_stock(1)]).await;
        };
        let claim = async {
            for node in &world.replicas {
                sleep(millis(500)).await;
                let test = Test::Register { field: "closed".into(), exists: false };
                write_if(world, node, test, vec![put("driver", 1), add_stock(1)]).await.unwrap();
                sleep(millis(500)).await;
            }
        };
        futures::join!(join_all((0..250).map(scan)), claim);
        assert_eq!(world.tally().dropped_proposals, 0);
        Ok(())
    });
}

/// The replica near the gatherer sees the delete before the far increment comes, which that overrules.
#[test]
fn an_increment_that_a_delete_overrules_does_not_count_toward_a_bound() {
    run_scenario(Plan::default(), async |world| {
        prepare(world, vec![add_stock(1)]).await;
        let [us_east, _, sydney] = regions(world);
        let restock = async |number: u32| {
            sleep(millis(10) * number).await;
            write(world, sydney, vec![add_stock(1)]).await;
        };
        let test = async |number: u32| {
            sleep(millis(100) + millis(20) * number).await;
            let ops = vec![on_row(Change::Incr { field: "tests".into(), by: 1 })];
            is_saved(write_if(world, us_east, at_least(1), ops).await)
        };
        let erase = write(world, us_east, delete("L1"));
        let (restocks, tests) = (join_all((0..10).map(restock)), join_all((0..20).map(test)));
        let (.., held) = futures::join!(erase, restocks, tests);
        assert_eq!(held, [false; 20]);
        Ok(())
    });
}

#[test]
fn a_bound_on_a_row_that_is_too_large_to_cache_is_judged_while_the_row_is_busy() {
    let mut plan = Plan::default();
    plan.replicas[2] = ReplicaPlan { memory: 2_000, disk: 1_000, ..plan.replicas[1] };
    plan.settings.snapshot_every = secs(1);
    run_scenario(plan, async |world| {
        let add = |number| Change::Add { field: "s".into(), member: format!("m{number}").into() };
        prepare(world, (0..300).map(add).map(on_row).chain([add_stock(40)]).collect()).await;
        sleep(secs(3)).await;
        let [us_east, _, small] = regions(world);
        let buy = async |number: u32| {
            sleep(millis(40) * number).await;
            let node = if number % 8 == 4 { small } else { us_east };
            is_saved(write_if(world, node, at_least(1), vec![add_stock(-1)]).await)
        };
        assert_eq!(join_all((0..150).map(buy)).await.into_iter().filter(|&it| it).count(), 40);
        Ok(())
    });
}
