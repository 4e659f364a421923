//! Replacing a place that is unsound by a new one under the same URL (rule Q28 in `docs/protocol.md`).
//!
//! That is an ordinary move, to a list with the same buckets and new marks. No slot or vote is in two
//! lists, so nothing that the old place has granted or denied counts for the new one, and nothing has to
//! be copied but files. The other two places finish the old list.

use futures::future::try_join_all;
use tidemark_bucket::format::{Manifest, PlaceInfo};
use tidemark_bucket::{Error, Nonce, Result};

use super::marks::Marks;
use super::{Quorum, Subset};

/// The outcome of one look of the compactor at the marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upkeep {
    /// There is nothing to do.
    Done,
    /// A place has lost a mark, and [can be replaced](Quorum::begin_replacement).
    NeedsReplacement,
    /// A swap has begun or ended a replacement.
    HasEndedEpoch,
}

impl Quorum {
    /// Looks for a place that has lost a mark, or ends a replacement that the snapshot covers.
    pub async fn look_after_places(&self) -> Result<Upkeep> {
        let known = self.known_manifest()?;
        if known.places.is_replacing() && known.covers_move() {
            return self.end_replacement().await;
        }
        // A replacement needs every place.
        let all = self.read_marks(Subset::ALL).await?;
        if known.places.is_moving() || all.iter().all(Marks::is_whole) {
            return Ok(Upkeep::Done);
        }
        if let Some(astray) = all.iter().find(|it| !it.is_sound() && !it.has_known_address(&all)) {
            let name = astray.place().name();
            return Err(Error::Misconfigured(format!(
                "{name} has never been found at this endpoint, and is not replaced. Check the \
                 variables {}*. If they are right, run `tidemark places set` with the same places",
                PlaceInfo::variable_prefix(name)
            )));
        }
        Ok(Upkeep::NeedsReplacement)
    }

    /// Begins a move to the same buckets, unless someone else's swap comes first. All must answer.
    ///
    /// The caller keeps the next list's `nonce`, so that failed attempts leave only one set of marks.
    pub async fn begin_replacement(&self, nonce: &mut Nonce) -> Result<Upkeep> {
        // This fails without a sound majority, and halts the process if all places have gone back.
        self.check_votes().await?;
        let known = self.known_manifest()?;
        if known.places.is_moving() || known.places.version != self.version {
            return Ok(Upkeep::Done);
        }
        // This fails in a bucket that another database has taken.
        let clients = Vec::from_iter(self.places().iter().map(|it| it.bucket().unchecked()));
        try_join_all(Vec::from_iter(clients.iter().map(|it| it.publish_manifest(&known)))).await?;

        let list = known.places.moving_to(known.places.quorum.clone(), *nonce);
        if !self.of(&list).begin_marks(Subset::ALL).await? {
            *nonce = Nonce(self.env().random());
            return Err(Error::Unreachable("a place is still losing its objects".into()));
        }
        tracing::warn!(version = list.version, "a place has lost its marks, and is being replaced");
        self.change_places(|manifest| manifest.begin_move(&list)).await
    }

    /// No bucket leaves, so the seals and the votes of the old list stay where they are.
    async fn end_replacement(&self) -> Result<Upkeep> {
        self.change_places(|manifest| {
            if manifest.places.is_replacing() && manifest.covers_move() {
                manifest.places.leaving = None;
            }
        })
        .await
    }

    /// Tries once to swap the manifest. The places change only between epochs.
    async fn change_places(&self, change: impl FnOnce(&mut Manifest)) -> Result<Upkeep> {
        let changed = |old: &Manifest| {
            let mut new = old.clone();
            change(&mut new);
            (new != *old).then(|| Manifest { compactor: String::new(), ..new })
        };
        let is_vacant = self.amend(changed).await?.is_some_and(|chosen| chosen.is_vacant());
        Ok(if is_vacant { Upkeep::HasEndedEpoch } else { Upkeep::Done })
    }
}
