//! When a late request may go to a further place.
//!
//! To leave a place that is [silent](super::place), or that alone has stopped, is free, since that only
//! moves the load. Any other repeat is charged to the budget of the place that gets it.
//!
//! This delays only the asking. A place is judged from the time at which it was asked, so no wait here
//! makes one late or down.

use tidemark_bucket::Priority;
use tidemark_bucket::timing::{LATE_MARGIN, REPEAT_POLL_INTERVAL};
use tokio::time::sleep;

use super::{Kind, Place, Quorum, Subset};

impl Quorum {
    /// Whether two places [are short](tidemark_bucket::Bucket::is_short) of capacity.
    pub fn is_short(&self) -> bool {
        self.places().iter().filter(|it| it.bucket().is_short()).count() >= self.majority()
    }

    /// Waits until a request of this `kind`, with which one place is `late`, may go to the others. Safe
    /// to cancel.
    pub async fn until_may_ask_others(&self, kind: Kind, late: &Place) {
        let next = self.nearest(kind).into_iter().find(|it| it.index() != late.index());
        self.until_may_ask(next.unwrap_or(late), kind, Subset::from_iter([late.index()])).await;
    }

    /// Waits until `next` may get a request of this `kind`, with which the places in `late` are late.
    pub(super) async fn until_may_ask(&self, next: &Place, kind: Kind, late: Subset) {
        let is_gone = |it: &Place| {
            it.is_silent(kind) || self.has_stopped_alone(it) && !next.bucket().is_short()
        };
        while !self.places_in(late).any(is_gone) && !next.try_repeat(kind) {
            sleep(REPEAT_POLL_INTERVAL).await;
        }
    }

    /// Whether another place has answered long after `place` last did. That shows about a second before
    /// a silence does.
    fn has_stopped_alone(&self, place: &Place) -> bool {
        let stopped_from = place.last_answer().map(|at| at + LATE_MARGIN);
        self.places().iter().any(|it| it.last_answer() > stopped_from)
    }
}

impl Place {
    fn try_repeat(&self, kind: Kind) -> bool {
        match kind {
            Kind::SegmentRead | Kind::TideRead => self.bucket().try_repeat(Priority::Log),
            Kind::Read | Kind::List => self.bucket().try_repeat(Priority::Check),
            Kind::FileRead => self.bucket().try_repeat(Priority::ColdRead),
            _ => self.bucket().try_repeat_write(),
        }
    }
}
