//! A replica is paused while its rows are deleted.

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{Cut, Plan, Request, Violation, Workload, World};
use tokio::time::sleep;

use crate::{
    all_ready, check_each, delete, expect, gatherer, key, millis, regions, run_scenario, secs, set,
    shows,
};

const DELETED_ROWS: [&str; 4] = ["cached", "in-flight", "in-hand", "in-socket"];

#[test]
fn a_replica_paused_for_ten_minutes_loses_no_write_and_revives_no_row() {
    // At default settings, once with a local snapshot and once with only a cache.
    check_each(0..2, |seed| {
        let mut plan = Plan::default();
        plan.replicas[2].hold = [Hold::All, Hold::Hot][seed as usize];
        tidemark_sim::simulate(seed, plan, tidemark_sim::Level::INFO, scenario)
    });
}

async fn scenario(world: &World) -> Result<(), Violation> {
    let [us_east, london, sydney] = regions(world);
    all_ready(world).await?;
    let mut dispatcher = world.client();
    for name in DELETED_ROWS.into_iter().chain(["kept"]) {
        dispatcher.write(sydney, set(name, "booked")).await.unwrap();
    }
    sleep(secs(15)).await;
    dispatcher.read(sydney, DELETED_ROWS.map(key).into(), Pull::Recent).await.unwrap();
    let old_log = sydney.replica_status().unwrap().log.unwrap();
    let last_read = world.newest_tide();

    // The replica is paused with one segment on its way to the bucket and the next about to leave.
    // One more write reaches its socket after that. The replica sees no client disconnect.
    let write_after = async |delay, name| {
        let mut client = world.client();
        client.disconnects = false;
        sleep(millis(delay)).await;
        assert!(client.write(sydney, set(name, "delivered")).await.is_err());
        client
    };
    let mut segments = 0;
    let is_second_segment = move |request: &Request| {
        segments += u32::from(matches!(request, Request::Put { key: ObjectKey::Segment(_), .. }));
        // The second PUT is the empty segment that carries the first.
        segments == 3
    };
    let writes =
        [write_after(0, "in-flight"), write_after(50, "in-hand"), write_after(900, "in-socket")];
    let ((), _sockets) =
        futures::join!(sydney.pause_at(false, is_second_segment), join_all(writes));

    // Its rows are deleted elsewhere, and the cluster runs on for ten minutes.
    for name in DELETED_ROWS {
        dispatcher.write(london, delete(name)).await.unwrap();
    }
    let workload = Workload::default();
    for _ in 0..20 {
        dispatcher.write(us_east, workload.any_write(world.rng())).await.unwrap();
        sleep(secs(30)).await;
    }
    let is_what_it_missed = |object: &ObjectKey| match *object {
        ObjectKey::Tide(_, tide) => tide <= last_read.tide + 100,
        ObjectKey::Segment(position) => position.log == old_log,
        _ => false,
    };
    let left = world.objects().into_iter().filter(is_what_it_missed).count();
    assert!(left <= 3, "only its log's seals and the first term's are left, not {left} objects");
    let is_folded = || world.manifest().files().all(|file| file.meta.tombstones == 0);
    expect(world, secs(120), "the tombstones are gone", is_folded).await?;

    sydney.resume();
    world.converge().await?;
    assert_ne!(sydney.replica_status().unwrap().log, Some(old_log));
    for replica in &world.replicas {
        assert!(shows(world, replica, "kept").await);
        for name in DELETED_ROWS {
            assert!(!shows(world, replica, name).await, "{name} is back at {}", replica.name());
        }
    }
    let is_old = |object: &ObjectKey| matches!(object, ObjectKey::Segment(at) if at.log == old_log);
    expect(world, secs(60), "its old log is gone", || !world.objects().iter().any(is_old)).await
}

#[test]
fn a_new_gatherer_keeps_up_with_a_replica_whose_first_segment_came_very_late() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        // The replica's log is steady when it pauses, with a segment that it has not sent yet.
        let write_after = async |number: u64| {
            sleep(millis(20 * number)).await;
            world.client().write(us_east, set("busy", "booked")).await.ok();
        };
        let pause = async {
            sleep(secs(2)).await;
            let is_segment =
                |it: &Request| matches!(it, Request::Put { key: ObjectKey::Segment(_), .. });
            us_east.pause_at(false, is_segment).await;
        };
        futures::join!(join_all((0..120).map(write_after)), pause);
        gatherer(world).kill();
        sleep(secs(30)).await;

        us_east.resume();
        sleep(secs(2)).await;
        world.client().write(us_east, set("after", "booked")).await.unwrap();
        sleep(secs(2)).await;
        assert!(shows(world, london, "after").await);
        world.quiesce().await
    });
}

/// The replica's first measurement of the new gatherer's delay then includes the whole pause.
#[test]
fn a_replica_that_is_paused_while_it_reads_the_first_tide_of_a_term_catches_up() {
    run_scenario(Plan { compactors: 0, ..Plan::default() }, async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        let (old, old_term) = (gatherer(world), world.newest_tide().term);
        let mut others = [us_east, london, sydney].into_iter().filter(|it| it.name() != old.name());
        let (successor, paused) = (others.next().unwrap(), others.next().unwrap());
        let _clients = Workload::default().start(world);
        old.kill();

        // The first tide is held up, so that the replica asks for it and gets a 404.
        let is_tide = |it: &Request| {
            matches!(it, Request::Put { key: ObjectKey::Tide(..), .. }) && !it.is_seal()
        };
        paused.cut_off(Cut { reads: false, writes: true, silent: false });
        successor.pause_at(false, is_tide).await;
        paused.reconnect();
        sleep(secs(1)).await;
        successor.resume();
        let seen = world.clone();
        let finds_tide = move |it: &Request| {
            matches!(it, Request::Get { key: ObjectKey::Tide(..), .. })
                && seen.newest_tide().term != old_term
        };
        paused.pause_at(true, finds_tide).await;
        old.start();
        sleep(secs(15)).await;
        paused.resume();
        sleep(secs(5)).await;
        world.catches_up_within(secs(3)).await
    });
}
