//! `configure` returns only once the gatherer keeps to the new value.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_admin::configure::{request_full_compaction, set_remember};
use tidemark_admin::history::{set_window, snapshots};
use tidemark_bucket::format::Settings;
use tidemark_bucket::{Bucket, Env};
use tidemark_compactor::{Compactor, Config};
use tidemark_lsm::CompactionOptions;
use tokio::time::{Instant, sleep, timeout};

use crate::test_db::TestDb;

#[tokio::test(start_paused = true)]
async fn a_change_back_waits_for_a_gatherer_that_has_just_read_the_other_value() {
    let mut db = TestDb::in_use().await;
    let (bucket, old) = (db.bucket.clone(), db.header.keys.remember);
    timeout(Duration::from_secs(1), set_remember(&bucket, old / 2)).await.unwrap_err();

    let gather = async {
        for (remember, delay) in [(old / 2, 1), (old, 5)] {
            sleep(Duration::from_secs(delay)).await;
            db.header.keys.remember = remember;
            db.tide().await;
        }
        Instant::now()
    };
    let change_back = async {
        assert!(set_remember(&bucket, old).await.unwrap().is_in_use);
        Instant::now()
    };
    let (adopted_at, returned_at) = tokio::join!(gather, change_back);
    assert!(returned_at >= adopted_at);
}

#[tokio::test(start_paused = true)]
async fn a_far_command_gets_its_turn_although_manifests_come_faster_than_its_round_trips() {
    let store = InMemory::new();
    let connect = |millis| {
        let wait = Duration::from_millis(millis);
        let delays = ThrottleConfig {
            wait_get_per_call: wait,
            wait_put_per_call: wait,
            ..Default::default()
        };
        Bucket::new(Arc::new(ThrottledStore::new(store.clone(), delays)), Env::system(0))
    };
    let settings = Settings { snapshot_every: Duration::from_millis(200), ..Settings::DEFAULT };
    tidemark_bucket::init(&connect(0), settings).await.unwrap();
    let start = |name: &str| {
        let config =
            Config { name: name.into(), tide_gap: None, compaction: CompactionOptions::COMPACTOR };
        Compactor::start(connect(2), connect(2), config)
    };
    let _both = tokio::try_join!(start("first"), start("standby")).unwrap();
    sleep(Duration::from_secs(5)).await;

    let far = &connect(300).into();
    set_window(far, Duration::from_secs(60)).await.unwrap();
    snapshots::create(far, Some("s")).await.unwrap();
    snapshots::drop(far, "s").await.unwrap();

    sleep(Duration::from_secs(15)).await;
    let generation = async || connect(0).manifest().await.unwrap().value.generation;
    let before = generation().await;
    sleep(Duration::from_secs(2)).await;
    assert!(generation().await >= before + 8, "the compactor still waits");
}

#[tokio::test(start_paused = true)]
async fn a_change_back_waits_however_long_the_gatherer_cannot_read_the_manifest() {
    let mut db = TestDb::in_use().await;
    let (bucket, old) = (db.bucket.clone(), db.header.keys.remember);
    timeout(Duration::from_secs(1), set_remember(&bucket, old / 2)).await.unwrap_err();

    // Its read of the other value arrives after 20 s, and it reads again 10 s later.
    let gather = async {
        for second in 1..40 {
            sleep(Duration::from_secs(1)).await;
            db.header.keys.remember = match second {
                ..20 => old,
                20..30 => old / 2,
                _ => db.bucket.manifest().await.unwrap().value.settings.remember,
            };
            db.tide().await;
        }
    };
    let began = Instant::now();
    let change_back = async { (set_remember(&bucket, old).await.unwrap(), began.elapsed()) };
    let ((), (done, took)) = tokio::join!(gather, change_back);
    assert!(done.is_in_use && took >= Duration::from_secs(30), "{took:?}");
    assert_eq!(bucket.manifest().await.unwrap().value.settings.remember, old);
}

#[tokio::test(start_paused = true)]
async fn a_full_compaction_waits_until_the_snapshot_has_the_last_delete_or_says_that_it_lacks_it() {
    let mut db = TestDb::in_use().await;
    let places = &(&db.bucket).into();
    assert_eq!(request_full_compaction(places).await.unwrap(), Some(db.header.tide - 1));
    let fold = async {
        sleep(Duration::from_secs(5)).await;
        db.compact().await;
    };
    assert_eq!(tokio::join!(request_full_compaction(places), fold).0.unwrap(), None);
}
