//! Telling whether a database began with an import, where its first snapshot is not at hand.
//!
//! An import changes the rows of tide 1, and keeps its number and term.

use tidemark_bucket::format::{Features, Manifest, TideHeader};
use tidemark_crdt::{KeyWindow, VersionVector};

/// Whether an import has given the tide of some snapshot other rows than that has.
pub(crate) enum MissedImport {
    No,
    Maybe,
    Yes,
}

/// Judges the snapshot of `manifest` by the `later` tides that are at hand.
pub(crate) fn missed_import<'a>(
    manifest: &Manifest,
    later: impl Iterator<Item = &'a TideHeader>,
) -> MissedImport {
    if manifest.opened || manifest.files().next().is_some() {
        return MissedImport::No;
    }
    let second = Vec::from_iter(later.filter(|it| it.tide == 2));
    // The releases that know this feature are those whose imports leave a lasting trace.
    let would_show = manifest.features.contains(Features::DECIMALS_BY_VALUE) && !second.is_empty();
    if second.iter().any(|it| follows_import(it)) {
        MissedImport::Yes
    } else if would_show {
        MissedImport::No
    } else {
        MissedImport::Maybe
    }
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
