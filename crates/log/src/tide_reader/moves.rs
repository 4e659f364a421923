//! Following the tides from one list of places to the next (rules Q16 and Q17 in `docs/protocol.md`).

use std::future::pending;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_bucket::format::{Manifest, Terms, TideHeader};
use tidemark_bucket::{Backoff, Error, Nonce};
use tidemark_places::Places;

use super::checks::Checks;
use super::{Step, TideReader};
use crate::tide_source::TideSources;

const MANIFEST_BACKOFF: Backoff = Backoff::from_millis(200);

/// The places in which a reader's term lies.
pub(super) struct TermPlaces {
    pub places: Places,
    version: u32,
    /// At a home's last seal, this reads the manifest until that names the quorum.
    search: Option<BoxFuture<'static, Arc<Manifest>>>,
}

/// Why a reader cannot go on in its places.
pub(super) enum Moved {
    /// The tides of the home have ended, and this manifest names a quorum.
    ToQuorum(Arc<Manifest>),
    /// The move has ended, so the places may be gone. This snapshot covers their tides.
    Ended(Arc<Manifest>),
}

impl TermPlaces {
    /// For a reader that starts after the tide with `header`.
    pub fn new(places: &Places, header: &TideHeader) -> Self {
        let version = header.placement.version;
        Self { places: places.at(version).unwrap_or_else(|| places.fixed()), version, search: None }
    }

    /// Whether the reader must wait for [`Self::moved`].
    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    /// Waits until the reader must leave these places. Safe to cancel.
    pub async fn moved(&mut self) -> Moved {
        if let Some(search) = &mut self.search {
            let manifest = search.await;
            self.search = None;
            return Moved::ToQuorum(manifest);
        }
        let (home, version) = (self.places.home(), self.version);
        Moved::Ended(home.until_places(|it| it.version > version && it.at(version).is_none()).await)
    }
}

impl TideReader {
    /// Goes on in `term`, which a seal or the manifest has named.
    pub(super) fn on_end_of_term(&mut self, term: Nonce) {
        if term != Terms::AFTER_HOME {
            return self.on_successor(term);
        }
        let home = self.bucket.clone();
        let search = async move {
            loop {
                if let Some((known, _)) = home.known_manifest().filter(|it| it.0.places.is_quorum())
                {
                    return known;
                }
                if !home.manifest().await.is_ok_and(|it| it.value.places.is_quorum()) {
                    MANIFEST_BACKOFF.wait(home.env()).await;
                }
            }
        };
        self.term_places.search = Some(search.boxed());
    }

    pub(super) fn on_moved(&mut self, moved: Moved) -> Option<Step> {
        match moved {
            Moved::ToQuorum(manifest) if !manifest.header.descends_from(self.cursor.head()) => {
                self.on_successor(Terms::AFTER_HOME);
                None
            }
            // The seal is false, since the snapshot has a tide in its slot.
            Moved::ToQuorum(manifest) => self.resync_to(manifest),
            Moved::Ended(manifest) => self.resync_to(manifest).or_else(|| {
                let why = "a move has ended without a tide that this process has applied";
                self.bucket.halt_if_fatal(&Error::Diverged(why.into()));
                self.term_places.search = Some(pending().boxed());
                None
            }),
        }
    }

    /// Turns to the places of `term`, which goes on after the tide `before`. The cursor must be moved
    /// afterwards.
    pub(super) fn use_places_of(&mut self, term: Nonce, before: &TideHeader) {
        let places = self.term_places.places.of_term(term, before);
        let is_later =
            |it: &Places| it.quorum().is_some() && it.version() > self.term_places.version;
        let Some(places) = places.filter(is_later) else { return };
        (self.loss_watch, self.copy_probes) = (None, None);
        (self.bucket, self.cursor.sources) = (places.home().clone(), TideSources::new(&places));
        (self.rechecks, self.rechecking) = self.rechecks.moved_to(&places, self.progress());
        self.checks = Checks::new(places.clone());
        self.term_places = TermPlaces { version: places.version(), places, search: None };
    }
}
