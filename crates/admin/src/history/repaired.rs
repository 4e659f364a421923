//! Refusing a version that ends among tides which `repair` could not put back as they were.

use std::sync::Arc;

use tidemark_bucket::format::{REPAIR_GATHERER, TideHeader};
use tidemark_crdt::{Span, TideNo};
use tidemark_places::Places;

use super::At;
use super::tides::Tides;
use crate::{Error, Result};

/// Fails if `repair` may have moved writes from one side to the other of the end of `tide`, which is
/// the last of the version `at`.
pub(super) async fn check_is_exact(
    places: &Places,
    head: &Arc<TideHeader>,
    at: &At,
    tide: TideNo,
) -> Result<()> {
    let mut joined = joined_span(places, head, at, tide).await;
    // A tide by `repair` may have a later time than the one that it stands for.
    if matches!((at, &joined), (At::Time(_), Ok(None))) && tide < head.tide {
        joined = joined_span(places, head, at, tide + 1).await;
    }
    match joined {
        // Whoever needs a tide that is not kept fails at it.
        Ok(None) | Err(Error::NotKept(_)) => Ok(()),
        Ok(Some(Span { after, upto })) => Err(Error::Refused(format!(
            "{at} lies among lost tides, and `repair` could not tell which of them had which write; \
             give tide:{after} or tide:{upto}"
        ))),
        Err(error) => Err(error),
    }
}

/// The tides around the end of `tide` whose writes are only known together.
async fn joined_span(
    places: &Places,
    head: &Arc<TideHeader>,
    at: &At,
    tide: TideNo,
) -> Result<Option<Span>> {
    if tide == 1 {
        return Ok(None);
    }
    let tides_after = |after| Tides::of_chain(places, head, Span { after, upto: head.tide });
    let Some(next) = tides_after(tide - 1).next().await? else { return Ok(None) };
    if next.header.tide == tide && next.announcements.is_deduced {
        return Ok(Some(Span { after: tide - 1, upto: tide + 1 }));
    }
    let is_by_repair = &*next.header.gatherer.name == REPAIR_GATHERER;
    let before = next.header.lineage.last().map(|it| it.tide);
    let Some(after) = before.filter(|&it| is_by_repair && it < tide) else { return Ok(None) };
    // Such a term begins with empty tides, and then one that has the writes of all the lost ones.
    let mut tides = tides_after(after);
    while let Some(found) = tides.next().await?.filter(|it| it.header.term == next.header.term) {
        if found.rows.is_some() {
            let upto = found.header.tide;
            let is_past_it = match at {
                // An earlier release gave it the time of the tide before the loss.
                At::Time(_) => tides.next().await?.is_some_and(|it| it.header.tide <= tide),
                _ => upto <= tide,
            };
            return Ok((!is_past_it).then_some(Span { after, upto }));
        }
    }
    Ok(None)
}

/// Whether `repair` has made `tide` of lost or later ones, of which `original` was one.
pub(super) fn stands_for(tide: &tidemark_bucket::format::Tide, original: &TideHeader) -> bool {
    let header = &tide.header;
    &*header.gatherer.name == REPAIR_GATHERER
        && tide.rows.is_some()
        && header.tide >= original.tide
        && header.vector.descends_from(&original.vector)
        && header.lineage.last().is_some_and(|&before| original.descends_from(before))
}
