//! The snapshot's own LSM tree. Each entry is the key of a row, and each batch a private tide.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use object_store::local::LocalFileSystem;
use tidemark_bucket::format::{Entry as _, SendTiming, Tide, TideHeader};
use tidemark_bucket::sst::{KeyRange, Layer, Merge, Readahead, TideInterval};
use tidemark_bucket::{Bucket, Env, Nonce, Prefix};
use tidemark_crdt::{Change, Op, Row, RowKey, RowValue, Write, gather};
use tidemark_lsm::{CompactionOptions, Tree};

use crate::{Engine, Entry, first_value};

pub struct Rows([Index; 2]);

struct Index {
    disk: Bucket,
    tree: Tree,
    header: TideHeader,
    unfolded: TideInterval,
}

impl Rows {
    pub fn open(path: &Path) -> Result<Self> {
        let env = Env::system(4);
        let open = |name| -> Result<Index> {
            std::fs::create_dir(path.join(name))?;
            let store = LocalFileSystem::new_with_prefix(path.join(name))?;
            let disk = Bucket::local(Arc::new(store), env.clone());
            let header = TideHeader { tide: 0, ..TideHeader::first(Nonce(1)) };
            let options = CompactionOptions { jobs: 2, ..CompactionOptions::REPLICA };
            let tree = Tree::new(disk.clone(), 0, Arc::new(header.clone()), Vec::new(), options);
            let mut index = Index { disk, tree, header, unfolded: TideInterval::after(0) };
            index.unfolded.push_empty(tidemark_crdt::Span { after: 0, upto: 1 });
            index.header.tide = 1;
            Ok(index)
        };
        Ok(Self([open("0")?, open("1")?]))
    }
}

impl Index {
    async fn fold(&mut self) -> Result<()> {
        let tides = std::mem::replace(&mut self.unfolded, TideInterval::after(self.header.tide));
        self.tree.fold(tides, Arc::new(self.header.clone()));
        while self.tree.is_folding() || self.tree.runs().len() > 32 {
            self.tree.changed().await?;
        }
        let listed = self.disk.list(Prefix::Snapshots, usize::MAX).await?;
        let live: BTreeSet<_> =
            self.tree.live_files().names().iter().flat_map(|it| it.keys()).collect();
        let dead: Vec<_> = listed.iter().map(|it| it.key).filter(|it| !live.contains(it)).collect();
        Ok(self.disk.delete(&dead).await?)
    }
}

impl Engine for Rows {
    async fn load(&mut self, index: usize, entries: &[Entry]) -> Result<()> {
        self.change(index, &Vec::from_iter(entries.iter().map(|&entry| (entry, true)))).await?;
        self.0[index].fold().await
    }

    async fn change(&mut self, index: usize, changes: &[(Entry, bool)]) -> Result<()> {
        let Index { header, unfolded, .. } = &mut self.0[index];
        (header.tidemark, header.tide) = (header.tide, header.tide + 1);
        let any = RowKey::new("i", "any")?;
        let added =
            Row::from(RowValue { counters: [("n".into(), 1)].into(), ..RowValue::empty(&any) });
        let delete = Write::new(header.tidemark, 1, vec![Op { row: any, change: Change::Delete }]);
        let (_, removed) = gather(header.tide, [(1, &delete)]).next().expect("it has a row");
        let keys = changes.iter().map(|(entry, _)| RowKey::new("i", &entry.text()));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let rows = changes.iter().map(|&(_, is_added)| if is_added { &added } else { &removed });
        let bytes = Tide::encode(header, SendTiming::default(), keys.iter().zip(rows.cloned()));
        unfolded.push(&Tide::decode(header.id().key(), bytes)?);
        Ok(())
    }

    /// This waits for the merges, as it would have the time to at the real rate.
    async fn checkpoint(&mut self) -> Result<()> {
        for index in &mut self.0 {
            index.fold().await?;
            while index.tree.is_merging() {
                index.tree.changed().await?;
            }
            index.fold().await?;
        }
        Ok(())
    }

    async fn count(&self, index: usize, first: u16, limit: usize) -> Result<usize> {
        let Index { disk, tree, unfolded, .. } = &self.0[index];
        let runs = tree.runs().iter().map(|run| Layer::of_run(disk, run));
        let layers: Vec<_> = runs.chain(unfolded.layers().iter().cloned()).collect();
        let keys = KeyRange::with_prefix(RowKey::new("i", &first_value(first))?.as_bytes());
        let readahead = Readahead { first: 1, max: 16, depth: 1 };
        let (mut merge, mut count) = (Merge::open(disk.env(), layers, &keys, readahead).await?, 0);
        while count < limit
            && let Some(versions) = merge.next().await?
        {
            count += usize::from(!versions.is_deleted());
        }
        Ok(count)
    }
}
