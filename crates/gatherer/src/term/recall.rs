//! Reading the previous term's last tides, to decide the proposals that were checked on one of them
//! (rule K10 in `docs/protocol.md`).
//!
//! That term may have accepted such a proposal in a further tide, which the store has lost. To drop
//! it unexamined would then lose a saved write.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::ready;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tidemark_bucket::format::{Entry, REPAIR_GATHERER, Tide, TideHeader, TideId};
use tidemark_bucket::sst::KeyHash;
use tidemark_bucket::{Bucket, Nonce, Task};
use tidemark_crdt::TideNo;
use tokio::time::sleep;

use super::Collected;
use crate::proposals::Proposals;
use crate::reader::ReaderEvent;

/// A proposal from the other side of the world misses about half as many tides on its way.
const MAX_TIDES: TideNo = 32;
/// No tide is cut during the reads, so they get only one round trip from anywhere.
const TIMEOUT: Duration = Duration::from_millis(400);

pub(super) enum Recall {
    /// These tides of this term have not been needed yet.
    Unread(Nonce, RangeInclusive<TideNo>),
    /// The task yields the rows of each tide, newest first.
    Reading(Task<Vec<(TideNo, Vec<KeyHash>)>>),
    Done,
}

impl Recall {
    /// The state for a term that follows the tide `last`.
    pub fn after(last: &TideHeader) -> Self {
        // `repair` lowers `checked` into its term, although the proposal was judged on other rows.
        if &*last.gatherer.name == REPAIR_GATHERER {
            return Self::Done;
        }
        let before_term = last.lineage.last().map_or(1, |end| end.tide);
        let after = before_term.max(last.tidemark).max(last.tide.saturating_sub(MAX_TIDES));
        Self::Unread(last.term, after + 1..=last.tide)
    }

    /// Whether `proposals` knows all that it will about those in `collected`. If not, it will soon.
    pub fn is_ready(
        &mut self,
        bucket: &Bucket,
        collected: &Collected,
        proposals: &mut Proposals,
    ) -> bool {
        match self {
            Self::Unread(term, tides) if needs(collected, tides) => {
                let read = |tide| read_rows(bucket.clone(), TideId { term: *term, tide });
                let reads = FuturesOrdered::from_iter(tides.clone().rev().map(read));
                let in_time =
                    async { reads.take_until(sleep(TIMEOUT)).filter_map(ready).collect().await };
                *self = Self::Reading(bucket.env().spawn_urgent(in_time));
                return false;
            }
            Self::Reading(task) => {
                let Some(tides) = task.now_or_never() else { return false };
                tides.into_iter().for_each(|(tide, rows)| proposals.recall(tide, rows));
                *self = Self::Done;
            }
            Self::Unread(..) | Self::Done => {}
        }
        true
    }
}

/// Whether one of `tides` is the first that some proposal in `collected` has not checked.
fn needs(collected: &Collected, tides: &RangeInclusive<TideNo>) -> bool {
    collected.events.iter().any(|(_, event)| {
        matches!(event, ReaderEvent::Segment(segment, ..)
            if segment.writes.iter().any(|it| it.is_proposal() && tides.contains(&(it.checked + 1))))
    })
}

async fn read_rows(bucket: Bucket, id: TideId) -> Option<(TideNo, Vec<KeyHash>)> {
    let tide = Tide::decode(id.key(), bucket.get(id.key()).await.ok()??).ok()?;
    let blocks = tide.rows.map(|rows| rows.decode_all()).transpose().ok()?;
    let keys = blocks.iter().flatten().flat_map(|block| block.keys());
    Some((id.tide, keys.map(KeyHash::of).collect()))
}
