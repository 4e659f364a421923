//! Gives each engine the entries of the benchmark's two indexes, and nothing else: no row is looked
//! up or fetched. `journal/indexes.md` has the results, and the commit that this was built against.
//!
//! ```sh
//! cargo run --release -- weighted|rows|fjall|redb ROWS SECONDS_OF_PEAK
//! ```

mod libraries;
mod rows;
mod weighted;

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// How many values each field has, in `dest,status` and in `customer,eta`.
const VALUES: [[u16; 2]; 2] = [[24, 8], [50_000, 21_504]];
/// At 30,000 writes a second, about this many entries of each index move in 100 ms.
const MOVES_PER_TIDE: usize = 1_000;
const ROWS_PER_SORT: usize = 200_000;
const PAGE: usize = 100;

/// Two values, and the number of a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry([u16; 2], u32);

impl Entry {
    fn texts(self) -> [String; 3] {
        let Self([first, second], row) = self;
        [first_value(first), format!("value-{second:05}"), format!("S{row:010}")]
    }

    fn text(self) -> String {
        self.texts().join(" ")
    }
}

fn first_value(value: u16) -> String {
    format!("V{value:05}")
}

/// Two indexes, numbered 0 and 1.
trait Engine {
    /// Adds sorted `entries` during the first build.
    async fn load(&mut self, index: usize, entries: &[Entry]) -> Result<()>;
    async fn finish_load(&mut self) -> Result<()> {
        Ok(())
    }
    /// Adds (true) or removes (false) each of the sorted `changes`.
    async fn change(&mut self, index: usize, changes: &[(Entry, bool)]) -> Result<()>;
    /// Called for each 10 s of the peak. The changes so far should then survive a kill.
    async fn checkpoint(&mut self) -> Result<()>;
    /// How many entries have this `first` value, up to `limit`.
    async fn count(&self, index: usize, first: u16, limit: usize) -> Result<usize>;
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [engine, rows, seconds] = &args[..] else { bail!("usage: ENGINE ROWS SECONDS_OF_PEAK") };
    let (folder, size) = (tempfile::tempdir()?, (rows.parse()?, seconds.parse()?));
    let path = folder.path();
    match &**engine {
        "weighted" => measure(weighted::Weighted::open(path)?, path, size).await,
        "rows" => measure(rows::Rows::open(path)?, path, size).await,
        "fjall" => measure(libraries::Fjall::open(path)?, path, size).await,
        "redb" => measure(libraries::Redb::open(path)?, path, size).await,
        _ => bail!("there is no engine {engine}"),
    }
}

async fn measure(
    mut engine: impl Engine,
    path: &Path,
    (rows, seconds): (usize, usize),
) -> Result<()> {
    let random = &mut SmallRng::seed_from_u64(1);
    let mut any = |index: usize| VALUES[index].map(|count| random.random_range(0..count));
    let mut values = [0, 1].map(|index| Vec::from_iter((0..rows).map(|_| any(index))));
    let (began, before, own_memory) = (Instant::now(), cpu_seconds()?, peak_mib()?);
    for first in (0..rows).step_by(ROWS_PER_SORT) {
        for (index, values) in values.iter().enumerate() {
            let part = first..rows.min(first + ROWS_PER_SORT);
            let mut entries: Vec<_> = part.map(|row| Entry(values[row], row as u32)).collect();
            entries.sort_unstable();
            engine.load(index, &entries).await?;
        }
    }
    engine.finish_load().await?;
    engine.checkpoint().await?;
    println!("build: {:.1?}, {:.1} CPU seconds", began.elapsed(), cpu_seconds()? - before);

    let (before, mut pages, pick) = (cpu_seconds()?, Vec::new(), &mut SmallRng::seed_from_u64(2));
    for tide in 1..=10 * seconds {
        for (index, values) in values.iter_mut().enumerate() {
            let mut changes = Vec::new();
            for row in rand::seq::index::sample(pick, rows, MOVES_PER_TIDE) {
                let old = std::mem::replace(&mut values[row], any(index));
                if old != values[row] {
                    changes.push((Entry(old, row as u32), false));
                    changes.push((Entry(values[row], row as u32), true));
                }
            }
            changes.sort_unstable();
            engine.change(index, &changes).await?;
            let began = Instant::now();
            engine.count(index, any(index)[0], PAGE).await?;
            pages.push(began.elapsed());
        }
        if tide % 100 == 0 {
            engine.checkpoint().await?;
        }
    }
    pages.sort();
    println!("keeping up: {:.3} cores", (cpu_seconds()? - before) / seconds as f64);
    println!("page: p50 {:.2?}, p99 {:.2?}", pages[pages.len() / 2], pages[pages.len() * 99 / 100]);

    let expected = values[0].iter().filter(|[first, _]| *first == 0).count();
    let began = Instant::now();
    ensure!(engine.count(0, 0, usize::MAX).await? == expected, "the count is wrong");
    println!("count of {expected}: {:.2?}", began.elapsed());
    let files = walkdir::WalkDir::new(path).into_iter().flatten().flat_map(|it| it.metadata());
    let disk = files.filter(|it| it.is_file()).map(|it| it.len()).sum::<u64>() >> 20;
    println!("disk: {disk} MiB, peak memory: {} MiB", peak_mib()? - own_memory);
    Ok(())
}

fn cpu_seconds() -> Result<f64> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    Ok((usage.user_time() + usage.system_time()).num_milliseconds() as f64 / 1e3)
}

fn peak_mib() -> Result<i64> {
    Ok(getrusage(UsageWho::RUSAGE_SELF)?.max_rss() >> 10)
}
