//! Non-blocking reads of a replica's disk, from the kernel's page cache.
//!
//! An ordinary read of a file may block, so it is handed to another thread, which costs more than
//! the read. Linux can instead refuse to wait: `RESOLVE_CACHED` for the open, and `RWF_NOWAIT` for
//! the read. Whatever it refuses is read in the ordinary way.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use tidemark_bucket::{Bucket, ObjectKey};

/// Reads files of one folder, once it is enabled.
#[derive(Default)]
pub struct PageCache {
    folder: OnceLock<PathBuf>,
    /// Set once the kernel or the file system has rejected such a read. Its opens may block.
    is_unsupported: AtomicBool,
}

impl PageCache {
    /// Begins to read from `folder`, which is the root of the replica's disk.
    pub fn enable(&self, folder: PathBuf) {
        self.folder.get_or_init(|| folder);
    }

    /// The bytes at `range` of the file `key`, if they can be had without waiting.
    pub fn read(&self, key: ObjectKey, range: &Range<u64>) -> Option<Bytes> {
        let folder = self.folder.get().filter(|_| !self.is_unsupported.load(Ordering::Relaxed))?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        match read_at(&folder.join(key.stored_name(Bucket::PRIVATE)), range.start, &mut bytes) {
            Ok(length) => (length == bytes.len()).then(|| bytes.into()),
            Err(error) => {
                if matches!(error.kind(), ErrorKind::Unsupported | ErrorKind::InvalidInput) {
                    self.is_unsupported.store(true, Ordering::Relaxed);
                }
                None
            }
        }
    }
}

#[cfg(target_os = "linux")]
fn read_at(path: &Path, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
    use rustix::io::{ReadWriteFlags, preadv2};

    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOATIME;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED)?;
    Ok(preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)?)
}

#[cfg(not(target_os = "linux"))]
fn read_at(_: &Path, _: u64, _: &mut [u8]) -> io::Result<usize> {
    Err(ErrorKind::Unsupported.into())
}
