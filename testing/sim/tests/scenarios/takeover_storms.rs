//! A quorum's store or its new gatherer is overloaded. The standbys must not make that worse.

use tidemark_replica::Hold;
use tidemark_sim::Region::{London, Sydney, UsEast};
use tidemark_sim::{
    Effect, Level, Node, PartialFault, Plan, Region, ReplicaPlan, RequestKind, Violation, World,
    large_write, simulate,
};
use tokio::time::sleep;

use crate::quorum_takeovers::settle;
use crate::takeovers::is_large_tide;
use crate::{check_each, expect, gatherer, key, millis, secs, set};

/// Runs `scenario` with one compactor, and eight replicas in each region.
fn run_fleet(seeds: u64, scenario: impl AsyncFn(&World) -> Result<(), Violation> + Sync) {
    let replica = |region| ReplicaPlan { memory: 2 << 30, ..ReplicaPlan::roomy(region, Hold::Hot) };
    let replicas = Region::ALL.repeat(8).into_iter().map(replica).collect();
    let mut plan = Plan { replicas, compactors: 1, quorum: true, ..Plan::default() };
    plan.compaction.file_size = 4 << 20;
    let when_settled = async |world: &World| {
        settle(world).await?;
        scenario(world).await
    };
    check_each(0..seeds, |seed| simulate(seed, plan.clone(), Level::INFO, when_settled));
}

fn uploaded(world: &World) -> u64 {
    Region::ALL.iter().map(|&from| world.bucket(London).traffic_from(from).bytes_up).sum()
}

#[test]
fn only_one_replica_uploads_a_large_tide_that_must_be_adopted() {
    const SIZE: u64 = 2_000_000;
    run_fleet(2, async |world| {
        let old = &world.compactors[0];
        [London, Sydney].into_iter().for_each(|it| old.link_to(it).lose_requests(is_large_tide));
        let ops = large_write(&key("large"), SIZE as usize, world.rng());
        let mut client = world.client();
        let write = client.write(&world.replicas[0], ops);
        futures::join!(write, old.pause_at(true, is_large_tide)).0.unwrap();
        old.resume();
        sleep(millis(200)).await;
        old.kill();
        for link in Region::ALL.map(|it| world.bucket(it).link()) {
            link.set_bandwidth(Some(SIZE / 3));
            link.set_download_bandwidth(1 << 30);
        }
        let (before, terms) = (uploaded(world), world.tally().terms);
        expect(world, secs(20), "a term begins", || world.tally().terms > terms).await?;
        let bytes = uploaded(world) - before;
        assert!((SIZE..3 * SIZE).contains(&bytes), "a copy and its twin took {bytes} bytes");
        world.catches_up_within(secs(10)).await
    });
}

#[test]
fn replicas_let_one_of_them_finish_its_takeover_while_every_put_is_slow() {
    for delay in [millis(1_000), millis(2_500)] {
        run_fleet(2, async |world| {
            world.compactors[0].kill();
            world.client().write(&world.replicas[0], set("S1", "booked")).await.unwrap();
            let all = PartialFault::denying(RequestKind::Put, "");
            let slow = PartialFault { effect: Effect::Late(delay), ..all };
            Region::ALL.into_iter().for_each(|it| world.bucket(it).link().impair(slow));
            let terms = world.tally().terms;
            world.catches_up_within(secs(10) + 16 * delay).await?;
            sleep(secs(20)).await;
            assert_eq!(world.tally().terms - terms, 1, "with PUTs of {delay:?}");
            world.heal();
            world.converge().await
        });
    }
}

#[test]
fn a_replica_beside_the_first_place_succeeds_the_last_compactor() {
    run_fleet(6, async |world| {
        let term = world.newest_tide().term;
        world.compactors.iter().for_each(Node::kill);
        expect(world, secs(6), "a replica gathers", || world.newest_tide().term != term).await?;
        assert_eq!(gatherer(world).region(), UsEast);
        Ok(())
    });
}
