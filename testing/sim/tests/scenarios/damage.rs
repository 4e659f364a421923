//! Flipped bits and truncated objects: an alarm or a silent refetch, and never a wrong answer.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tidemark_replica::{Error, Hold, Pull};
use tidemark_sim::{
    Damage, FaultRates, Level, Node, Plan, Region, ReplicaPlan, Request, Violation, Workload,
    World, simulate,
};
use tokio::time::sleep;

use crate::{
    all_ready, check_each, expect, files_and_twins, gatherer, key, millis, regions, run_scenario,
    secs, set, short_timers, shows,
};

const DAMAGES: [Damage; 2] = [Damage::FlippedBit, Damage::Truncation];

#[test]
fn two_damaged_segments_stop_only_their_own_log_until_its_owner_repairs_them() {
    for damage in DAMAGES {
        run_scenario(Plan::default(), async |world| {
            let [us_east, london, sydney] = regions(world);
            all_ready(world).await?;
            world.compactors.iter().for_each(Node::pause);
            // A GET that is already on its way could read the segment before it is damaged.
            sleep(millis(200)).await;
            let saved = world.client().write(us_east, set("damaged", "booked")).await.unwrap();
            world.damage(ObjectKey::Segment(saved.position), damage);
            world.damage(ObjectKey::Segment(saved.position.next()), damage);
            us_east.pause();
            world.compactors.iter().for_each(Node::resume);

            world.client().write(london, set("sound", "booked")).await.unwrap();
            sleep(secs(3)).await;
            assert!(world.alarms() > 0);
            assert!(shows(world, sydney, "sound").await && !shows(world, sydney, "damaged").await);
            assert!(world.newest_tide().damaged_logs.iter().eq([&saved.position.log]));

            us_east.resume();
            world.converge().await?;
            assert!(world.newest_tide().damaged_logs.is_empty());
            Ok(())
        });
    }
}

#[test]
fn a_damaged_tide_is_written_again_or_else_passed_by_way_of_the_snapshot() {
    [None, Some(millis(50))].into_iter().for_each(a_tide_is_damaged);
}

fn a_tide_is_damaged(tide_gap: Option<Duration>) {
    for (damage, gatherer_notices) in DAMAGES.into_iter().zip([true, false]) {
        run_scenario(Plan { compactors: 1, tide_gap, ..short_timers() }, async |world| {
            let (compactor, [.., sydney]) = (&world.compactors[0], regions(world));
            let clients = Workload::default().start(world);
            sleep(secs(5)).await;

            let cannot_read = if gatherer_notices { compactor } else { sydney };
            cannot_read.cut_off(tidemark_sim::Cut { reads: true, writes: false, silent: false });
            // Requests that were already on their way still read whatever is there when they land.
            sleep(millis(200)).await;
            let first_unread = world.newest_tide().tide + 1;
            sleep(millis(200)).await;
            let newest = world.newest_tide();
            let tide = if gatherer_notices { newest.tide } else { first_unread };
            world.damage(ObjectKey::Tide(newest.term, tide), damage);
            cannot_read.reconnect();

            world.flows_within(secs(5)).await?;
            assert!(world.alarms() > 0);
            drop(clients);
            world.converge().await
        });
    }
}

/// A reader cannot tell such damage from a false seal that came and went after the tide was swept.
#[test]
fn a_tide_that_the_snapshot_covers_is_not_called_corrupt() {
    // No tide fits in this replica's memory, so it reads their rows from the bucket.
    let reader = ReplicaPlan { region: Region::UsEast, hold: Hold::Hot, memory: 2_000, disk: 0 };
    let mut plan = Plan::default();
    plan.replicas.push(reader);
    plan.settings.snapshot_every = secs(3);
    run_scenario(plan, async |world| {
        let (writer, reader) = (&world.replicas[0], &world.replicas[3]);
        all_ready(world).await?;
        world.client().write(writer, set("S1", "booked")).await.unwrap();
        sleep(secs(1)).await;
        let newest = world.newest_tide().tide;

        let damage_tides = async {
            let reads_rows = |request: &Request| {
                matches!(request, Request::Get { key: ObjectKey::Tide(..), range: Some(_), .. })
            };
            reader.pause_at(false, reads_rows).await;
            let is_folded = || world.manifest().header.tide >= newest;
            expect(world, secs(20), "the tides are folded", is_folded).await.unwrap();
            for key in world.objects() {
                if matches!(key, ObjectKey::Tide(_, tide) if tide <= newest) && !world.is_seal(key)
                {
                    world.damage(key, Damage::ZeroedBlock);
                }
            }
            reader.resume();
        };
        let mut client = world.client();
        client.timeout = secs(60);
        let read = client.read(reader, vec![key("S1")], Pull::None);
        assert!(futures::join!(damage_tides, read).1.unwrap().value[0].is_some());
        Ok(())
    });
}

#[test]
fn a_damaged_snapshot_file_gives_an_error_and_an_alarm_where_it_is_needed() {
    run_scenario(short_timers(), async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        world.client().write(us_east, set("S1", "booked")).await.unwrap();
        sleep(secs(10)).await;
        files_and_twins(world).into_iter().for_each(|key| world.damage(key, Damage::Truncation));
        london.kill();
        london.start();
        all_ready(world).await?;

        // Unless the damage spared all that this row needs. Then the oracle checks the answer.
        if let Err(error) = world.client().read(london, vec![key("S1")], Pull::Recent).await {
            assert!(matches!(error, Error::Corrupt(_)) && world.alarms() > 0, "{error:?}");
        }
        assert!(shows(world, sydney, "S1").await, "it has a local snapshot");
        world.quiesce().await
    });
}

#[test]
fn a_lost_snapshot_file_gives_an_error_and_an_alarm_where_it_is_needed() {
    run_scenario(short_timers(), async |world| {
        let [us_east, london, sydney] = regions(world);
        all_ready(world).await?;
        world.client().write(us_east, set("S1", "booked")).await.unwrap();
        sleep(secs(10)).await;
        world.compactors.iter().for_each(Node::kill);
        sleep(secs(2)).await;
        assert_eq!(world.alarms(), 0, "a file that was swept is not lost");

        files_and_twins(world).into_iter().for_each(|key| world.lose(key));
        london.kill();
        london.start();
        all_ready(world).await?;
        let answer = world.client().read(london, vec![key("S1")], Pull::Recent).await;
        assert!(matches!(answer, Err(Error::Corrupt(_))) && world.alarms() > 0);
        assert!(shows(world, sydney, "S1").await, "it has a local snapshot");
        Ok(())
    });
}

#[test]
fn bytes_that_are_damaged_on_their_way_are_fetched_again() {
    run_scenario(short_timers(), async |world| {
        world.set_fault_rates(FaultRates { garbled: 0.03, ..FaultRates::default() });
        let clients = Workload::default().start(world);
        sleep(secs(10)).await;
        world.flows_within(secs(3)).await?;
        drop(clients);
        world.quiesce().await
    });
}

/// The random run `promotion` 5109000345 had two such downloads in a row.
#[test]
fn bytes_that_are_damaged_on_their_way_raise_no_alarm() {
    for quorum in [false, true] {
        run_scenario(Plan { quorum, ..short_timers() }, async |world| {
            world.set_fault_rates(FaultRates { garbled: 0.05, ..FaultRates::default() });
            let clients = Workload::default().start(world);
            sleep(secs(20)).await;
            drop(clients);
            assert_eq!(world.alarms(), 0);
            world.quiesce().await
        });
    }
}

/// Applies `harm` to the disk of a replica that holds every row. The replica must go on showing
/// them all, and come to hold them all again.
fn a_replica_recovers_from(harm: impl AsyncFn(&World, &Node) -> Result<(), Violation> + Sync) {
    run_scenario(short_timers(), async |world| {
        let [.., sydney] = regions(world);
        let holds_all = || sydney.replica_status().is_some_and(|status| status.hold == Hold::All);
        let clients = Workload::default().start(world);
        sleep(secs(4)).await;
        sydney.back_up_disk();
        sleep(secs(8)).await;
        assert!(holds_all());

        harm(world, sydney).await?;
        all_ready(world).await?;
        drop(clients);
        world.converge().await?;
        expect(world, secs(60), "it holds every row", holds_all).await?;
        world.sweep().await
    });
}

#[test]
fn a_disk_that_is_damaged_under_a_running_replica_is_filled_again() {
    a_replica_recovers_from(async |world, replica| {
        replica.damage_disk(1.0);
        world.shows_everything(replica, Pull::Strong).await
    });
}

#[test]
fn a_damaged_disk_raises_no_alarm_about_the_bucket() {
    a_replica_recovers_from(async |world, replica| {
        replica.damage_disk(1.0);
        // Long enough for a merge of the local files to meet the damage.
        sleep(secs(20)).await;
        assert_eq!(world.alarms(), 0);
        Ok(())
    });
}

#[test]
fn a_replica_with_a_full_disk_reads_from_the_bucket() {
    a_replica_recovers_from(async |world, replica| {
        replica.set_disk_full(true);
        sleep(secs(5)).await;
        assert_eq!(replica.replica_status().unwrap().hold, Hold::Hot);
        world.flows_within(secs(3)).await?;
        replica.set_disk_full(false);
        Ok(())
    });
}

#[test]
fn a_replica_restarts_on_an_old_disk_an_empty_one_and_a_damaged_one() {
    let harms: [fn(&Node); 3] = [Node::roll_back_disk, Node::wipe_disk, |it| it.damage_disk(0.5)];
    for harm in harms {
        a_replica_recovers_from(async |_, replica| {
            replica.kill();
            harm(replica);
            replica.start();
            Ok(())
        });
    }
}

#[test]
fn verify_does_not_take_damage_on_the_way_for_damage_in_the_logs_or_the_copies() {
    run_scenario(Plan::default(), async |world| {
        let clients = Workload::default().start(world);
        sleep(secs(8)).await;
        drop(clients);
        world.set_fault_rates(FaultRates { garbled: 0.1, ..FaultRates::default() });
        for problem in world.verify().await.unwrap_or_default() {
            assert!(
                !matches!(problem.key, ObjectKey::Segment(_) | ObjectKey::TideCopy(..)),
                "{problem}"
            );
        }
        Ok(())
    });
}

/// Found by the random run `keyed` 1000005840.
#[test]
fn a_copy_that_becomes_readable_again_does_not_replace_the_seal_that_won_its_slot() {
    run_scenario(Plan::default(), async |world| {
        let [_, london, _] = regions(world);
        all_ready(world).await?;
        sleep(secs(3)).await;
        let first = gatherer(world);
        let second = world.compactors.iter().find(|it| it.name() != first.name()).unwrap();
        let is_copy =
            |it: &Request| matches!(it, Request::Put { key: ObjectKey::TideCopy(..), .. });
        first.pause_at(true, is_copy).await;
        first.kill();
        london.pause();
        sleep(millis(200)).await;
        let last = world.newest_tide();
        let slot = ObjectKey::Tide(last.term, last.tide + 1);
        world.damage(ObjectKey::TideCopy(last.tide + 1, last.term), Damage::FlippedBit);
        // The standby dies before it can replace the copy.
        second.pause_at(true, crate::seals_term).await;
        second.kill();
        sleep(millis(600)).await;
        assert!(world.is_seal(slot));

        world.restore_damaged_objects();
        world.damage(slot, Damage::FlippedBit);
        london.resume();
        sleep(secs(2)).await;
        world.restore_damaged_objects();
        assert!(world.is_seal(slot), "the old copy has replaced the seal");
        world.heal();
        world.quiesce().await
    });
}

/// After `fault`, every replica must take writes all the time, also the four in Sydney.
fn all_stay_ready(mut plan: Plan, rates: FaultRates, fault: impl AsyncFn(&World) + Sync) {
    plan.replicas.extend(vec![ReplicaPlan::roomy(Region::Sydney, Hold::Hot); 3]);
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let _clients =
            Workload { clients: 12, max_think_time_ms: 50, ..Workload::default() }.start(world);
        world.set_fault_rates(rates);
        sleep(world.rng().millis(4_000..=4_100)).await;
        fault(world).await;
        for _ in 0..400 {
            sleep(millis(20)).await;
            for replica in &world.replicas {
                assert!(replica.is_ready(), "{} refuses writes", replica.name());
            }
        }
        Ok(())
    };
    check_each(0..36, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}

#[test]
fn a_damaged_tide_just_before_a_takeover_makes_no_far_replica_refuse_writes() {
    let rates = FaultRates { slow_answer: 0.01, ..FaultRates::default() };
    all_stay_ready(Plan::default(), rates, async |world| {
        let (old_gatherer, last) = (gatherer(world), world.newest_tide());
        let tide = ObjectKey::Tide(last.term, last.tide + 2);
        while !world.objects().contains(&tide) {
            sleep(millis(1)).await;
        }
        world.damage_for_good(tide, Damage::FlippedBit);
        sleep(millis(100)).await;
        old_gatherer.kill();
    });
}

#[test]
fn a_damaged_seal_of_a_takeover_makes_no_far_replica_refuse_writes() {
    let plan = Plan { tide_gap: Some(millis(20)), ..Plan::default() };
    all_stay_ready(plan, FaultRates::default(), async |world| {
        let term = world.newest_tide().term;
        gatherer(world).kill();
        loop {
            sleep(millis(2)).await;
            let slot = ObjectKey::Tide(term, world.newest_tide().tide + 1);
            if world.objects().contains(&slot) && world.is_seal(slot) {
                return world.damage_for_good(slot, Damage::Truncation);
            }
        }
    });
}
