//! A tree that is given generated tides, and an oracle that keeps every change with all its
//! metadata.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_bucket::format::{Entry, File, Manifest, Run, SendTiming, Settings, Tide, TideHeader};
use tidemark_bucket::sst::TideInterval;
use tidemark_bucket::{Bucket, FileName, Nonce, ObjectKey, Prefix};
use tidemark_crdt::{Change, Json, LogId, Op, Row, RowKey, TideNo, Write, gather};
use tidemark_lsm::{Ages, CompactionOptions, Tree};
use tokio::time::timeout;

use crate::rig::{Faults, Rig, secs};

pub fn key(row: usize) -> RowKey {
    RowKey::new("t", &format!("{row:05}")).unwrap()
}

/// A value that hardly compresses.
pub fn set(value: usize) -> Change {
    let value = (value as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    Change::Set { field: "r".into(), value: Json::of(&value).unwrap() }
}

pub struct History {
    pub rig: Rig,
    pub tree: Tree,
    pub faults: Arc<Mutex<Faults>>,
    link: Bucket,
    options: CompactionOptions,
    /// The last tide that each log has seen.
    pub seen: [TideNo; 3],
    writes: Vec<(LogId, Write)>,
    /// Tide n is at index n - 2.
    tides: Vec<Tide>,
    /// Every row's change in every tide.
    changes: Vec<(TideNo, RowKey, Row)>,
}

impl History {
    pub fn new(options: CompactionOptions) -> Self {
        let rig = Rig::new(1);
        let (link, faults) = rig.link();
        let link = link.for_database(Bucket::PRIVATE);
        let Manifest { header, runs, .. } = Manifest::new(Nonce(0), Nonce(0), Settings::default());
        let tree = Tree::new(link.clone(), 1, header, runs, options);
        let (writes, tides, changes) = Default::default();
        Self { rig, tree, faults, link, options, seen: [1; 3], writes, tides, changes }
    }

    pub fn newest(&self) -> TideNo {
        self.tides.len() as TideNo + 1
    }

    pub fn write(&mut self, log: usize, row: usize, change: Change) {
        // Skewed, but above all that it has seen.
        let (seen, ops) = (self.seen[log], vec![Op { row: key(row), change }]);
        let own = self.writes.len() as u64 + 10_000 * self.newest();
        self.writes.push((log as LogId, Write::new(seen, own + 1_000 * log as u64, ops)));
    }

    pub fn cut_tide(&mut self) {
        let (tide, tidemark) = (self.newest() + 1, self.seen.into_iter().min().unwrap());
        let header = TideHeader { tide, tidemark, ..TideHeader::first(Nonce(0)) };
        let writes = std::mem::take(&mut self.writes);
        let rows: Vec<_> = gather(tide, writes.iter().map(|(log, write)| (*log, write))).collect();
        self.changes.extend(rows.iter().map(|(key, row)| (tide, (*key).clone(), row.clone())));
        let bytes = Tide::encode(&header, SendTiming::default(), rows.into_iter());
        self.tides.push(Tide::decode(ObjectKey::Tide(header.term, tide), bytes).unwrap());
    }

    pub fn start_fold(&mut self) {
        let after = self.tree.header().tide;
        if after < self.newest() && !self.tree.is_folding() {
            self.start_fold_of(after, after + 1..=self.newest());
        }
    }

    /// Gives the tree `tides` as the tides after `after`, whether or not that is true.
    pub fn start_fold_of(&mut self, after: TideNo, tides: impl IntoIterator<Item = TideNo>) {
        let mut interval = TideInterval::after(after);
        tides.into_iter().for_each(|tide| interval.push(&self.tides[tide as usize - 2]));
        self.tree.fold(interval, self.tides.last().unwrap().header.clone());
    }

    /// Cuts a tide and folds it, without waiting for any merge.
    pub async fn fold(&mut self) {
        self.cut_tide();
        self.start_fold();
        while self.tree.is_folding() {
            self.tree.changed().await.ok();
        }
    }

    /// Makes one `change` to each of `rows`, folds that, and lets the merges finish.
    pub async fn change(&mut self, rows: impl Iterator<Item = usize>, change: fn(usize) -> Change) {
        rows.for_each(|row| self.write(0, row, change(row)));
        self.fold().await;
        self.run_until_idle().await;
    }

    /// Lets every log catch up, and folds a tide with the new tidemark.
    pub async fn raise_tidemark(&mut self) {
        self.seen = [self.newest(); 3];
        self.fold().await;
        self.run_until_idle().await;
    }

    /// Raises the tidemark until all stable metadata is dropped, and checks the tree. This waits
    /// longer than [`Self::run_until_idle`], because a subcompaction with a large row stores many
    /// files.
    pub async fn quiesce(&mut self) {
        for _ in 0..3 {
            self.raise_tidemark().await;
            while let Ok(change) = timeout(secs(60), self.tree.changed()).await {
                change.unwrap();
            }
        }
        self.check().await;
    }

    /// Drives the tree until it has had nothing to do for a second.
    pub async fn run_until_idle(&mut self) {
        while let Ok(change) = timeout(secs(1), self.tree.changed()).await {
            change.unwrap();
        }
    }

    /// Builds a new tree from the runs alone, as another process would.
    pub fn restart(&mut self) {
        self.restart_at(Ages::default());
    }

    /// As [`Self::restart`], from a manifest with these `ages`.
    pub fn restart_at(&mut self, ages: Ages) {
        let (header, runs) = (self.tree.header().clone(), self.tree.runs().to_vec());
        self.tree = Tree::new(self.link.clone(), 2, header, runs, self.options).with_ages(ages);
    }

    pub fn restart_with(&mut self, options: CompactionOptions) {
        self.options = options;
        self.restart();
    }

    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.tree.runs().iter().flat_map(|run| &run.files)
    }

    pub fn names(&self) -> BTreeSet<FileName> {
        self.files().map(|file| file.name).collect()
    }

    /// Deletes every file that is not live, and then compares the tree's rows with the oracle's.
    pub async fn check(&self) {
        let listing = self.rig.list(Prefix::Snapshots).await;
        let live: Vec<_> =
            self.tree.live_files().names().into_iter().flat_map(FileName::keys).collect();
        let dead = listing.iter().map(|object| object.key).filter(|key| !live.contains(key));
        self.rig.bucket.delete(&dead.collect::<Vec<_>>()).await.unwrap();

        let upto = self.tree.header().tide;
        check_shape(self.tree.runs(), upto);
        let mut rows = BTreeMap::<RowKey, Row>::new();
        for (_, key, row) in self.changes.iter().filter(|(tide, ..)| *tide <= upto) {
            rows.entry(key.clone()).or_default().join(row.clone(), 0);
        }
        let values = rows.iter().filter_map(|(key, row)| Some((key.clone(), row.value(key)?)));
        assert_eq!(self.rig.read(self.tree.runs()).await, values.collect());
    }
}

/// For each key, the runs cover history without gap or overlap. No run has a needless file.
fn check_shape(runs: &[Run], upto: TideNo) {
    for key in runs.iter().flat_map(|run| [Some(&run.keys.from), run.keys.until.as_ref()]).flatten()
    {
        let mut reached = 0;
        for run in runs.iter().filter(|run| run.keys.contains(key)) {
            assert_eq!(run.span.after, reached);
            reached = run.span.upto;
        }
        assert_eq!(reached, upto);
    }
    for run in runs {
        assert!(
            run.files
                .is_sorted_by(|a, b| a.meta.last < b.meta.first || b.meta.continues(&a.meta.last))
        );
        assert!(run.files.iter().all(|file| run.keys.contains(&file.meta.last)));
    }
}
