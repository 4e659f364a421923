//! Checking the published manifests and the votes of a quorum (rules Q9, Q10 and Q18 in
//! `docs/protocol.md`).
//!
//! The manifests are read first. Each was chosen before it was published, so two of the votes that are
//! read afterwards must have it or a later one.

use std::sync::Arc;

use tidemark_bucket::format::{Manifest, Vote};
use tidemark_bucket::{Error as BucketError, ObjectKey, Prefix, check_follows, read_confirmed};
use tidemark_places::{Kind, Place, Quorum, Root, Unfit};

use super::{Damage, Problem};
use crate::store::refuse_during_move;
use crate::{Result, Store};

/// What each place that answers has under one key.
type InPlaces<T> = Vec<(Place, Result<T, Damage>)>;

/// The objects that decide a quorum's manifest. Reading them halts no client, whatever they hold.
pub(crate) struct Register {
    published: InPlaces<Arc<Manifest>>,
    key: ObjectKey,
    votes: InPlaces<Vote>,
    twins: InPlaces<Vote>,
    /// How many places have given no vote because they are silent.
    silent: usize,
    majority: usize,
    /// The places that have gone back, and the key of the marks that show it.
    gone_back: Vec<(Place, ObjectKey)>,
}

impl Register {
    pub async fn read(store: &Store, quorum: &Quorum) -> Result<Self> {
        let published = store.retry(|| store.ask(quorum, Kind::Read, read_published)).await?;
        // A new list's votes start empty, which would look like a loss.
        if let Some(newest) = intact(&published).max_by_key(|it| it.rank()) {
            refuse_during_move(newest)?;
        }
        let versions = intact(&published).map(|it| ObjectKey::Vote(it.places.version));
        let key = match versions.max() {
            Some(key) => key,
            None => last_vote_key(store).await?.ok_or(BucketError::NoDatabase)?,
        };
        let ask = |key| store.ask(quorum, Kind::Read, move |place| read_vote(place, key));
        let read = |key| store.retry(move || ask(key));
        let [votes, twins] = key.with_twin().map(read);
        let unfit = store.retry(|| quorum.unfit_places());
        let (votes, twins, unfit) = futures::try_join!(votes, twins, unfit)?;
        let unfit = unfit.into_iter().filter(|it| it.1 == Unfit::GoneBack);
        let marks = quorum.mark_key();
        let gone_back = unfit.map(|(index, _)| (quorum.places()[index].clone(), marks)).collect();
        Ok(Self {
            published,
            key,
            silent: quorum.places().len() - votes.len(),
            majority: quorum.majority(),
            votes,
            twins,
            gone_back,
        })
    }

    /// Every manifest that a place has published or accepted, newest first.
    pub fn manifests(&self) -> Vec<&Arc<Manifest>> {
        let accepted = self.all_votes().filter_map(|vote| Some(&vote.accepted.as_ref()?.1));
        let mut all = Vec::from_iter(intact(&self.published).chain(accepted));
        all.sort_by_key(|it| std::cmp::Reverse(it.rank()));
        all
    }

    /// The manifest with the highest ballot.
    pub fn last_accepted(&self) -> Option<&Arc<Manifest>> {
        let accepted = self.all_votes().filter_map(|vote| vote.accepted.as_ref());
        accepted.max_by_key(|(ballot, _)| *ballot).map(|(_, manifest)| manifest)
    }

    /// Whether `manifest` follows from every one that is published.
    pub fn leads_to(&self, manifest: &Manifest) -> bool {
        intact(&self.published).all(|it| check_follows(it, manifest).is_ok())
    }

    /// The problem that stops every process, or every swap.
    pub fn failure(&self) -> Option<Problem> {
        let Some(newest) = self.newest_published() else {
            let damage = self.published.iter().find_map(|(_, it)| it.clone().err());
            return Some(Problem::new(ObjectKey::Manifest, damage?));
        };
        let has_gone_back = match self.last_accepted() {
            Some(accepted) => !self.leads_to(accepted),
            None => newest.terms.takeovers > 0,
        };
        Some(if !self.leads_to(newest) {
            Problem::corrupt(ObjectKey::Manifest, "the places have manifests of two histories")
        } else if intact(&self.votes).count() < self.majority {
            Problem::corrupt(self.key, "fewer than two places have it intact")
        } else if has_gone_back {
            Problem::corrupt(self.key, "the places have forgotten a manifest that they had chosen")
        } else {
            return None;
        })
    }

    /// What single places have lost, while the others make up for it.
    pub fn weaknesses(&self) -> Vec<Problem> {
        let newest = self.newest_published().map(|it| it.rank()).unwrap_or_default();
        // A quorum's first manifest is published without a vote.
        let is_behind =
            |vote: &Vote| vote.accepted.as_ref().map_or((0, 0), |it| it.1.rank()) < newest;
        let holders = intact(&self.votes).filter(|it| !is_behind(it)).count();
        let of_votes = self.votes.iter().filter_map(|(place, vote)| match vote {
            Ok(vote) if holders + self.silent >= self.majority || !is_behind(vote) => None,
            Ok(_) => Some(Problem::in_place(place, self.key, Damage::Missing)),
            Err(damage) => Some(Problem::in_place(place, self.key, damage.clone())),
        });
        let of_manifests = self.published.iter().filter_map(|(place, manifest)| {
            Some(Problem::in_place(place, ObjectKey::Manifest, manifest.clone().err()?))
        });
        let of_twins = self.twins.iter().filter_map(|(place, twin)| {
            Some(Problem::in_place(place, self.key.twin()?, twin.clone().err()?))
        });
        let of_marks = self.gone_back.iter();
        let of_marks = of_marks.map(|(place, key)| Problem::in_place(place, *key, Damage::Missing));
        of_manifests.chain(of_votes).chain(of_twins).chain(of_marks).collect()
    }

    fn all_votes(&self) -> impl Iterator<Item = &Vote> {
        intact(&self.votes).chain(intact(&self.twins))
    }

    fn newest_published(&self) -> Option<&Arc<Manifest>> {
        intact(&self.published).max_by_key(|it| it.rank())
    }
}

pub(super) async fn last_vote_key(store: &Store) -> Result<Option<ObjectKey>> {
    let keys = store.list(Prefix::Copies).await?.into_iter().map(|it| it.key);
    Ok(keys.filter(|key| matches!(key, ObjectKey::Vote(_))).max())
}

fn intact<T>(objects: &InPlaces<T>) -> impl Iterator<Item = &T> {
    objects.iter().filter_map(|(_, object)| object.as_ref().ok())
}

async fn read_published(place: Place) -> Result<Result<Arc<Manifest>, Damage>, BucketError> {
    let database = place.bucket().database().await?;
    Ok(match Root::read(place.bucket()).await? {
        Root::Home(manifest) if manifest.database == database => Ok(manifest.into()),
        Root::Missing => Err(Damage::Missing),
        // The move to the quorum has not published a manifest there yet.
        Root::Mirror(it) if it.value.database == database => Err(Damage::Missing),
        Root::Unreadable(_, BucketError::Corrupt { why, .. }) => Err(Damage::Corrupt(why)),
        Root::Unreadable(_, error) => return Err(error),
        Root::Home(_) | Root::Mirror(_) => {
            return Err(BucketError::Misconfigured("a place holds another database".into()));
        }
    })
}

async fn read_vote(place: Place, key: ObjectKey) -> Result<Result<Vote, Damage>, BucketError> {
    match read_confirmed(place.bucket(), key, |bytes| Vote::decode(key.original(), &bytes)).await {
        Ok(found) => Ok(Ok(found.map(|(vote, _)| vote).unwrap_or_default())),
        Err(BucketError::Corrupt { why, .. }) => Ok(Err(Damage::Corrupt(why))),
        Err(error) => Err(error),
    }
}
