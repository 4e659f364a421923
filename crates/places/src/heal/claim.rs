//! Making sure that a bucket is the mirror that it should be, before anything is written to it (rule
//! M4 in `docs/protocol.md`). A wrong endpoint may lead to the home, or to another database, and
//! the mirror may have what the home has lost (rule M7).

use tidemark_bucket::format::{Manifest, MirrorManifest, PlaceList};
use tidemark_bucket::{Bucket, Error, ObjectKey, Result, Versioned};

use crate::find::{Baseline, Objection};
use crate::mirror::Mirror;
use crate::root::Root;

/// The manifest of `mirror`, which is first stored if it is missing or damaged. `known` is a manifest
/// of `home`.
pub(super) async fn claim(
    home: &Bucket,
    known: &Manifest,
    mirror: &Mirror,
) -> Result<Versioned<MirrorManifest>> {
    let (root, bucket) = (mirror.read_root().await?, mirror.bucket()?);
    let refuse = |what: &str| Err(mirror.leads_to(what));
    match (Baseline { bucket: home, manifest: known }).compare_root(mirror.info(), &root).await? {
        // Each further snapshot would add to a second history.
        Some(objection @ Objection::SnapshotAhead(_)) => {
            let error = Error::Incompatible(objection.to_string());
            home.halt_if_fatal(&error);
            return Err(error);
        }
        objection => Objection::refuse(&objection)?,
    }
    let url_of_home = |list: &PlaceList| list.home.as_ref().map(|it| it.url.clone());
    let old = match root {
        Root::Mirror(found)
            if found.value.places.version >= known.places.version
                && url_of_home(&found.value.places) != url_of_home(&known.places) =>
        {
            return refuse("the mirror of another home");
        }
        Root::Mirror(found) if found.value.name == mirror.name() => {
            return without_later_generation(home, known, *found).await;
        }
        Root::Mirror(found) if found.value.places == known.places => {
            return refuse(&format!("the mirror {}, or to a copy of it", found.value.name));
        }
        Root::Mirror(renamed) => Some(renamed.revision),
        _ if !bucket.databases_with_manifest_copy().await?.is_empty() => {
            return refuse("a home that has lost its manifest");
        }
        Root::Unreadable(revision, _) => Some(revision),
        Root::Missing | Root::Home(_) => None,
    };
    // An operator may have removed the mirror, and then emptied it.
    let places = home.manifest().await?.value.places.clone();
    if !places.mirrors.contains(mirror.info()) {
        return Err(Error::Misconfigured(format!("{} is no longer a mirror", mirror.info())));
    }
    let (database, name) = (known.database, mirror.name().to_owned());
    let value = MirrorManifest { database, name, places, snapshot: None };
    match old {
        Some(old) => drop(bucket.swap(ObjectKey::Manifest, value.encode(), &old).await?),
        None => drop(bucket.create(ObjectKey::Manifest, value.encode()).await?),
    }
    match Root::read(bucket).await? {
        Root::Mirror(found) if found.value == value => Ok(*found),
        _ => Err(Error::Unreachable("another process has changed the mirror's manifest".into())),
    }
}

/// Drops the snapshot of `found`, whose tides the home has, if its generation is later than the home's.
/// Otherwise the mirror's manifest, which only moves forward, would keep those files for long.
async fn without_later_generation(
    home: &Bucket,
    known: &Manifest,
    mut found: Versioned<MirrorManifest>,
) -> Result<Versioned<MirrorManifest>> {
    let generation = found.value.snapshot.as_ref().map_or(0, |it| it.generation);
    if generation > known.generation && generation > home.manifest().await?.value.generation {
        tracing::warn!(place = found.value.name, "a mirror has a snapshot that the home has lost");
        found.value.snapshot = None;
    }
    Ok(found)
}
