//! The clients' calls, and how long each took.

use std::convert::Infallible;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, pending};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidemark_bucket::format::TideHeader;
use tidemark_crdt::{Change, Json, Op, Position, RowKey};
use tidemark_replica::Pull;
use tidemark_sim::{Node, World};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Figures, Flags, millis};

/// What 30,000 writes a second add to the tides.
const BYTES_PER_SECOND: usize = 1_200_000;
const WRITES_PER_REPLICA: u32 = 10;
const ROWS_PER_REPLICA: u64 = 64;

struct Call {
    kind: &'static str,
    sent: Instant,
    took: Duration,
    /// The position of a saved write, or an error.
    outcome: Result<Option<Position>, String>,
}

/// When one replica applied each tide.
type Applied = Vec<(Instant, Arc<TideHeader>)>;

pub struct Calls<'a> {
    world: &'a World,
    healthy: Vec<Node>,
    calls: Mutex<Vec<Call>>,
    applied: Mutex<Vec<Applied>>,
}

fn key(name: &str) -> RowKey {
    RowKey::new("shipments", name).unwrap()
}

fn set(name: &str, status: &str) -> Vec<Op> {
    let change = Change::Set { field: "status".into(), value: Json::of(&status).unwrap() };
    vec![Op { row: key(name), change }]
}

async fn every(gap: Duration, call: impl AsyncFn(u64)) {
    let turns = stream::iter(0..).then(async |turn| (sleep(gap).await, turn).1);
    turns.for_each_concurrent(None, |turn| call(turn)).await;
}

impl<'a> Calls<'a> {
    /// Only the calls to the `healthy` replicas count.
    pub fn new(world: &'a World, healthy: Vec<Node>) -> Self {
        let applied = vec![Vec::new(); healthy.len()].into();
        Self { world, healthy, calls: Mutex::default(), applied }
    }

    fn any(&self) -> Node {
        self.world.rng().pick(&self.healthy)
    }

    fn note(
        &self,
        kind: &'static str,
        sent: Instant,
        result: Result<Option<Position>, impl Debug>,
    ) {
        let outcome = result.map_err(|it| format!("{it:?}").chars().take(24).collect());
        self.calls.lock().push(Call { kind, sent, took: sent.elapsed(), outcome });
    }

    /// Keeps making calls of each kind.
    pub async fn run(&self, flags: &Flags) -> Infallible {
        futures::join!(
            join_all(self.world.replicas.iter().map(|it| self.write_steadily(it))),
            every(millis(10), async |_| self.note_applied()),
            every(millis(50), async |_| self.read("read", Pull::Recent).await),
            every(millis(100), async |turn| self.write_with_key("keyed", true, turn).await),
            every(millis(200), async |turn| if flags.proposals {
                self.write_with_key("proposal", false, turn).await;
            }),
            every(millis(300), async |_| if flags.strong {
                self.read("strong", Pull::Strong).await;
            }),
        );
        pending().await
    }

    async fn write_steadily(&self, replica: &Node) {
        let world = self.world;
        let words = BYTES_PER_SECOND / WRITES_PER_REPLICA as usize / world.replicas.len() / 8;
        let counts = self.healthy.iter().any(|it| it.name() == replica.name());
        let write = async |turn| {
            let value = String::from_iter((0..words).map(|_| format!("{:x}", world.rng().bits())));
            let row = format!("{}-{}", replica.name(), turn % ROWS_PER_REPLICA);
            let sent = Instant::now();
            let result = world.client().write(replica, set(&row, &value)).await;
            if counts {
                self.note("write", sent, result.map(|it| Some(it.position)).map_err(|it| it.error));
            }
        };
        sleep(world.rng().millis(0..=100)).await;
        every(millis(1000) / WRITES_PER_REPLICA, write).await;
    }

    fn note_applied(&self) {
        for (node, seen) in self.healthy.iter().zip(&mut *self.applied.lock()) {
            let last = seen.last().map(|it| it.1.tide);
            if let Some(header) = node.applied().filter(|it| Some(it.tide) > last) {
                tracing::debug!(replica = node.name(), tide = header.tide, "has applied");
                seen.push((Instant::now(), header));
            }
        }
    }

    async fn read(&self, kind: &'static str, pull: Pull) {
        let row = format!("{}-{}", self.any().name(), self.world.rng().bits() % ROWS_PER_REPLICA);
        let sent = Instant::now();
        let result = self.world.client().read(&self.any(), vec![key(&row)], pull).await;
        if result.as_ref().is_ok_and(|it| it.stale) {
            self.note(kind, sent, Err("stale"));
        }
        self.note(kind, sent, result.map(|_| None));
    }

    async fn write_with_key(&self, kind: &'static str, has_home: bool, turn: u64) {
        let (node, sent, mut client) = (self.any(), Instant::now(), self.world.client());
        let key = self.world.new_key(0, node.home().filter(|_| has_home));
        let write = self.world.keyed_write(&client, key, set(&format!("{kind}{turn}"), "x"), false);
        let result = client.send(&node, &write).await.result;
        self.note(kind, sent, result.map(|_| None).map_err(|it| it.error));
    }

    /// The clients of some `lost` replicas go elsewhere `at` that time, with a session and a keyed write.
    pub async fn fail_over(&self, lost: &[Node], at: Instant) {
        let world = self.world;
        let fail_over = async |node: &Node| {
            let (mut reader, mut writer) = (world.client(), world.client());
            sleep(world.rng().millis(0..=500)).await;
            let home = world.new_key(0, node.home());
            let write = world.keyed_write(&writer, home, set("resent", "x"), false);
            reader.write(node, set("moved", "x")).await.ok();
            sleep_until(at + millis(10)).await;
            let (to, sent) = (self.any(), Instant::now());
            let read = async {
                let result = reader.read(&to, vec![key("moved")], Pull::None).await;
                self.note("session", sent, result.map(|_| None));
            };
            let resend = async {
                writer.timeout = millis(30_000);
                let result = writer.send(&to, &write).await.result;
                self.note("resent", sent, result.map(|_| None).map_err(|it| it.error));
            };
            futures::join!(read, resend);
        };
        join_all(lost.iter().take(8).map(fail_over)).await;
    }

    /// Adds the slowest call of each kind, and the number of failures, to the `figures` of each phase.
    pub fn add_to(
        &self,
        figures: &mut Figures,
        phase_at: impl Fn(Instant) -> Option<&'static str>,
    ) {
        for call in &*self.calls.lock() {
            let Some(phase) = phase_at(call.sent) else { continue };
            let mut raise = |name: &str, time: Duration| {
                let most = figures.entry((phase, name.into())).or_default();
                *most = (*most).max(time.as_millis() as u64);
            };
            raise(call.kind, call.took);
            match &call.outcome {
                Ok(Some(position)) => raise("shown", self.shown_at(*position) - call.sent),
                Ok(None) => {}
                Err(error) => {
                    *figures.entry((phase, format!("{} {error}", call.kind))).or_default() += 1;
                }
            }
        }
    }

    fn shown_at(&self, position: Position) -> Instant {
        let first = |seen: &Applied| {
            let index = seen.partition_point(|it| !it.1.vector.includes(position));
            seen.get(index).map_or_else(Instant::now, |it| it.0)
        };
        self.applied.lock().iter().map(first).max().expect("some replica is healthy")
    }
}
