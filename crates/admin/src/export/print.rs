//! From a captured version to lines of JSON.

use std::collections::VecDeque;
use std::io::{self, Write};

use tidemark_bucket::Env;
use tidemark_bucket::sst::{KeyRange, Layer, Merge, Readahead, Source};
use tidemark_crdt::{ElementKey, KeyWindow, Row, RowKey};
use tokio::sync::mpsc;

use super::Options;
use super::capture::Version;
use super::captured_sst::CapturedLayer;
use super::line::LineWriter;
use crate::backup::{LACKS_KEYS, receipt};
use crate::salvage::overlap;
use crate::{Error, Progress, Result, Selection};

/// The key space is cut into ranges of about this many blocks. A printed range waits in memory, as
/// about 3 MB of text, until the ranges before it are written.
const BLOCKS_PER_RANGE: usize = 64;
/// A range with more text than this sends it in several steps, with backpressure.
const MAX_TEXT: usize = 4 << 20;
/// Only one block in so many is considered as a place to cut.
const STRIDE: usize = 8;
/// How many buffers of text may wait for the thread that writes.
const WRITE_QUEUE: usize = 8;
const WHOLE_RANGE: Readahead =
    Readahead { first: 2 * BLOCKS_PER_RANGE, max: 2 * BLOCKS_PER_RANGE, depth: 1 };

/// What is being written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Format {
    /// Rows alone.
    JsonLines,
    /// Rows, and the receipts that have not expired.
    Backup,
}

impl Format {
    pub fn lacks_keys_of(self, version: &Version) -> bool {
        self == Self::JsonLines && version.has_plain_keys()
    }
}

/// Writes out every row of `version`, and says how many there were.
pub(super) async fn print(
    env: &Env,
    version: &Version,
    format: Format,
    out: impl Write + Send + 'static,
    options: &Options,
    progress: &dyn Progress,
) -> Result<u64> {
    let ranges = divide(&version.layers);
    progress.begin("writing", Some(ranges.iter().map(|(_, size)| size).sum()));
    let layers: Vec<_> = version.layers.iter().map(CapturedLayer::readable).collect();
    let wanted = match format {
        Format::JsonLines => options.rows.range(),
        Format::Backup => KeyRange::ALL,
    };
    let start = |(keys, size): (KeyRange, u64)| {
        let keys = keys.intersect(&wanted);
        let lost = version.lost.iter().filter_map(|lost| overlap(&lost.0, &keys)).collect();
        let (sender, texts) = mpsc::channel(1);
        let rows = render(
            env.clone(),
            layers.clone(),
            keys,
            options.rows.clone(),
            lost,
            version.keys,
            sender,
        );
        (env.spawn(rows), texts, size)
    };
    let mut waiting = ranges.into_iter().map(start);
    let (sender, receiver) = mpsc::channel(WRITE_QUEUE);
    let produce = async move {
        let mut running: VecDeque<_> = waiting.by_ref().take(2 * options.threads.max(1)).collect();
        let mut total = 0;
        while let Some((rows, mut texts, size)) = running.pop_front() {
            while let Some(text) = texts.recv().await {
                if sender.send(text).await.is_err() {
                    return Ok(total);
                }
            }
            total += rows.await?;
            running.extend(waiting.next());
            progress.advance(size);
        }
        Ok(total)
    };
    let mark = if format.lacks_keys_of(version) { LACKS_KEYS } else { &[] };
    let (total, written) =
        futures::join!(produce, crate::run_blocking(|| write_all(mark, receiver, out)));
    written.map_err(Error::Output).and(total)
}

/// Writes `mark` only before a first row, since it would otherwise be a line that is no row.
fn write_all(
    mut mark: &[u8],
    mut texts: mpsc::Receiver<Vec<u8>>,
    mut out: impl Write,
) -> io::Result<()> {
    while let Some(text) = texts.blocking_recv() {
        out.write_all(std::mem::take(&mut mark))?;
        out.write_all(&text)?;
    }
    out.flush()
}

/// Cuts the key space into ranges, and says roughly how many stored bytes each has.
fn divide(layers: &[CapturedLayer]) -> Vec<(KeyRange, u64)> {
    let mut cuts = Vec::new();
    for sst in layers.iter().flat_map(|layer| &layer.ssts) {
        for first in (0..sst.index.blocks()).step_by(STRIDE) {
            let blocks = first..sst.index.blocks().min(first + STRIDE);
            let bytes = sst.sst().blocks_range(&sst.index, blocks);
            cuts.push((sst.index.separator(first), bytes.end - bytes.start));
        }
    }
    cuts.sort_unstable();
    let mut groups = cuts.chunks(BLOCKS_PER_RANGE / STRIDE).peekable();
    let mut ranges = Vec::new();
    while let Some(group) = groups.next() {
        let from = group[0].0.clone();
        let until = groups.peek().map(|next| next[0].0.clone());
        ranges.push((KeyRange { from, until }, group.iter().map(|(_, size)| size).sum()));
    }
    ranges
}

/// Sends the lines of the selected rows within `keys` that are not `lost`, and of the receipts there that
/// have not expired in `window`. Says how many rows they are.
async fn render(
    env: Env,
    layers: Vec<Layer>,
    keys: KeyRange,
    selection: Selection,
    lost: Vec<KeyRange>,
    window: KeyWindow,
    texts: mpsc::Sender<Vec<u8>>,
) -> Result<u64> {
    let unprintable = |why: serde_json::Error| Error::Output(why.into());
    let send = async |text: &mut Vec<u8>, min_size: usize| {
        if text.len() >= min_size {
            // The receiver is only dropped together with this task.
            texts.send(std::mem::take(text)).await.ok();
        }
    };
    let mut merge = Merge::open(&env, layers, &keys, WHOLE_RANGE).await?;
    let (mut text, mut rows) = (Vec::new(), 0);
    while let Some(versions) = merge.next().await? {
        // What the other layers hold of such a row may be outdated, or even deleted.
        if lost.iter().any(|lost| lost.contains(versions.key())) {
            continue;
        }
        if !selection.contains(versions.key()) && !RowKey::is_receipt(versions.key()) {
            continue;
        }
        let (key, mut joined, mut line) =
            (versions.row_key()?, versions.join(0)?, LineWriter::default());
        let mut push = |chunk: Row, text: &mut Vec<u8>| {
            if RowKey::is_receipt(key.as_bytes()) {
                receipt::write_line(&key, &chunk, &window, text);
                return Ok(());
            }
            chunk.value(&key).map_or(Ok(()), |value| line.push(&value, text)).map_err(unprintable)
        };
        if let Some(row) = joined.take_whole() {
            push(row, &mut text)?;
        } else {
            let mut reader = joined.read_from(ElementKey::MIN);
            while let Some(chunk) = reader.next().await? {
                push(chunk.row, &mut text)?;
                send(&mut text, MAX_TEXT).await;
            }
        }
        rows += u64::from(line.finish(&mut text));
        send(&mut text, MAX_TEXT).await;
    }
    send(&mut text, 1).await;
    Ok(rows)
}
