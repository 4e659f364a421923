//! What a mirror holds, as a command sees it.

use std::collections::BTreeMap;

use tidemark_bucket::format::{File, Manifest};
use tidemark_bucket::{FileName, Result};
use tidemark_places::{Mirror, Root};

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
