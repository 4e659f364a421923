//! The real tree on real rows. All work is on one thread, and merges end before the next fold.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use object_store::memory::InMemory;
use tidemark_bucket::format::{Entry, File, Manifest, Run, SendTiming, Settings, Tide, TideHeader};
use tidemark_bucket::sst::{SstOptions, SstWriter, TideInterval};
use tidemark_bucket::{Bucket, Env, FileName, Host, Nonce, ObjectKey, Prefix, Result};
use tidemark_crdt::{LogId, TideNo, Write, gather};
use tidemark_lsm::{CompactionOptions, Tree};

use crate::Options;
use crate::costs::Costs;
use crate::shipments::Shipments;

const TIDES_PER_FOLD: u64 = 100;
const WRITES_PER_TIDE: u64 = 3000;
const FOLD_INTERVAL: Duration = Duration::from_secs(10);
/// How far the tidemark is behind.
const LAG: TideNo = 20;

struct OneThread;

impl Host for OneThread {
    fn wall_clock_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_background(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

pub async fn measure(args: &Options) -> Result<()> {
    let bucket = Bucket::local(Arc::new(InMemory::new()), Env::new(Arc::new(OneThread)));
    let options = CompactionOptions { policy: args.policy(), ..CompactionOptions::COMPACTOR };
    let mut shipments = Shipments::new(args.rows);
    let Manifest { header, mut runs, .. } = Manifest::new(Nonce(0), Nonce(0), Settings::default());
    runs[0].files = preload(&bucket, &mut shipments, args.rows, options).await?;
    println!("preloaded {}", describe(&runs));

    let mut tree = Tree::new(bucket.clone(), 1, header, runs, options);
    let (mut costs, mut busy) = (Costs::default(), Duration::ZERO);
    for _ in 0..args.folds {
        let first = tree.header().tide + 1;
        let tides = (first..first + TIDES_PER_FOLD).map(|number| tide(&mut shipments, number));
        let tides = tides.collect::<Result<Vec<_>>>()?;
        let header = tides[tides.len() - 1].header.clone();
        let mut interval = TideInterval::after(first - 1);
        tides.iter().for_each(|tide| interval.push(tide));

        let began = Instant::now();
        tree.fold(interval, header);
        while let Ok(change) = tokio::time::timeout(FOLD_INTERVAL, tree.changed()).await {
            change?;
            sweep(&bucket, &tree).await?;
        }
        busy += began.elapsed();
        costs.note(tree.runs(), tree.totals().bytes_folded, tree.totals().bytes_written);
        println!("{:.1?}: {}", began.elapsed(), describe(tree.runs()));
    }
    costs.print(args);
    println!("{:.2} cores", busy.div_duration_f64(FOLD_INTERVAL) / args.folds as f64);
    Ok(())
}

async fn preload(
    bucket: &Bucket,
    shipments: &mut Shipments,
    rows: u64,
    options: CompactionOptions,
) -> Result<Vec<File>> {
    let (mut files, mut rows) = (Vec::new(), (0..rows).map(|index| shipments.row(index)));
    loop {
        let name = FileName { epoch: 0, id: Nonce(rand::random()) };
        let mut writer = SstWriter::new(ObjectKey::File(name), SstOptions::BOTTOM);
        while writer.size() < options.file_size
            && let Some((key, row)) = rows.next()
        {
            writer.push(key.as_bytes(), &row);
        }
        let Some((file, bytes)) = File::encode(name, writer) else { return Ok(files) };
        bucket.put(file.key(), bytes).await?;
        files.push(file);
    }
}

fn tide(shipments: &mut Shipments, number: TideNo) -> Result<Tide> {
    let write = |log: u64| {
        let seen = number.saturating_sub(3 + log % 5).max(1);
        let timestamp = 1_800_000_000_000 + 100 * number + rand::random_range(0..100);
        (log as LogId, Write::new(seen, timestamp, shipments.write()))
    };
    let writes: Vec<_> = (0..WRITES_PER_TIDE).map(|index| index / 10).map(write).collect();
    let tidemark = number.saturating_sub(LAG).max(1);
    let header = TideHeader { tide: number, tidemark, ..TideHeader::first(Nonce(0)) };
    let rows = gather(number, writes.iter().map(|(log, write)| (*log, write)));
    Tide::decode(
        ObjectKey::Tide(header.term, number),
        Tide::encode(&header, SendTiming::default(), rows),
    )
}

async fn sweep(bucket: &Bucket, tree: &Tree) -> Result<()> {
    let listing = bucket.list(Prefix::Snapshots, usize::MAX).await?;
    let held = tree.live_files().names();
    let is_unused = |key: &ObjectKey| matches!(key, ObjectKey::File(name) if !held.contains(name));
    let unused: Vec<_> = listing.iter().map(|object| object.key).filter(is_unused).collect();
    bucket.delete(&unused).await
}

fn describe(runs: &[Run]) -> String {
    let describe = |run: &Run| {
        let size: u64 = run.files.iter().map(File::size).sum();
        let rows: u32 = run.files.iter().map(|file| file.meta.rows).sum();
        let (files, tides) = (run.files.len(), run.span.upto - run.span.after);
        format!("[{tides} tides, {rows} rows, {files} files, {:.1} MB]", size as f64 / 1e6)
    };
    runs.iter().map(describe).collect()
}
