//! Reading segments, tides and joins one by one, and keeping only what kind of thing each was.

use std::collections::BTreeMap;

use futures::StreamExt;
use tidemark_bucket::format::{Join, Segment, Slot, Tide};
use tidemark_bucket::log::read_slot;
use tidemark_bucket::{Bucket, Error as BucketError, Key, Listed, Nonce};
use tidemark_crdt::TideNo;

use super::rules;
use crate::{Progress, Result};

/// What a slot was found to hold.
#[derive(Clone, Debug)]
pub(crate) enum Content {
    /// An entry. Its author had applied this tide, if that can be told.
    Entry {
        seen: TideNo,
    },
    Seal {
        successor: Nonce,
    },
    Damaged(String),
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
            Err(BucketError::Corrupt { why, .. }) => Some(Content::Damaged(why)),
            other => other?,
        };
        found.extend(content.map(|content| (key, content)));
    }
    Ok(found)
}

async fn read(bucket: Bucket, key: Key) -> Result<Option<Content>, BucketError> {
    Ok(match key {
        Key::Segment(_) => read_slot::<Segment>(&bucket, key).await?.map(|slot| match slot {
            Slot::Sealed(seal) => Content::Seal { successor: seal.successor },
            Slot::Filled(segment) => {
                let seen = segment.writes.iter().map(|write| write.seen);
                Content::Entry { seen: seen.fold(segment.floor, u64::max) }
            }
        }),
        Key::Tide(..) => match read_slot::<Tide>(&bucket, key).await? {
            Some(Slot::Sealed(seal)) => Some(Content::Seal { successor: seal.successor }),
            Some(Slot::Filled(tide)) => {
                tide.rows.as_deref().map(rules::table).transpose()?;
                Some(Content::Entry { seen: 0 })
            }
            None => None,
        },
        Key::Join(nonce) => {
            bucket.get(key).await?.map(|bytes| Join::decode(nonce, &bytes)).transpose()?;
            None
        }
        _ => None,
    })
}
