//! How the readers of a quorum prove tides, and know that they are current.

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::TideId;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{
    Cut, Damage, Failure, Latency, Node, PartialFault, Plan, Region, ReplicaPlan, Request,
    RequestKind, Violation, World,
};
use tokio::time::{Instant, sleep};

use crate::early_tides::{fill_tides, times_to_show};
use crate::{all_ready, expect, gatherer, key, millis, regions, run_scenario, secs, set, shows};

pub fn no_tides() -> PartialFault {
    PartialFault::denying(RequestKind::Put, "tides/")
}

/// No snapshot is published during a scenario, so a resync cannot hide a tide that is not found.
pub fn quorum() -> Plan {
    let replicas = Region::ALL.map(|region| ReplicaPlan::roomy(region, Hold::Hot)).into();
    let mut plan = Plan { quorum: true, replicas, latency: Latency::Cloud, ..Plan::default() };
    plan.settings.snapshot_every = secs(600);
    plan
}

pub async fn settle(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    sleep(secs(3)).await;
    Ok(())
}

pub async fn tide_at(world: &World, replica: &Node) -> u64 {
    world.client().read(replica, Vec::new(), Pull::None).await.unwrap().version.tide()
}

fn has(world: &World, region: Region, key: ObjectKey) -> bool {
    world.bucket(region).objects().contains(&key)
}

/// Checks that nine tenths of what `region` receives during `work` come from its own place.
async fn reads_nearby(world: &World, region: Region, work: impl Future<Output = ()>) {
    let received = || Region::ALL.map(|it| world.bucket(it).traffic_from(region).bytes_down);
    let before = received();
    work.await;
    let after = received();
    let all = after.iter().sum::<u64>() - before.iter().sum::<u64>();
    let near = after[region as usize] - before[region as usize];
    assert!(near * 10 > all * 9, "{region:?} gets {near} of {all} bytes nearby");
}

#[test]
fn an_idle_replica_stays_ready_when_its_link_to_the_home_is_lost_as_writes_begin() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let [us_east, _, sydney] = regions(world);
        sleep(secs(10)).await;
        world.link(Sydney, UsEast).cut_off(Cut::BLACK_HOLE);
        let _writing = fill_tides(world, us_east);
        for _ in 0..200 {
            sleep(millis(50)).await;
            assert!(sydney.is_ready());
        }
        Ok(())
    });
}

#[test]
fn each_region_downloads_tides_from_its_own_place_and_is_never_stale() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let are_fresh = async || {
            for _ in 0..250 {
                sleep(millis(20)).await;
                for replica in &world.replicas {
                    let read = world.client().read(replica, Vec::new(), Pull::None).await.unwrap();
                    assert!(!read.stale, "{} says {:?}", replica.name(), read.age);
                }
            }
        };
        are_fresh().await;
        let writing = fill_tides(world, &world.replicas[0]);
        sleep(secs(3)).await;
        reads_nearby(world, London, reads_nearby(world, Sydney, are_fresh())).await;
        drop(writing);
        world.converge().await
    });
}

#[test]
fn nothing_shows_while_only_the_home_stores_tides() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let [us_east, london, _] = regions(world);
        [London, Sydney].into_iter().for_each(|it| world.bucket(it).link().impair(no_tides()));
        for name in ["a", "b"] {
            world.client().write(london, set(name, "booked")).await.unwrap();
            sleep(secs(1)).await;
        }
        let read = world.client().read(us_east, vec![key("a")], Pull::None).await.unwrap();
        assert!(read.value[0].is_none());
        world.heal();
        world.converge().await
    });
}

/// Lets the gatherer store a tide with the row `a` only in Sydney, and kills it. The standby is paused.
pub async fn leave_tide_in_sydney(world: &World) -> (TideId, &Node) {
    let old = gatherer(world);
    let standby = world.compactors.iter().find(|it| it.name() != old.name()).unwrap();
    standby.pause();
    [UsEast, London].into_iter().for_each(|place| old.link_to(place).impair(no_tides()));
    let writer = world.replicas[0].clone();
    world.client().write(&writer, set("a", "booked")).await.unwrap();
    sleep(millis(700)).await;
    old.kill();
    let last = world.newest_tide().id();
    let unproven = TideId { tide: last.tide + 1, ..last };
    assert!(has(world, Sydney, unproven.key()));
    (unproven, standby)
}

#[test]
fn a_tide_that_one_place_has_is_not_shown_and_is_discarded_after_a_takeover_without_it() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let (unproven, standby) = leave_tide_in_sydney(world).await;
        standby.link_to(Sydney).cut_off(Cut { silent: false, ..Cut::BLACK_HOLE });
        assert!(tide_at(world, &world.replicas[2]).await < unproven.tide);
        standby.resume();
        expect(world, secs(5), "a takeover", || world.newest_tide().tide >= unproven.tide).await?;
        assert_ne!(world.newest_tide().term, unproven.term);
        times_to_show(world, &world.replicas[0], &world.replicas[2], 3).await;
        world.heal();
        world.converge().await
    });
}

#[test]
fn an_adopted_tide_is_read_from_its_copy_once_its_only_place_is_gone() {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let [us_east, london, _] = regions(world);
        london.pause();
        let (adopted, standby) = leave_tide_in_sydney(world).await;
        standby.resume();
        expect(world, secs(5), "a takeover", || world.newest_tide().term != adopted.term).await?;
        assert!(world.newest_tide().descends_from(adopted));
        // Two 404s for this slot would tell a reader that it is current.
        assert!(has(world, UsEast, adopted.key()) || has(world, London, adopted.key()));
        let world = &world.destroy_region(Sydney);
        london.resume();
        times_to_show(world, us_east, london, 1).await;
        us_east.restart();
        all_ready(world).await?;
        assert!(shows(world, us_east, "a").await);
        Ok(())
    });
}

#[test]
fn a_reader_goes_around_its_own_place_and_comes_back() {
    for harm in 0..5 {
        // The limits that follow 503s may last for 9 s.
        let from = if harm == 1 { 10 } else { 5 };
        crate::check_each(0..6, |seed| go_around(harm, seed, from..15));
    }
}

/// Still open. In about one run of 50, the reader is slower than before even 15 s later.
#[test]
#[should_panic(expected = "still slower")]
fn a_reader_is_back_five_seconds_after_the_503s_of_its_own_place() {
    crate::check_each(0..300, |seed| go_around(1, seed, 5..15));
}

#[test]
fn a_reader_is_as_fast_as_before_five_seconds_after_its_own_place_is_back() {
    crate::check_each(0..24, |seed| go_around([0, 4][seed as usize % 2], seed, 5..5));
}

/// The reader must read `nearby` in those seconds after the fault, and then be as fast as before.
fn go_around(harm: usize, seed: u64, nearby: std::ops::Range<u64>) -> tidemark_sim::Report {
    let harms: [fn(&World, Region); 5] = [
        |world, own| world.bucket(own).link().cut_off(Cut::BLACK_HOLE),
        |world, own| world.bucket(own).fail_requests(RequestKind::Get, Failure::Error),
        |world, own| world.bucket(own).fail_requests(RequestKind::Get, Failure::Delay(secs(2))),
        |world, own| world.bucket(own).fail_requests(RequestKind::Put, Failure::Delay(secs(2))),
        |world, own| world.bucket(own).link().impair(no_tides()),
    ];
    let (harm, own) = (harms[harm], [London, Sydney][harm % 2]);
    let plan = Plan { compactors: 1, ..quorum() };
    tidemark_sim::simulate(seed, plan, tracing::Level::INFO, async |world: &World| {
        settle(world).await?;
        let (writer, reader) = (&world.replicas[0], &world.replicas[own as usize]);
        let _writing = fill_tides(world, writer);
        sleep(secs(2)).await;
        let usual = times_to_show(world, writer, reader, 60).await[30];
        harm(world, own);
        let during = times_to_show(world, writer, reader, 20).await;
        assert!(during[15] < millis(900) && during[19] < secs(3), "{during:?}");
        assert!(reader.is_ready());
        world.bucket(own).heal();
        sleep(secs(nearby.start)).await;
        if !nearby.is_empty() {
            reads_nearby(world, own, sleep(secs(nearby.end - nearby.start))).await;
        }
        let after = times_to_show(world, writer, reader, 20).await;
        assert!(after[10] < usual + millis(60), "still slower: {after:?} against {usual:?}");
        Ok(())
    })
}

#[test]
fn a_reader_that_sees_each_tide_in_only_one_place_goes_by_the_acknowledgements() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let [us_east, _, sydney] = regions(world);
        let _writing = fill_tides(world, us_east);
        world.link(Sydney, UsEast).cut_off(Cut::BLACK_HOLE);
        sleep(secs(4)).await;
        for _ in 0..5 {
            let times = times_to_show(world, us_east, sydney, 5).await;
            assert!(times[4] < millis(1200) && sydney.is_ready(), "{times:?}");
        }
        Ok(())
    });
}

#[test]
fn the_404s_of_a_place_that_the_gatherer_cannot_reach_make_nobody_current() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let [us_east, _, sydney] = regions(world);
        let _writing = fill_tides(world, us_east);
        [UsEast, London].into_iter().for_each(|it| world.link(Sydney, it).cut_off(Cut::BLACK_HOLE));
        sleep(secs(4)).await;
        assert!(world.client().read(sydney, Vec::new(), Pull::None).await.unwrap().stale);
        assert!(!sydney.is_ready());
        Ok(())
    });
}

#[test]
fn a_reader_finds_tides_that_its_two_nearest_places_lack_or_have_damaged() {
    for is_damaged in [false, true] {
        run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
            settle(world).await?;
            let [us_east, london, _] = regions(world);
            london.pause();
            // London's place is down while these are stored, and the home then forgets them.
            world.bucket(London).link().impair(no_tides());
            let first = world.newest_tide().tide + 1;
            for number in 0..10 {
                world.client().write(us_east, set(&number.to_string(), "booked")).await.unwrap();
            }
            sleep(secs(2)).await;
            world.bucket(London).heal();
            let last = world.newest_tide().id();
            for key in (first..=last.tide).map(|tide| TideId { tide, ..last }.key()) {
                match is_damaged {
                    true => world.bucket(UsEast).damage(key, Damage::FlippedBit),
                    false => world.bucket(UsEast).lose(key),
                }
            }
            london.resume();
            let resumed = Instant::now();
            while tide_at(world, london).await < last.tide {
                assert!(resumed.elapsed() < secs(8), "London does not catch up");
                sleep(millis(20)).await;
            }
            world.converge().await
        });
    }
}

pub fn is_tide_or_twin(key: &ObjectKey) -> bool {
    matches!(key.original(), ObjectKey::Tide(..))
}

/// Makes the place in `region` lose each object that `matches`, as soon as it has stored that.
pub async fn keep_losing(world: World, region: Region, matches: fn(&ObjectKey) -> bool) {
    let bucket = world.bucket(region);
    loop {
        bucket.objects().into_iter().filter(matches).for_each(|it| bucket.lose(it));
        sleep(millis(1)).await;
    }
}

/// No twin and no later tide in its two nearest places tells the reader that it is behind.
#[test]
fn a_reader_finds_tides_of_which_its_two_nearest_places_show_no_sign() {
    run_scenario(Plan { compactors: 1, ..quorum() }, async |world| {
        settle(world).await?;
        let [us_east, london, _] = regions(world);
        // A takeover would find the tides too.
        world.replicas.iter().for_each(|it| it.impair(no_tides()));
        world.bucket(London).link().impair(no_tides());
        let _forgetting = world.spawn(keep_losing(world.clone(), UsEast, is_tide_or_twin));
        sleep(secs(1)).await;
        let hidden = world.newest_tide().tide + 1;
        world.client().write(us_east, set("a", "booked")).await.unwrap();
        let has_it = || london.replica_status().unwrap().tide >= hidden;
        expect(world, secs(8), "London has the tide", has_it).await
    });
}

#[test]
fn a_reader_whose_tides_were_swept_resyncs_although_its_own_place_has_an_old_manifest() {
    let mut plan = Plan { compactors: 1, ..quorum() };
    (plan.settings.snapshot_every, plan.settings.keep) = (secs(1), secs(0));
    run_scenario(plan, async |world| {
        settle(world).await?;
        let [us_east, _, sydney] = regions(world);
        sydney.pause();
        let is_put = |request: &Request| matches!(request, Request::Put { .. });
        world.bucket(Sydney).link().lose_requests(is_put);
        world.client().write(us_east, set("a", "booked")).await.unwrap();
        sleep(secs(1)).await;
        let missed = world.newest_tide().id().key();
        let _writing = fill_tides(world, us_east);
        let is_swept = || !has(world, UsEast, missed) && !has(world, London, missed);
        expect(world, secs(30), "the tide is swept", is_swept).await?;
        sydney.resume();
        for _ in 0..100 {
            let read = world.client().read(sydney, vec![key("a")], Pull::None).await;
            assert!(!read.is_ok_and(|read| !read.stale && read.value[0].is_none()));
            sleep(millis(50)).await;
        }
        assert!(shows(world, sydney, "a").await);
        Ok(())
    });
}

/// Found on real processes. London misses one place and the gatherer another, so London sees each
/// tide only once, and never gets a proof of the last.
#[test]
fn a_reader_that_cannot_prove_the_last_tides_knows_its_age_and_takes_writes_without_a_gatherer() {
    let mut plan = Plan { compactors: 1, ..quorum() };
    plan.settings.keep = secs(2);
    run_scenario(plan, async |world| {
        settle(world).await?;
        let [us_east, london, _] = regions(world);
        let _writing = fill_tides(world, us_east);
        world.compactors[0].link_to(London).cut_off(Cut::BLACK_HOLE);
        london.link_to(Sydney).cut_off(Cut::BLACK_HOLE);
        london.pause();
        sleep(secs(3)).await;
        london.resume();
        sleep(secs(6)).await;
        let read = world.client().read(london, Vec::new(), Pull::None).await.unwrap();
        assert!(read.age < millis(1500), "{:?}", read.age);

        // Nobody can take over, since no seal is stored.
        world.compactors[0].kill();
        for (replica, place) in world.replicas.iter().flat_map(|it| Region::ALL.map(|to| (it, to)))
        {
            if (replica.region(), place) != (London, Sydney) {
                replica.link_to(place).impair(no_tides());
            }
        }
        for _ in 0..160 {
            sleep(millis(50)).await;
            assert!(london.is_ready());
        }
        Ok(())
    });
}

#[test]
fn a_damaged_seal_does_not_prove_the_tide_that_one_place_has() {
    damage_seals_beside_a_tide(|slot| vec![slot]);
}

#[test]
fn a_damaged_seal_and_its_damaged_twin_do_not_prove_the_tide_that_one_place_has() {
    damage_seals_beside_a_tide(|slot| slot.with_twin().into());
}

fn damage_seals_beside_a_tide(keys: fn(ObjectKey) -> Vec<ObjectKey>) {
    run_scenario(quorum(), async |world| {
        settle(world).await?;
        let (unproven, standby) = leave_tide_in_sydney(world).await;
        for key in keys(unproven.key()) {
            world.seal_slot(key);
            world.bucket(UsEast).damage(key, Damage::ZeroedBlock);
        }
        sleep(millis(1500)).await;
        assert!(tide_at(world, &world.replicas[2]).await < unproven.tide);
        standby.resume();
        world.heal();
        world.converge().await
    });
}
