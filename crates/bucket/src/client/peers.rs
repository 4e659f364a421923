//! The store's clock in a quorum (rule Q15 in `docs/protocol.md`).
//!
//! Each place has a clock of its own, since the dates of two stores cannot be intersected. A client
//! tells the time by that of its place. While its place does not answer, it uses the one that does.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use super::Shared;
use crate::{Bucket, StoreClock};

/// A place's clock gives way to that of another, which has answered this much later.
const MAX_CLOCK_AGE: Duration = Duration::from_secs(2);

/// The clients of a quorum's places.
#[derive(Default)]
pub(super) struct Peers(OnceLock<Vec<Arc<Shared>>>);

impl Bucket {
    /// Lets every client of this database tell the time by any of `places`.
    pub fn share_clocks_of(&self, places: &[Bucket]) {
        self.database.peers.0.get_or_init(|| places.iter().map(|it| it.shared.clone()).collect());
    }

    /// The clock by which this client tells the time. A store that is not reached by HTTP has none.
    pub(super) fn clock(&self) -> Option<&StoreClock> {
        let last_read = |it: &Shared| it.sender.monitor().last_read();
        let is_newer = |peer: &&Arc<Shared>| {
            last_read(peer) > last_read(&self.shared).map(|own| own + MAX_CLOCK_AGE)
        };
        let peers = self.database.peers.0.get().into_iter().flatten();
        peers.filter(is_newer).max_by_key(|it| last_read(it)).unwrap_or(&self.shared).clock.as_ref()
    }
}
