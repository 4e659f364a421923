//! The state of each place of a quorum, as seen from this machine.

use std::collections::BTreeMap;

use futures::future::join_all;
use tidemark_bucket::format::{Manifest, TideHeader};
use tidemark_bucket::{Error, Listed, ObjectKey, Prefix, Result};
use tidemark_places::{Place, Quorum, Root};
use tokio::time::timeout;

use super::PlaceStatus;
use super::places::PLACE_TIMEOUT;

/// What one place holds: its manifest, and a later listing of its files.
struct Contents {
    manifest: Option<Box<Manifest>>,
    sizes: BTreeMap<ObjectKey, u64>,
}

/// Looks at every place, and says how many more can be lost. `head` is the newest tide.
pub(super) async fn look(
    quorum: &Quorum,
    manifest: &Manifest,
    head: &TideHeader,
) -> (Vec<PlaceStatus>, usize) {
    let read = async |place| {
        let late = Error::Unreachable(format!("no answer in {PLACE_TIMEOUT:?}"));
        timeout(PLACE_TIMEOUT, Contents::read(place, manifest)).await.unwrap_or(Err(late))
    };
    let reads = join_all(Vec::from_iter(quorum.places().iter().map(read)));
    let (mut found, unfit) = futures::join!(reads, timeout(PLACE_TIMEOUT, quorum.unfit_places()));
    let unfit = unfit.ok().and_then(Result::ok);
    for (&index, unfit) in unfit.iter().flatten() {
        found[index] = Err(Error::Unreachable(unfit.to_string()));
    }
    // The files of an older manifest may have been swept meanwhile.
    let published = found.iter().flatten().filter_map(|it| it.manifest.as_deref());
    let newest = published.chain([manifest]).max_by_key(|it| it.generation).unwrap_or(manifest);
    let files = quorum.own().bucket().named_files(newest);
    let has = |it: &Contents, key, size| it.sizes.get(&key) == Some(&size);

    let status = |(place, found): (&Place, &Result<Contents>)| {
        let is_local = |region: &str| region.eq_ignore_ascii_case(place.name());
        let found = found.as_ref();
        let missing = |it| files.iter().filter(|file| !has(it, file.key(), file.size())).count();
        PlaceStatus {
            home: head.tide > 1 && head.placement.home == place.index(),
            replicas: head.owners.values().filter(|it| is_local(&it.join.region)).count(),
            round_trip_ms: found.ok().map(|_| place.distance().as_millis() as u64),
            error: found.err().map(Error::to_string),
            lag_tides: (found.ok().and_then(|it| it.manifest.as_ref()))
                .map(|it| head.tide.saturating_sub(it.header.tide)),
            missing_files: found.ok().map(missing),
            bytes: found.ok().map(|it| it.sizes.values().sum()),
            ..PlaceStatus::of(&manifest.places.quorum[place.index()])
        }
    };
    let sound = || found.iter().flatten().filter(|it| it.manifest.is_some());
    let are_stored = files.iter().all(|file| {
        sound().filter(|it| has(it, file.key(), file.size())).count() >= quorum.majority()
    });
    let spare = if are_stored && unfit.is_some() && !manifest.places.is_moving() {
        sound().count().saturating_sub(quorum.majority())
    } else {
        0
    };
    (quorum.places().iter().zip(&found).map(status).collect(), spare)
}

impl Contents {
    async fn read(place: &Place, known: &Manifest) -> Result<Self> {
        let root = Root::read(place.bucket()).await?;
        if root.database().is_some_and(|id| id != known.database) {
            return Err(Error::Misconfigured("it holds another database".into()));
        }
        let listed = place.bucket().list(Prefix::Snapshots, usize::MAX).await?;
        // The time of the first request includes a new connection.
        place.bucket().head(ObjectKey::Manifest).await?;
        let manifest = if let Root::Home(manifest) = root { Some(manifest) } else { None };
        Ok(Self {
            manifest,
            sizes: listed.iter().map(|&Listed { key, size }| (key, size)).collect(),
        })
    }
}
