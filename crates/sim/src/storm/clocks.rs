//! Storms in which a minority of the machines have wall clocks that are wrong by years.
//!
//! Register writes must still resolve in the order of real time afterwards.

use std::time::Duration;

use futures::FutureExt;
use tidemark_bucket::Key;
use tidemark_crdt::{Change, Json, Op, RowKey};
use tidemark_replica::Pull;
use tokio::time::sleep;

use super::Workload;
use super::faults::{self, Omit};
use crate::oracle::ensure;
use crate::{Broken, Dice, Node, Plan, Request, World};

const YEAR_MS: i64 = 365 * 86_400_000;
/// Writes that are this far apart must resolve in order.
const GAP: Duration = Duration::from_millis(1_500);

pub(super) fn plan(mut plan: Plan, dice: &Dice) -> Plan {
    let size = dice.pick(&[3, 3, 4, 5]);
    plan.replicas = plan.replicas.into_iter().cycle().take(size).collect();
    plan
}

pub(super) async fn story(world: &World) -> Result<(), Broken> {
    let dice = world.dice();
    let workload = Workload::any(dice);
    tracing::info!("{workload:?}");
    let clients = workload.start(world);
    let faults = world.spawn(faults::rage(world.clone(), Omit::ClockJumps));

    if dice.chance(0.5) {
        sleep(dice.millis(1..=5_000)).await;
    }
    // A minority of the replicas, and of the compactors.
    for nodes in [&world.replicas, &world.compactors] {
        for node in &nodes[..(nodes.len() - 1) / 2] {
            node.skew_clock(dice.pick(&[1, 10, 10, -1, -100]) * YEAR_MS);
        }
    }
    sleep(dice.millis(6_000..=24_000)).await;
    drop(faults);

    super::heal(world);
    drop(clients);
    world.converge().await?;
    for (index, later) in world.replicas.iter().enumerate() {
        let earlier = &world.replicas[(index + 1) % world.replicas.len()];
        later_write_wins(world, earlier, later).await?;
    }
    world.sweep().await
}

/// Sets a register at two replicas, one after the other. The second is kept from reading tides
/// meanwhile, so only the timestamps can put the two writes in order.
async fn later_write_wins(world: &World, earlier: &Node, later: &Node) -> Result<(), Broken> {
    let row = RowKey::new("order", later.name()).expect("it is a good key");
    let value = |node: &Node| Json::of(&node.name()).expect("it is a string");
    let write = async |node| {
        let change = Change::Set { field: "writer".into(), value: value(node) };
        let answer = world.client().write(node, vec![Op { row: row.clone(), change }]).await;
        ensure!(answer.is_ok(), Available, "{} does not save a write: {answer:?}", node.name());
        Ok(())
    };
    later.delay_answers(2 * GAP, |request| {
        matches!(request, Request::Get { key: Key::Tide(..), .. })
    });
    let (first, second) = futures::join!(write(earlier), sleep(GAP).then(|()| write(later)));
    later.reconnect();
    first.and(second)?;

    sleep(4 * GAP).await;
    let answer = world.client().read(earlier, vec![row.clone()], Pull::Strong).await;
    let winner = answer.map(|mut answer| answer.value.remove(0)?.registers.remove("writer"));
    ensure!(winner == Ok(Some(value(later))), Order, "{} wrote last, not {winner:?}", later.name());
    Ok(())
}
