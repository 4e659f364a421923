//! Reading a database whose slots lie in two lists of places (rule Q16 in `docs/protocol.md`).
//!
//! A slot is filled in one list only, and both lists share two places. So between two quorums, a
//! reader asks both, and takes the answers of all four places together. A home has other rules than
//! a quorum, and can be read only until the quorum's first term begins.
//!
//! A move may also begin or end during a command, since a compactor replaces an emptied place by
//! itself. What was read in one list shows no absence in the next, so the reader then begins again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use tidemark_bucket::format::{Manifest, PlaceList};
use tidemark_bucket::{Error, Result};
use tidemark_places::{Kind, Place, Quorum};
use tokio::time::{Instant, sleep};

use super::{Chain, Store};

const IS_MOVING: &str =
    "the database is moving to other places; run this again when that has ended";
/// A move changes the list twice: when it begins, and when it ends.
const MAX_ATTEMPTS: usize = 8;
/// With the default settings, a compactor needs about 20 s for a replacement.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The other list of a move.
#[derive(Clone)]
pub(super) enum OtherList {
    /// The store is a quorum, and reads the one that it replaces too. They differ at one index.
    Leaving { old: Arc<Store>, replaced: Option<usize> },
    /// The store is a home, and no term has begun in this quorum.
    Unused(Quorum),
}

/// One list of places does not have everything during a move.
pub(crate) fn refuse_during_move(manifest: &Manifest) -> Result<()> {
    if lies_in_two_lists(manifest) { Err(is_moving()) } else { Ok(()) }
}

fn lies_in_two_lists(Manifest { places, header, .. }: &Manifest) -> bool {
    // A damaged log follows only once it has been repaired.
    let has_followed = header.placement.version == places.version
        && header.logs_to_move().all(|log| header.damaged_logs.contains(&log));
    places.is_moving() && !has_followed
}

pub(crate) fn is_moving() -> Error {
    Error::Misconfigured(IS_MOVING.into())
}

/// Whether `error` is that of [`refuse_during_move`].
pub(crate) fn is_due_to_move(error: &Error) -> bool {
    matches!(error, Error::Misconfigured(why) if why == IS_MOVING)
}

impl Store {
    /// Runs `read` with a [retrying](Self::retrying) store that also works during a move, and runs it
    /// again if it fails while a move begins or ends.
    pub(crate) async fn read_across_moves<T, F: Future<Output = crate::Result<T>>>(
        &self,
        read: impl Fn(Self) -> F,
    ) -> crate::Result<T> {
        let read = &read;
        self.repeat_after_move(|store| async move { read(store.across_move().await?).await }).await
    }

    /// As [`Self::read_across_moves`], for a reader that calls [`Self::across_move`] itself.
    pub(crate) async fn repeat_after_move<T, F: Future<Output = crate::Result<T>>>(
        &self,
        read: impl Fn(Self) -> F,
    ) -> crate::Result<T> {
        for _ in 0..MAX_ATTEMPTS {
            let list = self.known_list();
            // A place that was left out of one list may be sound in the next.
            let result = Box::pin(read(Self::from(&self.places).retrying())).await;
            if result.is_err() && self.quorum().is_some() && self.known_list() == list {
                // Once a move has ended, the places of the old list only seem to be emptied.
                self.home().manifest().await.ok();
            }
            if result.is_ok() || self.known_list() == list {
                return result;
            }
            tracing::info!("a move has begun or ended, so the reading begins again");
        }
        Err(is_moving().into())
    }

    /// Runs a `step` that cannot work in two lists. While a compactor replaces a place, it is repeated.
    pub(crate) async fn outside_replacement<T, F: Future<Output = crate::Result<T>>>(
        &self,
        step: impl Fn() -> F,
    ) -> crate::Result<T> {
        let mut deadline = None;
        loop {
            match step().await {
                Err(crate::Error::Bucket(error)) if is_due_to_move(&error) => {}
                result => return result,
            }
            let list = &self.manifest().await?.places;
            let is_late = deadline.is_some_and(|it| Instant::now() > it);
            if is_late || list.is_moving() && !list.is_replacing() {
                return Err(is_moving().into());
            }
            deadline.get_or_insert_with(|| {
                tracing::warn!("waiting for a compactor to finish replacing an emptied place");
                Instant::now() + REPLACEMENT_TIMEOUT
            });
            self.quorum().iter().flat_map(|it| it.places()).for_each(|it| self.take_back(it));
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The newest list of places that this process has seen, if that is a quorum.
    pub(crate) fn known_list(&self) -> Option<PlaceList> {
        let (known, _) = self.home().known_manifest()?;
        known.places.is_quorum().then(|| known.places.clone())
    }

    /// The store for a reader that also works during a move which has begun.
    pub(crate) async fn across_move(&self) -> Result<Self> {
        let manifest = self.manifest().await?;
        let (new, old) = (self.places.fixed(), self.places.leaving());
        let Some((quorum, old)) = new.quorum().zip(old).filter(|_| lies_in_two_lists(&manifest))
        else {
            return Ok(self.clone());
        };
        let (unheard, retries) = (self.unheard.clone(), self.retries.clone());
        let old = Self { unheard, retries, ..Self::from(&old) };
        Ok(match old.quorum() {
            Some(_) => {
                let list = &manifest.places;
                let leaving = list.leaving.iter().flat_map(|it| &it.quorum);
                let replaced = leaving.zip(&list.quorum).position(|(old, new)| old != new);
                let other = Some(OtherList::Leaving { old: old.into(), replaced });
                Self { places: new, other, ..self.clone() }
            }
            None => Self { other: Some(OtherList::Unused(quorum.clone())), ..old },
        })
    }

    /// Whether this reads a database whose slots lie in two lists of places.
    pub(crate) fn is_across_move(&self) -> bool {
        self.other.is_some()
    }

    /// A store for each list of places in which this one reads.
    pub(crate) fn each_list(&self) -> Vec<Self> {
        match &self.other {
            Some(OtherList::Leaving { old, .. }) => {
                vec![Self { other: None, ..self.clone() }, Self::clone(old)]
            }
            _ => vec![self.clone()],
        }
    }

    /// As [`Self::ask`], for a read. It has the answers of the quorum that `quorum` replaces too.
    pub(super) async fn ask_each_list<T, F>(
        &self,
        quorum: &Quorum,
        kind: Kind,
        request: impl Fn(Place) -> F,
        is_found: impl Fn(&T) -> bool,
    ) -> Result<Vec<(Place, T)>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (request, is_found) = (&request, &is_found);
        let in_new = self.retry(|| self.ask_for(quorum, kind, request, is_found));
        let Some(OtherList::Leaving { old, replaced }) = &self.other else {
            return in_new.await;
        };
        let leaving = old.quorum().expect("it is no home");
        // Once the move has ended, the snapshot covers the old list, and its marks are swept.
        let has_ended = || old.places.at(leaving.version()).is_none();
        let in_old = self.retry(|| async {
            if has_ended() {
                return Ok(Vec::new());
            }
            let answers = old.ask_for(leaving, kind, request, is_found).await;
            if answers.is_err() {
                leaving.look_for_later_list().await;
            }
            answers.or_else(|error| if has_ended() { Ok(Vec::new()) } else { Err(error) })
        });
        let (mut all, in_old) = Box::pin(try_join(in_new, in_old)).await?;
        for (place, answer) in in_old {
            let index = place.index();
            if Some(index) == *replaced || all.iter().all(|(it, _)| it.index() != index) {
                all.push((place, answer));
            }
        }
        Ok(all)
    }

    /// The terms that have stored any tide so far. A gatherer does not wait until its term is
    /// published, so this reads the votes. Fails if some slots lie in places that are not read.
    #[crate::boxed]
    pub(crate) async fn chain(&self) -> Result<Chain> {
        if let Some(OtherList::Unused(quorum)) = &self.other
            && self.last_accepted(quorum).await?.terms.last().is_some()
        {
            return Err(is_moving());
        }
        let Some(quorum) = self.quorum() else { return Ok(Chain::Seals) };
        let manifest = self.last_accepted(quorum).await?;
        let is_elsewhere = match manifest.places.version == quorum.version() {
            true => self.other.is_none() && lies_in_two_lists(&manifest),
            // A move that is only accepted may never be chosen. No term begins in its list before it is
            // published (rule Q22).
            false => self.manifest().await?.places.version != quorum.version(),
        };
        if is_elsewhere { Err(is_moving()) } else { Ok(Chain::Listed(manifest)) }
    }

    async fn last_accepted(&self, quorum: &Quorum) -> Result<Arc<Manifest>> {
        let read = || async {
            let is_newest = quorum.newest().version() == quorum.version();
            if is_newest { quorum.last_accepted().await } else { Err(is_moving()) }
        };
        self.retry(read).await
    }
}
