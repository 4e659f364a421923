//! Giving the places of a quorum of format 4 their marks.

use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_bucket::format::Mark;
use tidemark_bucket::{Error, ObjectKey, Result};

use super::{Place, Quorum, Subset};

/// What one place of format 4 shows of its past.
struct Past {
    /// Its own counter, and its records of the others. All are 0 if it never had any.
    counters: [u64; 3],
    has_manifest: bool,
}

impl Quorum {
    /// Makes each place sound, unless it shows that it has been emptied or rolled back. All must answer,
    /// and no process may run. It may be repeated.
    pub async fn upgrade_marks(&self) -> Result<()> {
        let pasts = try_join_all(self.places().iter().map(|it| self.past_of(it))).await?;
        let is_fit = |&index: &usize| {
            let counter_in = |past: &Past| past.counters.get(index).copied();
            let has_gone_back = pasts.iter().any(|it| counter_in(it) > counter_in(&pasts[index]));
            // Only the manifest vouches for a place that no compactor has given a counter.
            !has_gone_back && (pasts[index].has_manifest || counter_in(&pasts[index]) > Some(0))
        };
        let fit = Vec::from_iter((0..pasts.len()).filter(is_fit));
        if fit.len() >= self.majority() {
            self.begin_marks(Subset::from_iter(fit)).await?;
        }
        let all = self.read_marks().await?;
        let unsound = all.iter().filter(|it| !it.is_sound()).map(|it| it.place().name().to_owned());
        let unsound = Vec::from_iter(unsound);
        if all.len() - unsound.len() < self.majority() {
            return Err(Error::Misconfigured(format!(
                "{} have been emptied or rolled back; check their endpoints, or run `tidemark \
                 repair` with the previous version first",
                unsound.join(" and ")
            )));
        }
        Ok(())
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
