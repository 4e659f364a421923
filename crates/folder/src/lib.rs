//! A lock file for the folder in which a process keeps its files.
//!
//! An empty file, `tidemark-ROLE.lock`, is both the mark and the lock. Its existence shows that the
//! role's files in the folder were made by Tidemark. The operating system releases the lock when
//! the process ends, however it ends, so a restart has nothing to clean up.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, thread};

/// A process that has just been killed may hold its lock for a moment longer.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_INTERVAL: Duration = Duration::from_millis(20);

/// The exclusive use of a folder by one role, until this is dropped.
#[derive(Debug)]
pub struct FolderLock {
    _file: File,
}

impl FolderLock {
    /// Creates `folder` if needed, and locks it for the command `tidemark ROLE`. May block for 2 s.
    ///
    /// `entries` are the files and folders in it that the caller will change, and whose names
    /// another program might use too. A folder that has one of them and no mark is refused, and
    /// left unchanged.
    pub fn acquire(folder: &Path, role: &str, entries: &[&str]) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let mark = folder.join(format!("tidemark-{role}.lock"));
        let taken = entries.iter().find(|entry| folder.join(entry).symlink_metadata().is_ok());
        if let Some(entry) = taken
            && !mark.try_exists()?
        {
            return Err(io::Error::other(format!(
                "`tidemark {role}` did not create the `{entry}` in it; choose another directory"
            )));
        }

        let file = File::options().create(true).append(true).open(mark)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { _file: file }),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    thread::sleep(LOCK_INTERVAL);
                }
                Err(TryLockError::WouldBlock) => {
                    return Err(io::Error::other(format!(
                        "another `tidemark {role}` is using it; stop that one or choose another directory"
                    )));
                }
            }
        }
    }
}

/// Whether `error` comes from a disk that is full, read-only or failing. Any other error says that
/// the folder is the wrong one, or is in use, which only an operator can correct.
pub fn is_disk_fault(error: &io::Error) -> bool {
    use io::ErrorKind::{
        AlreadyExists, InvalidFilename, NotADirectory, NotFound, PermissionDenied,
    };
    let wrong_folder = [AlreadyExists, InvalidFilename, NotADirectory, NotFound, PermissionDenied];
    error.raw_os_error().is_some() && !wrong_folder.contains(&error.kind())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_process_of_each_role_has_a_folder_at_a_time() {
        let folder = tempfile::tempdir().unwrap();
        let acquire = |role| FolderLock::acquire(&folder.path().join("new"), role, &[]);
        let first = acquire("replica").unwrap();
        assert!(acquire("replica").unwrap_err().to_string().contains("is using it"));
        acquire("compactor").unwrap();
        drop(first);
        acquire("replica").unwrap();
    }

    #[test]
    fn only_entries_that_were_there_before_the_mark_are_foreign() {
        let folder = tempfile::tempdir().unwrap();
        let (log, acquire) =
            (folder.path().join("log"), || FolderLock::acquire(folder.path(), "store", &["log"]));
        fs::create_dir(folder.path().join("lost+found")).unwrap();
        fs::create_dir(&log).unwrap();
        for _ in 0..2 {
            assert!(acquire().unwrap_err().to_string().contains("`log`"));
        }

        fs::remove_dir(&log).unwrap();
        acquire().unwrap();
        fs::create_dir(&log).unwrap();
        acquire().unwrap();
    }
}
