//! Going on in a new list of places (rules Q16 and Q17 in `docs/protocol.md`).
//!
//! A term keeps its list, so a move takes a takeover. The gatherer makes that itself. It goes on gathering
//! until the places have promised it the swap, which is the slow part.

use std::convert::Infallible;

use parking_lot::Mutex;
use tidemark_bucket::format::{Terms, TideId};
use tidemark_bucket::{Backoff, Nonce, ObjectKey, Task, UploadWatch};
use tidemark_places::{Places, Promise};
use tokio::time::Instant;

use super::{Standby, Takeover};
use crate::signals::{UploadAllowance, send_upload_heartbeats};

const PROMISE_BACKOFF: Backoff = Backoff::from_millis(200);

/// What a running term shares with the preparation of the same process's next one.
#[derive(Default)]
pub(crate) struct NextTerm {
    promise: Mutex<Option<Promise>>,
}

impl NextTerm {
    /// Whether the running term should end.
    pub fn is_promised(&self) -> bool {
        self.promise.lock().is_some()
    }

    /// Returns any promise, now that the term has ended.
    pub(super) fn take(&self) -> Option<Promise> {
        self.promise.lock().take()
    }
}

impl Standby {
    /// Runs beside `term`, for ever. It gets the promise of [`NextTerm`] when that is needed.
    pub(super) async fn run_move_preparation(&self, term: Nonce) -> Infallible {
        let version = self.places.version();
        let term = if self.places.quorum().is_some() { term } else { Terms::AFTER_HOME };
        while !self.next_term.is_promised() {
            self.bucket.until_places(|list| list.is_quorum() && list.version > version).await;
            let places = self.in_region.fixed();
            let quorum = places.quorum().expect("the manifest has named one");
            let (bid, writer) =
                (self.own_bid(quorum, term), quorum.writer_of(ObjectKey::Tide(term, 0)));
            // A standby is ending the term too, and this process may outbid it.
            if quorum.places().iter().any(|it| it.has_fenced(writer)) {
                quorum.begin_fence(writer);
            }
            // Reading the manifests saves the publication a round trip.
            let promised = futures::join!(bid.promise(None), quorum.read_manifests(|_| true)).0;
            *self.next_term.promise.lock() = promised.ok().flatten();
            if !self.next_term.is_promised() {
                PROMISE_BACKOFF.wait(places.env()).await;
            }
        }
        std::future::pending().await
    }

    /// Shows the standbys that this process is alive, although it leaves its slot `free`.
    pub(super) fn start_own_heartbeats(&self, free: TideId) -> Task<()> {
        let (places, allowance) = (self.places.clone(), UploadAllowance::for_takeover(0));
        let upload = UploadWatch::default();
        self.bucket.env().spawn(send_upload_heartbeats(
            places,
            free,
            Instant::now(),
            upload,
            allowance,
        ))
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
