//! Storms in which most writes have a key, and are sent many times: to any replica, at the same
//! moment or long after their answer. In some, rows have deadlines and are deleted.

use std::time::Duration;

use tidemark_bucket::Task;
use tidemark_crdt::{Change, DEADLINE_FIELD, Json, KeyWindow, Op, RowKey};
use tidemark_replica::Error;
use tokio::time::sleep;

use crate::{Client, Dice, Node, Plan, World};

pub(super) fn plan(mut plan: Plan, dice: &Dice) -> Plan {
    plan.keyed_writes = dice.pick(&[0.3, 0.8, 1.0]);
    plan.settings.keys = KeyWindow::of(Duration::from_secs(dice.pick(&[2, 6, 6, 30])));
    plan
}

/// Gives `row` a deadline, which is mostly near, or takes its deadline away.
pub(super) fn any_deadline(world: &World, row: RowKey) -> Vec<Op> {
    let (dice, field) = (world.dice(), DEADLINE_FIELD.into());
    let in_seconds = dice.pick(&[-5, 0, 1, 1, 2, 3, 5, 1_000_000]);
    let deadline = (world.newest_tide().clock_ms / 1000).saturating_add_signed(in_seconds);
    // The clock is 0 before the first tide, and a write may not have so early a deadline.
    let value = Json::of(&deadline.max(1_000_000_000)).expect("it is a number");
    let change =
        if dice.chance(0.1) { Change::Unset { field } } else { Change::Set { field, value } };
    vec![Op { row, change }]
}

/// Sends `ops` under a new key, first to `node`, until it has an answer or gives up. Adds the copies
/// that are held up in the network to `strays`. Says whether the write was saved.
pub(super) async fn write(
    world: &World,
    client: &mut Client,
    node: &Node,
    ops: Vec<Op>,
    strays: &mut Vec<Task<()>>,
) -> bool {
    let dice = world.dice();
    if !world.has_database() {
        return false;
    }
    let home = match dice.below(20) {
        0..7 => None,
        7..18 => node.home(),
        18 => dice.pick(&world.replicas).home(),
        _ => Some(world.newest_tide().vector.next_log),
    };
    let key = world.new_key(dice.pick(&[0, 0, 0, 0, 1, 2, 2, 5, -2]), home);
    let write = world.keyed_write(client, key, ops, dice.chance(0.2));

    for _ in 0..dice.pick(&[0, 1, 1, 3]) {
        let longest = dice.pick(&[1, 300, 4_000, 12_000]);
        let (delay, to) = (dice.millis(0..=longest), dice.pick(&world.replicas));
        let (mut stray, write) = (world.client(), write.clone());
        strays.push(world.spawn(async move {
            sleep(delay).await;
            stray.send(&to, &write).await;
        }));
    }
    let mut node = node.clone();
    for _ in 0..dice.pick(&[1, 3, 8]) {
        match client.send(&node, &write).await.result.map_err(|failure| failure.error) {
            Ok(_) => return true,
            Err(Error::NoSuchRow(_) | Error::KeyExpired) => break,
            Err(_) => sleep(dice.millis(1..=100)).await,
        }
        node = dice.pick(&world.replicas);
    }
    false
}
