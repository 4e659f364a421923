//! Random runs in which a process half works: one kind of its requests, or one prefix, fails wholly
//! or mostly.
//!
//! The fault never ends. Another process could do the job, so the replicas must converge in time
//! and the bucket must shrink all the same.

use futures::future::try_join_all;
use tidemark_replica::Pull;
use tokio::time::sleep;

use super::Workload;
use crate::oracle::ensure;
use crate::{Effect, Node, PartialFault, Plan, Promise, RequestKind, SimRng, Violation, World};

const PREFIXES: [&str; 6] = ["logs/", "joins/", "tides/", "copies/", "snapshots/", "manifest"];

pub(super) fn plan(plan: Plan) -> Plan {
    Plan { compactors: plan.compactors.max(2), ..plan }
}

pub(super) async fn scenario(world: &World) -> Result<(), Violation> {
    let rng = world.rng();
    let workload = Workload::any(rng);
    tracing::info!("{workload:?}");
    let clients = workload.start(world);
    let are_ready = || world.replicas.iter().all(Node::is_ready).then_some(());
    let are_ready = || are_ready().ok_or("a replica is not ready".into());
    world.within(super::RECOVERS_IN, Promise::Available, are_ready).await?;
    sleep(rng.millis(0..=4_000)).await;

    // The compactors that have a role get the fault. One of the others may be down until the
    // replicas have converged, so that a replica must gather.
    let has_role =
        |node: &Node| node.compactor_status().is_some_and(|it| it.gathering || it.compacting);
    let mut compactors = world.compactors.clone();
    compactors.sort_by_key(has_role);
    let (healthy, others) = compactors.split_first().expect("there are several");
    let fault = any_fault(rng);
    others.iter().filter(|node| has_role(node) || rng.chance(0.5)).for_each(|it| it.impair(fault));
    if rng.chance(0.4) {
        healthy.kill();
    }
    sleep(rng.pick(&[rng.millis(100..=2_000), rng.millis(2_000..=40_000)])).await;
    drop(clients);
    sleep(super::RECOVERS_IN).await;
    for replica in &world.replicas {
        ensure!(replica.is_ready(), Convergence, "{} takes no writes", replica.name());
    }
    try_join_all(world.replicas.iter().map(|it| world.shows_everything(it, Pull::None))).await?;
    for replica in &world.replicas {
        let failure = world.client().read(replica, Vec::new(), Pull::Strong).await.err();
        ensure!(failure.is_none(), Convergence, "a strong read fails: {failure:?}");
    }
    healthy.start();
    world.sweep().await
}

pub(super) fn any_fault(rng: &SimRng) -> PartialFault {
    use RequestKind::*;
    let late = Effect::Late(rng.millis(1_000..=6_000));
    let kind = rng.pick(&[
        None,
        Some(Get),
        Some(Get),
        Some(Get),
        Some(Put),
        Some(Put),
        Some(List),
        Some(Delete),
    ]);
    PartialFault {
        kind,
        prefix: rng.pick(&["", "logs/", rng.pick(&PREFIXES), rng.pick(&PREFIXES)]),
        min_size: 0,
        share: rng.pick(&[1.0, 1.0, 0.95, 0.8, 0.5]),
        effect: rng.pick(&[Effect::Denied, Effect::Unavailable, Effect::Lost, late]),
    }
}
