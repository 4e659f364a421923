//! Deletes that test `unchanged_since`. The oracle checks that none erases a write which it has not seen.

use futures::future::join_all;
use tidemark_crdt::{Condition, Test, TideNo};
use tidemark_replica::{Error, Pull, Saved, WriteError};
use tidemark_sim::{Cut, Latency, Node, Plan, World};
use tokio::time::{Instant, sleep};

use crate::expiry::expires_in;
use crate::{
    all_ready, delete, gatherer, key, millis, regions, run_scenario, secs, set, short_timers, shows,
};

/// Creates the rows `names`, and returns a tide that has them.
async fn book(world: &World, names: &[&str]) -> TideNo {
    let ops = names.iter().flat_map(|name| set(name, "booked")).collect();
    world.client().write(&world.replicas[0], ops).await.unwrap();
    sleep(secs(2)).await;
    world.replicas[0].applied().unwrap().tide
}

/// Deletes the rows `names`, if the first is unchanged `since`.
async fn checked_delete(
    world: &World,
    node: &Node,
    names: &[&str],
    since: TideNo,
) -> Result<Saved, WriteError> {
    let mut client = world.client();
    let conditions = vec![Condition { row: key(names[0]), test: Test::Unchanged { since } }];
    let ops = names.iter().flat_map(|name| delete(name)).collect();
    let write = world.conditional_write(&client, world.new_key(0, None), conditions, ops);
    client.send(node, &write).await.result
}

/// Races a delete of `names` against an update of the last of them, which may have a key. Each goes to any
/// replica. Returns whether each was saved.
async fn race(world: &World, names: &[&str], since: TideNo) -> (bool, bool) {
    let (rng, start) = (world.rng(), world.rng().millis(0..=3_000));
    let [deleter, writer] = [(); 2].map(|()| rng.pick(&world.replicas));
    let deleting = async {
        sleep(start + millis(500)).await;
        checked_delete(world, &deleter, names, since).await.is_ok()
    };
    let updating = async {
        sleep(start + rng.millis(0..=2_500)).await;
        let (mut client, ops) = (world.client(), set(names[names.len() - 1], "updated"));
        if rng.chance(0.7) {
            return client.update(&writer, ops).await.is_ok();
        }
        let write = world.keyed_write(&client, world.new_key(0, None), ops, true);
        client.send(&writer, &write).await.result.is_ok()
    };
    futures::join!(deleting, updating)
}

/// Runs many races side by side, each on `rows` rows of its own, and meanwhile `faults`.
async fn races(world: &World, rows: usize, faults: impl Future<Output = ()>) -> Vec<(bool, bool)> {
    let names = Vec::from_iter((0..60 * rows).map(|it| format!("L{it}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let since = book(world, &names).await;
    futures::join!(join_all(names.chunks(rows).map(|it| race(world, it, since))), faults).0
}

#[test]
fn of_a_checked_delete_and_an_update_of_its_row_exactly_one_is_saved() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let saved = races(world, 1, async {}).await;
        assert!(saved.iter().all(|(deleted, updated)| deleted != updated), "{saved:?}");
        assert!(saved.contains(&(true, false)) && saved.contains(&(false, true)));
        Ok(())
    });
}

/// A change of that row leaves the condition true, but ends the row's intent.
#[test]
fn a_checked_delete_erases_no_update_of_a_row_that_it_does_not_test() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let busy = async {
            for number in 0..40 {
                sleep(millis(100)).await;
                let names = (0..4).map(|it| format!("L{}", (number + 15 * it) % 60 * 2 + 1));
                let ops = names.flat_map(|name| set(&name, "moved")).collect();
                world.client().write(&world.replicas[0], ops).await.unwrap();
            }
        };
        let saved = races(world, 2, busy).await;
        assert!(saved.contains(&(true, true)), "{saved:?}");
        Ok(())
    });
}

/// After that change no update waits for the first intent. Some are on their way when it has spread.
#[test]
fn a_checked_delete_announces_itself_again_after_a_change_of_its_row() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let names = Vec::from_iter((0..120).map(|it| format!("L{it}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let since = book(world, &names).await;
        let deletes = names.chunks(2).map(|it| checked_delete(world, us_east, it, since));
        let change = async {
            sleep(millis(10)).await;
            let ops = names.chunks(2).flat_map(|it| set(it[1], "moved")).collect();
            world.client().write(us_east, ops).await.unwrap();
        };
        let updates = names.chunks(2).zip(0..).map(async |(it, number)| {
            sleep(millis(300 + 25 * number)).await;
            world.client().update(sydney, set(it[1], "updated")).await.is_ok()
        });
        let (deleted, (), updated) = futures::join!(join_all(deletes), change, join_all(updates));
        assert!(deleted.iter().any(Result::is_ok) && updated.contains(&true));
        Ok(())
    });
}

#[test]
fn a_checked_delete_erases_no_update_while_processes_fail() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        let rng = world.rng();
        let faults = async {
            for _ in 0..2 {
                sleep(rng.millis(0..=2_000)).await;
                let node = rng.pick(&[rng.pick(&world.replicas), gatherer(world).clone()]);
                match rng.below(3) {
                    0 => node.restart(),
                    1 => node.cut_off(Cut::BLACK_HOLE),
                    _ => node.pause(),
                }
                sleep(rng.millis(0..=6_000)).await;
                node.reconnect();
                node.resume();
            }
        };
        let saved = races(world, 1, faults).await;
        assert!(!saved.contains(&(true, true)), "{saved:?}");
        Ok(())
    });
}

#[test]
fn a_checked_delete_beside_a_dead_replica_is_saved_by_its_second_attempt() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let (since, [_, london, sydney]) = (book(world, &["L1"]).await, regions(world));
        london.kill();
        let attempt = async || checked_delete(world, sydney, &["L1"], since).await.is_ok();
        assert!(attempt().await || attempt().await);
        assert!(!shows(world, sydney, "L1").await);
        Ok(())
    });
}

#[test]
fn a_checked_delete_with_a_false_condition_waits_for_no_replica() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let (since, [us_east, london, _]) = (book(world, &["L1"]).await, regions(world));
        book(world, &["L1"]).await;
        london.kill();
        let began = Instant::now();
        let refusal = checked_delete(world, us_east, &["L1"], since).await.unwrap_err();
        assert!(matches!(refusal.error, Error::ConditionFailed { .. }), "{refusal:?}");
        assert!(began.elapsed() < secs(2));
        Ok(())
    });
}

/// The deleter's log is sealed while it is paused, so the intent ends and the update is saved.
#[test]
fn a_checked_delete_does_not_outlive_its_intent() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let (since, [us_east, london, sydney]) = (book(world, &["L1"]).await, regions(world));
        let mut deleter = world.client();
        (deleter.timeout, deleter.write_pull) = (secs(25), Pull::None);
        let conditions = vec![Condition { row: key("L1"), test: Test::Unchanged { since } }];
        let write =
            world.conditional_write(&deleter, world.new_key(0, None), conditions, delete("L1"));
        let updating = async {
            sleep(millis(600)).await;
            london.pause();
            let mut client = world.client();
            client.timeout = secs(15);
            let updated = client.update(sydney, set("L1", "updated")).await;
            london.resume();
            updated
        };
        let (deleted, updated) = futures::join!(deleter.send(london, &write), updating);
        assert!(deleted.result.is_err() && updated.is_ok(), "{deleted:?} and {updated:?}");
        assert!(shows(world, us_east, "L1").await);
        Ok(())
    });
}

/// The key is 3 s older than the delete, which is saved before the write reaches Sydney.
#[test]
fn a_late_write_brings_no_row_back_at_a_replica_that_lacks_the_checked_delete() {
    for has_home in [true, false] {
        run_scenario(Plan { latency: Latency::Cloud, ..Plan::default() }, async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            let since = book(world, &["S1"]).await;
            let mut client = world.client();
            client.timeout = secs(10);
            let write_key = world.new_key(0, sydney.home().filter(|_| has_home));
            let write = world.keyed_write(&client, write_key, set("S1", "late"), false);
            sleep(secs(3)).await;
            checked_delete(world, us_east, &["S1"], since).await.unwrap();
            let result = client.send(sydney, &write).await.result;
            assert_eq!(result.unwrap_err().error, Error::RowDeleted(key("S1")));
            Ok(())
        });
    }
}

/// Still open. An expiry has no intent, so a replica that lacks its tide knows nothing of it.
#[test]
#[should_panic(expected = "the row is back")]
fn a_late_write_brings_no_row_back_at_a_replica_that_lacks_its_expiry() {
    let plan = Plan { latency: Latency::Cloud, expire: true, ..Plan::default() };
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let mut client = world.client();
        client.write(us_east, expires_in(world, "S1", 5)).await.unwrap();
        sleep(secs(1)).await;
        let write = world.keyed_write(&client, world.new_key(0, None), set("S1", "late"), false);
        let mut reader = world.client();
        while !reader
            .read(us_east, vec![key("S1")], Pull::None)
            .await
            .is_ok_and(|it| it.value[0].is_none())
        {
            sleep(millis(10)).await;
        }
        assert!(client.send(sydney, &write).await.result.is_err(), "the row is back");
        Ok(())
    });
}
