//! Starting processes, and the workload that all scenarios share.
//!
//! Every write adds 1 to the counter of each row. So all rows are equal at every version, and the
//! final count tells whether a write was lost or counted twice.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde_json::json;
use tidemark_api::{JsonOp, parse_batch};
use tidemark_bucket::format::{Manifest, PlaceInfo, Settings};
use tidemark_bucket::sst::Readahead;
use tidemark_bucket::{Nonce, ObjectKey};
use tidemark_compactor::Compactor;
use tidemark_crdt::{RowKey, RowValue};
use tidemark_lsm::CompactionOptions;
use tidemark_places::{Places, Subset};
use tidemark_races::Machine;
use tidemark_replica::{Config, Hold, Outcome, Pull, Replica, RequestOptions, Session};
use tokio::time::sleep;

pub const ROWS: usize = 12;
const SETTINGS: Settings = Settings {
    retire_after: Duration::from_secs(5),
    snapshot_every: Duration::from_millis(250),
    keep: Duration::from_millis(500),
    ..Settings::DEFAULT
};
/// Files of a few rows, so that merges have several subcompactions.
const COMPACTION: CompactionOptions = CompactionOptions {
    file_size: 100,
    readahead: Readahead { first: 2, max: 2, depth: 2 },
    ..CompactionOptions::COMPACTOR
};

pub async fn pause(millis: u64) {
    sleep(Duration::from_millis(millis)).await;
}

pub async fn init(machine: &Machine) {
    tidemark_bucket::init(&machine.bucket(), SETTINGS).await.unwrap();
}

/// As [`init`], for a quorum of the machine's three buckets.
pub async fn init_quorum(machine: &Machine) {
    let list = ["a", "b", "c"].map(|name| format!("{name}=s3://{name}").parse().unwrap());
    let first = Manifest::new(Nonce(1), Nonce(2), SETTINGS).in_quorum(list.into());
    for index in 0..3 {
        machine.place(index).put(ObjectKey::Manifest, first.encode()).await.unwrap();
    }
    places(machine).await.quorum().unwrap().begin_marks(Subset::ALL).await.unwrap();
}

/// New clients of the database, in either layout. In a quorum, the process is in a random region.
async fn places(machine: &Machine) -> Places {
    let stored = machine.bucket().get(ObjectKey::Manifest).await.unwrap().unwrap();
    let manifest = Manifest::decode(&stored).unwrap();
    let (list, clients) = (manifest.places.quorum.clone(), machine.clone());
    if list.is_empty() {
        return machine.bucket().into();
    }
    let connect =
        move |place: &PlaceInfo| Ok(clients.place(list.iter().position(|it| it == place).unwrap()));
    let nearest = machine.env().random() as usize % 3;
    Places::new(machine.bucket(), connect).in_quorum(&manifest, nearest).unwrap()
}

pub async fn compactor(machine: &Machine) -> Compactor {
    let config =
        tidemark_compactor::Config { name: "c".into(), tide_gap: None, compaction: COMPACTION };
    Compactor::start(places(machine).await, places(machine).await, config).await.unwrap()
}

pub async fn replica(machine: &Machine, hold: Hold, memory: u64) -> Replica {
    let config = Config { hold, memory, compaction: COMPACTION, ..Config::default() };
    Replica::start(places(machine).await, machine.disk(), config).await.unwrap()
}

pub fn keys() -> Vec<RowKey> {
    (0..ROWS).map(|row| RowKey::new("t", &format!("{row:02}")).unwrap()).collect()
}

/// The count that all of `rows` must share. It is 0 if there are none.
pub fn count_of(rows: impl IntoIterator<Item = RowValue>) -> i128 {
    let counts: Vec<_> = rows.into_iter().map(|row| row.counters["n"]).collect();
    let count = counts.first().copied().unwrap_or(0);
    assert!(counts.is_empty() || counts == [count; ROWS], "part of a write is shown: {counts:?}");
    count
}

/// One client's writes.
#[derive(Default)]
pub struct Writer {
    pub session: Option<Session>,
    pub saved: i128,
    unknown: i128,
}

impl Writer {
    pub async fn write(&mut self, replica: &Replica) {
        let op = |row| json!({"op": "incr", "table": "t", "key": row, "field": "n", "by": 1});
        let op = |row| serde_json::from_str::<JsonOp>(&op(row).to_string()).unwrap();
        let batch = parse_batch((0..ROWS).map(|row| op(format!("{row:02}"))));
        let call = RequestOptions { session: self.session, ..RequestOptions::default() };
        match replica.write(batch.unwrap(), false, &call).await {
            Ok(saved) => (self.session, self.saved) = (Some(saved.session), self.saved + 1),
            Err(error) => self.unknown += i128::from(error.outcome == Outcome::Unknown),
        }
    }
}

/// Lets the cluster converge, and returns the count, which a new replica reads from the bucket.
pub async fn check_final_count(machine: &Machine, writers: &[Writer]) -> i128 {
    machine.stop_preempting();
    pause(3000).await;
    let replica = replica(machine, Hold::Hot, 1 << 20).await;
    replica.ready().await;
    let count = strong_count(&replica).await;
    let expected = possible_counts(writers);
    assert!(expected.contains(&count), "the count is {count}, and not in {expected:?}");
    count
}

pub async fn strong_count(replica: &Replica) -> i128 {
    let answer = replica
        .read(&keys(), &RequestOptions { pull: Pull::Strong, ..RequestOptions::default() })
        .await;
    count_of(answer.unwrap().value.into_iter().flatten())
}

fn possible_counts(writers: &[Writer]) -> RangeInclusive<i128> {
    let saved = writers.iter().map(|writer| writer.saved).sum();
    saved..=saved + writers.iter().map(|writer| writer.unknown).sum::<i128>()
}
