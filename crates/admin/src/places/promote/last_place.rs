//! Going on from what is left of a quorum that can decide nothing more (rule M11 in `docs/protocol.md`).

use tidemark_bucket::format::{Manifest, PlaceList};
use tidemark_places::{Places, majority};

use super::forced::{self, find_survivors};
use super::{Consent, Promoted, Target};
use crate::places::examine::unfit;
use crate::{Error, Progress, Result};

/// Promotes `target`, which has this `manifest` of a quorum.
pub(super) async fn promote(
    places: &Places,
    manifest: &Manifest,
    target: &Target<'_>,
    consent: Consent,
    progress: &dyn Progress,
) -> Result<Promoted> {
    let mut newest = manifest.clone();
    let survivors = loop {
        let list = &newest.places;
        let left =
            list.leaving.iter().flat_map(|old| old.iter()).filter(|it| !list.quorum.contains(it));
        let all = Vec::from_iter(list.iter().chain(left).cloned());
        let survivors = find_survivors(places, manifest.database, &all).await;
        let found = survivors.iter().flat_map(|it| &it.snapshots).max_by_key(|it| it.rank());
        // The target may not have heard of a move.
        match found.filter(|it| it.rank() > newest.rank() && it.places != newest.places) {
            Some(found) => newest = found.clone(),
            None => break survivors,
        }
    };
    if !newest.places.quorum.contains(target.place) {
        return Err(unfit(target.place, "it is not a place of the quorum by that name"));
    }
    let is_lost = |list: &&PlaceList| match &list.home {
        Some(home) => survivors.iter().all(|it| it.place != *home),
        None => {
            let left = survivors.iter().filter(|it| list.quorum.contains(&it.place)).count();
            left < majority(list.quorum.len())
        }
    };
    let Some(lost) =
        [&newest.places].into_iter().chain(newest.places.leaving.as_deref()).find(is_lost)
    else {
        let why =
            "the quorum still works; `tidemark places set` replaces a bucket that it has lost";
        return Err(Error::BadPlaces(why.into()));
    };
    let gone = lost.iter().filter(|&place| survivors.iter().all(|it| it.place != *place));
    let gone = Vec::from_iter(gone.map(ToString::to_string)).join(" and ");
    let why = format!("the quorum cannot go on without {gone}");
    forced::promote(&survivors, target, None, why, consent, progress).await
}
