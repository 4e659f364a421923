//! From a captured version to lines of JSON.

use std::collections::VecDeque;
use std::io::{self, Write};

use tidemark_bucket::Env;
use tidemark_bucket::table::{KeyRange, Layer, Merge, Readahead, Source};
use tidemark_crdt::{ElementKey, Row};
use tokio::sync::mpsc;

use super::Options;
use super::capture::Version;
use super::held::HeldLayer;
use super::line::LineWriter;
use crate::salvage::overlap;
use crate::{Error, Progress, Result};

/// The key space is cut into pieces of about this many blocks. A piece waits in memory for its
/// turn, as some 3 MB of text.
const PIECE: usize = 64;
/// A piece with more text than this passes it on in several steps, and waits for its turn.
const MAX_TEXT: usize = 4 << 20;
/// Only one block in so many is considered as a place to cut.
const STRIDE: usize = 8;
/// Pieces that wait for the thread that writes.
const WRITE_QUEUE: usize = 8;
const WHOLE_PIECE: Readahead = Readahead { first: 2 * PIECE, most: 2 * PIECE, depth: 1 };

/// Writes out every row of `version`, and says how many there were.
pub(super) async fn print(
    env: &Env,
    version: &Version,
    out: impl Write + Send + 'static,
    options: &Options,
    progress: &dyn Progress,
) -> Result<u64> {
    let pieces = divide(&version.layers);
    progress.begin("writing", Some(pieces.iter().map(|(_, size)| size).sum()));
    let layers: Vec<_> = version.layers.iter().map(HeldLayer::readable).collect();
    let start = |(keys, size): (KeyRange, u64)| {
        let lost = version.lost.iter().filter_map(|lost| overlap(&lost.0, &keys)).collect();
        let (sender, texts) = mpsc::channel(1);
        (env.spawn(render(env.clone(), layers.clone(), keys, lost, sender)), texts, size)
    };
    let mut waiting = pieces.into_iter().map(start);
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
    let (total, written) = futures::join!(produce, crate::compute(|| write_all(receiver, out)));
    written.map_err(Error::Output).and(total)
}

fn write_all(mut texts: mpsc::Receiver<Vec<u8>>, mut out: impl Write) -> io::Result<()> {
    while let Some(text) = texts.blocking_recv() {
        out.write_all(&text)?;
    }
    out.flush()
}

/// Cuts the key space into pieces, and says roughly how many stored bytes each has.
fn divide(layers: &[HeldLayer]) -> Vec<(KeyRange, u64)> {
    let mut cuts = Vec::new();
    for held in layers.iter().flat_map(|layer| &layer.tables) {
        for first in (0..held.index.blocks()).step_by(STRIDE) {
            let blocks = first..held.index.blocks().min(first + STRIDE);
            let bytes = held.table().blocks_range(&held.index, blocks);
            cuts.push((held.index.divider(first), bytes.end - bytes.start));
        }
    }
    cuts.sort_unstable();
    let mut groups = cuts.chunks(PIECE / STRIDE).peekable();
    let mut pieces = Vec::new();
    while let Some(group) = groups.next() {
        let from = group[0].0.clone();
        let until = groups.peek().map(|next| next[0].0.clone());
        pieces.push((KeyRange { from, until }, group.iter().map(|(_, size)| size).sum()));
    }
    pieces
}

/// Sends the lines of the rows within `keys` that are not `lost`, and says how many they are.
async fn render(
    env: Env,
    layers: Vec<Layer>,
    keys: KeyRange,
    lost: Vec<KeyRange>,
    texts: mpsc::Sender<Vec<u8>>,
) -> Result<u64> {
    let unprintable = |why: serde_json::Error| Error::Output(why.into());
    let send = async |text: &mut Vec<u8>, min_size: usize| {
        if text.len() >= min_size {
            // The receiver is only dropped together with this task.
            texts.send(std::mem::take(text)).await.ok();
        }
    };
    let keys = keys.intersect(&KeyRange::without_receipts());
    let mut merge = Merge::open(&env, layers, &keys, WHOLE_PIECE).await?;
    let (mut text, mut rows) = (Vec::new(), 0);
    while let Some(versions) = merge.next().await? {
        // What the other layers hold of such a row may be outdated, or even deleted.
        if lost.iter().any(|lost| lost.contains(versions.key())) {
            continue;
        }
        let (key, mut joined, mut line) =
            (versions.row_key()?, versions.join(0)?, LineWriter::default());
        let mut push = |chunk: Row, text: &mut Vec<u8>| {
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
