//! Whether another place is ahead of the home, or has succeeded it (rule M7 in `docs/protocol.md`).
//!
//! Generations do not show that, since a home that went back soon reaches the same numbers again. The
//! evidence is a tide that has counted, and that is not in the home's chain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use tidemark_bucket::format::{Entry, Manifest, PlaceInfo, Tide, TideHeader, TideId, may_be_seal};
use tidemark_bucket::{Bucket, ObjectKey, Prefix, Result};

use super::Objection;
use super::survey::Allowance;
use crate::Root;

/// From this many objects on, a listing has several pages, and each page has its own time.
const MIN_LONG_LISTING: usize = 1000;

/// A home or a place of a quorum, and a manifest that it had before any other place was read.
#[derive(Clone, Copy)]
pub struct Baseline<'a> {
    /// A client of that place.
    pub bucket: &'a Bucket,
    /// That manifest.
    pub manifest: &'a Manifest,
}

impl Baseline<'_> {
    /// What speaks against the baseline in `place`, whose client is `other` and which has `root`.
    pub async fn compare(
        &self,
        place: &PlaceInfo,
        other: &Bucket,
        root: &Root,
    ) -> Result<Option<Objection>> {
        self.compare_within(place, other, root, &Allowance::required()).await
    }

    /// As [`Self::compare`]. It fails once the requests to `other` have used up their `allowance`.
    pub(super) async fn compare_within(
        &self,
        place: &PlaceInfo,
        other: &Bucket,
        root: &Root,
        allowance: &Allowance,
    ) -> Result<Option<Objection>> {
        let by_root = self.compare_root(place, root).await?;
        let is_mirror = matches!(root, Root::Mirror(it) if it.value.database == self.manifest.database)
            || root.database().is_none();
        if by_root.is_some() || !is_mirror || self.manifest.places.is_quorum() {
            return Ok(by_root);
        }
        let ahead = self.if_ahead(self.last_tides(other, allowance).await?).await?;
        Ok((!ahead.is_empty()).then(|| Objection::TidesAhead(place.clone())))
    }

    /// The last tide of each term in `mirror`, if they show a tide that has counted and that the home lacks.
    pub async fn tides_ahead(&self, mirror: &Bucket) -> Result<Vec<Arc<TideHeader>>> {
        self.if_ahead(self.last_tides(mirror, &Allowance::required()).await?).await
    }

    async fn if_ahead(&self, last: Vec<Arc<TideHeader>>) -> Result<Vec<Arc<TideHeader>>> {
        let counted =
            |last: &[Arc<TideHeader>]| Vec::from_iter(last.iter().filter_map(|it| counted_by(it)));
        if !self.lacks_any(&counted(&last)).await? {
            return Ok(Vec::new());
        }
        let kept = Box::pin(self.without_given_up(last)).await?;
        Ok(if self.lacks_any(&counted(&kept)).await? { kept } else { Vec::new() })
    }

    /// Those of a mirror's `last` tides that `repair` has not given up. It does that on the operator's
    /// word, and leaves them in the mirrors. Its reports stay for ever, so each explains only its own loss.
    async fn without_given_up(&self, last: Vec<Arc<TideHeader>>) -> Result<Vec<Arc<TideHeader>>> {
        let (home, ours) =
            (self.bucket.for_database(self.manifest.database), &self.manifest.header);
        let listed = home.list(Prefix::Copies, usize::MAX).await?.into_iter().map(|it| it.key);
        let reports = listed.filter(|key| matches!(key, ObjectKey::LossReport(_)));
        let reports = try_join_all(Vec::from_iter(reports.map(|key| home.get(key)))).await?;
        let losses = reports.iter().flatten().filter_map(|it| GivenUp::in_report(it));
        let (losses, mut kept) = (BTreeSet::from_iter(losses), Vec::new());
        for header in last {
            let mut is_explained = false;
            for loss in &losses {
                is_explained |= match *loss {
                    GivenUp::OtherHistory => header.diverges_from(ours),
                    // The home went on from there in a new term, whose first tide the mirror's chain lacks.
                    GivenUp::TidesFrom(tide) => {
                        match header.term_of(tide).map(|term| TideId { term, tide }) {
                            // A chain that follows the snapshot has forgotten all that the snapshot has.
                            Some(first) if tide <= ours.tide => !ours.descends_from(first),
                            Some(first) => home.head(first.key()).await?.is_none_or(may_be_seal),
                            None => false,
                        }
                    }
                };
            }
            kept.extend((!is_explained).then_some(header));
        }
        Ok(kept)
    }

    /// As [`Self::compare`], without a look at the tides. While all is well this sends nothing, unless
    /// `root` has a later snapshot than the baseline.
    pub(crate) async fn compare_root(
        &self,
        place: &PlaceInfo,
        root: &Root,
    ) -> Result<Option<Objection>> {
        if succession(self.manifest, place, root).is_some() {
            // The change may have come after the baseline was read.
            return Ok(self.read_again().await?.and_then(|now| succession(&now, place, root)));
        }
        let snapshot = match root {
            Root::Mirror(it) if !self.manifest.places.is_quorum() => it.value.snapshot.as_ref(),
            _ => None,
        };
        let own = snapshot.filter(|it| it.database == self.manifest.database);
        let counted = Vec::from_iter(own.map(|it| it.header.id()));
        let is_ahead = self.lacks_any(&counted).await?;
        Ok(is_ahead.then(|| Objection::SnapshotAhead(place.clone())))
    }

    /// The last tide of each term in `mirror`.
    async fn last_tides(
        &self,
        mirror: &Bucket,
        allowance: &Allowance,
    ) -> Result<Vec<Arc<TideHeader>>> {
        let mirror = &mirror.for_database(self.manifest.database);
        let (mut last_of, mut listing) = (BTreeMap::new(), mirror.listing(Prefix::Tides));
        let mut listed = 0;
        while let Some(page) = allowance.spend(listing.next_page()).await? {
            listed += page.len();
            if listed >= MIN_LONG_LISTING {
                allowance.renew();
            }
            for object in page {
                if let ObjectKey::Tide(term, tide) = object.key {
                    let last = last_of.entry(term).or_insert(tide);
                    *last = tide.max(*last);
                }
            }
        }
        let read = |(term, tide)| async move {
            let key = TideId { term, tide }.key();
            let found = mirror.get(key).await?.and_then(|bytes| Tide::decode(key, bytes).ok());
            Result::<_>::Ok(found.map(|it| it.header))
        };
        let reads = try_join_all(Vec::from_iter(last_of.into_iter().map(read)));
        let found = allowance.spend(reads).await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// Whether the home's chain lacks one of the `counted` tides.
    async fn lacks_any(&self, counted: &[TideId]) -> Result<bool> {
        let home = self.bucket.for_database(self.manifest.database);
        let mut lacking = Vec::new();
        for &id in counted.iter().filter(|&&id| self.manifest.header.rules_out(id)) {
            if self.manifest.header.conflicts_with(id)
                || home.head(id.key()).await?.is_none() && home.head(id.copy_key()).await?.is_none()
            {
                lacking.push(id);
            }
        }
        if lacking.is_empty() {
            return Ok(false);
        }
        // The manifest is read last, so it covers each tide that was swept meanwhile.
        let copies = home.list(Prefix::Copies, usize::MAX).await?;
        let Some(now) = self.read_again().await? else { return Ok(false) };
        // With a newer copy only the manifest has gone back, which stops every process (rule X5).
        let is_newer = |key| matches!(key, ObjectKey::ManifestCopy(it) if it > now.generation);
        Ok(!copies.iter().any(|it| is_newer(it.key))
            && lacking.iter().any(|&id| now.header.rules_out(id)))
    }

    /// The baseline's manifest as it is now, unless its home has moved.
    async fn read_again(&self) -> Result<Option<Manifest>> {
        Ok(match Root::read(self.bucket).await? {
            Root::Home(now) if now.database == self.manifest.database => Some(*now),
            Root::Mirror(it) if it.value.is_former_home() => None,
            _ => Some(self.manifest.clone()),
        })
    }
}

/// The tide that `header` acknowledges.
fn counted_by(header: &TideHeader) -> Option<TideId> {
    let tide = header.acknowledged;
    Some(TideId { term: header.term_of(tide)?, tide })
}

/// The tides that a repair has given up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum GivenUp {
    /// This one, and all that followed it.
    TidesFrom(u64),
    /// Those that had forked from the history which it kept.
    OtherHistory,
}

impl GivenUp {
    /// Released programs have stored reports with these words.
    fn in_report(report: &[u8]) -> Option<Self> {
        let text = String::from_utf8_lossy(report);
        if let Some((_, rest)) = text.split_once("\n  Lost: tides ") {
            return rest.split_once(' ')?.0.parse().ok().map(Self::TidesFrom);
        }
        let plans = ["put back the manifest's copy", "delete the objects of that history"];
        plans.iter().any(|it| text.contains(it)).then_some(Self::OtherHistory)
    }
}

/// How the `root` of `place` shows that the list of `manifest` has been succeeded.
fn succession(manifest: &Manifest, place: &PlaceInfo, root: &Root) -> Option<Objection> {
    let (ours, theirs) = (&manifest.places, root.places()?);
    let is_later = theirs.version > ours.version;
    if root.database() != Some(manifest.database) {
        let is_promoted = is_later || theirs.home.as_ref() == Some(place);
        return is_promoted.then(|| Objection::Taken(place.clone()));
    }
    // A process follows a move to a quorum, and from one.
    let home = theirs.home.as_ref().filter(|_| is_later && !ours.is_quorum())?;
    match root {
        Root::Mirror(it) if !it.value.is_former_home() => {
            let is_ours = ours.home.as_ref().is_some_and(|it| it.url == home.url);
            (!is_ours).then(|| Objection::Taken(place.clone()))
        }
        _ => Some(Objection::Promoted(home.clone())),
    }
}
