//! Faults of the stored objects themselves: a store that is emptied, or rolled back to a backup.

use futures::{StreamExt, TryStreamExt, stream};

use super::commit::{Change, Content};
use super::{Condition, Disk, Object, WriteError};

/// How many objects are put back at a time, so that they share syncs.
const MAX_CONCURRENT_PUTS: usize = 64;

impl Disk {
    /// Deletes every object.
    pub async fn empty(&self) -> Result<(), WriteError> {
        let keys = self.index.read().objects().into_keys().collect();
        self.delete(keys).await
    }

    /// Remembers the objects as they are. It copies no bytes: an object that is held stays readable.
    pub fn back_up(&self) {
        *self.backup.lock() = Some(self.index.read().objects());
    }

    /// Makes the objects what they were at the last backup, if there was one. As when a real bucket
    /// is restored, they do not all change at once.
    pub async fn roll_back(&self) -> Option<Result<(), WriteError>> {
        let backup = self.backup.lock().clone()?;
        let present = self.index.read().objects();
        let newer = present.into_keys().filter(|key| !backup.contains_key(key)).collect();
        let restore = async {
            self.delete(newer).await?;
            let puts = stream::iter(backup).map(|(key, object)| self.put_back(key, object));
            puts.buffer_unordered(MAX_CONCURRENT_PUTS).try_collect().await
        };
        Some(restore.await)
    }

    async fn put_back(&self, key: String, object: Object) -> Result<(), WriteError> {
        let meta = object.meta;
        let content = match &object.blob {
            Some(blob) => Content::Blob(blob.clone()),
            None => Content::Inline(object.read(0..meta.size).await?),
        };
        self.queue.commit(Change::Put { key, meta, content, condition: Condition::None }).await
    }
}
