//! `places promote`, beside real replicas and a real compactor, on paused time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_admin::places::{Promoted, promote, set};
use tidemark_admin::verify::verify;
use tidemark_bucket::format::{PlaceInfo, Settings};
use tidemark_bucket::{Address, Bucket, Env, Error, ObjectKey};
use tidemark_compactor::Compactor;
use tidemark_crdt::Batch;
use tidemark_lsm::CompactionOptions;
use tidemark_places::{Places, find_database};
use tidemark_replica::{Config, Hold, Outcome, Pull, Replica, RequestOptions, Session};
use tokio::time::{Instant, sleep, timeout};

use crate::test_db::{incr, row};

const NAMES: [&str; 3] = ["us-east", "london", "sydney"];

#[derive(Clone)]
struct Stores([InMemory; 3]);

/// A write that was saved, and when.
struct SavedRow {
    key: String,
    session: Session,
    at: Instant,
}

fn place(index: usize) -> PlaceInfo {
    format!("{0}=s3://{0}/db", NAMES[index]).parse().unwrap()
}

impl Stores {
    /// A database in the first store, with a mirror in each other.
    async fn new() -> Self {
        let stores = Self(Default::default());
        let snapshot_every = Duration::from_secs(2);
        let settings = Settings { snapshot_every, keep: Duration::ZERO, ..Settings::default() };
        tidemark_bucket::init(&stores.connect(&place(0).url).unwrap(), settings).await.unwrap();
        set(&stores.find(0).await.unwrap(), &[0, 1, 2].map(place), &()).await.unwrap();
        stores
    }

    fn connect(&self, url: &str) -> tidemark_bucket::Result<Bucket> {
        let index = (0..3).position(|index| place(index).url == url);
        let store = &self.0[index.ok_or(Error::NoDatabase)?];
        let wait = Duration::from_millis(20);
        let delays = ThrottleConfig {
            wait_get_per_call: wait,
            wait_put_per_call: wait,
            ..Default::default()
        };
        Ok(Bucket::new(Arc::new(ThrottledStore::new(store.clone(), delays)), Env::system(0)))
    }

    fn with_home(&self, home: Bucket) -> Places {
        let stores = self.clone();
        Places::new(home, move |place| stores.connect(&place.url))
    }

    /// The database, as a process finds it that is given the URL of the store at `index`.
    async fn find(&self, index: usize) -> tidemark_bucket::Result<Places> {
        let addresses = [Address::from(&place(index))];
        Ok(self.with_home(find_database(&addresses, |it| self.connect(&it.url)).await?.bucket))
    }

    async fn promote(&self, index: usize, accept_loss: bool) -> tidemark_admin::Result<Promoted> {
        let places = self.with_home(self.connect(&place(index).url).unwrap());
        promote(&places, &place(index), accept_loss, &()).await
    }

    /// Starts a compactor and a replica, which are given the URL of the store at `index`.
    async fn serve(&self, index: usize) -> (Compactor, Replica) {
        let find = async || self.find(index).await.unwrap();
        let compaction = CompactionOptions::COMPACTOR;
        let config = tidemark_compactor::Config { name: "c".into(), tide_gap: None, compaction };
        let compactor = Compactor::start(find().await, find().await, config).await.unwrap();
        let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
        let config = Config { hold: Hold::Hot, ..Config::default() };
        let replica = Replica::start(find().await, disk, config).await.unwrap();
        timeout(Duration::from_secs(15), replica.ready()).await.unwrap();
        (compactor, replica)
    }

    async fn assert_intact(&self, index: usize) {
        let report = verify(self.find(index).await.unwrap().home(), Arc::new(())).await.unwrap();
        assert!(report.problems.iter().all(|it| !it.needed), "{:?}", report.problems);
    }
}

/// Writes a new row after each that is saved, for this many `seconds`.
async fn write_rows(replica: &Replica, prefix: &str, seconds: u64) -> Vec<SavedRow> {
    let (mut saved, until) = (Vec::new(), Instant::now() + Duration::from_secs(seconds));
    for key in (0..).map(|it| format!("{prefix}{it}")).take_while(|_| Instant::now() < until) {
        let batch = Batch::new(vec![incr(&key, 1)]).unwrap();
        match replica.write(batch, false, &RequestOptions::default()).await {
            Ok(it) => saved.push(SavedRow { key, session: it.session, at: Instant::now() }),
            Err(failure) if failure.outcome == Outcome::Refused => {
                sleep(Duration::from_millis(50)).await;
            }
            Err(_) => {}
        }
    }
    saved
}

async fn shows(replica: &Replica, saved: &SavedRow, options: &RequestOptions) -> bool {
    replica.read(&[row(&saved.key)], options).await.unwrap().value[0].is_some()
}

#[tokio::test(start_paused = true)]
async fn a_move_loses_no_write_and_no_session_although_commands_race_and_are_interrupted() {
    for interrupt_ms in [10, 300, 500, 600, 700, 800, 1000] {
        let stores = Stores::new().await;
        let (compactor, old) = stores.serve(0).await;
        let commands = async {
            sleep(Duration::from_secs(5)).await;
            timeout(Duration::from_millis(interrupt_ms), stores.promote(1, false)).await.ok();
            join_all([stores.promote(1, false), stores.promote(1, true)]).await
        };
        let (saved, outcomes) = tokio::join!(write_rows(&old, "a", 20), commands);
        for outcome in outcomes {
            assert!(
                matches!(outcome, Ok(Promoted::Moved(_) | Promoted::AlreadyHome)),
                "{outcome:?}"
            );
        }
        assert!(old.failed().await.to_string().contains("has moved to london="));
        drop((compactor, old));

        // The other mirror still names the old home.
        let (_compactor, new) = stores.serve(2).await;
        assert!(saved.len() > 20);
        for saved in &saved {
            let session = Some(saved.session);
            assert!(shows(&new, saved, &RequestOptions { session, ..Default::default() }).await);
        }
        assert!(write_rows(&new, "b", 8).await.len() > 20);
        stores.assert_intact(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_home_is_never_used_again_and_the_home_can_move_twice() {
    let stores = Stores::new().await;
    let (compactor, replica) = stores.serve(0).await;
    let saved = write_rows(&replica, "a", 3).await;
    // These writes are in no tide.
    drop(compactor);
    let saved = [saved, write_rows(&replica, "b", 1).await];
    assert_eq!(stores.promote(1, false).await.unwrap(), Promoted::Moved(place(0)));
    drop(replica);

    let error = set(&stores.find(1).await.unwrap(), &[0, 1].map(place), &()).await.unwrap_err();
    assert!(error.to_string().contains("former home"), "{error}");
    assert!(stores.promote(0, true).await.unwrap_err().to_string().contains("former home"));
    assert_eq!(stores.promote(2, false).await.unwrap(), Promoted::Moved(place(1)));
    let (_compactor, replica) = stores.serve(0).await;
    for saved in saved.iter().flatten() {
        assert!(shows(&replica, saved, &RequestOptions::default()).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_forced_promotion_lacks_under_a_second_and_keeps_the_old_fleet_out() {
    let stores = Stores::new().await;
    let (_old_compactor, old) = stores.serve(0).await;
    // The command finds the home empty, while the old processes go on there.
    let cut_off = Stores([InMemory::new(), stores.0[1].clone(), stores.0[2].clone()]);
    let commands = async {
        sleep(Duration::from_millis(7500)).await;
        assert!(matches!(cut_off.promote(1, false).await.unwrap(), Promoted::WouldLose(_)));
        let began = Instant::now();
        assert!(matches!(cut_off.promote(1, true).await.unwrap(), Promoted::Forced(_)));
        (began, Instant::now(), cut_off.serve(1).await)
    };
    let (saved, (began, ended, (_compactor, new))) =
        tokio::join!(write_rows(&old, "a", 30), commands);

    let strong = RequestOptions { pull: Pull::Strong, ..Default::default() };
    for saved in &saved {
        let is_shown = shows(&new, saved, &strong).await;
        assert!(is_shown || saved.at + Duration::from_secs(1) > began, "{} is lost", saved.key);
        assert!(!is_shown || saved.at < ended, "{} is of the old history", saved.key);
    }
    let session = Some(saved[0].session);
    assert!(new.read(&[], &RequestOptions { session, ..Default::default() }).await.is_err());
    assert!(write_rows(&new, "b", 8).await.len() > 20);
    cut_off.assert_intact(1).await;
    assert!(
        cut_off.connect(&place(0).url).unwrap().get(ObjectKey::Manifest).await.unwrap().is_none()
    );
}
