//! Clients that do anything the interface allows, to few enough rows that they often collide.

use std::time::Duration;

use tidemark_bucket::Task;
use tidemark_crdt::{Change, Json, Op, RowKey, Text};
use tidemark_replica::{Pull, Scan};
use tokio::time::sleep;

use super::{conditions, indexes, keyed};
use crate::{Client, Node, SimRng, World};

const TABLE: &str = "shipments";
const QUEUE: &str = "queue";
/// Enough deleted rows side by side for scans to remember them as an empty range.
const QUEUE_LENGTH: usize = 600;

/// What the clients do.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// How many sessions there are.
    pub clients: usize,
    /// How many rows they choose among.
    pub rows: usize,
    /// The longest that a client waits between two calls.
    pub max_think_time_ms: u64,
    /// The share of operations that delete a row.
    pub deletes: f64,
    /// The share of calls that go to another replica than the last.
    pub failovers: f64,
    /// Whether one more client uses a table as a queue.
    pub queue: bool,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            clients: 4,
            rows: 30,
            max_think_time_ms: 200,
            deletes: 0.05,
            failovers: 0.1,
            queue: false,
        }
    }
}

impl Workload {
    pub(super) fn any(rng: &SimRng) -> Self {
        Self {
            clients: rng.pick(&[3, 6, 10]),
            rows: rng.pick(&[2, 8, 40, 100]),
            max_think_time_ms: rng.pick(&[50, 300, 1_000]),
            deletes: rng.pick(&[0.02, 0.1, 0.25]),
            failovers: rng.pick(&[0.02, 0.2, 1.0]),
            queue: rng.chance(0.02),
        }
    }

    /// Starts the clients. Dropping the tasks stops them, and cancels their calls.
    pub fn start(self, world: &World) -> Vec<Task<()>> {
        let clients = (0..self.clients).map(|_| world.spawn(self.work(world.clone())));
        let queriers = 0..if world.plan().indexes.is_empty() { 0 } else { 3 };
        let clients =
            clients.chain(queriers.map(|_| world.spawn(indexes::work(world.clone(), self.rows))));
        let clients = clients.chain(conditions::start(world, self));
        clients.chain(self.queue.then(|| world.spawn(work_queue(world.clone())))).collect()
    }

    async fn work(self, world: World) {
        let (rng, mut client) = (world.rng().fork(), world.client());
        let mut node = rng.pick(&world.replicas);
        let (keyed_writes, mut strays) = (world.plan().keyed_writes, Vec::new());
        client.disconnects = rng.chance(0.5);
        loop {
            sleep(rng.millis(1..=self.max_think_time_ms)).await;
            client.timeout = Duration::from_millis(rng.pick(&[300, 2_000, 2_000, 5_000]));
            if rng.chance(0.1) {
                client.forget();
            }
            if keyed_writes > 0.0 {
                client.write_pull = match rng.below(10) {
                    0 => Pull::Strong,
                    1 => Pull::None,
                    _ => Pull::Recent,
                };
            }
            let succeeded = if world.plan().expire && rng.chance(0.15) {
                client.write(&node, keyed::any_deadline(&world, self.any_key(&rng))).await.is_ok()
            } else if keyed_writes > 0.0 && rng.chance(keyed_writes / 2.0) {
                keyed::write(&world, &mut client, &node, self.any_write(&rng), &mut strays).await
            } else {
                self.call(&mut client, &node, &rng).await
            };
            if !succeeded {
                sleep(rng.millis(50..=400)).await;
            }
            if rng.chance(if succeeded { self.failovers } else { 0.7 }) {
                node = rng.pick(&world.replicas);
            }
        }
    }

    async fn call(&self, client: &mut Client, node: &Node, rng: &SimRng) -> bool {
        let pull = rng.pick(&[Pull::Recent, Pull::Recent, Pull::None, Pull::None, Pull::Strong]);
        match rng.below(20) {
            0..9 => client.write(node, self.any_write(rng)).await.is_ok(),
            9..11 => client.update(node, self.any_write(rng)).await.is_ok(),
            11..17 => client.read(node, self.any_keys(rng), pull).await.is_ok(),
            17..19 => client.scan(node, self.any_scan(rng), pull).await.is_ok(),
            _ => client.digest(node, pull).await.is_ok(),
        }
    }

    /// Low numbers come up more often, so that some rows are contended and others stay cold.
    pub(super) fn any_key(&self, rng: &SimRng) -> RowKey {
        let number = rng.below(1 + rng.below(self.rows));
        RowKey::new(TABLE, &format!("S{number}")).expect("it is a good key")
    }

    /// One row or several.
    pub fn any_keys(&self, rng: &SimRng) -> Vec<RowKey> {
        (0..rng.pick(&[1, 1, 3, 8])).map(|_| self.any_key(rng)).collect()
    }

    pub(super) fn any_prefix(&self, rng: &SimRng) -> RowKey {
        RowKey::prefix(TABLE, rng.pick(&["", "", "S1"])).expect("it is a good prefix")
    }

    fn any_scan(&self, rng: &SimRng) -> Scan {
        let after = rng.chance(0.5).then(|| self.any_key(rng));
        Scan { prefix: self.any_prefix(rng), after, limit: rng.pick(&[1, 5, 100]) }
    }

    /// The operations of one write.
    pub fn any_write(&self, rng: &SimRng) -> Vec<Op> {
        let mut ops: Vec<Op> = Vec::new();
        for _ in 0..=rng.below(4) {
            let op = Op { row: self.any_key(rng), change: self.any_change(rng) };
            // A write may not both delete a row and change it.
            let deletes = |op: &Op| op.change == Change::Delete;
            if ops.iter().all(|other| other.row != op.row || deletes(other) == deletes(&op)) {
                ops.push(op);
            }
        }
        ops
    }

    fn any_change(&self, rng: &SimRng) -> Change {
        if rng.chance(self.deletes) {
            return Change::Delete;
        }
        let field = Text::from(rng.pick(&["a", "a", "b"]));
        let member = Text::from(rng.pick(&["x", "y"]));
        match rng.below(10) {
            0..3 => Change::Set { field, value: Json::of(&rng.bits()).expect("it is a number") },
            3 => Change::Unset { field },
            4..6 => Change::Incr { field, by: rng.pick(&[-1, 0, 1, 7, i64::MAX]) },
            6..8 => Change::Add { field, member },
            _ => Change::Remove { field, member },
        }
    }
}

/// Fills a table, empties it, and then keeps scanning it while a few rows come and go.
async fn work_queue(world: World) {
    let (rng, mut client) = (world.rng().fork(), world.client());
    let op = |number: usize, change: &Change| Op {
        row: RowKey::new(QUEUE, &format!("{number:03}")).expect("it is a good key"),
        change: change.clone(),
    };
    let changes = [Change::Incr { field: "tries".into(), by: 1 }, Change::Delete];
    for change in &changes {
        let ops: Vec<_> = (0..QUEUE_LENGTH).map(|number| op(number, change)).collect();
        while client.write(&rng.pick(&world.replicas), ops.clone()).await.is_err() {
            sleep(Duration::from_millis(300)).await;
        }
    }
    let prefix = RowKey::prefix(QUEUE, "").expect("it is a good prefix");
    loop {
        sleep(rng.millis(100..=500)).await;
        let node = rng.pick(&world.replicas);
        let scan = Scan { prefix: prefix.clone(), after: None, limit: 10 };
        client.scan(&node, scan.clone(), Pull::None).await.ok();
        client.write(&node, vec![op(rng.below(QUEUE_LENGTH), &rng.pick(&changes))]).await.ok();
        client.scan(&node, scan, Pull::None).await.ok();
    }
}
