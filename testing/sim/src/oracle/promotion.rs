//! The oracle's model of a home that moves to a mirror (rules M9, M10 and M13).
//!
//! It follows the old home until the mirror gets its first manifest, and only the new one from then on.
//! So a write that the old home takes later does not count, and may never be called saved.

use bytes::Bytes;
use tidemark_bucket::format::{Manifest, MirrorManifest};
use tokio::time::Instant;

use super::bucket::undecodable;
use super::{Oracle, Violation, bail, ensure};
use crate::Region;
use crate::machine::Process;
use crate::store::Objects;

#[derive(Clone, Copy, Default)]
pub(super) struct Promotion {
    /// Where the home is moving, if it has a final manifest.
    target: Option<Region>,
    /// When a final manifest last stopped the database.
    stopped: Option<Instant>,
}

impl Oracle {
    /// Records a final manifest, which holds the next one. The home now has `objects`.
    pub(super) fn stored_final_manifest(
        &mut self,
        bytes: &Bytes,
        objects: &Objects,
    ) -> Result<(), Violation> {
        let Some(next) = MirrorManifest::decode(bytes).map_err(undecodable)?.snapshot else {
            bail!(Manifest, "the home was given a mirror's manifest");
        };
        let target = next.places.home.as_ref().and_then(|it| Region::of_bucket_url(&it.url));
        // Only that name differs between a frozen move and a committed one.
        let next = Manifest { compactor: String::new(), ..next };
        if self.promotion.target.is_some() {
            ensure!(next == **self.manifest(), Manifest, "the final manifest has changed");
            return Ok(());
        }
        self.promotion = Promotion { target, stopped: Some(Instant::now()) };
        self.published(next, false, objects)
    }

    /// Checks that the mirror in `region` may become the home.
    pub fn check_new_home(&self, region: Region) -> Result<(), Violation> {
        let is_named = self.promotion.target == Some(region);
        ensure!(is_named, Manifest, "{region:?} is made the home, and the old one has not stopped");
        Ok(())
    }

    /// Records that a move, if there is one, is finished or undone.
    pub(super) fn end_promotion(&mut self) {
        self.promotion.target = None;
    }

    /// Whether a final manifest keeps the database stopped.
    pub fn is_stopped_for_promotion(&self) -> bool {
        self.promotion.target.is_some()
    }

    pub(super) fn was_stopped_by_promotion(&self, process: &Process) -> bool {
        Some(process.started) <= self.promotion.stopped
    }
}
