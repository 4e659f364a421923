//! Refilling a place that has gone back, so that its answers count again (rule Q28 in
//! `docs/protocol.md`).
//!
//! The place gets all that it may have acknowledged: each seal, each entry that the snapshot does not
//! cover, and the vote. A seal goes into its slot, where it stops the owner, and into the slot's
//! twin. An entry goes only into the twin, where a sealer finds it and no reader takes it for a proof.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{TryStreamExt, stream};
use tidemark_bucket::format::{Manifest, Mark, Seal, Segment, Slot, Tide, may_be_seal};
use tidemark_bucket::{Error, Listed, ObjectKey, Prefix, Result, read_confirmed};
use tokio::time::{sleep, timeout};

use super::continuity::{last_round, raise_counters};
use super::marks::Marks;
use super::place::DOWN_AFTER;
use super::{Place, Quorum, Subset, Unfit};

const COPY_CONCURRENCY: usize = 32;
/// An operator who gives up a place waits this long for it.
const LAST_CHANCE: Duration = Duration::from_secs(10);
/// A refill waits this long for entries that the place had taken, and that are still on their way to
/// another. An owner whose PUTs have taken longer cannot rely on that, and looks again (rule Q28).
pub(super) const REFILL_DELAY: Duration = Duration::from_secs(2);

impl Quorum {
    /// Raises each place's counter, and first refills a place that has gone back. Fails unless all three
    /// answer, since the third may be the only one that shows or has what was lost. Returns the places
    /// that were refilled, and which may still lack files.
    pub async fn keep_continuity(&self) -> Result<Subset> {
        self.admit_emptied_place().await?;
        let all = self.read_marks().await?;
        let (raised, refilled) = futures::join!(raise_counters(&all), self.refill(&all));
        raised?;
        Ok(refilled?.iter().map(Place::index).collect())
    }

    /// Takes a bucket that shows nothing of the database for a place that has been emptied, so that it
    /// can be refilled (rule Q29). Not if it is in the store of another place, or if two show nothing:
    /// that is what wrong variables look like. Returns the places that did not answer in time.
    pub async fn admit_emptied_place(&self) -> Result<Vec<&Place>> {
        let asks = self.places().iter().map(|it| timeout(DOWN_AFTER, it.bucket().shows_database()));
        let shown = join_all(asks).await;
        let silent = Vec::from_iter(self.places().iter().filter(|it| shown[it.index()].is_err()));
        let empty = self.places().iter().filter(|it| matches!(shown[it.index()], Ok(Ok(false))));
        let [place] = Vec::from_iter(empty)[..] else { return Ok(silent) };
        let (known, _) = place.bucket().known_manifest().ok_or(Error::NoDatabase)?;
        let Some(list) = known.places.at(self.version) else { return Ok(silent) };
        let others = list.quorum.iter().filter(|it| it.name != place.name());
        let strayed = try_join_all(others.map(|it| place.bucket().may_have_strayed_to(it))).await?;
        if !strayed.contains(&true) {
            place.bucket().trust_as_place();
        }
        Ok(silent)
    }

    /// Refills each place that has gone back, from all that answer.
    pub async fn catch_up(&self) -> Result<()> {
        if self.unfit_places().await?.values().any(|&it| it == Unfit::GoneBack) {
            self.refill(&self.read_patiently().await).await?;
        }
        Ok(())
    }

    /// Does that only if a place does not answer, and so gives up what that alone has. Returns the
    /// places that were refilled.
    pub async fn catch_up_without_third(&self) -> Result<Vec<Place>> {
        if self.unfit_places().await?.values().all(|&it| it != Unfit::GoneBack) {
            return Ok(Vec::new());
        }
        let all = self.read_patiently().await;
        if all.len() < self.places().len() { self.refill(&all).await } else { Ok(Vec::new()) }
    }

    async fn read_patiently(&self) -> Vec<Marks> {
        let read = |it: &Place| timeout(LAST_CHANCE, Marks::read(it.clone()));
        join_all(self.places().iter().map(read)).await.into_iter().flatten().flatten().collect()
    }

    async fn refill(&self, all: &[Marks]) -> Result<Vec<Place>> {
        let mut refilled = Vec::new();
        for marks in all.iter().filter(|it| !it.is_whole()) {
            self.advance(marks, all).await?;
            refilled.push(marks.place().clone());
        }
        Ok(refilled)
    }

    async fn advance(&self, marks: &Marks, all: &[Marks]) -> Result<()> {
        let place = marks.place();
        place.bucket().head(ObjectKey::Manifest).await?;
        tracing::warn!(place = place.name(), "a place has gone back, and is being refilled");
        // Marks that stayed absent could not show that the place is emptied once more.
        marks.create().await?;
        sleep(REFILL_DELAY).await;
        let manifest = self.own().bucket().manifest().await?.value;
        // A rollback of all places must not be healed over.
        self.check_votes().await.or_else(|it| if it.is_fatal() { Err(it) } else { Ok(()) })?;
        for source in all.iter().map(Marks::place).filter(|it| it.index() != place.index()) {
            copy_slots(source, place, &manifest).await?;
            self.copy_vote(source, place).await?;
        }
        place.bucket().publish_manifest(&manifest).await?;
        let admit = |mark: &mut Mark| {
            all.iter().flat_map(Marks::intact).for_each(|other| mark.fences.join(&other.fences));
            mark.raise(place.index(), last_round(all) + 1);
        };
        place.update_mark(admit).await.map(drop)
    }
}

/// Gives `place` the seals of `source`, and its entries that the snapshot of `manifest` lacks.
async fn copy_slots(source: &Place, place: &Place, manifest: &Manifest) -> Result<()> {
    let is_needed = |object: &Listed| match object.key.original() {
        ObjectKey::Segment(_) | ObjectKey::Tide(..) if may_be_seal(object.size) => true,
        ObjectKey::Segment(position) => !manifest.header.vector.includes(position),
        ObjectKey::Tide(_, tide) | ObjectKey::TideCopy(tide, _) => tide > manifest.header.tide,
        _ => false,
    };
    for folder in [Prefix::Logs, Prefix::Tides, Prefix::Copies] {
        let lists = [source, place].map(|it| it.bucket().list(folder, usize::MAX));
        let listed = try_join_all(lists).await?;
        let held = BTreeSet::from_iter(listed[1].iter().map(|it| (it.key, it.size)));
        let lacking =
            listed[0].iter().filter(|it| is_needed(it) && !held.contains(&(it.key, it.size)));
        let keys = stream::iter(Vec::from_iter(lacking.map(|it| Ok(it.key))));
        keys.try_for_each_concurrent(COPY_CONCURRENCY, |key| copy(source, place, key)).await?;
    }
    Ok(())
}

async fn copy(source: &Place, place: &Place, key: ObjectKey) -> Result<()> {
    let [original, twin] = key.original().with_twin();
    let is_seal = |bytes| match original {
        ObjectKey::Tide(term, tide) | ObjectKey::TideCopy(tide, term) => {
            Slot::<Tide>::decode(ObjectKey::Tide(term, tide), bytes)
                .map(|it| matches!(it, Slot::Sealed(_)))
        }
        _ => Slot::<Segment>::decode(original, bytes).map(|it| matches!(it, Slot::Sealed(_))),
    };
    let (is_seal, bytes) = match read_confirmed(source.bucket(), key, is_seal).await {
        Ok(Some(found)) => found,
        // It has been swept, or the other object of its place stands for it.
        Ok(None) | Err(Error::Corrupt { .. }) => return Ok(()),
        Err(error) => return Err(error),
    };
    let (bucket, is_small) = (place.bucket(), |it: &Bytes| may_be_seal(it.len() as u64));
    let held = bucket.create_or_get(if is_seal { original } else { twin }, &bytes).await?;
    // An owner or a sealer has come since the place went back. The place must then have both.
    let is_kept_out = match is_seal {
        true => !is_small(&held),
        // What is in the twin may be damaged, so it is not copied.
        false if is_small(&held) && !matches!(original, ObjectKey::TideCopy(..)) => {
            is_small(&bucket.create_or_get(original, &Seal::FINAL.encode(original)).await?)
        }
        false => is_small(&held),
    };
    if is_kept_out {
        bucket.put(twin, bytes).await?;
    } else if is_seal {
        // A deletion that is still going on has passed the twins, but will reach the slot.
        bucket.create_or_get(twin, &bytes).await?;
    }
    Ok(())
}
