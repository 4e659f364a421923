//! The register's part in a move from one list of places to the next (rules Q22 and Q23 in
//! `docs/protocol.md`).

use std::sync::Arc;

use futures::future::try_join_all;
use tidemark_bucket::format::{Ballot, Manifest, Vote};
use tidemark_bucket::{ObjectKey, Result};

use super::CROWDED_PRIORITY;
use crate::quorum::{Kind, Place, Quorum};

/// An operator's swap does not wait for a compactor's snapshots, which may follow without a pause.
const OPERATOR_PRIORITY: u8 = CROWDED_PRIORITY + 1;

impl Quorum {
    /// Publishes what `change` makes of the newest manifest, whichever that is. Returns the manifest
    /// that was chosen, or `None` if the swap was outbid. Its change may be chosen all the same.
    pub async fn amend(
        &self,
        change: impl FnOnce(&Manifest) -> Option<Manifest>,
    ) -> Result<Option<Arc<Manifest>>> {
        let votes = self.read_votes().await?;
        let Some(promise) = self.promise(votes, OPERATOR_PRIORITY, |_| true).await? else {
            return Ok(None);
        };
        let next =
            |old: &Manifest| Some(Manifest { generation: old.generation + 1, ..change(old)? });
        let Some(chosen) = self.choose(promise, next).await? else { return Ok(None) };
        self.publish(&chosen).await.map(|()| Some(chosen))
    }

    /// Publishes `manifest` in the list that it leaves. That must come before the first swap in the
    /// new list, or a process that knows only the old one could miss any number of manifests.
    pub(super) async fn announce_move(&self, manifest: &Arc<Manifest>) -> Result<()> {
        match manifest.places.leaving.as_deref().filter(|old| old.is_quorum()) {
            Some(old) => self.of(old).publish(manifest).await,
            None => Ok(()),
        }
    }

    /// Makes each vote refuse every ballot, and show the `chosen` manifest of a later list. Any one
    /// of them then stops a proposer that knows only this list.
    pub async fn close_votes(&self, chosen: &Arc<Manifest>) -> Result<()> {
        assert!(chosen.places.version > self.version, "these votes are still needed");
        let (key, promised) = (ObjectKey::Vote(self.version), Ballot::LAST);
        let bytes = Vote { promised, accepted: Some((promised, chosen.clone())) }.encode(key);
        let put = |place: Place| {
            let bytes = bytes.clone();
            async move {
                try_join_all(key.with_twin().map(|at| place.bucket().put(at, bytes.clone()))).await
            }
        };
        self.ask_all(Kind::Promise, put).await.map(drop)
    }
}
