//! Turning tides into a few tables on disk. With no compactor alive there can be hours of them.

use std::sync::Arc;

use tidemark_bucket::format::{Header, Tide};
use tidemark_bucket::table::{KeyRange, Merge, Readahead, TableOptions, TableWriter, TideInterval};
use tidemark_bucket::{Env, FileName, Key, Nonce};
use tidemark_crdt::{LogId, Span, TideNo, Write, gather};

use super::held::{Held, HeldLayer};
use crate::Result;
use crate::scratch::Scratch;
use crate::walk::Visitor;

/// Tides are folded into one table when this many, or this many bytes of them, are in memory.
const MOST_TIDES: usize = 256;
const MOST_TIDE_BYTES: u64 = 16 << 20;

/// Folds the tides of a walk as it is shown them.
pub(super) struct Folding {
    env: Env,
    scratch: Arc<Scratch>,
    /// The last tide beneath the first one shown.
    began_after: Option<TideNo>,
    waiting: TideInterval,
    folded: Vec<HeldLayer>,
}

impl Folding {
    pub fn new(env: &Env, scratch: &Arc<Scratch>) -> Self {
        let (env, scratch) = (env.clone(), scratch.clone());
        Self {
            env,
            scratch,
            began_after: None,
            waiting: TideInterval::after(0),
            folded: Vec::new(),
        }
    }

    /// The layers that the tides of `span` have become, oldest first, and then one of the
    /// `ungathered` writes, as the next tide would hold them.
    pub async fn finish(
        mut self,
        span: Span,
        ungathered: Vec<(LogId, Arc<Write>)>,
    ) -> Result<Vec<HeldLayer>> {
        self.begin_after(span.after);
        let shown = (self.began_after, self.waiting.span().upto);
        assert_eq!(
            shown,
            (Some(span.after), span.upto),
            "a tide would be folded twice, or skipped"
        );
        self.fold().await?;
        crate::compute(move || {
            let mut writer = self.writer();
            for (key, row) in
                gather(span.upto + 1, ungathered.iter().map(|(log, it)| (*log, &**it)))
            {
                writer.push(key.as_bytes(), &row);
            }
            self.keep(writer)?;
            Ok(self.folded)
        })
        .await
    }

    fn begin_after(&mut self, tide: TideNo) {
        if self.began_after.is_none() {
            (self.began_after, self.waiting) = (Some(tide), TideInterval::after(tide));
        }
    }

    async fn fold(&mut self) -> Result<()> {
        const ONE_BY_ONE: Readahead = Readahead { first: 1, most: 1, depth: 1 };
        let (span, tides) = (self.waiting.span(), self.waiting.layers().to_vec());
        let mut merge = Merge::open(&self.env, tides, &KeyRange::ALL, ONE_BY_ONE).await?;
        let mut writer = self.writer();
        while let Some(versions) = merge.next().await? {
            let mut joined = versions.join(span.after)?;
            match joined.take_whole() {
                Some(row) => writer.push(versions.key(), &row),
                None => writer.push_joined(versions.key(), joined).await?,
            }
        }
        self.keep(writer)?;
        self.waiting = TideInterval::after(span.upto);
        Ok(())
    }

    fn name(&self) -> FileName {
        FileName { epoch: 0, id: Nonce(self.waiting.span().after) }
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
        self.began_after = None;
        self.folded.clear();
    }

    async fn visit(&mut self, before: &Header, tide: &Tide) -> Result<()> {
        self.begin_after(before.tide);
        self.waiting.push(tide);
        if self.waiting.layers().len() >= MOST_TIDES || self.waiting.size() >= MOST_TIDE_BYTES {
            self.fold().await?;
        }
        Ok(())
    }
}
