//! Going on in a new list of places (rules Q16 and Q17 in `docs/protocol.md`).
//!
//! A term keeps its list, so a move takes a takeover. The gatherer makes that itself. It goes on
//! gathering until the new places have promised it the swap, which is the slow part.

use tidemark_bucket::format::Terms;
use tidemark_bucket::{Backoff, Nonce};
use tidemark_places::Places;

use super::{Standby, Takeover};

const PROMISE_BACKOFF: Backoff = Backoff::from_millis(200);

impl Standby {
    /// Runs beside `term`, for ever. After a move it fills [`Self::promise_after_move`].
    pub(super) async fn run_move_preparation<T>(&self, term: Nonce) -> T {
        let version = self.places.version();
        let term = if self.places.quorum().is_some() { term } else { Terms::AFTER_HOME };
        self.bucket.until_places(|list| list.is_quorum() && list.version > version).await;
        while self.promise_after_move.lock().is_none() {
            let places = self.in_region.for_new_term();
            let quorum = places.quorum().expect("the manifest has named one");
            let bid = self.bid(quorum, term);
            // Reading the manifests saves the publication a round trip.
            match futures::join!(bid.promise(None), places.home().manifest()).0 {
                Ok(promise @ Some(_)) => *self.promise_after_move.lock() = promise,
                _ => PROMISE_BACKOFF.wait(places.env()).await,
            }
        }
        std::future::pending().await
    }

    /// This standby, as it ends a term whose tides lie in the home of `places`.
    pub(super) fn at_home(&self, places: Places) -> Self {
        Self { bucket: places.home().clone(), places, ..self.clone() }
    }

    /// Ends the tides in the `home` that the quorum has been, by that home's own rules.
    pub(super) async fn leave_home(&self, home: Places, takeover: &mut Takeover) -> Option<()> {
        self.at_home(home).begin_in_bucket(takeover, Terms::AFTER_HOME).await?;
        takeover.end.after.term = Terms::AFTER_HOME;
        Some(())
    }
}
