//! Group commit, on the one thread that changes the store.
//!
//! The committer takes all the changes that are waiting and gives them one frame and one sync. Each
//! change is checked against the index *and* the changes before it in its batch. Even a refusal
//! waits for the sync, because the write that it lost to might not survive.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::sync::oneshot;

use super::blob::Blob;
use super::format::{Frame, Meta, Record, Span};
use super::index::{Index, Object};
use super::log::{Log, LogFile};
use crate::background::Background;

/// A sync costs far more processor time than a small write, so batches begin this far apart.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);

/// A batch that has reached this size takes no more changes.
const MAX_BATCH_BYTES: u64 = 4 << 20;

/// What must be true of a key for a write to replace it.
#[derive(Debug, Clone, Copy)]
pub enum Condition {
    None,
    Absent,
    Present,
    /// The key holds the bytes that have this hash.
    Hash(u128),
}

impl Condition {
    fn check(self, current: Option<&Object>) -> Result<(), WriteError> {
        match (self, current) {
            (Self::Absent, Some(_)) => Err(WriteError::Differs),
            (Self::Present | Self::Hash(_), None) => Err(WriteError::Missing),
            (Self::Hash(hash), Some(object)) if object.meta.hash != hash => {
                Err(WriteError::Differs)
            }
            _ => Ok(()),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error("the key holds something else")]
    Differs,
    #[error("the key holds nothing")]
    Missing,
    /// The write may or may not be there after a restart.
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub enum Content {
    Inline(Bytes),
    Blob(Arc<Blob>),
}

pub enum Change {
    Put {
        key: String,
        meta: Meta,
        content: Content,
        condition: Condition,
    },
    Delete {
        keys: Vec<String>,
    },
    /// Appends again those `records` of log file number `from` that are still current.
    Relocate {
        from: u64,
        records: Vec<RelocatedRecord>,
    },
    /// Starts a new log file, so that the present one can be cleaned.
    NewFile,
}

/// A copy of a record that the cleaner moves out of an old file.
pub struct RelocatedRecord {
    pub key: String,
    pub span: Span,
    pub content: Content,
}

type Outcome = Result<(), WriteError>;

struct Job {
    change: Change,
    reply: oneshot::Sender<Outcome>,
}

/// The committer's queue. `None` tells the committer to stop. Each job has a request or the cleaner
/// waiting for it, which bounds the queue.
#[derive(Clone)]
pub struct Queue(mpsc::Sender<Option<Job>>);

impl Queue {
    pub async fn commit(&self, change: Change) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        let _ = self.0.send(Some(Job { change, reply }));
        outcome.await.unwrap_or_else(|_| Err(io::Error::other("the store is stopping").into()))
    }
}

pub struct Committer {
    log: Log,
    index: Arc<RwLock<Index>>,
    jobs: mpsc::Receiver<Option<Job>>,
    stopping: bool,
}

impl Committer {
    pub fn start(log: Log, index: Arc<RwLock<Index>>) -> io::Result<(Queue, Background)> {
        let (sender, jobs) = mpsc::channel();
        let queue = Queue(sender.clone());
        let committer = Self { log, index, jobs, stopping: false };
        let stop = move || drop(sender.send(None));
        Ok((queue, Background::spawn("store-commit", || committer.run(), stop)?))
    }

    fn run(mut self) {
        while !self.stopping
            && let Ok(Some(first)) = self.jobs.recv()
        {
            let began = Instant::now();
            let mut replies = vec![(first.reply, Ok(()))];
            let committed = self.commit(first.change, &mut replies);
            if let Err(error) = &committed {
                tracing::error!(%error, "cannot write to the store's log");
            }
            for (reply, outcome) in replies {
                let _ = reply.send(match &committed {
                    Ok(()) => outcome,
                    Err(error) => Err(io::Error::new(error.kind(), error.to_string()).into()),
                });
            }
            thread::sleep(BATCH_INTERVAL.saturating_sub(began.elapsed()));
        }
    }

    /// Commits `first` along with whatever else is waiting. `replies` starts with the reply to
    /// `first`, and ends with every change's outcome.
    fn commit(
        &mut self,
        first: Change,
        replies: &mut Vec<(oneshot::Sender<Outcome>, Outcome)>,
    ) -> io::Result<()> {
        let (frame, file) = self.log.begin()?;
        let mut batch = Batch { frame, file, staged: HashMap::default(), wants_new_file: false };

        let index = self.index.read();
        replies[0].1 = batch.stage(first, &index);
        while batch.frame.size() < MAX_BATCH_BYTES {
            match self.jobs.try_recv() {
                Ok(Some(job)) => replies.push((job.reply, batch.stage(job.change, &index))),
                Ok(None) => self.stopping = true,
                Err(_) => break,
            }
        }
        drop(index);

        let Batch { frame, staged, wants_new_file, .. } = batch;
        if !frame.is_empty() {
            // From here on the log may name these blobs, even if appending reports a failure.
            staged
                .values()
                .flatten()
                .flat_map(|new| &new.blob)
                .for_each(|b| b.set_referenced(true));
            self.log.append(frame)?;
            self.publish(staged);
        }
        if wants_new_file {
            self.log.start_file()?;
        }
        Ok(())
    }

    fn publish(&self, staged: HashMap<String, Option<Object>>) {
        let mut index = self.index.write();
        for (key, new) in staged {
            let kept = new.as_ref().and_then(|new| new.blob.as_ref()).map(|blob| blob.id);
            if let Some(replaced) = index.set(&key, new).and_then(|old| old.blob) {
                replaced.set_referenced(Some(replaced.id) == kept);
            }
        }
    }
}

/// A frame that is being built, and what the index will say once it is durable.
struct Batch {
    frame: Frame,
    file: Arc<LogFile>,
    staged: HashMap<String, Option<Object>>,
    wants_new_file: bool,
}

impl Batch {
    fn stage(&mut self, change: Change, index: &Index) -> Outcome {
        match change {
            Change::Put { key, meta, content, condition } => {
                condition.check(self.current(&key, index))?;
                self.put(key, meta, content);
            }
            Change::Delete { keys } => {
                for key in keys {
                    if self.current(&key, index).is_some() {
                        self.frame.push(Record::Delete { key: &key }, &[]);
                        self.staged.insert(key, None);
                    }
                }
            }
            Change::Relocate { from, records } => {
                for RelocatedRecord { key, span, content } in records {
                    let current = self.current(&key, index);
                    if let Some(meta) = current.filter(|o| o.is_at(from, span)).map(|o| o.meta) {
                        self.put(key, meta, content);
                    }
                }
            }
            Change::NewFile => self.wants_new_file = true,
        }
        Ok(())
    }

    fn current<'a>(&'a self, key: &str, index: &'a Index) -> Option<&'a Object> {
        self.staged.get(key).map_or_else(|| index.get(key), Option::as_ref)
    }

    fn put(&mut self, key: String, meta: Meta, content: Content) {
        let (record, inline, blob) = match content {
            Content::Inline(bytes) => (Record::Inline { key: &key, meta }, bytes, None),
            Content::Blob(blob) => {
                (Record::Blob { key: &key, meta, id: blob.id }, Bytes::new(), Some(blob))
            }
        };
        let span = self.frame.push(record, &inline);
        self.staged.insert(key, Some(Object { meta, file: self.file.clone(), span, blob }));
    }
}
