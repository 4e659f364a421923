//! Deduplication of blobs by hard links, among the stores of one machine.
//!
//! The shared directory has a symbolic link for each hash, which points to a blob with that content.
//! A store that has written the same bytes replaces its file by a hard link to that blob. Blobs never
//! change, and each keeps a name of its own, so the file system frees the space with the last of them.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The shared directory.
pub struct SharedFiles(PathBuf);

/// What became of a new blob.
pub enum Shared {
    /// The blob's name now stands for an older file with the same bytes.
    Linked,
    /// It is the first with these bytes. Its owner removes this entry of the directory with it.
    Offered(PathBuf),
}

impl SharedFiles {
    pub fn open(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir).map(|()| Self(dir.to_owned()))
    }

    /// Shares the durable `blob`, whose content has this `hash`. `spare` is an unused blob's name.
    pub fn share(&self, blob: &Path, hash: u128, spare: &Path) -> io::Result<Shared> {
        let entry = self.0.join(format!("{hash:032x}"));
        let target = std::path::absolute(blob)?;
        if entry.is_symlink() && !entry.exists() {
            // The directory of the store that offered the blob was deleted.
            fs::remove_file(&entry)?;
        }
        if symlink(target, &entry).is_ok() {
            return Ok(Shared::Offered(entry));
        }
        fs::hard_link(fs::read_link(entry)?, spare)?;
        fs::rename(spare, blob).map(|()| Shared::Linked)
    }
}
