//! Sweeping the snapshot's files, and finding those that are missing (rules S2 and S5 in
//! `docs/protocol.md`).
//!
//! If a file is missing everywhere, the files that it has replaced may be the last copy of its rows. So
//! nothing is deleted before the listing has ended.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use tidemark_bucket::format::File;
use tidemark_bucket::{Bucket, Listed, ObjectKey, Prefix, Result};
use tidemark_places::{Answers, Kind};
use tokio::time::sleep;

use super::segments::MAX_BATCH;
use super::{DELETE_CONCURRENCY, SweepTask};

impl SweepTask {
    pub(super) async fn sweep_files(self) {
        loop {
            sleep(self.pause_after(self.sweep_files_once().await)).await;
        }
    }

    /// Says whether every delete succeeded.
    async fn sweep_files_once(&self) -> bool {
        // These were stored before the listing began, so it must show each, with its size.
        let earlier = self.manifest();
        let named = self.bucket.named_files(&earlier);
        let mut unseen = BTreeSet::from_iter(named.iter().flat_map(objects_of));
        let mut expired = Vec::new();
        let mut pages = std::pin::pin!(self.pages(Prefix::Snapshots));
        while let Some(mut page) = pages.next().await {
            // A file that is replaced during the listing waits for the next, which checks its successor.
            page.retain(|&Listed { key, size }| !unseen.remove(&(key, size)));
            expired.extend(self.expired_among(page));
        }
        let (manifest, is_unseen) = (self.manifest(), |object| unseen.contains(&object));
        let is_damaged = |file: &&File| objects_of(file).any(is_unseen);
        let lacks_original = |file: &File| is_unseen((file.key(), file.size()));
        let still_named = BTreeSet::from_iter(
            self.bucket.named_files(&manifest).into_iter().map(|file| file.name),
        );
        let damaged = named.iter().filter(is_damaged).filter(|it| still_named.contains(&it.name));
        let mut missing: Vec<_> = match &self.place_healer {
            Some(healer) => {
                if !earlier.files().any(lacks_original) {
                    healer.note_whole(&earlier).await;
                }
                let missing = Vec::from_iter(damaged.filter(|it| lacks_original(it)).cloned());
                healer.set_missing(missing.iter().rev().cloned().collect());
                missing
            }
            None => {
                let bad = damaged.clone().flat_map(objects_of).filter(|&it| is_unseen(it));
                bad.for_each(|(key, _)| self.bucket.report_bad_file(key));
                damaged.filter(|it| objects_of(it).all(is_unseen)).cloned().collect()
            }
        };
        // No replaced file can stand in for one of the history.
        let in_snapshot = BTreeSet::from_iter(manifest.files().map(|file| file.name));
        missing.retain(|file| in_snapshot.contains(&file.name));
        // A place of a quorum often lacks some files, and need not look for them if it deletes none.
        let is_needless = expired.is_empty() && self.place_healer.is_some();
        let is_whole = !is_needless && self.are_elsewhere(missing).await;
        self.is_snapshot_whole.store(is_whole, Relaxed);
        expired.retain(|_| is_whole);
        let deletes = stream::iter(expired).chunks(MAX_BATCH).map(|keys| self.delete(keys));
        let results = deletes.buffer_unordered(DELETE_CONCURRENCY);
        let complete = results.fold(true, |all, it| ready(all && it.is_ok())).await;
        self.failures.set(Prefix::Snapshots, !complete);
        complete
    }

    /// Whether some place is seen to have each of these `files`, which this one lacks.
    async fn are_elsewhere(&self, files: Vec<File>) -> bool {
        let probes = stream::iter(files).map(|file| self.is_anywhere(file));
        probes.buffer_unordered(DELETE_CONCURRENCY).all(ready).await
    }

    async fn is_anywhere(&self, file: File) -> bool {
        let (key, size) = (file.key(), file.size());
        let has_it =
            move |bucket: Result<Bucket>| async move { Ok(bucket?.head(key).await? == Some(size)) };
        let Some(quorum) = self.places.quorum() else {
            let mirrors = self.places.mirrors();
            let answers = join_all(mirrors.iter().map(|it| has_it(it.bucket().cloned()))).await;
            return answers.into_iter().any(|it| it.unwrap_or(false));
        };
        let is_found = |answers: &Answers<bool>| answers.count(|&it| it) > 0;
        let answers = quorum.ask_until(Kind::Read, |it| has_it(Ok(it.bucket().clone())), is_found);
        answers.await.is_ok_and(|it| is_found(&it))
    }
}

/// The key and size of `file`, and of its twin.
fn objects_of(file: &File) -> impl Iterator<Item = (ObjectKey, u64)> + use<> {
    let size = file.size();
    file.name.keys().into_iter().map(move |key| (key, size))
}
