//! Overlapping segments: each segment also carries the one before it (rule X8 in
//! `docs/protocol.md`).
//!
//! So a segment can be read from its own slot or from the next, and its writes are saved only once
//! both are stored. A replica's log ends only at two seals in a row, because its owner can fill
//! the slot of a seal that the bucket has lost.

use tidemark_bucket::format::{Seal, Segment, Slot};
use tidemark_bucket::{Bucket, Error, ObjectKey, Result};
use tidemark_crdt::Position;
use tidemark_places::{Places, Verdict};

use super::read_slot;

/// A segment, and the one from the next slot that carried it.
pub type Carried = [Segment; 2];

/// The segment at `position`, if the next slot carries it.
pub async fn read_carried(bucket: &Bucket, position: Position) -> Result<Option<Carried>> {
    carried_by(read_slot(bucket, ObjectKey::Segment(position.next())).await?, position)
}

/// The segment at `position`, if what the `next` slot holds carries it.
pub fn carried_by(next: Option<Slot<Segment>>, position: Position) -> Result<Option<Carried>> {
    let Some(Slot::Filled(carrier)) = next else { return Ok(None) };
    Ok(carrier.previous(position.next())?.map(|it| [it, carrier]))
}

/// What the slot at `position` holds. If it is free, damaged or sealed, and the next slot carries
/// its segment, this returns that segment.
pub async fn read_segment(bucket: &Bucket, position: Position) -> Result<Option<Slot<Segment>>> {
    let held = read_slot(bucket, ObjectKey::Segment(position)).await;
    or_carried(held, read_carried(bucket, position)).await
}

/// As [`read_segment`], given what the slot has `held`. The next slot is read only if that is needed.
pub async fn or_carried(
    held: Result<Option<Slot<Segment>>>,
    carried: impl Future<Output = Result<Option<Carried>>>,
) -> Result<Option<Slot<Segment>>> {
    if let Ok(None | Some(Slot::Sealed(Seal::FINAL | Seal::BY_OWNER)))
    | Err(Error::Corrupt { .. }) = held
    {
        match carried.await {
            Ok(Some([segment, _])) => return Ok(Some(Slot::Filled(segment))),
            Ok(None) | Err(Error::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    held
}

/// As [`read_segment`], from whichever of `places` has it. Of several places, it reports only segments.
pub async fn read_segment_in(places: &Places, position: Position) -> Result<Option<Slot<Segment>>> {
    let Some(quorum) = places.quorum() else { return read_segment(places.home(), position).await };
    let read = |at| quorum.read_slot::<Segment>(ObjectKey::Segment(at));
    let held = match read(position).await? {
        Verdict::Entry(_, segment, _) => Some(segment),
        _ => match read(position.next()).await? {
            Verdict::Entry(_, carrier, _) => carrier.previous(position.next())?,
            _ => None,
        },
    };
    Ok(held.map(Slot::Filled))
}
