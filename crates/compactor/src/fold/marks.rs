//! Keeping the marks of a quorum's places during an epoch (rules Q27 and Q28 in `docs/protocol.md`).

use std::time::Duration;

use tidemark_bucket::{Error, Nonce};
use tidemark_log::Progress;
use tidemark_places::{Quorum, Upkeep};
use tokio::sync::watch;
use tokio::time::sleep;

/// A place that is rolled back by less than twice this may not be seen to have gone back.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// Raises the counters, until this has begun or ended the replacement of a place. That ends the epoch.
pub(super) async fn keep_marks(quorum: Quorum, progress: watch::Receiver<Progress>) {
    let last_tide = || progress.borrow().header.id();
    let (mut before, mut has_warned) = (last_tide(), false);
    let mut nonce = Nonce(quorum.env().random());
    loop {
        // A move needs a takeover, and would only hold up one that is under way.
        let now = last_tide();
        let is_calm = now.term == before.term && now.tide > before.tide;
        before = now;
        let round = match quorum.keep_continuity().await {
            Ok(Upkeep::NeedsReplacement) if is_calm => quorum.begin_replacement(&mut nonce).await,
            round => round,
        };
        match round {
            Ok(Upkeep::HasEndedEpoch) => return,
            Ok(_) => has_warned = false,
            Err(error @ Error::Misconfigured(_)) if !has_warned => {
                tracing::warn!(%error, "cannot keep the marks of the places");
                has_warned = true;
            }
            Err(error) => tracing::debug!(%error, "some place has missed a round of the marks"),
        }
        sleep(ROUND_INTERVAL).await;
    }
}
