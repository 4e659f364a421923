//! Looking for the cuts of a dead gatherer's last tides before its term is sealed (rule X9 in
//! `docs/protocol.md`).
//!
//! No later tide shows that the last ones were stored. If the bucket has lost them with their copies,
//! a seal would begin a second history, which may judge their proposals differently. Their batch of
//! cuts is then the only evidence. A process that has followed the tides has read them, and need not look.

use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Cut, Cuts, TideId};
use tidemark_bucket::timing::SLOW_READ;
use tidemark_bucket::{Bucket, Error, Nonce, ObjectKey, Prefix, Result, read_confirmed};
use tidemark_crdt::TideNo;
use tidemark_log::{
    FreeSlot, KnownCuts, Progress, TideWriter, confirm_loss, read_segment_in, restore_slot,
};
use tidemark_places::{Answers, Kind, Place, Places};
use tokio::time::timeout;

const MAX_CONCURRENT_REQUESTS: usize = 16;

/// Each place that has a batch of cuts which ends after the last tide of `at`, or `None` if LIST does
/// not tell in time. Takeovers must go on while it fails.
pub(super) async fn find_later_cuts(places: &Places, at: &Progress) -> Option<Vec<Bucket>> {
    if at.watched_until.is_some() {
        return Some(Vec::new());
    }
    let after = ObjectKey::CutsTwin(at.header.tide, Nonce(u64::MAX));
    let look = move |bucket: Bucket| async move {
        let next = bucket.list_after(Prefix::Copies, after, 1).await?;
        Ok(next.iter().any(|it| it.key.last_cut().is_some()).then_some(bucket))
    };
    let found = timeout(SLOW_READ, ask_majority(places, Kind::List, look)).await.ok()?.ok()?;
    Some(found.into_iter().flatten().collect())
}

/// The answers to `look` from enough places that one of them has each stored batch.
async fn ask_majority<T, F>(
    places: &Places,
    kind: Kind,
    look: impl Fn(Bucket) -> F,
) -> Result<Vec<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let Some(quorum) = places.quorum() else { return Ok(vec![look(places.home().clone()).await?]) };
    let look_in = |place: Place| look(place.bucket().clone());
    let answers = quorum.ask_until(kind, look_in, Answers::are_majority).await?;
    Ok(answers.into_pairs().map(|(_, found)| found).collect())
}

/// Where the batches are that may have the cuts from `next` on: in the listings of `holders`, or else
/// under one of the keys that such a batch can have.
async fn locate_batches(
    places: &Places,
    mut next: TideId,
    holders: &Option<Vec<Bucket>>,
) -> Result<Vec<(Bucket, ObjectKey)>> {
    let mut found = Vec::new();
    for holder in holders.iter().flatten() {
        let listed = holder.list(Prefix::Copies, usize::MAX).await?.into_iter().map(|it| it.key);
        found
            .extend(listed.filter(|key| key.last_cut().is_some()).map(|key| (holder.clone(), key)));
    }
    if holders.is_some() {
        return Ok(found);
    }
    loop {
        let look = move |bucket: Bucket| async move {
            let ends = (next.tide..).take(Cuts::MAX_BATCH).map(|tide| TideId { tide, ..next });
            let probe = async |key| Ok(bucket.head(key).await?.map(|_| (bucket.clone(), key)));
            try_join_all(ends.flat_map(TideId::cuts_keys).map(probe)).await
        };
        found.extend(ask_majority(places, Kind::Read, look).await?.into_iter().flatten().flatten());
        match found.iter().filter_map(|(_, key)| key.last_cut()).max() {
            Some(last) if last >= next.tide => next.tide = last + 1,
            _ => return Ok(found),
        }
    }
}

/// Whether the term may be sealed after `at`, given the `holders` from [`find_later_cuts`].
///
/// If the cuts show that the next slot was filled, its tides are stored again, unless
/// they lack a segment or a seal. Otherwise there is an alarm, and they wait for `repair`.
pub(super) async fn may_seal(
    places: &Places,
    at: &Progress,
    holders: &Option<Vec<Bucket>>,
) -> Result<bool> {
    let next = TideId { term: at.term, tide: at.header.tide + 1 };
    let (mut known, mut last_stored) = (KnownCuts::default(), at.header.tide);
    let reads = locate_batches(places, next, holders).await?.into_iter().map(read_batch);
    let mut batches = stream::iter(reads).buffered(MAX_CONCURRENT_REQUESTS);
    while let Some(batch) = batches.try_next().await? {
        let Some(header) = batch.last().map(Cut::header).transpose()? else { continue };
        let follows_lost_seal = places.quorum().is_none()
            && at.term == at.header.term
            && header.descends_from(at.header.id());
        if header.descends_from(next) || follows_lost_seal {
            last_stored = last_stored.max(header.tide);
        }
        known.extend(batch);
    }
    if last_stored < next.tide {
        return Ok(true);
    }
    let is_lost = match places.quorum() {
        // A silent place may have the tides, whose bytes can differ from the new ones.
        Some(quorum) => {
            confirm_loss(quorum, next).await?
                && quorum.places().iter().all(|it| !it.is_silent(Kind::TideRead))
        }
        None => matches!(restore_slot(places.home(), next, true).await?, FreeSlot::Lost),
    };
    if is_lost {
        known.extend(at.cuts.unpack(at.header.id().key())?);
        rebuild(places, at, &known, last_stored).await?;
    }
    Ok(false)
}

/// The cuts in a batch, if that is intact.
async fn read_batch((bucket, key): (Bucket, ObjectKey)) -> Result<Vec<Cut>> {
    match read_confirmed(&bucket, key, |bytes| Cuts::decode(key, &bytes)).await {
        Ok(None) | Err(Error::Corrupt { .. }) => Ok(Vec::new()),
        Ok(Some((batch, _))) => Ok(batch),
        Err(error) => Err(error),
    }
}

/// Stores all the tides after `at` up to `last` again, or none.
async fn rebuild(places: &Places, at: &Progress, known: &KnownCuts, last: TideNo) -> Result<()> {
    let (mut before, mut tides) = (at.header.clone(), Vec::new());
    for tide in at.header.tide + 1..=last {
        let id = TideId { term: at.term, tide };
        let rebuilt = known.rebuild(&before, id, |slot| read_segment_in(places, slot)).await?;
        let Some((header, bytes)) = rebuilt else { return Ok(()) };
        tides.push((id, bytes));
        before = header;
    }
    tracing::warn!(first = at.header.tide + 1, last, "storing lost tides again from their cuts");
    // The first comes last, or another standby could follow it and seal one of the other slots.
    let (first, bytes) = tides.remove(0);
    let writer = &TideWriter::new(places.clone());
    let store = |(id, bytes)| writer.store(id, bytes, || ()).map(drop);
    stream::iter(tides).for_each_concurrent(MAX_CONCURRENT_REQUESTS, store).await;
    store((first, bytes)).await;
    Ok(())
}
