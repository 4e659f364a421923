//! Rows that are stored in parts, beside a compactor, on an in-memory bucket and a virtual clock.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_bucket::format::Settings;
use tidemark_bucket::{Bucket, Env, Host};
use tidemark_compactor::Compactor;
use tidemark_crdt::{Batch, Change, Json, Op, RowKey, RowValue, Text};
use tidemark_lsm::CompactionOptions;
use tidemark_replica::{Config, Error, Event, Hold, Pull, Replica, RequestOptions, Scan};
use tokio::time::{Instant, sleep};

const MEMBER_SIZE: usize = 1000;
/// A row of this many members is the largest that is read whole.
const MAX_MEMBERS: usize = 1000;
const ROUND_TRIP: Duration = Duration::from_millis(100);
const STRONG: RequestOptions = RequestOptions {
    session: None,
    other_sessions: Vec::new(),
    pull: Pull::Strong,
    timeout: Duration::from_secs(20),
};

/// Keeps all work on the test's thread, so that the virtual clock waits for it.
struct OneThread(AtomicU64);

#[allow(clippy::disallowed_methods, reason = "this is the tests' machine")]
impl Host for OneThread {
    fn wall_clock_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0.fetch_add(1, Ordering::Relaxed).to_le_bytes())
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

struct Database {
    store: Arc<dyn ObjectStore>,
    bucket: Bucket,
    _compactor: Compactor,
}

impl Database {
    async fn start() -> Self {
        Self::with_files_of(512 << 10).await
    }

    async fn with_files_of(file_size: usize) -> Self {
        let delays = ThrottleConfig {
            wait_get_per_call: ROUND_TRIP,
            wait_put_per_call: ROUND_TRIP,
            ..Default::default()
        };
        let env = Env::new(Arc::new(OneThread(AtomicU64::new(0))));
        let store = Arc::new(ThrottledStore::new(InMemory::new(), delays));
        let bucket = Bucket::new(store.clone(), env);
        let settings = Settings { snapshot_every: Duration::from_secs(1), ..Settings::default() };
        tidemark_bucket::init(&bucket, settings).await.unwrap();
        let effort = CompactionOptions { file_size, ..CompactionOptions::COMPACTOR };
        let config =
            tidemark_compactor::Config { name: "c".into(), tide_gap: None, compaction: effort };
        let compactor = Compactor::start(bucket.clone(), bucket.clone(), config).await.unwrap();
        Self { store, bucket, _compactor: compactor }
    }

    /// A replica whose row cache has room for about 200 members.
    async fn replica(&self, hold: Hold) -> Replica {
        self.replica_on(Arc::new(InMemory::new()), hold).await
    }

    async fn replica_on(&self, disk: Arc<dyn ObjectStore>, hold: Hold) -> Replica {
        let disk = Bucket::local(disk, self.bucket.env().clone());
        let max_row_size = MAX_MEMBERS * (MEMBER_SIZE + 3) + "s".len() + 4;
        let config = Config { hold, memory: 8 << 20, max_row_size, ..Config::default() };
        let replica = Replica::start(self.bucket.clone(), disk, config).await.unwrap();
        replica.ready().await;
        replica
    }
}

fn key(name: &str) -> RowKey {
    RowKey::new("t", name).unwrap()
}

fn member(n: usize) -> Text {
    format!("{n:05}{}", "x".repeat(MEMBER_SIZE - 5)).into()
}

fn add(n: usize) -> Change {
    Change::Add { field: "s".into(), member: member(n) }
}

fn remove(n: usize) -> Change {
    Change::Remove { field: "s".into(), member: member(n) }
}

fn batch(name: &str, changes: impl Iterator<Item = Change>) -> Batch {
    Batch::new(changes.map(|change| Op { row: key(name), change }).collect()).unwrap()
}

/// Makes `change` to each of the `members` of the row `name`.
async fn save(replica: &Replica, name: &str, members: Range<usize>, change: fn(usize) -> Change) {
    for members in members.collect::<Vec<_>>().chunks(500) {
        let batch = batch(name, members.iter().map(|&n| change(n)));
        replica.write(batch, false, &RequestOptions::default()).await.unwrap();
    }
}

async fn compaction() {
    sleep(Duration::from_secs(30)).await;
}

fn row_of(name: &str, members: impl IntoIterator<Item = usize>) -> Option<RowValue> {
    let members: Vec<_> = members.into_iter().map(member).collect();
    let sets = (!members.is_empty()).then(|| [("s".into(), members)].into())?;
    Some(RowValue { sets, ..RowValue::empty(&key(name)) })
}

async fn read_in_pages(
    replica: &Replica,
    name: &str,
    options: &RequestOptions,
) -> Option<RowValue> {
    let (mut row, mut after) = (None, None);
    loop {
        let page = replica.read_page(&key(name), after.as_ref(), 333, options).await.unwrap().value;
        if let Some(part) = page.row {
            row.get_or_insert_with(|| RowValue::empty(&key(name))).append(part);
        }
        let Some(next) = page.next else { return row };
        after = Some(next.to_string().parse().unwrap());
    }
}

/// Checks each kind of read, given that the row `m` has `members` and lies between `a` and `z`.
async fn check(replica: &Replica, members: &BTreeSet<usize>, options: &RequestOptions) {
    let (expected, fits) = (row_of("m", members.iter().copied()), members.len() <= MAX_MEMBERS);
    let (a, z) = (row_of("a", [0]), row_of("z", [0]));
    let read = replica.read(&["z", "m", "a", "m"].map(key), options).await.map(|it| it.value);
    let whole = vec![z.clone(), expected.clone(), a.clone(), expected.clone()];
    assert!(read == if fits { Ok(whole) } else { Err(Error::RowTooLarge(key("m"))) });
    assert!(read_in_pages(replica, "m", options).await == expected);

    let mut scan = Scan { prefix: RowKey::prefix("t", "").unwrap(), after: None, limit: 3 };
    let page = replica.scan(&scan, options).await.unwrap().value;
    let rows: Vec<_> = [a, expected.filter(|_| fits), z].into_iter().flatten().collect();
    assert!(page.rows == rows && page.next.is_none());
    assert_eq!(page.too_large, if fits { vec![] } else { vec!["m"] });
    (scan.after, scan.limit) = (Some(key("a")), 1);
    let next = replica.scan(&scan, options).await.unwrap().value.next;
    assert_eq!(next, (!members.is_empty()).then(|| "m".into()));
}

#[tokio::test(start_paused = true)]
async fn every_read_is_right_while_a_row_grows_past_the_limit_and_shrinks() {
    let database = Database::start().await;
    let replicas = [database.replica(Hold::Hot).await, database.replica(Hold::All).await];
    save(&replicas[0], "a", 0..1, add).await;
    save(&replicas[0], "z", 0..1, add).await;
    let mut members = BTreeSet::new();
    let steps = [
        (true, 0..150),
        (true, 150..1000),
        (true, 1000..1001),
        (true, 1001..3000),
        (false, 0..1999),
        (false, 2999..3000),
        (false, 1999..2999),
    ];
    for (step, (is_add, range)) in steps.into_iter().enumerate() {
        let writer = &replicas[step % 2];
        save(writer, "m", range.clone(), if is_add { add } else { remove }).await;
        for n in range {
            if is_add {
                members.insert(n)
            } else {
                members.remove(&n)
            };
        }
        // The writer first shows its own segments, then the tides, and then the snapshot.
        check(writer, &members, &RequestOptions::default()).await;
        for _ in 0..2 {
            let mut digests = BTreeSet::new();
            for replica in &replicas {
                check(replica, &members, &STRONG).await;
                digests.insert(replica.digest(&STRONG).await.unwrap().value.digest);
            }
            assert_eq!(digests.len(), 1);
            compaction().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_digest_of_a_row_in_parts_is_that_of_its_whole_value() {
    let database = Database::start().await;
    let replica = database.replica(Hold::Hot).await;
    let changes: [fn(usize) -> Change; 5] = [
        add,
        |n| Change::Add { field: format!("t{}", n % 3).into(), member: member(n) },
        |n| Change::Set { field: format!("r{n}").into(), value: Json::of(&member(n)).unwrap() },
        |n| Change::Incr { field: format!("c{n}").into(), by: -1 },
        |n| Change::set(format!("r{}", 2 * n).into(), Json::of(&n).unwrap(), Some(n as i64)),
    ];
    for change in changes {
        save(&replica, "m", 0..700, change).await;
        compaction().await;
        let row = read_in_pages(&replica, "m", &STRONG).await.unwrap();
        let hash = xxhash_rust::xxh3::xxh3_128(&postcard::to_stdvec(&row).unwrap());
        let digest = replica.digest(&STRONG).await.unwrap().value;
        assert_eq!((digest.digest, digest.rows), (format!("{hash:032x}"), 1));
    }
}

#[tokio::test(start_paused = true)]
async fn if_exists_finds_the_last_member_of_a_large_row_wherever_that_is() {
    let database = Database::start().await;
    let replica = database.replica(Hold::Hot).await;
    let guarded = async |changes: Vec<Change>| {
        let written =
            replica.write(batch("m", changes.into_iter()), true, &RequestOptions::default()).await;
        written.map(drop).map_err(|failure| failure.error)
    };
    let refused = Err(Error::NoSuchRow(key("m")));
    save(&replica, "m", 0..2000, add).await;
    compaction().await;
    for first in [0, 500, 1000, 1499] {
        assert_eq!(guarded((first..first + 500).map(remove).collect()).await, Ok(()));
    }

    assert_eq!(guarded(vec![remove(1999)]).await, Ok(()));
    assert_eq!(guarded(vec![add(0)]).await, refused);

    save(&replica, "m", 0..2000, add).await;
    compaction().await;
    assert_eq!(guarded(vec![Change::Delete]).await, Ok(()));
    assert_eq!(guarded(vec![add(0)]).await, refused);
    save(&replica, "m", 5000..5001, add).await;
    assert_eq!(guarded(vec![add(1)]).await, Ok(()));
    assert!(replica.read(&[key("m")], &STRONG).await.unwrap().value == [row_of("m", [1, 5000])]);
}

#[tokio::test(start_paused = true)]
async fn a_watch_names_a_row_that_is_too_large_and_goes_on() {
    let database = Database::start().await;
    let replica = database.replica(Hold::Hot).await;
    save(&replica, "m", 0..2000, add).await;
    compaction().await;
    let prefix = RowKey::prefix("t", "").unwrap();
    let mut watch = replica.watch(prefix, None, &RequestOptions::default()).await.unwrap();
    save(&replica, "m", 0..1, remove).await;
    save(&replica, "z", 0..1, add).await;
    let mut named = BTreeSet::new();
    loop {
        match watch.next().await.unwrap() {
            Event::TooLarge { key, .. } => drop(named.insert(key)),
            Event::Change { row, .. } => break assert!(row == row_of("z", [0])),
            _ => {}
        }
    }
    assert_eq!(named, [key("m")].into());
}

/// Stores a large row `m`. Returns its writer, and a replica whose link takes `per_byte`.
async fn large_row_behind_slow_link(database: &Database, per_byte: Duration) -> [Replica; 2] {
    let writer = database.replica(Hold::Hot).await;
    // Members that do not compress.
    let random = |n: usize| {
        let words = (0..MEMBER_SIZE / 16).map(|i| (n * 100 + i).to_le_bytes());
        let words = words.map(|word| format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&word)));
        Change::Add { field: "s".into(), member: words.collect::<String>().into() }
    };
    save(&writer, "m", 0..8000, random).await;
    compaction().await;

    let link = ThrottleConfig { wait_get_per_byte: per_byte, ..Default::default() };
    let env = database.bucket.env();
    let bucket =
        Bucket::new(Arc::new(ThrottledStore::new(database.store.clone(), link)), env.clone());
    let disk = Bucket::local(Arc::new(InMemory::new()), env.clone());
    let config = Config { hold: Hold::Hot, memory: 8 << 20, ..Config::default() };
    let replica = Replica::start(bucket, disk, config).await.unwrap();
    replica.ready().await;
    [writer, replica]
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_falls_behind_a_busy_large_row_stops_fetching_it() {
    let database = Database::start().await;
    // The row takes just over 4 s, so no heartbeat cancels its read.
    let [writer, replica] = large_row_behind_slow_link(&database, Duration::from_micros(14)).await;
    let prefix = RowKey::prefix("t", "").unwrap();
    let mut watch = replica.watch(prefix, None, &RequestOptions::default()).await.unwrap();
    let watching = async {
        while !matches!(watch.next().await.expect("the watch goes on"), Event::TooLarge { .. }) {}
    };

    let write = async |n: usize| {
        sleep(Duration::from_millis(50) * n as u32).await;
        save(&writer, "m", n..n + 1, add).await
    };
    let writing = join_all((0..400).map(write));
    tokio::select! {
        biased;
        () = watching => {}
        _ = writing => panic!("the watch still fetches the row"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_names_a_large_row_that_it_cannot_fetch_in_time_and_goes_on() {
    let database = Database::start().await;
    // The row takes over 5 s.
    let [writer, replica] = large_row_behind_slow_link(&database, Duration::from_micros(15)).await;
    let prefix = RowKey::prefix("t", "").unwrap();
    let mut watch = replica.watch(prefix, None, &RequestOptions::default()).await.unwrap();
    // Only the first change to the row is waited for.
    for (round, limit) in [(0, 10), (1, 3), (2, 3)] {
        save(&writer, "m", round..round + 1, add).await;
        save(&writer, "z", round..round + 1, add).await;
        let (mut named, began) = (BTreeSet::new(), Instant::now());
        loop {
            match watch.next().await.expect("the watch goes on") {
                Event::TooLarge { key, .. } => drop(named.insert(key)),
                Event::Change { row, .. } => break assert!(row == row_of("z", 0..=round)),
                _ => {}
            }
        }
        assert_eq!(named, [key("m")].into());
        assert!(began.elapsed().as_secs() < limit, "round {round}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_neighbour_nor_a_refusal_waits_for_the_parts_of_a_large_row() {
    let database = Database::start().await;
    let writer = database.replica(Hold::Hot).await;
    for (name, members) in [("a", 1), ("m", 4000), ("z", 1)] {
        save(&writer, name, 0..members, add).await;
    }
    compaction().await;
    let reader = database.replica(Hold::Hot).await;
    compaction().await;
    // The directory is read twice: for the row cache, and then for streaming.
    for (name, is_read, round_trips) in [("a", true, 1), ("m", false, 2), ("z", true, 1)] {
        let began = Instant::now();
        assert_eq!(reader.read(&[key(name)], &RequestOptions::default()).await.is_ok(), is_read);
        assert!(began.elapsed() <= round_trips * ROUND_TRIP, "{name} took {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn many_split_rows_are_not_fetched_one_after_another() {
    let database = Database::with_files_of(CompactionOptions::COMPACTOR.file_size).await;
    let writer = database.replica(Hold::Hot).await;
    let names: Vec<_> = (10..50).map(|n| n.to_string()).collect();
    for name in &names {
        save(&writer, name, 0..150, add).await;
    }
    compaction().await;
    let reader = database.replica(Hold::Hot).await;
    let options = RequestOptions { timeout: 10 * ROUND_TRIP, ..RequestOptions::default() };
    let keys: Vec<_> = names.iter().map(|name| key(name)).collect();
    assert_eq!(reader.read(&keys, &options).await.unwrap().value.iter().flatten().count(), 40);
    let scan = Scan { prefix: RowKey::prefix("t", "").unwrap(), after: None, limit: 100 };
    assert_eq!(reader.scan(&scan, &options).await.unwrap().value.rows.len(), 40);
}

#[tokio::test(start_paused = true)]
async fn the_files_of_one_row_are_not_fetched_one_after_another() {
    let database = Database::with_files_of(64 << 10).await;
    save(&database.replica(Hold::Hot).await, "m", 0..MAX_MEMBERS, add).await;
    compaction().await;
    let reader = database.replica(Hold::Hot).await;
    let options = RequestOptions { timeout: 8 * ROUND_TRIP, ..RequestOptions::default() };
    let answer = reader.read(&[key("m")], &options).await.unwrap();
    assert!(answer.cold && answer.value == [row_of("m", 0..MAX_MEMBERS)]);
}

#[tokio::test(start_paused = true)]
async fn many_readers_do_not_all_read_the_disk_at_once() {
    let database = Database::with_files_of(CompactionOptions::COMPACTOR.file_size).await;
    let writer = database.replica(Hold::Hot).await;
    let keys: Vec<_> = (10..74).map(|n| key(&n.to_string())).collect();
    for key in &keys {
        save(&writer, key.key(), 0..150, add).await;
    }
    compaction().await;
    let disk_time = Duration::from_millis(10);
    let delays = ThrottleConfig { wait_get_per_call: disk_time, ..Default::default() };
    let disk = Arc::new(ThrottledStore::new(InMemory::new(), delays));
    let reader = database.replica_on(disk, Hold::All).await;
    compaction().await;

    let (began, options) = (Instant::now(), RequestOptions::default());
    let reads = join_all(keys.chunks(1).map(|key| reader.read(key, &options))).await;
    assert!(reads.into_iter().all(|answer| !answer.unwrap().cold));
    // The parts of 64 rows, 16 at a time.
    assert!((4 * disk_time..=10 * disk_time).contains(&began.elapsed()), "{:?}", began.elapsed());
}
