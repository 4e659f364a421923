//! The check that two places may decide without the third (rule Q27 in `docs/protocol.md`).

use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tidemark_bucket::{Error, Result};
use tokio::time::Instant;

use super::marks::Marks;
use super::{Kind, Place, Quorum};

/// The decisions of this time share one check, which would otherwise add a round trip to each.
pub(super) const CHECK_TTL: Duration = Duration::from_secs(1);

/// The checks that two places can do without this one.
#[derive(Default)]
pub(super) struct LastCheck {
    /// Under which list the last that has passed was sent, and when.
    passed: Mutex<Option<(u32, Instant)>>,
    /// Held during a check. All who need a new one meanwhile share it, or the next.
    running: tokio::sync::Mutex<()>,
}

impl Quorum {
    /// Fails unless the places other than the one at `index` may decide without it.
    pub async fn check_without(&self, index: usize) -> Result<()> {
        self.check_within(index, CHECK_TTL).await
    }

    /// Begins that check beside a request of this `kind`, if a place is silent. This saves a round trip.
    pub fn check_early(&self, kind: Kind) {
        let is_unchecked =
            |it: &&Place| it.is_silent(kind) && it.last_check().running.try_lock().is_ok();
        if let Some(index) = self.places().iter().find(is_unchecked).map(Place::index) {
            let quorum = self.clone();
            self.env().spawn_detached(async move {
                quorum.check_within(index, CHECK_TTL / 2).await.ok();
            });
        }
    }

    /// As [`Self::check_without`], by a check that was sent at most `max_age` before this call.
    pub(super) async fn check_within(&self, index: usize, max_age: Duration) -> Result<()> {
        let asked = Instant::now();
        let left_out = &self.places()[index];
        let LastCheck { passed, running } = left_out.last_check();
        let is_recent =
            |(version, sent): (u32, Instant)| version == self.version && sent + max_age >= asked;
        let has_passed = || passed.lock().is_some_and(is_recent);
        if has_passed() {
            return Ok(());
        }
        let _running = running.lock().await;
        if has_passed() {
            return Ok(());
        }
        let (sent, others) =
            (Instant::now(), self.places().iter().filter(|it| it.index() != index));
        let both = try_join_all(others.map(|it| Marks::read(it.clone()))).await?;
        if let Some(old) = both.iter().find(|it| !it.is_sound()) {
            let (old, left_out) = (old.place().name(), left_out.name());
            return Err(Error::Unreachable(format!(
                "the place {old} has been emptied or rolled back, and {left_out} does not answer; \
                 if {left_out} is lost for good, run `tidemark repair --accept-loss`"
            )));
        }
        *passed.lock() = Some((self.version, sent));
        Ok(())
    }
}
