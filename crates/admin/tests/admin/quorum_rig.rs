//! A quorum in memory, with real replicas and a real compactor, on virtual time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tidemark_admin::repair::{Remedy, repair};
use tidemark_admin::verify::{Report, verify};
use tidemark_bucket::format::{Manifest, PlaceInfo, Seal, Settings};
use tidemark_bucket::{Bucket, Env, Nonce, ObjectKey, Prefix};
use tidemark_compactor::Compactor;
use tidemark_crdt::{Position, RowValue};
use tidemark_lsm::CompactionOptions;
use tidemark_places::{Places, Subset};
use tidemark_replica::{Config, Hold, Pull, Replica, RequestOptions};
use tokio::time::sleep;

use crate::live::save;
use crate::test_db::{export_with, row};

pub const NAMES: [&str; 3] = ["a", "b", "c"];
pub const ALL: &[usize] = &[0, 1, 2];
/// Each is a counter at 1. They end up in the snapshot, in three tides, and in three segments.
pub const KEYS: [&str; 7] = ["folded", "tide-1", "tide-2", "tide-3", "seg-1", "seg-2", "seg-3"];

pub struct Rig {
    pub stores: [InMemory; 3],
    links: [Arc<ThrottledStore<InMemory>>; 3],
    first: Manifest,
    /// The slots of the writes to the last three of [`KEYS`].
    pub ungathered: Vec<Position>,
}

impl Rig {
    /// A database with all [`KEYS`], in which no process runs.
    pub async fn new() -> Self {
        let list = NAMES.map(|name| format!("{name}=s3://{name}").parse::<PlaceInfo>().unwrap());
        let first = Manifest::new(Nonce(7), Nonce(8), Settings::DEFAULT).in_quorum(list.into());
        let stores = [(); 3].map(|()| InMemory::new());
        let links = stores.clone().map(|it| Arc::new(ThrottledStore::new(it, delays(5))));
        let mut rig = Self { stores, links, first, ungathered: Vec::new() };
        for &place in ALL {
            rig.direct(place).put(ObjectKey::Manifest, rig.first.encode()).await.unwrap();
        }
        rig.connect().quorum().unwrap().begin_marks(Subset::ALL).await.unwrap();
        let (compactor, owner) = (rig.compactor().await, rig.replica().await);
        for (key, millis) in KEYS.into_iter().zip([11_000, 1000, 1000, 2500]) {
            save(&owner, &[key.into()]).await.unwrap();
            sleep(Duration::from_millis(millis)).await;
        }
        drop(compactor);
        for &key in &KEYS[4..] {
            rig.ungathered.push(save(&owner, &[key.into()]).await.unwrap());
        }
        drop(owner);
        sleep(Duration::from_secs(1)).await;
        rig
    }

    /// New clients, as of a process that has just started.
    pub fn connect(&self) -> Places {
        self.connect_by(self.links.clone())
    }

    /// New clients, whose own requests to `place` take this many `millis`.
    pub fn connect_with_delay(&self, place: usize, millis: u64) -> Places {
        let mut links = self.links.clone();
        links[place] = Arc::new(ThrottledStore::new(self.stores[place].clone(), delays(millis)));
        self.connect_by(links)
    }

    fn connect_by(&self, links: [Arc<ThrottledStore<InMemory>>; 3]) -> Places {
        let connect = move |place: &PlaceInfo| {
            let index = NAMES.iter().position(|&it| it == place.name).unwrap();
            Ok(Bucket::new(links[index].clone(), Env::system(0)))
        };
        Places::new(self.direct(0), connect).in_quorum(&self.first, 0).unwrap()
    }

    /// The test's own client of `place`, which works while that is down.
    pub fn direct(&self, place: usize) -> Bucket {
        Bucket::new(Arc::new(self.stores[place].clone()), Env::system(0)).for_database(Nonce(7))
    }

    /// Makes every request to `place` hang.
    pub fn cut_off(&self, place: Option<usize>) {
        place.inspect(|&it| self.delay(it, 3_600_000));
    }

    /// Makes every request to `place` take this many `millis`.
    pub fn delay(&self, place: usize, millis: u64) {
        self.links[place].config_mut(|config| *config = delays(millis));
    }

    pub async fn compactor(&self) -> Compactor {
        self.compactor_without(&[]).await
    }

    /// A compactor whose own requests to these `places` hang.
    pub async fn compactor_without(&self, places: &[usize]) -> Compactor {
        let mut links = self.links.clone();
        for &place in places {
            links[place] = Arc::new(ThrottledStore::new(InMemory::new(), delays(3_600_000)));
        }
        let connect = || self.connect_by(links.clone());
        let compaction = CompactionOptions::COMPACTOR;
        let config = tidemark_compactor::Config { name: "c".into(), tide_gap: None, compaction };
        Compactor::start(connect(), connect(), config).await.unwrap()
    }

    pub async fn replica(&self) -> Replica {
        let disk = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
        let config = Config { hold: Hold::Hot, ..Config::default() };
        let replica = Replica::start(self.connect(), disk, config).await.unwrap();
        replica.ready().await;
        replica
    }

    pub async fn manifest(&self) -> Arc<Manifest> {
        self.connect().home().manifest().await.unwrap().value
    }

    /// The tides that the snapshot lacks, in order.
    pub async fn tides(&self) -> Vec<ObjectKey> {
        let header = self.manifest().await.header.clone();
        let listed = self.direct(0).list(Prefix::Tides, usize::MAX).await.unwrap();
        let mut keys =
            Vec::from_iter(listed.iter().filter(|it| it.size > Seal::SIZE).map(|it| it.key));
        keys.retain(|&key| matches!(key, ObjectKey::Tide(_, tide) if tide > header.tide));
        keys.sort();
        keys
    }

    pub async fn lose(&self, places: &[usize], key: ObjectKey) {
        for &place in places {
            self.direct(place).delete(&[key]).await.unwrap();
        }
    }

    /// Flips a bit near the end of `key`, in those of `places` that have it.
    pub async fn damage(&self, places: &[usize], key: ObjectKey) {
        for bucket in places.iter().map(|&place| self.direct(place)) {
            let Some(mut bytes) = bucket.get(key).await.unwrap().map(Vec::from) else { continue };
            *bytes.iter_mut().nth_back(5).unwrap() ^= 4;
            bucket.put(key, bytes.into()).await.unwrap();
        }
    }

    pub async fn verify(&self) -> Report {
        verify(&self.connect(), Arc::new(())).await.unwrap()
    }

    /// Repairs all damage, and returns the remedies. The plan must change nothing.
    pub async fn repaired(&self) -> Vec<Remedy> {
        let before = self.verify().await;
        assert!(!before.problems.is_empty() && !before.is_harmless);
        let plan = repair(&self.connect(), false, Arc::new(())).await.unwrap();
        assert!(plan.iter().any(|it| it.is_repairable()), "{plan:#?}");
        assert_eq!(self.verify().await.problems, before.problems);
        let findings = repair(&self.connect(), true, Arc::new(())).await.unwrap();
        assert!(findings.iter().all(|it| !it.is_open()), "{findings:#?}");
        let after = self.verify().await;
        assert_eq!((after.problems, after.uncopied), (vec![], [].into()), "{findings:#?}");
        findings.into_iter().map(|it| it.remedy).collect()
    }

    /// The counters of [`KEYS`] in an export.
    pub async fn exported(&self) -> tidemark_admin::Result<[i128; 7]> {
        let (text, _) = export_with(&self.connect(), &Default::default(), Arc::new(())).await?;
        let rows = text.lines().map(|line| serde_json::from_str::<RowValue>(line).unwrap());
        let rows = BTreeMap::from_iter(rows.map(|row| (row.key.to_string(), row.counters["n"])));
        Ok(KEYS.map(|key| rows.get(key).copied().unwrap_or(0)))
    }

    /// Checks that an export and a new fleet both show these counters, and that the fleet takes a
    /// write, publishes a snapshot of it, and leaves nothing for `verify` to find.
    pub async fn goes_on_with(&self, expected: [i128; 7]) {
        assert_eq!(self.exported().await.unwrap(), expected);
        let (_compactor, replica) = (self.compactor().await, self.replica().await);
        let saved = save(&replica, &["later".into()]).await.unwrap();
        let strong = RequestOptions { pull: Pull::Strong, ..RequestOptions::default() };
        let rows = replica.read(&KEYS.map(row), &strong).await.unwrap().value;
        let counters = rows.iter().map(|row| row.as_ref().map_or(0, |it| it.counters["n"]));
        assert_eq!(Vec::from_iter(counters), expected);
        sleep(Duration::from_secs(90)).await;
        let snapshot = self.manifest().await.header.vector.clone();
        assert!(snapshot.includes(saved) && snapshot.is_retired(self.ungathered[0].log));
        assert_eq!(self.verify().await.problems, []);
    }
}

fn delays(millis: u64) -> ThrottleConfig {
    let wait = Duration::from_millis(millis);
    ThrottleConfig {
        wait_get_per_call: wait,
        wait_put_per_call: wait,
        wait_list_per_call: wait,
        wait_list_with_delimiter_per_call: wait,
        wait_delete_per_call: wait,
        ..ThrottleConfig::default()
    }
}
