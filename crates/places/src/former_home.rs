//! Fencing the home that a forced promotion has replaced (rule M15 in `docs/protocol.md`).
//!
//! That home could not be told, and may come back with its processes still running. So the new
//! home's compactors keep trying to give it the final manifest that a planned promotion begins with.

use std::time::Duration;

use tidemark_bucket::format::{Manifest, MirrorManifest, PlaceInfo};
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Result};
use tokio::time::sleep;

use crate::Places;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

impl Places {
    /// Returns once the former home, if there is one, no longer runs a database of which this home
    /// is a mirror.
    pub(crate) async fn close_former_home(&self) {
        let Some((manifest, _)) = self.home().known_manifest() else { return };
        // Only a promotion or a copy gives a home a later list than the first.
        let Some(new_home) = manifest.places.home.as_ref().filter(|_| manifest.places.version > 0)
        else {
            return;
        };
        let (old_home, client, database) = loop {
            match self.former_home().await {
                Ok(Some(found)) => break found,
                Ok(None) => return,
                Err(Error::Unreachable(_)) => sleep(RETRY_INTERVAL).await,
                Err(error) => return tracing::warn!(%error, "cannot close the former home"),
            }
        };
        let mut has_warned = false;
        while let Err(error) = close(&old_home, &client, database, new_home).await {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%old_home, %error, "the former home is not closed yet");
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// The home that a forced promotion has recorded, a client of it, and the id of its database.
    async fn former_home(&self) -> Result<Option<(PlaceInfo, Bucket, Nonce)>> {
        let Some(bytes) = self.home().get(ObjectKey::Predecessor).await? else { return Ok(None) };
        let MirrorManifest { database, places, .. } = MirrorManifest::decode(&bytes)?;
        let Some(home) = places.home else { return Ok(None) };
        home.check().map_err(Error::Misconfigured)?;
        let client = self.connect(&home)?.for_database(database);
        Ok(Some((home, client, database)))
    }
}

async fn close(old: &PlaceInfo, client: &Bucket, database: Nonce, new: &PlaceInfo) -> Result<()> {
    loop {
        let held = client.get_versioned(ObjectKey::Manifest).await?.ok_or(Error::NoDatabase)?;
        if MirrorManifest::is_kind_of(&held.value) {
            return Ok(());
        }
        let last = Manifest::decode_valid(&held.value)?;
        // An operator who goes on there all the same leaves the new home out of the list.
        if last.database != database || !last.places.mirrors.contains(new) {
            return Ok(());
        }
        let frozen = MirrorManifest::freezing(old, &last, new, Nonce(client.env().random()));
        if client.swap(ObjectKey::Manifest, frozen.encode(), &held.revision).await?.is_some() {
            tracing::warn!(%old, "the former home has come back, and has been closed");
            return Ok(());
        }
    }
}
