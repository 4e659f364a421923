//! Going on in a new list of places (rules Q16 and Q17 in `docs/protocol.md`), or with another home.
//!
//! A term keeps its list and its home, so either change takes a takeover. The gatherer makes that itself.
//! It goes on gathering until the places have promised it the swap, which is the slow part.

use std::convert::Infallible;

use parking_lot::Mutex;
use tidemark_bucket::format::Terms;
use tidemark_bucket::{Backoff, Nonce, ObjectKey};
use tidemark_places::{Places, Promise};
use tokio::sync::watch;

use super::{Standby, Takeover};

const PROMISE_BACKOFF: Backoff = Backoff::from_millis(200);

/// What a running term shares with the preparation of the same process's next one.
#[derive(Default)]
pub(crate) struct NextTerm {
    is_wanted: watch::Sender<bool>,
    has_tried: watch::Sender<bool>,
    promise: Mutex<Option<Promise>>,
}

impl NextTerm {
    /// Says whether another place would be a better home.
    pub fn set_wanted(&self, is_wanted: bool) {
        self.is_wanted.send_if_modified(|it| std::mem::replace(it, is_wanted) != is_wanted);
    }

    /// Whether the first attempt to get the promise for another home is under way.
    pub fn is_expected(&self) -> bool {
        *self.is_wanted.borrow() && !*self.has_tried.borrow()
    }

    /// Waits for that attempt, and returns whether there is a promise for another home.
    pub(super) async fn is_promised_for_home(&self) -> bool {
        if self.is_expected() {
            self.has_tried.subscribe().wait_for(|&it| it).await.ok();
        }
        *self.is_wanted.borrow() && self.is_promised()
    }

    /// Whether the running term should end.
    pub fn is_promised(&self) -> bool {
        self.promise.lock().is_some()
    }

    /// Returns any promise, now that the term has ended.
    pub(super) fn take(&self) -> Option<Promise> {
        self.set_wanted(false);
        self.has_tried.send_replace(false);
        self.promise.lock().take()
    }
}

impl Standby {
    /// Runs beside `term`, for ever. It gets the promise of [`NextTerm`] when that is needed.
    pub(super) async fn run_move_preparation(&self, term: Nonce) -> Infallible {
        let version = self.places.version();
        let term = if self.places.quorum().is_some() { term } else { Terms::AFTER_HOME };
        let mut is_wanted = self.next_term.is_wanted.subscribe();
        while !self.next_term.is_promised() {
            tokio::select! {
                biased;
                _ = self.bucket.until_places(|list| list.is_quorum() && list.version > version) => {}
                _ = is_wanted.wait_for(|&it| it) => {}
            }
            let places = self.in_region.for_new_term();
            let quorum = places.quorum().expect("the manifest has named one");
            let (bid, writer) =
                (self.bid(quorum, term), quorum.writer_of(ObjectKey::Tide(term, 0)));
            // A standby is ending the term too, and this process may outbid it.
            if quorum.places().iter().any(|it| it.has_fenced(writer)) {
                quorum.begin_fence(writer);
            }
            // Reading the manifests saves the publication a round trip.
            let promised = futures::join!(bid.promise(None), quorum.read_manifests(|_| true)).0;
            *self.next_term.promise.lock() = promised.ok().flatten();
            self.next_term.has_tried.send_replace(true);
            if !self.next_term.is_promised() {
                PROMISE_BACKOFF.wait(places.env()).await;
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
