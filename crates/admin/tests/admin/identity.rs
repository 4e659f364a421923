//! Buckets that have the database's id, and are still not the database: homes that went back, and copies.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_admin::places::{Promoted, set};
use tidemark_admin::repair::repair;
use tidemark_bucket::format::{PlaceInfo, Settings};
use tidemark_bucket::{Address, Bucket, Env, ObjectKey, Prefix};
use tidemark_compactor::Compactor;
use tidemark_lsm::CompactionOptions;
use tidemark_places::{Places, find_database};
use tidemark_replica::{Replica, RequestOptions};
use tokio::time::{sleep, timeout};

use crate::quorum_places::{only_sydney, quorum, roll_back};
use crate::three_stores::{SavedRow, Stores, place, shows, write_rows};

/// A stopped database whose home has lost the rows that are returned.
async fn rolled_back(snapshot_every_s: u64) -> (Stores, Vec<SavedRow>) {
    let snapshot_every = Duration::from_secs(snapshot_every_s);
    let stores = Stores::with(Settings { snapshot_every, ..Settings::DEFAULT }).await;
    let (compactor, replica) = stores.serve(0).await;
    write_rows(&replica, "a", 3).await;
    let backup = stores.0[0].fork();
    let lost = write_rows(&replica, "b", 6).await;
    sleep(Duration::from_secs(3)).await;
    drop((compactor, replica));
    sleep(Duration::from_secs(1)).await;
    roll_back(&stores.0[0], &backup).await;
    (stores, lost)
}

fn refusal<T>(result: Result<T, impl ToString>) -> String {
    result.err().expect("it is refused").to_string()
}

#[tokio::test(start_paused = true)]
async fn a_home_that_went_back_is_refused_and_its_mirror_is_promoted_with_every_write() {
    // With rare snapshots, only the mirror's tides are ahead.
    for snapshot_every_s in [2, 600] {
        let (stores, lost) = rolled_back(snapshot_every_s).await;
        for index in 0..3 {
            assert!(refusal(stores.find(index).await).contains("has gone back in time"));
        }
        assert!(refusal(stores.promote(0, true).await).contains("has gone back in time"));
        assert!(matches!(stores.promote(1, false).await.unwrap(), Promoted::WouldLose(_)));
        assert!(matches!(stores.promote(1, true).await.unwrap(), Promoted::Forced(_)));
        assert!(refusal(stores.find(0).await).contains("belongs to a later home"));
        let (_compactor, replica) = stores.serve(1).await;
        for row in &lost {
            assert!(shows(&replica, row, &RequestOptions::default()).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_compactor_that_has_missed_the_check_stops_and_deletes_nothing_in_the_mirror() {
    let (stores, _) = rolled_back(2).await;
    let unchecked = || stores.with_home(stores.connect(&place(0).url).unwrap());
    let id = unchecked().home().database().await.unwrap();
    let london = stores.connect(&place(1).url).unwrap().for_database(id);
    let contents = async || {
        let files = london.list(Prefix::Snapshots, usize::MAX).await.unwrap();
        (
            london.get(ObjectKey::Manifest).await.unwrap(),
            Vec::from_iter(files.iter().map(|it| it.key)),
        )
    };
    let (before, compaction) = (contents().await, CompactionOptions::COMPACTOR);
    let config = tidemark_compactor::Config { name: "c".into(), tide_gap: None, compaction };
    let compactor = Compactor::start(unchecked(), unchecked(), config).await.unwrap();
    let exit = timeout(Duration::from_secs(60), compactor.failed()).await.unwrap();
    assert!(exit.to_string().contains("has gone back in time"), "{exit}");
    assert_eq!(contents().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_home_that_went_back_goes_on_without_its_mirrors_and_takes_them_back_only_empty() {
    let (stores, _) = rolled_back(2).await;
    set(&stores.with_home(stores.connect(&place(0).url).unwrap()), &[place(0)], &()).await.unwrap();
    let (_compactor, replica) = stores.serve(0).await;
    // The home passes the mirror's generation and tide.
    write_rows(&replica, "c", 30).await;
    let add = async || set(&stores.find(0).await.unwrap(), &[0, 1].map(place), &()).await;
    assert!(refusal(add().await).contains("has gone back in time"));
    roll_back(&stores.0[1], &InMemory::new()).await;
    add().await.unwrap();
    stores.assert_intact(1).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_manifest_at_a_home_with_mirrors_is_repaired() {
    let stores = Stores::new().await;
    let (compactor, replica) = stores.serve(0).await;
    let home = stores.connect(&place(0).url).unwrap();
    let old = home.get(ObjectKey::Manifest).await.unwrap().unwrap();
    let saved = write_rows(&replica, "a", 30).await;
    drop((compactor, replica));
    home.put(ObjectKey::Manifest, old).await.unwrap();
    assert!(stores.promote(1, false).await.is_err());
    repair(&stores.find(0).await.unwrap(), true, Arc::new(())).await.unwrap();
    let (_compactor, replica) = stores.serve(1).await;
    assert!(shows(&replica, saved.last().unwrap(), &RequestOptions::default()).await);
}

#[tokio::test(start_paused = true)]
async fn a_former_home_that_went_back_is_neither_used_nor_repaired() {
    let stores = Stores::new().await;
    write_rows(&stores.serve(0).await.1, "a", 3).await;
    let backup = stores.0[0].fork();
    stores.promote(1, false).await.unwrap();
    roll_back(&stores.0[0], &backup).await;
    assert!(refusal(stores.find(0).await).contains("london=s3://london/db has been promoted"));
    assert!(refusal(stores.promote(2, true).await).contains("has been promoted"));

    stores.connect(&place(0).url).unwrap().delete(&[ObjectKey::Manifest]).await.unwrap();
    let repaired = repair(&stores.find(0).await.unwrap(), true, Arc::new(())).await;
    assert!(refusal(repaired).contains("has been promoted"));
}

#[tokio::test(start_paused = true)]
async fn a_process_stops_when_a_place_that_was_promoted_answers_only_after_its_start() {
    let (stores, compactor, replica) = quorum(Settings::DEFAULT).await;
    drop((compactor, replica));
    only_sydney(&stores).promote(2, true).await.unwrap();

    let delays =
        ThrottleConfig { wait_get_per_call: Duration::from_secs(600), ..Default::default() };
    let sydney = Arc::new(ThrottledStore::new(stores.0[2].clone(), delays));
    let late = sydney.clone();
    let connect = move |url: &str| match url == place(2).url {
        true => Ok(Bucket::new(late.clone(), Env::system(0))),
        false => stores.connect(url),
    };
    let found = find_database(&[Address::from(&place(0))], |it| connect(&it.url)).await.unwrap();
    let places = found.places(Places::new(found.bucket.clone(), move |it| connect(&it.url)));
    let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
    let replica = Replica::start(places.unwrap(), disk, Default::default()).await.unwrap();
    sydney.config_mut(|it| it.wait_get_per_call = Duration::ZERO);
    let exit = timeout(Duration::from_secs(60), replica.failed()).await.unwrap();
    assert!(exit.to_string().contains("belongs to a later home"), "{exit}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_place_does_not_join_a_quorum() {
    let (stores, _compactor, replica) = quorum(Settings::DEFAULT).await;
    write_rows(&replica, "a", 2).await;
    let paris: PlaceInfo = "paris=s3://paris/db".parse().unwrap();
    let copy = Bucket::new(Arc::new(stores.0[2].fork()), Env::system(0));
    let connect = move |url: &str| stores.connect(url).or_else(|_| Ok(copy.clone()));
    let given = [Address::from(&place(0)), Address::from(&paris)];
    assert!(refusal(find_database(&given, |it| connect(&it.url)).await).contains("holds a copy"));

    let found = find_database(&given[..1], |it| connect(&it.url)).await.unwrap();
    let places = found.places(Places::new(found.bucket.clone(), move |it| connect(&it.url)));
    let replaced = set(&places.unwrap(), &[place(0), place(1), paris], &()).await;
    assert!(refusal(replaced).contains("needs an empty prefix"));
}
