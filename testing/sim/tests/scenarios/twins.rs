//! A snapshot file, or its twin, is lost or damaged.

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_replica::Hold;
use tidemark_sim::{
    Damage, Effect, Node, PartialFault, Plan, Region, ReplicaPlan, Request, RequestKind, Violation,
    World,
};
use tokio::time::{sleep, timeout};

use crate::{all_ready, expect, regions, run_scenario, secs, set, short_timers, shows};

/// Saves the row `S1`, and returns the keys of its file once nothing else holds the row.
async fn only_file(world: &World) -> Result<[ObjectKey; 2], Violation> {
    all_ready(world).await?;
    world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
    sleep(secs(30)).await;
    let names = Vec::from_iter(world.manifest().files().map(|file| file.name));
    assert_eq!((names.len(), world.alarms()), (1, 0));
    Ok(names[0].keys())
}

#[test]
fn replicas_read_the_twin_of_a_bad_file_and_restore_the_file_without_a_compactor() {
    let harms: [fn(&World, ObjectKey); 2] =
        [World::lose, |world, key| world.damage_for_good(key, Damage::ZeroedBlock)];
    for harm in harms {
        run_scenario(short_timers(), async |world| {
            let [file, _] = only_file(world).await?;
            world.nodes().for_each(Node::kill);
            harm(world, file);
            world.replicas.iter().for_each(Node::wipe_disk);
            world.replicas.iter().for_each(Node::start);
            all_ready(world).await?;
            for replica in regions(world) {
                assert!(shows(world, replica, "S1").await);
            }
            expect(world, secs(5), "it is restored", || world.has_equal_twin(file)).await?;
            assert!(world.has_alarm_about(file));
            world.quiesce().await
        });
    }
}

#[test]
fn only_a_few_of_many_replicas_upload_a_file_that_all_find_lost() {
    let replicas = vec![ReplicaPlan::roomy(Region::UsEast, Hold::All); 30];
    run_scenario(Plan { replicas, ..short_timers() }, async |world| {
        let [file, _] = only_file(world).await?;
        world.nodes().for_each(Node::kill);
        world.lose(file);
        world.replicas.iter().for_each(Node::wipe_disk);
        world.replicas.iter().for_each(Node::start);
        let uploads = PartialFault::denying(RequestKind::Put, "snapshots/");
        let slow = PartialFault { effect: Effect::Late(secs(1)), ..uploads };
        world.replicas.iter().for_each(|replica| replica.impair(slow));
        let uploads = async |replica: &Node| {
            let is_upload =
                move |it: &Request| matches!(it, Request::Put { key, .. } if *key == file);
            let is_sent = timeout(secs(15), replica.pause_at(true, is_upload)).await.is_ok();
            replica.resume();
            is_sent
        };
        let uploads = join_all(world.replicas.iter().map(uploads)).await;
        let count = uploads.into_iter().filter(|&it| it).count();
        assert!(world.has_equal_twin(file) && count <= 15, "{count} uploads");
        Ok(())
    });
}

#[test]
fn the_sweeper_restores_a_file_or_a_twin_that_nobody_reads() {
    run_scenario(short_timers(), async |world| {
        for key in only_file(world).await? {
            world.lose(key);
            expect(world, secs(5), "it is restored", || world.has_equal_twin(key)).await?;
            world.damage_for_good(key, Damage::Truncation);
            expect(world, secs(5), "it is restored", || world.has_equal_twin(key)).await?;
            assert!(world.has_alarm_about(key));
        }
        world.quiesce().await
    });
}

#[test]
fn a_twin_that_is_restored_after_its_file_was_swept_is_swept_too() {
    run_scenario(short_timers(), async |world| {
        let [file, twin] = only_file(world).await?;
        let is_compacting = |it: &&Node| it.compactor_status().is_some_and(|it| it.compacting);
        let first = world.compactors.iter().find(is_compacting).unwrap();
        world.lose(twin);
        first
            .pause_at(false, move |it| matches!(it, Request::Put { key, .. } if *key == twin))
            .await;
        // The other compactor must not restore it before it has replaced the file.
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        second.lose_requests(|it| matches!(it, Request::Get { key: ObjectKey::FileTwin(_), .. }));
        world.client().write(&world.replicas[0], set("S1", "shipped")).await.unwrap();
        expect(world, secs(90), "it is swept", || !world.objects().contains(&file)).await?;

        first.resume();
        expect(world, secs(5), "it lands", || world.objects().contains(&twin)).await?;
        expect(world, secs(5), "it is swept", || !world.objects().contains(&twin)).await?;
        world.quiesce().await
    });
}
