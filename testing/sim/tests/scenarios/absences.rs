//! However long a replica was away, or a log was left unread, all replicas soon agree again.

use std::time::Duration;

use tidemark_bucket::format::Settings;
use tidemark_bucket::{ObjectKey, Task};
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Cut, Level, Node, Plan, Region, ReplicaPlan, Request, Violation, World, large_write, simulate,
};
use tokio::time::sleep;

use crate::{all_ready, check_each, expect, gatherer, key, millis, secs, set};

const RESET: Cut = Cut { silent: false, ..Cut::BLACK_HOLE };

/// Two replicas near the bucket, and then one in Sydney for each of `far`.
fn plan(compactors: usize, far: &[Hold]) -> Plan {
    let near = [ReplicaPlan::roomy(Region::UsEast, Hold::Hot); 2];
    let far = far.iter().map(|&hold| ReplicaPlan::roomy(Region::Sydney, hold));
    let replicas = near.into_iter().chain(far).collect();
    let mut plan = Plan { replicas, compactors, ..Plan::default() };
    plan.compaction.file_size = 4 << 20;
    plan
}

fn run(plan: Plan, scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync) {
    let when_ready = async |world: &World| {
        all_ready(world).await?;
        scenario(world).await
    };
    check_each(0..2, |seed| simulate(seed, plan.clone(), Level::INFO, when_ready));
}

/// Starts `clients` that write to `replica`, each to rows of its own, with a `pause` after each.
fn keep_writing(world: &World, replica: &Node, clients: u32, pause: Duration) -> Vec<Task<()>> {
    let client = |number| {
        let (writer, replica) = (world.clone(), replica.clone());
        world.spawn(async move {
            sleep(millis(3) * number).await;
            for count in 0u64.. {
                let row = format!("S{number}-{}", count % 50);
                writer.client().write(&replica, set(&row, "booked")).await.ok();
                sleep(pause).await;
            }
        })
    };
    (0..clients).map(client).collect()
}

/// The replicas in Sydney are away for `absence`, in which the gatherer is restarted `takeovers`
/// times. Two are cut off, one restarts on its old disk, and one on an empty disk.
fn return_after(absence: Duration, compactors: usize, takeovers: u32) {
    let far = [Hold::All, Hold::Hot, Hold::Auto, Hold::Auto];
    // With this gap there is a tide at nearly every tick, although few clients write.
    let plan = Plan { tide_gap: Some(millis(50)), ..plan(compactors, &far) };
    run(plan, async |world| {
        let [writer, _, cut_all, cut_hot, old, empty] = &world.replicas[..] else { panic!() };
        let clients = keep_writing(world, writer, 2, millis(20));
        sleep(secs(15)).await;
        [cut_all, cut_hot].iter().for_each(|it| it.cut_off(Cut::BLACK_HOLE));
        [old, empty].iter().for_each(|it| it.kill());
        empty.wipe_disk();
        for _ in 0..takeovers {
            sleep(absence / (takeovers + 1)).await;
            gatherer(world).restart();
        }
        sleep(absence / (takeovers + 1)).await;
        drop(clients);
        world.heal();
        world.converge().await
    });
}

#[test]
fn far_replicas_return_after_ten_minutes() {
    return_after(secs(600), 2, 0);
}

#[test]
fn far_replicas_return_after_ten_minutes_without_a_compactor() {
    return_after(secs(600), 0, 0);
}

#[test]
fn far_replicas_return_after_ten_minutes_of_takeovers_without_a_compactor() {
    return_after(secs(600), 0, 50);
}

#[test]
fn far_replicas_return_after_four_minutes_of_takeovers_while_all_tides_are_kept() {
    return_after(secs(240), 2, 40);
}

#[test]
fn a_far_gatherer_reads_five_minutes_of_segments_in_seconds() {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot); 2];
    run(Plan { replicas, ..plan(0, &[]) }, async |world| {
        for replica in &world.replicas {
            replica.lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Tide(..), .. }));
        }
        let clients = keep_writing(world, &world.replicas[0], 4, millis(20));
        sleep(secs(300)).await;
        drop(clients);
        world.heal();
        world.converge().await
    });
}

#[test]
fn the_gatherer_keeps_up_with_a_very_short_push_gap() {
    run(Plan { push_gap: Some(millis(2)), ..plan(1, &[]) }, async |world| {
        let clients = keep_writing(world, &world.replicas[0], 40, millis(7));
        sleep(secs(15)).await;
        drop(clients);
        world.catches_up_within(secs(2)).await
    });
}

#[test]
fn a_replica_folds_only_while_no_compactor_does() {
    run(plan(1, &[]), async |world| {
        let _clients = keep_writing(world, &world.replicas[0], 2, millis(20));
        let compactor = &world.compactors[0];
        sleep(secs(120)).await;
        assert_eq!(world.manifest().epoch, 1);

        compactor.kill();
        let last = world.newest_tide().tide;
        expect(world, secs(200), "a replica folds", || world.manifest().header.tide > last).await?;
        assert!(world.manifest().is_vacant());

        compactor.start();
        expect(world, secs(2), "the compactor is back", || !world.manifest().is_vacant()).await?;
        let epoch = world.manifest().epoch;
        sleep(secs(60)).await;
        assert_eq!(world.manifest().epoch, epoch);
        Ok(())
    });
}

async fn holds_all(world: &World, replica: &Node) -> Result<(), Violation> {
    let holds_all = || replica.replica_status().is_some_and(|it| it.hold == Hold::All);
    expect(world, secs(20), "it holds every row", holds_all).await
}

/// Reconnects `replica`, and cuts it off again as soon as it has the tide that is now in the
/// snapshot.
async fn reconnect_briefly(world: &World, replica: &Node) {
    let wanted = world.manifest().header.tide;
    replica.reconnect();
    while replica.replica_status().unwrap().tide < wanted {
        sleep(millis(5)).await;
    }
    replica.cut_off(RESET);
    sleep(secs(4)).await;
}

#[test]
fn a_replica_that_holds_all_still_does_if_its_link_returns_only_briefly() {
    // The tides that it has missed are still there, or have been swept.
    for keep in [secs(300), secs(20)] {
        let settings = Settings { keep, ..Settings::DEFAULT };
        run(Plan { settings, ..plan(1, &[Hold::All]) }, async |world| {
            let (writer, holder) = (&world.replicas[0], &world.replicas[2]);
            world.client().write(writer, set("old", "booked")).await.unwrap();
            let _clients = keep_writing(world, writer, 2, millis(20));
            sleep(secs(15)).await;
            holds_all(world, holder).await?;
            holder.cut_off(RESET);
            sleep(secs(100)).await;
            reconnect_briefly(world, holder).await;
            let read = world.client().read(holder, vec![key("old")], Pull::None).await;
            assert!(read.unwrap().value[0].is_some());
            Ok(())
        });
    }
}

#[test]
fn a_replica_that_holds_all_still_does_after_more_tides_than_fit_in_its_memory() {
    let mut plan = plan(1, &[Hold::All]);
    plan.replicas[2].memory = 8 << 20;
    run(plan, async |world| {
        let (writer, holder) = (&world.replicas[0], &world.replicas[2]);
        holds_all(world, holder).await?;
        holder.cut_off(RESET);
        let rows: Vec<_> = (0..40).map(|row| key(&format!("row{row}"))).collect();
        for row in &rows {
            world.client().write(writer, large_write(row, 300_000, world.rng())).await.unwrap();
        }
        sleep(secs(12)).await;
        reconnect_briefly(world, holder).await;
        for row in rows {
            world.client().read(holder, vec![row], Pull::None).await.unwrap();
        }
        Ok(())
    });
}

/// Runs `absences` of a replica in Sydney that holds every row, while tides are kept for 20 s. It
/// must then answer without the bucket. The snapshot has `rows` rows of 900 kB.
fn still_holds_all_after(rows: u32, absences: impl AsyncFn(&World, &Node) + Sync) {
    let settings = Settings { keep: secs(20), ..Settings::DEFAULT };
    run(Plan { settings, ..plan(1, &[Hold::All]) }, async |world| {
        let (writer, holder) = (&world.replicas[0], &world.replicas[2]);
        world.client().write(writer, set("old", "booked")).await.unwrap();
        let _clients = keep_writing(world, writer, 2, millis(20));
        sleep(secs(15)).await;
        holds_all(world, holder).await?;
        holder.cut_off(RESET);
        for row in 0..rows {
            let write = large_write(&key(&format!("row{row}")), 900_000, world.rng());
            world.client().write(writer, write).await.unwrap();
        }
        sleep(secs(100)).await;
        absences(world, holder).await;
        let read = world.client().read(holder, vec![key("old")], Pull::None).await;
        assert!(read.unwrap().value[0].is_some());
        Ok(())
    });
}

#[test]
fn a_replica_that_holds_all_still_does_if_its_link_returns_briefly_twice() {
    still_holds_all_after(0, async |world, holder| {
        reconnect_briefly(world, holder).await;
        sleep(secs(100)).await;
        reconnect_briefly(world, holder).await;
    });
}

#[test]
fn a_replica_that_holds_all_still_does_if_it_is_cut_off_while_it_downloads() {
    still_holds_all_after(0, async |world, holder| {
        holder.reconnect();
        holder.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::File(_), .. }));
        sleep(millis(2_500)).await;
        holder.cut_off(RESET);
        sleep(secs(200)).await;
        reconnect_briefly(world, holder).await;
    });
}

#[test]
fn a_replica_that_holds_all_still_does_if_the_new_snapshot_is_large() {
    still_holds_all_after(64, async |world, holder| {
        assert!(world.manifest().files().map(|file| file.size()).sum::<u64>() > 32 << 20);
        reconnect_briefly(world, holder).await;
    });
}
