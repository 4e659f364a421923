//! Reading old tides from their slots, by number.
//!
//! A header's lineage says which term has each of the tides before it. So no seal needs to be
//! followed, and any number of tides can be read at once.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::FusedFuture;
use tidemark_bucket::format::{Slot, Tide, TideHeader, TideId};
use tidemark_bucket::{Bucket, DownloadWatch, Error, ObjectKey, Result, decode_download};
use tidemark_crdt::TideNo;
use tidemark_places::{Answers, Kind, Place, Places, Quorum, patience_for, until_late};

/// A header of the chain of `newest` whose lineage goes back to `tide`, unless that has been swept.
pub async fn header_for(
    places: &Places,
    mut newest: Arc<TideHeader>,
    tide: TideNo,
) -> Result<Option<Arc<TideHeader>>> {
    assert!(tide <= newest.tide, "tide {tide} is yet to come");
    while newest.term_of(tide).is_none() {
        match read(places, newest.lineage[0]).await? {
            Some(older) if older.header.tide < newest.tide => newest = older.header,
            _ => return Ok(None),
        }
    }
    Ok(Some(newest))
}

/// The tide `id`, which is known to count, unless it has been swept. Its slot may then hold a false
/// seal.
pub async fn read(places: &Places, id: TideId) -> Result<Option<Tide>> {
    let Some(quorum) = places.quorum() else { return read_at_home(places.home(), id).await };
    let (own, watch) = (quorum.own(), DownloadWatch::default());
    if own.is_silent(Kind::FileRead) {
        return read_anywhere(quorum, id).await;
    }
    let mut nearby = Box::pin(watch.watch(read_in(places.home(), id, id.key())).fuse());
    tokio::select! {
        biased;
        found = &mut nearby => if let Ok(Some(_)) = found { return found },
        () = until_late(patience_for(own.distance()), &watch) => {}
    }
    let found = tokio::select! {
        biased;
        Ok(Some(tide)) = &mut nearby => return Ok(Some(tide)),
        found = read_anywhere(quorum, id) => found,
    };
    // The slow place may be the only one that still has it.
    if !matches!(found, Ok(Some(_)))
        && !nearby.is_terminated()
        && let Ok(Some(tide)) = nearby.await
    {
        return Ok(Some(tide));
    }
    found
}

/// The copy is kept as long as the tide, and stands in if that is lost or damaged.
async fn read_at_home(home: &Bucket, id: TideId) -> Result<Option<Tide>> {
    let in_slot = read_in(home, id, id.key()).await;
    if matches!(in_slot, Ok(None) | Err(Error::Corrupt { .. }))
        && let Some(tide) = read_in(home, id, id.copy_key()).await?
    {
        return Ok(Some(tide));
    }
    in_slot
}

/// A term has one writer, so any place's bytes will do. An adopted tide may be left only as its copy,
/// and one whose slots are lost or damaged only as its twin.
async fn read_anywhere(quorum: &Quorum, id: TideId) -> Result<Option<Tide>> {
    let ([slot, twin], mut damage) = (id.key().with_twin(), None);
    for key in [slot, id.copy_key(), twin] {
        let ask = |place: Place| async move { read_in(place.bucket(), id, key).await };
        let has_it = |tides: &Answers<Option<Tide>>| tides.count(Option::is_some) > 0;
        match quorum.ask_until(Kind::FileRead, ask, has_it).await {
            Ok(tides) if has_it(&tides) => return Ok(tides.into_pairs().find_map(|(_, it)| it)),
            Ok(_) => {}
            Err(error @ Error::Corrupt { .. }) => damage = Some(error),
            Err(error) => return Err(error),
        }
    }
    damage.map_or(Ok(None), Err)
}

async fn read_in(bucket: &Bucket, id: TideId, key: ObjectKey) -> Result<Option<Tide>> {
    let decode = |it: Option<_>| it.map(|bytes| Slot::<Tide>::decode(id.key(), bytes)).transpose();
    Ok(match decode_download(key, || bucket.get_without_priority(key), decode).await? {
        Some(Slot::Filled(tide)) => Some(tide),
        Some(Slot::Sealed(_)) | None => None,
    })
}
