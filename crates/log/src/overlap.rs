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
    let next = position.next();
    match read_slot::<Segment>(bucket, ObjectKey::Segment(next)).await? {
        Some(Slot::Filled(carrier)) => Ok(carrier.previous(next)?.map(|it| [it, carrier])),
        Some(Slot::Sealed(_)) | None => Ok(None),
    }
}

/// What the slot at `position` holds. If it is free, damaged or sealed, and the next slot carries
/// its segment, this returns that segment.
pub async fn read_segment(bucket: &Bucket, position: Position) -> Result<Option<Slot<Segment>>> {
    let held = read_slot(bucket, ObjectKey::Segment(position)).await;
    if let Ok(None | Some(Slot::Sealed(Seal::FINAL | Seal::BY_OWNER)))
    | Err(Error::Corrupt { .. }) = held
    {
        match read_carried(bucket, position).await {
            Ok(Some([segment, _])) => return Ok(Some(Slot::Filled(segment))),
            Ok(None) | Err(Error::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    held
}

/// As [`read_segment`], from whichever of `places` has it.
pub async fn read_segment_in(places: &Places, position: Position) -> Result<Option<Slot<Segment>>> {
    let Some(quorum) = places.several() else { return read_segment(places.home(), position).await };
    match quorum.read_slot(ObjectKey::Segment(position)).await? {
        Verdict::Entry(_, segment, _) => Ok(Some(Slot::Filled(segment))),
        Verdict::Damaged(error) => Err(error),
        Verdict::Free | Verdict::PartlySealed | Verdict::Sealed => Ok(None),
    }
}
