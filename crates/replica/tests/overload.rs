//! Pulling must not wait behind reads, or behind work of a lower priority.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use object_store::memory::InMemory;
use tidemark_bucket::format::Settings;
use tidemark_bucket::{Bucket, Env, Host};
use tidemark_compactor::Compactor;
use tidemark_crdt::{Batch, Change, Json, Op, RowKey};
use tidemark_lsm::CompactionOptions;
use tidemark_replica::{Config, Hold, Pull, Replica, RequestOptions};

/// Keeps all work on the test's thread, so that the virtual clock waits for it.
struct Machine {
    random_calls: AtomicU64,
    /// Whether the machine is so busy that its background thread never gets a core.
    is_saturated: bool,
}

impl Machine {
    fn env(is_saturated: bool) -> Env {
        Env::new(Arc::new(Self {
            random_calls: AtomicU64::new(u64::from(is_saturated) << 32),
            is_saturated,
        }))
    }
}

#[allow(clippy::disallowed_methods, reason = "this is the tests' machine")]
impl Host for Machine {
    fn wall_clock_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.random_calls.fetch_add(1, Ordering::Relaxed).to_le_bytes())
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        if !self.is_saturated {
            tokio::spawn(task);
        }
    }
}

/// A replica on a machine with no idle core, and a compactor on a machine that has one.
async fn start() -> (Replica, Env, Compactor) {
    let store = Arc::new(InMemory::new());
    let bucket = Bucket::new(store.clone(), Machine::env(false));
    tidemark_bucket::init(&bucket, Settings::default()).await.unwrap();
    let config = tidemark_compactor::Config {
        name: "c".into(),
        tide_gap: None,
        compaction: CompactionOptions::COMPACTOR,
    };
    let compactor = Compactor::start(bucket.clone(), bucket, config).await.unwrap();

    let env = Machine::env(true);
    let disk = Bucket::local(Arc::new(InMemory::new()), env.clone());
    let config = Config { hold: Hold::Hot, ..Config::default() };
    let replica = Replica::start(Bucket::new(store, env.clone()), disk, config).await.unwrap();
    replica.ready().await;
    (replica, env, compactor)
}

fn key(row: usize) -> RowKey {
    RowKey::new("t", &row.to_string()).unwrap()
}

fn strong() -> RequestOptions {
    RequestOptions {
        pull: Pull::Strong,
        timeout: Duration::from_secs(20),
        ..RequestOptions::default()
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_tide_is_applied_while_the_background_thread_gets_no_core() {
    let (replica, _, _compactor) = start().await;
    let value = Json::of(&"x".repeat(3000)).unwrap();
    let change = Change::Set { field: "f".into(), value };
    let ops = (0..1000).map(|row| Op { row: key(row), change: change.clone() });
    replica
        .write(Batch::new(ops.collect()).unwrap(), false, &RequestOptions::default())
        .await
        .unwrap();
    assert!(replica.read(&[key(0)], &strong()).await.unwrap().value[0].is_some());
}

#[tokio::test(start_paused = true)]
async fn reads_that_have_waited_for_one_tide_do_not_all_run_before_other_tasks() {
    let ((replica, env, _compactor), served) = (start().await, Arc::new(AtomicUsize::new(0)));
    let read = |row| {
        let (replica, env_of_read, served) = (replica.clone(), env.clone(), served.clone());
        env.spawn(async move {
            replica.read(&[key(row)], &strong()).await.unwrap();
            let before = served.fetch_add(1, Ordering::Relaxed);
            env_of_read.spawn(async move { served.load(Ordering::Relaxed) - before }).await
        })
    };
    let most_in_a_row = join_all((0..500).map(read)).await.into_iter().max().unwrap();
    assert!(most_in_a_row < 50, "a task waited behind {most_in_a_row} reads");
}
