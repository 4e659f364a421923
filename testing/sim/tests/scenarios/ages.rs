//! An answer's age claims no more than its replica has verified.

use std::sync::atomic::{AtomicU32, Ordering};

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::TideId;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    Effect, Node, PartialFault, Plan, Region, ReplicaPlan, Request, RequestKind, Workload, World,
};
use tokio::time::{Instant, sleep};

use crate::{all_ready, gatherer, millis, regions, run_scenario, secs, set};

#[test]
fn a_throttled_replica_does_not_call_answers_fresh_after_the_last_tide_is_lost() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        // No other replica is left to put the tide back.
        [london, sydney].into_iter().for_each(|it| it.kill());
        us_east.refuse_requests(0.3);
        sleep(secs(10)).await;
        let last = world.newest_tide().tide + 3;
        let is_last = move |it: &Request| matches!(it, Request::Put { key: ObjectKey::Tide(_, tide), .. } if *tide == last);
        world.compactors[0].pause_at(true, is_last).await;
        world.compactors[0].kill();
        us_east.pause();
        sleep(millis(100)).await;
        let (lost, stored) = (world.newest_tide(), Instant::now());
        world.lose(lost.id().key());
        us_east.resume();

        while stored.elapsed() < secs(5) {
            sleep(millis(20)).await;
            let behind = stored.elapsed();
            if let Ok(read) = world.client().read(us_east, Vec::new(), Pull::None).await
                && read.version.tide() < lost.tide
            {
                assert!(read.stale || behind <= secs(1), "{behind:?} behind, says {:?}", read.age);
            }
        }
        Ok(())
    });
}

#[test]
fn a_tide_that_is_put_back_just_after_a_404_does_not_make_old_answers_fresh() {
    let mut plan = Plan { compactors: 1, ..Plan::default() };
    plan.settings.snapshot_every = secs(120);
    // Each round puts the tide back at another moment of the far replica's examination.
    for round in 1..=8 {
        run_scenario(plan.clone(), async |world| {
            let [.., sydney] = regions(world);
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(2)).await;
            sydney.pause();
            sleep(millis(300)).await;
            let lost = world.newest_tide().id().key();
            sleep(secs(3)).await;
            let (old, backup) = (world.newest_tide().tide, world.back_up());
            sleep(secs(1)).await;
            world.lose(lost);
            sydney.resume();
            let resumed = Instant::now();
            sleep(millis(150) * round).await;
            world.put_back_old_object(&backup, lost);

            loop {
                sleep(millis(5)).await;
                assert!(resumed.elapsed() < secs(20), "the replica does not catch up");
                if let Ok(read) = world.client().read(sydney, Vec::new(), Pull::None).await {
                    if read.version.tide() >= old {
                        return Ok(());
                    }
                    assert!(read.stale, "tide {} says {:?}", read.version.tide(), read.age);
                }
            }
        });
    }
}

/// Reads at `replica` until it has `tide`, which had been `stored` by that time.
async fn assert_true_ages_until(world: &World, replica: &Node, tide: u64, stored: Instant) {
    loop {
        sleep(millis(5)).await;
        let behind = stored.elapsed();
        assert!(behind < secs(20), "the replica does not catch up");
        if let Ok(read) = world.client().read(replica, Vec::new(), Pull::None).await {
            if read.version.tide() >= tide {
                return;
            }
            assert!(behind <= read.age + millis(10), "{behind:?} behind, says {:?}", read.age);
            assert!(read.stale || behind <= secs(1), "{behind:?} behind, and not stale");
        }
    }
}

/// Waits for the next tide, and loses it at once. Returns its slot, and when it was stored.
async fn lose_next_tide(world: &World) -> (TideId, Instant) {
    let before = world.newest_tide().tide;
    while world.newest_tide().tide == before {
        sleep(millis(1)).await;
    }
    let lost = world.newest_tide().id();
    world.lose(lost.key());
    (lost, Instant::now())
}

#[test]
fn a_far_replica_tells_its_true_age_after_the_newest_tide_is_lost() {
    for (is_busy, paused_ms) in [(false, 0), (false, 600), (true, 0), (true, 600)] {
        run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
            let [us_east, london, sydney] = regions(world);
            all_ready(world).await?;
            let _clients = is_busy.then(|| Workload::default().start(world));
            sleep(secs(10)).await;
            // No other replica is left to put the tide back.
            [us_east, london].into_iter().for_each(Node::kill);
            let (lost, stored) = lose_next_tide(world).await;
            world.compactors[0].kill();
            sydney.pause();
            sleep(millis(paused_ms)).await;
            sydney.resume();
            assert_true_ages_until(world, sydney, lost.tide, stored).await;
            Ok(())
        });
    }
}

/// A far replica can be stale for a moment when writes resume after a quiet spell.
#[test]
fn nearly_all_answers_of_a_healthy_far_replica_are_fresh_whatever_the_gap_and_the_load() {
    for gap in [None, Some(100), Some(200), Some(320)] {
        run_scenario(Plan { tide_gap: gap.map(millis), ..Plan::default() }, async |world| {
            let [.., sydney] = regions(world);
            all_ready(world).await?;
            let clients = Workload::default().start(world);
            sleep(secs(3)).await;
            let mut stale = 0;
            let count = async {
                for _ in 0..4_000 {
                    sleep(millis(5)).await;
                    let read = world.client().read(sydney, Vec::new(), Pull::None).await.unwrap();
                    stale += u32::from(read.stale);
                }
            };
            tokio::join!(count, async {
                sleep(secs(8)).await;
                drop(clients);
            });
            assert!(stale <= 200, "{stale} of 4,000 answers are stale");
            Ok(())
        });
    }
}

/// A far gatherer stores each copy a long round trip before its slot.
#[test]
fn nearly_all_answers_are_fresh_while_a_far_gatherer_is_busy() {
    answers_are_fresh_with_a_far_gatherer(200..=400, 3);
}

#[test]
fn nearly_all_answers_are_fresh_while_a_far_gatherer_gets_a_write_a_second() {
    answers_are_fresh_with_a_far_gatherer(600..=2_000, 3);
}

#[test]
fn nearly_all_answers_are_fresh_while_a_far_gatherer_gets_few_writes() {
    answers_are_fresh_with_a_far_gatherer(3_000..=5_000, 5);
}

/// Still open. The first tide after a quiet spell is found up to a gap late.
#[test]
#[should_panic(expected = "answers are stale")]
fn answers_stay_fresh_when_a_far_gatherer_ends_a_quiet_spell() {
    answers_are_fresh_with_a_far_gatherer(3_000..=5_000, 0);
}

#[test]
fn nearly_all_answers_are_fresh_while_a_far_gatherer_is_idle() {
    answers_are_fresh_with_a_far_gatherer(60_000..=60_000, 3);
}

fn answers_are_fresh_with_a_far_gatherer(
    ms_between_writes: std::ops::RangeInclusive<u64>,
    max_percent: u32,
) {
    let replicas = vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot); 3];
    let (answers, stale) = (AtomicU32::new(0), AtomicU32::new(0));
    run_scenario(Plan { replicas, compactors: 0, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        sleep(secs(10)).await;
        let gatherer = crate::gatherer(world).name();
        let others = Vec::from_iter(world.replicas.iter().filter(|it| it.name() != gatherer));
        let write = async {
            loop {
                let mut client = world.client();
                let _ = tokio::join!(
                    client.write(others[0], crate::set("row", "value")),
                    sleep(world.rng().millis(ms_between_writes.clone()))
                );
            }
        };
        let count = async {
            for _ in 0..3_000 {
                sleep(millis(10)).await;
                let read = world.client().read(others[1], Vec::new(), Pull::None).await.unwrap();
                answers.fetch_add(1, Ordering::Relaxed);
                stale.fetch_add(read.stale.into(), Ordering::Relaxed);
            }
        };
        tokio::select! { biased; () = count => Ok(()), never = write => never }
    });
    let (answers, stale) = (answers.into_inner(), stale.into_inner());
    assert!(stale <= answers * max_percent / 100, "{stale} of {answers} answers are stale");
}

#[test]
fn no_answer_is_fresh_for_long_without_a_write_that_was_saved_while_nobody_gathers() {
    run_scenario(Plan { compactors: 1, ..Plan::default() }, async |world| {
        let [_, london, sydney] = regions(world);
        all_ready(world).await?;
        world.compactors[0].kill();
        world.client().write(london, crate::set("S1", "booked")).await.unwrap();
        let saved = Instant::now();
        loop {
            let read =
                world.client().read(sydney, vec![crate::key("S1")], Pull::None).await.unwrap();
            if read.value[0].is_some() {
                break;
            }
            assert!(
                read.stale || saved.elapsed() <= millis(2500),
                "fresh after {:?}",
                saved.elapsed()
            );
            sleep(millis(20)).await;
        }
        assert!(saved.elapsed() > secs(3), "a replica has taken over too soon to show anything");
        sleep(secs(5)).await;
        assert!(!world.client().read(sydney, Vec::new(), Pull::Recent).await.unwrap().stale);
        Ok(())
    });
}

/// No process can read the logs, so no takeover helps, and empty tides keep coming.
#[test]
fn no_answer_is_fresh_for_long_without_a_write_whose_log_cannot_be_read() {
    for effect in [Effect::Denied, Effect::Lost, Effect::Late(secs(3))] {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            let all_reads = PartialFault::denying(RequestKind::Get, "logs/");
            world.nodes().for_each(|node| node.impair(PartialFault { effect, ..all_reads }));
            sleep(millis(500)).await;
            world.client().write(london, crate::set("S1", "booked")).await.unwrap();
            let saved = Instant::now();
            while saved.elapsed() < secs(15) {
                let row = vec![crate::key("S1")];
                let read = world.client().read(us_east, row, Pull::None).await.unwrap();
                let is_wrong = !read.stale && read.value[0].is_none() && saved.elapsed() > secs(3);
                assert!(!is_wrong, "{effect:?}: fresh after {:?}", saved.elapsed());
                sleep(millis(50)).await;
            }
            world.nodes().for_each(Node::reconnect);
            sleep(secs(10)).await;
            assert!(!world.client().read(us_east, Vec::new(), Pull::Recent).await.unwrap().stale);
            Ok(())
        });
    }
}

#[test]
fn a_fresh_answer_lacks_no_old_write_while_the_uploads_of_tides_are_slow() {
    let delay = millis(2_800);
    for replaces_gatherer in [false, true] {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            let _clients = Workload::default().start(world);
            sleep(secs(2)).await;
            let puts = PartialFault::denying(RequestKind::Put, "tides/");
            world
                .bucket(Region::UsEast)
                .link()
                .impair(PartialFault { effect: Effect::Late(delay), ..puts });
            if replaces_gatherer {
                gatherer(world).kill();
            }
            let mut saved = Vec::new();
            for turn in 0..200 {
                sleep(millis(100)).await;
                let write = world.client().write(london, set("S1", &turn.to_string())).await;
                saved.extend(write.ok().map(|it| (it.position, Instant::now())));
                let Ok(read) = world.client().read(us_east, Vec::new(), Pull::None).await else {
                    continue;
                };
                let lacking = saved.iter().find(|(at, _)| !read.version.vector().includes(*at));
                let behind = lacking.map_or(secs(0), |(_, at)| at.elapsed());
                assert!(behind <= read.age + secs(1), "{behind:?} behind, says {:?}", read.age);
            }
            assert!(saved.len() > 10);
            Ok(())
        });
    }
}
