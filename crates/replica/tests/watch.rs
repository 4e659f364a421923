//! Watches that are cut off, slow or far away, on an in-memory bucket and a virtual clock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_bucket::format::Settings;
use tidemark_bucket::{Bucket, Env};
use tidemark_crdt::{Batch, Change, Json, Op, RowKey};
use tidemark_replica::{
    Bookmark, Config, Error, Event, Hold, Replica, RequestOptions, Scan, Watch,
};
use tokio::time::{Instant, sleep, timeout};

const MINUTE: Duration = Duration::from_secs(60);

/// A writer near the bucket, and a far replica to watch.
struct Pair {
    near: Replica,
    far: Replica,
    far_link: Arc<ThrottledStore<InMemory>>,
}

fn delays(wait: Duration) -> ThrottleConfig {
    ThrottleConfig { wait_get_per_call: wait, wait_put_per_call: wait, ..Default::default() }
}

impl Pair {
    async fn start(far_config: Config) -> Self {
        let store = InMemory::new();
        let link = |millis| {
            Arc::new(ThrottledStore::new(store.clone(), delays(Duration::from_millis(millis))))
        };
        let bucket = |link| Bucket::new(link, Env::system(0));
        tidemark_bucket::init(&bucket(link(0)), Settings::default()).await.unwrap();
        let start = async |link, config| {
            let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
            let config = Config { hold: Hold::Hot, ..config };
            let replica = Replica::start(bucket(link), disk, config).await.unwrap();
            replica.ready().await;
            replica
        };
        let (near, far_link) = (start(link(20), Config::default()).await, link(300));
        Self { near, far: start(far_link.clone(), far_config).await, far_link }
    }

    /// Sets `fields` registers of `bytes` bytes in each of the rows `keys`, in one write.
    async fn set(&self, keys: impl IntoIterator<Item = usize>, fields: usize, bytes: usize) {
        let value = Json::of(&"v".repeat(bytes)).unwrap();
        let mut ops = Vec::new();
        for key in keys {
            ops.extend((0..fields).map(|field| Op {
                row: RowKey::new("t", &key.to_string()).unwrap(),
                change: Change::Set { field: format!("f{field}").into(), value: value.clone() },
            }));
        }
        self.near.write(Batch::new(ops).unwrap(), false, &RequestOptions::default()).await.unwrap();
    }
}

async fn watch(replica: &Replica, resume: Option<Bookmark>) -> Result<Watch, Error> {
    replica.watch(RowKey::prefix("t", "").unwrap(), resume, &RequestOptions::default()).await
}

/// Follows `watch` until it has reported `count` rows or has ended, pausing after each change.
async fn follow(watch: &mut Watch, count: usize, pause: Duration) -> (BTreeSet<RowKey>, Bookmark) {
    let (mut keys, mut last) = (BTreeSet::new(), None);
    let deadline = Instant::now() + 5 * MINUTE;
    while keys.len() < count
        && let Some(event) = watch.next().await
    {
        assert!(Instant::now() < deadline, "it neither ends nor tells more than {}", keys.len());
        match event {
            Event::Change { key, bookmark, .. } => {
                keys.insert(key);
                last = Some(bookmark);
                sleep(pause).await;
            }
            Event::Progress { bookmark } => last = Some(bookmark),
            other => panic!("{other:?}"),
        }
    }
    (keys, last.unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_watch_ends_when_its_replica_is_cut_off_and_not_when_it_is_idle() {
    let pair = Pair::start(Config::default()).await;
    let mut stream = watch(&pair.far, None).await.unwrap();
    assert!(timeout(MINUTE, follow(&mut stream, 1, Duration::ZERO)).await.is_err());

    pair.far_link.config_mut(|config| *config = delays(60 * MINUTE));
    let cut = Instant::now();
    // Requests that are already on their way still get an answer.
    sleep(Duration::from_secs(1)).await;
    pair.set([1], 1, 1).await;
    let (told, bookmark) = count_until_end(&mut stream).await;
    assert!(told == 0 && cut.elapsed() < Duration::from_secs(6), "{:?}", cut.elapsed());
    assert_eq!(watch(&pair.far, bookmark).await.err(), Some(Error::BucketUnreachable));
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_begins_during_a_cut_ends_as_early() {
    let pair = Pair::start(Config::default()).await;
    pair.far_link.config_mut(|config| *config = delays(60 * MINUTE));
    let cut = Instant::now();
    sleep(Duration::from_millis(1200)).await;
    let mut stream = watch(&pair.far, None).await.unwrap();
    count_until_end(&mut stream).await;
    assert!(cut.elapsed() < Duration::from_secs(6), "{:?}", cut.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_has_been_quiet_resumes_from_the_text_of_its_last_bookmark() {
    let pair = Pair::start(Config::default()).await;
    let mut stream = watch(&pair.far, None).await.unwrap();
    let mut ids = Vec::new();
    while ids.len() < 3 {
        let Some(Event::Progress { bookmark }) = stream.next().await else { panic!("a change") };
        ids.push(bookmark.to_string());
    }
    let (first, last) = (ids[0].parse::<Bookmark>().unwrap(), ids[2].parse::<Bookmark>().unwrap());
    assert!(last.tide() > first.tide());

    pair.set([1], 1, 1).await;
    sleep(Duration::from_secs(5)).await;
    let mut resumed = watch(&pair.near, Some(last)).await.unwrap();
    assert_eq!(follow(&mut resumed, 1, Duration::ZERO).await.0.len(), 1);
}

/// Counts the changes until `watch` ends.
async fn count_until_end(watch: &mut Watch) -> (usize, Option<Bookmark>) {
    let (mut told, mut last) = (0, None);
    let all = async {
        while let Some(event) = watch.next().await {
            match event {
                Event::Progress { bookmark } => last = Some(bookmark),
                _ => told += 1,
            }
        }
    };
    timeout(MINUTE, all).await.expect("the watch to end");
    (told, last)
}

#[tokio::test(start_paused = true)]
async fn one_write_to_more_large_rows_than_a_read_may_have_is_reported() {
    let pair = Pair::start(Config::default()).await;
    for key in 0..36 {
        pair.set([key], 60, 65_000).await;
    }
    sleep(Duration::from_secs(5)).await;
    let mut stream = watch(&pair.far, None).await.unwrap();
    pair.set(0..37, 1, 65_000).await;
    assert_eq!(follow(&mut stream, 37, Duration::ZERO).await.0.len(), 37);
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_can_read_no_row_ends_and_misses_nothing_elsewhere() {
    let pair = Pair::start(Config { answer_memory: 256 << 10, ..Config::default() }).await;
    pair.set([0], 10, 65_000).await;
    sleep(Duration::from_secs(5)).await;
    let scan = Scan { prefix: RowKey::prefix("t", "").unwrap(), after: None, limit: 1 };
    let _uses_the_budget = pair.far.scan(&scan, &RequestOptions::default()).await.unwrap();

    let mut stream = watch(&pair.far, None).await.unwrap();
    pair.set([0], 1, 1).await;
    let (told, bookmark) = count_until_end(&mut stream).await;
    assert_eq!(told, 0);
    let mut resumed = watch(&pair.near, bookmark).await.unwrap();
    assert_eq!(follow(&mut resumed, 1, Duration::ZERO).await.0.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_lags_ends_but_always_gets_further() {
    let pair = Pair::start(Config::default()).await;
    let mut stream = watch(&pair.far, None).await.unwrap();
    for tide in 0..30 {
        pair.set(tide * 10..(tide + 1) * 10, 1, 1).await;
        sleep(Duration::from_secs(1)).await;
    }
    let (mut told, bookmark) = follow(&mut stream, 300, Duration::from_millis(100)).await;
    assert!(told.len() < 300, "a watch that is 20 s behind must end");

    let mut resumed = watch(&pair.far, Some(bookmark)).await.unwrap();
    told.extend(follow(&mut resumed, 300 - told.len(), Duration::ZERO).await.0);
    assert_eq!(told.len(), 300);
}

#[tokio::test(start_paused = true)]
async fn watches_that_are_not_read_hold_little_memory() {
    let pair = Pair::start(Config::default()).await;
    let mut streams = Vec::new();
    for _ in 0..20 {
        streams.push(watch(&pair.far, None).await.unwrap());
    }
    pair.set(0..60, 1, 60_000).await;
    for stream in &mut streams {
        follow(stream, 1, Duration::ZERO).await;
    }
    sleep(Duration::from_secs(1)).await;
    let used = pair.far.answer_budget().used();
    assert!((1..=20 << 19).contains(&used), "{used}");
    drop(streams);
    assert_eq!(pair.far.answer_budget().used(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_watch_of_keys_needs_no_read_and_no_memory_for_rows() {
    let pair = Pair::start(Config { answer_memory: 256 << 10, ..Config::default() }).await;
    pair.set([0], 10, 65_000).await;
    sleep(Duration::from_secs(5)).await;
    let prefix = RowKey::prefix("t", "").unwrap();
    let scan = Scan { prefix: prefix.clone(), after: None, limit: 1 };
    let _uses_the_budget = pair.far.scan(&scan, &RequestOptions::default()).await.unwrap();

    let mut stream = pair.far.watch_keys(prefix, None, &RequestOptions::default()).await.unwrap();
    pair.set(0..200, 1, 1).await;
    let mut keys = BTreeSet::new();
    while keys.len() < 200 {
        match timeout(MINUTE, stream.next()).await.unwrap().unwrap() {
            Event::Key { key, .. } => assert!(keys.insert(key)),
            other => assert!(matches!(other, Event::Progress { .. }), "{other:?}"),
        }
    }
}

/// The first change after `bookmark`, from a watch that is then dropped.
async fn take_one(replica: &Replica, bookmark: Bookmark) -> (RowKey, Bookmark) {
    let mut stream = watch(replica, Some(bookmark.to_string().parse().unwrap())).await.unwrap();
    let (mut keys, bookmark) = follow(&mut stream, 1, Duration::ZERO).await;
    (keys.pop_first().unwrap(), bookmark)
}

#[tokio::test(start_paused = true)]
async fn a_client_that_leaves_after_each_event_gets_each_row_once() {
    let pair = Pair::start(Config::default()).await;
    let first = watch(&pair.near, None).await.unwrap().next().await;
    let Some(Event::Progress { mut bookmark }) = first else { panic!("{first:?}") };
    pair.set(0..150, 1, 1).await;
    sleep(Duration::from_secs(5)).await;
    let mut told = BTreeSet::new();
    for replica in [&pair.near, &pair.far].into_iter().cycle().take(150) {
        // This sorts last, and must not come first for being the replica's own.
        pair.set([999], 1, 1).await;
        let key;
        (key, bookmark) = take_one(replica, bookmark).await;
        assert!(key.key() != "999" && told.insert(key.clone()), "{key:?} after {}", told.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_bookmark_from_amid_a_tide_skips_no_row_of_a_wider_watch() {
    let pair = Pair::start(Config::default()).await;
    let prefix = RowKey::prefix("t", "5").unwrap();
    let mut narrow = pair.far.watch(prefix, None, &RequestOptions::default()).await.unwrap();
    pair.set(0..100, 1, 1).await;
    let (_, bookmark) = follow(&mut narrow, 5, Duration::ZERO).await;
    let mut wide = watch(&pair.far, Some(bookmark)).await.unwrap();
    assert_eq!(follow(&mut wide, 100, Duration::ZERO).await.0.len(), 100);
}
