//! Letting a place that is unsound count again in the same list, on an operator's word (rule Q35 in
//! `docs/protocol.md`). No server does this: a request that was under way when the place forgot could
//! count afterwards.
//!
//! The place gets all that it may have acknowledged: each seal, and each entry that the snapshot does
//! not cover. A seal goes into its slot, where it stops the owner, and into the slot's twin. A tide
//! goes only into the twin, where a sealer finds it and no reader takes it for a proof.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{TryStreamExt, stream};
use tidemark_bucket::format::{Manifest, Mark, Seal, Segment, Slot, Tide, may_be_seal};
use tidemark_bucket::{Error, Listed, ObjectKey, Prefix, Result, read_confirmed};
use tokio::time::timeout;

use super::continuity::last_round;
use super::marks::Marks;
use super::{Kind, Place, Quorum, Subset, Unfit};

const COPY_CONCURRENCY: usize = 32;
/// An operator who gives up a place waits this long for it.
pub(super) const LAST_CHANCE: Duration = Duration::from_secs(10);

impl Quorum {
    /// Refills the unsound places if fewer than a majority are sound and answer. That gives up what the
    /// silent one alone has. Returns the places that were refilled.
    pub async fn refill_to_majority(&self) -> Result<Vec<Place>> {
        let unfit = self.unfit_places().await?;
        if unfit.values().all(|&it| it != Unfit::GoneBack) {
            return Ok(Vec::new());
        }
        let all = self.read_patiently().await?;
        let has_majority = all.iter().filter(|it| it.is_sound()).count() >= self.majority();
        if has_majority { Ok(Vec::new()) } else { self.refill(&all).await }
    }

    /// Refills the unsound places from all the others, which loses nothing if no process runs. Returns
    /// the places that were refilled.
    pub async fn refill_at_rest(&self) -> Result<Vec<Place>> {
        let all = self.read_patiently().await?;
        if all.len() == self.places().len() { self.refill(&all).await } else { Ok(Vec::new()) }
    }

    /// Records that this process reaches these `places` at their true addresses.
    pub async fn vouch_for_addresses(&self, places: Subset) -> Result<()> {
        let places = self.places().iter().filter(|it| places.contains(it.index()));
        let addresses = Vec::from_iter(places.filter_map(|it| it.bucket().address_hash()));
        let note = |place: Place| {
            let addresses = addresses.clone();
            let note =
                move |mark: &mut Mark| addresses.iter().for_each(|&it| mark.note_address(it));
            async move { place.update_mark(note).await }
        };
        self.ask_all(Kind::Promise, note).await.map(drop)
    }

    async fn read_patiently(&self) -> Result<Vec<Marks>> {
        let read = |it: &Place| timeout(LAST_CHANCE, Marks::read(it.clone()));
        let all = join_all(self.places().iter().map(read)).await.into_iter().flatten().flatten();
        Marks::judge(all.collect()).await
    }

    /// Leaves out a bucket that a wrong variable may have led to. That is any which has no manifest, if
    /// its address is unknown, or if another has none either.
    async fn refill(&self, all: &[Marks]) -> Result<Vec<Place>> {
        let (mut targets, mut empty) = (Vec::new(), Vec::new());
        for marks in all.iter().filter(|it| !it.is_sound()) {
            match marks.place().bucket().unchecked().head(ObjectKey::Manifest).await? {
                Some(_) => targets.push(marks),
                None => empty.push(marks),
            }
        }
        if let [only] = empty[..] {
            targets.extend(only.has_known_address(all).then_some(only));
        }
        let manifest = self.known_manifest()?;
        let unchecked = |it: &Marks| it.place().with_client(it.place().bucket().unchecked());
        for target in &targets {
            // The twin's swap then fails if the place is emptied once more.
            target.create().await?;
            let place = unchecked(target);
            for source in all.iter().map(unchecked).filter(|it| it.index() != place.index()) {
                copy_slots(&source, &place, &manifest).await?;
            }
            let fence = |mark: &mut Mark| {
                all.iter().flat_map(Marks::intact).for_each(|it| mark.fences.join(&it.fences));
            };
            target.place().readmit(last_round(all) + 1, fence).await?;
        }
        Ok(targets.iter().map(|it| it.place().clone()).collect())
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
    let original = key.original();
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
    let Some(twin) = original.twin() else { return bucket.create(key, bytes).await.map(drop) };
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
        bucket.create_or_get(twin, &bytes).await?;
    }
    Ok(())
}
