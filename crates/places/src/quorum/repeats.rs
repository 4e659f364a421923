//! When a late request may go to a further place, and when a check may go to all.
//!
//! To leave a [silent](super::place) place is free, since that only moves the load. Any other repeat is
//! charged to the budget of the place that gets it. This delays only the asking. A place is judged from
//! the time at which it was asked, so no wait here makes one late or down.

use futures::future::join_all;
use tidemark_bucket::Priority;
use tidemark_bucket::timing::REPEAT_POLL_INTERVAL;
use tokio::time::sleep;

use super::{Kind, Place, Quorum};

impl Quorum {
    /// Whether two places [are short](tidemark_bucket::Bucket::is_short) of capacity.
    pub fn is_short(&self) -> bool {
        self.places().iter().filter(|it| it.bucket().is_short()).count() >= self.majority()
    }

    /// Waits until a request of this `kind`, with which one place is `late`, may go to the others. Safe
    /// to cancel.
    pub async fn until_may_ask_others(&self, kind: Kind, late: &Place) {
        let next = self.nearest(kind).into_iter().find(|it| it.index() != late.index());
        next.unwrap_or(late).until_may_repeat(kind, || late.is_silent(kind)).await;
    }

    /// Waits until a check that safety needs may send so many `reads` to each place. Call it before the
    /// requests, and not inside one. One place that is short delays no check.
    pub async fn wait_for_turn(&self, reads: u32) {
        if self.is_short() {
            join_all(self.places().iter().map(|it| it.bucket().wait_for_turn(reads))).await;
        }
    }
}

impl Place {
    /// Waits until this place may get a repeat of a request of this `kind`, or that `is_move`.
    pub(super) async fn until_may_repeat(&self, kind: Kind, is_move: impl Fn() -> bool) {
        while !is_move() && !self.try_repeat(kind) {
            sleep(REPEAT_POLL_INTERVAL).await;
        }
    }

    fn try_repeat(&self, kind: Kind) -> bool {
        match kind {
            Kind::SegmentRead | Kind::TideRead => self.bucket().try_repeat(Priority::Log),
            Kind::Read | Kind::List => self.bucket().try_repeat(Priority::Check),
            Kind::FileRead => self.bucket().try_repeat(Priority::ColdRead),
            _ => self.bucket().try_repeat_write(),
        }
    }
}
