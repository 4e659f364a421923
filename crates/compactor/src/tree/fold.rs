//! Folding tides into the files of one run, several key ranges at a time if they are large.

use futures::future::join_all;
use tidemark_bucket::Result;
use tidemark_bucket::format::Run;
use tidemark_bucket::table::{KeyRange, Readahead, TideInterval};

use super::output::{Output, Piece, Workshop};

/// A compactor folds tides of this many stored bytes without waiting for its next beat. With the
/// tides that come until a replica reads from the result, they must fit in that replica's memory.
pub const FOLD_SIZE: u64 = 12 << 20;
/// Each key range has at least a file's size divided by this, so that small folds make one file.
const MIN_RANGE_DIVISOR: u64 = 8;
/// Tides are many, and already in memory.
const TIDE_READAHEAD: Readahead = Readahead { first: 1, most: 1, depth: 1 };

/// Writes all files of `run`, which covers `tides`.
pub(super) async fn fold_tides(shop: Workshop, run: Run, tides: TideInterval) -> Result<Piece> {
    let worthwhile = tides.size() * MIN_RANGE_DIVISOR / shop.effort.file_size as u64;
    let ranges = split_keys(&tides, shop.effort.jobs.min(worthwhile as usize)).await?;
    let fold_range = |keys: KeyRange| {
        let (mut output, tides) = (Output::new(&shop, &run), tides.clone());
        shop.bucket.env().spawn_bulk(async move {
            let done = output.rewrite(tides.layers(), &keys, TIDE_READAHEAD).await;
            output.finish(done.map(|()| None)).await
        })
    };
    // If one range fails, the files of the others are let go, and are found by listing.
    let mut pieces = join_all(ranges.into_iter().map(fold_range)).await.into_iter();
    let first = pieces.next().expect("there is at least one range")?;
    pieces.try_fold(first, |all, piece| Ok(all.followed_by(piece?)))
}

/// Divides all keys into at most `count` ranges with equal shares of the largest tide's blocks.
async fn split_keys(tides: &TideInterval, count: usize) -> Result<Vec<KeyRange>> {
    let tables = tides.layers().iter().flat_map(|layer| layer.sources.iter());
    let largest = tables.max_by_key(|source| source.table().meta.blocks_size);
    let Some(largest) = largest.filter(|_| count > 1) else { return Ok(vec![KeyRange::ALL]) };
    let index = largest.index().await?;
    let count = count.min(index.blocks());
    let (mut ranges, mut from) = (Vec::new(), Vec::new());
    for until in (1..count).map(|number| index.divider(number * index.blocks() / count)) {
        ranges.push(KeyRange { from, until: Some(until.clone()) });
        from = until;
    }
    ranges.push(KeyRange { from, until: None });
    Ok(ranges)
}
