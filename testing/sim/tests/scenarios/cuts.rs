//! Tides that are lost with their copies come back from their cuts, and a new gatherer judges the
//! proposals from before its term.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_admin::repair::Finding;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Settings, TideId};
use tidemark_crdt::{Condition, Test, TideNo};
use tidemark_sim::{Failure, Node, Plan, Region, Request, RequestKind, Violation, Workload, World};
use tokio::time::sleep;

use crate::{all_ready, expect, gatherer, key, millis, regions, run_scenario, secs, set};

/// One bucket, mirrors and a quorum, with every kind of write.
fn layouts(snapshot_every_s: u64) -> [Plan; 3] {
    let snapshot_every = secs(snapshot_every_s);
    let plan = Plan {
        settings: Settings { retire_after: secs(3), snapshot_every, ..Settings::DEFAULT },
        keyed_writes: 0.8,
        plain_keys: 0.5,
        conditional_writes: true,
        expire: true,
        ..Plan::default()
    };
    [plan.clone(), Plan { mirrors: true, ..plan.clone() }, Plan { quorum: true, ..plan }]
}

/// The regions whose buckets decide.
fn deciding(world: &World) -> &'static [Region] {
    if world.plan().quorum { &Region::ALL } else { &[Region::UsEast] }
}

fn lose_everywhere(world: &World, is_lost: impl Fn(ObjectKey) -> bool) {
    for &region in deciding(world) {
        for key in world.bucket(region).objects().into_iter().filter(|&key| is_lost(key)) {
            if world.plan().quorum { world.bucket(region).lose(key) } else { world.lose(key) }
        }
    }
}

/// The slot of the tides of which `key` is the object, a copy or a twin.
fn slot_of(key: ObjectKey) -> Option<TideId> {
    match key.original() {
        ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
            Some(TideId { term, tide })
        }
        _ => None,
    }
}

/// The bytes of each tide that counts, from the snapshot up to `last`.
fn tides(world: &World, last: TideNo) -> BTreeMap<TideNo, Option<Bytes>> {
    let newest = world.newest_tide();
    let read = |tide| {
        let key = TideId { term: newest.term_of(tide).expect("few terms have passed"), tide }.key();
        let held = deciding(world).iter().filter_map(|&it| world.bucket(it).bytes_of(key));
        (tide, held.max_by_key(Bytes::len))
    };
    (world.manifest().header.tide + 1..=last).map(read).collect()
}

async fn kill_all(world: &World) {
    world.nodes().for_each(Node::kill);
    sleep(secs(2)).await;
}

/// Runs clients while replicas stop, die and join, and gatherers take over. Then kills every process.
async fn make_history(world: &World) -> Result<(), Violation> {
    all_ready(world).await?;
    let (rng, _clients) = (world.rng(), Workload { rows: 8, ..Workload::default() }.start(world));
    for turn in 0..6 {
        sleep(rng.millis(1_500..=3_000)).await;
        let node = match turn % 3 {
            0 => gatherer(world).clone(),
            _ => rng.pick(&world.replicas),
        };
        if turn % 3 == 2 {
            node.shut_down().await;
        }
        node.restart();
    }
    sleep(secs(6)).await;
    kill_all(world).await;
    let tally = world.tally();
    assert!(tally.accepted_proposals > 0 && tally.dropped_proposals > 0, "{tally:?}");
    assert!(tally.retired_logs > 0 && tally.terms > 1, "{tally:?}");
    Ok(())
}

#[test]
fn repair_gives_any_lost_tides_their_own_bytes_back() {
    for plan in [layouts(120), layouts(12)].concat() {
        run_scenario(plan, async |world| {
            make_history(world).await?;
            let (rng, last) = (world.rng(), world.newest_tide().acknowledged);
            let (first, before) = (world.manifest().header.tide + 1, tides(world, last));
            let any_run = |_| {
                let from = last.saturating_sub(rng.below(before.len().max(1)) as u64);
                let length = rng.pick(&[0, 3, 40, 1000]);
                from.saturating_sub(length).max(first)..=from
            };
            let lost = Vec::from_iter((0..3).map(any_run));
            // A quorum's seals lead nowhere, and nothing stores them again.
            let loses_seals = !world.plan().quorum && rng.chance(0.5);
            let newest = world.newest_tide();
            lose_everywhere(world, |key| match slot_of(key) {
                Some(slot) => {
                    lost.iter().any(|run| run.contains(&slot.tide))
                        && (newest.descends_from(slot) || loses_seals)
                }
                None => matches!(key, ObjectKey::Cuts(..)) && !world.plan().quorum,
            });

            let findings = world.repair().await.unwrap();
            assert!(findings.iter().all(is_lossless), "{findings:#?}");
            let after = tides(world, last);
            let differing = Vec::from_iter(before.keys().filter(|it| before[it] != after[it]));
            assert!(differing.is_empty(), "of {lost:?}, tides {differing:?} differ");
            world.nodes().for_each(Node::start);
            world.converge().await?;
            world.is_intact().await
        });
    }
}

fn is_lossless(finding: &Finding) -> bool {
    !finding.is_open() && !finding.remedy.loses_anything()
}

#[test]
fn the_last_tides_of_a_dead_gatherer_are_not_sealed_over_while_their_cuts_are_left() {
    lose_the_last_tides(None);
}

#[test]
fn a_successor_finds_the_cuts_of_lost_tides_while_list_fails() {
    lose_the_last_tides(Some(Failure::Error));
    lose_the_last_tides(Some(Failure::Hang));
}

fn lose_the_last_tides(of_list: Option<Failure>) {
    for plan in layouts(120) {
        run_scenario(plan, async |world| {
            all_ready(world).await?;
            let clients = Workload { rows: 4, ..Workload::default() }.start(world);
            sleep(secs(3)).await;
            let first = world.newest_tide().tide;
            sleep(secs(3)).await;
            drop(clients);
            kill_all(world).await;
            let batches = deciding(world).iter().flat_map(|&it| world.bucket(it).objects());
            let last = batches.filter_map(ObjectKey::last_cut).max().unwrap();
            let before = tides(world, last);
            lose_everywhere(world, |key| slot_of(key).is_some_and(|slot| slot.tide >= first));
            let lost = TideId { tide: first, ..world.newest_tide().id() }.key();

            // The few tides after the last batch are gone, and the oracle would not allow a seal there.
            let compactor = &world.compactors[0];
            compactor.lose_requests(Request::is_seal);
            for (&region, failure) in deciding(world).iter().zip(of_list.into_iter().cycle()) {
                world.bucket(region).fail_requests(RequestKind::List, failure);
            }
            compactor.start();
            sleep(secs(10)).await;
            deciding(world).iter().for_each(|&it| world.bucket(it).heal());
            assert!(world.has_alarm_about(lost));
            compactor.kill();
            assert!(before == tides(world, last));
            Ok(())
        });
    }
}

#[test]
fn an_idle_database_stores_no_cuts_and_a_busy_one_a_batch_a_second() {
    run_scenario(Plan::default(), async |world| {
        all_ready(world).await?;
        let mut batches = std::collections::BTreeSet::new();
        let mut count_for = async |seconds| {
            let before = batches.len();
            for _ in 0..seconds * 10 {
                batches.extend(world.objects().into_iter().filter_map(ObjectKey::last_cut));
                sleep(millis(100)).await;
            }
            (batches.len() - before) as u64
        };
        count_for(15).await;
        assert_eq!(count_for(60).await, 0);
        let _clients = Workload::default().start(world);
        assert!((8..=11).contains(&count_for(10).await));
        Ok(())
    });
}

fn is_put_of_segment(request: &Request) -> bool {
    matches!(request, Request::Put { key: ObjectKey::Segment(_), .. })
}

/// Has Sydney propose to create the row `S1`, and replaces the gatherer before it has the proposal.
/// `meanwhile` runs between the proposal's check and the takeover. Returns how many proposals the next
/// term accepts and drops.
async fn propose_across_a_takeover(
    world: &World,
    meanwhile: impl AsyncFnOnce(&Node),
) -> Result<(u64, u64), Violation> {
    all_ready(world).await?;
    let [.., sydney] = regions(world);
    let (old, mut client) = (gatherer(world), world.client());
    let next = world.compactors.iter().find(|it| it.name() != old.name()).unwrap();
    let absent = Condition { row: key("S1"), test: Test::Row { exists: false } };
    let ops = set("S1", "proposed");
    let write = world.conditional_write(&client, world.new_key(0, None), vec![absent], ops);
    let reads_segment =
        |it: &Request| matches!(it, Request::Get { key: ObjectKey::Segment(_), .. });
    let take_over = async {
        sydney.pause_at(false, is_put_of_segment).await;
        old.lose_requests(reads_segment);
        sydney.resume();
        sleep(millis(500)).await;
        sydney.kill();
        meanwhile(next).await;
        old.kill();
    };
    futures::join!(client.send(sydney, &write), take_over);
    let decided = || (world.tally().accepted_proposals, world.tally().dropped_proposals);
    expect(world, secs(15), "the proposal is decided", || decided() != (0, 0)).await?;
    Ok(decided())
}

#[test]
fn a_new_gatherer_accepts_an_old_proposal_however_slowly_it_reads_the_old_tides() {
    for quorum in [false, true] {
        run_scenario(Plan { quorum, ..Plan::default() }, async |world| {
            let slow_down = async |next: &Node| {
                sleep(secs(1)).await;
                let last = world.newest_tide().tide;
                next.delay_answers(millis(700), move |it| {
                    matches!(it, Request::Get { key: ObjectKey::Tide(_, tide), .. } if *tide < last)
                });
            };
            assert_eq!(propose_across_a_takeover(world, slow_down).await?, (1, 0));
            Ok(())
        });
    }
}

/// A lost tide may have dropped the proposal because of that write, and its client was then refused.
#[test]
fn a_new_gatherer_reads_the_other_logs_before_it_judges_an_old_proposal() {
    run_scenario(Plan::default(), async |world| {
        let write_elsewhere = async |next: &Node| {
            let [us_east, ..] = regions(world);
            let log = us_east.home().unwrap();
            next.delay_answers(millis(900), move |it| {
                matches!(it, Request::Get { key: ObjectKey::Segment(at), .. } if at.log == log)
            });
            world.client().write(us_east, set("S1", "booked")).await.unwrap();
        };
        assert_eq!(propose_across_a_takeover(world, write_elsewhere).await?, (0, 1));
        Ok(())
    });
}
