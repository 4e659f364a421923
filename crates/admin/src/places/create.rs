//! Creating a database whose places are a quorum.
//!
//! Each place gets the same first manifest, one after the other. So of two commands that race, only
//! one gets past the first place, and a command that was interrupted is completed by the next.

use futures::future::{join_all, try_join_all};
use tidemark_bucket::format::{Manifest, PlaceInfo, PlaceList, Settings};
use tidemark_bucket::{InitError, Nonce, ObjectKey};
use tidemark_places::{Places, Root, Subset};

use super::examine::{Candidate, check_separate, unfit};
use crate::{Error, Result};

/// Tests the buckets `wanted`, and creates an empty database in them. `places` only makes the clients.
/// Returns the first manifest.
#[crate::boxed]
pub async fn create_quorum(
    places: &Places,
    wanted: &[PlaceInfo],
    settings: Settings,
) -> Result<Manifest> {
    PlaceList::check_quorum(wanted).map_err(Error::BadPlaces)?;
    let nonce = || Nonce(places.env().random());
    let first = async { Root::read(&places.connect(&wanted[0])?).await }.await;
    let manifest = match first {
        Ok(Root::Home(begun)) if begun.generation == 0 && begun.places.quorum == wanted => {
            let is_same = begun.settings == settings;
            is_same.then_some(*begun).ok_or_else(|| unfit(&wanted[0], InitError::Exists))?
        }
        Ok(Root::Home(_)) => return Err(unfit(&wanted[0], InitError::Exists)),
        _ => Manifest::new(nonce(), nonce(), settings).in_quorum(wanted.to_vec()),
    };

    let opened = wanted.iter().map(|it| Candidate::open(places, it, manifest.database));
    let candidates = try_join_all(Vec::from_iter(opened)).await?;
    if candidates.iter().all(|it| it.is_home) {
        let was_interrupted = begin_marks(places, &manifest).await?;
        return was_interrupted
            .then_some(manifest)
            .ok_or_else(|| unfit(&wanted[0], InitError::Exists));
    }
    let separate = check_separate(&candidates).await;
    join_all(Vec::from_iter(candidates.iter().map(Candidate::delete_scratch))).await;
    separate?;
    let proofs = join_all(Vec::from_iter(candidates.iter().map(Candidate::prove))).await;
    proofs.into_iter().collect::<Result<()>>()?;

    let bytes = manifest.encode();
    for Candidate { place, bucket, .. } in &candidates {
        let held = bucket.create_or_get(ObjectKey::Manifest, &bytes).await;
        if held.map_err(|error| unfit(place, error))? != bytes {
            return Err(unfit(place, InitError::Exists));
        }
    }
    begin_marks(places, &manifest).await?;
    Ok(manifest)
}

/// No place counts before it has its mark (rule Q27). Returns whether this has made them all sound.
async fn begin_marks(places: &Places, first: &Manifest) -> Result<bool> {
    let places = places.clone().in_quorum(first, 0)?;
    let quorum = places.quorum().expect("the manifest names one");
    let were_sound = quorum.are_all_sound().await?;
    Ok(quorum.begin_marks(Subset::ALL).await? && !were_sound)
}
