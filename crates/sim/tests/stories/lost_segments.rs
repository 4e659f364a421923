//! The bucket loses a segment, or a log's seal.

use tidemark_bucket::Key;
use tidemark_bucket::format::Settings;
use tidemark_crdt::Position;
use tidemark_replica::Pull;
use tidemark_sim::{Broken, Node, Plan, Request, World};
use tokio::time::sleep;

use crate::{all_ready, brisk, expect, key, regions, secs, set, shows, tell};

/// Has US-East save the rows `names`, one segment after another, and loses the first segment
/// before any gatherer has read it.
async fn lose_first_of(world: &World, names: &[&str]) -> Result<Position, Broken> {
    let [us_east, ..] = regions(world);
    all_ready(world).await?;
    world.compactors.iter().for_each(Node::freeze);
    // The requests that they had already sent must not find it.
    sleep(secs(1) / 5).await;
    let mut positions = Vec::new();
    for name in names {
        positions.push(world.client().write(us_east, set(name, "booked")).await.unwrap().position);
    }
    // A hedged PUT that is still on its way would store it again.
    sleep(secs(1) / 5).await;
    world.lose(Key::Segment(positions[0]));
    world.compactors.iter().for_each(Node::thaw);
    Ok(positions[0])
}

#[test]
fn a_lost_segment_is_stored_again_by_its_owner() {
    tell(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        let lost = lose_first_of(world, &["lost"]).await?;
        for number in 0..20 {
            world.client().write(us_east, set(&format!("S{number}"), "booked")).await.unwrap();
            sleep(secs(1) / 4).await;
        }
        assert!(shows(world, london, "lost").await);
        assert!(world.has_alarm_about(Key::Segment(lost)));
        world.settle().await
    });
}

#[test]
fn a_lost_segment_is_stored_again_after_its_owner_has_moved_to_another_log() {
    tell(Plan::default(), async |world| {
        let [us_east, london, _] = regions(world);
        all_ready(world).await?;
        world.compactors.iter().for_each(Node::freeze);
        sleep(secs(1) / 5).await;
        let lost = world.client().write(us_east, set("lost", "booked")).await.unwrap().position;
        world.seal(lost.log);
        world.lose(Key::Segment(lost));
        assert!(world.client().write(us_east, set("refused", "booked")).await.is_err());
        world.compactors.iter().for_each(Node::thaw);

        sleep(secs(6)).await;
        assert!(shows(world, london, "lost").await);
        world.settle().await
    });
}

#[test]
fn a_hole_in_a_dead_owners_log_is_not_sealed_but_waits_for_repair() {
    tell(brisk(), async |world| {
        let [us_east, london, sydney] = regions(world);
        let lost = lose_first_of(world, &["lost", "behind"]).await?;
        us_east.kill();

        sleep(4 * world.plan().settings.retire_after).await;
        assert!(world.has_alarm_about(Key::Segment(lost)));
        assert!(!world.newest_tide().vector.is_retired(lost.log));
        let strong = world.client().read(london, vec![key("behind")], Pull::Strong).await;
        assert!(strong.is_err(), "a strong read passes over a known hole");
        world.client().write(london, set("other", "booked")).await.unwrap();
        sleep(secs(2)).await;
        assert!(shows(world, sydney, "other").await, "the other logs go on");

        world.recover_from_losses().await?;
        world.settle().await?;
        assert_eq!((world.tally().repairs, world.tally().forfeited), (1, 1));
        world.nothing_was_lost_silently()
    });
}

#[test]
fn one_repair_overcomes_a_hole_and_a_lost_manifest() {
    tell(brisk(), async |world| {
        let [us_east, ..] = regions(world);
        lose_first_of(world, &["lost", "behind"]).await?;
        us_east.kill();
        sleep(secs(10)).await;
        expect(world, secs(5), "the manifest has a copy", || world.is_attested(Key::Manifest))
            .await?;
        world.lose(Key::Manifest);
        sleep(secs(10)).await;

        world.recover_from_losses().await?;
        world.settle().await?;
        assert_eq!(world.tally().forfeited, 1);
        world.nothing_was_lost_silently()
    });
}

#[test]
fn an_owner_whose_last_segment_was_lost_while_it_was_frozen_raises_an_alarm() {
    tell(brisk(), async |world| {
        let [us_east, ..] = regions(world);
        let lost = lose_first_of(world, &["lost"]).await?;
        us_east.freeze();
        let is_retired = || world.manifest().header.vector.is_retired(lost.log);
        expect(world, secs(20), "its log is retired", is_retired).await?;

        world.settle().await?;
        assert_eq!(world.tally().forfeited, 1);
        world.nothing_was_lost_silently()
    });
}

#[test]
fn a_lost_seal_of_a_dead_owner_is_stored_again() {
    tell(brisk(), async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        let saved = world.client().write(us_east, set("S1", "booked")).await.unwrap().position;
        world.compactors.iter().for_each(Node::freeze);
        sleep(secs(1) / 5).await;
        us_east.kill();
        world.seal(saved.log);
        world
            .objects()
            .into_iter()
            .filter(|&key| is_log_seal(world, key))
            .for_each(|key| world.lose(key));

        world.settle().await?;
        assert_eq!((world.tally().lost_objects, world.tally().forfeited), (1, 0));
        world.is_sound().await
    });
}

#[test]
fn an_owner_who_wakes_after_its_seal_was_lost_loses_no_write_silently() {
    tell(brisk(), async |world| {
        let [.., sydney] = regions(world);
        all_ready(world).await?;
        let mut client = world.client();
        client.write(sydney, set("earlier", "booked")).await.unwrap();
        let pause = async {
            let is_segment = |it: &Request| matches!(it, Request::Put { key: Key::Segment(_), .. });
            sydney.freeze_at(false, is_segment).await;
            sleep(secs(15)).await;
            let seal = world.objects().into_iter().find(|&key| is_log_seal(world, key));
            world.lose(seal.unwrap());
            sydney.thaw();
        };
        client.timeout = secs(300);
        futures::join!(pause, client.write(sydney, set("S1", "booked"))).1.ok();

        world.settle().await?;
        assert!(!shows(world, sydney, "S1").await);
        world.nothing_was_lost_silently()
    });
}

fn is_log_seal(world: &World, key: Key) -> bool {
    matches!(key, Key::Segment(_)) && world.is_seal(key)
}

#[test]
fn verify_names_a_lost_segment_of_a_log_that_was_retired_by_the_tide_that_took_it() {
    let settings = Settings { snapshot_every: secs(120), ..Settings::DEFAULT };
    tell(Plan { settings, ..Plan::default() }, async |world| {
        let [us_east, ..] = regions(world);
        all_ready(world).await?;
        // The next gatherer finds the segment and the seal together.
        world.compactors.iter().for_each(Node::kill);
        let saved = world.client().write(us_east, set("S1", "booked")).await.unwrap().position;
        us_east.kill();
        world.seal(saved.log);
        world.compactors.iter().for_each(Node::start);
        let is_retired = || world.newest_tide().vector.is_retired(saved.log);
        expect(world, secs(10), "its log is retired", is_retired).await?;

        world.lose(Key::Segment(saved));
        let problems = world.verify().await.unwrap();
        assert!(problems.iter().any(|problem| problem.key == Key::Segment(saved)));
        Ok(())
    });
}
