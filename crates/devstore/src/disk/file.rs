//! File operations that keep the disk's delays away from the threads that serve connections.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::{io, thread};

use bytes::Bytes;

/// Makes the creations and removals in `dir` durable.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// The numbers that the files in `dir` are named by, in order. Other files are not ours.
pub fn numbered(dir: &Path, radix: u32) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        numbers.extend(name.to_str().and_then(|name| u64::from_str_radix(name, radix).ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

pub async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

pub fn read(file: &File, offset: u64, length: u64) -> io::Result<Bytes> {
    let mut buffer = vec![0; length as usize];
    file.read_exact_at(&mut buffer, offset)?;
    Ok(buffer.into())
}

/// Reads only if that needs no waiting, because the bytes are in the page cache. It is several
/// times cheaper than handing the read to another thread.
#[cfg(target_os = "linux")]
pub fn read_if_cached(file: &File, offset: u64, length: u64) -> Option<Bytes> {
    use rustix::io::{ReadWriteFlags, preadv2};

    let mut buffer = vec![0; length as usize];
    let buffers = &mut [io::IoSliceMut::new(&mut buffer)];
    let read = preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT).ok()?;
    (read == buffer.len()).then(|| buffer.into())
}

#[cfg(not(target_os = "linux"))]
pub fn read_if_cached(_: &File, _: u64, _: u64) -> Option<Bytes> {
    None
}

/// A thread that removes and closes files. Freeing a large file's blocks takes milliseconds, and is
/// done by the thread that closes the file last, which would often be a reader.
#[derive(Clone)]
pub struct FileCloser(mpsc::Sender<(Option<PathBuf>, Option<File>)>);

impl FileCloser {
    /// The thread ends when the last clone is dropped.
    pub fn start() -> io::Result<Self> {
        let (closer, requests) = mpsc::channel::<(Option<PathBuf>, Option<File>)>();
        thread::Builder::new().name("store-janitor".to_owned()).spawn(move || {
            for (path, _closed_last) in requests {
                if let Some(path) = path
                    && let Err(error) = fs::remove_file(&path)
                    && error.kind() != io::ErrorKind::NotFound
                {
                    tracing::warn!(%error, path = %path.display(), "cannot remove a file");
                }
            }
        })?;
        Ok(Self(closer))
    }

    pub fn dispose(&self, remove: Option<PathBuf>, close: Option<File>) {
        // If the thread does not remove the file, the next start does.
        let _ = self.0.send((remove, close));
    }
}
