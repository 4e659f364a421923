//! The tides that a term sends while it is still being chosen (rule Q36).

use tidemark_bucket::{Nonce, ObjectKey};
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, UsEast};
use tidemark_sim::{Cut, Node, Plan, Request, Workload, World};
use tokio::time::sleep;

use crate::quorum_takeovers::{quorum, settle};
use crate::{all_ready, expect, key, millis, run_scenario, secs, set};

/// The term of each tide in London that is ahead of the newest that counts.
fn terms_ahead(world: &World) -> Vec<Nonce> {
    let (newest, objects) = (world.newest_tide(), world.bucket(London).objects());
    let term_of = |key| match key {
        ObjectKey::Tide(term, tide) if term != newest.term && tide > newest.tide => Some(term),
        _ => None,
    };
    objects.into_iter().filter_map(term_of).collect()
}

#[test]
fn the_tides_of_a_term_that_is_never_chosen_are_swept_without_an_alarm() {
    let mut plan = quorum();
    plan.settings.keep = secs(20);
    run_scenario(plan, async |world| {
        settle(world).await?;
        let (clients, terms) = (Workload::default().start(world), world.tally().terms);
        let [old, standby] = world.compactors.first_chunk().unwrap();
        sleep(secs(2)).await;
        standby.lose_requests(|it| matches!(it, Request::Put { key: ObjectKey::Vote(_), .. }));
        old.kill();
        expect(world, secs(5), "tides are sent ahead", || terms_ahead(world).len() > 8).await?;
        let unchosen = terms_ahead(world)[0];
        assert_eq!(world.tally().terms, terms);
        standby.kill();
        // No replica takes over meanwhile.
        world.replicas.iter().for_each(Node::pause);
        assert!(world.verify().await.unwrap().is_empty());
        world.replicas.iter().for_each(Node::resume);
        old.start();
        all_ready(world).await?;
        world.flows_within(secs(10)).await?;
        assert!(world.verify().await.unwrap().is_empty());
        let is_left = |key: &_| matches!(*key, ObjectKey::Tide(term, _) if term == unchosen);
        let is_swept = || !world.bucket(London).objects().iter().any(is_left);
        expect(world, secs(60), "they are swept", is_swept).await?;
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn tides_sent_ahead_never_count_if_the_seals_meet_a_further_tide() {
    run_scenario(Plan { settings: Default::default(), ..quorum() }, async |world| {
        settle(world).await?;
        let (clients, terms) = (Workload::default().start(world), world.tally().terms);
        let [old, standby] = world.compactors.first_chunk().unwrap();
        sleep(secs(2)).await;
        old.pause();
        standby.pause_at(false, Request::is_seal).await;
        old.resume();
        let mut client = world.client();
        client.write(&world.replicas[0], set("a", "booked")).await.unwrap();
        client.read(&world.replicas[2], vec![key("a")], Pull::None).await.unwrap();
        old.kill();
        sleep(millis(300)).await;
        standby.resume();
        expect(world, secs(10), "London has taken over", || world.tally().terms > terms).await?;
        world.flows_within(secs(3)).await?;
        drop(clients);
        world.quiesce().await
    });
}

#[test]
fn a_standby_that_alone_misses_the_gatherers_region_fences_nobody() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let (clients, terms) = (Workload::default().start(world), world.tally().terms);
        for silent in [true, false] {
            sleep(secs(5)).await;
            world.link(UsEast, London).cut_off(Cut { silent, ..Cut::BLACK_HOLE });
            sleep(secs(5)).await;
            world.link(UsEast, London).reconnect();
        }
        assert_eq!(world.tally().terms, terms);
        drop(clients);
        world.quiesce().await
    });
}
