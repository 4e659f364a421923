//! Giving the places of a quorum of format 4 their marks.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tidemark_bucket::format::Mark;
use tidemark_bucket::{Error, ObjectKey, Result};
use tokio::time::timeout;

use super::continuity::{last_round, raise_counters};
use super::refill::LAST_CHANCE;
use super::{Place, Quorum, Subset};

/// What one place of format 4 shows of its past.
struct Past {
    /// Its own counter, and its records of the others. All are 0 if it never had any.
    counters: [u64; 3],
    has_manifest: bool,
}

impl Quorum {
    /// Makes each place sound that answers, unless it shows that it has been emptied or rolled back.
    /// Fails if those are no majority. It may be repeated.
    pub async fn upgrade_marks(&self) -> Result<()> {
        let reads = self.places().iter().map(|it| timeout(LAST_CHANCE, self.past_of(it)));
        let pasts = Vec::from_iter(join_all(reads).await.into_iter().map(|it| it.ok()?.ok()));
        let is_fit = |&index: &usize| {
            let Some(own) = &pasts[index] else { return false };
            let has_gone_back =
                pasts.iter().flatten().any(|it| it.counters[index] > own.counters[index]);
            // Only the manifest vouches for a place that no compactor has given a counter.
            !has_gone_back && (own.has_manifest || own.counters[index] > 0)
        };
        let (fit, unfit): (Vec<_>, Vec<_>) = (0..pasts.len()).partition(is_fit);
        let places = Subset::from_iter(fit.iter().copied());
        if fit.len() < self.majority() {
            let names = Vec::from_iter(unfit.iter().map(|&it| self.places()[it].name()));
            return Err(Error::Misconfigured(format!(
                "{} do not answer, or have been emptied or rolled back; check their variables, or \
                 run `tidemark repair` with the previous version first",
                names.join(" and ")
            )));
        }
        self.begin_marks(places).await?;
        self.revoke_marks(places, &unfit).await?;
        // A compactor can then replace the others, unless a wrong endpoint may have led to an empty one.
        let is_empty = |index: usize| pasts[index].as_ref().is_some_and(|it| !it.has_manifest);
        self.vouch_for_addresses((0..pasts.len()).filter(|&it| !is_empty(it)).collect()).await
    }

    /// Makes these places unsound, so that a compactor replaces them. The others must be a majority.
    pub async fn revoke_places(&self, unfit: &[usize]) -> Result<()> {
        let fit = (0..self.places().len()).filter(|it| !unfit.contains(it));
        self.revoke_marks(fit.collect(), unfit).await
    }

    /// An unfinished upgrade may have made the `unfit` places sound, and the old program gone on since.
    /// So the `fit` ones record a higher counter for each than it can have.
    async fn revoke_marks(&self, fit: Subset, unfit: &[usize]) -> Result<()> {
        let all = self.read_marks(fit).await?;
        let marked =
            Vec::from_iter(unfit.iter().filter(|&&it| self.places()[it].view().record() > 0));
        if marked.is_empty() {
            return Ok(());
        }
        if all.iter().filter(|it| it.is_sound()).count() < self.majority() {
            let why = "the upgrade has left one place out, so both others must answer";
            return Err(Error::Unreachable(why.into()));
        }
        // A place is at most one round ahead of the others.
        let beyond = last_round(&all) + 2;
        let revoke = |mark: &mut Mark| marked.iter().for_each(|&&it| mark.raise(it, beyond));
        try_join_all(Vec::from_iter(all.iter().map(|it| it.place().update_mark(revoke)))).await?;
        raise_counters(&self.read_marks(fit).await?).await
    }

    async fn past_of(&self, place: &Place) -> Result<Past> {
        let bucket = place.bucket().unchecked();
        let has_manifest = bucket.head(ObjectKey::Manifest).await?.is_some();
        let mut counters = [0; 3];
        for key in ObjectKey::Continuity(self.version).with_twin() {
            let decode = |bytes: &Bytes| Mark::decode_format_4(self.version, bytes);
            let found = bucket.get_versioned(key).await?;
            let held = bucket.decode_or_confirm_damage(key, found, decode).await?;
            let held = held.and_then(|it| it.value).unwrap_or_default();
            counters = std::array::from_fn(|index| counters[index].max(held[index]));
        }
        Ok(Past { counters, has_manifest })
    }
}
