//! With one home, gathering must begin near it if it can, and return there.

use tidemark_replica::Hold;
use tidemark_sim::{
    Effect, Level, Node, PartialFault, Plan, Region, ReplicaPlan, RequestKind, Violation, Workload,
    World, simulate,
};
use tokio::time::sleep;

use crate::{all_ready, check_each, expect, gatherer, millis, run_scenario, secs};

/// Kills `near` until another gathers. It must get the work back with one short pause, and keep it.
async fn work_returns_to(world: &World, near: &Node) -> Result<(), Violation> {
    all_ready(world).await?;
    let _clients = world.rng().chance(0.5).then(|| Workload::default().start(world));
    near.kill();
    sleep(secs(40)).await;
    let terms = world.tally().terms;
    near.start();
    let end = tokio::time::Instant::now() + secs(30);
    while tokio::time::Instant::now() < end {
        let last = world.newest_tide().tide;
        expect(world, millis(2_500), "the tides go on", || world.newest_tide().tide > last).await?;
    }
    assert_eq!(gatherer(world).name(), near.name());
    sleep(secs(30)).await;
    assert_eq!(world.tally().terms, terms + 1);
    Ok(())
}

#[test]
fn a_far_compactor_hands_over_to_a_near_one() {
    let plan = Plan { mirrors: true, ..Plan::default() };
    run_scenario(plan, async |world| work_returns_to(world, &world.compactors[0]).await);
}

#[test]
fn a_near_compactor_with_slow_requests_leaves_a_far_one_alone() {
    for (kind, prefix) in [(RequestKind::Put, ""), (RequestKind::Get, "logs/")] {
        run_scenario(Plan { mirrors: true, ..Plan::default() }, async |world| {
            let (near, effect) = (&world.compactors[0], Effect::Late(millis(500)));
            all_ready(world).await?;
            near.kill();
            sleep(secs(10)).await;
            let terms = world.tally().terms;
            near.impair(PartialFault { effect, ..PartialFault::denying(kind, prefix) });
            near.start();
            sleep(secs(40)).await;
            assert_eq!(world.tally().terms, terms);
            Ok(())
        });
    }
}

#[test]
fn a_far_replica_hands_over_to_a_near_one() {
    let plan = Plan { compactors: 0, ..Plan::default() };
    run_scenario(plan, async |world| work_returns_to(world, &world.replicas[0]).await);
}

#[test]
fn a_replica_beside_the_only_bucket_succeeds_the_last_compactor() {
    let replicas = Region::ALL.repeat(2).into_iter().map(|it| ReplicaPlan::roomy(it, Hold::Hot));
    let plan = Plan { replicas: replicas.collect(), ..Plan::default() };
    let scenario = async |world: &World| {
        all_ready(world).await?;
        let _clients = Workload::default().start(world);
        sleep(world.rng().millis(2_000..=3_000)).await;
        world.compactors.iter().for_each(Node::kill);
        sleep(secs(7)).await;
        let name = gatherer(world).name();
        assert!(world.replicas.iter().step_by(3).any(|it| it.name() == name), "{name} gathers");
        Ok(())
    };
    check_each(0..40, |seed| simulate(seed, plan.clone(), Level::INFO, scenario));
}
