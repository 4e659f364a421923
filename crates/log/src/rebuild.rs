//! Making a tide again that the bucket has lost together with its copy (rule X9 in
//! `docs/protocol.md`).
//!
//! A segment is swept only once the snapshot has it, so all that went into the tide is still in the
//! logs. Its [`Cut`] says exactly which segments those were, and what the gatherer decided.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tidemark_bucket::format::{Cut, Cuts, Intake, Segment, Slot, TideHeader, TideId, invariants};
use tidemark_bucket::{Error, Nonce, Result};
use tidemark_crdt::{Position, TideNo};

const MAX_CONCURRENT_READS: usize = 64;

/// The cuts that have been found in tides and in objects of cuts. A cut from a tide does not show that
/// its own tide has won its slot.
#[derive(Default)]
pub struct KnownCuts(BTreeMap<(TideNo, Nonce), Cut>);

impl KnownCuts {
    /// Adds `cuts`.
    pub fn extend(&mut self, cuts: impl IntoIterator<Item = Cut>) {
        self.0.extend(cuts.into_iter().map(|cut| ((cut.id.tide, cut.id.term), cut)));
    }

    /// The cut of the tide `id`.
    pub fn get(&self, id: TideId) -> Option<&Cut> {
        self.0.get(&(id.tide, id.term))
    }

    /// The header and bytes of the tide `id`, which follows `before`. Returns `None` if its cut is
    /// unknown, or if `read_segment` does not find each of its segments as it was.
    pub async fn rebuild<F: Future<Output = Result<Option<Slot<Segment>>>>>(
        &self,
        before: &TideHeader,
        id: TideId,
        read_segment: impl Fn(Position) -> F,
    ) -> Result<Option<(Arc<TideHeader>, Bytes)>> {
        let Some(cut) = self.get(id) else { return Ok(None) };
        let mut segments =
            stream::iter(cut.slots(before)).map(read_segment).buffered(MAX_CONCURRENT_READS);
        let mut intake = Intake::default();
        for slot in cut.slots(before) {
            match segments.next().await.expect("each slot is read") {
                Ok(Some(Slot::Filled(segment))) => intake.push(slot, segment),
                Ok(_) | Err(Error::Corrupt { .. }) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        let tide = cut.rebuild(before, intake, self.repeated_by(cut)?)?;
        Ok(tide.filter(|(header, _)| invariants::check_succession(before, header).is_ok()))
    }

    /// The cuts that the tide of `cut` holds. Those that the snapshot has passed may have been swept,
    /// and no row depends on them.
    fn repeated_by(&self, cut: &Cut) -> Result<Cuts> {
        let mut repeated = vec![cut.clone()];
        while let Some(oldest) = repeated.last().filter(|_| repeated.len() <= cut.repeats)
            && let Some(earlier) = self.get(oldest.header()?.previous())
        {
            repeated.push(earlier.clone());
        }
        repeated.reverse();
        Ok(Cuts::pack(&repeated))
    }
}
