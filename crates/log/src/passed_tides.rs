//! Reads again the tides that a process's [`TideReader`](crate::TideReader) has passed. In a quorum
//! they then need no proof.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tidemark_bucket::format::{Tide, TideHeader, TideId, invariants};
use tidemark_bucket::{Error, Result};
use tidemark_places::{Kind, Places, Quorum};

use crate::tide_source::{download, download_and_restore, settled_term};
use crate::tides_after_within;

const MAX_READS: u64 = 32;
/// The memory that is counted for each read. Few tides are larger.
const MEMORY_PER_READ: u64 = 2 << 20;

/// The tides after the tide `after`, with about `memory` bytes read ahead. `passed` is the last that
/// the tide reader has returned.
///
/// With one home the stream ends at the first free slot, which may come before `passed` or after it.
/// In a quorum it ends with `passed`, and a tide that no place has is [`Error::Gone`].
pub fn passed_tides(
    places: &Places,
    after: &TideHeader,
    passed: &TideHeader,
    memory: u64,
) -> BoxStream<'static, Result<Tide>> {
    let Some(quorum) = places.quorum().cloned() else {
        return tides_after_within(places.home(), after, memory).boxed();
    };
    let (mut before, passed) = (Arc::new(after.clone()), Arc::new(passed.clone()));
    // The terms of a home are in no manifest, so only its seals lead through them.
    let old = places.at(passed.placement.version_at(after.tide + 1));
    let home = old.filter(|it| it.quorum().is_none()).map(|it| it.home().clone());
    let first_in_quorum = match home {
        None => after.tide + 1,
        Some(_) if passed.placement.version == quorum.version() => passed.placement.since,
        Some(_) => passed.tide + 1,
    };
    let gone = Error::Gone(TideId { tide: after.tide + 1, ..after.id() }.key());
    let at_home = stream::iter(home.map(|home| tides_after_within(&home, after, memory))).flatten();
    let at_home = (at_home.chain(stream::iter([Err(gone)])))
        .take(first_in_quorum.saturating_sub(after.tide + 1) as usize);
    let places = places.clone();
    let reads = stream::iter(first_in_quorum..=passed.tide).map(move |tide| {
        let list = places.at(passed.placement.version_at(tide));
        let quorum = list.as_ref().and_then(Places::quorum).unwrap_or(&quorum);
        // A header lists only the latest terms.
        let settled = || settled_term(&quorum.own().bucket().known_manifest()?.0, tide);
        let term = passed.term_of(tide).or_else(settled).unwrap_or(passed.term);
        quorum.env().spawn(read_passed_tide(quorum.clone(), TideId { term, tide }))
    });
    let check = move |tide: Result<Tide>| {
        let tide = tide?;
        invariants::check_monotonic(&before, &tide.header)?;
        before = tide.header.clone();
        Ok(tide)
    };
    let reads = reads.buffered((memory / MEMORY_PER_READ).clamp(1, MAX_READS) as usize);
    at_home.chain(reads).map(check).boxed()
}

/// The tide `id`, which is known to count.
pub async fn read_passed_tide(quorum: Quorum, id: TideId) -> Result<Tide> {
    match download(quorum.nearest(Kind::TideRead)[0], id).await {
        Some((_, tide)) => Ok(tide),
        None => download_and_restore(&quorum, id).await?.ok_or(Error::Gone(id.key())),
    }
}
