//! A database in three stores, with real replicas and a real compactor.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_admin::places::{Consent, Given, Promoted, promote, set};
use tidemark_admin::verify::verify;
use tidemark_bucket::format::{PlaceInfo, Settings};
use tidemark_bucket::{Address, Bucket, Env, Error};
use tidemark_compactor::Compactor;
use tidemark_crdt::Batch;
use tidemark_lsm::CompactionOptions;
use tidemark_places::{Places, find_database};
use tidemark_replica::{Config, Hold, Outcome, Replica, RequestOptions, Session};
use tokio::time::{Instant, sleep, timeout};

use crate::test_db::{incr, row};

const NAMES: [&str; 3] = ["us-east", "london", "sydney"];

#[derive(Clone)]
pub struct Stores(pub [InMemory; 3]);

/// A write that was saved, and when.
pub struct SavedRow {
    pub key: String,
    pub session: Session,
    pub at: Instant,
}

pub fn place(index: usize) -> PlaceInfo {
    format!("{0}=s3://{0}/db", NAMES[index]).parse().unwrap()
}

impl Stores {
    /// A database in the first store, with a mirror in each other.
    pub async fn new() -> Self {
        let snapshot_every = Duration::from_secs(2);
        Self::with(Settings { snapshot_every, keep: Duration::ZERO, ..Settings::default() }).await
    }

    pub async fn with(settings: Settings) -> Self {
        let stores = Self(Default::default());
        tidemark_bucket::init(&stores.connect(&place(0).url).unwrap(), settings).await.unwrap();
        set(&stores.find(0).await.unwrap(), &[0, 1, 2].map(place), &()).await.unwrap();
        stores
    }

    pub fn connect(&self, url: &str) -> tidemark_bucket::Result<Bucket> {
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

    pub fn with_home(&self, home: Bucket) -> Places {
        let stores = self.clone();
        Places::new(home, move |place| stores.connect(&place.url))
    }

    /// The database, as a process finds it that is given the URL of the store at `index`.
    pub async fn find(&self, index: usize) -> tidemark_bucket::Result<Places> {
        let addresses = [Address::from(&place(index))];
        let found = find_database(&addresses, |it| self.connect(&it.url)).await?;
        found.places(self.with_home(found.bucket.clone()))
    }

    pub async fn promote(
        &self,
        index: usize,
        accepts_loss: bool,
    ) -> tidemark_admin::Result<Promoted> {
        self.promote_with(index, Consent { accepts_loss, began_empty: false }).await
    }

    pub async fn promote_with(
        &self,
        index: usize,
        consent: Consent,
    ) -> tidemark_admin::Result<Promoted> {
        let places = self.with_home(self.connect(&place(index).url).unwrap());
        let given = Given::read(&[Address::from(&place(0))], |it| self.connect(&it.url)).await?;
        promote(&places, &place(index), &given, consent, &()).await
    }

    /// Starts a compactor and a replica, which are given the URL of the store at `index`.
    pub async fn serve(&self, index: usize) -> (Compactor, Replica) {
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

    pub async fn assert_intact(&self, index: usize) {
        let report = verify(self.find(index).await.unwrap().home(), Arc::new(())).await.unwrap();
        assert!(report.problems.iter().all(|it| !it.needed), "{:?}", report.problems);
    }
}

/// Writes a new row after each that is saved, for this many `seconds`.
pub async fn write_rows(replica: &Replica, prefix: &str, seconds: u64) -> Vec<SavedRow> {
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

pub async fn shows(replica: &Replica, saved: &SavedRow, options: &RequestOptions) -> bool {
    replica.read(&[row(&saved.key)], options).await.unwrap().value[0].is_some()
}
