//! An object that nobody reads is lost or damaged. It must be stored again before its copy is lost too.

use tidemark_bucket::ObjectKey;
use tidemark_sim::{Damage, Node};
use tokio::time::sleep;

use crate::{
    all_ready, expect, files_and_twins, gatherer, run_scenario, seals_term, secs, set,
    short_timers, shows,
};

#[test]
fn the_seal_of_an_old_term_and_its_copy_are_put_back() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        // The second compactor leaves a term without tides, which no lineage names.
        let (first, old_term) = (gatherer(world), world.newest_tide().term);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        first.kill();
        second.pause_at(true, seals_term).await;
        second.kill();
        expect(world, secs(10), "a replica gathers", || world.newest_tide().term != old_term)
            .await?;
        let slot = world.newest_tide().lineage.last().unwrap().tide + 1;
        first.start();
        sleep(secs(60)).await;
        assert_eq!(world.alarms(), 0);

        let is_seal = |key: &ObjectKey| {
            matches!(*key, ObjectKey::Tide(_, it) | ObjectKey::TideCopy(it, _) if it == slot)
                && world.is_seal(*key)
        };
        let seals = Vec::from_iter(world.objects().into_iter().filter(is_seal));
        assert!(seals.len() >= 4, "{seals:?}");
        for key in seals {
            world.lose(key);
            expect(world, secs(30), "it is put back", || world.is_seal(key)).await?;
            assert!(world.has_alarm_about(key));
        }
        assert_eq!(world.verify().await.unwrap(), []);
        world.quiesce().await
    });
}

#[test]
fn a_twin_that_is_damaged_at_its_full_size_is_restored_before_the_file_is_lost() {
    run_scenario(short_timers(), async |world| {
        all_ready(world).await?;
        world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
        sleep(secs(60)).await;
        let [file, twin] = files_and_twins(world)[..] else { panic!("there is not one file") };
        assert_eq!(world.alarms(), 0);
        world.damage_for_good(twin, Damage::FlippedBit);
        expect(world, secs(40), "it is restored", || world.has_equal_twin(twin)).await?;
        assert!(world.has_alarm_about(twin));

        world.nodes().for_each(Node::kill);
        world.lose(file);
        world.replicas.iter().for_each(Node::wipe_disk);
        world.nodes().for_each(Node::start);
        all_ready(world).await?;
        assert!(shows(world, &world.replicas[1], "S1").await);
        world.quiesce().await
    });
}
