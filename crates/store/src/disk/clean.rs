//! Gives back the space of small objects that are gone.
//!
//! The cleaner always takes the oldest file of the log, has its current records written again at
//! the end, and removes it. Its deletes are simply forgotten, since nothing older is left for them
//! to hide. Tidemark deletes in much the order that it writes, so there is usually little to save.
//!
//! It works whenever more than half of the log is garbage, so the log stays within about twice
//! the size of what it holds.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError, TryRecvError};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;

use super::commit::{Change, Content, Queue, Rescued, WriteError};
use super::format::{self, Record, Span};
use super::index::Index;
use super::log::{LogFile, LogFiles};
use crate::background::Background;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// This much garbage is not worth the trouble.
const TOLERATED: u64 = 256 * 1024;

/// Clients' writes share a sync with the rescued records, so those go in small helpings.
const HELPING: u64 = 256 * 1024;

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
        while stopped.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
            while stopped.try_recv() == Err(TryRecvError::Empty) && self.is_worthwhile() {
                if let Err(error) = self.clean_oldest() {
                    tracing::error!(%error, "cannot clean the store's log");
                    break;
                }
            }
        }
    }

    fn is_worthwhile(&self) -> bool {
        let files = self.files.all();
        let size: u64 = files.iter().map(|file| file.size()).sum();
        let live: u64 = files.iter().map(|file| file.live.load(Relaxed)).sum();
        let oldest_is_spent = files.len() > 1 && files[0].live.load(Relaxed) == 0;
        oldest_is_spent || size > 2 * live + TOLERATED
    }

    fn clean_oldest(&self) -> Result<(), WriteError> {
        let files = self.files.all();
        if files.len() == 1 {
            self.commit(Change::NewFile)?;
        }
        let oldest = &files[0];
        if oldest.live.load(Relaxed) > 0 {
            self.evacuate(oldest)?;
        }
        assert_eq!(oldest.live.load(Relaxed), 0, "an object was left in a cleaned file");
        Ok(self.files.remove_oldest()?)
    }

    fn evacuate(&self, file: &LogFile) -> Result<(), WriteError> {
        let bytes = file.read_all()?;
        let mut current = Vec::new();
        let end = format::scan(&bytes, file.number, |record, span| {
            current.extend(self.rescue(file, &bytes, record, span));
        })?;
        if end != file.size() {
            return Err(format::damaged(file.number, end).into());
        }

        let mut current = current.into_iter().peekable();
        while let Some(first) = current.next() {
            let mut size = first.span.size();
            let mut records = vec![first];
            while let Some(next) = current.next_if(|next| size + next.span.size() <= HELPING) {
                size += next.span.size();
                records.push(next);
            }
            self.commit(Change::Rescue { from: file.number, records })?;
        }
        Ok(())
    }

    /// Copies a record if it is current. The committer checks again, since that may change.
    fn rescue(&self, file: &LogFile, bytes: &Bytes, record: Record, span: Span) -> Option<Rescued> {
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
        Some(Rescued { key: key.to_owned(), span, content })
    }

    fn commit(&self, change: Change) -> Result<(), WriteError> {
        futures::executor::block_on(self.queue.commit(change))
    }
}
