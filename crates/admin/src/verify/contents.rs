//! Reading segments, tides, copies and joins one by one, and keeping only a summary of each.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use tidemark_bucket::format::{Entry, Header, Join, Manifest, Seal, Segment, Slot, Tide, TideId};
use tidemark_bucket::log::read_slot;
use tidemark_bucket::{Bucket, Error as BucketError, Key, Listed, Nonce};
use tidemark_crdt::{Seq, TideNo, VersionVector};

use super::{Damage, rules};
use crate::{Progress, Result};

/// What an object was found to hold.
#[derive(Clone, Debug)]
pub(crate) enum Content {
    /// Some fields of a [`Segment`], and the number of its writes.
    Segment {
        applied: TideId,
        acknowledged: Seq,
        floor: TideNo,
        writes: usize,
        /// How many of those are proposals.
        proposals: usize,
    },
    /// The header of a tide or of its copy, without the live logs, which take much memory.
    Tide(Box<Header>),
    /// A copy of a manifest.
    Manifest(Arc<Manifest>),
    Seal {
        successor: Nonce,
    },
    Damaged(Damage),
}

impl Content {
    pub fn is_seal(&self) -> bool {
        matches!(self, Self::Seal { .. })
    }

    pub fn header(&self) -> Option<&Header> {
        match self {
            Self::Tide(header) => Some(header),
            Self::Manifest(manifest) => Some(&manifest.header),
            _ => None,
        }
    }

    fn of_segment(segment: Segment) -> Self {
        let Segment { applied, acknowledged, floor, .. } = segment;
        let proposals = segment.writes.iter().filter(|write| write.is_proposal()).count();
        Self::Segment { applied, acknowledged, floor, writes: segment.writes.len(), proposals }
    }

    fn of_tide(tide: Tide) -> Result<Self, BucketError> {
        tide.rows.as_deref().map(rules::table).transpose()?;
        let header = Arc::unwrap_or_clone(tide.header);
        let vector = VersionVector { logs: BTreeMap::new(), ..header.vector };
        Ok(Self::Tide(Box::new(Header { vector, owners: BTreeMap::new(), ..header })))
    }
}

/// What each of `objects` holds, unless it is gone or is a sound join.
pub(super) async fn read_all(
    bucket: &Bucket,
    objects: Vec<Listed>,
    at_once: usize,
    progress: &dyn Progress,
) -> Result<BTreeMap<Key, Content>> {
    let start = |object: Listed| {
        let read = read(bucket.clone(), object.key);
        bucket.env().spawn(async move { (object, read.await) })
    };
    let mut results = futures::stream::iter(objects).map(start).buffer_unordered(at_once);
    let mut found = BTreeMap::new();
    while let Some((Listed { key, size }, result)) = results.next().await {
        progress.advance(size);
        let content = match result {
            Err(BucketError::Corrupt { why, .. }) => Some(Content::Damaged(Damage::Corrupt(why))),
            other => other?,
        };
        found.extend(content.map(|content| (key, content)));
    }
    Ok(found)
}

async fn read(bucket: Bucket, key: Key) -> Result<Option<Content>, BucketError> {
    let content = match key {
        Key::Segment(_) => read_slot(&bucket, key).await?.map(|slot| match slot {
            Slot::Sealed(seal) => Ok(Content::Seal { successor: seal.successor }),
            Slot::Filled(segment) => Ok(Content::of_segment(segment)),
        }),
        Key::Tide(..) => read_slot(&bucket, key).await?.map(|slot| match slot {
            Slot::Sealed(seal) => Ok(Content::Seal { successor: seal.successor }),
            Slot::Filled(tide) => Content::of_tide(tide),
        }),
        Key::TideCopy(tide, term) => (bucket.get(key).await?)
            .map(|bytes| Content::of_tide(Tide::decode(Key::Tide(term, tide), bytes)?)),
        Key::SealCopy(tide, term) => bucket.get(key).await?.map(|bytes| {
            let Seal { successor } = Seal::decode(Key::Tide(term, tide), &bytes)?;
            Ok(Content::Seal { successor })
        }),
        Key::ManifestCopy(_) => (bucket.get(key).await?)
            .map(|bytes| Ok(Content::Manifest(Arc::new(Manifest::decode(&bytes)?)))),
        Key::Join(nonce) => {
            bucket.get(key).await?.map(|bytes| Join::decode(nonce, &bytes)).transpose()?;
            None
        }
        _ => None,
    };
    content.transpose()
}
