//! `unchanged_since` and `not_deleted_since` of a tide that the replica does not have.

use tidemark_crdt::{Condition, Test, TideNo};
use tidemark_replica::Error;
use tidemark_sim::{Node, Plan, Violation, World};
use tokio::time::sleep;

use crate::waiting_writes::{book, write_after};
use crate::{all_ready, delete, key, regions, run_scenario, secs, set, short_timers};

/// Whether `test` holds for the row `name`, as `node` judges it.
async fn holds(world: &World, node: &Node, name: &str, test: Test) -> Result<bool, Error> {
    let (mut client, conditions) = (world.client(), vec![Condition { row: key(name), test }]);
    let write = world.conditional_write(&client, world.new_key(0, None), conditions, set("x", "y"));
    match client.send(node, &write).await.result.map_err(|failure| failure.error) {
        Ok(_) => Ok(true),
        Err(Error::ConditionFailed { .. }) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Changes two of three rows while Sydney's replica is replaced. Returns a tide from before that.
async fn miss_changes(world: &World) -> Result<TideNo, Violation> {
    all_ready(world).await?;
    let [us_east, _, sydney] = regions(world);
    for name in ["same", "written", "deleted"] {
        book(world, name).await;
    }
    sleep(secs(2)).await;
    let since = us_east.applied().unwrap().tide;
    sydney.kill();
    write_after(world, 3000, us_east, [set("written", "again"), delete("deleted")].concat()).await;
    sleep(secs(30)).await;
    sydney.wipe_disk();
    sydney.start();
    all_ready(world).await.map(|()| since)
}

#[test]
fn a_new_replica_judges_both_tests_by_the_kept_tides() {
    let mut plan = Plan::default();
    plan.settings.keep = secs(300);
    run_scenario(plan, async |world| {
        let (since, sydney) = (miss_changes(world).await?, &world.replicas[2]);
        for (name, is_unchanged, is_not_deleted) in
            [("same", true, true), ("written", false, true), ("deleted", false, false)]
        {
            let unchanged = holds(world, sydney, name, Test::Unchanged { since }).await;
            let not_deleted = holds(world, sydney, name, Test::NotDeleted { since }).await;
            assert_eq!((unchanged, not_deleted), (Ok(is_unchanged), Ok(is_not_deleted)), "{name}");
        }
        Ok(())
    });
}

#[test]
fn a_replica_that_cannot_tell_of_deletes_leaves_the_answer_to_another() {
    run_scenario(short_timers(), async |world| {
        let since = miss_changes(world).await?;
        let [us_east, _, sydney] = regions(world);
        let test = || Test::NotDeleted { since };
        assert_eq!(holds(world, sydney, "same", test()).await, Err(Error::TideTooOld(since)));
        assert_eq!(holds(world, us_east, "same", test()).await, Ok(true));
        Ok(())
    });
}

#[test]
fn a_replica_that_is_behind_the_read_waits_for_its_tide() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let [us_east, _, sydney] = regions(world);
        let last = us_east.applied().unwrap().tide;
        while us_east.applied().unwrap().tide == last {
            sleep(crate::millis(1)).await;
        }
        let since = us_east.applied().unwrap().tide;
        assert!(sydney.applied().unwrap().tide < since);
        assert_eq!(holds(world, sydney, "absent", Test::Unchanged { since }).await, Ok(true));
        Ok(())
    });
}
