//! An application that mirrors a table by watching it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_bucket::Task;
use tidemark_crdt::{RowKey, RowValue};
use tidemark_replica::{Bookmark, Call, Event, Replica};
use tokio::time::{sleep, timeout};

use super::{Node, World};
use crate::Broken;
use crate::oracle::{Oracle, Referee, WriteSet, ensure};

const RECONNECT_AFTER: Duration = Duration::from_millis(200);

/// Watches the rows with one prefix, and resumes on another replica every few seconds.
pub struct Watcher {
    mirror: Arc<Mutex<Mirror>>,
    referee: Arc<Referee>,
    _roaming: Task<()>,
}

struct Mirror {
    prefix: RowKey,
    bookmark: Option<Bookmark>,
    /// The writes from before the stream began or was last reset, which it need not tell of.
    baseline: WriteSet,
    /// The last that it has told of each row since.
    told: BTreeMap<RowKey, Option<RowValue>>,
    /// The writes in the version of its last change.
    shown: WriteSet,
}

impl World {
    /// Starts watching the rows that begin with `prefix`.
    pub fn watcher(&self, prefix: RowKey) -> Watcher {
        let (baseline, shown) = Default::default();
        let mirror = Mirror { prefix, bookmark: None, baseline, told: BTreeMap::new(), shown };
        let mirror = Arc::new(Mutex::new(mirror));
        let roaming = self.spawn(roam(self.clone(), mirror.clone()));
        Watcher { mirror, referee: self.stage.referee.clone(), _roaming: roaming }
    }
}

impl Watcher {
    /// Says what is wrong, unless its mirror is the same as the database.
    pub fn is_current(&self) -> Result<(), String> {
        let (oracle, mirror) = (self.referee.oracle(), self.mirror.lock());
        let all = oracle.counted();
        mirror.bookmark.ok_or("the watch has not begun")?;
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

async fn roam(world: World, mirror: Arc<Mutex<Mirror>>) {
    loop {
        let node: Node = world.dice().pick(&world.replicas);
        let (mirror, referee) = (mirror.clone(), world.stage.referee.clone());
        if let Some(listening) = node.serve(|replica, _| listen(replica, mirror, referee)) {
            timeout(world.dice().millis(200..=6_000), listening).await.ok();
        }
        sleep(RECONNECT_AFTER).await;
    }
}

async fn listen(replica: Replica, mirror: Arc<Mutex<Mirror>>, referee: Arc<Referee>) {
    let (prefix, resume) = {
        let mirror = mirror.lock();
        // A client has only the text of a bookmark.
        let as_sent = |bookmark: Bookmark| bookmark.to_string().parse().expect("a valid bookmark");
        (mirror.prefix.clone(), mirror.bookmark.map(as_sent))
    };
    let Ok(mut watch) = replica.watch(prefix, resume, &Call::default()).await else { return };
    while let Some(event) = watch.next().await {
        referee.check(|oracle| mirror.lock().take_in(event, oracle));
    }
}

impl Mirror {
    fn watches(&self, key: &RowKey) -> bool {
        key.as_bytes().starts_with(self.prefix.as_bytes())
    }

    fn take_in(&mut self, event: Event, oracle: &mut Oracle) -> Result<(), Broken> {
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
