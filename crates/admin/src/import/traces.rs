//! Telling whether a database began with an import, where its first snapshot is not at hand.
//!
//! An import changes the rows of tide 1, and keeps its number and term.

use tidemark_bucket::format::{Manifest, TideHeader};
use tidemark_crdt::{KeyWindow, VersionVector};

/// Whether an import may have followed `manifest`, and given its tide other rows.
pub(crate) fn may_precede_import(manifest: &Manifest) -> bool {
    !manifest.opened && manifest.files().next().is_none()
}

/// Whether `tide` is the first that a gatherer has cut, and has what only an import leaves: a horizon that
/// its clocks do not explain, or a backup's retired logs. The former lasts only for `remember`.
pub(crate) fn follows_import(tide: &TideHeader) -> bool {
    let mut by_clocks = KeyWindow::new(tide.keys.remember);
    by_clocks.advance_horizon(tide.clocks.slowest_ms());
    let has_retired_log = tide.vector.is_retired(VersionVector::default().next_log);
    tide.tide == 2 && (tide.keys.horizon > by_clocks.horizon || has_retired_log)
}
