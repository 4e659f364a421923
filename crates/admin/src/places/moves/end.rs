//! Ending a move, once nothing needs the old list of places (rule Q23 in `docs/protocol.md`).

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::Error as BucketError;
use tidemark_bucket::format::{Manifest, PlaceInfo, PlaceList};
use tidemark_places::{ANSWER_TIMEOUT, Places};
use tokio::time::{Instant, sleep};

use super::copy::{copy_files, copy_kept_writes, copy_seals, reach};
use super::{OVERTAKEN, change_places};
use crate::{Error, Progress, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The servers get this much longer for each of their steps than the settings call for.
const MARGIN: Duration = Duration::from_secs(30);

/// Ends the move that has begun, if any, and fills every place. Returns the list of places.
pub(super) async fn end_move(places: &Places, progress: &dyn Progress) -> Result<PlaceList> {
    let covering = wait_until_covered(places, progress).await?;
    let list = &covering.places;
    let old = list.leaving.as_deref().unwrap_or(list);
    copy_files(places, &covering, old, &list.quorum, progress).await?;
    copy_kept_writes(places, &covering, old).await?;

    let unused = find_unused(places, list).await;

    if let Some(quorum) = places.leaving().as_ref().and_then(Places::quorum)
        && !list.is_replacing()
    {
        if quorum.version() >= list.version {
            return Err(OVERTAKEN);
        }
        progress.begin("sealing", None);
        copy_seals(places, &covering, old).await?;
        quorum.close_votes(&covering).await?;
    }
    let end = |it: &mut Manifest| _ = it.places.leaving.take_if(|leaving| **leaving == *old);
    let ended = change_places(places, end).await?;
    match unused {
        Some(place) => Err(Error::PlaceUnused { place: place.clone() }),
        None => Ok(ended.places.clone()),
    }
}

/// A place of `list` without a snapshot of the new term, which only a compactor has published so far.
/// That counts once two places have it, so it may still be on its way to the third.
async fn find_unused<'a>(places: &Places, list: &'a PlaceList) -> Option<&'a PlaceInfo> {
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    loop {
        let reached = reach(places, &list.quorum).await;
        let is_new = |it: &Arc<Manifest>| it.header.placement.version == list.version;
        let is_used =
            |place| reached.iter().any(|it| it.place == place && it.manifest.iter().any(is_new));
        match list.quorum.iter().find(|&it| !is_used(it)) {
            Some(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            unused => return unused,
        }
    }
}

/// Returns a manifest whose snapshot covers all that lies in the old list.
async fn wait_until_covered(places: &Places, progress: &dyn Progress) -> Result<Arc<Manifest>> {
    progress.begin("moving", None);
    let mut newest = places.home().manifest().await?.value;
    let (version, settings) = (newest.places.version, newest.settings);
    let patience = 3 * settings.snapshot_every + MARGIN;
    let (began, mut changed_at, mut reported) = (Instant::now(), Instant::now(), String::new());
    while newest.places.is_moving() && !newest.covers_move() {
        let awaited = awaited(&newest);
        if changed_at.elapsed() > patience {
            return Err(Error::MoveNotEnded("no compactor makes snapshots; start one".into()));
        }
        if began.elapsed() > 2 * (settings.retire_after + patience) {
            return Err(Error::MoveNotEnded(format!("it still waits for {awaited}")));
        }
        if awaited != reported {
            progress.report(&format!("The new places are in use. Waiting for {awaited}."));
            reported = awaited;
        }
        sleep(POLL_INTERVAL).await;
        match places.home().manifest().await {
            Ok(read) if read.value.places.version != version => return Err(OVERTAKEN),
            Ok(read) if read.value.generation > newest.generation => {
                (newest, changed_at) = (read.value, Instant::now());
            }
            Ok(_) | Err(BucketError::Unreachable(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(newest)
}

/// What the snapshot of `manifest` does not cover yet.
fn awaited(Manifest { header, places, .. }: &Manifest) -> String {
    let mut names = header.logs_to_move().map(|log| &header.owners[&log].join.name);
    if header.logs_to_move().any(|log| header.damaged_logs.contains(&log)) {
        return "a damaged log, which needs `tidemark repair`".into();
    }
    match names.next().filter(|_| header.placement.version == places.version) {
        Some(name) => {
            format!("the logs of {name} and {} more to follow, or to be retired", names.count())
        }
        None => "the next snapshot".into(),
    }
}
