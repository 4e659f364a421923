//! Reads the tides that exist now, with readahead, and follows each seal to the next term. This is
//! for readers that do not wait for new tides.
//!
//! A stream ends at the first free slot. That slot may be free because it was swept, which only a
//! manifest that is read afterwards can tell.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};

use super::read_slot;
use crate::format::{Slot, Tide, TideHeader, TideId, invariants};
use crate::{Bucket, Error, Nonce, Result};

const READ_CONCURRENCY: usize = 32;

/// The tides after `header`. A tide that cannot follow the one before it is corrupt.
pub fn tides_after(
    bucket: &Bucket,
    header: &TideHeader,
) -> impl Stream<Item = Result<Tide>> + use<> {
    let mut before = Arc::new(header.clone());
    tides_from(bucket, TideId { term: header.term, tide: header.tide + 1 }).map(move |tide| {
        let tide = tide?;
        invariants::check_monotonic(&before, &tide.header)?;
        before = tide.header.clone();
        Ok(tide)
    })
}

/// The tides from the slot `first` on.
pub(super) fn tides_from(
    bucket: &Bucket,
    first: TideId,
) -> impl Stream<Item = Result<Tide>> + use<> {
    slots_from(bucket, first, vec![first.term]).try_filter_map(|slot| async {
        Ok(if let Slot::Filled(tide) = slot { Some(tide) } else { None })
    })
}

/// The tides and seals from the slot `first` on. A seal is corrupt if it leads back to one of the
/// `terms` that led to `first`, or to any other that the stream has been through.
pub fn slots_from(
    bucket: &Bucket,
    first: TideId,
    terms: Vec<Nonce>,
) -> impl Stream<Item = Result<Slot<Tide>>> + use<> {
    let start = (bucket.clone(), read_term(bucket, first), first, terms);
    stream::try_unfold(start, |(bucket, mut reading, mut next, mut terms)| async move {
        let Some(slot) = reading.try_next().await?.flatten() else { return Ok(None) };
        match &slot {
            Slot::Filled(_) => next.tide += 1,
            Slot::Sealed(seal) if terms.contains(&seal.successor) => {
                return Err(Error::corrupt(next.key(), "it leads back to an earlier term"));
            }
            Slot::Sealed(seal) => {
                next.term = seal.successor;
                terms.push(next.term);
                reading = read_term(&bucket, next);
            }
        }
        Ok(Some((slot, (bucket, reading, next, terms))))
    })
}

/// The contents of the slots of one term, from `first` on and without end. Each slot is read by a
/// task of its own, so that no request times out while the consumer is busy.
fn read_term(bucket: &Bucket, first: TideId) -> BoxStream<'static, Result<Option<Slot<Tide>>>> {
    let bucket = bucket.clone();
    let read = move |tide| {
        let (reader, key) = (bucket.clone(), TideId { tide, ..first }.key());
        bucket.env().spawn(async move { read_slot(&reader, key).await })
    };
    stream::iter(first.tide..).map(read).buffered(READ_CONCURRENCY).boxed()
}
