//! Temporary space on the local disk.
//!
//! It is one file with no name, so it costs one descriptor however much is in it, and vanishes
//! however the process ends. On Linux, parts that are no longer needed go back to the file system
//! at once. Elsewhere they go back at the end.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Error, Result};

/// File systems give back whole pages only.
const PAGE_SIZE: u64 = 4096;

pub(crate) struct Scratch {
    folder: PathBuf,
    file: File,
    end: AtomicU64,
}

impl Scratch {
    pub fn new(folder: &Path) -> Result<Self> {
        let file = std::fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
        let file = file.map_err(|why| Error::Temp { folder: folder.into(), why })?;
        Ok(Self { folder: folder.into(), file, end: AtomicU64::new(0) })
    }

    /// Stores `bytes`, and says where.
    pub fn append(&self, bytes: &[u8]) -> Result<Range<u64>> {
        let size = bytes.len() as u64;
        let start = self.end.fetch_add(size.next_multiple_of(PAGE_SIZE), Relaxed);
        self.file.write_all_at(bytes, start).map_err(|why| self.failure(why))?;
        Ok(start..start + size)
    }

    pub fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start).map_err(|why| self.failure(why))?;
        Ok(bytes)
    }

    /// Gives back what one call of [`Self::append`] took, where the system allows that.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub fn release(&self, range: &Range<u64>) {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{FallocateFlags, fallocate};
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let size = (range.end - range.start).next_multiple_of(PAGE_SIZE);
            fallocate(&self.file, hole, range.start, size).ok();
        }
    }

    pub fn failure(&self, why: io::Error) -> Error {
        Error::Temp { folder: self.folder.clone(), why }
    }
}
