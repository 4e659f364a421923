//! Reading the second copies of tides, and putting them in their slots.
//!
//! A copy shows what the gatherer tried to store in the slot, and not that it succeeded.

use bytes::Bytes;
use futures::future::try_join_all;

use crate::format::{Entry, Header, Tide, TideId};
use crate::{Bucket, Error, Key, Listed, Result};

/// A copy that fails its checksum is read until the same bytes come twice, at most this often.
const MAX_READS: usize = 4;
/// The header of a tide with a few thousand logs lies within this many bytes of its start.
const HEADER_READ_SIZE: u64 = 128 << 10;

/// The header and bytes of the copy of the tide `id`, if there is an intact one.
pub async fn read_tide_copy(bucket: &Bucket, id: TideId) -> Result<Option<(Header, Bytes)>> {
    let (key, mut damaged) = (Key::TideCopy(id.tide, id.term), None);
    for _ in 0..MAX_READS {
        let Some(bytes) = bucket.get(key).await? else { return Ok(None) };
        match Tide::decode(id.key(), bytes.clone()) {
            Ok(tide) => return Ok(Some((Header::clone(&tide.header), bytes))),
            // Without the copy the slot may be sealed, so damage on the way must not hide it.
            Err(Error::Corrupt { .. }) if damaged.as_ref() == Some(&bytes) => return Ok(None),
            Err(Error::Corrupt { .. }) => damaged = Some(bytes),
            Err(error) => return Err(error),
        }
    }
    Err(Error::Unreachable(format!("{key} has different bytes each time that it is read")))
}

/// A copy in a listing.
#[derive(Clone, Copy)]
pub(super) struct TideCopy {
    pub id: TideId,
    size: u64,
}

impl TideCopy {
    pub fn among(objects: &[Listed]) -> Vec<Self> {
        let copy = |&Listed { key, size }| match key {
            Key::TideCopy(tide, term) => Some(Self { id: TideId { term, tide }, size }),
            _ => None,
        };
        objects.iter().filter_map(copy).collect()
    }

    /// Its header, if that is intact. Every reader asks for this several times a second while no
    /// tide comes, so the rows of a large tide are not fetched.
    pub async fn header(self, bucket: &Bucket) -> Result<Option<Header>> {
        let Self { id, size } = self;
        if size > HEADER_READ_SIZE {
            let start = bucket.get_range(Key::TideCopy(id.tide, id.term), 0..HEADER_READ_SIZE);
            match start.await.and_then(|bytes| Tide::decode_header(id.key(), &bytes)) {
                Ok((header, _)) => return Ok(Some(header)),
                Err(Error::Gone(_) | Error::Corrupt { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(read_tide_copy(bucket, id).await?.map(|(header, _)| header))
    }
}

/// Stores the copies of `tides` in those of their slots that are free, and says of each slot
/// whether it is filled now. A gatherer whose own PUTs are only slow will find its own bytes there.
pub async fn store_from_copies(bucket: &Bucket, tides: &[TideId]) -> Result<Vec<bool>> {
    let store = |&id: &TideId| async move {
        match futures::try_join!(bucket.head(id.key()), read_tide_copy(bucket, id))? {
            (None, Some((_, bytes))) => restore(bucket, id.key(), bytes).await.map(|()| true),
            (size, _) => Ok(size.is_some()),
        }
    };
    try_join_all(tides.iter().map(store)).await
}

/// Puts back the tide `id`, which the caller has applied and has just found missing, unless it was
/// swept. Followers that have passed it would never notice the loss.
pub async fn restore_if_lost(bucket: &Bucket, id: TideId) -> Result<()> {
    if bucket.manifest().await?.value.header.tide < id.tide {
        Error::lost(id.key()).raise_alarm();
        store_from_copies(bucket, &[id]).await?;
    }
    Ok(())
}

/// Returns once the slot `key` is filled, with `bytes` or otherwise.
pub(super) async fn restore(bucket: &Bucket, key: Key, bytes: Bytes) -> Result<()> {
    tracing::info!(%key, "filling a free slot from the copies of the tides");
    bucket.create_or_get(key, &bytes).await.map(drop)
}
