//! Folds tides into a few SSTs on the local disk. With no compactor alive there can be hours of
//! tides.

use std::sync::Arc;

use tidemark_bucket::format::{Tide, TideHeader};
use tidemark_bucket::sst::{KeyRange, Merge, Readahead, SstOptions, SstWriter, TideInterval};
use tidemark_bucket::{Env, FileName, Nonce, ObjectKey};
use tidemark_crdt::{LogId, Span, TideNo, Write, gather};

use super::captured_sst::{CapturedLayer, CapturedSst};
use crate::Result;
use crate::scratch::Scratch;
use crate::walk::Visitor;

/// Tides are folded into one SST when this many, or this many bytes of them, are in memory.
const MAX_PENDING_TIDES: usize = 256;
const MAX_PENDING_BYTES: u64 = 16 << 20;

/// Folds the tides of a walk as the walk visits them.
pub(super) struct TideFolder {
    env: Env,
    scratch: Arc<Scratch>,
    /// The last tide before the first one visited.
    began_after: Option<TideNo>,
    pending: TideInterval,
    folded: Vec<CapturedLayer>,
}

impl TideFolder {
    pub fn new(env: &Env, scratch: &Arc<Scratch>) -> Self {
        let (env, scratch) = (env.clone(), scratch.clone());
        Self {
            env,
            scratch,
            began_after: None,
            pending: TideInterval::after(0),
            folded: Vec::new(),
        }
    }

    /// The layers that the tides of `span` have become, oldest first, and then one of the
    /// `ungathered` writes, as the next tide would hold them.
    pub async fn finish(
        mut self,
        span: Span,
        ungathered: Vec<(LogId, Arc<Write>)>,
    ) -> Result<Vec<CapturedLayer>> {
        self.begin_after(span.after);
        let visited = (self.began_after, self.pending.span().upto);
        assert_eq!(
            visited,
            (Some(span.after), span.upto),
            "a tide would be folded twice, or skipped"
        );
        self.fold().await?;
        crate::run_blocking(move || {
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
            (self.began_after, self.pending) = (Some(tide), TideInterval::after(tide));
        }
    }

    async fn fold(&mut self) -> Result<()> {
        const ONE_BY_ONE: Readahead = Readahead { first: 1, max: 1, depth: 1 };
        let (span, tides) = (self.pending.span(), self.pending.layers().to_vec());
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
        self.pending = TideInterval::after(span.upto);
        Ok(())
    }

    fn name(&self) -> FileName {
        FileName { epoch: 0, id: Nonce(self.pending.span().after) }
    }

    fn writer(&self) -> SstWriter {
        let options = SstOptions { filter: false, ..SstOptions::TIDE };
        SstWriter::new(ObjectKey::File(self.name()), options)
    }

    fn keep(&mut self, writer: SstWriter) -> Result<()> {
        let sst = CapturedSst::finish(self.name(), writer, self.scratch.clone())?;
        self.folded.extend(sst.map(|t| CapturedLayer { ssts: vec![t], keys: KeyRange::ALL }));
        Ok(())
    }
}

impl Visitor for TideFolder {
    fn restart(&mut self) {
        self.began_after = None;
        self.folded.clear();
    }

    async fn visit(&mut self, before: &TideHeader, tide: &Tide) -> Result<()> {
        self.begin_after(before.tide);
        self.pending.push_after_empty(tide);
        if self.pending.layers().len() >= MAX_PENDING_TIDES
            || self.pending.size() >= MAX_PENDING_BYTES
        {
            self.fold().await?;
        }
        Ok(())
    }
}
