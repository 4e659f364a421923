//! Which files the pins keep from the sweeper (rule H4 in `docs/protocol.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use tidemark_bucket::format::{History, Manifest};
use tidemark_bucket::{Error, FileName};
use tidemark_history::pin;
use tidemark_places::Places;

/// The pins that have been read, and their files. A pin never comes to keep more, so this may be of
/// any age.
#[derive(Default)]
pub(super) struct PinnedFiles {
    /// While these are held, their files are scrubbed and copied with the snapshot's.
    pins: BTreeMap<FileName, Arc<Manifest>>,
    files: BTreeSet<FileName>,
}

impl PinnedFiles {
    /// Reads the pins of `history`. One that cannot be read is reported, and left out.
    pub async fn read(places: &Places, history: &History) -> Self {
        let (mut found, mut reads) = (Self::default(), pin::read_all(places, history));
        while let Some((pin, pinned)) = reads.next().await {
            match pinned {
                Ok(pinned) => {
                    found.files.extend(history.kept_by(&pin, &pinned).map(|file| file.name));
                    found.pins.insert(pin.file.name, pinned);
                }
                // A later manifest has dropped it.
                Err(Error::Gone(_)) => {}
                Err(error) => super::report_failure("pin", &error),
            }
        }
        found
    }

    /// Whether this was read from the same pins as `history` has, and none failed.
    pub fn is_current(&self, history: &History) -> bool {
        self.pins.len() == history.pins.len() && self.unread_epoch(history).is_none()
    }

    /// The latest epoch of any file that a pin of `history` may keep, and that is not known here.
    pub fn unread_epoch(&self, history: &History) -> Option<u64> {
        let names = history.pins.iter().map(|pin| pin.file.name);
        names.filter(|name| !self.pins.contains_key(name)).map(|name| name.epoch).max()
    }

    pub fn contains(&self, name: FileName) -> bool {
        self.files.contains(&name)
    }
}
