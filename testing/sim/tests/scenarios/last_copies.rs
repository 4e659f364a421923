//! The sweeper keeps what may be the last copy of a saved write.

use tidemark_bucket::ObjectKey;
use tidemark_crdt::LogId;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Node, Plan, Violation, World};
use tokio::time::sleep;

use crate::quorum_segments::quorum;
use crate::quorum_tides::settle;
use crate::{all_ready, expect, millis, regions, run_scenario, secs, set, short_timers};

fn segments_of(world: &World, log: LogId) -> Vec<ObjectKey> {
    let is_of_log = |key: &ObjectKey| matches!(key, ObjectKey::Segment(at) if at.log == log);
    world.objects().into_iter().filter(|key| is_of_log(key) && !world.is_seal(*key)).collect()
}

async fn is_retired(world: &World, log: LogId) -> Result<(), Violation> {
    let is_folded = || world.manifest().header.vector.is_retired(log);
    expect(world, secs(40), "the log is retired", is_folded).await
}

/// Checks that `verify` names the row `name` and no other log, and returns whether it was surely saved.
async fn is_named(world: &World, name: &str) -> bool {
    let kept = world.kept_writes().await.unwrap();
    assert_eq!(kept.len(), 1);
    assert!(kept[0].to_string().contains(&format!("shipments/{name}\n")), "{}", kept[0]);
    kept[0].were_saved()
}

#[test]
fn segments_that_return_after_their_log_has_ended_are_kept_until_they_are_given_up() {
    for (mirrors, names) in [(false, &["a"][..]), (false, &["a", "b"]), (true, &["a", "b"])] {
        run_scenario(Plan { mirrors, ..short_timers() }, async |world| {
            let owner = &regions(world)[0];
            all_ready(world).await?;
            let log = world.client().write(owner, set("marked", "x")).await.unwrap().position.log;
            sleep(secs(1)).await;
            world.compactors.iter().for_each(Node::pause);
            sleep(millis(200)).await;
            let mut saved = Vec::new();
            for name in names {
                saved
                    .push(world.client().write(owner, set(name, "booked")).await.unwrap().position);
            }
            owner.kill();
            sleep(millis(200)).await;
            let is_ungathered = |key: &ObjectKey| *key >= ObjectKey::Segment(saved[0]);
            let hidden = Vec::from_iter(segments_of(world, log).into_iter().filter(is_ungathered));
            let backup = world.back_up();
            hidden.iter().for_each(|&key| world.lose(key));
            world.compactors.iter().for_each(Node::resume);
            is_retired(world, log).await?;

            hidden.iter().for_each(|&key| world.put_back_old_object(&backup, key));
            world.compactors.iter().for_each(Node::restart);
            sleep(secs(20)).await;
            assert_eq!(segments_of(world, log), hidden);
            // Only a later write's segment says that the first was saved.
            assert_eq!(is_named(world, "a").await, names.len() > 1);
            assert_eq!(world.has_alarm_about(hidden[0]), names.len() > 1);

            world.give_up_kept_writes().await.unwrap();
            assert_eq!(segments_of(world, log), []);
            Ok(())
        });
    }
}

/// The buckets are the same as if a second place had taken the segment, and had then lost it.
#[test]
fn a_segment_that_returns_with_its_region_is_kept_without_an_alarm() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let owner = &regions(world)[2];
        let saved = world.client().write(owner, set("before", "x")).await.unwrap().position;
        // A probe that is on its way at the cut would still find the segment.
        sleep(millis(600)).await;
        world.compactors[0].link_to(Sydney).cut_off(Cut::BLACK_HOLE);
        sleep(millis(400)).await;
        [UsEast, London].into_iter().for_each(|it| world.link(Sydney, it).cut_off(Cut::BLACK_HOLE));
        world.client().write(owner, set("a", "booked")).await.unwrap_err();
        owner.kill();
        is_retired(world, saved.log).await?;

        world.quiesce().await?;
        assert!(!is_named(world, "a").await);
        assert_eq!(world.alarms(), 0);
        world.give_up_kept_writes().await.unwrap();
        assert!(world.kept_writes().await.unwrap().is_empty());
        world.quiesce().await
    });
}

#[test]
fn no_replaced_file_is_swept_while_a_file_is_missing_everywhere() {
    for quorum in [false, true] {
        let mut plan = Plan { quorum, ..short_timers() };
        plan.settings.keep = secs(60);
        run_scenario(plan, async |world| {
            all_ready(world).await?;
            let files = || Vec::from_iter(world.manifest().files().map(|file| file.key()));
            world.client().write(&world.replicas[0], set("a", "booked")).await.unwrap();
            expect(world, secs(10), "there is a file", || !files().is_empty()).await?;
            world.client().write(&world.replicas[0], set("a", "shipped")).await.unwrap();
            // No merge is under way after this, so nothing replaces the lost file.
            sleep(secs(40)).await;
            let places = if quorum { &[UsEast, London, Sydney][..] } else { &[UsEast] };
            let has_replaced_file = || {
                let mut keys = places.iter().flat_map(|&it| world.bucket(it).objects());
                keys.any(|key| matches!(key, ObjectKey::File(_)) && !world.manifest().names(key))
            };

            let backup = world.back_up();
            let lost = Vec::from_iter(world.manifest().files().flat_map(|file| file.name.keys()));
            for &key in &lost {
                match quorum {
                    true => places.iter().for_each(|&it| world.bucket(it).lose(key)),
                    false => world.lose(key),
                }
            }
            sleep(secs(90)).await;
            assert!(has_replaced_file());

            let originals = lost.iter().filter(|it| matches!(it, ObjectKey::File(_)));
            originals.for_each(|&key| world.put_back_old_object(&backup, key));
            expect(world, secs(20), "it is swept", || !has_replaced_file()).await
        });
    }
}
