//! A local file that has no name until it is whole. So the system frees it however the process ends.

use std::fs::{self, File, Permissions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

pub(super) struct UnnamedFile {
    file: File,
    folder: PathBuf,
    /// The name that it will have.
    path: PathBuf,
}

impl UnnamedFile {
    pub fn create(name: &Path) -> io::Result<Self> {
        // A rename would replace a symbolic link, a device or a pipe instead of writing to it.
        let path = fs::canonicalize(name).or_else(|_| std::path::absolute(name))?;
        let is_special = path.metadata().is_ok_and(|existing| !existing.is_file());
        let (Some(folder), Some(_), false) = (path.parent(), path.file_name(), is_special) else {
            return Err(io::Error::other(format!("{} is not a regular file", path.display())));
        };
        Ok(Self { file: tempfile::tempfile_in(folder)?, folder: folder.into(), path })
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    /// Makes the file durable under its name, in place of any earlier one.
    pub fn finish(mut self) -> io::Result<()> {
        // Only a rename replaces a file in one step, so the file briefly has another name.
        let mut names = tempfile::Builder::new();
        names.prefix(".tidemark-").suffix(".partial");
        self.file.sync_all()?;
        let named = match names.make_in(&self.folder, |name| link(&self.file, name)) {
            Ok(linked) => linked.into_temp_path(),
            // Some file systems, such as NFS, cannot give a name to an open file.
            Err(_) => {
                let mut copy = names.tempfile_in(&self.folder)?;
                self.file.rewind()?;
                io::copy(&mut self.file, copy.as_file_mut())?;
                copy.as_file().sync_all()?;
                copy.into_temp_path()
            }
        };
        named.persist(&self.path)?;
        File::open(&self.folder)?.sync_all()
    }
}

/// Gives `file` a `name` under which only its owner can read it.
fn link(file: &File, name: &Path) -> io::Result<()> {
    file.set_permissions(Permissions::from_mode(0o600))?;
    #[cfg(target_os = "linux")]
    {
        use std::os::fd::AsRawFd;

        use rustix::fs::{AtFlags, CWD, linkat};
        let open = format!("/proc/self/fd/{}", file.as_raw_fd());
        Ok(linkat(CWD, open, CWD, name, AtFlags::SYMLINK_FOLLOW)?)
    }
    #[cfg(not(target_os = "linux"))]
    Err(io::Error::new(io::ErrorKind::Unsupported, name.display().to_string()))
}
