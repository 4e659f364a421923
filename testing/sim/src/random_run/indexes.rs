//! Random runs with secondary indexes: clients that write values of every type, and query them.

use tidemark_crdt::{Change, Json, Op, RowKey};
use tidemark_replica::{Error, Hold, IndexDefinition, Pull, Query, RangeScan, Scan};
use tokio::time::sleep;

use crate::{Client, LiveQuery, Node, Plan, SimRng, Watcher, World};

const INDEXES: [&str; 4] =
    ["shipments.ab=a,b", "shipments.b=b", "shipments.due=_expires", "depots.ba=b,a"];
/// Few enough that many rows have the same. Some are equal, though they are written differently.
const VALUES: [&str; 14] = [
    "null",
    "true",
    "-3",
    "1",
    "1.0",
    "2.5",
    "9",
    "10",
    "1e1",
    "\"\"",
    "\"x\"",
    "\"xy\"",
    "[1]",
    "{\"k\":1}",
];

/// Gives indexes to the first replica, and to the others that hold everything.
pub(super) fn plan(mut plan: Plan, rng: &SimRng) -> Plan {
    plan.replicas[0].hold = Hold::All;
    for replica in plan.replicas.iter_mut().filter(|replica| replica.hold == Hold::All) {
        replica.disk = 20 << 30;
    }
    let indexes = INDEXES[..rng.pick(&[1, 2, 4, 4])].iter();
    Plan { indexes: indexes.map(|it| it.parse().expect("it is well formed")).collect(), ..plan }
}

/// A client that chooses among this many `rows`, which the other clients write to as well.
pub(super) async fn work(world: World, rows: usize) {
    let mut user = User { rng: world.rng().fork(), client: world.client(), rows };
    let mut node = world.replicas[0].clone();
    loop {
        sleep(user.rng.millis(1..=100)).await;
        if user.rng.chance(0.05) {
            user.client.forget();
        }
        if !user.call(&world, &node).await || user.rng.chance(0.1) {
            node = user.rng.pick(&world.replicas);
        }
    }
}

/// Live queries and watches of a few rows each, so many that a replica lets the idle ones sleep.
pub(super) struct Screens {
    queries: Vec<LiveQuery>,
    watchers: Vec<Watcher>,
}

impl Screens {
    pub fn start(world: &World, rows: usize) -> Self {
        let user = User { rng: world.rng().fork(), client: world.client(), rows };
        let follow = |_| {
            let index = &user.rng.pick(&world.plan().indexes);
            world.live_query(index, user.any_query(index), user.rng.chance(0.6))
        };
        let watchers = (0..9).map(|_| world.watcher(user.any_key(user.any_table()))).collect();
        Self { queries: (0..12).map(follow).collect(), watchers }
    }

    pub fn are_current(&self) -> Result<(), String> {
        self.queries.iter().try_for_each(LiveQuery::is_current)?;
        self.watchers.iter().try_for_each(Watcher::is_current)
    }
}

struct User {
    rng: SimRng,
    client: Client,
    rows: usize,
}

impl User {
    async fn call(&mut self, world: &World, node: &Node) -> bool {
        let index = &self.rng.pick(&world.plan().indexes);
        let pull = self.rng.pick(&[Pull::Recent, Pull::None, Pull::None, Pull::None, Pull::Strong]);
        let (mut query, range) = (self.any_query(index), self.any_range());
        let ops = self.any_write();
        if world.plan().dashboards {
            query.reverse = self.rng.chance(0.6);
            if self.rng.chance(0.4) {
                return self.add_up(node, (index, query), pull).await.is_ok();
            }
        }
        match self.rng.below(12) {
            0..3 => self.client.write(node, ops).await.is_ok(),
            3..5 => self.client.count(node, (index, query), pull).await.is_ok(),
            5..7 => self.client.scan_range(node, range, pull).await.is_ok(),
            7 => self.client.tables(node, self.rng.pick(&["", "S1"]), pull).await.is_ok(),
            _ => {
                let (mut previous, mut pull) = (None, pull);
                loop {
                    let page =
                        self.client.query(node, (index, query.clone()), previous.as_ref(), pull);
                    match page.await.map(|answer| answer.value) {
                        Ok(page) if page.next.is_some() => {
                            (previous, pull) = (Some(page), Pull::None)
                        }
                        last => return last.is_ok(),
                    }
                }
            }
        }
    }

    /// Asks for a sum, or for every page of groups.
    async fn add_up(
        &mut self,
        node: &Node,
        (index, query): (&IndexDefinition, Query),
        mut pull: Pull,
    ) -> Result<(), Error> {
        let fields = index.fields().iter().filter(|_| self.rng.chance(0.6));
        let query = fields.fold(query, |query, field| query.sum(field));
        if query.equals.len() == index.fields().len() || self.rng.chance(0.4) {
            return self.client.sum(node, (index, query), pull).await.map(drop);
        }
        let mut previous = None;
        loop {
            let page = self.client.groups(node, (index, query.clone()), previous.as_ref(), pull);
            match page.await?.value {
                page if page.next.is_some() => (previous, pull) = (Some(page), Pull::None),
                _ => return Ok(()),
            }
        }
    }

    fn any_table(&self) -> &'static str {
        self.rng.pick(&["shipments", "shipments", "shipments", "depots", "shipments-2"])
    }

    fn any_key(&self, table: &str) -> RowKey {
        let rows = if table == "shipments" { self.rows } else { 3 };
        RowKey::new(table, &format!("S{}", self.rng.below(rows))).expect("it is a good key")
    }

    fn any_value(&self) -> Json {
        serde_json::from_str(self.rng.pick(&VALUES)).expect("it is JSON")
    }

    fn any_write(&self) -> Vec<Op> {
        let deletes = self.rng.chance(0.15);
        let any_op = |_| {
            let field = self.rng.pick(&["a", "b"]).into();
            let change = match self.rng.below(12) {
                _ if deletes => Change::Delete,
                0 => Change::Unset { field },
                _ => Change::Set { field, value: self.any_value() },
            };
            Op { row: self.any_key(self.any_table()), change }
        };
        (0..if deletes { 3 } else { self.rng.pick(&[1, 4, 30]) }).map(any_op).collect()
    }

    fn any_query(&self, index: &IndexDefinition) -> Query {
        let mut query = Query::new(index.table(), index.name())
            .prefix(self.rng.pick(&["", "", "", "S1"]))
            .limit(self.rng.pick(&[2, 7, 100]));
        let fixed = self.rng.pick(&[0, 0, 0, 1, 1, 2]).min(index.fields().len());
        let any_bound =
            || (fixed < index.fields().len() && self.rng.chance(0.3)).then(|| self.any_value());
        query.equals = (0..fixed).map(|_| self.any_value()).collect();
        (query.from, query.to) = (any_bound(), any_bound());
        query
    }

    fn any_range(&self) -> RangeScan {
        let table = self.any_table();
        let prefix = RowKey::prefix(table, self.rng.pick(&["", "", "S1"])).expect("it is good");
        let any_bound = || self.rng.chance(0.4).then(|| self.any_key(table));
        let scan = Scan { prefix, after: any_bound(), limit: self.rng.pick(&[1, 5, 100]) };
        RangeScan { scan, before: any_bound(), reverse: self.rng.chance(0.7) }
    }
}
