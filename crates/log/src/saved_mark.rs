//! The mark that shows a hole at the end of a replica's log (rule X2 in `docs/protocol.md`).
//!
//! No listing shows a hole that has nothing behind it. So while saved segments wait for a tide, their
//! owner stores how far the log is saved, under a fixed key and at most once a second. No write waits
//! for the mark.
//!
//! A log's id is given out again if the tides that admitted it are lost, and its mark may then be the
//! only trace of its writes. So the first saved write is always marked. Nobody overwrites another
//! owner's mark, or lets the log retire, before it is kept as an [`ObjectKey::OrphanMark`].

use tidemark_bucket::format::SavedMark;
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Result};
use tidemark_crdt::{LogId, Position, Seq};
use tidemark_places::{Kind, Place, Places};

use tidemark_places::read_intact;

/// Records in a majority of `places` that the log of `owner` is saved up to `last`. This `is_first` until
/// it has once succeeded.
pub async fn mark_saved(
    places: &Places,
    last: Position,
    owner: Nonce,
    is_first: bool,
) -> Result<()> {
    let Some(quorum) = places.quorum() else {
        let bucket = &places.home().periodic();
        return match is_first {
            true => store_saved_mark(bucket, last, owner).await,
            false => raise_saved_mark(bucket, last, owner).await,
        };
    };
    // One place may have missed the first mark, but two have been checked for another owner's.
    let store = |place: Place| async move {
        match is_first {
            true => store_saved_mark(place.bucket(), last, owner).await,
            false => raise_saved_mark(place.bucket(), last, owner).await,
        }
    };
    quorum.store_in_two(Kind::write_of(ObjectKey::SavedMark(last.log)), store).await
}

/// Records that the log of `owner` is saved up to `last`, and keeps the mark of any other owner.
pub async fn store_saved_mark(bucket: &Bucket, last: Position, owner: Nonce) -> Result<()> {
    let (key, mark) = (ObjectKey::SavedMark(last.log), SavedMark { owner, saved: last.seq });
    if bucket.create(key, mark.encode(key)).await?
        || read_own_mark(bucket, last.log, owner).await? == Some(last.seq)
    {
        return Ok(());
    }
    raise_saved_mark(bucket, last, owner).await
}

/// As [`store_saved_mark`], once that has succeeded for `owner`. A late PUT may lower the mark, which
/// stays true.
async fn raise_saved_mark(bucket: &Bucket, last: Position, owner: Nonce) -> Result<()> {
    let key = ObjectKey::SavedMark(last.log);
    bucket.put(key, SavedMark { owner, saved: last.seq }.encode(key)).await.map(drop)
}

/// The mark of `log`, if it has an intact one.
pub async fn read_saved_mark(bucket: &Bucket, log: LogId) -> Result<Option<SavedMark>> {
    let key = ObjectKey::SavedMark(log);
    let mark = read_intact(bucket, key, |bytes| SavedMark::decode(key, &bytes)).await?;
    Ok(mark.map(|(mark, _)| mark))
}

/// The slot up to which `owner` has marked `log` as saved. Another owner's mark raises an alarm, and
/// is kept as an orphan before this returns.
pub(super) async fn read_own_mark(
    bucket: &Bucket,
    log: LogId,
    owner: Nonce,
) -> Result<Option<Seq>> {
    let Some(mark) = read_saved_mark(bucket, log).await? else { return Ok(None) };
    if mark.owner == owner {
        return Ok(Some(mark.saved));
    }
    let why = "it shows saved writes of an earlier log with this id, which no tide has";
    Error::corrupt(ObjectKey::SavedMark(log), why).raise_alarm();
    let orphan = ObjectKey::OrphanMark(log, mark.saved, mark.owner);
    bucket.create(orphan, mark.encode(orphan)).await?;
    Ok(None)
}
