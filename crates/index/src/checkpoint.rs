//! The checkpoint: one small file that names the runs of each complete index, as of one tide.

use serde::{Deserialize, Serialize};
use tidemark_bucket::format::TideId;
use tidemark_bucket::{Nonce, section};

use crate::definition::IndexDefinition;
use crate::files::{CHECKPOINT, Files};
use crate::run::{Run, Slice};
use crate::tree::Tree;

/// Salts the checksum. Raise it when any stored byte or the order of values changes: the old
/// checkpoint then counts as damaged, and the indexes are built again.
const FORMAT: u32 = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub database: Nonce,
    /// The runs have the changes of this tide and all before it, and of no other.
    pub tide: TideId,
    pub indexes: Vec<(IndexDefinition, Vec<Vec<Slice>>)>,
}

impl Checkpoint {
    /// The checkpoint on the disk, unless it is missing or damaged.
    pub async fn load(files: &Files) -> Option<Self> {
        let stored = files.disk.get(CHECKPOINT).await.ok()??;
        postcard::from_bytes(&section::open(&stored, FORMAT)?).ok()
    }

    /// If this fails, the next process may have to build the indexes again.
    pub async fn store(&self, files: &Files) {
        let (plain, mut stored) = (postcard::to_stdvec(self), Vec::new());
        section::append(&plain.expect("a vector takes any bytes"), FORMAT, &mut stored);
        if let Err(error) = files.disk.put(CHECKPOINT, stored.into()).await {
            tracing::warn!(%error, "cannot store the checkpoint of the indexes");
        }
    }

    /// The index with exactly this `definition`, if all of its files are on the disk.
    pub fn tree_of(&self, definition: &IndexDefinition, files: &Files) -> Option<Tree> {
        let (_, runs) = self.indexes.iter().find(|(saved, _)| saved == definition)?;
        let mut tree = Tree::default();
        for mut slices in runs.iter().cloned() {
            for slice in &mut slices {
                slice.file = files.adopt(&slice.file)?;
            }
            tree.add_run(Run::new(slices));
        }
        Some(tree)
    }
}
