//! What a mirror holds, as a command sees it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use tidemark_bucket::format::{File, Manifest, PlaceInfo, TideHeader};
use tidemark_bucket::{FileName, Result};
use tidemark_places::{Baseline, Mirror, Places, Root};

/// A mirror's manifest and a later listing of its files.
pub(crate) struct Contents {
    /// The snapshot that the mirror's manifest names.
    pub snapshot: Option<Manifest>,
    /// The size of each file.
    pub files: BTreeMap<FileName, u64>,
}

impl Contents {
    pub async fn read(mirror: &Mirror) -> Result<Self> {
        let snapshot = match mirror.read_root().await? {
            Root::Mirror(found) if found.value.name == mirror.name() => found.value.snapshot,
            _ => None,
        };
        Ok(Self { snapshot, files: mirror.list_files().await? })
    }

    /// The files of `manifest` that are missing, or have the wrong size.
    pub fn missing_of<'a>(&'a self, manifest: &'a Manifest) -> impl Iterator<Item = &'a File> {
        manifest.files().filter(|file| self.files.get(&file.name) != Some(&file.size()))
    }
}

/// The last tides of the mirrors that are ahead of the home, which has `manifest` (rule M7 in
/// `docs/protocol.md`). A mirror that fails shows nothing, and is left to the check at each start.
pub(crate) async fn tides_ahead(places: &Places, manifest: &Manifest) -> Vec<Arc<TideHeader>> {
    let baseline = Baseline { bucket: places.home(), manifest };
    let ask = |place: PlaceInfo| async move {
        let mirror = places.connect(&place).ok()?;
        baseline.tides_ahead(&mirror).await.ok()
    };
    let mirrors = manifest.places.mirrors.iter().filter(|_| !manifest.places.is_quorum());
    join_all(Vec::from_iter(mirrors.cloned().map(ask)))
        .await
        .into_iter()
        .flatten()
        .flatten()
        .collect()
}
