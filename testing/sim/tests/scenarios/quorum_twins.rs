//! The readers of a quorum's tides treat a slot and its twin alike.

use tidemark_bucket::format::TideId;
use tidemark_bucket::{ObjectKey, Original};
use tidemark_replica::Pull;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{Cut, Plan, Request, Violation, World};
use tokio::time::sleep;

use crate::quorum_tides::{no_tides, quorum, settle, tide_at};
use crate::{expect, gatherer, key, millis, regions, run_scenario, secs, set};

/// Replaces a paused gatherer while London is down. After the `loss` at the term's seal, that gatherer
/// and a replica resume, and reach only US-East and London.
async fn resume_after(world: &World, loss: impl Fn(ObjectKey)) -> Result<(), Violation> {
    crate::quorum_takeovers::settle(world).await?;
    sleep(secs(5)).await;
    let (paused @ [_, reader], old) =
        ([gatherer(world), &world.replicas[0]], world.newest_tide().term);
    paused.iter().for_each(|it| it.pause());
    world.bucket(London).link().cut_off(Cut { silent: false, ..Cut::BLACK_HOLE });
    expect(world, secs(20), "a takeover", || world.newest_tide().term != old).await?;
    let sealed = world.manifest().terms.list.iter().skip_while(|it| it.id != old).nth(1).copied();
    let sealed = sealed.unwrap().first;
    sleep(secs(12)).await;
    world.bucket(London).heal();
    loss(ObjectKey::Tide(old, sealed));
    for node in paused {
        node.link_to(Sydney).cut_off(Cut::BLACK_HOLE);
        node.lose_requests(|it| {
            matches!(it, Request::Get { key: ObjectKey::Manifest | ObjectKey::Vote(_), .. })
        });
        node.resume();
    }
    for _ in 0..60 {
        sleep(millis(100)).await;
        assert!(tide_at(world, reader).await < sealed, "the replica follows the old gatherer");
    }
    assert!(world.bucket(London).objects().contains(&ObjectKey::Tide(old, sealed)));
    world.heal();
    world.converge().await
}

#[test]
fn no_reader_follows_a_paused_gatherer_past_a_lost_seal_or_twin() {
    for lost in 0..2 {
        run_scenario(quorum(), async move |world| {
            resume_after(world, |seal| world.bucket(UsEast).lose(seal.with_twin()[lost])).await
        });
    }
}

#[test]
fn no_reader_follows_a_paused_gatherer_into_an_emptied_place() {
    run_scenario(quorum(), async |world| {
        resume_after(world, |_| world.bucket(UsEast).empty()).await
    });
}

/// One lost object and one outage would hide that tide from a takeover.
#[test]
fn a_tide_in_two_slots_without_their_twins_is_not_applied() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let (gatherer, [replica, writer, _]) = (gatherer(world), regions(world));
        gatherer.link_to(Sydney).impair(no_tides());
        gatherer.lose_requests(|it| {
            matches!(it, Request::Put { key: ObjectKey::Twin(Original::Tide(..)), .. })
        });
        let last = world.newest_tide().tide;
        world.client().write(writer, set("a", "booked")).await.unwrap();
        sleep(secs(1)).await;
        assert!(world.newest_tide().tide > last);
        let read = world.client().read(replica, vec![key("a")], Pull::None).await;
        assert!(read.unwrap().value[0].is_none());
        world.heal();
        world.converge().await
    });
}

#[test]
fn a_reader_passes_tides_whose_slots_both_holders_have_lost() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let [us_east, london, _] = regions(world);
        london.pause();
        world.bucket(Sydney).link().impair(no_tides());
        sleep(secs(1)).await;
        let first = world.newest_tide().tide + 1;
        world.client().write(us_east, set("a", "booked")).await.unwrap();
        sleep(secs(2)).await;
        let last = world.newest_tide().id();
        sleep(secs(1)).await;
        world.bucket(Sydney).heal();
        for key in (first..=last.tide).map(|tide| TideId { tide, ..last }.key()) {
            [UsEast, London].into_iter().for_each(|it| world.bucket(it).lose(key));
        }
        london.resume();
        sleep(secs(5)).await;
        assert!(tide_at(world, london).await > last.tide);
        world.converge().await
    });
}
