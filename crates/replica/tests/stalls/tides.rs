//! Reads and watches over many tides, or over files that are swept.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use tidemark_bucket::Prefix;
use tidemark_bucket::format::Settings;
use tidemark_crdt::{Batch, Change, Json, Op, RowKey};
use tidemark_replica::{Bookmark, Config, Event, Replica, RequestOptions, Scan, Watch};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{Database, Link, SECOND, hot, key};

const FAR: Duration = Duration::from_millis(300);

/// A database in which no fold comes within a test. Without a compactor, a replica would fold.
async fn unfolded(config: Config) -> (Database, Replica, Arc<Link>) {
    let settings =
        Settings { snapshot_every: 3600 * SECOND, keep: 15 * SECOND, ..Settings::default() };
    let database = Database::start(settings, true).await;
    let (replica, link) = database.replica(Arc::new(InMemory::new()), config).await;
    (database, replica, link)
}

/// Adds `count` tides, each with a row before `m` and a row after it.
async fn add_tides(database: &Database, count: usize, bytes: usize) {
    for _ in 0..count {
        database.set(["a", "z"].map(key), bytes).await;
        sleep(SECOND / 5).await;
    }
}

async fn watch(replica: &Replica, prefix: &str, resume: Option<Bookmark>) -> (Watch, Bookmark) {
    let prefix = RowKey::prefix("t", prefix).unwrap();
    let mut watch = replica.watch(prefix, resume, &RequestOptions::default()).await.unwrap();
    let Some(Event::Progress { bookmark }) = watch.next().await else { panic!("no id") };
    (watch, bookmark)
}

fn page(limit: usize) -> Scan {
    Scan { prefix: RowKey::prefix("t", "").unwrap(), after: None, limit }
}

#[tokio::test(start_paused = true)]
async fn scans_count_the_blocks_that_they_hold_of_each_tide() {
    let (database, replica, link) = unfolded(hot(64 << 10)).await;
    add_tides(&database, 100, 10_000).await;
    *link.range_delay.lock() = FAR;
    let used = async {
        let mut most = 0;
        for _ in 0..200 {
            sleep(SECOND / 100).await;
            most = most.max(replica.answer_budget().used());
        }
        most
    };
    let (page, options) = (page(10), RequestOptions::default());
    let (answer, used) = tokio::join!(replica.scan(&page, &options), used);
    assert_eq!(answer.unwrap().value.rows.len(), 2);
    assert!(used > 100 * 10_000, "{used}");
}

#[tokio::test(start_paused = true)]
async fn with_little_memory_a_read_fetches_only_from_the_tides_that_may_have_its_row() {
    let (database, replica, link) = unfolded(hot(64 << 10)).await;
    database.set([key("m")], 16).await;
    add_tides(&database, 800, 100).await;
    sleep(10 * SECOND).await;
    let before = link.range_gets.load(Relaxed);
    let answer = replica.read(&[key("m")], &RequestOptions::default()).await.unwrap();
    let gets = link.range_gets.load(Relaxed) - before;
    assert!(answer.value[0].is_some() && gets < 30, "{gets} GETs");
}

#[tokio::test(start_paused = true)]
async fn small_scans_fetch_only_from_the_tides_that_may_have_their_rows() {
    let (database, replica, link) = unfolded(hot(64 << 10)).await;
    // The first and the last key of each tide rule nothing out.
    let name = |number: usize| format!("m{number:03}");
    for tide in 0..800 {
        database.set([key("a"), key(name(tide * 37 % 800)), key("z")], 1000).await;
        sleep(SECOND / 5).await;
    }
    sleep(10 * SECOND).await;
    *link.range_delay.lock() = SECOND / 5;
    let options = RequestOptions::default();
    let check = async |scan: Scan, expected: Range<usize>| {
        let rows = replica.scan(&scan, &options).await.unwrap().value.rows;
        let keys: Vec<_> = rows.iter().map(|row| row.key.to_string()).collect();
        assert_eq!(keys, Vec::from_iter(expected.map(name)));
    };
    let within =
        |prefix: &str, limit| Scan { prefix: RowKey::prefix("t", prefix).unwrap(), ..page(limit) };
    let before = link.range_gets.load(Relaxed);
    join_all((0..10).map(async |at| {
        let after = Scan { after: Some(key(name(at * 70))), ..page(10) };
        tokio::join!(
            check(within(&format!("m{at:02}"), 100), at * 10..at * 10 + 10),
            check(after, at * 70 + 1..at * 70 + 11),
        )
    }))
    .await;
    let gets = link.range_gets.load(Relaxed) - before;
    assert!(gets < 1500, "{gets} GETs");

    // This scan goes on beyond the tides that it opens at first.
    check(within("m", 800), 0..800).await;
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_resumes_far_back_tells_the_first_change_before_it_has_listed_the_rest() {
    let (database, replica, link) = unfolded(hot(1 << 20)).await;
    let (_, bookmark) = watch(&replica, "m", None).await;
    database.set([key("m")], 16).await;
    add_tides(&database, 500, 2000).await;
    *link.range_delay.lock() = FAR;
    let prefix = RowKey::prefix("t", "m").unwrap();
    let options = RequestOptions::default();
    let mut resumed = replica.watch_keys(prefix, Some(bookmark), &options).await.unwrap();
    let change = async { while !matches!(resumed.next().await.unwrap(), Event::Key { .. }) {} };
    timeout(3 * SECOND, change).await.expect("the change");
}

#[tokio::test(start_paused = true)]
async fn a_watch_whose_fetches_hang_sends_its_id_until_it_ends_and_no_reset() {
    // In the first case the watch waits for keys, and in the second for a row.
    for is_resumed in [true, false] {
        let (database, replica, link) = unfolded(hot(64 << 10)).await;
        let (_, bookmark) = watch(&replica, "a", None).await;
        add_tides(&database, 50, 100).await;
        *link.range_delay.lock() = 3600 * SECOND;
        let (mut stream, _) = watch(&replica, "a", is_resumed.then_some(bookmark)).await;
        let began = Instant::now();
        let listen = async {
            let limit = Duration::from_millis(5010);
            while let Some(event) = timeout(limit, stream.next()).await.expect("an id") {
                assert!(matches!(event, Event::Progress { .. }), "{event:?}");
                assert!(began.elapsed() < 20 * SECOND, "it does not end");
            }
        };
        let write = async {
            sleep(2 * SECOND).await;
            database.set([key("a")], 16).await;
        };
        tokio::join!(listen, write);
    }
}

#[tokio::test(start_paused = true)]
async fn backlogs_leave_the_memory_that_a_read_needs() {
    let config = Config { answer_memory: 4 << 20, ..hot(256 << 20) };
    let (database, replica, _) = unfolded(config).await;
    let (_, bookmark) = watch(&replica, "", None).await;
    for first in (0..3000).step_by(1000) {
        database.set((first..first + 1000).map(|row| key(format!("{row:0200}"))), 16).await;
    }
    database.set((0..50).map(|row| key(format!("z{row}"))), 20_000).await;
    sleep(5 * SECOND).await;

    // Each lists keys for as long as it has room, and is then not read any more.
    let (prefix, options) = (RowKey::prefix("t", "").unwrap(), RequestOptions::default());
    let mut stalled = Vec::new();
    for _ in 0..40 {
        let mut watch =
            replica.watch_keys(prefix.clone(), Some(bookmark.clone()), &options).await.unwrap();
        while !matches!(watch.next().await.unwrap(), Event::Key { .. }) {}
        stalled.push(watch);
    }
    let large = Scan { prefix: RowKey::prefix("t", "z").unwrap(), ..page(50) };
    assert_eq!(replica.scan(&large, &options).await.unwrap().value.rows.len(), 50);
    let (mut stream, _) = watch(&replica, "z", Some(bookmark)).await;
    assert!(matches!(stream.next().await, Some(Event::Change { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_scan_and_a_digest_end_although_their_files_are_swept_sooner_than_they_take() {
    let settings =
        Settings { snapshot_every: SECOND / 5, keep: Duration::ZERO, ..Settings::default() };
    let database = Database::start(settings, true).await;
    let row = |number: u64| key(format!("{:04}", number % 3000));
    for first in (0..3000).step_by(300) {
        database.set((first..first + 300).map(row), 6000).await;
    }
    let (replica, link) = database.replica(Arc::new(InMemory::new()), hot(64 << 10)).await;
    *link.range_delay.lock() = 2 * SECOND;
    let write = async {
        loop {
            database.set((0..50).map(|_| row(database.env.random())), 6000).await;
        }
    };
    let read = async {
        sleep(8 * SECOND).await;
        let options = RequestOptions { timeout: 50 * SECOND, ..RequestOptions::default() };
        assert_eq!(replica.scan(&page(1000), &options).await.unwrap().value.rows.len(), 1000);
        assert_eq!(replica.digest(&options).await.unwrap().value.rows, 3000);
    };
    tokio::select! {
        biased;
        () = read => {}
        () = write => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_digest_ends_although_the_files_that_are_swept_do_not_fit_in_its_memory() {
    let settings =
        Settings { snapshot_every: SECOND / 5, keep: Duration::ZERO, ..Settings::default() };
    let database = Database::start(settings, true).await;
    let row = |number: u64| key(format!("{:04}", number % 3000));
    for first in (0..3000).step_by(300) {
        database.set((first..first + 300).map(row), 6000).await;
    }
    let config = Config { answer_memory: 1 << 20, ..hot(64 << 10) };
    let (replica, link) = database.replica(Arc::new(InMemory::new()), config).await;
    *link.range_delay.lock() = 2 * SECOND;
    let write = async {
        loop {
            database.set((0..50).map(|_| row(database.env.random())), 6000).await;
        }
    };
    let read = async {
        sleep(8 * SECOND).await;
        let options = RequestOptions { timeout: 90 * SECOND, ..RequestOptions::default() };
        assert_eq!(replica.digest(&options).await.unwrap().value.rows, 3000);
        let held_back = database.count(Prefix::Tides).await;
        sleep(20 * SECOND).await;
        let left = database.count(Prefix::Tides).await;
        assert!(left < held_back / 2, "the sweeper has left {left} of {held_back} tides");
    };
    tokio::select! {
        biased;
        () = read => {}
        () = write => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_digest_keeps_its_version_and_its_work_when_a_get_fails() {
    let (database, replica, link) = unfolded(hot(64 << 10)).await;
    add_tides(&database, 20, 10_000).await;
    let before = replica.digest(&RequestOptions::default()).await.unwrap();
    add_tides(&database, 20, 10_000).await;
    *link.range_delay.lock() = 3600 * SECOND;
    let options = RequestOptions { timeout: 90 * SECOND, ..RequestOptions::default() };
    let heal = async {
        sleep(SECOND).await;
        database.set([key("later")], 16).await;
        sleep(30 * SECOND).await;
        *link.range_delay.lock() = Duration::ZERO;
    };
    let (after, ()) = tokio::join!(replica.digest(&options), heal);
    assert_eq!(after.unwrap().value.rows, before.value.rows);
}

#[tokio::test(start_paused = true)]
async fn a_digest_pauses_between_failed_gets_although_there_is_a_newer_snapshot() {
    let settings = Settings { snapshot_every: SECOND, keep: 3600 * SECOND, ..Settings::default() };
    let database = Database::start(settings, true).await;
    add_tides(&database, 20, 10_000).await;
    let (replica, link) = database.replica(Arc::new(InMemory::new()), hot(64 << 10)).await;
    *link.range_delay.lock() = SECOND / 1000;
    link.refuses_ranges.store(true, Relaxed);
    let options = RequestOptions { timeout: 90 * SECOND, ..RequestOptions::default() };
    let count_gets = async {
        add_tides(&database, 100, 16).await;
        let before = link.range_gets.load(Relaxed);
        sleep(10 * SECOND).await;
        link.refuses_ranges.store(false, Relaxed);
        link.range_gets.load(Relaxed) - before
    };
    let (digest, gets) = tokio::join!(replica.digest(&options), count_gets);
    assert_eq!(digest.unwrap().value.rows, 2);
    assert!((1..1000).contains(&gets), "{gets} GETs in 10 s");
}

#[tokio::test(start_paused = true)]
async fn long_scans_leave_room_for_short_ones_that_need_many_tides() {
    let (database, replica, link) = unfolded(hot(64 << 10)).await;
    for tide in 0..800 {
        database.set((0..4).map(|row| key(format!("{row}/{tide:03}"))), 12_000).await;
        sleep(SECOND / 5).await;
    }
    *link.range_delay.lock() = SECOND / 4;
    let options = RequestOptions { timeout: 30 * SECOND, ..RequestOptions::default() };
    let (long, short) = (page(1000), page(6));
    let long_scans = join_all((0..4).map(async |_| {
        loop {
            replica.scan(&long, &options).await.ok();
        }
    }));
    let short_scans = async {
        for _ in 0..5 {
            sleep(SECOND / 3).await;
            assert_eq!(replica.scan(&short, &options).await.unwrap().value.rows.len(), 6);
        }
    };
    tokio::select! {
        biased;
        _ = long_scans => {}
        () = short_scans => {}
    }
}

/// A client may have read the row in between, and have shown that in place of the first event.
#[tokio::test(start_paused = true)]
async fn a_watch_tells_of_a_row_that_has_changed_and_changed_back() {
    for (is_own, pause) in [(true, Duration::ZERO), (true, 2 * SECOND), (false, 2 * SECOND)] {
        let (database, replica, _) = unfolded(Config::default()).await;
        let (other, _) = database.replica(Arc::new(InMemory::new()), Config::default()).await;
        let write = async |replica: &Replica, change| {
            let batch = Batch::new(vec![Op { row: key("a"), change }]).unwrap();
            replica.write(batch, false, &RequestOptions::default()).await.unwrap();
        };
        let (mut watch, _) = watch(&replica, "", None).await;
        write(&replica, Change::Delete).await;
        assert!(matches!(watch.next().await, Some(Event::Change { row: None, .. })));

        let writer = if is_own { &replica } else { &other };
        sleep(if is_own { Duration::ZERO } else { SECOND }).await;
        write(writer, Change::Set { field: "f".into(), value: Json::of(&1).unwrap() }).await;
        write(writer, Change::Delete).await;
        sleep(pause).await;
        let event = watch.next().await;
        assert!(matches!(event, Some(Event::Change { row: None, .. })), "{is_own}, {pause:?}");
    }
}
