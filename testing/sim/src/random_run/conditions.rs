//! Random runs in which clients race with conditional writes, and send each many times.
//!
//! Most name a few rows that only they and the reaper change. In some runs they also name the rows of
//! the ordinary workload, whose writes have no conditions. Half of the runs also have a busy row, on
//! which many clients sell and restock beside unconditional writes.

use std::time::Duration;

use tidemark_bucket::Task;
use tidemark_crdt::{Change, Condition, Json, Op, RowKey, Test, Text};
use tidemark_replica::Pull;
use tokio::time::sleep;
use tracing::Level;

use super::{Kind, Workload, keyed};
use crate::{Cut, Node, Plan, Region, Report, SimRng, World, simulate};

pub(super) fn run(seed: u64, plan: Plan, rng: SimRng, level: Level) -> Report {
    let plan = Plan { conditional_writes: true, ..keyed::plan(plan, &rng) };
    if rng.chance(0.4) {
        let kinds = [Kind::Slow, Kind::Loss, Kind::Restore, Kind::Clocks, Kind::Mirrors];
        return rng.pick(&kinds).run_with(seed, plan, rng, level);
    }
    simulate(seed, Plan { expire: rng.chance(0.5), ..plan }, level, async |world| {
        let outages = world.rng().chance(0.5).then(|| world.spawn(fail_regions(world.clone())));
        super::scenario_with(world, outages.into_iter().collect()).await
    })
}

/// Kills or cuts off all the processes of one region at a time.
async fn fail_regions(world: World) {
    let rng = world.rng();
    loop {
        sleep(rng.millis(1_000..=10_000)).await;
        let (region, cut) = (rng.pick(&Region::ALL), rng.chance(0.5).then(|| Cut::any(rng)));
        let nodes = || world.nodes().filter(|node| node.region() == region);
        nodes().for_each(|node| cut.map_or_else(|| node.kill(), |cut| node.cut_off(cut)));
        sleep(rng.long_or_short()).await;
        nodes().for_each(if cut.is_some() { Node::reconnect } else { Node::start });
    }
}

/// Starts the clients that make conditional writes, if the plan has any.
pub(super) fn start(world: &World, workload: Workload) -> Vec<Task<()>> {
    if !world.plan().conditional_writes {
        return Vec::new();
    }
    let rng = world.rng();
    let rows = Rows { own: rng.pick(&[1, 2, 6]), shared: rng.pick(&[0.0, 0.0, 0.3]), workload };
    let mut tasks =
        Vec::from_iter((0..rng.pick(&[2, 4, 6])).map(|_| world.spawn(work(world.clone(), rows))));
    if rng.chance(0.5) {
        tasks.extend((0..6).map(|_| world.spawn(trade(world.clone()))));
        tasks.push(world.spawn(disturb(world.clone(), rng.pick(&[0.0, 0.05, 0.3]))));
    }
    tasks
}

fn on_busy_row(change: Change) -> Op {
    Op { row: RowKey::new("loads", "busy").expect("it is a good key"), change }
}

fn add_stock(by: i64) -> Op {
    on_busy_row(Change::Incr { field: "stock".into(), by })
}

/// Sells and restocks, so that the stock is often at a bound. Some writes also test or set a register.
async fn trade(world: World) {
    let (rng, mut client, mut strays) = (world.rng().fork(), world.client(), Vec::new());
    loop {
        sleep(rng.millis(1..=400)).await;
        if !world.has_database() {
            continue;
        }
        client.write_pull = rng.pick(&[Pull::Recent, Pull::None]);
        let (field, by) = (Text::from("stock"), rng.pick(&[-2, -1, -1, 1, 3]));
        let bound = match by {
            ..0 => Test::AtLeast { field, bound: -i128::from(by) },
            _ => Test::AtMost { field, bound: 4 - i128::from(by) },
        };
        let (mut tests, mut ops) = (vec![bound], vec![add_stock(by)]);
        tests.extend(rng.chance(0.2).then(|| any_test(&rng)));
        ops.extend(rng.chance(0.2).then(|| any_change(&rng)).filter(is_no_delete).map(on_busy_row));
        let conditions = tests.into_iter().map(|test| Condition { row: ops[0].row.clone(), test });
        let conditions = conditions.collect();
        let write = world.conditional_write(&client, world.new_key(0, None), conditions, ops);
        keyed::send(&world, &mut client, &rng.pick(&world.replicas), write, &mut strays).await;
    }
}

fn is_no_delete(change: &Change) -> bool {
    *change != Change::Delete
}

/// Writes to the busy row with no conditions. A share of `deletes` overrules some of its increments.
async fn disturb(world: World, deletes: f64) {
    let rng = world.rng().fork();
    loop {
        sleep(rng.millis(1..=300)).await;
        if !world.has_database() {
            continue;
        }
        let value = Json::of(&rng.below(2)).expect("it is a number");
        let op = match rng.below(20) {
            _ if rng.chance(deletes) => on_busy_row(Change::Delete),
            0 => on_busy_row(Change::Set { field: "stock".into(), value }),
            1 | 2 => on_busy_row(Change::Unset { field: "stock".into() }),
            3..10 => on_busy_row(Change::Set { field: "position".into(), value }),
            _ => add_stock(rng.pick(&[-1, 1])),
        };
        world.client().write(&rng.pick(&world.replicas), vec![op]).await.ok();
    }
}

/// The rows that conditional writes name.
#[derive(Clone, Copy)]
struct Rows {
    /// How many rows only they change.
    own: usize,
    /// How often they name a row of `workload` instead.
    shared: f64,
    workload: Workload,
}

impl Rows {
    fn any(&self, rng: &SimRng) -> RowKey {
        if rng.chance(self.shared) {
            return self.workload.any_key(rng);
        }
        RowKey::new("loads", &format!("L{}", rng.below(self.own))).expect("it is a good key")
    }
}

async fn work(world: World, rows: Rows) {
    let (rng, mut client, mut strays) = (world.rng().fork(), world.client(), Vec::new());
    client.disconnects = rng.chance(0.5);
    loop {
        sleep(rng.millis(1..=rng.pick(&[100, 1_500]))).await;
        if !world.has_database() {
            continue;
        }
        client.timeout = Duration::from_millis(rng.pick(&[600, 2_000, 5_000, 5_000]));
        client.write_pull = rng.pick(&[Pull::Recent, Pull::Recent, Pull::None, Pull::Strong]);
        if rng.chance(0.3) {
            client.forget();
        }
        let any_condition = |_| Condition { row: rows.any(&rng), test: any_test(&rng) };
        let conditions = Vec::from_iter((0..rng.pick(&[1, 1, 2])).map(any_condition));
        let mut changed = Vec::from_iter((0..rng.pick(&[1, 1, 2])).map(|_| rows.any(&rng)));
        changed.dedup();
        let ops =
            changed.into_iter().flat_map(|row| match world.plan().expire && rng.chance(0.15) {
                true => keyed::any_deadline(&world, row),
                false => vec![Op { row, change: any_change(&rng) }],
            });
        let key = match rng.chance(world.plan().plain_keys) {
            true => world.new_plain_key(),
            false => world.new_key(rng.pick(&[0, 0, 0, 1, -2]), None),
        };
        let write = world.conditional_write(&client, key, conditions, ops.collect());
        keyed::send(&world, &mut client, &rng.pick(&world.replicas), write, &mut strays).await;
    }
}

/// The fields and members are those of the ordinary workload, and there are few values.
fn any_names(rng: &SimRng) -> (Text, Text, Json) {
    ("a".into(), "x".into(), Json::of(&rng.below(2)).expect("it is a number"))
}

fn any_test(rng: &SimRng) -> Test {
    let ((field, member, value), exists) = (any_names(rng), rng.chance(0.5));
    match rng.below(8) {
        0 => Test::Row { exists },
        1 => Test::Register { field, exists },
        2 => Test::Equals { field, value },
        3 => Test::AtLeast { field, bound: rng.pick(&[0, 1]) },
        4 => Test::AtMost { field, bound: rng.pick(&[0, 1]) },
        5 => Test::RegisterAtLeast { field, bound: value },
        6 => Test::RegisterAtMost { field, bound: value },
        _ => Test::Member { field, member, exists },
    }
}

fn any_change(rng: &SimRng) -> Change {
    let (field, member, value) = any_names(rng);
    match rng.below(9) {
        8 => Change::UnsetCounter { field },
        0 | 1 => Change::Set { field, value },
        2 => Change::Unset { field },
        3 | 4 => Change::Incr { field, by: rng.pick(&[-1, 1]) },
        5 => Change::Add { field, member },
        6 => Change::Remove { field, member },
        _ => Change::Delete,
    }
}
