//! A lock file for the folder in which a process keeps its files.
//!
//! An empty file, `tidemark-ROLE.lock`, is both the mark and the lock. Its existence shows that the
//! role's files in the folder were made by Tidemark. The operating system releases the lock when
//! the process ends, however it ends, so a restart has nothing to clean up.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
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
        create(folder)?;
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

/// Creates `folder` for this user alone, unless it exists.
fn create(folder: &Path) -> io::Result<()> {
    folder.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

/// Creates `folder` if needed, and closes it to other users. All in it must be Tidemark's.
pub fn make_private(folder: &Path) -> io::Result<()> {
    create(folder)?;
    let mode = fs::metadata(folder)?.permissions().mode();
    if mode & 0o077 == 0 {
        return Ok(());
    }
    match fs::set_permissions(folder, Permissions::from_mode(mode & !0o077)) {
        // A container may get a new user at each start, and reach its volume through a group.
        Err(_) if mode & 0o007 == 0 => Ok(()),
        Err(error) if !is_disk_fault(&error) => Err(io::Error::other(format!(
            "every user may read the rows in {}, and its mode cannot be changed: {error}",
            folder.display()
        ))),
        result => result,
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
    fn a_private_folder_is_closed_whether_it_is_new_or_not() {
        let folder = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| folder.path().join(name));
        fs::create_dir(&old).unwrap();
        fs::set_permissions(&old, Permissions::from_mode(0o755)).unwrap();
        for folder in [old, new] {
            make_private(&folder).unwrap();
            assert_eq!(fs::metadata(folder).unwrap().permissions().mode() & 0o777, 0o700);
        }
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
