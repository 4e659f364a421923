//! The manifest's list of what is kept of the past (rules H1 to H6 in `docs/protocol.md`).
//!
//! All of it lies in snapshot files, so it is stored, copied and checked as the live rows are. The
//! crate `tidemark-history` writes and reads those files.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{Span, TideNo};

use super::{File, Manifest};

/// The named snapshots, and what the setting `history` keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The setting `history`. With zero there are no automatic pins and no packs.
    pub window: Duration,
    /// When that setting was raised from zero, by the store's clock.
    pub since_ms: u64,
    /// Oldest first.
    pub pins: Vec<Pin>,
    /// The tides with rows from the last automatic pin to the snapshot, oldest first.
    pub packs: Vec<Pack>,
}

/// A file that holds a manifest. While the pin is listed, no file of that manifest is swept.
///
/// That manifest has [`History::packs`] too. A named pin's lead from its snapshot to the version that
/// was named. An automatic pin's lead to its snapshot from the automatic pin before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The operator's name for it. The compactor's automatic pins have none.
    pub name: Option<String>,
    /// The last tide that it includes.
    pub tide: TideNo,
    /// The time at which the database had its rows, by the store's clock.
    pub time_ms: u64,
    /// The file. It names no file of a later epoch than its own.
    pub file: File,
}

/// A file that holds some consecutive tides, and the sorted keys that they changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    /// It has every tide of this span that has rows.
    pub span: Span,
    /// The latest [time](super::Tide::time_ms) of those tides.
    pub time_ms: u64,
    /// The file.
    pub file: File,
}

impl History {
    /// The longest window. The manifest lists a pin for each hour of it.
    pub const MAX_WINDOW: Duration = Duration::from_secs(35 * 24 * 3600);

    /// The compactor's pins, oldest first.
    pub fn automatic(&self) -> impl DoubleEndedIterator<Item = &Pin> {
        self.pins.iter().filter(|pin| pin.name.is_none())
    }

    /// The snapshot called `name`.
    pub fn named(&self, name: &str) -> Option<&Pin> {
        self.pins.iter().find(|pin| pin.name.as_deref() == Some(name))
    }

    /// Packs hold every tide with rows from after this one to the snapshot.
    pub fn from(&self) -> Option<TideNo> {
        self.automatic().next().map(|pin| pin.tide)
    }

    /// The files that are listed here, without those that only a pin names.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.pins.iter().map(|pin| &pin.file).chain(self.packs.iter().map(|pack| &pack.file))
    }

    /// The files that `pin` keeps, given the manifest that it holds. The packs of the oldest automatic
    /// pin lie before the history.
    pub fn kept_by<'a>(
        &self,
        pin: &Pin,
        pinned: &'a Manifest,
    ) -> impl Iterator<Item = &'a File> + use<'a> {
        let is_oldest = self.automatic().next() == Some(pin);
        pinned.files().chain(pinned.history.files().filter(move |_| !is_oldest))
    }
}
