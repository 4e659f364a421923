//! A log or term of a quorum is ended without one place, and another then forgets its seals.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Fences, Mark};
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Region, World};
use tokio::time::sleep;

use crate::quorum_takeovers::{quorum, settle};
use crate::{expect, gatherer, millis, regions, run_scenario, secs, set, shows};

fn has_fences(world: &World, region: Region) -> bool {
    let (list, bucket) = (world.manifest().places.id(), world.bucket(region));
    let mark = Mark::decode(list, &bucket.bytes_of(ObjectKey::Mark(list)).unwrap());
    mark.unwrap().fences != Fences::default()
}

#[test]
fn a_replica_that_returns_saves_nothing_through_an_emptied_place() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let sydney = &regions(world)[2];
        let log = sydney.home().unwrap();
        world.link(UsEast, Sydney).cut_off(Cut::BLACK_HOLE);
        sleep(secs(4)).await;
        sydney.pause();
        let is_retired = || world.newest_tide().vector.is_retired(log);
        expect(world, secs(60), "the log is retired", is_retired).await?;
        world.bucket(London).empty();
        sydney.resume();
        let mut saved = Vec::new();
        for row in (0..20).map(|it| format!("row-{it}")) {
            let written = world.client().write(sydney, set(&row, "booked")).await;
            saved.extend(written.is_ok().then_some(row));
            sleep(millis(300)).await;
        }
        world.quiesce().await?;
        for row in saved {
            assert!(shows(world, sydney, &row).await, "{row} was saved");
        }
        Ok(())
    });
}

#[test]
fn only_a_takeover_that_does_without_a_place_fences_the_term() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let replace_gatherer = async || {
            let term = world.newest_tide().term;
            gatherer(world).restart();
            expect(world, secs(10), "a takeover", || world.newest_tide().term != term).await
        };
        replace_gatherer().await?;
        let log = world.replicas[0].home().unwrap();
        world.replicas[0].restart();
        let is_retired = || world.newest_tide().vector.is_retired(log);
        expect(world, secs(60), "the log is retired", is_retired).await?;
        assert!(!Region::ALL.into_iter().any(|it| has_fences(world, it)));

        world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
        replace_gatherer().await?;
        assert!(has_fences(world, UsEast) && has_fences(world, London));
        world.quiesce().await
    });
}
