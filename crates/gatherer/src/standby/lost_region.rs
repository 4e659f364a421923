//! Noticing that the gatherer has been lost together with its place.
//!
//! The takeover must then wait for a fence, so that should be sent first. But the standby's tide reader is
//! held up by the same place, and needs a second to report a silence. A suspicion needs no proof, so a
//! compactor looks for the next tide by itself.
//!
//! A fence stops a live gatherer too. So it takes three signs: the gatherer's place does not answer, the
//! other two lack the next tide, and the gatherer stores no heartbeat.

use std::time::Duration;

use futures::FutureExt;
use tidemark_bucket::format::{Role, TideId};
use tidemark_bucket::timing::MAX_TIDES_IN_FLIGHT;
use tidemark_crdt::TideNo;
use tidemark_log::Progress;
use tidemark_places::{Kind, Place, Quorum};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Standby, Takeover};
use crate::reader::Readers;
use crate::signals::{HEARTBEAT_INTERVAL, read_signs_of_life};

/// The signs must last this long, after the next tide has become overdue.
const LOST_AFTER: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

impl Standby {
    /// Fences the term of `at` and prepares its takeover, if its gatherer's region seems lost.
    pub(super) async fn notice_lost_region(&self, at: &Progress) -> Option<Takeover> {
        let gap = Duration::from_millis(at.send_timing.gap_ms.into());
        let is_punctual = at.send_timing.steady
            && at.send_timing.pressure == 0
            && at.link_delay.is_zero()
            && !at.header.next_may_be_large;
        let is_well_placed = self.rank() == Role::Compactor && !self.is_displaced;
        if !is_well_placed || !is_punctual || at.received_at?.elapsed() < gap * 3 / 2 {
            return None;
        }
        let places = self.places.of_term(at.term, &at.header)?;
        let quorum = places.quorum()?;
        let last = timeout(3 * LOST_AFTER, last_tide_of_lost_region(quorum, at)).await.ok()??;
        tracing::info!(last, "the gatherer and its place have both fallen silent");
        self.begin_fence(at.term, &at.header);
        let end = self.end_at(quorum, at.clone(), last).await?;
        let reads_logs = !self.standing().is_in_very_large_quorum(at);
        let readers = reads_logs.then(|| Readers::start(&self.places, &end.after.header));
        Some(Takeover { readers, ..Takeover::without_waiting(end) })
    }
}

/// The last tide that the own place has, if all the signs are there.
async fn last_tide_of_lost_region(quorum: &Quorum, at: &Progress) -> Option<TideNo> {
    let (own, home) = (quorum.own(), quorum.places().get(at.header.placement.home)?);
    let others = |it: &&Place| ![own, home].iter().any(|one| one.index() == it.index());
    let third = quorum.places().iter().find(others).filter(|_| own.index() != home.index())?;
    let size = |place: &Place, slot: TideId| {
        let bucket = place.bucket().clone();
        async move { bucket.head(slot.key()).await }
    };
    let head = TideId { term: at.term, tide: at.header.tide + 1 };
    let mut free = head;
    while size(own, free).await.ok()?.is_some() {
        free.tide += 1;
        if free.tide > head.tide + MAX_TIDES_IN_FLIGHT as TideNo {
            return None;
        }
    }
    let (sent, mut in_home) = (Instant::now(), quorum.env().spawn(size(home, free)));
    quorum.prepare_fence();
    let signs = || read_signs_of_life(own.bucket(), [head, free], at.header.caught_up);
    let stays_silent = async {
        let (before, in_third, ()) =
            futures::join!(signs(), size(third, free), sleep_until(sent + LOST_AFTER));
        let (after, in_own) = futures::join!(signs(), size(own, free));
        (in_third.ok()?.or(in_own.ok()?).is_none() && before? == after?).then_some(())
    };
    tokio::select! {
        biased;
        true = (&mut in_home).map(|it| it.is_ok()) => return None,
        silent = stays_silent => silent?,
    }
    // An earlier request may have been answered since, and the fence begins only beside a place that is silent
    // for seals.
    [Kind::TideRead, Kind::Seal].into_iter().for_each(|kind| home.note_failure(kind, sent));
    Some(free.tide - 1)
}
