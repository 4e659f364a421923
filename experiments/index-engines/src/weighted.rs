//! The runs of weighted entries in `crates/index`.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use object_store::local::LocalFileSystem;
use tidemark_api::Query;
use tidemark_bucket::format::TideId;
use tidemark_bucket::{Bucket, Env, Nonce, Task};
use tidemark_index::{Entries, IndexState, Indexes, Options, RowsState, Selection, Target};

use crate::{Engine, Entry, first_value};

pub struct Weighted {
    indexes: Arc<Indexes>,
    targets: Vec<Target>,
    tide: TideId,
    _upkeep: Task<()>,
}

impl Weighted {
    pub fn open(path: &Path) -> Result<Self> {
        let (env, tide) = (Env::system(4), TideId { term: Nonce(1), tide: 1 });
        let disk = Bucket::local(Arc::new(LocalFileSystem::new_with_prefix(path)?), env.clone());
        let options = Options { database: Nonce(1), memory: 256 << 20, file_size: 4 << 20 };
        let indexes =
            Arc::new(Indexes::new(&["t.0=a,b".parse()?, "t.1=a,b".parse()?], disk, options));
        indexes.align(RowsState { tide, is_on_disk: true, may_be_replaying: false });
        let (targets, _) = indexes.claim(|_| None).expect("both are being built");
        Ok(Self { _upkeep: env.spawn(indexes.clone().run_upkeep()), indexes, targets, tide })
    }
}

/// Encodes entries as `crates/index` does strings, without the cost of making rows first.
fn encode(changes: impl Iterator<Item = (Entry, bool)>) -> Entries {
    let (mut entries, mut bytes) = (Entries::default(), Vec::new());
    for (entry, is_added) in changes {
        let [first, second, key] = entry.texts();
        bytes.clear();
        for value in [first, second] {
            bytes.extend([8].into_iter().chain(value.bytes().map(|byte| byte + 2)).chain([1, 0]));
        }
        bytes.extend(key.bytes());
        entries.push(&bytes, if is_added { 1 } else { -1 });
    }
    entries
}

impl Engine for Weighted {
    async fn load(&mut self, index: usize, entries: &[Entry]) -> Result<()> {
        let entries = encode(entries.iter().map(|&entry| (entry, true)));
        self.indexes.add_scanned(&self.targets[index], entries).await;
        Ok(())
    }

    async fn finish_load(&mut self) -> Result<()> {
        self.targets.iter().for_each(|target| self.indexes.finish_scan(target, 1.0));
        while self.indexes.status().iter().any(|it| it.state != IndexState::Ready || it.runs > 3) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    async fn change(&mut self, index: usize, changes: &[(Entry, bool)]) -> Result<()> {
        self.tide.tide += 1;
        let batch = encode(changes.iter().copied());
        self.indexes.apply(self.tide, vec![(self.targets[index].clone(), batch)]);
        Ok(())
    }

    async fn checkpoint(&mut self) -> Result<()> {
        self.indexes.save_through(u64::MAX).await;
        // Replaced files are deleted within this time.
        tokio::time::sleep(Duration::from_millis(600)).await;
        Ok(())
    }

    async fn count(&self, index: usize, first: u16, limit: usize) -> Result<usize> {
        let definition = &self.targets[index].definition;
        let query = Query::new("t", definition.name()).equals(first_value(first));
        let selection = Selection::new(definition, &query)?;
        let reader = self.indexes.reader(definition, self.tide).map_err(Error::msg)?;
        Ok(match limit {
            usize::MAX => reader.count(&selection).await.map_err(Error::msg)? as usize,
            _ => reader.first(&selection, limit).await.map_err(Error::msg)?.len(),
        })
    }
}
