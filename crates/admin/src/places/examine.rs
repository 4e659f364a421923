//! Testing a new list of places, without changing anything.
//!
//! A URL does not identify a bucket: two can lead to the same one, and one can lead to two through
//! different endpoints. So each bucket gets a scratch object, and the others are asked for it.

use std::fmt::Display;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tidemark_bucket::format::{Manifest, PlaceInfo, PlaceList};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Revision, prove_store};
use tidemark_places::{Baseline, Places, Root};
use tokio::time::timeout;

use crate::{Error, Result};

/// A mirror that stays in the list may be down, and must not prevent a change to another.
const KEPT_MIRROR_TIMEOUT: Duration = Duration::from_secs(3);

/// Emptying a mirror must be harmless, so nothing else may lie below it, or around it.
const NEEDS_OWN_PREFIX: &str = "each place needs an empty prefix of its own";

/// A list that has passed every test.
pub(super) struct Examined {
    pub list: PlaceList,
    /// Each has the revision of its manifest, if that names another home.
    pub new_mirrors: Vec<(PlaceInfo, Bucket, Option<Revision>)>,
}

/// A place of the new list that is not among the mirrors yet.
pub(super) struct Candidate<'a> {
    pub place: &'a PlaceInfo,
    pub bucket: Bucket,
    /// Whether the bucket has the database's manifest.
    pub is_home: bool,
    root: Root,
    scratch: ObjectKey,
}

/// Tests the places `wanted`, for the database whose manifest is `old`.
pub(super) async fn examine(
    places: &Places,
    old: &Manifest,
    wanted: &[PlaceInfo],
) -> Result<Examined> {
    check_list(wanted).map_err(Error::BadPlaces)?;
    // The mirrors of the original are new to a copy, whose home has another URL.
    let is_copy =
        old.places.home.as_ref().is_some_and(|home| wanted.iter().all(|it| it.url != home.url));
    let (kept, new): (Vec<_>, Vec<_>) =
        wanted.iter().partition(|it| !is_copy && old.places.mirrors.contains(it));
    let opened =
        Vec::from_iter(new.into_iter().map(|it| Candidate::open(places, it, old.database)));
    let candidates = try_join_all(opened).await?;
    let Some(home) = candidates.iter().find(|it| it.is_home) else {
        let known = old.places.home.as_ref().map_or_else(String::new, |it| format!(", {it}"));
        let why = format!("the list must include the home{known}; `places promote` moves it");
        return Err(Error::BadPlaces(why));
    };
    let distinct = check_distinct(places, home, &candidates, &kept).await;
    join_all(Vec::from_iter(candidates.iter().map(Candidate::delete_scratch))).await;
    distinct?;
    // Each test runs to its end, so that it deletes its objects.
    let new = Vec::from_iter(candidates.iter().filter(|it| !it.is_home));
    let proofs = join_all(Vec::from_iter(new.iter().map(|it| it.prove()))).await;
    proofs.into_iter().collect::<Result<()>>()?;

    let mut mirrors = Vec::from_iter(wanted.iter().filter(|&it| it != home.place).cloned());
    mirrors.sort_by(|a, b| a.name.cmp(&b.name));
    let mut list = PlaceList { home: Some(home.place.clone()), mirrors, ..old.places.clone() };

    let manifest = &Manifest { places: list.clone(), ..old.clone() };
    let (baseline, mut new_mirrors) = (Baseline { bucket: &home.bucket, manifest }, Vec::new());
    list.version += u32::from(is_copy);
    for Candidate { place, bucket, root, .. } in new {
        if let Some(objection) = baseline.compare(place, bucket, root).await? {
            return Err(unfit(place, format!("{objection}. A new mirror needs an empty prefix")));
        }
        let of_other_home = match root {
            Root::Mirror(it) if it.value.places.home.iter().all(|it| it.url != home.place.url) => {
                // The later version tells that home that it has been succeeded.
                list.version = list.version.max(it.value.places.version + 1);
                Some(it.revision.clone())
            }
            _ => None,
        };
        new_mirrors.push(((*place).clone(), bucket.clone(), of_other_home));
    }
    Ok(Examined { list, new_mirrors })
}

/// The error for a `place` that cannot be used.
pub(super) fn unfit(place: &PlaceInfo, why: impl Display) -> Error {
    Error::BadPlaces(format!("cannot use {place}: {why}"))
}

fn check_list(wanted: &[PlaceInfo]) -> Result<(), String> {
    if wanted.len() > PlaceList::MAX_MIRRORS + 1 {
        return Err(format!("a database may have {} mirrors at most", PlaceList::MAX_MIRRORS));
    }
    for (at, place) in wanted.iter().enumerate() {
        PlaceInfo::check_name(&place.name)?;
        if wanted[..at].iter().any(|other| other.name == place.name) {
            return Err(format!("two places are named {}", place.name));
        }
        if let Some(outer) = wanted.iter().find(|it| place.url.starts_with(&format!("{}/", it.url)))
        {
            return Err(format!("{place} lies inside {outer}; {NEEDS_OWN_PREFIX}"));
        }
    }
    Ok(())
}

/// Stores the scratch object of each of `candidates`, and fails if two of them are one bucket.
pub(super) async fn check_separate(candidates: &[Candidate<'_>]) -> Result<()> {
    for (at, Candidate { place, bucket, scratch, .. }) in candidates.iter().enumerate() {
        bucket.put(*scratch, "place".into()).await.map_err(|error| unfit(place, error))?;
        for other in &candidates[..at] {
            if other.bucket.head(*scratch).await.map_err(|it| unfit(other.place, it))?.is_some() {
                return Err(same_bucket(place, other.place));
            }
        }
    }
    Ok(())
}

fn same_bucket(place: &PlaceInfo, other: &PlaceInfo) -> Error {
    unfit(place, format!("it is the same bucket as {other}"))
}

/// Fails if two places are one bucket, or if `home` is only a copy of the home.
async fn check_distinct(
    places: &Places,
    home: &Candidate<'_>,
    candidates: &[Candidate<'_>],
    kept: &[&PlaceInfo],
) -> Result<()> {
    check_separate(candidates).await?;
    for Candidate { place, scratch, .. } in candidates {
        for &other in kept {
            let ask = async { places.connect(other)?.head(*scratch).await };
            if *place != home.place
                && let Ok(Ok(Some(_))) = timeout(KEPT_MIRROR_TIMEOUT, ask).await
            {
                return Err(same_bucket(place, other));
            }
        }
    }
    match places.home().head(home.scratch).await? {
        Some(_) => candidates.iter().find(|it| it.is_home && it.place != home.place),
        None => Some(home),
    }
    .map_or(Ok(()), |copy| {
        Err(unfit(copy.place, format!("it holds a copy of the home; {NEEDS_OWN_PREFIX}. To go on from a copy, give it as --bucket")))
    })
}

/// The URL of a home or a mirror that `place` lies inside. A policy may forbid a look there.
pub(crate) async fn enclosing_place(places: &Places, place: &PlaceInfo) -> Option<String> {
    let mut url = place.url.as_str();
    while let Some((parent, _)) = url.rsplit_once('/').filter(|(it, _)| it.contains("://")) {
        url = parent;
        let outer = PlaceInfo { name: place.name.clone(), url: url.into() };
        let root = Root::read(&places.connect(&outer).ok()?).await;
        if root.is_ok_and(|root| root.database().is_some()) {
            return Some(outer.url);
        }
    }
    None
}

/// Describes an object in `bucket` that no interrupted run for `database` can have left.
async fn foreign_object(bucket: &Bucket, database: Nonce) -> Result<Option<String>, BucketError> {
    let is_foreign = |name: &str| match ObjectKey::parse_stored(name) {
        Some((Some(id), ObjectKey::File(_))) => id != database,
        Some((Some(id), key)) if matches!(key.original(), ObjectKey::Mark(_)) => id != database,
        Some((_, ObjectKey::Scratch(_) | ObjectKey::Manifest)) => false,
        _ => true,
    };
    Ok(bucket.find_object(is_foreign).await?.map(|name| format!("it has the object {name:?}")))
}

impl<'a> Candidate<'a> {
    /// Fails unless the bucket is empty, or belongs to `database`. Writes nothing.
    pub async fn open(places: &Places, place: &'a PlaceInfo, database: Nonce) -> Result<Self> {
        let failed = |error: BucketError| {
            let prefix = PlaceInfo::variable_prefix(&place.name);
            let error = error.at_first_contact();
            unfit(place, format!("{error}. Its own endpoint and credentials go in {prefix}*"))
        };
        let bucket = places.connect(place).map_err(|error| unfit(place, error))?;
        let root = Root::read(&bucket).await.map_err(failed)?;
        let obstacle = match &root {
            Root::Unreadable(..) => Some("its object `manifest` cannot be read".into()),
            Root::Missing => match enclosing_place(places, place).await {
                Some(url) => Some(format!("it lies inside {url}, which belongs to a database")),
                None => foreign_object(&bucket, database).await.map_err(failed)?,
            },
            _ if root.database() != Some(database) => Some("it belongs to another database".into()),
            Root::Mirror(it) if it.value.is_former_home() => Some("it is a former home".into()),
            Root::Home(_) | Root::Mirror(_) => None,
        };
        if let Some(why) = obstacle {
            return Err(unfit(place, format!("{why}; {NEEDS_OWN_PREFIX}")));
        }
        let scratch = ObjectKey::Scratch(places.env().random());
        Ok(Self { place, bucket, is_home: matches!(root, Root::Home(_)), root, scratch })
    }

    /// Fails if the bucket has slots or votes, as a copy of a place has. They may be of another history.
    pub async fn check_unused(&self, database: Nonce) -> Result<()> {
        match foreign_object(&self.bucket, database).await.map_err(|it| unfit(self.place, it))? {
            Some(why) => Err(unfit(self.place, format!("{why}; {NEEDS_OWN_PREFIX}"))),
            None => Ok(()),
        }
    }

    pub async fn prove(&self) -> Result<()> {
        prove_store(&self.bucket, &[]).await.map_err(|error| unfit(self.place, error))
    }

    pub async fn delete_scratch(&self) {
        self.bucket.delete(&[self.scratch]).await.ok();
    }
}
