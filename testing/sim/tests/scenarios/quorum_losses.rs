//! One place of a quorum loses something, while another is slow or down.

mod outages;

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tidemark_crdt::Position;
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Damage, Region, Violation, World};
use tokio::time::sleep;

use crate::quorum_segments::quorum;
use crate::quorum_tides::settle;
use crate::{expect, key, regions, run_scenario, secs, set, shows};

fn holders(world: &World, key: ObjectKey) -> Vec<Region> {
    Region::ALL.into_iter().filter(|&it| world.bucket(it).objects().contains(&key)).collect()
}

/// Saves the row `a` in US-East and Sydney, while the gatherer is paused. Its replica is then dead.
async fn save_ungathered(world: &World) -> Position {
    let sydney = &regions(world)[2];
    world.compactors[0].pause();
    let at = world.client().write(sydney, set("a", "booked")).await.unwrap().position;
    sydney.kill();
    assert_eq!(holders(world, ObjectKey::Segment(at)), [UsEast, Sydney]);
    at
}

/// Checks that no strong read misses `a` for this long, and that it shows once the faults are over.
async fn is_kept(world: &World, faults_last: Duration) -> Result<(), Violation> {
    let us_east = &regions(world)[0];
    world.compactors[0].resume();
    let (read, ()) = futures::join!(
        async { world.client().read(us_east, vec![key("a")], Pull::Strong).await },
        sleep(faults_last)
    );
    assert!(read.ok().is_none_or(|it| it.value[0].is_some()));
    world.quiesce().await?;
    assert!(shows(world, us_east, "a").await);
    Ok(())
}

#[test]
fn a_lost_or_damaged_segment_is_gathered_although_its_other_holder_is_destroyed() {
    for damage in [None, Some(Damage::FlippedBit), Some(Damage::Truncation)] {
        run_scenario(quorum(), async move |world| {
            settle(world).await?;
            let (slot, place) =
                (ObjectKey::Segment(save_ungathered(world).await), world.bucket(UsEast));
            damage.map_or_else(|| place.lose(slot), |damage| place.damage(slot, damage));
            let world = &world.destroy_region(Sydney);
            world.compactors[0].resume();
            sleep(secs(30)).await;
            assert!(shows(world, &world.replicas[0], "a").await);
            Ok(())
        });
    }
}

#[test]
fn an_emptied_place_ends_no_log_while_the_other_holder_is_down() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        save_ungathered(world).await;
        world.bucket(UsEast).empty();
        world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
        is_kept(world, secs(40)).await
    });
}

#[test]
fn a_place_that_is_seen_to_be_old_ends_no_log_while_the_other_holder_is_down() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let backup = world.bucket(UsEast).back_up();
        sleep(secs(6)).await;
        save_ungathered(world).await;
        world.bucket(UsEast).roll_back(&backup);
        world.bucket(Sydney).link().cut_off(Cut::BLACK_HOLE);
        is_kept(world, secs(40)).await
    });
}

#[test]
fn a_rollback_that_nothing_shows_costs_nothing_if_the_other_holder_is_only_slow() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let slot = ObjectKey::Segment(save_ungathered(world).await);
        lose_both(world, UsEast, slot);
        world.bucket(Sydney).link().delay_answers(secs(2), |_| true);
        is_kept(world, secs(40)).await
    });
}

#[test]
fn an_emptied_place_catches_up_and_another_may_then_be_lost() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        world.client().write(&regions(world)[0], set("a", "booked")).await.unwrap();
        world.bucket(London).empty();
        sleep(secs(20)).await;
        let world = &world.destroy_region(UsEast);
        world.flows_within(secs(20)).await?;
        assert!(shows(world, &world.replicas[0], "a").await);
        Ok(())
    });
}

#[test]
fn a_place_that_has_lost_any_mark_is_replaced_once_and_the_old_marks_are_swept() {
    for lost in [1, 2] {
        run_scenario(quorum(), async move |world| {
            settle(world).await?;
            let old = ObjectKey::Mark(world.manifest().places.id());
            old.with_twin()[..lost].iter().for_each(|&key| world.bucket(London).lose(key));
            let is_replaced = || holders(world, old.with_twin()[1]).is_empty();
            expect(world, secs(30), "the old marks are swept", is_replaced).await?;
            sleep(secs(10)).await;
            let list = world.manifest().places.clone();
            assert!(list.version == 1 && !list.is_moving());
            assert_eq!(holders(world, ObjectKey::Mark(list.id())), Region::ALL);
            world.quiesce().await
        });
    }
}

/// Empties London twice, and destroys US-East this long `after` the second time.
fn empty_a_place_during_its_replacement(seeds: u64, after: Duration) {
    crate::run_seeds(0..seeds, quorum(), async |world| {
        settle(world).await?;
        world.client().write(&regions(world)[1], set("a", "booked")).await.unwrap();
        world.bucket(London).empty();
        expect(world, secs(10), "a move begins", || world.manifest().places.is_moving()).await?;
        world.bucket(London).empty();
        sleep(after).await;
        assert_eq!(world.manifest().places.version, 2);
        let world = &world.destroy_region(UsEast);
        world.flows_within(secs(20)).await?;
        assert!(shows(world, &world.replicas[0], "a").await);
        Ok(())
    });
}

#[test]
fn a_place_that_is_emptied_again_during_its_replacement_is_replaced_again() {
    empty_a_place_during_its_replacement(6, secs(50));
}

/// Still open. Beside an unsound place a swap takes 1.3 s, and those of a move collide with the snapshots'.
/// The second move has then not finished, so US-East is a second place that fails.
#[test]
#[should_panic(expected = "does not save a write")]
fn a_place_that_is_emptied_again_during_its_replacement_is_replaced_in_time() {
    empty_a_place_during_its_replacement(24, secs(30));
}

#[test]
fn a_seal_that_one_place_has_left_or_has_damaged_is_put_back() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        world.compactors[0].restart();
        sleep(secs(20)).await;
        let is_fence = |key: &ObjectKey| matches!(key, ObjectKey::Tide(..)) && world.is_seal(*key);
        let seal = world.objects().into_iter().find(is_fence).unwrap();
        world.bucket(UsEast).damage(seal, Damage::FlippedBit);
        expect(world, secs(30), "the damage is healed", || world.is_seal(seal)).await?;
        [UsEast, London].into_iter().for_each(|it| world.bucket(it).lose(seal));
        expect(world, secs(30), "the seal is copied", || holders(world, seal).len() == 3).await
    });
}

/// Makes the place in `region` lose `key` and its twin, or a segment and its carrier.
pub fn lose_both(world: &World, region: Region, key: ObjectKey) {
    let both = match key {
        ObjectKey::Segment(at) => [key, ObjectKey::Segment(at.next())],
        _ => key.with_twin(),
    };
    both.into_iter().for_each(|key| world.bucket(region).lose(key));
}
