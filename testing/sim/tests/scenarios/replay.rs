//! With no compactor the snapshot stands still, and a replica that starts reads every tide since.

use tidemark_bucket::ObjectKey;
use tidemark_replica::Hold;
use tidemark_sim::{Damage, Node, Plan, Region, ReplicaPlan, Request, Violation, Workload, World};
use tokio::time::sleep;

use crate::{all_ready, expect, gatherer, run_scenario, secs, short_timers};

fn without_compactor(regions: &[Region]) -> Plan {
    let replicas = regions.iter().map(|&region| ReplicaPlan::roomy(region, Hold::Hot)).collect();
    let mut plan = Plan { replicas, compactors: 0, ..short_timers() };
    plan.settings.retire_after = secs(3);
    plan
}

/// Lets `terms` gatherers in turn store `tides` tides each, and then restarts every replica.
async fn restart_all_after(world: &World, terms: u64, tides: u64) -> Result<(), Violation> {
    let _clients = Workload::default().start(world);
    for term in 1..=terms {
        let is_over = || world.newest_tide().tide >= term * tides;
        expect(world, secs(60), "the term has all its tides", is_over).await?;
        if term < terms {
            gatherer(world).restart();
        }
    }
    world.replicas.iter().for_each(Node::restart);
    Ok(())
}

/// From `loss` random run 3565. Nobody can take over before having read the last tide.
#[test]
fn far_replicas_that_all_restart_behind_several_terms_take_writes_within_ten_seconds() {
    run_scenario(without_compactor(&[Region::Sydney; 2]), async |world| {
        restart_all_after(world, 4, 50).await?;
        world.converge().await
    });
}

/// From `loss` random run 4767. London starts from its disk, takes over, and admits Sydney at once.
#[test]
fn a_far_replica_reads_hundreds_of_tides_before_its_new_log_is_sealed_as_silent() {
    let mut plan = without_compactor(&[Region::Sydney]);
    plan.replicas.push(ReplicaPlan::roomy(Region::London, Hold::All));
    run_scenario(plan, async |world| {
        restart_all_after(world, 5, 70).await?;
        world.converge().await
    });
}

#[test]
fn a_far_replica_starts_within_ten_seconds_after_a_minute_and_a_half_without_a_compactor() {
    run_scenario(without_compactor(&[Region::Sydney, Region::UsEast]), async |world| {
        let _clients = Workload::default().start(world);
        sleep(secs(90)).await;
        world.replicas[0].restart();
        all_ready(world).await
    });
}

/// From `clocks` random run 40003468. With this gap, every tick has a tide although nobody writes.
#[test]
fn a_replica_whose_first_404_was_not_checked_gets_ready_although_every_get_finds_a_tide() {
    run_scenario(Plan { tide_gap: Some(secs(1)), ..Plan::default() }, async |world| {
        all_ready(world).await?;
        for replica in &world.replicas {
            replica.restart();
            // The check of a 404 asks for the tide's copy.
            replica.lose_requests(|it| {
                matches!(it, Request::Get { key: ObjectKey::TideCopy(..), .. })
            });
        }
        sleep(secs(15)).await;
        world.heal();
        world.converge().await
    });
}

/// Lets a replica stand in, after `strike` has hit an object that every tide reader has long passed.
fn stand_in_passes(strike: fn(&World, ObjectKey, ObjectKey) -> ObjectKey) {
    let plan = Plan { long_backlog: 600, ..without_compactor(&[Region::UsEast; 3]) };
    run_scenario(plan, async |world| {
        all_ready(world).await?;
        let clients = Workload::default().start(world);
        let old_term = world.newest_tide().term;
        gatherer(world).restart();
        expect(world, secs(10), "a term begins", || world.newest_tide().term != old_term).await?;
        let first = world.newest_tide().id().key();
        let is_old = |key: &ObjectKey| matches!(key, ObjectKey::Tide(it, _) if *it == old_term);
        let seal = world.objects().into_iter().filter(is_old).find(|&it| world.is_seal(it));
        sleep(secs(10)).await;
        assert_eq!(world.manifest().header.tide, 1, "a replica has folded too early");

        let struck = strike(world, seal.unwrap(), first);
        let is_folded = || world.manifest().header.tide >= 600;
        expect(world, secs(90), "the backlog is folded", is_folded).await?;
        assert!(world.has_alarm_about(struck));
        drop(clients);
        world.converge().await
    });
}

#[test]
fn a_replica_that_stands_in_puts_back_a_lost_tide() {
    stand_in_passes(|world, _, tide| {
        world.lose(tide);
        tide
    });
}

#[test]
fn a_replica_that_stands_in_puts_back_a_damaged_tide() {
    stand_in_passes(|world, _, tide| {
        world.damage_for_good(tide, Damage::FlippedBit);
        tide
    });
}

#[test]
fn a_replica_that_stands_in_puts_back_a_lost_seal() {
    stand_in_passes(|world, seal, _| {
        world.lose(seal);
        seal
    });
}
