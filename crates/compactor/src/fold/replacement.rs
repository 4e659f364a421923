//! Replacing a place of a quorum that has lost its marks, during an epoch (rule Q28 in `docs/protocol.md`).

use std::time::Duration;

use tidemark_bucket::{Error, Nonce};
use tidemark_log::Progress;
use tidemark_places::{Quorum, Upkeep};
use tokio::sync::watch;
use tokio::time::sleep;

const LOOK_INTERVAL: Duration = Duration::from_secs(2);

/// Looks at the marks, until this has begun or ended the replacement of a place. That ends the epoch.
pub(super) async fn replace_unsound_places(quorum: Quorum, progress: watch::Receiver<Progress>) {
    let last_tide = || progress.borrow().header.id();
    let (mut before, mut has_warned) = (last_tide(), false);
    let mut nonce = Nonce(quorum.env().random());
    loop {
        // A move needs a takeover, and would only hold up one that is under way.
        let now = last_tide();
        let is_calm = now.term == before.term && now.tide > before.tide;
        before = now;
        let outcome = match quorum.look_after_places().await {
            Ok(Upkeep::NeedsReplacement) if is_calm => quorum.begin_replacement(&mut nonce).await,
            outcome => outcome,
        };
        match outcome {
            Ok(Upkeep::HasEndedEpoch) => return,
            Ok(_) => has_warned = false,
            Err(error @ Error::Misconfigured(_)) if !has_warned => {
                tracing::warn!(%error, "cannot replace a place");
                has_warned = true;
            }
            Err(error) => tracing::debug!(%error, "cannot look at the marks of every place"),
        }
        sleep(LOOK_INTERVAL).await;
    }
}
