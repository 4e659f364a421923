//! The files that a user names for a command to read or write. Each is on the local disk, or is an
//! object with a URL such as `s3://name/backups/monday.jsonl`.

mod disk;
mod object;

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use tidemark_bucket::Address;

use self::disk::UnnamedFile;
use self::object::{Download, Upload};

/// The object that `name` stands for, if it is a URL.
fn address(name: &Path) -> io::Result<Option<Address>> {
    let url = name.to_str().filter(|name| name.contains("://"));
    url.map(str::parse).transpose().map_err(io::Error::other)
}

/// The bytes of the file `name`, and their number unless it is a stream.
pub fn open(name: &Path) -> io::Result<(Box<dyn Read + Send>, Option<u64>)> {
    if let Some(address) = address(name)? {
        let (store, path) = address.open_object().map_err(io::Error::other)?;
        let (download, size) = Download::start(store, path)?;
        return Ok((Box::new(download), Some(size)));
    }
    let file = File::open(name)?;
    let metadata = file.metadata()?;
    Ok((Box::new(file), metadata.is_file().then_some(metadata.len())))
}

/// A file that appears under its name, in place of any earlier one, only once it is whole and durable.
/// If it is dropped or the process ends before that, nothing of it is left.
pub struct NewFile(Destination);

enum Destination {
    Disk(UnnamedFile),
    Object(Upload),
}

impl NewFile {
    /// Fails at once if nothing can be written there.
    pub fn create(name: &Path) -> io::Result<Self> {
        if let Some(address) = address(name)? {
            let (store, path) = address.open_object().map_err(io::Error::other)?;
            return Ok(Self(Destination::Object(Upload::start(store, path)?)));
        }
        Ok(Self(Destination::Disk(UnnamedFile::create(name)?)))
    }

    /// Makes the file durable under its name.
    pub fn finish(self) -> io::Result<()> {
        match self.0 {
            Destination::Disk(file) => file.finish(),
            Destination::Object(upload) => upload.finish(),
        }
    }
}

impl Write for NewFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.0 {
            Destination::Disk(file) => file.write(bytes),
            Destination::Object(upload) => upload.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
