//! A quorum that loses more than it survives, and the commands that change its places.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use tidemark_admin::places::{Promoted, make_quorum, set};
use tidemark_admin::repair::repair;
use tidemark_admin::status::status;
use tidemark_admin::verify::verify;
use tidemark_bucket::format::{PlaceInfo, Settings};
use tidemark_bucket::{Address, Bucket, Env, Prefix};
use tidemark_compactor::Compactor;
use tidemark_places::{Places, find_database};
use tidemark_replica::{Pull, Replica, RequestOptions};
use tokio::time::{sleep, timeout};

use crate::test_db::export_with;
use crate::three_stores::{SavedRow, Stores, place, shows, write_rows};

pub async fn quorum(settings: Settings) -> (Stores, Compactor, Replica) {
    let stores = Stores::with(settings).await;
    let (compactor, replica) = stores.serve(0).await;
    make_quorum(&stores.find(0).await.unwrap(), &()).await.unwrap();
    (stores, compactor, replica)
}

/// The same stores, for a process that finds only Sydney's left.
pub fn only_sydney(stores: &Stores) -> Stores {
    Stores([InMemory::new(), InMemory::new(), stores.0[2].clone()])
}

pub async fn roll_back(store: &InMemory, backup: &InMemory) {
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        store.delete(&object.location).await.unwrap();
    }
    for object in backup.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = backup.get(&object.location).await.unwrap().bytes().await.unwrap();
        store.put(&object.location, bytes.into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn every_process_exits_when_all_places_go_back_with_or_without_a_manifest_between() {
    for (snapshot_every_s, seconds) in [(60, 2), (1, 6)] {
        let snapshot_every = Duration::from_secs(snapshot_every_s);
        let (stores, compactor, replica) =
            quorum(Settings { snapshot_every, ..Settings::DEFAULT }).await;
        write_rows(&replica, "a", 2).await;
        let backups = stores.0.each_ref().map(InMemory::fork);
        write_rows(&replica, "b", seconds).await;
        for (store, backup) in stores.0.iter().zip(&backups) {
            roll_back(store, backup).await;
        }
        let both_exit = async { tokio::join!(compactor.failed(), replica.failed()) };
        let (exits, _) = tokio::join!(
            timeout(Duration::from_secs(10), both_exit),
            write_rows(&replica, "c", 10)
        );
        assert!(exits.unwrap().1.to_string().contains("no longer holds the history"));
        let tide_in = async |stores: &Stores| {
            stores.find(0).await.unwrap().home().manifest().await.unwrap().value.header.tide
        };
        assert_eq!(tide_in(&stores).await, tide_in(&Stores(backups)).await, "it was healed over");
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_place_is_promoted_and_no_process_starts_on_both_databases() {
    let (stores, _compactor, old) = quorum(Settings::DEFAULT).await;
    assert!(stores.promote(2, true).await.unwrap_err().to_string().contains("still works"));
    let saved = write_rows(&old, "a", 15).await;
    sleep(Duration::from_secs(2)).await;

    let left = only_sydney(&stores);
    assert!(matches!(left.promote(2, false).await.unwrap(), Promoted::WouldLose(_)));
    assert!(matches!(left.promote(2, true).await.unwrap(), Promoted::Forced(_)));
    assert_eq!(left.promote(2, true).await.unwrap(), Promoted::AlreadyHome);
    // The other two were only out of reach, and their processes go on.
    let ((_compactor, new), later) = tokio::join!(left.serve(2), write_rows(&old, "b", 15));
    for row in &saved {
        assert!(shows(&new, row, &RequestOptions::default()).await);
    }
    assert!(!shows(&new, later.last().unwrap(), &RequestOptions::default()).await);
    assert!(write_rows(&new, "c", 8).await.len() > 20);
    left.assert_intact(2).await;

    let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
    let start = Replica::start(stores.find(0).await.unwrap(), disk, Default::default()).await;
    assert!(start.err().unwrap().to_string().contains("sydney: it holds another database"));
}

#[tokio::test(start_paused = true)]
async fn the_last_place_is_promoted_although_it_lacks_its_newest_file() {
    let (stores, compactor, old) = quorum(Settings::DEFAULT).await;
    let saved = write_rows(&old, "a", 55).await;
    sleep(Duration::from_secs(2)).await;
    drop((compactor, old));
    let sydney = stores.find(2).await.unwrap().home().clone();
    let newest = sydney.manifest().await.unwrap().value.files().last().unwrap().key();
    sydney.delete(&[newest]).await.unwrap();

    let left = only_sydney(&stores);
    assert!(matches!(left.promote(2, true).await.unwrap(), Promoted::Forced(_)));
    let (_compactor, new) = left.serve(2).await;
    for row in &saved {
        assert!(shows(&new, row, &RequestOptions::default()).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_without_a_compactor_shows_in_the_status_and_ends_once_one_runs() {
    let stores = Stores::new().await;
    let find = async || stores.find(0).await.unwrap();
    let error = make_quorum(&find().await, &()).await.unwrap_err();
    assert!(error.to_string().contains("no compactor makes snapshots"), "{error}");
    let moving = status(find().await).await.unwrap();
    assert_eq!((moving.spare_places, moving.moving_from.len()), (Some(0), 3));
    assert_eq!(verify(&find().await, Arc::new(())).await.unwrap().problems, []);

    let _servers = stores.serve(1).await;
    set(&find().await, &[2, 1, 0].map(place), &()).await.unwrap();
    let moved = status(find().await).await.unwrap();
    assert_eq!((moved.spare_places, moved.moving_from.len()), (Some(1), 0));
}

#[tokio::test(start_paused = true)]
async fn verify_and_repair_do_not_take_the_start_of_a_move_for_lost_votes() {
    let snapshot_every = Duration::from_secs(2);
    let (stores, compactor, replica) =
        quorum(Settings { snapshot_every, ..Settings::DEFAULT }).await;
    write_rows(&replica, "a", 2).await;
    drop((compactor, replica));

    let paris = InMemory::new();
    let find = async || find_with(&stores, &paris).await;
    let list = [place(0), place(1), "paris=s3://paris/db".parse().unwrap()];
    let error = set(&find().await, &list, &()).await.unwrap_err();
    assert!(error.to_string().contains("no compactor makes snapshots"), "{error}");

    let report = verify(&find().await, Arc::new(())).await.unwrap();
    assert!(report.is_moving && report.problems.is_empty() && report.tides > 0, "{report:?}");
    let error = repair(&find().await, true, Arc::new(())).await.unwrap_err();
    assert!(error.to_string().contains("is moving to other places"), "{error}");

    let manifest = find().await.home().manifest().await.unwrap().value;
    let next = tidemark_bucket::ObjectKey::Tide(manifest.terms.last().unwrap().id, report.tide + 1);
    for index in 0..3 {
        let bucket = stores.connect(&place(index).url).unwrap().for_database(manifest.database);
        bucket.put(next, vec![7; 500].into()).await.unwrap();
    }
    let problems = verify(&find().await, Arc::new(())).await.unwrap().problems;
    assert!(problems.iter().any(|it| it.key == next), "{problems:?}");
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_no_single_replacement_changes_nothing() {
    let (stores, _compactor, _replica) = quorum(Settings::DEFAULT).await;
    let other = |text: &str| text.parse::<PlaceInfo>().unwrap();
    for (list, why) in [
        (vec![place(0), place(1)], "three places"),
        (vec![place(0), other("a=s3://a"), other("b=s3://b")], "one place of a quorum at a time"),
        (vec![place(0), place(1), other("a=s3://london/db/a")], "separate URLs"),
        (vec![place(0), place(1), other("sydney=s3://nowhere")], "cannot use sydney="),
    ] {
        let places = stores.find(0).await.unwrap();
        let error = set(&places, &list, &()).await.unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
        assert_eq!(places.home().manifest().await.unwrap().value.places.version, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_waits_for_a_damaged_log_ends_after_a_repair() {
    let stores = Stores::new().await;
    let find = async || stores.find(0).await.unwrap();
    let (compactor, replica) = stores.serve(0).await;
    let kept = write_rows(&replica, "a", 2).await;
    sleep(Duration::from_secs(1)).await;
    drop(compactor);
    write_rows(&replica, "b", 1).await;
    drop(replica);
    let home = stores.connect(&place(0).url).unwrap();
    let mut segments = home.list(Prefix::Logs, usize::MAX).await.unwrap();
    segments.sort_by_key(|it| it.key);
    let hole = Vec::from_iter(segments.iter().rev().skip(2).take(2).map(|it| it.key));
    home.delete(&hole).await.unwrap();

    make_quorum(&find().await, &()).await.unwrap_err();
    let (_compactor, replica) = stores.serve(0).await;
    let error = make_quorum(&find().await, &()).await.unwrap_err();
    assert!(error.to_string().contains("needs `tidemark repair`"), "{error}");
    repair(&find().await, true, Arc::new(())).await.unwrap();
    assert!(!make_quorum(&find().await, &()).await.unwrap().after.is_moving());
    let strong = RequestOptions { pull: Pull::Strong, ..Default::default() };
    assert!(shows(&replica, kept.last().unwrap(), &strong).await);
}

/// As [`Stores::find`], with a `fourth` store for any other URL.
pub async fn find_with(stores: &Stores, fourth: &InMemory) -> Places {
    let (stores, fourth) = (stores.clone(), Arc::new(fourth.clone()));
    let connect = move |url: &str| {
        stores.connect(url).or_else(|_| Ok(Bucket::new(fourth.clone(), Env::system(0))))
    };
    let addresses = [Address::from(&place(0))];
    let found = find_database(&addresses, |it| connect(&it.url)).await.unwrap();
    found.places(Places::new(found.bucket.clone(), move |it| connect(&it.url))).unwrap()
}

pub async fn assert_exported(places: &Places, saved: &[SavedRow]) {
    let (rows, _) = export_with(places, &Default::default(), Arc::new(())).await.unwrap();
    assert!(!saved.is_empty());
    for SavedRow { key, .. } in saved {
        assert!(rows.contains(&format!(r#""key":"{key}","#)), "{key} is missing");
    }
    assert!(rows.lines().all(|line| line.contains(r#"{"n":1}"#)), "{rows}");
}

#[tokio::test(start_paused = true)]
async fn an_export_has_every_write_while_a_move_between_quorums_waits_for_a_compactor() {
    let (stores, compactor, replica) = quorum(Settings::DEFAULT).await;
    drop(compactor);
    let mut saved = write_rows(&replica, "a", 1).await;
    drop(replica);
    let paris = InMemory::new();
    let find = async || find_with(&stores, &paris).await;
    let list = [place(0), place(1), "paris=s3://paris/db".parse().unwrap()];
    let error = set(&find().await, &list, &()).await.unwrap_err();
    assert!(error.to_string().contains("no compactor makes snapshots"), "{error}");
    assert_exported(&find().await, &saved).await;

    // A replica now gathers in the new list, and no snapshot covers the old one.
    let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
    let replica = Replica::start(find().await, disk, Default::default()).await.unwrap();
    replica.ready().await;
    saved.extend(write_rows(&replica, "b", 2).await);
    assert!(!find().await.home().manifest().await.unwrap().value.covers_move());
    assert_exported(&find().await, &saved).await;
    saved.extend(write_rows(&replica, "c", 1).await);
    drop(replica);
    assert_exported(&find().await, &saved).await;
}

#[tokio::test(start_paused = true)]
async fn an_export_has_every_write_of_a_stopped_home_that_has_begun_to_become_a_quorum() {
    let stores = Stores::new().await;
    let (compactor, replica) = stores.serve(0).await;
    let saved = write_rows(&replica, "a", 3).await;
    drop((compactor, replica));
    let error = make_quorum(&stores.find(0).await.unwrap(), &()).await.unwrap_err();
    assert!(error.to_string().contains("no compactor makes snapshots"), "{error}");
    for given in [0, 2] {
        assert_exported(&stores.find(given).await.unwrap(), &saved).await;
    }
}
