//! The commands beside real replicas and a real compactor with a `keep` of zero.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::Mutex;
use tidemark_admin::repair::{Remedy, repair};
use tidemark_admin::status::status;
use tidemark_admin::verify::verify;
use tidemark_admin::{export, import};
use tidemark_bucket::format::Settings;
use tidemark_bucket::{Bucket, Env, ObjectKey};
use tidemark_compactor::Compactor;
use tidemark_crdt::{Batch, Position, RowValue};
use tidemark_lsm::CompactionOptions;
use tidemark_replica::{Config, Hold, Pull, Replica, RequestOptions};
use tokio::time::sleep;

use crate::test_db::{export_with, incr, row};

const ROWS: usize = 20_000;

pub struct Cluster(pub InMemory);

impl Cluster {
    /// A database of imported counters, all at 0.
    pub async fn new() -> Self {
        let cluster = Self(InMemory::new());
        let snapshot_every = Duration::from_millis(300);
        let settings = Settings { snapshot_every, keep: Duration::ZERO, ..Settings::default() };
        tidemark_bucket::init(&cluster.connect(0), settings).await.unwrap();
        let line = |n| format!(r#"{{"table":"t","key":"k{n}","counters":{{"n":0}}}}"#) + "\n";
        let input = Cursor::new((0..ROWS).map(line).collect::<String>());
        let options = import::Options { file_size: 4 << 10, ..import::Options::default() };
        import::import(&cluster.connect(0), input, None, &options, Arc::new(())).await.unwrap();
        cluster
    }

    pub fn connect(&self, millis: u64) -> Bucket {
        let wait = Duration::from_millis(millis);
        let delays = ThrottleConfig {
            wait_get_per_call: wait,
            wait_put_per_call: wait,
            ..Default::default()
        };
        Bucket::new(Arc::new(ThrottledStore::new(self.0.clone(), delays)), Env::system(1))
    }

    pub async fn compactor(&self) -> Compactor {
        let compaction = CompactionOptions { file_size: 4 << 10, ..CompactionOptions::COMPACTOR };
        let config = tidemark_compactor::Config { name: "c".into(), tide_gap: None, compaction };
        Compactor::start(self.connect(5), self.connect(5), config).await.unwrap()
    }

    pub async fn replica(&self) -> Replica {
        let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(1));
        let config = Config { hold: Hold::Hot, ..Config::default() };
        let replica = Replica::start(self.connect(10), disk, config).await.unwrap();
        replica.ready().await;
        replica
    }

    /// Saves one segment for each of `keys` while there is no gatherer, and stops their replica.
    pub async fn leave_ungathered(&self, keys: &[&str]) -> Vec<Position> {
        let (compactor, owner) = (self.compactor().await, self.replica().await);
        drop(compactor);
        let mut slots = Vec::new();
        for &key in keys {
            slots.push(save(&owner, &[key.into()]).await.unwrap());
        }
        slots
    }
}

pub async fn save(replica: &Replica, keys: &[String]) -> Option<Position> {
    let batch = Batch::new(keys.iter().map(|key| incr(key, 1)).collect()).unwrap();
    loop {
        match replica.write(batch.clone(), false, &RequestOptions::default()).await {
            Ok(saved) => return Some(saved.position),
            Err(failure) if failure.outcome == tidemark_replica::Outcome::Refused => {}
            Err(_) => return None,
        }
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn under_load_an_export_is_exactly_its_version_and_verify_finds_nothing() {
    let cluster = Cluster::new().await;
    let _compactor = cluster.compactor().await;
    let (bucket, stop) = (cluster.connect(40), Arc::new(Mutex::new(false)));
    let (mut writers, last_saved) = (Vec::new(), Arc::new(Mutex::new(BTreeMap::new())));
    for mut next in [0, 5] {
        let (replica, stop) = (cluster.replica().await, stop.clone());
        let last_saved = last_saved.clone();
        writers.push(tokio::spawn(async move {
            let mut saved = Vec::new();
            while !*stop.lock() {
                let keys: Vec<_> =
                    (next..next + 200).map(|n| format!("k{}", n * 7919 % ROWS)).collect();
                let position = save(&replica, &keys).await.expect("the bucket is healthy");
                last_saved.lock().insert(position.log, position);
                saved.push((position, keys));
                next += 200;
            }
            saved
        }));
    }

    let mut exports = Vec::new();
    for _ in 0..5 {
        let before = status(&bucket).await.unwrap();
        let (options, saved_before) = (export::Options::default(), last_saved.lock().clone());
        let (text, done) = export_with(&bucket, &options, Arc::new(())).await.unwrap();
        assert!(done.tide >= before.tide && before.logs.len() == 2);
        assert!(saved_before.values().all(|&position| done.vector.includes(position)));
        exports.push((text, done.vector));
        assert_eq!(verify(&bucket, Arc::new(())).await.unwrap().problems, []);
    }
    *stop.lock() = true;
    let saved: Vec<_> = futures::future::try_join_all(writers).await.unwrap().concat();

    for (text, vector) in exports {
        let mut expected: BTreeMap<_, i128> = (0..ROWS).map(|n| (format!("k{n}"), 0)).collect();
        for (_, keys) in saved.iter().filter(|(position, _)| vector.includes(*position)) {
            keys.iter().for_each(|key| *expected.get_mut(key).unwrap() += 1);
        }
        let rows = text.lines().map(|line| serde_json::from_str::<RowValue>(line).unwrap());
        assert!(rows.map(|row| (row.key.to_string(), row.counters["n"])).eq(expected));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_repair_only_the_bad_segment_is_lost_and_strong_reads_work_again() {
    let cluster = Cluster::new().await;
    let slots = cluster.leave_ungathered(&["k1", "k2", "k3"]).await;
    let bucket = cluster.connect(0);
    let [segment, carrier] = [slots[1], slots[1].next()].map(ObjectKey::Segment);
    for key in [segment, carrier] {
        bucket.put(key, "not what was saved, and no seal".into()).await.unwrap();
    }

    let (_compactor, reader) = (cluster.compactor().await, cluster.replica().await);
    let findings = repair(&bucket, true, Arc::new(())).await.unwrap();
    let bad = slots[1].seq..=slots[1].seq;
    assert!(matches!(&findings[0].remedy, Remedy::Skip { slots, .. } if *slots == bad));

    let strong = RequestOptions { pull: Pull::Strong, ..RequestOptions::default() };
    let rows = reader.read(&["k1", "k2", "k3"].map(row), &strong).await.unwrap().value;
    assert!(rows.iter().flatten().map(|row| row.counters["n"]).eq([1, 0, 1]));
    assert_eq!(verify(&bucket, Arc::new(())).await.unwrap().problems, []);
}
