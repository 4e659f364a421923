//! A slow gatherer must be left to finish, and a dead or stuck one must be replaced.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::ObjectKey;
use tidemark_replica::{Hold, Pull};
use tidemark_sim::{
    CpuCost, Damage, FaultRates, Level, Node, Plan, Region, ReplicaPlan, Request, Violation,
    Workload, World, large_write, simulate,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    all_ready, check_each, expect, gatherer, key, millis, regions, run_scenario, secs, set, shows,
};

/// Runs `scenario` in a cluster with room for large writes, once all its `replicas` are ready.
fn run_large(replicas: usize, scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync) {
    run_large_with_seeds(0..2, replicas, scenario);
}

/// As `run_large`, with this many `seeds`.
fn run_large_with_seeds(
    seeds: Range<u64>,
    replicas: usize,
    scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync,
) {
    let replica = ReplicaPlan { memory: 2 << 30, ..ReplicaPlan::roomy(Region::UsEast, Hold::Hot) };
    let mut plan = Plan { replicas: vec![replica; replicas], ..Plan::default() };
    plan.compaction.file_size = 4 << 20;
    let when_ready = async |world: &World| {
        all_ready(world).await?;
        scenario(world).await
    };
    check_each(seeds, |seed| simulate(seed, plan.clone(), Level::INFO, when_ready));
}

async fn save(world: &World, replica: &Node, size: usize) {
    let ops = large_write(&key(replica.name()), size, world.rng());
    let mut client = world.client();
    client.timeout = secs(60);
    client.write(replica, ops).await.unwrap();
}

/// Keeps the first replica's log moving, while each of the others saves `size` bytes.
async fn burst_beside_small_writes(world: &World, size: usize) -> impl Sized {
    let small = world.clone();
    let small = world.spawn(async move {
        while small.client().write(&small.replicas[0], Vec::new()).await.is_ok() {}
    });
    join_all(world.replicas[1..].iter().map(|replica| save(world, replica, size))).await;
    small
}

pub fn is_large_tide(request: &Request) -> bool {
    matches!(request, Request::Put { key: ObjectKey::Tide(..) | ObjectKey::TideCopy(..), bytes, .. }
        if bytes.len() > 1 << 20)
}

#[test]
fn gatherers_on_slow_links_do_not_keep_replacing_each_other() {
    run_large(11, async |world| {
        world.compactors.iter().for_each(|node| node.set_bandwidth(Some(5_000_000)));
        let terms = world.tally().terms;
        let _small = burst_beside_small_writes(world, 4_000_000).await;
        world.catches_up_within(secs(60)).await?;
        assert!(world.tally().terms - terms <= 3, "{} takeovers", world.tally().terms - terms);
        Ok(())
    });
}

#[test]
fn gatherers_on_equally_slow_links_do_not_replace_each_other() {
    run_large(3, async |world| {
        world.compactors.iter().for_each(|node| node.set_bandwidth(Some(200_000)));
        let terms = world.tally().terms;
        save(world, &world.replicas[0], 4_000_000).await;
        world.replicas.iter().for_each(|node| node.set_bandwidth(Some(200_000)));
        sleep(secs(200)).await;
        assert!(world.tally().terms == terms, "{} needless takeovers", world.tally().terms - terms);
        Ok(())
    });
}

#[test]
fn gatherers_whose_downloads_alone_are_slow_do_not_replace_each_other() {
    run_large_with_seeds(0..6, 3, async |world| {
        world.nodes().for_each(|node| node.set_download_bandwidth(200_000));
        let terms = world.tally().terms;
        for _ in 0..4 {
            save(world, &world.replicas[0], 1_000_000).await;
            world.catches_up_within(secs(40)).await?;
            sleep(secs(15)).await;
        }
        assert!(world.tally().terms == terms, "{} needless takeovers", world.tally().terms - terms);
        Ok(())
    });
}

#[test]
fn a_gatherer_whose_link_was_slow_for_a_while_is_replaced_as_fast_as_any() {
    gatherer_dies_after_its_link_was_slow(true);
}

/// Still open. No large download shows that its link is quick again.
#[test]
#[should_panic(expected = "the term is sealed")]
fn a_gatherer_whose_link_was_slow_is_replaced_as_fast_although_another_compacts() {
    gatherer_dies_after_its_link_was_slow(false);
}

fn gatherer_dies_after_its_link_was_slow(is_compacting: bool) {
    // Only in few runs do the two roles go to different compactors.
    run_large_with_seeds(if is_compacting { 0..24 } else { 0..100 }, 2, async |world| {
        let _clients = Workload::default().start(world);
        let (victim, terms) = (gatherer(world), world.tally().terms);
        if (world.manifest().compactor == victim.name()) != is_compacting {
            return Ok(());
        }
        victim.set_download_bandwidth(300_000);
        save(world, &world.replicas[1], 1_000_000).await;
        sleep(secs(8)).await;
        victim.set_bandwidth(None);
        sleep(secs(20)).await;
        assert_eq!(world.tally().terms, terms);
        victim.kill();
        expect(world, secs(2), "the term is sealed", || world.tally().terms > terms).await
    });
}

/// The write crosses a link five times in turn: in its segment and the next, in a tide and its copy,
/// and on the way to a reader. Compaction shares the gatherer's link.
fn write_shows_on_slow_links(size: usize, rate: u64) {
    run_large_with_seeds(0..6, 3, async |world| {
        world.nodes().for_each(|node| node.set_bandwidth(Some(rate)));
        world.replicas[0].set_bandwidth(None);
        save(world, &world.replicas[0], size).await;
        sleep(secs(1)).await;
        world.replicas[0].set_bandwidth(Some(rate));
        world.catches_up_within(secs(5 + 7 * size as u64 / rate)).await
    });
}

#[test]
fn slow_links_of_400_kb_carry_a_write_of_4_mb() {
    write_shows_on_slow_links(4_000_000, 400_000);
}

#[test]
fn slow_links_of_100_kb_carry_a_write_of_4_mb() {
    write_shows_on_slow_links(4_000_000, 100_000);
}

#[test]
fn slow_links_of_100_kb_carry_a_write_of_1_mb() {
    write_shows_on_slow_links(1_000_000, 100_000);
}

#[test]
fn slow_links_of_100_kb_carry_a_write_of_340_kb() {
    write_shows_on_slow_links(340_000, 100_000);
}

/// Each gatherer stores small tides, and then decodes the large segments for seconds on end.
#[test]
fn small_segments_do_not_hide_that_no_gatherer_lasts_long_enough_for_the_large_ones() {
    run_large(5, async |world| {
        for node in &world.compactors {
            node.set_bandwidth(Some(5_000_000));
            node.set_cpu_cost(CpuCost {
                per_byte: Duration::from_nanos(400),
                ..CpuCost::default()
            });
        }
        let _small = burst_beside_small_writes(world, 3_000_000).await;
        world.catches_up_within(secs(60)).await
    });
}

#[test]
fn a_gatherer_that_dies_after_others_stalled_in_their_computation_is_replaced_in_time() {
    run_scenario(Plan { compactors: 8, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        let (mut current, mut stalled) = (gatherer(world), Vec::new());
        let first_wakes = Instant::now() + secs(20);
        // Each stalls as it takes office, before it has caught up. They wake one after another.
        for round in 0..7 {
            let per_step = first_wakes + millis(300 * round) - Instant::now();
            current.set_cpu_cost(CpuCost { per_step, ..CpuCost::default() });
            sleep(millis(60)).await;
            current.set_cpu_cost(CpuCost::default());
            if round == 0 {
                world.replicas.iter().for_each(Node::pause);
            }
            stalled.push(current.name());
            let is_next = |node: &&Node| {
                !stalled.contains(&node.name())
                    && node.compactor_status().is_some_and(|it| it.gathering)
            };
            while !world.compactors.iter().any(|it| is_next(&it)) {
                assert!(Instant::now() < first_wakes, "no takeover in round {round}");
                sleep(millis(2)).await;
            }
            current = world.compactors.iter().find(is_next).unwrap();
        }
        current.kill();
        sleep(first_wakes - Instant::now()).await;
        world.replicas.iter().for_each(Node::resume);
        sleep(secs(3)).await;
        world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
        world.catches_up_within(secs(10)).await
    });
}

#[test]
fn gatherers_that_die_during_a_long_upload_are_replaced_as_fast_as_any() {
    // Each write is downloaded twice: in its segment, and in the next.
    gatherers_die_during_a_long_upload(0..48, 3_000);
}

/// The downloads take so long that no other read may be answered for seconds.
#[test]
fn gatherers_that_die_during_a_long_upload_after_a_slow_download_are_replaced_as_fast_as_any() {
    gatherers_die_during_a_long_upload(0..48, 1_500);
}

/// The compactors `download` so many bytes in a millisecond.
fn gatherers_die_during_a_long_upload(seeds: Range<u64>, download: u64) {
    run_large_with_seeds(seeds, 2, async |world| {
        world.compactors.iter().for_each(|node| node.set_bandwidth(Some(1_500_000)));
        world.compactors.iter().for_each(|node| node.set_download_bandwidth(1_000 * download));
        let _clients = Workload::default().start(world);
        for _ in 0..5 {
            let before = world.newest_tide().tide;
            save(world, &world.replicas[1], 4_000_000).await;
            let is_new =
                |key: &ObjectKey| matches!(key, ObjectKey::Heartbeat(tide, _) if *tide > before);
            expect(world, secs(10), "the upload begins", || world.objects().iter().any(is_new))
                .await?;
            // The upload of the copy takes 1.4 s.
            sleep(world.rng().millis(0..=800)).await;
            let (victim, terms) = (gatherer(world), world.tally().terms);
            assert!(victim.compactor_status().is_some(), "{} gathers", victim.name());
            victim.restart();
            expect(world, secs(2), "the term is sealed", || world.tally().terms > terms).await?;
            // The next round needs standbys that are not replaying this upload.
            world.catches_up_within(secs(60)).await?;
            let stored = world.newest_tide().tide;
            let is_folded = || world.manifest().header.tide >= stored;
            expect(world, secs(60), "the large tide is folded", is_folded).await?;
        }
        Ok(())
    });
}

#[test]
fn an_idle_gatherer_that_dies_between_the_copy_of_a_tide_and_its_slot_is_replaced_as_fast_as_any() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        sleep(secs(5)).await;
        let (idle, terms) = (gatherer(world), world.tally().terms);
        let is_copy =
            |it: &Request| matches!(it, Request::Put { key: ObjectKey::TideCopy(..), .. });
        idle.pause_at(true, is_copy).await;
        idle.kill();
        expect(world, secs(2), "the term is sealed", || world.tally().terms > terms).await
    });
}

#[test]
fn a_gatherer_that_sends_heartbeats_but_never_stores_its_tide_is_replaced() {
    run_large(1, async |world| {
        let stuck = gatherer(world);
        stuck.lose_requests(is_large_tide);
        save(world, &world.replicas[0], 3_000_000).await;
        sleep(secs(3)).await;
        assert!(world.objects().iter().any(|key| matches!(key, ObjectKey::Heartbeat(..))));
        world.catches_up_within(secs(7)).await?;
        assert_ne!(gatherer(world).name(), stuck.name());
        world.quiesce().await
    });
}

/// Its bytes keep moving, so only the limit on the whole upload ends its heartbeats.
#[test]
fn a_gatherer_whose_upload_moves_but_is_too_slow_is_replaced() {
    run_large(1, async |world| {
        let slow = gatherer(world);
        slow.set_bandwidth(Some(200_000));
        slow.set_download_bandwidth(100_000_000);
        save(world, &world.replicas[0], 3_000_000).await;
        world.catches_up_within(secs(10)).await?;
        assert_ne!(gatherer(world).name(), slow.name());
        Ok(())
    });
}

#[test]
fn false_takeovers_do_not_delay_a_takeover_once_the_backlog_is_gathered() {
    run_large(2, async |world| {
        let _clients = Workload::default().start(world);
        for _ in 0..5 {
            sleep(secs(2)).await;
            let victim = gatherer(world);
            victim.pause();
            world.flows_within(secs(2)).await?;
            victim.resume();
        }
        Ok(())
    });
}

/// No log can be read, so every handover leaves a backlog.
#[test]
fn false_takeovers_do_not_delay_a_compactor_after_a_replica_has_stepped_down() {
    let reads_segment =
        |it: &Request| matches!(it, Request::Get { key: ObjectKey::Segment(_), .. });
    run_large(2, async |world| {
        let compactor = &world.compactors[0];
        for _ in 0..4 {
            world.compactors.iter().for_each(Node::kill);
            world.nodes().for_each(|node| node.lose_requests(reads_segment));
            let has_replica = || gatherer(world).replica_status().is_some();
            expect(world, secs(15), "a replica gathers", has_replica).await?;
            compactor.start();
            let started = Instant::now();
            while gatherer(world).name() != compactor.name() {
                assert!(started.elapsed() < secs(60), "the replica does not hand over");
                let last = world.newest_tide().tide;
                expect(world, secs(3), "the tides go on", || world.newest_tide().tide > last)
                    .await?;
            }
        }
        world.quiesce().await
    });
}

#[test]
fn a_log_that_waits_for_repair_does_not_make_takeovers_slower() {
    for compactors in [1, 2] {
        run_scenario(Plan { compactors, ..Plan::default() }, async |world| {
            let [us_east, london, _] = regions(world);
            all_ready(world).await?;
            world.compactors.iter().for_each(Node::pause);
            let saved = world.client().write(us_east, set("damaged", "booked")).await.unwrap();
            world.damage(ObjectKey::Segment(saved.position), Damage::FlippedBit);
            us_east.kill();
            world.compactors.iter().for_each(Node::resume);
            // Each round is a false takeover, and with one compactor also a handover.
            for _ in 0..7 {
                sleep(secs(12)).await;
                let (victim, terms) = (gatherer(world), world.tally().terms);
                assert!(world.compactors.iter().any(|node| node.name() == victim.name()));
                victim.pause();
                expect(world, secs(6), "the term is sealed", || world.tally().terms > terms)
                    .await?;
                victim.resume();
            }
            world.client().write(london, set("sound", "booked")).await.unwrap();
            Ok(())
        });
    }
}

/// The slowest write is that of a session which moves to another replica during the takeover. It
/// waits there for the session's previous write, and only then is stamped and pushed.
#[test]
fn sydney_follows_a_takeover_without_needless_round_trips() {
    let regions = [Region::UsEast, Region::London, Region::Sydney, Region::Sydney];
    let replicas = regions.map(|region| ReplicaPlan::roomy(region, Hold::Hot)).into();
    let mut plan = Plan { replicas, ..Plan::default() };
    plan.compaction.file_size = 4 << 20;
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let session = async |number: usize| {
            sleep(millis(10 * number as u64)).await;
            let (mut client, row) = (world.client(), format!("S{number}"));
            client.write(&world.replicas[number % 4], set(&row, "booked")).await.unwrap();
            let moved = Instant::now();
            client.write(&world.replicas[2], set(&row, "sailing")).await.unwrap();
            client.read(&world.replicas[3], vec![key(&row)], Pull::None).await.unwrap();
            moved.elapsed()
        };
        let fault = async {
            sleep(world.rng().millis(4_000..=4_100)).await;
            gatherer(world).pause();
        };
        let (times, ()) = tokio::join!(join_all((0..600).map(session)), fault);
        let slowest = times.into_iter().max().unwrap();
        assert!(slowest < secs(2), "a write took {slowest:?} to show");
        Ok(())
    };
    check_each(0..48, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

#[test]
fn a_replica_that_catches_up_across_several_terms_does_not_believe_that_it_is_current() {
    run_scenario(Plan::default(), async |world| {
        let [us_east, _, sydney] = regions(world);
        all_ready(world).await?;
        let (writing, writer) = (world.clone(), us_east.clone());
        let _writes = world.spawn(async move {
            loop {
                writing.client().write(&writer, set("S1", "booked")).await.ok();
            }
        });
        sleep(secs(2)).await;
        sydney.pause();
        for _ in 0..3 {
            sleep(secs(2)).await;
            gatherer(world).restart();
            sleep(secs(5)).await;
        }
        sydney.resume();
        for _ in 0..200 {
            world.client().read(sydney, Vec::new(), Pull::None).await.unwrap();
            sleep(millis(50)).await;
        }
        Ok(())
    });
}

#[test]
fn a_share_of_slow_answers_causes_no_takeover() {
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let (_clients, terms) = (Workload::default().start(world), world.tally().terms);
        sleep(secs(3)).await;
        world.set_fault_rates(FaultRates { slow_answer: 0.1, ..FaultRates::default() });
        sleep(secs(15)).await;
        assert_eq!(world.tally().terms, terms);
        Ok(())
    };
    check_each(0..20, |seed| simulate(seed, Plan::default(), Level::INFO, scenario));
}

/// If both began the same term, it would get its first tide from one and the next from the other.
#[test]
fn of_two_standbys_that_seal_the_same_slot_only_one_stores_tides() {
    fn is_tide(request: &Request) -> bool {
        matches!(request, Request::Put { key: ObjectKey::TideCopy(..), .. }) && !request.is_seal()
    }
    run_scenario(Plan { compactors: 3, ..Plan::default() }, async |world| {
        all_ready(world).await?;
        sleep(secs(3)).await;
        let ([us_east, london, _], old) = (regions(world), gatherer(world));
        let mut standbys = world.compactors.iter().filter(|it| it.name() != old.name());
        let (winner, loser) = (standbys.next().unwrap(), standbys.next().unwrap());
        old.kill();
        join_all([winner, loser].map(|it| it.pause_at(false, Request::is_seal))).await;
        winner.resume();
        winner.pause_at(false, is_tide).await;

        // Only the loser's first tide would have this write.
        world.client().write(us_east, set("between", "booked")).await.unwrap();
        let first = world.newest_tide().tide + 1;
        loser.resume();
        timeout(millis(400), loser.pause_at(false, is_tide)).await.ok();
        // The winner stores only its first tide, and the loser is slow to hear of that.
        winner.resume();
        let is_later = move |it: &Request| matches!(it, Request::Put { key: ObjectKey::TideCopy(tide, _), .. } if *tide > first);
        let _ = futures::join!(
            timeout(millis(100), winner.pause_at(false, is_later)),
            sleep(millis(100))
        );
        winner.kill();
        loser.delay_answers(secs(2), move |it| {
            let (Request::Put { key, .. } | Request::Get { key, .. }) = it else { return false };
            matches!(key, ObjectKey::Tide(_, tide) | ObjectKey::TideCopy(tide, _) if *tide == first)
        });
        loser.resume();
        world.client().write(us_east, set("after", "booked")).await.unwrap();
        sleep(secs(2)).await;
        loser.reconnect();
        world.converge().await?;
        assert!(shows(world, london, "between").await);
        Ok(())
    });
}
