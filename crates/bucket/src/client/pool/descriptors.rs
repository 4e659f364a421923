//! Keeping the connections to the store within the process's limit on open files.
//!
//! Each class has a share of its own, for all pools of the process together. The shares leave about
//! half of a low limit to clients and files.

use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::{Resource, getrlimit};

use super::class::PoolClass;

/// Of the descriptors beyond this number, segments get a larger share. A gatherer needs them.
const LOW_LIMIT: usize = 4096;

static OPEN: [AtomicUsize; PoolClass::ALL.len()] = [const { AtomicUsize::new(0) }; _];

/// How many files and sockets the process may have open.
pub fn open_file_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.and_then(|limit| usize::try_from(limit).ok()).unwrap_or(usize::MAX)
}

/// How many more connections `class` may open, in a process whose limit is `files`.
pub fn available(class: PoolClass, files: usize) -> usize {
    share(class, files).saturating_sub(OPEN[class as usize].load(Ordering::Relaxed))
}

/// How many connections `class` may have, in a process whose limit is `files`.
pub fn share(class: PoolClass, files: usize) -> usize {
    match class {
        PoolClass::Tide => files / 16,
        PoolClass::Segment => files / 8 + files.saturating_sub(LOW_LIMIT) / 4,
        PoolClass::Other => files / 4,
    }
}

/// Counts one connection for as long as it exists.
pub struct Descriptor(PoolClass);

impl Descriptor {
    pub fn new(class: PoolClass) -> Self {
        OPEN[class as usize].fetch_add(1, Ordering::Relaxed);
        Self(class)
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        OPEN[self.0 as usize].fetch_sub(1, Ordering::Relaxed);
    }
}
