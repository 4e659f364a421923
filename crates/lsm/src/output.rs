//! Writing the files of a run.

use std::sync::Arc;

use tidemark_bucket::format::{File, Run};
use tidemark_bucket::sst::{
    Joined, KeyRange, Layer, Merge, Readahead, Splitter, SstOptions, SstWriter,
};
use tidemark_bucket::{FileName, Nonce, ObjectKey, Result};
use tidemark_crdt::{ElementKey, Row, Span, TideNo};
use tidemark_places::Places;

use crate::large_rows::LargeRows;
use crate::live_files::PendingFiles;
use crate::receipts::ExpiredReceipts;
use crate::{CompactionOptions, LiveFiles};

/// What every job of a tree works with.
#[derive(Clone)]
pub(crate) struct JobContext {
    pub places: Places,
    pub epoch: u64,
    pub options: CompactionOptions,
    pub live_files: LiveFiles,
    /// The tree's large rows when the job began.
    pub large_rows: Arc<LargeRows>,
    /// The receipts that no reader of the tree can need any more.
    pub expired: ExpiredReceipts,
}

/// What a job has made: the next files of a run.
pub(crate) struct JobOutput {
    pub files: Vec<File>,
    /// The run now holds the keys below this bound. `None` means all keys.
    pub until: Option<Vec<u8>>,
    /// The bytes of the new files, without those of trivial moves.
    pub written: u64,
    /// To be dropped only once the files are in the tree.
    pub pending: PendingFiles,
}

impl JobOutput {
    /// Concatenates this output and `next`, whose keys are all higher.
    pub fn followed_by(mut self, next: Self) -> Self {
        self.files.extend(next.files);
        self.pending.append(next.pending);
        Self { until: next.until, written: self.written + next.written, ..self }
    }
}

/// Joins the versions of each row, drops stable metadata, and stores the result as SSTs of one run.
pub(crate) struct Output {
    context: JobContext,
    span: Span,
    tidemark: TideNo,
    /// About how many bytes the whole run will have, or 0 for a fold.
    run_size: u64,
    open: Option<(FileName, SstWriter)>,
    files: Vec<File>,
    written: u64,
    pending: PendingFiles,
}

impl Output {
    pub fn new(context: &JobContext, run: &Run, run_size: u64) -> Self {
        Self {
            context: context.clone(),
            span: run.span,
            tidemark: run.tidemark,
            run_size,
            open: None,
            files: Vec::new(),
            written: 0,
            pending: PendingFiles::new(context.live_files.clone()),
        }
    }

    /// Adds the `keys` of `layers`, which together cover the run's span.
    pub async fn rewrite(
        &mut self,
        layers: &[Layer],
        keys: &KeyRange,
        readahead: Readahead,
    ) -> Result<()> {
        let env = self.context.places.env();
        let mut merge = Merge::open(env, layers.to_vec(), keys, readahead).await?;
        while let Some(versions) = merge.next().await? {
            if self.context.expired.contains(&versions) {
                continue;
            }
            if self.open.as_ref().is_some_and(|(_, writer)| writer.ends_before(versions.key())) {
                self.store().await?;
            }
            if let Some(encoded) = versions.single_value_only() {
                self.writer().push_encoded(versions.key(), encoded);
            } else if !self.span.is_bottom()
                && versions.size() <= self.options().part_size
                && let Some(encoded) = versions.single_with_metadata(self.span.after)
            {
                // As in a trivial move, the little stable metadata stays until a later join.
                self.writer().push_with_metadata(versions.key(), encoded);
            } else {
                let (key, mut joined) = (versions.key(), versions.join(self.span.after)?);
                if self.needs_own_files(key, versions.size(), &joined) {
                    self.store().await?;
                    Box::pin(self.rewrite_in_parts(key, joined)).await?;
                    self.store().await?;
                } else if let Some(mut row) = joined.take_whole() {
                    row.drop_stable_metadata(self.tidemark, self.span.is_bottom());
                    self.writer().push(key, &row);
                } else {
                    Box::pin(self.rewrite_in_parts(key, joined)).await?;
                }
            }
            self.store_if_full().await?;
        }
        Ok(())
    }

    /// Whether the row `key` fills a file, or deletes a row that does. With files of its own, a
    /// large row needs no rewriting when only its neighbours change, and its tombstone is visible
    /// to the policy.
    fn needs_own_files(&self, key: &[u8], entries_size: usize, joined: &Joined) -> bool {
        entries_size as u64 + joined.parts_size() >= self.context.options.file_size as u64
            || !self.span.is_bottom()
                && self.context.large_rows.contains(key)
                && joined.tombstone().is_some()
    }

    /// Adds a large row one part at a time, in as many files as it needs.
    async fn rewrite_in_parts(&mut self, key: &[u8], joined: Joined) -> Result<()> {
        let (tidemark, is_bottom) = (self.tidemark, self.span.is_bottom());
        let mut empty = Row::of_tombstone(joined.tombstone());
        empty.drop_stable_metadata(tidemark, is_bottom);
        let mut splitter = Splitter::new(empty.tombstone(), self.options().part_size);
        let mut reader = joined.read_from(ElementKey::MIN);
        while let Some(mut chunk) = reader.next().await? {
            chunk.row.drop_stable_metadata(tidemark, is_bottom);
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

    /// Adds files that are already in the bucket, without rewriting them.
    pub async fn trivial_move(&mut self, files: &[File]) -> Result<()> {
        self.store().await?;
        self.files.extend_from_slice(files);
        Ok(())
    }

    /// Whether stopping here would leave a very small file.
    pub fn would_leave_small_file(&self) -> bool {
        self.open_size().is_some_and(|size| size < self.context.options.min_file_size())
    }

    /// Ends the job. `reached` is its error, or the bound below which it has added all keys.
    pub async fn finish(mut self, reached: Result<Option<Vec<u8>>>) -> Result<JobOutput> {
        let stored = match reached {
            Ok(until) => self.store().await.map(|()| until),
            failed => failed,
        };
        if stored.is_err() {
            // If this delete fails, the sweeper finds the files by listing, once they are not live.
            let keys: Vec<_> = self.pending.names().iter().flat_map(|name| name.keys()).collect();
            self.context.places.home().delete(&keys).await.ok();
        }
        Ok(JobOutput {
            until: stored?,
            files: self.files,
            written: self.written,
            pending: self.pending,
        })
    }

    fn open_size(&self) -> Option<usize> {
        self.open.as_ref().map(|(_, writer)| writer.size())
    }

    fn options(&self) -> SstOptions {
        let mut options = if self.span.is_bottom() {
            SstOptions::bottom_of_size(self.run_size)
        } else {
            SstOptions::UPPER
        };
        options.block_size = options.block_size.min(self.context.options.min_file_size());
        options.part_size = options.part_size.min(self.context.options.min_file_size());
        options
    }

    fn writer(&mut self) -> &mut SstWriter {
        let options = self.options();
        let start = || {
            let JobContext { places, epoch, .. } = &self.context;
            let name = FileName { epoch: *epoch, id: Nonce(places.env().random()) };
            (name, SstWriter::new(ObjectKey::File(name), options))
        };
        &mut self.open.get_or_insert_with(start).1
    }

    async fn store_if_full(&mut self) -> Result<()> {
        let file_size = self.context.options.file_size;
        if self.open.as_ref().is_some_and(|(_, writer)| writer.is_full(file_size)) {
            self.store().await?;
        }
        Ok(())
    }

    async fn store(&mut self) -> Result<()> {
        let encoded = self.open.take().and_then(|(name, writer)| File::encode(name, writer));
        let Some((file, bytes)) = encoded else { return Ok(()) };
        self.pending.add(file.name);
        self.context.places.put_file(&file, bytes).await?;
        self.written += file.size();
        self.files.push(file);
        Ok(())
    }
}
