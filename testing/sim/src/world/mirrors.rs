//! The part of the liveness phase that is about mirrors: each is filled, swept and read again.

use std::time::Duration;

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::PlaceList;

use super::World;
use crate::oracle::ensure;
use crate::{Promise, Region, Violation};

/// A home in US-East, and a mirror in each other region.
pub(super) fn all_places() -> PlaceList {
    let (home, mirrors) = (Some(Region::UsEast.place()), Region::MIRRORS.map(Region::place).into());
    PlaceList { home, mirrors, ..PlaceList::default() }
}

impl World {
    /// Checks that within `limit` each mirror holds the snapshot and only newer tides, and that a new
    /// replica beside it then reads no file from the home. The snapshot must have stopped changing.
    pub async fn mirrors_recover_within(&self, limit: Duration) -> Result<(), Violation> {
        let listed = self.manifest().places.mirrors.clone();
        let regions = Vec::from_iter(listed.iter().filter_map(|it| Region::of_bucket_url(&it.url)));
        let folded = self.manifest().header.tide;
        let all_match =
            || regions.iter().try_for_each(|&region| self.matches_the_home(region, folded));
        self.within(limit, Promise::Bounded, all_match).await?;

        for region in regions {
            let newcomer = self.newcomer_shows_everything(region).await?;
            let far_reads = newcomer.0.link.traffic[self.home() as usize].lock().file_reads;
            ensure!(far_reads == 0, Progress, "{region:?} reads {far_reads} files from the home");
        }
        Ok(())
    }

    fn matches_the_home(&self, region: Region, folded: u64) -> Result<(), String> {
        let (manifest, mirror) = (self.manifest(), self.bucket(region));
        let size_of = |key| mirror.network.objects.lock().size_of(key);
        let history = self.history_files();
        if let Some(file) =
            manifest.files().chain(&history).find(|it| size_of(it.key()) != Some(it.size()))
        {
            return Err(format!("{region:?} lacks {}", file.key()));
        }
        let is_garbage = |&key: &ObjectKey| match key {
            ObjectKey::Manifest | ObjectKey::Scratch(_) => false,
            ObjectKey::Tide(_, tide) => tide <= folded,
            _ => !self.context.oracle.lock().keeps(key),
        };
        if let Some(key) = mirror.objects().into_iter().find(is_garbage) {
            return Err(format!("{key} is still in {region:?}"));
        }
        match mirror.snapshot() {
            Some(it) if it.files().eq(manifest.files()) && it.places == manifest.places => Ok(()),
            _ => Err(format!("the manifest in {region:?} is not the home's")),
        }
    }
}
