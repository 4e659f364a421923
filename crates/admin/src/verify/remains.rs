//! Telling which database a bucket belongs to once its manifest is lost (rule M11 in `docs/protocol.md`).
//!
//! A forced promotion leaves the earlier database's votes and copies in the prefix, and its processes may
//! add to them. So no single object says whose the bucket is.

use std::sync::Arc;

use tidemark_bucket::format::{Manifest, Vote};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce};

use super::votes::last_vote_key;
use crate::{Result, Store};

/// What a bucket without a manifest was.
pub(crate) enum Remains {
    /// The home of this database, whose manifest has a copy there.
    Home(Nonce),
    /// A place of this manifest's quorum.
    Place(Arc<Manifest>),
    /// Several databases have left objects, and none is sure to be the last.
    InDoubt,
    /// Nothing is left of any manifest.
    Unknown,
}

/// What one database has left of its manifest.
struct Left {
    id: Nonce,
    has_copy: bool,
    /// The newest copy, unless that is damaged or is the last of a former home.
    copy: Option<Manifest>,
    accepted: Option<Arc<Manifest>>,
}

impl Remains {
    pub async fn read(bucket: &Bucket) -> Result<Self> {
        let mut all = Vec::new();
        for id in bucket.stored_databases().await? {
            all.push(Left::read(bucket, id).await?);
        }
        let known = Vec::from_iter(all.iter().filter(|it| it.has_copy || it.accepted.is_some()));
        // Nothing takes the bucket of a home, and a promotion raises the version of the places.
        let homes = Vec::from_iter(all.iter().filter(|it| it.is_home()));
        Ok(match (&known[..], &homes[..]) {
            ([], _) => Self::Unknown,
            ([Left { id, accepted: None, .. }], _) => Self::Home(*id),
            ([Left { accepted: Some(it), .. }], _) if all.len() == 1 => Self::Place(it.clone()),
            (_, [home]) if all.iter().all(|it| it.version() <= home.version()) => {
                Self::Home(home.id)
            }
            _ => Self::InDoubt,
        })
    }
}

impl Left {
    async fn read(bucket: &Bucket, id: Nonce) -> Result<Self> {
        let store = Store::from(&bucket.for_database(id));
        let accepted = match last_vote_key(&store).await? {
            Some(key) => match store.read(key, |bytes| Vote::decode(key, &bytes)).await {
                Err(BucketError::Corrupt { .. }) => None,
                vote => vote?.and_then(|it| it.accepted).map(|(_, manifest)| manifest),
            },
            None => None,
        };
        let found = store.home().newest_manifest_copy().await?;
        let copy = found.as_ref().and_then(|it| Manifest::decode_valid(&it.value).ok());
        Ok(Self { id, has_copy: found.is_some(), copy, accepted })
    }

    fn is_home(&self) -> bool {
        self.accepted.is_none() && self.copy.as_ref().is_some_and(|it| !it.places.is_quorum())
    }

    fn version(&self) -> Option<u32> {
        self.accepted.as_deref().or(self.copy.as_ref()).map(|it| it.places.version)
    }
}
