//! Whether one more place of a quorum can be lost.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_bucket::format::File;
use tidemark_bucket::{ObjectKey, Prefix};
use tokio::time::timeout;

use super::{Kind, Place, Quorum};

/// The longest wait for one step. A place that needs longer is not spare.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);

impl Quorum {
    /// 1 if every place has a manifest, has not gone back, takes writes and is silent for no kind of
    /// request, and each file is in two places. Otherwise 0. A pin's files count while it is held.
    pub async fn spare_places(&self) -> usize {
        let is_whole = self.are_all_fit().await && self.are_files_stored().await == Some(true);
        if is_whole { self.places().len() - self.majority() } else { 0 }
    }

    async fn are_all_fit(&self) -> bool {
        let head = |place: Place| async move { place.bucket().head(ObjectKey::Manifest).await };
        let asked =
            async { futures::try_join!(self.ask_all(Kind::Read, head), self.unfit_places()) };
        let Ok(Ok((sizes, unfit))) = timeout(STEP_TIMEOUT, asked).await else { return false };
        sizes.count(Option::is_some) == self.places().len()
            && unfit.is_empty()
            && !self.places().iter().any(Place::is_silent_for_any)
    }

    /// A place that has caught up (rule Q28), or was only down, may still lack any number of files.
    async fn are_files_stored(&self) -> Option<bool> {
        let bucket = self.own().bucket();
        // These were stored before the listings begin.
        let mut files = bucket.named_files(&bucket.known_manifest()?.0);
        let lists = self.places().iter().map(|it| async move { files_in(it).await.ok_or(()) });
        let listed = try_join_all(Vec::from_iter(lists)).await.ok()?;
        let holders = |file: &File| {
            listed.iter().filter(|it| it.contains(&(file.key(), file.size()))).count()
        };
        files.retain(|file| holders(file) < self.majority());
        if files.is_empty() {
            return Some(true);
        }
        // They may have been swept meanwhile.
        let newest = timeout(STEP_TIMEOUT, bucket.manifest()).await.ok()?.ok()?.value;
        Some(files.iter().all(|file| bucket.named_file(&newest, file.key()).is_none()))
    }
}

/// The key and size of each file in `place`.
async fn files_in(place: &Place) -> Option<BTreeSet<(ObjectKey, u64)>> {
    let (mut listing, mut files) = (place.bucket().listing(Prefix::Snapshots), BTreeSet::new());
    while let Some(page) = timeout(STEP_TIMEOUT, listing.next_page()).await.ok()?.ok()? {
        files.extend(page.iter().map(|it| (it.key, it.size)));
    }
    Some(files)
}
