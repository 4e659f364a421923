//! The store's clock in a quorum (rule Q15 in `docs/protocol.md`).
//!
//! Each place has a clock of its own, since the dates of two stores cannot be intersected. A client
//! tells the time by that of its place. If that place answers late or not at all, the bounds on its
//! clock widen, and the client uses the narrowest that it has.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use super::Shared;
use crate::{Bucket, StoreClock};

/// A place's clock gives way to that of another, whose bounds are this much narrower.
const MAX_EXTRA_WIDTH_MS: u64 = 500;

/// The clients of a quorum's places, as a list that only grows. Reading it takes no lock.
#[derive(Default)]
pub(super) struct Peers(OnceLock<Box<(Arc<Shared>, Peers)>>);

impl Peers {
    fn iter(&self) -> impl Iterator<Item = &Shared> {
        std::iter::successors(self.0.get(), |link| link.1.0.get()).map(|link| &*link.0)
    }

    fn add(&self, peer: &Arc<Shared>) {
        let (first, rest) = &**self.0.get_or_init(|| (peer.clone(), Self::default()).into());
        if !Arc::ptr_eq(first, peer) {
            rest.add(peer);
        }
    }
}

impl Bucket {
    /// Lets every client of this database tell the time by this one's place.
    pub fn share_clock(&self) {
        self.database.peers.add(&self.shared);
    }

    /// The time that has passed since the last call on a store's clock, but neither on this machine's
    /// timer nor on its wall clock.
    pub fn take_missed_time(&self) -> Duration {
        let places = self.database.peers.iter().chain([&*self.shared]);
        places
            .filter_map(|it| Some(it.clock.as_ref()?.missed_time().take()))
            .max()
            .unwrap_or_default()
    }

    /// Whether one answer of this place has shown such time. The answer to a request that is sent from
    /// now on decides whether it was missed.
    pub fn suspects_missed_time(&self) -> bool {
        self.shared.clock.as_ref().is_some_and(|it| it.missed_time().is_suspected())
    }

    /// How many of this place's answers have shown such time.
    pub fn suspected_suspends(&self) -> u64 {
        self.shared.clock.as_ref().map_or(0, |it| it.missed_time().suspicions)
    }

    /// Counts the time that is still suspected as missed.
    pub fn believe_suspected_time(&self) {
        self.shared.clock.iter().for_each(|it| it.missed_time().believe());
    }

    /// The clock by which this client tells the time. A store that is not reached by HTTP has none.
    pub(super) fn clock(&self) -> Option<&StoreClock> {
        let own = self.shared.clock.as_ref();
        let width_ms = |clock: &StoreClock| {
            clock.now_ms().map_or(u64::MAX, |it| it.end().saturating_sub(*it.start()))
        };
        let mut clocks = self.database.peers.iter().filter_map(|it| it.clock.as_ref()).peekable();
        // Each write asks for the time, and the own clock is nearly always narrow enough.
        let narrower_than =
            (clocks.peek().and(own).map_or(0, width_ms)).checked_sub(MAX_EXTRA_WIDTH_MS);
        let Some(narrower_than) = narrower_than else { return own };
        let best = clocks.map(|clock| (width_ms(clock), clock)).min_by_key(|it| it.0);
        best.filter(|it| it.0 < narrower_than).map(|it| it.1).or(own)
    }
}
