//! Publishing, sweeping and healing in a quorum.

use tidemark_bucket::ObjectKey;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Node, Region, Request, Workload, World};
use tokio::time::sleep;

use crate::quorum_takeovers::{quorum, settle};
use crate::{all_ready, expect, run_scenario, secs, set};

fn compacting(world: &World) -> Option<Region> {
    let is_compacting = |it: &&Node| it.compactor_status().is_some_and(|it| it.compacting);
    world.compactors.iter().find(is_compacting).map(Node::region)
}

#[test]
fn snapshots_and_sweeps_go_on_with_any_place_down_and_that_place_is_healed_when_it_returns() {
    for down in Region::ALL {
        run_scenario(quorum(), async |world| {
            settle(world).await?;
            let clients = Workload::default().start(world);
            world.bucket(down).link().cut_off(Cut::BLACK_HOLE);
            sleep(secs(30)).await;
            let (newest, up) = (world.newest_tide().tide, Region::ALL.into_iter());
            assert!(compacting(world).is_some_and(|it| it != down));
            sleep(secs(20)).await;
            assert!(world.manifest().header.tide > newest);
            let is_old = |key: &ObjectKey| matches!(key, ObjectKey::Segment(at) if at.seq < 20);
            for region in up.filter(|&it| it != down) {
                assert!(!world.bucket(region).objects().iter().any(is_old), "in {region:?}");
            }
            drop(clients);
            world.quiesce().await
        });
    }
}

#[test]
fn a_place_that_was_emptied_is_filled_again_and_another_can_then_be_destroyed() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let clients = Workload::default().start(world);
        sleep(secs(5)).await;
        drop(clients);
        world.quiesce().await?;
        world.bucket(Sydney).empty();
        world.quiesce().await?;

        let left = world.destroy_region(UsEast);
        let sydney = &left.replicas[1];
        world.bucket(London).objects().into_iter().for_each(|key| {
            if matches!(key, ObjectKey::File(_)) {
                world.bucket(London).lose(key);
            }
        });
        sydney.wipe_disk();
        sydney.restart();
        all_ready(&left).await?;
        left.shows_everything(sydney, Pull::Recent).await?;
        left.quiesce().await
    });
}

#[test]
fn an_emptied_place_does_not_wait_for_the_next_listing_to_get_its_files() {
    let mut plan = quorum();
    plan.settings.keep = secs(600);
    run_scenario(plan, async |world| {
        settle(world).await?;
        world.client().write(&world.replicas[0], set("a", "booked")).await.unwrap();
        sleep(secs(10)).await;
        let file = world.manifest().files().next().unwrap().key();
        world.bucket(Sydney).empty();
        let is_back = || world.bucket(Sydney).objects().contains(&file);
        expect(world, secs(20), "Sydney has the file", is_back).await
    });
}

#[test]
fn a_place_that_missed_a_seal_gets_it_and_a_paused_gatherer_stays_fenced_after_a_loss() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let (old, terms) = (&world.compactors[0], world.tally().terms);
        old.pause();
        world.bucket(UsEast).link().cut_off(Cut::BLACK_HOLE);
        let sealed = world.newest_tide().term;
        expect(world, secs(15), "London has taken over", || world.tally().terms > terms).await?;
        let fence = ObjectKey::Tide(sealed, world.manifest().terms.last().unwrap().first);
        sleep(secs(10)).await;
        world.bucket(UsEast).heal();
        sleep(secs(15)).await;

        world.bucket(London).lose(fence);
        old.link_to(Sydney).cut_off(Cut::BLACK_HOLE);
        assert!(world.bucket(UsEast).objects().contains(&fence));
        old.resume();
        sleep(secs(5)).await;
        world.quiesce().await
    });
}

#[test]
fn a_compactor_that_was_replaced_long_ago_takes_no_swept_file_for_lost() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let clients = Workload::default().start(world);
        sleep(secs(8)).await;
        let is_compacting = |it: &&Node| it.compactor_status().is_some_and(|it| it.compacting);
        let old = world.compactors.iter().find(is_compacting).unwrap();
        // It goes on listing, and learns of no later manifest.
        old.lose_requests(|it| {
            matches!(
                it,
                Request::Get { key: ObjectKey::Vote(_) | ObjectKey::Manifest, .. }
                    | Request::Put { .. }
            )
        });
        sleep(secs(40)).await;
        assert_eq!(world.alarms(), 0);
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn a_standby_sweeps_the_place_that_the_compactor_cannot_reach() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let clients = Workload::default().start(world);
        world.link(compacting(world).unwrap(), Sydney).cut_off(Cut::BLACK_HOLE);
        for _ in 0..2 {
            sleep(secs(10)).await;
            let mut old = world.bucket(Sydney).objects();
            old.retain(|key| matches!(key.original(), ObjectKey::Segment(_)));
            assert!(!old.is_empty());
            sleep(secs(20)).await;
            let left = world.bucket(Sydney).objects();
            assert_eq!(old.iter().find(|key| left.contains(key)), None);
        }
        drop(clients);
        world.quiesce().await
    });
}
