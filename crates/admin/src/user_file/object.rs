//! Blocking streams to and from one object. Their requests run on a thread of their own.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::StreamExt;
use futures::executor::block_on;
use futures::stream::{self, BoxStream};
use object_store::path::Path;
use object_store::{GetOptions, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt};
use tidemark_bucket::{Env, ObjectKey, Task};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::Xxh3Default;

/// S3 takes 10,000 parts, so an object may have 312 GiB. Some stores need parts of one size.
const PART_SIZE: usize = 32 << 20;
const MAX_PARTS: usize = 10_000;
const MAX_PARTS_IN_FLIGHT: usize = 4;

fn wait<T>(done: impl Future<Output = T>) -> T {
    block_on(tokio::task::unconstrained(done))
}

/// Ranged GETs of one version of an object, a few parts ahead of the reader.
pub(super) struct Download {
    part: Bytes,
    parts: BoxStream<'static, object_store::Result<Bytes>>,
}

impl Download {
    /// Also returns the object's size.
    pub fn start(store: Arc<dyn ObjectStore>, path: Path) -> io::Result<(Self, u64)> {
        let (env, asked) = (Env::system(1), store.clone());
        let found = wait(env.spawn_urgent(async move { asked.head(&path).await }));
        if let Err(object_store::Error::NotFound { .. }) = found {
            return Err(io::Error::new(io::ErrorKind::NotFound, "the object was not found"));
        }
        let ObjectMeta { location, size, e_tag, .. } = found?;
        let fetch = move |start: u64| {
            let (store, path) = (store.clone(), location.clone());
            let range = Some((start..size.min(start + PART_SIZE as u64)).into());
            let how = GetOptions { range, if_match: e_tag.clone(), ..GetOptions::default() };
            env.spawn_urgent(async move {
                let part = store.get_opts(&path, how).await?;
                if part.meta.size != size {
                    let source = "the object's size has changed while it was being read".into();
                    return Err(object_store::Error::Generic { store: "bucket", source });
                }
                part.bytes().await
            })
        };
        let parts = stream::iter((0..size).step_by(PART_SIZE)).map(fetch);
        Ok((Self { part: Bytes::new(), parts: parts.buffered(MAX_PARTS_IN_FLIGHT).boxed() }, size))
    }
}

impl Read for Download {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.part.is_empty() {
            self.part = wait(self.parts.next()).transpose()?.unwrap_or_default();
        }
        (&mut self.part).reader().read(out)
    }
}

/// A multipart upload, which is aborted unless it is finished.
pub(super) struct Upload {
    upload: Arc<Mutex<Box<dyn MultipartUpload>>>,
    object: (Arc<dyn ObjectStore>, Path),
    /// Of all that has been written.
    hash: Box<Xxh3Default>,
    size: u64,
    part: Vec<u8>,
    parts_sent: usize,
    in_flight: VecDeque<Task<object_store::Result<()>>>,
    is_complete: bool,
    env: Env,
}

impl Upload {
    pub fn start(store: Arc<dyn ObjectStore>, path: Path) -> io::Result<Self> {
        let name = format!("/{path}");
        let mut endings = name.match_indices('/').map(|(at, _)| &name[at + 1..]);
        if endings.any(|ending| ObjectKey::parse_stored(ending).is_some()) {
            return Err(io::Error::other("databases use that name for an object of their own"));
        }
        let (env, object) = (Env::system(1), (store.clone(), path.clone()));
        let upload = wait(env.spawn_urgent(async move { store.put_multipart(&path).await }))?;
        Ok(Self {
            upload: Arc::new(upload.into()),
            object,
            hash: Box::default(),
            size: 0,
            part: Vec::new(),
            parts_sent: 0,
            in_flight: VecDeque::new(),
            is_complete: false,
            env,
        })
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.part.len() == PART_SIZE {
            self.send_part(MAX_PARTS_IN_FLIGHT)?;
        }
        let count = bytes.len().min(PART_SIZE - self.part.len());
        self.part.extend(&bytes[..count]);
        self.hash.update(&bytes[..count]);
        self.size += count as u64;
        Ok(count)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.send_part(0)?;
        let upload = self.upload.clone();
        let completed =
            wait(self.env.spawn_urgent(async move { upload.lock().await.complete().await }));
        // If an answer was lost, the store no longer knows the upload when the request comes again.
        if let Err(error) = completed {
            match self.is_stored() {
                Ok(true) => {}
                Ok(false) => return Err(error.into()),
                Err(why) => {
                    return Err(io::Error::other(format!(
                        "the object may have been stored or not: the upload ended with \"{error}\", \
                         and reading it back with \"{why}\""
                    )));
                }
            }
        }
        self.is_complete = true;
        Ok(())
    }

    /// Whether the object has exactly the bytes that were written.
    fn is_stored(&self) -> io::Result<bool> {
        let (store, path) = self.object.clone();
        let mut download = match Download::start(store, path) {
            Ok((download, size)) if size == self.size => download,
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => return Ok(false),
        };
        let mut hash = Xxh3Default::new();
        while let Some(part) = wait(download.parts.next()) {
            hash.update(&part?);
        }
        Ok(hash.digest128() == self.hash.digest128())
    }

    /// Starts to send the present part, and waits until at most `max_in_flight` are on their way.
    fn send_part(&mut self, max_in_flight: usize) -> io::Result<()> {
        self.parts_sent += 1;
        if self.parts_sent > MAX_PARTS {
            return Err(io::Error::other("an object may have 312 GiB; write to a local file"));
        }
        let sent = wait(self.upload.lock()).put_part(std::mem::take(&mut self.part).into());
        self.in_flight.push_back(self.env.spawn_urgent(sent));
        let excess = self.in_flight.len().saturating_sub(max_in_flight);
        Ok(self.in_flight.drain(..excess).try_for_each(wait)?)
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if !self.is_complete {
            self.in_flight.clear();
            let upload = self.upload.clone();
            wait(self.env.spawn_urgent(async move { upload.lock().await.abort().await })).ok();
        }
    }
}
