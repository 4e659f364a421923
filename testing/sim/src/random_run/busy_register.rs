//! Random runs in which a dead replica holds the tidemark, while the others write ranks to one register.
//!
//! The writes have plain keys, conditions or neither. While their ranks rise, the snapshot must keep only
//! a few of their values. Unsets that are late must uncover the right ones, whatever the ranks do.

use std::time::Duration;

use tidemark_bucket::format::Manifest;
use tidemark_crdt::{Change, Condition, Json, Op, Rank, RowKey, Test};
use tidemark_replica::Pull;
use tokio::time::sleep;

use self::WriteKind::{Conditional, Keyed, Plain};
use crate::oracle::ensure;
use crate::{Node, Plan, Promise, Violation, World};

/// The random bytes in a value. They do not compress, so a file's size shows how many values it has.
const VALUE_BYTES: u64 = 512;
/// A run may keep this many values for each log: its newest, and those that have not seen the run
/// beneath.
const MAX_VALUES_PER_LOG: u64 = 25;
const RETIRE_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
enum WriteKind {
    Plain,
    Keyed,
    Conditional,
}

pub(super) fn plan(mut plan: Plan) -> Plan {
    let roomy = Plan::default();
    plan.settings.retire_after = RETIRE_AFTER;
    plan.settings.remember = RETIRE_AFTER;
    plan.settings.snapshot_every = Duration::from_secs(2);
    Plan { replicas: roomy.replicas, compactors: plan.compactors.max(1), ..plan }
}

pub(super) async fn scenario(world: &World) -> Result<(), Violation> {
    let rng = world.rng();
    let are_ready = || world.replicas.iter().all(Node::is_ready).then_some(());
    let are_ready = || are_ready().ok_or("a replica is not ready".into());
    world.within(super::RECOVERS_IN, Promise::Available, are_ready).await?;
    let (dead, alive) = world.replicas.split_last().expect("there are three");
    dead.kill();

    let (direction, unsets) = (rng.pick(&[1, 1, -1]), rng.pick(&[0.0, 0.0, 0.02]));
    // A conditional write would lose nearly every race with one of another kind.
    let kinds = rng.pick(&[&[Plain, Keyed, Keyed, Keyed][..], &[Keyed], &[Conditional]]);
    let clients = Vec::from_iter((0..16).map(|number| {
        let node = alive[number % alive.len()].clone();
        world.spawn(write_ranks(world.clone(), node, rng.pick(kinds), direction, unsets))
    }));
    for _ in 0..RETIRE_AFTER.as_secs() - 5 {
        sleep(Duration::from_secs(1)).await;
        world.client().read(&rng.pick(alive), vec![board()], Pull::None).await.ok();
        let values = most_values_in_a_run(&world.manifest());
        let is_small = values <= MAX_VALUES_PER_LOG * alive.len() as u64;
        ensure!(is_small || direction < 0, Bounded, "a register has {values} values in one run");
    }
    drop(clients);
    world.quiesce().await
}

fn board() -> RowKey {
    RowKey::new("boards", "board").expect("it is a good key")
}

async fn write_ranks(world: World, node: Node, kind: WriteKind, direction: Rank, unsets: f64) {
    let (rng, mut client) = (world.rng(), world.client());
    loop {
        sleep(rng.millis(1..=200)).await;
        let text = String::from_iter((0..VALUE_BYTES / 8).map(|_| format!("{:016x}", rng.bits())));
        let (field, rank) = ("state".into(), direction * world.true_time_ms() as Rank);
        let change = match rng.chance(unsets) {
            true => Change::Unset { field },
            false => Change::set(field, Json::of(&text).expect("it is a string"), Some(rank)),
        };
        let ops = vec![Op { row: board(), change }];
        let test = Test::Register { field: "closed".into(), exists: false };
        let write = match kind {
            Plain => {
                client.write(&node, ops).await.ok();
                continue;
            }
            Conditional => {
                let conditions = vec![Condition { row: board(), test }];
                world.conditional_write(&client, world.new_plain_key(), conditions, ops)
            }
            Keyed => world.keyed_write(&client, world.new_plain_key(), ops, false),
        };
        client.send(&node, &write).await;
    }
}

fn most_values_in_a_run(manifest: &Manifest) -> u64 {
    let files = manifest.runs.iter().flat_map(|run| &run.files);
    let sizes = files.filter(|it| it.meta.spans(board().as_bytes())).map(|it| it.meta.parts_size);
    u64::from(sizes.max().unwrap_or(0)) / VALUE_BYTES
}
