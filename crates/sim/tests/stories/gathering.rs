//! The gatherer is the one process in the path of every change.

use tidemark_bucket::format::Role;
use tidemark_replica::Hold;
use tidemark_sim::{Node, Plan, Region, ReplicaPlan, Workload, World};
use tokio::time::sleep;

use crate::{all_ready, expect, secs, tell};

fn gatherer(world: &World) -> &Node {
    world.nodes().find(|node| node.name() == world.newest_tide().gatherer.name).unwrap()
}

/// The tides of an idle database come only once a second, so their silence takes longer to notice.
fn changes_flow_within_three_seconds_of(fault: fn(&Node)) {
    for clients in [0, 4] {
        tell(Plan::default(), async |world| {
            let clients = Workload { clients, ..Workload::default() }.start(world);
            all_ready(world).await?;
            sleep(world.dice().millis(3_000..=4_000)).await;

            let victim = gatherer(world);
            fault(victim);
            world.flows_within(secs(3)).await?;
            assert_ne!(gatherer(world).name(), victim.name());
            assert_eq!(world.newest_tide().gatherer.role, Role::Compactor);

            victim.thaw();
            world.flows_within(secs(3)).await?;
            drop(clients);
            world.converge().await
        });
    }
}

#[test]
fn changes_flow_again_within_three_seconds_when_the_gatherer_dies() {
    changes_flow_within_three_seconds_of(Node::kill);
}

#[test]
fn changes_flow_again_within_three_seconds_when_the_gatherer_freezes() {
    changes_flow_within_three_seconds_of(Node::freeze);
}

#[test]
fn with_every_compactor_dead_sydney_alone_converges_and_later_hands_the_job_back() {
    let replicas = [Hold::All, Hold::Hot].map(|hold| ReplicaPlan::roomy(Region::Sydney, hold));
    tell(Plan { replicas: replicas.into(), ..Plan::default() }, async |world| {
        let clients = Workload::default().start(world);
        all_ready(world).await?;
        sleep(world.dice().millis(1_000..=3_000)).await;

        world.compactors.iter().for_each(Node::kill);
        world.flows_within(secs(10)).await?;
        assert_eq!(world.newest_tide().gatherer.role, Role::Replica);

        // The replica that took over dies too, and its next life knows nothing of the job.
        let stand_in = gatherer(world);
        stand_in.kill();
        stand_in.start();
        all_ready(world).await?;
        world.flows_within(secs(3)).await?;

        world.compactors[0].start();
        let handed_back = || world.newest_tide().gatherer.role == Role::Compactor;
        expect(world, secs(10), "a compactor gathers", handed_back).await?;
        world.flows_within(secs(3)).await?;
        assert!(world.replicas.iter().all(|it| !it.replica_status().unwrap().gathering));
        drop(clients);
        world.converge().await
    });
}
