//! The copies of a snapshot file: itself and its twin, or one in each place of a quorum.

use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{File, Manifest};
use tidemark_bucket::{FileBytes, ObjectKey, Result};
use tidemark_places::{Kind, Place, Quorum};

use super::Store;

const MAX_CONCURRENT_PROBES: usize = 32;

/// What was found where a copy of a file should be.
pub(crate) struct FileCopy {
    /// The place, in a quorum.
    pub place: Option<Place>,
    pub key: ObjectKey,
    pub found: Option<FileBytes>,
}

/// The places of a quorum whose copies of a file have yet to be read.
struct Unread<'a> {
    places: std::vec::IntoIter<&'a Place>,
    /// The one that is late, or has failed.
    skipped: Option<&'a Place>,
    has_intact: bool,
}

impl Store {
    /// The keys that a place should have for `file`.
    fn keys_of(&self, file: &File) -> Vec<ObjectKey> {
        if self.quorum().is_some() { vec![file.key()] } else { file.name.keys().into() }
    }

    /// Reads the copies of `file` one by one, nearest first. One place may be left out, if another
    /// has an intact copy or if it is down.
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
        let skipped = places.pop_if(|it| self.is_left_out(it));
        let unread = Unread { places: places.into_iter(), skipped, has_intact: false };
        let next = move |mut unread| async move {
            Ok(self.next_copy(quorum, file, &mut unread).await?.map(|copy| (copy, unread)))
        };
        stream::try_unfold(unread, next).boxed()
    }

    async fn next_copy(
        &self,
        quorum: &Quorum,
        file: &File,
        unread: &mut Unread<'_>,
    ) -> Result<Option<FileCopy>> {
        let key = file.key();
        let copy = |place: &Place, found| FileCopy { place: Some(place.clone()), key, found };
        for place in unread.places.by_ref() {
            let read = || place.bucket().get_file(file, key);
            let has_skipped = unread.skipped.is_some();
            match if has_skipped { self.retry(read).await } else { read().await } {
                Ok(found) => {
                    unread.has_intact |= found.as_ref().is_some_and(|it| it.checked.is_ok());
                    return Ok(Some(copy(place, found)));
                }
                Err(error) if has_skipped || error.is_fatal() => return Err(error),
                Err(_) => {
                    unread.skipped = Some(place);
                    self.leave_out(place);
                }
            }
        }
        let Some(last) = unread.skipped.take().filter(|_| !unread.has_intact) else {
            return Ok(None);
        };
        let head = |place: Place| async move { place.bucket().head(key).await };
        let answers = self.retry(|| self.ask(quorum, Kind::FileRead, head)).await?;
        if answers.iter().all(|(place, _)| place.index() != last.index()) {
            return Ok(None);
        }
        Ok(Some(copy(last, self.retry(|| last.bucket().get_file(file, key)).await?)))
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
