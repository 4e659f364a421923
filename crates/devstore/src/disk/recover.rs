//! Crash recovery: opens a data directory, and replays its log.
//!
//! A crash can leave a torn frame at the very end of the log, and blobs that no record names. Both
//! were never acknowledged, or were deleted since, and are removed. Any other inconsistency means
//! that acknowledged data is gone, and the store refuses to start.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use foldhash::{HashMap, HashSet};
use tidemark_folder::FolderLock;

use super::blob::{Blob, Blobs};
use super::file::{self, FileCloser};
use super::format::{self, Record, Span};
use super::index::{Index, Object};
use super::log::{Log, LogFile};

pub struct Recovered {
    pub lock: FolderLock,
    pub log: Log,
    pub blobs: Blobs,
    pub index: Index,
}

pub fn open(dir: &Path) -> io::Result<Recovered> {
    create_dir_durably(&std::path::absolute(dir)?)?;
    let lock = FolderLock::acquire(dir, "store", &["log", "blobs"])?;
    // After a power loss, the log must not be there without the file that marks the directory as a
    // store's.
    file::sync_dir(dir)?;
    let (log_dir, blob_dir) = (dir.join("log"), dir.join("blobs"));
    create_dir_durably(&std::path::absolute(&log_dir)?)?;
    create_dir_durably(&std::path::absolute(&blob_dir)?)?;

    let closer = FileCloser::start()?;
    let log = Log::open(&log_dir, closer.clone())?;
    let blobs = Blobs::new(blob_dir, closer);

    let mut replay = Replay { blobs: blobs.existing()?, ..Replay::default() };
    let files = log.files().all();
    for (position, file) in files.iter().enumerate() {
        let expected = files[0].number + position as u64;
        if file.number != expected {
            return Err(format::data_loss(format!("log file {expected} is missing")));
        }
        replay.file(file, position + 1 == files.len())?;
    }
    Ok(Recovered { lock, log, blobs, index: replay.finish()? })
}

fn create_dir_durably(dir: &Path) -> io::Result<()> {
    let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) else { return Ok(()) };
    create_dir_durably(parent)?;
    fs::create_dir_all(dir)?;
    file::sync_dir(parent)
}

#[derive(Default)]
struct Replay {
    index: Index,
    blobs: HashMap<u64, Arc<Blob>>,
    /// Keys whose latest record names a blob that is not there. A later record must overwrite or
    /// delete each.
    missing_blobs: HashSet<String>,
}

impl Replay {
    fn file(&mut self, file: &Arc<LogFile>, is_newest: bool) -> io::Result<()> {
        let bytes = file.read_all()?;
        let end =
            format::scan(&bytes, file.number, |record, span| self.record(record, file, span))?;
        if is_newest {
            // This also syncs. A killed store's last frame may be whole but only in the page
            // cache, and readers are about to see it.
            file.truncate(end)
        } else if end == file.size() {
            Ok(())
        } else {
            Err(format::damaged(file.number, end))
        }
    }

    fn record(&mut self, record: Record, file: &Arc<LogFile>, span: Span) {
        let (Record::Inline { key, .. } | Record::Blob { key, .. } | Record::Delete { key }) =
            record;
        self.missing_blobs.remove(key);

        let object = |meta, blob| Object { meta, file: file.clone(), span, blob };
        let object = match record {
            Record::Inline { meta, .. } => Some(object(meta, None)),
            Record::Blob { meta, id, .. } => {
                let blob = self.blobs.get(&id).filter(|blob| blob.size == meta.size);
                if blob.is_none() {
                    self.missing_blobs.insert(key.to_owned());
                }
                blob.map(|blob| object(meta, Some(blob.clone())))
            }
            Record::Delete { .. } => None,
        };
        self.index.set(key, object);
    }

    fn finish(self) -> io::Result<Index> {
        if let Some(key) = self.missing_blobs.iter().next() {
            return Err(format::data_loss(format!("the blob of {key} is missing or cut short")));
        }
        self.blobs.values().for_each(|blob| blob.set_referenced(false));
        self.index.blobs().for_each(|blob| blob.set_referenced(true));
        Ok(self.index)
    }
}
