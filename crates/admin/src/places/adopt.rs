//! Going on from a copy of a quorum's buckets (rule M14 in `docs/protocol.md`).
//!
//! The copies' manifests and votes name the original's buckets. One swap among the copies puts their
//! own URLs there. Nothing is sent to the original, which may be gone or in use.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use tidemark_bucket::format::{Manifest, PlaceInfo, PlaceList};
use tidemark_places::{Places, Root, Subset, majority};

use super::examine::{Candidate, check_separate, unfit};
use super::moves::OVERTAKEN;
use super::{Changed, fill_all};
use crate::{Error, Progress, Result};

/// Makes `wanted` a quorum of their own. Each holds a copy of the place of its name in `original`, but
/// one may be empty, and is then filled, unless they have an earlier format, which is returned.
/// `places` only makes the clients.
#[crate::boxed]
pub async fn adopt_copies(
    places: &Places,
    original: &PlaceList,
    wanted: &[PlaceInfo],
    progress: &dyn Progress,
) -> Result<(Changed, Option<u8>)> {
    progress.begin("testing", None);
    PlaceList::check_quorum(wanted).map_err(Error::BadPlaces)?;
    // Terms and segments name each place by its index.
    let copy_of = |old: &PlaceInfo| {
        let copy = wanted.iter().find(|it| it.name == old.name).cloned();
        copy.ok_or_else(|| Error::BadPlaces(format!("name the copy of {old} {}, too", old.name)))
    };
    let list = original.quorum.iter().map(copy_of).collect::<Result<Vec<_>>>()?;
    let known = newest_of(places, &list).await?;
    if known.places.is_moving() {
        let why = "the copies were made during a move, and need a bucket of the original";
        return Err(Error::BadPlaces(why.into()));
    }

    let opened = list.iter().map(|it| Candidate::open(places, it, known.database));
    let candidates = try_join_all(Vec::from_iter(opened)).await?;
    let separate = check_separate(&candidates).await;
    join_all(Vec::from_iter(candidates.iter().map(Candidate::delete_scratch))).await;
    separate?;
    let proofs = join_all(Vec::from_iter(candidates.iter().map(Candidate::prove))).await;
    proofs.into_iter().collect::<Result<()>>()?;

    // The list keeps its version, under which the copied slots lie.
    let after = PlaceList { quorum: list, ..known.places.clone() };
    let renamed = |old: &Manifest| {
        let (generation, compactor) = (old.generation + 1, String::new());
        Arc::new(Manifest { generation, compactor, places: after.clone(), ..old.clone() })
    };
    let first = renamed(&known);
    let copies = places.clone().in_quorum(&first, 0)?;
    let change = |accepted: Option<&Arc<Manifest>>| {
        let newest =
            accepted.map(|it| &**it).filter(|it| it.rank() > known.rank()).unwrap_or(&known);
        (newest.places.version == after.version).then(|| renamed(newest))
    };
    let quorum = copies.quorum().expect("the manifest names one");
    // Copies that were not made at one instant look like places that have gone back.
    quorum.refill_to_majority().await?;
    quorum.vouch_for_addresses(Subset::ALL).await?;
    // Format 4 has no marks, which a refill needs.
    let earlier_format = known.features.earlier_format();
    let can_fill = earlier_format.is_none();
    if can_fill {
        quorum.refill_at_rest().await?;
    }
    if !quorum.recover(&first, change).await? {
        return Err(OVERTAKEN);
    }
    if can_fill {
        fill_all(&copies, progress).await?;
        if let Some(&index) = quorum.unfit_places().await?.keys().next() {
            let why = "it could not be filled; run `tidemark repair --accept-loss` on the copies";
            return Err(unfit(&after.quorum[index], why));
        }
    }
    Ok((Changed { before: after.clone(), after }, earlier_format))
}

/// The newest manifest in the copies `list`.
async fn newest_of(places: &Places, list: &[PlaceInfo]) -> Result<Manifest> {
    let mut found = Vec::new();
    for place in list {
        match async { Root::read(&places.connect(place)?).await }.await {
            // An interrupted run may have published the list in some of the copies.
            Ok(Root::Home(it))
                if it.places.quorum != list && it.places.iter().any(|it| it == place) =>
            {
                return Err(unfit(place, "it is a place of another quorum, and no copy"));
            }
            Ok(Root::Home(it)) if it.places.is_quorum() => found.push(*it),
            Ok(Root::Missing) => {}
            Ok(_) => return Err(unfit(place, "it holds no copy of a quorum's place")),
            Err(error) => return Err(unfit(place, error)),
        }
    }
    let is_enough = found.len() >= majority(list.len());
    let newest = found.into_iter().max_by_key(Manifest::rank).filter(|_| is_enough);
    newest.ok_or_else(|| Error::BadPlaces("at least two of the buckets must hold a copy".into()))
}
