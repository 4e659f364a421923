//! Reading a database whose slots lie in two lists of places (rule Q16 in `docs/protocol.md`).
//!
//! A slot is filled in one list only, and both lists share two places. So between two quorums, a
//! reader asks both, and takes the answers of all four places together. A home has other rules than
//! a quorum, and can be read only until the quorum's first term begins.

use std::sync::Arc;

use futures::future::try_join;
use tidemark_bucket::format::Manifest;
use tidemark_bucket::{Error, Result};
use tidemark_places::{Kind, Place, Quorum};

use super::{Chain, Store};

const IS_MOVING: &str =
    "the database is moving to other places; run this again when that has ended";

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

fn is_moving() -> Error {
    Error::Misconfigured(IS_MOVING.into())
}

/// Whether `error` is that of [`refuse_during_move`].
pub(crate) fn is_due_to_move(error: &Error) -> bool {
    matches!(error, Error::Misconfigured(why) if why == IS_MOVING)
}

impl Store {
    /// The store for a reader that also works during a move which has begun.
    pub(crate) async fn across_move(&self) -> Result<Self> {
        let manifest = self.manifest().await?;
        let (new, old) = (self.places.fixed(), self.places.leaving());
        let Some((quorum, old)) = new.quorum().zip(old).filter(|_| lies_in_two_lists(&manifest))
        else {
            return Ok(self.clone());
        };
        let old = Self { unreached: self.unreached.clone(), ..Self::from(&old) };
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

    /// As [`Self::ask`], with the answers of the quorum that `quorum` replaces too.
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
        let Some(OtherList::Leaving { old, replaced }) = &self.other else {
            return self.ask_for(quorum, kind, request, is_found).await;
        };
        let in_old = old.ask_for(old.quorum().expect("it is no home"), kind, &request, &is_found);
        let (mut all, in_old) =
            Box::pin(try_join(self.ask_for(quorum, kind, &request, &is_found), in_old)).await?;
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
    pub(crate) async fn chain(&self) -> Result<Chain> {
        if let Some(OtherList::Unused(quorum)) = &self.other
            && quorum.last_accepted().await?.terms.last().is_some()
        {
            return Err(is_moving());
        }
        let Some(quorum) = self.quorum() else { return Ok(Chain::Seals) };
        let manifest = quorum.last_accepted().await?;
        match self.other {
            Some(_) if manifest.places.version != quorum.version() => return Err(is_moving()),
            Some(_) => {}
            None => refuse_during_move(&manifest)?,
        }
        Ok(Chain::Listed(manifest))
    }
}
