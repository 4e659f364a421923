//! Reading segments, tides, copies and join requests one by one, and keeping only a summary of
//! each.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tidemark_bucket::format::{
    Cut, Cuts, JoinRequest, Manifest, SavedMark, Seal, Segment, Slot, Tide, TideHeader, TideId,
};
use tidemark_bucket::{Error as BucketError, Listed, Nonce, ObjectKey};
use tidemark_crdt::{LogId, Position, Seq, TideNo, VersionVector};
use tidemark_log::WITHDRAWN_JOIN;

use super::{Damage, rules};
use crate::Store;
use crate::{Progress, Result};

const MARK_CONCURRENCY: usize = 64;

/// What an object was found to hold.
#[derive(Clone, Debug)]
pub(crate) enum Content {
    /// Some fields of a [`Segment`].
    Segment {
        applied: TideId,
        acknowledged: Seq,
        floor: TideNo,
        /// Whether it carries the segment before it.
        is_carrier: bool,
    },
    /// The header of a tide or of its copy, without the live logs, which take much memory.
    /// For a batch of cuts it is that of the last tide, and acknowledges that tide.
    Tide(Box<TideHeader>),
    /// A copy of a manifest.
    Manifest(Arc<Manifest>),
    Seal {
        successor: Nonce,
    },
    /// The mark of a log or of a generation.
    Mark,
    Damaged(Damage),
}

impl Content {
    pub fn is_seal(&self) -> bool {
        matches!(self, Self::Seal { .. })
    }

    pub fn header(&self) -> Option<&TideHeader> {
        match self {
            Self::Tide(header) => Some(header),
            Self::Manifest(manifest) => Some(&manifest.header),
            _ => None,
        }
    }

    pub fn is_carrier(&self) -> bool {
        matches!(self, Self::Segment { is_carrier: true, .. })
    }

    fn of_segment(segment: Segment, position: Position) -> Result<Self, BucketError> {
        let is_carrier = segment.previous(position)?.is_some();
        let Segment { applied, acknowledged, floor, .. } = segment;
        Ok(Self::Segment { applied, acknowledged, floor, is_carrier })
    }

    fn of_cuts(last: &Cut) -> Result<Self, BucketError> {
        Ok(Self::Tide(Box::new(TideHeader { acknowledged: last.id.tide, ..last.header()? })))
    }

    fn of_tide(tide: Tide) -> Result<Self, BucketError> {
        tide.rows.as_deref().map(rules::check_sst).transpose()?;
        let header = Arc::unwrap_or_clone(tide.header);
        let vector = VersionVector { logs: BTreeMap::new(), ..header.vector };
        Ok(Self::Tide(Box::new(TideHeader { vector, owners: Default::default(), ..header })))
    }
}

/// What each of `objects` holds, unless it is gone or is an intact join request.
pub(crate) async fn read_all(
    store: &Store,
    objects: Vec<Listed>,
    concurrency: usize,
    progress: &dyn Progress,
) -> Result<BTreeMap<ObjectKey, Content>> {
    let start = |object: Listed| {
        let read = read(store.clone(), object.key);
        store.env().spawn(async move { (object, read.await) })
    };
    let mut results = futures::stream::iter(objects).map(start).buffer_unordered(concurrency);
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

/// The intact marks among the listed `copies`.
pub(crate) async fn read_marks(
    store: &Store,
    copies: Vec<Listed>,
) -> Result<BTreeMap<LogId, SavedMark>> {
    let logs = Vec::from_iter(copies.iter().filter_map(|object| match object.key {
        ObjectKey::SavedMark(log) => Some(log),
        _ => None,
    }));
    let read = |log| async move {
        let key = ObjectKey::SavedMark(log);
        match store.read(key, |bytes| SavedMark::decode(key, &bytes)).await {
            Err(BucketError::Corrupt { .. }) => Ok(None),
            mark => Ok(mark?.map(|it| (log, it))),
        }
    };
    let reads = futures::stream::iter(logs).map(read).buffer_unordered(MARK_CONCURRENCY);
    reads.try_filter_map(|mark| std::future::ready(Ok(mark))).try_collect().await
}

async fn read(store: Store, key: ObjectKey) -> Result<Option<Content>, BucketError> {
    Ok(store.read(key, |bytes| decode(key, bytes)).await?.flatten())
}

fn decode(key: ObjectKey, bytes: Bytes) -> Result<Option<Content>, BucketError> {
    let of_seal = |Seal { successor }| Content::Seal { successor };
    Ok(Some(match key {
        ObjectKey::Segment(position) => match Slot::decode(key, bytes)? {
            Slot::Sealed(seal) => of_seal(seal),
            Slot::Filled(segment) => Content::of_segment(segment, position)?,
        },
        ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
            match Slot::decode(ObjectKey::Tide(term, tide), bytes)? {
                Slot::Sealed(seal) => of_seal(seal),
                Slot::Filled(tide) => Content::of_tide(tide)?,
            }
        }
        ObjectKey::Cuts(..) | ObjectKey::CutsTwin(..) => {
            return Cuts::decode(key, &bytes)?.last().map(Content::of_cuts).transpose();
        }
        ObjectKey::ManifestCopy(_) => Content::Manifest(Arc::new(Manifest::decode(&bytes)?)),
        ObjectKey::SavedMark(_) => SavedMark::decode(key, &bytes).map(|_| Content::Mark)?,
        ObjectKey::GenerationMark(_) | ObjectKey::OrphanMark(..) => Content::Mark,
        ObjectKey::Join(nonce) if bytes != WITHDRAWN_JOIN => {
            return JoinRequest::decode(nonce, &bytes).map(|_| None);
        }
        _ => return Ok(None),
    }))
}
