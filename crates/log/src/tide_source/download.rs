//! Downloading a tide from a quorum. A term has one writer, so any place's bytes will do. Nothing here
//! shows that the tide counts.

use std::time::Duration;

use bytes::Bytes;
use tidemark_bucket::format::{Entry, Slot, Tide, TideId};
use tidemark_bucket::{DownloadWatch, Error, Result, decode_download};
use tidemark_places::{Answers, Kind, Place, Purpose, Quorum, Verdict, put_back, until_late};
use tokio::time::sleep;

use super::Held;

/// The time between two looks in the nearest place during a download from another.
const ARRIVAL_INTERVAL: Duration = Duration::from_millis(100);

/// What `place` holds in the slot `id`, and the tide if that is intact.
pub(super) async fn read_in(place: &Place, id: TideId) -> Result<(Held, Option<Tide>)> {
    let decode = |bytes: Option<Bytes>| {
        let Some(bytes) = bytes else { return Ok((Held::Nothing, None)) };
        let size = bytes.len() as u64;
        Ok(match Slot::decode(id.key(), bytes)? {
            Slot::Filled(tide) => (Held::Tide(size), Some(tide)),
            Slot::Sealed(_) => (Held::Seal, None),
        })
    };
    match decode_download(id.key(), || place.bucket().get(id.key()), decode).await {
        Err(Error::Corrupt { .. }) => Ok((Held::Damage, None)),
        read => read.inspect_err(|error| place.bucket().halt_if_fatal(error)),
    }
}

/// As [`read_in`], if `place` has the tide and is not late.
pub(crate) async fn download(place: &Place, id: TideId) -> Option<(Held, Tide)> {
    let (held, tide) = unless_late(place, async { read_in(place, id).await.ok() }).await?;
    Some((held, tide?))
}

/// The tide `id`, from its slot in any place, or else from the copy of a takeover that adopted it.
/// Damage that may hide it is an error, since it may have happened in transit.
pub(crate) async fn download_anywhere(quorum: &Quorum, id: TideId) -> Result<Option<Tide>> {
    Ok(search(quorum, id, true).await?.map(|found| found.tide))
}

/// As [`download_anywhere`], but waits for no slow place. So it shows no absence.
pub(crate) async fn probe_anywhere(quorum: &Quorum, id: TideId) -> Result<Option<Tide>> {
    Ok(search(quorum, id, false).await?.map(|found| found.tide))
}

/// The tide `id`, which is known to count. It is put back if no place has it in its slot.
pub(crate) async fn download_and_restore(quorum: &Quorum, id: TideId) -> Result<Option<Tide>> {
    let found = search(quorum, id, true).await?;
    if found.as_ref().is_some_and(|it| !it.is_in_slot) {
        put_back(quorum.nearest(Kind::TideWrite)[0].bucket(), id);
    }
    Ok(found.map(|found| found.tide))
}

/// A tide that some place has.
pub(super) struct Found {
    pub tide: Tide,
    /// Otherwise it has come from a twin or a copy.
    pub is_in_slot: bool,
}

/// As [`probe_anywhere`], but goes on asking `near`, to which the tide may still be on its way. A far
/// download begins with slow start, and so ends long after that upload. Also returns whether `near` won.
pub(super) async fn probe_beyond(
    quorum: &Quorum,
    near: &Place,
    id: TideId,
) -> (Result<Option<Found>>, bool) {
    let arrival = async {
        loop {
            sleep(ARRIVAL_INTERVAL).await;
            let is_idle = !near.is_throttling() && !near.bucket().is_downloading();
            if is_idle && let Some(tide) = download_settled(near, id).await {
                return tide;
            }
        }
    };
    tokio::select! {
        biased;
        found = search(quorum, id, false) => (found, false),
        tide = Box::pin(arrival), if !near.bucket().is_far() => (Ok(Some(Found { tide, is_in_slot: true })), true),
    }
}

async fn search(quorum: &Quorum, id: TideId, decides: bool) -> Result<Option<Found>> {
    let verdict = match decides {
        true => quorum.read_slot(id.key()).await,
        false => quorum.probe_slot(id.key()).await,
    };
    let mut damage = match verdict? {
        Verdict::Entry(slot, tide, _) => {
            return Ok(Some(Found { tide, is_in_slot: slot.is_some() }));
        }
        Verdict::Damaged(error) => Some(error),
        Verdict::Free | Verdict::PartlySealed | Verdict::Sealed => None,
    };
    let read = |place| async move {
        match read_copy(place, id).await {
            Err(error @ Error::Corrupt { .. }) => Ok(Err(error)),
            copy => copy.map(Ok),
        }
    };
    let has_one = |copies: &Answers<Result<_>>| copies.count(|it| matches!(it, Ok(Some(_)))) > 0;
    let copies = match decides {
        true => quorum.ask_for_absence(Kind::TideRead, Purpose::Decide, read, has_one).await,
        false => quorum.ask_until(Kind::TideRead, read, has_one).await,
    };
    for (_, copy) in copies?.into_pairs() {
        match copy {
            Ok(Some(tide)) => return Ok(Some(Found { tide, is_in_slot: false })),
            Ok(None) => {}
            Err(error) => damage = Some(error),
        }
    }
    damage.inspect(Error::raise_alarm).map_or(Ok(None), Err)
}

/// The tide `id`, if `place` has it in its slot or as an adopted copy.
pub(super) async fn download_settled(place: &Place, id: TideId) -> Option<Tide> {
    let read = async {
        match read_in(place, id).await.ok()? {
            (Held::Seal, _) => read_copy(place.clone(), id).await.ok()?,
            (_, tide) => tide,
        }
    };
    unless_late(place, read).await
}

async fn read_copy(place: Place, id: TideId) -> Result<Option<Tide>> {
    let read = async |key| {
        let decode = |it: Option<Bytes>| it.map(|bytes| Tide::decode(id.key(), bytes)).transpose();
        decode_download(key, || place.bucket().get(key), decode).await
    };
    let [copy, twin] = id.copy_key().with_twin();
    match read(copy).await {
        Ok(None) => {
            place.note_progress();
            read(twin).await
        }
        Err(damage @ Error::Corrupt { .. }) => read(twin).await?.map(Some).ok_or(damage),
        copy => copy,
    }
}

pub(super) async fn unless_late<T>(
    place: &Place,
    read: impl Future<Output = Option<T>>,
) -> Option<T> {
    let watch = DownloadWatch::default();
    tokio::select! {
        biased;
        read = watch.watch(read) => read,
        () = until_late(place.late_after(), &watch) => None,
    }
}
