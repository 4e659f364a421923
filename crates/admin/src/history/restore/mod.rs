//! Making a new database of an earlier version (rule H6 in `docs/protocol.md`).
//!
//! A file's checksums do not depend on its database, so the base snapshot is copied byte for byte,
//! and no row of it is decoded. Only the later tides are folded, into runs on top. The new database
//! goes on numbering tides and logs from there, with every old log retired.
//!
//! The manifest is stored last, so no process can start on half a restore. Until then `plan` records
//! how far the work has got.

mod fold;
mod plan;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_bucket::format::{Clocks, File, Manifest, PlaceInfo, RestorePlan, TideHeader};
use tidemark_bucket::{Bucket, Error as BucketError, Nonce, ObjectKey, Prefix};
use tidemark_crdt::{TideNo, VersionVector};
use tidemark_places::Places;

use super::{At, Moment, last_shared_tide, now_ms, repeated};
use crate::places::enclosing_place;
use crate::{Error, Progress, Result};

/// Each copy holds a whole file in memory.
const COPY_CONCURRENCY: usize = 16;
const NEEDS_EMPTY: &str = "restore into an empty prefix of its own";
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// What a restore has made.
#[derive(Clone, Debug)]
pub struct Restored {
    /// The last tide of the original that the new database includes.
    pub tide: TideNo,
    /// The size of the new database's snapshot.
    pub bytes: u64,
    /// How much of that an earlier, interrupted call had stored.
    pub reused_bytes: u64,
}

/// How much has been done.
#[derive(Default)]
struct Counts {
    copied_bytes: AtomicU64,
    folded_tides: AtomicU64,
}

/// Makes a database in `target` that has the rows and receipts of `source` at the version `at`. It
/// only reads from `source`. Called again after any failure, it goes on where it stopped.
#[crate::boxed]
pub async fn restore(
    source: &Places,
    at: &At,
    target: &Bucket,
    threads: usize,
    progress: &dyn Progress,
) -> Result<Restored> {
    let attempt = || Box::pin(try_restore(source, at, target, threads, progress));
    match attempt().await {
        // The base may have left the history because a later pin now serves this version.
        Err(Error::Bucket(BucketError::Gone(_)) | Error::NotKept(_)) => {
            attempt().await.map_err(explain)
        }
        result => result,
    }
}

async fn try_restore(
    source: &Places,
    at: &At,
    target: &Bucket,
    threads: usize,
    progress: &dyn Progress,
) -> Result<Restored> {
    let original = repeated(source, || source.home().manifest()).await?.value;
    let name = plan::name_of(&original, at)?;
    let earlier = plan::read(target, original.database, &name).await?;
    if let Some(done) = check_target(target, earlier.as_ref()).await? {
        return Ok(done);
    }
    // A time may stand for a later, empty tide by now. After a repair it may stand for an earlier one.
    let again = match (&earlier, at) {
        (Some(plan), At::Time(_)) => {
            Some(At::Tide(plan.tide.min(Box::pin(last_shared_tide(source, at)).await?)))
        }
        _ => None,
    };
    let moment = Moment::find_in(source, original.clone(), again.as_ref().unwrap_or(at)).await?;
    let mut plan = match earlier {
        Some(plan) => plan,
        None => plan::begin(target, &original, &name, &moment).await?,
    };
    plan::continue_from(&mut plan, &original, &moment)?;
    let into = Places::from(target.for_database(plan.manifest.database));

    let listed = into.home().list(Prefix::Snapshots, usize::MAX).await?;
    let stored = BTreeSet::from_iter(listed.iter().map(|object| (object.key, object.size)));
    let is_stored =
        |file: &&File| file.name.keys().iter().all(|&it| stored.contains(&(it, file.size())));
    let missing = Vec::from_iter(moment.base.files().filter(|it| !is_stored(it)).cloned());
    let folded = plan.manifest.runs[moment.base.runs.len()..].iter().flat_map(|run| &run.files);
    if !folded.into_iter().all(|file| is_stored(&file)) {
        plan::restart(&mut plan, &moment);
    }
    let reused_bytes = plan.manifest.files().filter(is_stored).map(File::size).sum();

    let (counts, size) = (Counts::default(), missing.iter().map(File::size).sum());
    let tides = moment.span().upto - plan.manifest.header.tide;
    progress.begin("restoring", Some(size));
    let copy = copy_files(source, &into, missing, &counts, progress);
    let fold = fold::fold(source, &moment, &into, &mut plan, threads, &counts.folded_tides);
    tokio::select! {
        biased;
        done = async { futures::try_join!(copy, fold) } => done?,
        never = report(&counts, size, tides, progress) => match never {},
    };

    let manifest = first_manifest(&plan.manifest, &original, into.home());
    into.home().create(ObjectKey::Manifest, manifest.encode()).await?;
    // This fails if someone has created another database here meanwhile.
    let published = into.home().manifest().await?.value;
    into.home().store_manifest_copy(&published).await?;
    plan::finish(target, &plan).await?;
    Ok(Restored { tide: plan.tide, bytes: manifest.files().map(File::size).sum(), reused_bytes })
}

/// Fails unless `target` is empty, apart from what `plan` has stored. Says so if that is complete,
/// and nothing has been written to it since.
async fn check_target(target: &Bucket, plan: Option<&RestorePlan>) -> Result<Option<Restored>> {
    let own = plan.map(|plan| plan.manifest.database);
    let occupied = || Error::Refused(format!("there is a database at `--into`; {NEEDS_EMPTY}"));
    if let Some(bytes) = target.get(ObjectKey::Manifest).await? {
        let found = Manifest::decode(&bytes).ok().filter(|found| Some(found.database) == own);
        let (plan, found) = plan.zip(found).ok_or_else(occupied)?;
        let manifest = target.manifest().await?.value;
        plan::finish(target, plan).await?;
        // The first process to start seals the first term, and a seal is never swept.
        if !target.list(Prefix::Tides, 1).await?.is_empty() {
            return Err(Error::Refused(format!(
                "`--into` holds an earlier restore of this version, which has been in use since \
                 and may have other rows by now; {NEEDS_EMPTY}"
            )));
        }
        target.store_manifest_copy(&manifest).await?;
        let bytes = found.files().map(File::size).sum();
        return Ok(Some(Restored { tide: plan.tide, bytes, reused_bytes: bytes }));
    }
    // Anything else may also be what is left of a restored database that has lost its manifest.
    let is_foreign = |name: &str| match ObjectKey::parse_stored(name) {
        Some((id, ObjectKey::File(_) | ObjectKey::FileTwin(_))) => id != own,
        Some((_, ObjectKey::Scratch(_))) => false,
        _ => true,
    };
    match target.find_object(is_foreign).await? {
        Some(name) => {
            Err(Error::Refused(format!("`--into` has the object {name:?}; {NEEDS_EMPTY}")))
        }
        None => Ok(None),
    }
}

/// Fails if the `url` of a restore's target lies inside a database.
pub async fn check_outside_databases(source: &Places, name: Option<&str>, url: &str) -> Result<()> {
    let place = PlaceInfo {
        name: name.unwrap_or("restored").into(),
        url: url.trim_end_matches('/').into(),
    };
    match enclosing_place(source, &place).await {
        Some(outer) => {
            Err(Error::Refused(format!("`--into` lies inside the database {outer}; {NEEDS_EMPTY}")))
        }
        None => Ok(()),
    }
}

async fn copy_files(
    source: &Places,
    into: &Places,
    files: Vec<File>,
    counts: &Counts,
    progress: &dyn Progress,
) -> Result<()> {
    let copy = |file: File| {
        let (from, into) = (source.clone(), into.clone());
        source.env().spawn(async move {
            let bytes = repeated(&from, || tidemark_history::download(&from, &file)).await?;
            into.put_file(&file, bytes).await?;
            Ok::<_, Error>(file.size())
        })
    };
    // If the snapshot is not pinned, the newest files are the first to be swept.
    let mut copies =
        stream::iter(files.into_iter().rev()).map(copy).buffer_unordered(COPY_CONCURRENCY);
    while let Some(size) = copies.try_next().await? {
        counts.copied_bytes.fetch_add(size, Relaxed);
        progress.advance(size);
    }
    Ok(())
}

async fn report(
    counts: &Counts,
    size: u64,
    tides: u64,
    progress: &dyn Progress,
) -> std::convert::Infallible {
    loop {
        let (copied, folded) =
            (counts.copied_bytes.load(Relaxed), counts.folded_tides.load(Relaxed));
        let (copied, size) = (ByteSize(copied), ByteSize(size));
        progress
            .report(&format!("Copied {copied} of {size}, and folded {folded} of {tides} tides."));
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}

fn explain(error: Error) -> Error {
    match error {
        Error::Bucket(BucketError::Gone(_)) => Error::version_was_swept(),
        other => other,
    }
}

/// The manifest of a database that begins with the snapshot of `folded`.
fn first_manifest(folded: &Manifest, original: &Manifest, target: &Bucket) -> Manifest {
    let (last, term) = (&folded.header, Nonce(target.env().random()));
    let mut new = Manifest::new(folded.database, term, original.settings);
    // The rows name old logs and tides, so no number of those is used again. Every new write has
    // seen all of them.
    new.header = Arc::new(TideHeader {
        tide: last.tide,
        acknowledged: last.tide,
        tidemark: last.tide,
        vector: VersionVector { next_log: last.vector.next_log, logs: Default::default() },
        keys: last.keys,
        open_from: last.open_from,
        // The rows keep their stamps, and every new write must come after those.
        clocks: Clocks { latest_write: last.clocks.latest_write, ..Clocks::default() },
        ..TideHeader::first(term)
    });
    // It is no place for an import, which would delete these files.
    (new.epoch, new.opened, new.runs) = (folded.epoch, true, folded.runs.clone());
    new.recent_deletes = folded.recent_deletes.clone();
    tidemark_history::rules::set_window(&mut new.history, original.history.window, now_ms(target));
    new
}
