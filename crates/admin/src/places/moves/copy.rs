//! Copying what a place that leaves may be one of only two to have: files, seals and stranded segments.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{File, Manifest, PlaceInfo, PlaceList, Seal};
use tidemark_bucket::{Bucket, Error as BucketError, ObjectKey, Prefix};
use tidemark_log::is_exactly_seal;
use tidemark_places::{ANSWER_TIMEOUT, Places, majority};
use tokio::time::{Instant, timeout};

use crate::places::promote::{COPY_CONCURRENCY, named_files, sizes_in};
use crate::stranded::copy_stranded;
use crate::{Progress, Result};

/// Each copy holds a whole file in memory.
const FILE_CONCURRENCY: usize = 16;
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// A place that answers, and the manifest that it has.
pub(super) struct Reached<'a> {
    pub place: &'a PlaceInfo,
    bucket: Bucket,
    pub manifest: Option<Arc<Manifest>>,
}

/// Those of the places in `list` that answer and are sound, nearest first.
pub(super) async fn reach<'a>(places: &Places, list: &'a [PlaceInfo]) -> Vec<Reached<'a>> {
    let ask = async |place: &'a PlaceInfo| {
        let connect = || Some(places.connect(place).ok()?.sharing_database_with(places.home()));
        let bucket = places.client_in_quorum(place).or_else(connect)?;
        let manifest = timeout(ANSWER_TIMEOUT, bucket.published_manifest()).await.ok()?.ok()?;
        // A place that was rolled back still shows a manifest.
        timeout(ANSWER_TIMEOUT, bucket.check_identity()).await.ok()?.ok()?;
        Some(Reached { place, bucket, manifest })
    };
    let answers = join_all(Vec::from_iter(list.iter().map(ask))).await;
    let mut reached = Vec::from_iter(answers.into_iter().flatten());
    reached.sort_by_cached_key(|it| it.bucket.min_rtt());
    reached
}

fn require_majority<T>(reached: &[T], list: &[PlaceInfo]) -> Result<()> {
    match reached.len() >= majority(list.len()) {
        true => Ok(()),
        false => Err(BucketError::Unreachable("no two of its places answer".into()).into()),
    }
}

/// Gives each place of `to` that answers every file that `manifest` names. Two must answer. The files
/// come from those places, or from the `old` ones.
pub(in crate::places) async fn copy_files(
    places: &Places,
    manifest: &Manifest,
    old: &PlaceList,
    to: &[PlaceInfo],
    progress: &dyn Progress,
) -> Result<()> {
    let all = Vec::from_iter(old.iter().filter(|it| !to.contains(it)).chain(to).cloned());
    let sources = reach(places, &all).await;
    let targets = Vec::from_iter(sources.iter().filter(|it| to.contains(it.place)));
    require_majority(&targets, to)?;
    let files = named_files(places, manifest).await?;
    let sizes = try_join_all(Vec::from_iter(targets.iter().map(|it| sizes_in(&it.bucket)))).await?;

    let (mut copies, mut total) = (Vec::new(), 0);
    for file in &files {
        let lacking =
            targets.iter().zip(&sizes).filter(|it| it.1.get(&file.key()) != Some(&file.size()));
        let lacking = Vec::from_iter(lacking.map(|(target, _)| &target.bucket));
        if !lacking.is_empty() {
            total += file.size();
            copies.push(copy_file(places, file, &sources, lacking));
        }
    }
    progress.begin("copying", Some(total));
    let mut copies = stream::iter(copies).buffer_unordered(FILE_CONCURRENCY);
    let (mut done, mut reported_at) = (0, Instant::now());
    while let Some(size) = copies.try_next().await? {
        progress.advance(size);
        done += size;
        if reported_at.elapsed() >= REPORT_INTERVAL {
            reported_at = Instant::now();
            progress.report(&format!("Copied {} of {}.", ByteSize(done), ByteSize(total)));
        }
    }
    Ok(())
}

/// Returns the size of `file`.
async fn copy_file(
    places: &Places,
    file: &File,
    sources: &[Reached<'_>],
    to: Vec<&Bucket>,
) -> Result<u64> {
    let (key, mut failure) = (file.key(), BucketError::lost(file.key()));
    for source in sources {
        match source.bucket.get_file(file, key).await {
            Ok(Some(found)) if found.checked.is_ok() => {
                try_join_all(Vec::from_iter(to.iter().map(|it| it.put(key, found.bytes.clone()))))
                    .await?;
                return Ok(file.size());
            }
            Ok(_) => {}
            Err(error) => failure = error,
        }
    }
    // A merge may have replaced the file meanwhile.
    let newest = places.home().manifest().await?.value;
    places.home().named_file(&newest, key).map_or(Ok(file.size()), |_| Err(failure.into()))
}

/// Puts each seal of the `old` places that `manifest` covers in those of them that stay. Any two of
/// the old places then stop a paused writer, whatever becomes of the one that leaves.
pub(super) async fn copy_seals(
    places: &Places,
    manifest: &Arc<Manifest>,
    old: &PlaceList,
) -> Result<()> {
    let reached = reach(places, &old.quorum).await;
    require_majority(&reached, &old.quorum)?;
    let held = try_join_all(Vec::from_iter(reached.iter().map(|it| seals_in(&it.bucket)))).await?;
    let slots = held.iter().flatten().map(|it| it.original());
    let all = BTreeSet::from_iter(slots.filter(|&it| manifest.has_ended(it)));
    for (Reached { place, bucket, .. }, held) in reached.iter().zip(&held) {
        if manifest.places.quorum.contains(place) {
            // A place gets the manifest that covers a slot before it loses what that holds (rule Q13).
            bucket.publish_manifest(manifest).await?;
            let puts = all.difference(held).map(|&key| bucket.put(key, Seal::FINAL.encode(key)));
            let puts = stream::iter(Vec::from_iter(puts)).buffer_unordered(COPY_CONCURRENCY);
            puts.try_collect::<()>().await?;
        }
    }
    Ok(())
}

/// Gives the places that had no say in the `old` list its stranded segments, which a single place may have.
pub(super) async fn copy_kept_writes(
    places: &Places,
    manifest: &Manifest,
    old: &PlaceList,
) -> Result<()> {
    let deciding = Vec::from_iter(old.home.iter().chain(&old.quorum).cloned());
    let new =
        Vec::from_iter(manifest.places.quorum.iter().filter(|it| !deciding.contains(it)).cloned());
    if new.is_empty() {
        return Ok(());
    }
    let sources = Vec::from_iter(reach(places, &deciding).await.into_iter().map(|it| it.bucket));
    for target in reach(places, &new).await {
        copy_stranded(&sources, &target.bucket, manifest, &manifest.header).await?;
    }
    Ok(())
}

/// The slots, and the twins of slots, in which `bucket` has a seal.
async fn seals_in(bucket: &Bucket) -> Result<BTreeSet<ObjectKey>> {
    let mut seals = BTreeSet::new();
    for folder in [Prefix::Logs, Prefix::Tides, Prefix::Copies] {
        let mut listing = bucket.listing(folder);
        while let Some(page) = listing.next_page().await? {
            seals.extend(page.iter().filter(|it| is_exactly_seal(it.size)).map(|it| it.key));
        }
    }
    seals.retain(|it| matches!(it.original(), ObjectKey::Segment(_) | ObjectKey::Tide(..)));
    Ok(seals)
}
