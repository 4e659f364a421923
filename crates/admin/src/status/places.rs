//! The state of each place, as seen from this machine.

use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tidemark_bucket::ObjectKey;
use tidemark_bucket::format::{Manifest, PlaceInfo, TideHeader};
use tidemark_places::{Mirror, Places};
use tokio::time::timeout;

use crate::mirrors::Contents;

/// A place that hangs delays the status by this much at most.
pub(super) const PLACE_TIMEOUT: Duration = Duration::from_secs(5);

/// One of the database's buckets.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PlaceStatus {
    /// The place's name.
    pub name: String,
    /// The place's URL.
    pub url: String,
    /// Whether this is the home. The others are mirrors. In a quorum it is the gatherer's place.
    pub home: bool,
    /// The live replicas that send their cold reads here.
    pub replicas: usize,
    /// The quickest answer that this machine got.
    pub round_trip_ms: Option<u64>,
    /// Why this machine cannot read the place, if it cannot.
    pub error: Option<String>,
    /// The tides that have come since a mirror's snapshot. `None` until it has one.
    pub lag_tides: Option<u64>,
    /// The files of the newest snapshot that a mirror lacks.
    pub missing_files: Option<usize>,
    /// The size of a mirror's files, including those that wait to be swept.
    pub bytes: Option<u64>,
}

/// Looks at every place of `manifest`. `head` is the newest tide.
pub(super) async fn look(
    places: &Places,
    manifest: &Manifest,
    head: &TideHeader,
) -> Vec<PlaceStatus> {
    let Some(home) = &manifest.places.home else { return Vec::new() };
    let mirrors = places.mirrors();
    let looks = Vec::from_iter(mirrors.iter().map(|it| look_at_mirror(it, manifest, head)));
    let mut all = join_all(looks).await;
    let home = PlaceStatus {
        home: true,
        replicas: head.owners.len() - all.iter().map(|mirror| mirror.replicas).sum::<usize>(),
        round_trip_ms: Some(places.home().min_rtt().as_millis() as u64),
        ..PlaceStatus::of(home)
    };
    all.insert(0, home);
    all
}

async fn look_at_mirror(mirror: &Mirror, manifest: &Manifest, head: &TideHeader) -> PlaceStatus {
    let mut status = PlaceStatus::of(mirror.info());
    let is_local = |region: &str| region.eq_ignore_ascii_case(mirror.name());
    status.replicas = head.owners.values().filter(|owner| is_local(&owner.join.region)).count();
    let read = async {
        let contents = Contents::read(mirror).await?;
        // The time of the first request includes a new connection.
        mirror.bucket()?.head(ObjectKey::Manifest).await.map(|_| contents)
    };
    match timeout(PLACE_TIMEOUT, read).await {
        Ok(Ok(contents)) => {
            status.round_trip_ms = mirror.bucket().ok().map(|it| it.min_rtt().as_millis() as u64);
            status.missing_files = Some(contents.missing_of(manifest).count());
            status.bytes = Some(contents.files.values().sum());
            status.lag_tides = contents.snapshot.map(|it| head.tide.saturating_sub(it.header.tide));
        }
        Ok(Err(error)) => status.error = Some(error.to_string()),
        Err(_) => status.error = Some(format!("no answer in {PLACE_TIMEOUT:?}")),
    }
    status
}

impl PlaceStatus {
    pub(super) fn of(PlaceInfo { name, url }: &PlaceInfo) -> Self {
        Self { name: name.clone(), url: url.clone(), ..Self::default() }
    }
}
