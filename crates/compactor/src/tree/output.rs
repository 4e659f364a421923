//! Writing the files of a run.

use std::sync::Arc;

use tidemark_bucket::format::{File, Run};
use tidemark_bucket::table::{
    Joined, KeyRange, Layer, Merge, Readahead, Splitter, TableOptions, TableWriter,
};
use tidemark_bucket::{Bucket, FileName, Key, Nonce, Result};
use tidemark_crdt::{ElementKey, Row, Span, TideNo};

use super::holdings::Drafts;
use super::large_rows::LargeRows;
use super::receipts::ExpiredReceipts;
use super::{Effort, Holdings};

/// What every job of a tree works with.
#[derive(Clone)]
pub(super) struct Workshop {
    pub bucket: Bucket,
    pub epoch: u64,
    pub effort: Effort,
    pub holdings: Holdings,
    /// Those of the tree when the job began.
    pub large_rows: Arc<LargeRows>,
    /// The receipts that no reader of the tree can need any more.
    pub expired: ExpiredReceipts,
}

/// What a job has made: the next files of a run.
pub(super) struct Piece {
    pub files: Vec<File>,
    /// The run now holds the keys below this, or all of them.
    pub until: Option<Vec<u8>>,
    /// The bytes of those files that were not merely carried over.
    pub written: u64,
    /// To be dropped only once the files are in the tree.
    pub drafts: Drafts,
}

impl Piece {
    /// This piece and `next`, whose keys are all higher, as one.
    pub fn followed_by(mut self, next: Self) -> Self {
        self.files.extend(next.files);
        self.drafts.append(next.drafts);
        Self { until: next.until, written: self.written + next.written, ..self }
    }
}

/// Joins rows, trims them, and stores them as files of one run.
pub(super) struct Output {
    shop: Workshop,
    span: Span,
    tidemark: TideNo,
    open: Option<(FileName, TableWriter)>,
    files: Vec<File>,
    written: u64,
    drafts: Drafts,
}

impl Output {
    pub fn new(shop: &Workshop, run: &Run) -> Self {
        Self {
            shop: shop.clone(),
            span: run.span,
            tidemark: run.tidemark,
            open: None,
            files: Vec::new(),
            written: 0,
            drafts: Drafts::new(shop.holdings.clone()),
        }
    }

    /// Adds the `keys` of `layers`, which together cover the run's span.
    pub async fn rewrite(
        &mut self,
        layers: &[Layer],
        keys: &KeyRange,
        readahead: Readahead,
    ) -> Result<()> {
        let env = self.shop.bucket.env();
        let mut merge = Merge::open(env, layers.to_vec(), keys, readahead).await?;
        while let Some(versions) = merge.next().await? {
            if self.shop.expired.contains(versions.key()) {
                continue;
            }
            if let Some(bare) = versions.only_bare() {
                self.writer().push_bare(versions.key(), bare);
            } else {
                let (key, mut joined) = (versions.key(), versions.join(self.span.after)?);
                if self.needs_own_files(key, versions.size(), &joined) {
                    self.store().await?;
                    Box::pin(self.rewrite_in_parts(key, joined)).await?;
                    self.store().await?;
                } else if let Some(mut row) = joined.take_whole() {
                    row.trim(self.tidemark, self.span.is_bottom());
                    self.writer().push(key, &row);
                } else {
                    Box::pin(self.rewrite_in_parts(key, joined)).await?;
                }
            }
            self.store_if_full().await?;
        }
        Ok(())
    }

    /// Whether the row `key` fills a file, or deletes a row that does. In files of its own, the first
    /// is carried over when only its neighbours change, and the second is seen by the policy.
    fn needs_own_files(&self, key: &[u8], entries_size: usize, joined: &Joined) -> bool {
        entries_size as u64 + joined.parts_size() >= self.shop.effort.file_size as u64
            || !self.span.is_bottom()
                && self.shop.large_rows.contains(key)
                && joined.tombstone().is_some()
    }

    /// Adds a large row one part at a time, in as many files as it needs.
    async fn rewrite_in_parts(&mut self, key: &[u8], joined: Joined) -> Result<()> {
        let (tidemark, is_bottom) = (self.tidemark, self.span.is_bottom());
        let mut empty = Row::of_tombstone(joined.tombstone());
        empty.trim(tidemark, is_bottom);
        let mut splitter = Splitter::new(empty.tombstone(), self.options().part_size);
        let mut reader = joined.read_from(ElementKey::MIN);
        while let Some(mut chunk) = reader.next().await? {
            chunk.row.trim(tidemark, is_bottom);
            for element in chunk.row.into_elements() {
                if let Some(part) = splitter.push(element) {
                    self.writer().push_part(key, part);
                    self.store_if_full().await?;
                }
            }
        }
        self.writer().push_part(key, splitter.finish());
        Ok(())
    }

    /// Adds files that are already in the bucket.
    pub async fn carry(&mut self, files: &[File]) -> Result<()> {
        self.store().await?;
        self.files.extend_from_slice(files);
        Ok(())
    }

    /// Whether stopping here would leave a very small file.
    pub fn would_leave_dust(&self) -> bool {
        self.open_size().is_some_and(|size| size < self.shop.effort.dust())
    }

    /// Ends the job, which has either failed or added all keys below a bound.
    pub async fn finish(mut self, reached: Result<Option<Vec<u8>>>) -> Result<Piece> {
        let stored = match reached {
            Ok(until) => self.store().await.map(|()| until),
            failed => failed,
        };
        if stored.is_err() {
            // Whatever this misses is found by listing, once the names are let go.
            let keys: Vec<_> = self.drafts.names().iter().copied().map(Key::File).collect();
            self.shop.bucket.delete(&keys).await.ok();
        }
        Ok(Piece { until: stored?, files: self.files, written: self.written, drafts: self.drafts })
    }

    fn open_size(&self) -> Option<usize> {
        self.open.as_ref().map(|(_, writer)| writer.size())
    }

    fn options(&self) -> TableOptions {
        let mut options =
            if self.span.is_bottom() { TableOptions::BOTTOM } else { TableOptions::UPPER };
        options.block_size = options.block_size.min(self.shop.effort.dust());
        options.part_size = options.part_size.min(self.shop.effort.dust());
        options
    }

    fn writer(&mut self) -> &mut TableWriter {
        let options = self.options();
        let start = || {
            let Workshop { bucket, epoch, .. } = &self.shop;
            let name = FileName { epoch: *epoch, id: Nonce(bucket.env().random()) };
            (name, TableWriter::new(Key::File(name), options))
        };
        &mut self.open.get_or_insert_with(start).1
    }

    async fn store_if_full(&mut self) -> Result<()> {
        let file_size = self.shop.effort.file_size;
        if self.open.as_ref().is_some_and(|(_, writer)| writer.is_full(file_size)) {
            self.store().await?;
        }
        Ok(())
    }

    async fn store(&mut self) -> Result<()> {
        let encoded = self.open.take().and_then(|(name, writer)| File::encode(name, writer));
        let Some((file, bytes)) = encoded else { return Ok(()) };
        self.drafts.add(file.name);
        self.shop.bucket.put(file.key(), bytes).await?;
        self.written += file.size();
        self.files.push(file);
        Ok(())
    }
}
