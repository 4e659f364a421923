//! Objects of which any one copy counts: join requests, heartbeats, handover requests, leases and
//! marks (rule Q15 in `docs/protocol.md`). None of them decides which writes count.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_bucket::{Listed, ObjectKey, Prefix, Result};

use super::{Answers, Kind, Place, Quorum};
use crate::Places;

impl Quorum {
    /// Sends `bytes` to every place, and returns once any one has them.
    pub async fn put_everywhere(&self, key: ObjectKey, bytes: Bytes) -> Result<()> {
        let put = |place: Place| {
            let bytes = bytes.clone();
            async move { place.bucket().put(key, bytes).await }
        };
        self.ask_until(Kind::write_of(key), put, |it| it.iter().count() > 0).await.map(drop)
    }

    /// The object from the first place that has it, or `None` if it is absent (rule Q2).
    pub async fn find(&self, key: ObjectKey) -> Result<Option<Bytes>> {
        let get = |place: Place| async move { place.bucket().get(key).await };
        let is_found = |answers: &Answers<Option<Bytes>>| answers.count(Option::is_some) > 0;
        let answers = self.ask_until(Kind::read_of(key), get, is_found).await?;
        Ok(answers.into_pairs().find_map(|(_, found)| found))
    }

    /// The first `limit` objects in `folder` of all places together. If the places differ, an object has
    /// the least of its sizes, so that a seal in any place shows.
    pub async fn list(&self, folder: Prefix, limit: usize) -> Result<Vec<Listed>> {
        let list = |place: Place| async move { place.bucket().list(folder, limit).await };
        let mut sizes = BTreeMap::new();
        for (_, listed) in self.ask_all(Kind::List, list).await?.into_pairs() {
            for Listed { key, size } in listed {
                sizes.entry(key).and_modify(|least| *least = size.min(*least)).or_insert(size);
            }
        }
        let mut all = Vec::from_iter(sizes.into_iter().map(|(key, size)| Listed { key, size }));
        if all.len() > limit {
            all.sort_by_cached_key(|object| object.key.to_string());
            all.truncate(limit);
        }
        Ok(all)
    }

    /// Deletes `keys` in every place that is not silent.
    pub async fn delete(&self, keys: &[ObjectKey]) -> Result<()> {
        let keys = Arc::<[_]>::from(keys);
        let delete = |place: Place| {
            let keys = keys.clone();
            async move { place.bucket().delete(&keys).await }
        };
        self.ask_all(Kind::Delete, delete).await.map(drop)
    }
}

impl Places {
    /// Stores a signal: at home, or in every place of a quorum.
    pub async fn put_signal(&self, key: ObjectKey, bytes: Bytes) -> Result<()> {
        match self.quorum() {
            Some(quorum) => quorum.put_everywhere(key, bytes).await,
            None => self.home().put(key, bytes).await,
        }
    }

    /// Reads what [`Self::put_signal`] has stored.
    pub async fn get_signal(&self, key: ObjectKey) -> Result<Option<Bytes>> {
        match self.quorum() {
            Some(quorum) => quorum.find(key).await,
            None => self.home().get(key).await,
        }
    }
}
