//! The files of the write-ahead log. Frames are appended to the newest file, and only the oldest is
//! removed.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;

use super::file::{self, FileCloser};
use super::format::Frame;

/// A file that has reached this size takes no more frames.
const MAX_FILE_SIZE: u64 = 32 << 20;

/// One file of the log. It stays readable after its removal, for as long as anyone holds it.
pub struct LogFile {
    pub number: u64,
    /// How many of the file's bytes are records that the index points to.
    pub live: AtomicU64,
    size: AtomicU64,
    /// Taken only by `drop`.
    handle: Option<File>,
    closer: FileCloser,
}

impl LogFile {
    pub fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    pub fn handle(&self) -> &File {
        self.handle.as_ref().expect("the file is open until it is dropped")
    }

    pub fn read_all(&self) -> io::Result<Bytes> {
        file::read(self.handle(), 0, self.size())
    }

    /// Durably makes the file end at `size`.
    pub fn truncate(&self, size: u64) -> io::Result<()> {
        self.handle().set_len(size)?;
        self.size.store(size, Relaxed);
        self.handle().sync_all()
    }
}

impl Drop for LogFile {
    fn drop(&mut self) {
        self.closer.dispose(None, self.handle.take());
    }
}

/// The log's directory, shared by the committer at one end and the cleaner at the other.
pub struct LogFiles {
    dir: PathBuf,
    oldest_first: Mutex<VecDeque<Arc<LogFile>>>,
    closer: FileCloser,
}

impl LogFiles {
    pub fn all(&self) -> Vec<Arc<LogFile>> {
        self.oldest_first.lock().iter().cloned().collect()
    }

    /// Durably removes the oldest file. If a crash restored it after a later file was removed, it
    /// would restore the objects which that file deleted.
    pub fn remove_oldest(&self) -> io::Result<()> {
        let oldest = self.oldest_first.lock()[0].number;
        match fs::remove_file(self.path(oldest)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => file::sync_dir(&self.dir)?,
        }
        self.oldest_first.lock().pop_front();
        Ok(())
    }

    fn path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{number:010}"))
    }

    /// Opens or creates a file, which is to be the newest.
    fn open(&self, number: u64) -> io::Result<Arc<LogFile>> {
        let mut options = File::options();
        let handle = options.read(true).write(true).create(true).open(self.path(number))?;
        Ok(Arc::new(LogFile {
            number,
            live: AtomicU64::new(0),
            size: AtomicU64::new(handle.metadata()?.len()),
            handle: Some(handle),
            closer: self.closer.clone(),
        }))
    }
}

/// The writing end of the log.
pub struct Log {
    files: Arc<LogFiles>,
    newest: Arc<LogFile>,
    /// Set while a file after `newest` may exist. A torn frame in `newest` would then look like
    /// damage, so it takes no more.
    has_ended: bool,
    /// Set when it is no longer known what the disk holds. Only a restart finds out.
    broken: bool,
}

impl Log {
    pub fn open(dir: &Path, closer: FileCloser) -> io::Result<Self> {
        let files = LogFiles { dir: dir.to_owned(), oldest_first: Mutex::default(), closer };
        let mut numbers = file::numbered(dir, 10)?;
        if numbers.is_empty() {
            numbers.push(1);
        }
        let opened: io::Result<VecDeque<_>> = numbers.into_iter().map(|n| files.open(n)).collect();
        let opened = opened?;
        file::sync_dir(dir)?;

        let newest = opened.back().expect("there is at least one file").clone();
        *files.oldest_first.lock() = opened;
        Ok(Self { files: Arc::new(files), newest, has_ended: false, broken: false })
    }

    pub fn files(&self) -> Arc<LogFiles> {
        self.files.clone()
    }

    /// Begins the next frame, and tells which file it is for.
    pub fn begin(&mut self) -> io::Result<(Frame, Arc<LogFile>)> {
        if self.broken {
            return Err(io::Error::other("an earlier write failed; restart the store"));
        }
        if self.has_ended || self.newest.size() >= MAX_FILE_SIZE {
            self.start_file()?;
        }
        Ok((Frame::new(self.newest.number, self.newest.size()), self.newest.clone()))
    }

    /// Ends the newest file, and starts an empty one. If that fails for lack of descriptors, the
    /// next frame tries again.
    pub fn start_file(&mut self) -> io::Result<()> {
        let dir = File::open(&self.files.dir)?;
        self.has_ended = true;
        let next = self.files.open(self.newest.number + 1)?;
        dir.sync_all().inspect_err(|_| self.broken = true)?;
        self.files.oldest_first.lock().push_back(next.clone());
        (self.newest, self.has_ended) = (next, false);
        Ok(())
    }

    /// Appends the frame that was begun last, and returns once it is durable.
    pub fn append(&mut self, frame: Frame) -> io::Result<()> {
        let (file, bytes) = (&self.newest, frame.finish());
        if let Err(error) = file.handle().write_all_at(&bytes, file.size()) {
            // Most likely the disk is full, which may be temporary.
            self.broken = file.truncate(file.size()).is_err();
            return Err(error);
        }
        // After a failed sync the kernel may report success for pages that it has discarded.
        file.handle().sync_data().inspect_err(|_| self.broken = true)?;
        file.size.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }
}
