//! Getting hold of one whole version.

use std::sync::Arc;

use tidemark_bucket::format::{File, Header, Manifest, Tide};
use tidemark_bucket::table::{
    KeyRange, Layer, Merge, Readahead, Resident, Source, TableOptions, TableWriter,
};
use tidemark_bucket::{Bucket, Env, Error as BucketError, FileName, Key, Nonce};
use tidemark_crdt::{Row, TideNo};

use super::Options;
use super::held::Held;
use crate::files::{Chase, Download, download, lost_within, salvage};
use crate::scratch::Scratch;
use crate::walk::{Visitor, Walk};
use crate::{LostRange, Progress, Result};

/// Each holds a whole file in memory.
const DOWNLOADS: usize = 12;
/// Tides are folded into one table when this many, or this many bytes of them, are in memory.
const MOST_TIDES: usize = 256;
const MOST_TIDE_BYTES: usize = 16 << 20;

/// A run, or some tides.
pub(super) struct HeldLayer {
    pub tables: Vec<Arc<Held>>,
    pub keys: KeyRange,
}

pub(super) struct Version {
    pub header: Arc<Header>,
    /// Oldest first.
    pub layers: Vec<HeldLayer>,
    pub lost: Vec<LostRange>,
    pub stopped_at: Option<Key>,
}

/// What could be read of a file, and the keys that could not.
type Fetched = (Option<Arc<Held>>, Vec<KeyRange>);

pub(super) async fn capture(
    bucket: &Bucket,
    options: &Options,
    progress: &dyn Progress,
) -> Result<Version> {
    let scratch = Arc::new(Scratch::new(&options.temp)?);
    let fetch =
        |file, missing| fetch(bucket.clone(), file, missing, scratch.clone(), options.clone());
    let (mut chase, mut newest_at_start) = (Chase::new(DOWNLOADS), None);
    loop {
        let mut manifest = bucket.manifest().await?.value;
        let mut tides = Folding::new(bucket.env(), &scratch);
        let (mut header, mut stopped_at) = (manifest.header.clone(), None);
        // Once the snapshot has passed the tide that must be included, it is enough on its own.
        if newest_at_start.is_none_or(|newest| header.tide < newest) {
            let walk = Walk::to_end(bucket, &mut tides).await?;
            match &walk.damage {
                None => newest_at_start = newest_at_start.or(Some(walk.head.tide)),
                Some(_) if options.skip_corrupt => stopped_at = Some(walk.end()),
                Some(why) => return Err(BucketError::corrupt(walk.end(), why).into()),
            }
            (manifest, header) = (walk.manifest, walk.head);
        }
        if chase.round(bucket, &manifest, (progress, "copying"), fetch).await? {
            tides.fold().await?;
            let (mut layers, lost) = runs(&manifest, &chase);
            layers.extend(tides.folded);
            return Ok(Version { header, layers, lost, stopped_at });
        }
    }
}

fn runs(manifest: &Manifest, chase: &Chase<Fetched>) -> (Vec<HeldLayer>, Vec<LostRange>) {
    let (mut layers, mut all_lost) = (Vec::new(), Vec::new());
    for run in &manifest.runs {
        let mut tables = Vec::new();
        for (table, lost) in run.files.iter().map(|file| &chase.done[&file.name]) {
            tables.extend(table.clone());
            all_lost.extend(lost_within(lost, &run.keys));
        }
        layers.push(HeldLayer { tables, keys: run.keys.clone() });
    }
    (layers, all_lost)
}

async fn fetch(
    bucket: Bucket,
    file: File,
    missing: bool,
    scratch: Arc<Scratch>,
    options: Options,
) -> Result<Fetched> {
    if options.direct && !options.skip_corrupt && !missing {
        return Ok((Some(Arc::new(Held::in_bucket(&file, bucket).await?)), Vec::new()));
    }
    let Download { bytes, checked } = download(&bucket, &file, missing).await?;
    crate::compute(move || match checked {
        Ok(()) => Ok((Some(Arc::new(Held::copy(&file, &bytes, scratch)?)), Vec::new())),
        Err(_) if options.skip_corrupt => copy_good_blocks(&file, &bytes, scratch),
        Err(error) => Err(error.into()),
    })
    .await
}

fn copy_good_blocks(file: &File, bytes: &[u8], scratch: Arc<Scratch>) -> Result<Fetched> {
    let (mut writer, mut decoded) = (TableWriter::new(file.key(), TableOptions::BOTTOM), Ok(()));
    let lost = salvage(file, bytes, |block| {
        let mut rows = block.entries();
        let pushed = rows.try_for_each(|(key, row)| Row::decode(row).map(|r| writer.push(key, &r)));
        decoded = decoded.and(pushed);
    });
    decoded.map_err(|why| BucketError::corrupt(file.key(), why))?;
    Ok((hold(file.name, writer, scratch)?, lost))
}

fn hold(name: FileName, writer: TableWriter, scratch: Arc<Scratch>) -> Result<Option<Arc<Held>>> {
    let Some((file, bytes)) = File::encode(name, writer) else { return Ok(None) };
    Ok(Some(Arc::new(Held::copy(&file, &bytes, scratch)?)))
}

/// Turns tides into a few tables on disk. With no compactor alive there can be hours of them.
struct Folding {
    env: Env,
    scratch: Arc<Scratch>,
    waiting: Vec<Arc<Resident>>,
    /// The last tide beneath those that are waiting.
    after: TideNo,
    folded: Vec<HeldLayer>,
}

impl Folding {
    fn new(env: &Env, scratch: &Arc<Scratch>) -> Self {
        let (env, scratch) = (env.clone(), scratch.clone());
        Self { env, scratch, waiting: Vec::new(), after: 0, folded: Vec::new() }
    }

    async fn fold(&mut self) -> Result<()> {
        const ONE_BY_ONE: Readahead = Readahead { first: 1, most: 1, depth: 1 };
        let tides = self.waiting.drain(..).map(|rows| Layer::of_table(rows as Arc<dyn Source>));
        let mut merge = Merge::open(&self.env, tides, &KeyRange::ALL, ONE_BY_ONE).await?;
        let name = FileName { epoch: 0, id: Nonce(self.after) };
        let options = TableOptions { filter: false, ..TableOptions::TIDE };
        let mut writer = TableWriter::new(Key::File(name), options);
        while let Some(versions) = merge.next().await? {
            writer.push(versions.key(), &versions.join(self.after)?);
        }
        let table = hold(name, writer, self.scratch.clone())?;
        self.folded.extend(table.map(|t| HeldLayer { tables: vec![t], keys: KeyRange::ALL }));
        Ok(())
    }
}

impl Visitor for Folding {
    fn restart(&mut self) {
        self.waiting.clear();
        self.folded.clear();
    }

    async fn visit(&mut self, before: &Header, tide: &Tide) -> Result<()> {
        if self.waiting.is_empty() {
            self.after = before.tide;
        }
        self.waiting.extend(tide.rows.clone());
        let bytes: usize = self.waiting.iter().map(|rows| rows.object().len()).sum();
        if self.waiting.len() >= MOST_TIDES || bytes >= MOST_TIDE_BYTES {
            self.fold().await?;
        }
        Ok(())
    }
}
