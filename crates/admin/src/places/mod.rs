//! Changing the places of a database that may be in use.
//!
//! 1. `examine` tests every bucket that is new, and changes nothing.
//! 2. Each new mirror gets a manifest of its own, so that no other database can take it.
//! 3. One swap of the home's manifest publishes the list.
//! 4. `fill` waits until every mirror has the snapshot.
//!
//! Each step finds what an earlier run has done, so the command can be interrupted and repeated.
//! `check` reads the mirrors' files for `verify` and `repair`, `create` makes a quorum, `moves`
//! changes one or turns mirrors into one, `adopt` goes on from a copy of one, and `promote` moves the
//! home.

mod adopt;
mod check;
mod create;
mod examine;
mod fill;
mod moves;
mod promote;

use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Manifest, MirrorManifest, PlaceInfo, PlaceList};
use tidemark_places::{Places, Root};

pub use self::adopt::adopt_copies;
pub use self::check::{MirrorReport, check_mirrors};
pub use self::create::create_quorum;
pub(crate) use self::examine::enclosing_place;
use self::examine::{Examined, examine, unfit};
pub use self::moves::make_quorum;
pub use self::promote::{Consent, Given, Promoted, Salvage, promote};
use crate::change::{change_manifest, read_before_change};
use crate::{Progress, Result};

/// The list of places before and after a change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changed {
    /// The earlier list.
    pub before: PlaceList,
    /// The list that is in use now.
    pub after: PlaceList,
}

/// Makes `wanted` the database's places. It must include the home, or two places of a quorum. Returns
/// once every place is full.
#[crate::boxed]
pub async fn set(
    places: &Places,
    wanted: &[PlaceInfo],
    progress: &dyn Progress,
) -> Result<Changed> {
    let is_as_wanted = |it: &Manifest| {
        it.places.iter().count() == wanted.len() && it.places.iter().all(|it| wanted.contains(it))
    };
    let old = read_before_change(places, is_as_wanted).await?;
    if old.places.is_quorum() {
        return moves::replace(places, old.places.clone(), wanted, progress).await;
    }
    progress.begin("testing", None);
    let Examined { list, new_mirrors } = examine(places, &old, wanted).await?;
    for (place, bucket, of_other_home) in &new_mirrors {
        let (database, name) = (old.database, place.name.clone());
        let marker = MirrorManifest { database, name, places: list.clone(), snapshot: None };
        let mark = async {
            bucket
                .swap_or_create(ObjectKey::Manifest, marker.encode(), of_other_home.clone())
                .await?;
            Root::read(bucket).await
        };
        if mark.await.map_err(|error| unfit(place, error))?.database() != Some(database) {
            return Err(unfit(place, "another database has just taken it"));
        }
    }
    let change = |manifest: &mut Manifest| {
        if manifest.places.version == old.places.version {
            manifest.places.clone_from(&list);
        }
    };
    let published = change_manifest(places, change).await?;
    if published.places != list {
        return Err(moves::OVERTAKEN);
    }
    fill::fill(places, published, !old.is_vacant(), progress).await?;
    Ok(Changed { before: old.places.clone(), after: list })
}

/// Gives the snapshot to every mirror, or every place of a quorum, that answers.
pub(crate) async fn fill_all(places: &Places, progress: &dyn Progress) -> Result<()> {
    let manifest = places.home().manifest().await?.value;
    let list = &manifest.places;
    if list.is_quorum() {
        moves::copy_files(places, &manifest, list, &list.quorum, progress).await
    } else if list.mirrors.is_empty() {
        Ok(())
    } else {
        fill::fill_answering(places, manifest.clone(), progress).await
    }
}
