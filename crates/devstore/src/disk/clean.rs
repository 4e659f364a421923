//! Log cleaning, as in a log-structured file system: reclaims the space of small objects that were
//! deleted or overwritten.
//!
//! The cleaner always takes the oldest file of the log, has its current records written again at
//! the end, and removes it. The file's delete records are dropped, since nothing older is left for
//! them to hide. Tidemark deletes in much the order that it writes, so there is usually little to
//! relocate.
//!
//! The cleaner runs whenever more than half of the log is garbage, so the log stays within about
//! twice the size of what it holds.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;

use super::commit::{Change, Content, Queue, RelocatedRecord, WriteError};
use super::format::{self, Record, Span};
use super::index::Index;
use super::log::{LogFile, LogFiles};
use crate::background::Background;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Up to this many bytes of garbage do not start the cleaner.
const MAX_IGNORED_GARBAGE: u64 = 256 * 1024;

/// Clients' writes share a sync with the relocated records, so those are written in small batches.
const MAX_RELOCATION_BYTES: u64 = 256 * 1024;

pub struct Cleaner {
    files: Arc<LogFiles>,
    index: Arc<RwLock<Index>>,
    queue: Queue,
}

impl Cleaner {
    pub fn start(
        files: Arc<LogFiles>,
        index: Arc<RwLock<Index>>,
        queue: Queue,
    ) -> io::Result<Background> {
        let (stop, stopped) = mpsc::channel();
        let cleaner = Self { files, index, queue };
        Background::spawn("store-clean", move || cleaner.run(&stopped), || drop(stop))
    }

    fn run(&self, stopped: &mpsc::Receiver<()>) {
        while stopped.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            while stopped.try_recv() == Err(TryRecvError::Empty) && self.should_clean() {
                if let Err(error) = self.clean_oldest() {
                    tracing::error!(%error, "cannot clean the store's log");
                    break;
                }
            }
        }
    }

    fn should_clean(&self) -> bool {
        let files = self.files.all();
        let size: u64 = files.iter().map(|file| file.size()).sum();
        let live: u64 = files.iter().map(|file| file.live.load(Relaxed)).sum();
        let oldest_is_all_garbage = files.len() > 1 && files[0].live.load(Relaxed) == 0;
        oldest_is_all_garbage || size > 2 * live + MAX_IGNORED_GARBAGE
    }

    fn clean_oldest(&self) -> Result<(), WriteError> {
        let files = self.files.all();
        if files.len() == 1 {
            self.commit(Change::NewFile)?;
        }
        let oldest = &files[0];
        if oldest.live.load(Relaxed) > 0 {
            self.relocate_live_records(oldest)?;
        }
        assert_eq!(oldest.live.load(Relaxed), 0, "an object was left in a cleaned file");
        Ok(self.files.remove_oldest()?)
    }

    fn relocate_live_records(&self, file: &LogFile) -> Result<(), WriteError> {
        let bytes = file.read_all()?;
        let mut current = Vec::new();
        let end = format::scan(&bytes, file.number, |record, span| {
            current.extend(self.copy_if_current(file, &bytes, record, span));
        })?;
        if end != file.size() {
            return Err(format::damaged(file.number, end).into());
        }

        let mut current = current.into_iter().peekable();
        while let Some(first) = current.next() {
            let mut size = first.span.size();
            let mut records = vec![first];
            while let Some(next) =
                current.next_if(|next| size + next.span.size() <= MAX_RELOCATION_BYTES)
            {
                size += next.span.size();
                records.push(next);
            }
            self.commit(Change::Relocate { from: file.number, records })?;
        }
        Ok(())
    }

    /// Copies a record if it is current. The committer checks again, since that may change.
    fn copy_if_current(
        &self,
        file: &LogFile,
        bytes: &Bytes,
        record: Record,
        span: Span,
    ) -> Option<RelocatedRecord> {
        let (Record::Inline { key, meta } | Record::Blob { key, meta, .. }) = record else {
            return None;
        };
        let index = self.index.read();
        let object = index.get(key).filter(|object| object.is_at(file.number, span))?;
        let content = match &object.blob {
            Some(blob) => Content::Blob(blob.clone()),
            None => {
                Content::Inline(bytes.slice((span.end - meta.size) as usize..span.end as usize))
            }
        };
        Some(RelocatedRecord { key: key.to_owned(), span, content })
    }

    fn commit(&self, change: Change) -> Result<(), WriteError> {
        futures::executor::block_on(self.queue.commit(change))
    }
}
