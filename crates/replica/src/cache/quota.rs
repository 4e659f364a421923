//! The replica's disk, and the quota that keeps it within `--disk`.
//!
//! The block cache and the local snapshot each plan to stay within the limit, but their plans are
//! estimates: a fold or a merge writes files before it frees any, and a reader keeps replaced files
//! in use. So every write passes through one quota, which refuses any that would exceed the limit.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::{fmt, fs, io, thread};

use async_trait::async_trait;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tidemark_bucket::{Bucket, Env, ObjectKey, Prefix};
use tidemark_folder::{FolderLock, is_disk_fault, make_private};
use tokio::sync::{Mutex, oneshot};

use super::timed_disk::{OTHER_TIMEOUT, TimedDisk, within};

/// The only folder under `--data` in which a replica writes or deletes. Its name identifies the
/// owner even if the marker file has been deleted, so a replica never has to refuse its own cache.
pub(crate) const CACHE_FOLDER: &str = "tidemark-cache";

/// Locks `data` against other replicas, and opens the cache in it. If the disk hangs or fails, this
/// returns all the same, and the disk's requests fail until it has been opened.
pub(crate) async fn open_disk(
    data: &std::path::Path,
    env: Env,
    has_indexes: bool,
) -> io::Result<(Arc<OnceLock<FolderLock>>, TimedDisk)> {
    let (lock, store) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
    let (disk, data) = (TimedDisk::new(store.clone(), env), data.to_owned());
    let (sender, mut opened) = oneshot::channel();
    let lock_for_thread = lock.clone();
    let lock_and_open = move || {
        lock_for_thread.set(FolderLock::acquire(&data, "replica", &[])?).ok();
        if !has_indexes {
            fs::remove_dir_all(
                data.join(CACHE_FOLDER).join(Prefix::Indexes.stored_name(Bucket::PRIVATE)),
            )
            .ok();
        }
        store.set(Arc::new(open(&data.join(CACHE_FOLDER))?)).ok();
        io::Result::Ok(())
    };
    let report = |error: &io::Error| {
        tracing::error!(%error, "running without the local disk; restart this replica to use it");
    };
    thread::Builder::new().spawn(move || {
        if let Err(Err(error)) = sender.send(lock_and_open()) {
            report(&error);
        }
    })?;
    match within(OTHER_TIMEOUT, &mut opened).await {
        Some(Ok(Err(error))) if is_disk_fault(&error) => report(&error),
        Some(result) => result.map_err(io::Error::other)??,
        None => tracing::warn!("the disk does not answer; starting without it"),
    }
    Ok((lock, disk))
}

/// Opens `folder` as a store, and creates it if needed.
fn open(folder: &std::path::Path) -> io::Result<LocalFileSystem> {
    make_private(folder)?;
    remove_unknown_files(folder, "")?;
    Ok(LocalFileSystem::new_with_prefix(folder)?.with_automatic_cleanup(false))
}

/// Deletes the files that no listing would show, and so nothing else would delete: those of an
/// older format, and those that a killed process left under a temporary name. `prefix` is the name
/// of `folder` in the store.
fn remove_unknown_files(folder: &std::path::Path, prefix: &str) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = format!("{prefix}{}", entry.file_name().display());
        if entry.file_type()?.is_dir() {
            remove_unknown_files(&entry.path(), &format!("{name}/"))?;
        } else if ObjectKey::parse_stored(&name).is_none() {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// A store whose files never add up to more than a limit.
#[derive(Clone)]
pub(crate) struct Quota {
    store: Arc<dyn ObjectStore>,
    limit: u64,
    /// Absent until the store has been listed, and after a write whose effect is unknown.
    usage: Arc<Mutex<Option<Usage>>>,
    /// The write or delete in progress. It stays here if its caller is cancelled.
    running: Arc<Mutex<Option<BoxFuture<'static, ()>>>>,
}

#[derive(Default)]
struct Usage {
    sizes: BTreeMap<Path, u64>,
    total: u64,
}

impl Usage {
    fn add(&mut self, path: Path, size: u64) {
        self.total += size;
        self.total -= self.sizes.insert(path, size).unwrap_or(0);
    }

    fn remove(&mut self, path: &Path) {
        self.total -= self.sizes.remove(path).unwrap_or(0);
    }
}

impl Quota {
    pub fn new(store: Arc<dyn ObjectStore>, limit: u64) -> Self {
        Self { store, limit, usage: Arc::default(), running: Arc::default() }
    }

    /// Runs `change` after all earlier changes have ended.
    ///
    /// A write to a file continues when its future is dropped. If the next change did not wait for
    /// it, a delete could overtake it, and the file would stay on the disk uncounted.
    async fn serialized<T: Send + 'static>(
        &self,
        change: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut running = self.running.lock().await;
        if let Some(abandoned) = &mut *running {
            abandoned.await;
        }
        let (sender, result) = oneshot::channel();
        running.insert(change.map(|done| drop(sender.send(done))).boxed()).await;
        *running = None;
        result.await.expect("the change has ended")
    }

    async fn write(self, path: Path, body: PutPayload, options: PutOptions) -> Result<PutResult> {
        let mut known = self.usage.lock().await;
        // A file that is replaced exists until its successor is complete, so both count.
        let size = body.content_length() as u64;
        let has_room = |usage: &Usage| usage.total + size <= self.limit;
        // Files may have vanished, so only a new measurement can refuse a write.
        let mut usage = match known.take().filter(has_room) {
            Some(usage) => usage,
            None => self.measure().await?,
        };
        if !has_room(&usage) {
            *known = Some(usage);
            let why = format!("{size} more bytes would exceed the limit of {}", self.limit);
            return Err(Error::Generic { store: "disk", source: why.into() });
        }
        let stored = self.store.put_opts(&path, body, options).await?;
        usage.add(path, size);
        *known = Some(usage);
        Ok(stored)
    }

    async fn remove(self, paths: Vec<Path>) -> Result<Vec<Path>> {
        let mut usage = self.usage.lock().await;
        for path in &paths {
            match self.store.delete(path).await {
                Ok(()) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(error),
            }
            usage.iter_mut().for_each(|usage| usage.remove(path));
        }
        Ok(paths)
    }

    async fn measure(&self) -> Result<Usage> {
        let (mut files, mut usage) = (self.store.list(None), Usage::default());
        while let Some(file) = files.try_next().await? {
            usage.add(file.location, file.size);
        }
        Ok(usage)
    }
}

#[async_trait]
impl ObjectStore for Quota {
    async fn put_opts(&self, at: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        self.serialized(self.clone().write(at.clone(), body, opts)).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let quota = self.clone();
        let delete = async move {
            let deleted =
                quota.serialized(quota.clone().remove(paths.try_collect().await?)).await?;
            Ok(stream::iter(deleted).map(Ok))
        };
        delete.boxed().try_flatten_stream().boxed()
    }

    async fn get_opts(&self, at: &Path, options: GetOptions) -> Result<GetResult> {
        self.store.get_opts(at, options).await
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "the quota does not count uploads in parts".into() })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotSupported { source: "the quota does not count copies".into() })
    }
}

impl fmt::Display for Quota {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, limited to {} bytes", self.store, self.limit)
    }
}

impl fmt::Debug for Quota {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tidemark_bucket::{FileName, Nonce};

    use super::*;

    async fn put(store: &impl ObjectStore, name: &str, size: usize) -> bool {
        store.put(&name.into(), vec![0; size].into()).await.is_ok()
    }

    #[tokio::test]
    async fn files_from_before_the_start_count_and_a_delete_frees_their_space() {
        let store = InMemory::new();
        put(&store, "old", 60).await;
        let quota = Quota::new(Arc::new(store), 100);
        assert!(!put(&quota, "new", 41).await);
        assert!(put(&quota, "new", 40).await);
        quota.delete(&"old".into()).await.unwrap();
        assert!(put(&quota, "new", 60).await);
        assert!(put(&quota, "other", 40).await);
        assert!(!put(&quota, "one more", 1).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_cancelled_write_is_counted() {
        let slow =
            ThrottleConfig { wait_put_per_call: Duration::from_secs(2), ..Default::default() };
        let quota = Quota::new(Arc::new(ThrottledStore::new(InMemory::new(), slow)), 100);
        tokio::time::timeout(Duration::from_secs(1), put(&quota, "first", 60)).await.unwrap_err();
        assert!(!put(&quota, "second", 60).await);
        quota.delete(&"first".into()).await.unwrap();
        assert!(put(&quota, "second", 60).await);
    }

    #[tokio::test]
    async fn a_full_or_failing_disk_is_not_reported_as_the_bucket() {
        let folder = tempfile::tempdir().unwrap();
        let quota = Quota::new(Arc::new(open(folder.path()).unwrap()), 100);
        fs::write(folder.path().join("scratch"), "").unwrap();
        let disk = tidemark_bucket::Bucket::local(Arc::new(quota), Env::system(0));
        for size in [1, 101] {
            let error = disk.put(ObjectKey::Scratch(1), vec![0; size].into()).await.unwrap_err();
            assert!(error.to_string().starts_with("the local disk"), "{error}");
        }
    }

    #[test]
    fn half_written_files_and_those_of_an_older_format_are_removed() {
        let folder = tempfile::tempdir().unwrap();
        let file = ObjectKey::File(FileName { epoch: 1, id: Nonce(2) });
        let names = [&file.stored_name(Nonce(3)), "scratch/1", "scratch/2#1", &file.to_string()];
        let paths = names.map(|name| folder.path().join(name));
        for path in &paths {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "bytes").unwrap();
        }
        open(folder.path()).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [true, true, false, false]);
    }
}
