//! The remaining retention time of superseded objects.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_crdt::TideNo;

use crate::FileName;

/// The superseded objects whose `keep` had not passed when a manifest was written.
///
/// The next compactor continues counting from these. They are durations, so no two clocks need to
/// agree. They only delay deletes that are safe anyway, so they may be dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The folded tides, in order. Each entry is for the tides after the previous entry's, up to
    /// the tide that it names.
    pub tides: Vec<Retained<TideNo>>,
    /// The files that have left the snapshot, each with its size.
    pub files: Vec<Retained<(FileName, u64)>>,
}

/// One entry of a [`Retention`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained<T> {
    /// What is kept.
    pub what: T,
    /// For how many more milliseconds it is kept.
    pub remaining_ms: u64,
}

impl Retention {
    /// This retention as it will be after `elapsed`.
    pub fn after(&self, elapsed: Duration) -> Self {
        let mut later = self.clone();
        let tides = later.tides.iter_mut().map(|tides| &mut tides.remaining_ms);
        for remaining_ms in tides.chain(later.files.iter_mut().map(|file| &mut file.remaining_ms)) {
            *remaining_ms = remaining_ms.saturating_sub(elapsed.as_millis() as u64);
        }
        later
    }
}
