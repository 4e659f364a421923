//! Writing the files of a run.

use tidemark_bucket::format::{File, Run};
use tidemark_bucket::table::{KeyRange, Layer, Merge, Readahead, TableOptions, TableWriter};
use tidemark_bucket::{Bucket, FileName, Key, Nonce, Result};
use tidemark_crdt::{Span, TideNo};

use super::holdings::Drafts;
use super::{Effort, Holdings};

/// What every job of a tree works with.
#[derive(Clone)]
pub(super) struct Workshop {
    pub bucket: Bucket,
    pub epoch: u64,
    pub effort: Effort,
    pub holdings: Holdings,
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
            if let Some(bare) = versions.only_bare() {
                self.writer().push_bare(versions.key(), bare);
            } else {
                let mut row = versions.join(self.span.after)?;
                row.trim(self.tidemark, self.span.is_bottom());
                self.writer().push(versions.key(), &row);
            }
            if self.open_size().is_some_and(|size| size >= self.shop.effort.file_size) {
                self.store().await?;
            }
        }
        Ok(())
    }

    /// Adds a file that is already in the bucket.
    pub async fn carry(&mut self, file: &File) -> Result<()> {
        self.store().await?;
        self.files.push(file.clone());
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

    fn writer(&mut self) -> &mut TableWriter {
        let start = || {
            let Workshop { bucket, epoch, effort, .. } = &self.shop;
            let name = FileName { epoch: *epoch, id: Nonce(bucket.env().random()) };
            let mut options =
                if self.span.is_bottom() { TableOptions::BOTTOM } else { TableOptions::UPPER };
            options.block_size = options.block_size.min(effort.dust());
            (name, TableWriter::new(Key::File(name), options))
        };
        &mut self.open.get_or_insert_with(start).1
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
