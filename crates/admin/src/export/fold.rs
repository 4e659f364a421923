//! Turning tides into a few tables on disk. With no compactor alive there can be hours of them.

use std::sync::Arc;

use tidemark_bucket::format::{Header, Tide};
use tidemark_bucket::table::{
    KeyRange, Layer, Merge, Readahead, Resident, Source, TableOptions, TableWriter,
};
use tidemark_bucket::{Env, FileName, Key, Nonce};
use tidemark_crdt::{LogId, TideNo, Write, gather};

use super::held::{Held, HeldLayer};
use crate::Result;
use crate::scratch::Scratch;
use crate::walk::Visitor;

/// Tides are folded into one table when this many, or this many bytes of them, are in memory.
const MOST_TIDES: usize = 256;
const MOST_TIDE_BYTES: usize = 16 << 20;

/// Folds the tides of a walk as it is shown them.
pub(super) struct Folding {
    env: Env,
    scratch: Arc<Scratch>,
    waiting: Vec<Arc<Resident>>,
    /// The last tide beneath those that are waiting.
    after: TideNo,
    folded: Vec<HeldLayer>,
}

impl Folding {
    pub fn new(env: &Env, scratch: &Arc<Scratch>) -> Self {
        let (env, scratch) = (env.clone(), scratch.clone());
        Self { env, scratch, waiting: Vec::new(), after: 0, folded: Vec::new() }
    }

    /// The layers that the tides up to `last` have become, oldest first, and then one of the
    /// `ungathered` writes, as the next tide would hold them.
    pub async fn finish(
        mut self,
        last: TideNo,
        ungathered: Vec<(LogId, Arc<Write>)>,
    ) -> Result<Vec<HeldLayer>> {
        self.fold().await?;
        self.after = last;
        crate::compute(move || {
            let mut writer = self.writer();
            for (key, row) in gather(last + 1, ungathered.iter().map(|(log, it)| (*log, &**it))) {
                writer.push(key.as_bytes(), &row);
            }
            self.keep(writer)?;
            Ok(self.folded)
        })
        .await
    }

    async fn fold(&mut self) -> Result<()> {
        const ONE_BY_ONE: Readahead = Readahead { first: 1, most: 1, depth: 1 };
        let tides = self.waiting.drain(..).map(|rows| Layer::of_table(rows as Arc<dyn Source>));
        let mut merge = Merge::open(&self.env, tides, &KeyRange::ALL, ONE_BY_ONE).await?;
        let mut writer = self.writer();
        while let Some(versions) = merge.next().await? {
            let mut joined = versions.join(self.after)?;
            match joined.take_whole() {
                Some(row) => writer.push(versions.key(), &row),
                None => writer.push_joined(versions.key(), joined).await?,
            }
        }
        self.keep(writer)
    }

    fn name(&self) -> FileName {
        FileName { epoch: 0, id: Nonce(self.after) }
    }

    fn writer(&self) -> TableWriter {
        let options = TableOptions { filter: false, ..TableOptions::TIDE };
        TableWriter::new(Key::File(self.name()), options)
    }

    fn keep(&mut self, writer: TableWriter) -> Result<()> {
        let table = Held::finish(self.name(), writer, self.scratch.clone())?;
        self.folded.extend(table.map(|t| HeldLayer { tables: vec![t], keys: KeyRange::ALL }));
        Ok(())
    }
}

impl Visitor for Folding {
    fn restart(&mut self) {
        self.waiting.clear();
        self.folded.clear();
    }

    async fn visit(&mut self, before: &Header, tide: &Tide) -> Result<()> {
        if self.waiting.is_empty() {
            self.after = before.tide;
        }
        self.waiting.extend(tide.rows.clone());
        let bytes: usize = self.waiting.iter().map(|rows| rows.object().len()).sum();
        if self.waiting.len() >= MOST_TIDES || bytes >= MOST_TIDE_BYTES {
            self.fold().await?;
        }
        Ok(())
    }
}
