//! Moving a database that is in use to a quorum: from another quorum, or from a home with two mirrors
//! (rules Q16 and Q17 in `docs/protocol.md`).
//!
//! 1. The new places are tested, and get the snapshot's files and the new list's marks.
//! 2. One swap of the manifest names the new list, and keeps the old one as `leaving`.
//! 3. The servers do the rest by themselves: the gatherer begins a term in the new list, and each log
//!    follows. `end` waits for that, and lets the old list go.
//!
//! Each step finds what an earlier run has done, so a command can be interrupted and repeated.

mod copy;
mod end;

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use tidemark_bucket::Nonce;
use tidemark_bucket::format::{Manifest, PlaceInfo, PlaceList};
use tidemark_places::{Places, Subset, Unfit};

pub(super) use self::copy::copy_files;
use self::end::end_move;
use super::examine::{Candidate, check_separate, unfit};
use super::{Changed, fill};
use crate::change::{MAX_ATTEMPTS, TOO_SLOW, change_manifest};
use crate::newest_tide::NewestTide;
use crate::{Error, Progress, Result};

/// Makes the home and its two mirrors a quorum. Returns once any one of them can be lost.
#[crate::boxed]
pub async fn make_quorum(places: &Places, progress: &dyn Progress) -> Result<Changed> {
    let old = places.home().manifest().await?.value;
    if !old.places.is_quorum() {
        let list = Vec::from_iter(old.places.iter().cloned());
        if list.len() != PlaceList::QUORUM_SIZE {
            return Err(Error::BadPlaces(format!(
                "a quorum is made of a home and two mirrors, and this database has {}; name the \
                 three places with `tidemark places set` first",
                old.places.mirrors.len()
            )));
        }
        let prepare = async {
            examine(places, &old, &list, progress).await?;
            fill::fill(places, old.clone(), !old.is_vacant(), progress).await
        };
        // The swap of a rival, or of an interrupted run, may land meanwhile.
        if let Err(error) = prepare.await
            && places.quorum().is_none()
        {
            return Err(error);
        }
        begin_move(places, &old.places, &list).await?;
    }
    Ok(Changed { before: old.places.clone(), after: end_move(places, progress).await? })
}

/// Makes `wanted` the places of a quorum, of which at most one is new.
pub(super) async fn replace(
    places: &Places,
    before: PlaceList,
    wanted: &[PlaceInfo],
    progress: &dyn Progress,
) -> Result<Changed> {
    loop {
        let old = places.home().manifest().await?.value;
        let list = with_replacement(&old.places.quorum, wanted).map_err(Error::BadPlaces)?;
        let Some(new) = list.iter().find(|it| !old.places.quorum.contains(it)) else {
            replace_unsound(places).await?;
            break;
        };
        if old.places.is_moving() {
            // The place that is to go may be the one that the last move could not fill.
            match end_move(places, progress).await {
                Ok(_) | Err(Error::PlaceUnused { .. }) => continue,
                Err(error) => return Err(error),
            }
        }
        if let Err(error) = examine(places, &old, &list, progress).await {
            // The swap of a rival, or of an interrupted run, may have put the new place in use.
            match places.home().manifest().await?.value.places == old.places {
                true => return Err(error),
                false => continue,
            }
        }
        // With a manifest, the bucket is this database's.
        let bucket = places.connect(new)?.sharing_database_with(places.home());
        bucket.publish_manifest(&old).await.map_err(|error| unfit(new, error))?;
        copy_files(places, &old, &old.places, &list, progress).await?;
        match begin_move(places, &old.places, &list).await {
            // A compactor has replaced a place meanwhile, under the same URL.
            Err(_) if is_renewed(&old.places, &places.home().manifest().await?.value.places) => {}
            begun => break begun?,
        }
    }
    Ok(Changed { before, after: end_move(places, progress).await? })
}

fn is_renewed(old: &PlaceList, new: &PlaceList) -> bool {
    new.quorum == old.quorum && new.version > old.version
}

/// A compactor does this only at an address where it knows the place to have been.
async fn replace_unsound(places: &Places) -> Result<()> {
    let quorum = places.quorum().expect("the manifest names one");
    if quorum.unfit_places().await?.values().any(|&it| it == Unfit::GoneBack) {
        quorum.vouch_for_addresses(Subset::ALL).await?;
        quorum.begin_replacement(&mut Nonce(places.env().random())).await?;
    }
    Ok(())
}

pub(super) const OVERTAKEN: Error = Error::TooSlow("someone else has changed the places meanwhile");

/// The places `wanted`, in the order of the `old` list.
fn with_replacement(old: &[PlaceInfo], wanted: &[PlaceInfo]) -> Result<Vec<PlaceInfo>, String> {
    PlaceList::check_quorum(wanted)?;
    let new = Vec::from_iter(wanted.iter().filter(|it| !old.contains(it)));
    if new.len() > 1 {
        let old = Vec::from_iter(old.iter().map(PlaceInfo::to_string)).join(" ");
        return Err(format!(
            "replace one place of a quorum at a time; its places are {old}. To go on from copies of all three, give those as --bucket"
        ));
    }
    Ok(old.iter().map(|it| if wanted.contains(it) { it } else { new[0] }).cloned().collect())
}

/// Tests that the database of the manifest `old` can move to `list`, and changes nothing.
async fn examine(
    places: &Places,
    old: &Manifest,
    list: &[PlaceInfo],
    progress: &dyn Progress,
) -> Result<()> {
    progress.begin("testing", None);
    PlaceList::check_quorum(list).map_err(Error::BadPlaces)?;
    let opened = list.iter().map(|it| Candidate::open(places, it, old.database));
    let candidates = try_join_all(Vec::from_iter(opened)).await?;
    let separate = check_separate(&candidates).await;
    join_all(Vec::from_iter(candidates.iter().map(Candidate::delete_scratch))).await;
    separate?;
    for new in &candidates {
        if old.places.iter().all(|it| it != new.place) {
            new.check_unused(old.database).await?;
            new.prove().await?;
        }
    }
    // A move ends only once every log has been read beyond its beginning.
    let newest = NewestTide::find(places).await?;
    if newest.damaged_slot().is_some() || !newest.header().damaged_logs.is_empty() {
        return Err(Error::BadPlaces("some objects are damaged; run `tidemark repair`".into()));
    }
    Ok(())
}

async fn begin_move(places: &Places, from: &PlaceList, to: &[PlaceInfo]) -> Result<()> {
    let (home, list) =
        (places.home().clone(), from.moving_to(to.to_vec(), Nonce(places.env().random())));
    // The swap of a rival, or of an interrupted run, may have landed meanwhile.
    let has_begun = places.version() >= list.version;
    if !has_begun && !places.proposed(&list).begin_marks(Subset::ALL).await? {
        return Err(Error::BadPlaces("a bucket is losing its objects; run this again".into()));
    }
    let begun = change_places(places, |manifest| manifest.begin_move(&list)).await?;
    if begun.places.quorum != to {
        return Err(OVERTAKEN);
    }
    if !from.is_quorum() {
        // If an older manifest is put back at home, this copy stops a process that finds it there.
        home.store_copy_at_home(&begun).await?;
    }
    Ok(places.quorum().expect("the manifest names one").publish(&begun).await?)
}

/// As [`change_manifest`]. A quorum changes whichever manifest is the newest, so no snapshot overtakes it.
async fn change_places(places: &Places, change: impl Fn(&mut Manifest)) -> Result<Arc<Manifest>> {
    let changed = |old: &Manifest| {
        let mut new = old.clone();
        change(&mut new);
        (new != *old).then(|| Manifest { compactor: String::new(), ..new })
    };
    for _ in 0..MAX_ATTEMPTS {
        let Some(quorum) = places.quorum() else {
            return change_manifest(places, &change).await;
        };
        let known = places.home().manifest().await?.value;
        if changed(&known).is_none() {
            return Ok(known);
        }
        quorum.amend(changed).await?;
    }
    Err(TOO_SLOW)
}
