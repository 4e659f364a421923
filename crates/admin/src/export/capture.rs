//! The first stage of an export: copies one consistent version of the database to the local disk.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_bucket::format::{File, Manifest};
use tidemark_bucket::sst::{KeyRange, Source, SstOptions, SstWriter, Value};
use tidemark_bucket::{Nonce, ObjectKey};
use tidemark_crdt::{KeyWindow, Span, TideNo, VersionVector};

use super::Options;
use super::captured_sst::{CapturedLayer, CapturedSst};
use super::fold::TideFolder;
use super::later::LaterObjects;
use super::print::Format;
use super::ungathered::{Listing, Ungathered};
use crate::Store;
use crate::files::{Download, FileProgress, download};
use crate::history::{At, Moment};
use crate::salvage::{lost_within, salvage};
use crate::scratch::Scratch;
use crate::walk::{Visitor, Walk};
use crate::{Error, LostRange, Progress, Result};

/// Each download holds a whole file in memory.
const DOWNLOAD_CONCURRENCY: usize = 12;

/// Everything that makes up the database at one version.
pub(super) struct Version {
    pub database: Nonce,
    /// The key window of the last tide, with the setting `remember` of the manifest.
    pub keys: KeyWindow,
    /// The last tide that is in this version, and is sure to count.
    pub tide: TideNo,
    /// A time by which nearly all dated keys in this version were born.
    pub clock_ms: u64,
    /// The segments in this version, some of which may be in no tide.
    pub vector: VersionVector,
    /// Oldest first.
    pub layers: Vec<CapturedLayer>,
    pub lost: Vec<LostRange>,
    pub stopped_at: Vec<ObjectKey>,
    /// An object whose writes are in this version, although they may never count.
    pub in_doubt: Option<ObjectKey>,
    /// Whether files with rows were left out, since they have no selected row.
    pub lacks_files: bool,
    /// The snapshot, with the files that were left out.
    pub manifest: Arc<Manifest>,
}

impl Version {
    /// Whether a plain key may still be remembered.
    pub fn has_plain_keys(&self) -> bool {
        let captured = self.layers.iter().flat_map(|layer| &layer.ssts).map(|it| &it.sst().meta);
        let all = self.manifest.files().map(|file| &file.meta).chain(captured);
        all.filter_map(|meta| meta.latest_until).any(|until| !self.keys.has_reached(until))
    }
}

/// What could be read of a file, and the keys that could not.
struct Fetched {
    sst: Option<Arc<CapturedSst>>,
    lost: Vec<KeyRange>,
}

impl From<CapturedSst> for Fetched {
    fn from(whole: CapturedSst) -> Self {
        Self { sst: Some(Arc::new(whole)), lost: Vec::new() }
    }
}

/// Copies as much of the version as `format` needs of the selected rows.
#[crate::boxed]
pub(super) async fn capture(
    store: &Store,
    options: &Options,
    format: Format,
    progress: &dyn Progress,
) -> Result<Version> {
    let scratch = Arc::new(Scratch::new(&options.temp)?);
    let scratch = &scratch;
    if let Some(at) = &options.at {
        let store = &store.clone().retrying();
        return Box::pin(capture_earlier(store, at, options, format, scratch, progress)).await;
    }
    let capture =
        |store| async move { capture_present(&store, options, format, scratch, progress).await };
    store.read_across_moves(capture).await
}

async fn capture_present(
    store: &Store,
    options: &Options,
    format: Format,
    scratch: &Arc<Scratch>,
    progress: &dyn Progress,
) -> Result<Version> {
    let fetch =
        |file, missing| fetch(store.clone(), file, missing, scratch.clone(), options.clone());
    let mut files = FileProgress::new("copying", DOWNLOAD_CONCURRENCY);
    // Where there is no database, say so before listing anything.
    let database = store.manifest().await?.database;
    let (listing, mut later) = futures::try_join!(Listing::take(store), LaterObjects::list(store))?;
    // A version that is known to hold every write that was saved before the export began.
    let mut sufficient: Option<(TideNo, VersionVector)> = None;
    loop {
        let mut manifest = store.manifest().await?;
        let mut tides = TideFolder::new(store.env(), scratch);
        let (mut tide, mut rest) = (manifest.header.tide, Ungathered::none(&manifest.header));
        let mut last_read = tide;
        // Once the snapshot has passed that version, it is enough on its own.
        if sufficient.as_ref().is_none_or(|it| tide < it.0 || !rest.vector.descends_from(&it.1)) {
            let walk;
            (walk, rest) = read_listed(store, &listing, &mut later, &mut tides).await?;
            (tide, last_read, manifest) = (walk.last_stored_tide(), walk.head.tide, walk.manifest);
            match rest.check(store) {
                Ok(()) => {
                    sufficient = sufficient.or_else(|| Some((last_read, rest.vector.clone())))
                }
                Err(_) if options.skip_corrupt => {}
                Err(error) => return Err(error),
            }
        }
        let (part, lacks_files) = needed_part(&manifest, options, format);
        if files.round(store, &part, progress, fetch).await? {
            let Ungathered { writes, vector, clock_ms, keys, damage, doubt, .. } = rest;
            let (mut layers, lost) = runs(&part, &files);
            let span = Span { after: manifest.header.tide, upto: last_read };
            layers.extend(tides.finish(span, writes).await?);
            let stopped_at = damage.iter().map(|problem| problem.key).collect();
            let keys = KeyWindow { remember: manifest.settings.remember, ..keys };
            return Ok(Version {
                database,
                keys,
                tide,
                clock_ms,
                vector,
                layers,
                lost,
                stopped_at,
                in_doubt: doubt.map(|it| it.key),
                lacks_files,
                manifest,
            });
        }
    }
}

/// Passes the tides after the snapshot to `visitor`, and returns the saved writes that they lack.
/// Together they have every write that was saved before this call, and none that may never count.
pub(crate) async fn read_saved(
    store: &Store,
    visitor: &mut impl Visitor,
) -> Result<(Walk, Ungathered)> {
    let (listing, mut later) = futures::try_join!(Listing::take(store), LaterObjects::list(store))?;
    let (walk, rest) = read_listed(store, &listing, &mut later, visitor).await?;
    rest.check(store).map(|()| (walk, rest))
}

async fn read_listed(
    store: &Store,
    listing: &Listing,
    later: &mut LaterObjects,
    visitor: &mut impl Visitor,
) -> Result<(Walk, Ungathered)> {
    let mut walk = Walk::through_copies(store, later.copied_slots.clone(), visitor).await?;
    let mut rest = listing.read_ungathered(store, later, &mut walk, visitor).await?;
    if let Some(problem) = later.check(&walk.manifest) {
        rest.damage.insert(0, problem);
    }
    Ok((walk, rest))
}

async fn capture_earlier(
    store: &Store,
    at: &At,
    options: &Options,
    format: Format,
    scratch: &Arc<Scratch>,
    progress: &dyn Progress,
) -> Result<Version> {
    let places = store.places();
    let moment = Moment::find(places, at).await?;
    let (base, lacks_files) = needed_part(&moment.base, options, format);
    let fetch =
        |file, missing| fetch(store.clone(), file, missing, scratch.clone(), options.clone());
    let mut files = FileProgress::new("copying", DOWNLOAD_CONCURRENCY);
    while !files.round(store, &base, progress, fetch).await? {
        let newest = store.manifest().await?;
        let is_left = |file: &&File| !files.done.contains_key(&file.name);
        if base
            .files()
            .filter(is_left)
            .any(|it| store.home().named_file(&newest, it.key()).is_none())
        {
            return Err(Error::version_was_swept());
        }
    }
    let (mut folder, mut last) = (TideFolder::new(store.env(), scratch), base.header.clone());
    let mut tides = moment.tides(places, last.tide);
    while let Some(tide) = tides.next().await? {
        folder.visit(&last, &tide).await?;
        last = tide.header;
    }
    let (mut layers, lost) = runs(&base, &files);
    layers.extend(folder.finish(Span { after: base.header.tide, upto: last.tide }, vec![]).await?);
    let Ungathered { vector, clock_ms, keys, .. } = Ungathered::none(&last);
    Ok(Version {
        database: base.database,
        keys,
        tide: moment.tide,
        clock_ms,
        vector,
        layers,
        lost,
        stopped_at: Vec::new(),
        in_doubt: None,
        lacks_files,
        manifest: moment.base,
    })
}

/// `manifest` without the files that have nothing to export, and whether any of those has rows. An
/// export of every row reads them all, so that it also reports damaged receipts.
fn needed_part(manifest: &Manifest, options: &Options, format: Format) -> (Manifest, bool) {
    let is_needed = |File { meta, .. }: &File| {
        options.rows.is_all()
            || options.rows.overlaps(meta)
            || format == Format::Backup && meta.receipts > 0
    };
    let mut part = manifest.clone();
    part.runs.iter_mut().for_each(|run| run.files.retain(is_needed));
    (part, manifest.files().any(|file| !is_needed(file) && file.meta.data_rows() > 0))
}

fn runs(
    manifest: &Manifest,
    files: &FileProgress<Fetched>,
) -> (Vec<CapturedLayer>, Vec<LostRange>) {
    let (mut layers, mut all_lost) = (Vec::new(), Vec::new());
    for run in &manifest.runs {
        let mut ssts = Vec::new();
        for Fetched { sst, lost } in run.files.iter().map(|file| &files.done[&file.name]) {
            ssts.extend(sst.clone());
            all_lost.extend(lost_within(lost, &run.keys));
        }
        layers.push(CapturedLayer { ssts, keys: run.keys.clone() });
    }
    (layers, all_lost)
}

async fn fetch(
    store: Store,
    file: File,
    missing: bool,
    scratch: Arc<Scratch>,
    options: Options,
) -> Result<Fetched> {
    if options.direct && !options.skip_corrupt && !missing {
        return CapturedSst::in_bucket(&file, store).await.map(Fetched::from);
    }
    let found = download(&store, &file, missing).await?;
    crate::run_blocking(move || match found {
        Download::Intact(bytes) => CapturedSst::copy(&file, &bytes, scratch).map(Fetched::from),
        Download::Damaged(_, copies) if options.skip_corrupt => {
            copy_good_blocks(&file, &copies, scratch)
        }
        Download::Damaged(error, _) => Err(error.into()),
    })
    .await
}

fn copy_good_blocks(file: &File, copies: &[Bytes], scratch: Arc<Scratch>) -> Result<Fetched> {
    let mut writer = SstWriter::new(file.key(), SstOptions::BOTTOM);
    let lost = salvage(file, copies, |key, value, row| {
        // A row stays split however little of it is here, since later files may continue it.
        if Value::is_split(value) { writer.push_split(key, row) } else { writer.push(key, &row) }
    });
    Ok(Fetched { sst: CapturedSst::finish(file.name, writer, scratch)?, lost })
}
