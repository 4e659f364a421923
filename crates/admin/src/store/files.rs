//! The copies of a snapshot file: itself and its twin, or one in each place of a quorum.

use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{File, Manifest};
use tidemark_bucket::{FileBytes, ObjectKey, Result};
use tidemark_places::{Kind, Place};

use super::Store;

const MAX_CONCURRENT_PROBES: usize = 32;

/// What was found where a copy of a file should be.
pub(crate) struct FileCopy {
    /// The place, in a quorum.
    pub place: Option<Place>,
    pub key: ObjectKey,
    pub found: Option<FileBytes>,
}

impl Store {
    /// The keys that a place should have for `file`.
    fn keys_of(&self, file: &File) -> Vec<ObjectKey> {
        if self.quorum().is_some() { vec![file.key()] } else { file.name.keys().into() }
    }

    /// Reads the copies of `file` one by one, nearest first. One place may be left out.
    pub(crate) fn copies_of<'a>(
        &'a self,
        file: &'a File,
    ) -> impl Stream<Item = Result<FileCopy>> + Unpin + Send + 'a {
        let Some(quorum) = self.quorum() else {
            let read = move |key| async move {
                let found = self.retry(|| self.home().get_file(file, key)).await?;
                Ok(FileCopy { place: None, key, found })
            };
            return stream::iter(self.keys_of(file)).then(read).boxed();
        };
        let mut places = quorum.nearest(Kind::FileRead);
        places.sort_by_cached_key(|it| (self.is_left_out(it), it.bucket().was_read_throttled()));
        // A place that has not answered would cost a timeout for each file.
        let has_skipped = places.pop_if(|it| self.is_left_out(it)).is_some();
        let places = Vec::from_iter(places.into_iter().cloned()).into_iter();
        let next = move |(mut places, mut has_skipped): (std::vec::IntoIter<Place>, bool)| async move {
            while let Some(place) = places.next() {
                let read = || place.bucket().get_file(file, file.key());
                let found = if has_skipped { self.retry(read).await } else { read().await };
                match found {
                    Ok(found) => {
                        let copy = FileCopy { place: Some(place), key: file.key(), found };
                        return Ok(Some((copy, (places, has_skipped))));
                    }
                    Err(error) if has_skipped || error.is_fatal() => return Err(error),
                    Err(_) => {
                        has_skipped = true;
                        self.leave_out(&place);
                    }
                }
            }
            Ok(None)
        };
        stream::try_unfold((places, has_skipped), next).boxed()
    }

    /// Whether some copy of each file of `manifest` exists.
    pub(crate) async fn has_all_files(&self, manifest: &Manifest) -> Result<bool> {
        let probe = |keys: Vec<ObjectKey>| try_join_all(keys.into_iter().map(|key| self.head(key)));
        let keys = Vec::from_iter(manifest.files().map(|file| self.keys_of(file)));
        let sizes = stream::iter(keys).map(probe).buffered(MAX_CONCURRENT_PROBES);
        let sizes: Vec<_> = sizes.try_collect().await?;
        Ok(sizes.iter().all(|copies| copies.iter().any(Option::is_some)))
    }
}
