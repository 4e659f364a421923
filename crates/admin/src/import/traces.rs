//! Telling whether a database began with an import, where its first snapshot is not at hand.
//!
//! An import changes the rows of tide 1, and keeps its number and term.

use tidemark_bucket::format::{Manifest, TideHeader};
use tidemark_crdt::{KeyWindow, VersionVector};

/// Whether an import may have followed `manifest`, and given its tide other rows.
pub(crate) fn may_precede_import(manifest: &Manifest) -> bool {
    !manifest.opened && manifest.files().next().is_none()
}

/// Retires the first log in the `vector` of an import. No gatherer can have done that by tide 2.
pub(super) fn leave_in(vector: &mut VersionVector) {
    vector.next_log = vector.next_log.max(VersionVector::default().next_log + 1);
}

/// Whether `tide` is the first that a gatherer has cut, and has what only an import leaves: a retired log.
/// An earlier release's import of plain rows has left only a horizon that the clocks do not explain, and
/// that lasts for `remember`.
pub(crate) fn follows_import(tide: &TideHeader) -> bool {
    let mut by_clocks = KeyWindow::new(tide.keys.remember);
    by_clocks.advance_horizon(tide.clocks.slowest_ms());
    let has_retired_log = tide.vector.is_retired(VersionVector::default().next_log);
    tide.tide == 2 && (tide.keys.horizon > by_clocks.horizon || has_retired_log)
}
