//! Writes with a dated key that arrive seconds late, after a delete of their row.

use tidemark_bucket::format::RecentDeletes;
use tidemark_crdt::{Condition, Test};
use tidemark_replica::{Error, Pull};
use tidemark_sim::{KeyedWrite, Node, Plan, World};
use tokio::time::sleep;

use crate::waiting_writes::{book, status, write_after};
use crate::{all_ready, delete, key, regions, run_scenario, secs, set};

async fn assert_is_refused(world: &World, node: &Node, write: &KeyedWrite, name: &str) {
    let result = world.client().send(node, write).await.result;
    assert_eq!(result.unwrap_err().error, Error::RowDeleted(key(name)));
}

#[test]
fn a_late_strong_write_is_refused_for_a_delete_that_only_its_pull_brings() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        book(world, "S1").await;
        let mut client = world.client();
        client.write_pull = Pull::Strong;
        let write = world.keyed_write(&client, world.new_key(0, None), set("S1", "late"), false);
        write_after(world, 4000, us_east, delete("S1")).await;
        assert_is_refused(world, sydney, &write, "S1").await;
        assert_eq!(status(world, "S1").await, None);
        Ok(())
    });
}

/// After no wait, Sydney has neither the delete nor the new row when the late write arrives.
#[test]
fn a_late_update_or_delete_leaves_a_new_row_alone() {
    for (ops, if_exists, wait_s) in
        [(set("S1", "late"), true, 2), (delete("S1"), false, 2), (delete("S1"), false, 0)]
    {
        run_scenario(Plan::default(), async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            book(world, "S1").await;
            let write_key = world.new_key(0, None);
            let write = world.keyed_write(&world.client(), write_key, ops.clone(), if_exists);
            write_after(world, 4000, us_east, delete("S1")).await;
            write_after(world, 0, us_east, set("S1", "new")).await;
            sleep(secs(wait_s)).await;
            assert_is_refused(world, sydney, &write, "S1").await;
            assert!(status(world, "S1").await.is_some_and(|it| it.contains("new")));
            Ok(())
        });
    }
}

#[test]
fn a_late_write_brings_no_row_back_after_a_checked_delete() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        book(world, "S1").await;
        let mut client = world.client();
        let write = world.keyed_write(&client, world.new_key(0, None), set("S1", "late"), false);
        sleep(secs(3)).await;
        let test = Test::Unchanged { since: us_east.applied().unwrap().tide };
        let unchanged = vec![Condition { row: key("S1"), test }];
        let erase =
            world.conditional_write(&client, world.new_key(0, None), unchanged, delete("S1"));
        client.send(us_east, &erase).await.result.unwrap();
        sleep(secs(2)).await;
        assert_is_refused(world, sydney, &write, "S1").await;
        Ok(())
    });
}

#[test]
fn a_delete_that_arrived_early_and_took_effect_late_counts_as_later() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        book(world, "S1").await;
        let mut client = world.client();
        client.timeout = secs(20);
        let write = world.keyed_write(&client, world.new_key(0, None), set("S1", "late"), false);
        // The delete waits until a home that has never had it closes its key.
        let write_key = world.new_key(-2, sydney.home());
        let erase = world.keyed_write(&client, write_key, delete("S1"), false);
        client.send(us_east, &erase).await.result.unwrap();
        sleep(secs(2)).await;
        assert_is_refused(world, sydney, &write, "S1").await;
        Ok(())
    });
}

#[test]
fn after_a_restart_and_many_deletes_the_kept_tides_decide_each_late_write() {
    for quorum in [false, true] {
        let mut plan = Plan { quorum, ..Plan::default() };
        plan.settings.keep = secs(300);
        run_scenario(plan, async |world| {
            all_ready(world).await?;
            let [us_east, _, sydney] = regions(world);
            book(world, "gone").await;
            book(world, "remade").await;
            let [gone, remade, new] = ["gone", "remade", "new"].map(|name| {
                world.keyed_write(&world.client(), world.new_key(0, None), set(name, "late"), false)
            });
            sydney.kill();
            write_after(world, 2100, us_east, [delete("gone"), delete("remade")].concat()).await;
            write_after(world, 0, us_east, set("remade", "new")).await;
            let others =
                (0..=RecentDeletes::MAX_IN_MANIFEST).flat_map(|n| delete(&format!("S{n}")));
            write_after(world, 1000, us_east, others.collect()).await;
            sleep(secs(30)).await;
            sydney.wipe_disk();
            sydney.start();
            all_ready(world).await?;
            world.client().send(sydney, &new).await.result.unwrap();
            assert_is_refused(world, sydney, &gone, "gone").await;
            assert_is_refused(world, sydney, &remade, "remade").await;
            Ok(())
        });
    }
}
