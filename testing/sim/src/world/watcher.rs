//! An application that mirrors a table by watching it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::Task;
use tidemark_crdt::{RowKey, RowValue};
use tidemark_replica::{Bookmark, Event, Replica, RequestOptions};
use tokio::time::{sleep, timeout};

use super::{Node, World};
use crate::Violation;
use crate::oracle::{Oracle, SharedOracle, WriteSet, ensure};

const RECONNECT_AFTER: Duration = Duration::from_millis(200);

/// Watches the rows with one prefix, and resumes on another replica every few seconds.
pub struct Watcher {
    mirror: Arc<Mutex<Mirror>>,
    oracle: Arc<SharedOracle>,
    watching: Option<Task<()>>,
}

struct Mirror {
    prefix: RowKey,
    bookmark: Option<Bookmark>,
    /// The writes from before the stream began or was last reset, which it need not report.
    baseline: WriteSet,
    /// The last value that the watch has reported for each row since the baseline.
    told: BTreeMap<RowKey, Option<RowValue>>,
    /// The writes in the version of the watch's last change.
    shown: WriteSet,
    resets: u64,
}

impl World {
    /// Starts watching the rows that begin with `prefix`.
    pub fn watcher(&self, prefix: RowKey) -> Watcher {
        let (baseline, shown) = Default::default();
        let mirror =
            Mirror { prefix, bookmark: None, baseline, told: BTreeMap::new(), shown, resets: 0 };
        let mirror = Arc::new(Mutex::new(mirror));
        let watching = self.spawn(watch_any_replica(self.clone(), mirror.clone()));
        Watcher { mirror, oracle: self.context.oracle.clone(), watching: Some(watching) }
    }
}

impl Watcher {
    /// Disconnects, and keeps the bookmark.
    pub fn leave(&mut self) {
        self.watching = None;
    }

    /// Resumes after [`Self::leave`].
    pub fn come_back(&mut self, world: &World) {
        self.watching = Some(world.spawn(watch_any_replica(world.clone(), self.mirror.clone())));
    }

    /// How often the watch has said that changes were missed.
    pub fn resets(&self) -> u64 {
        self.mirror.lock().resets
    }

    /// Says what is wrong, unless its mirror is the same as the database.
    pub fn is_current(&self) -> Result<(), String> {
        let (oracle, mirror) = (self.oracle.lock(), self.mirror.lock());
        let all = oracle.counted();
        mirror.bookmark.as_ref().ok_or("the watch has not begun")?;
        for key in oracle.row_keys().filter(|key| mirror.watches(key)) {
            let told = mirror.told.get(key).cloned();
            let believed = told.unwrap_or_else(|| oracle.row(key, &mirror.baseline));
            if believed != oracle.row(key, &all) {
                return Err(format!("the watch still believes that {key:?} is {believed:?}"));
            }
        }
        Ok(())
    }
}

async fn watch_any_replica(world: World, mirror: Arc<Mutex<Mirror>>) {
    loop {
        let node: Node = world.rng().pick(&world.replicas);
        let (mirror, oracle) = (mirror.clone(), world.context.oracle.clone());
        if let Some(listening) = node.serve(|replica, _| listen(replica, mirror, oracle)) {
            timeout(world.rng().millis(200..=6_000), listening).await.ok();
        }
        sleep(RECONNECT_AFTER).await;
    }
}

async fn listen(replica: Replica, mirror: Arc<Mutex<Mirror>>, oracle: Arc<SharedOracle>) {
    let (prefix, resume) = {
        let mirror = mirror.lock();
        // A client has only the text of a bookmark.
        let as_sent = |bookmark: &Bookmark| bookmark.to_string().parse().expect("a valid bookmark");
        (mirror.prefix.clone(), mirror.bookmark.as_ref().map(as_sent))
    };
    let Ok(mut watch) = replica.watch(prefix, resume, &RequestOptions::default()).await else {
        return;
    };
    while let Some(event) = watch.next().await {
        oracle.check(|oracle| mirror.lock().apply(event, oracle));
    }
}

impl Mirror {
    fn watches(&self, key: &RowKey) -> bool {
        key.as_bytes().starts_with(self.prefix.as_bytes())
    }

    fn apply(&mut self, event: Event, oracle: &mut Oracle) -> Result<(), Violation> {
        if let (Event::Reset { .. }, Some(last)) = (&event, &self.bookmark) {
            let tide = last.tide();
            ensure!(oracle.may_reset_after(tide), Watch, "it is reset, though tide {tide} is kept");
            self.resets += 1;
        }
        self.bookmark = Some(match event {
            Event::Change { key, row, version, bookmark } => {
                let (shown, tide) = (oracle.writes_at(&version)?, version.tide());
                tracing::debug!("a watch tells of {key:?} at tide {tide}, from {bookmark}");
                ensure!(self.watches(&key), Watch, "it tells of {key:?}, which nobody asked for");
                ensure!(row == oracle.row(&key, &shown), Answer, "a watch has {row:?} at {tide}");
                let lost = self.shown.missing_from(&shown);
                ensure!(lost.is_none(), Session, "a watch goes back to before write {lost:?}");
                oracle.tally.answers += 1;
                self.told.insert(key, row);
                self.shown = shown;
                bookmark
            }
            Event::Key { key, .. } => panic!("a watch of rows has told only the key {key:?}"),
            Event::TooLarge { key, .. } => panic!("no workload makes {key:?} too large to read"),
            Event::Progress { bookmark } if self.bookmark.is_some() => bookmark,
            Event::Progress { bookmark } | Event::Reset { bookmark } => {
                tracing::debug!("a watch starts afresh, from {bookmark}");
                let baseline = oracle.writes_up_to(bookmark.tide());
                ensure!(baseline.is_some(), Watch, "it begins at a tide that does not exist");
                (self.baseline, self.told) = (baseline.unwrap_or_default(), BTreeMap::new());
                bookmark
            }
        });
        Ok(())
    }
}
