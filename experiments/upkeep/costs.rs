//! The write, read and space amplification of a compaction policy, added up fold by fold.

use tidemark_bucket::format::{File, Run};

use crate::Options;

/// The filters that a replica can afford to keep in memory.
const FILTER_MEMORY: u64 = 64 << 20;
/// The folds in the default `keep`.
const KEEP: usize = 30;

#[derive(Default)]
pub struct Costs(Vec<Sample>);

struct Sample {
    folded: u64,
    written: u64,
    runs: usize,
    gets: usize,
    size: u64,
    bottom: u64,
}

impl Costs {
    /// Notes the `runs` after a fold and its merges, with the running totals.
    pub fn note(&mut self, runs: &[Run], folded: u64, written: u64) {
        let size = |run: &Run| run.files.iter().map(File::size).sum::<u64>();
        let mut filters = 0;
        let unaffordable = runs[1..].iter().rev().filter(|run| {
            filters += run.files.iter().map(|file| u64::from(file.meta.filter_size)).sum::<u64>();
            filters > FILTER_MEMORY
        });
        let gets = 1 + unaffordable.count();
        let (bottom, size) = (size(&runs[0]), runs.iter().map(size).sum());
        self.0.push(Sample { folded, written, runs: runs.len(), gets, size, bottom });
    }

    /// Reports up to the last merge of the bottom run, so that only whole cycles count.
    pub fn print(&self, args: &Options) {
        let end = self.0.iter().rposition(|sample| sample.runs == 1);
        let samples = &self.0[..=end.unwrap_or(self.0.len() - 1)];
        let last = &samples[samples.len() - 1];
        let mean = |of: fn(&Sample) -> usize| {
            samples.iter().map(of).sum::<usize>() as f64 / samples.len() as f64
        };
        let most = |of: fn(&Sample) -> usize| samples.iter().map(of).max().unwrap_or(0);
        // What was there `keep` ago is still there, and so is all that was written since.
        let with_kept = (0..samples.len()).map(|now| {
            let then = &samples[now.saturating_sub(KEEP)];
            (then.size + samples[now].written - then.written) as f64 / samples[now].bottom as f64
        });
        println!(
            "rows {}, ratios {:.2} and {:.2}, {} folds of {:.1} MB, {} bottom merges, bottom {:.0} MB: \
             amplification {:.1}, runs {:.1} (most {}), GETs {:.2} (most {}), \
             size {:.2}x, with replaced files {:.2}x",
            args.rows,
            args.upper_ratio,
            args.bottom_ratio,
            samples.len(),
            last.folded as f64 / 1e6 / samples.len() as f64,
            samples.iter().filter(|sample| sample.runs == 1).count(),
            last.bottom as f64 / 1e6,
            last.written as f64 / last.folded as f64,
            mean(|sample| sample.runs),
            most(|sample| sample.runs),
            mean(|sample| sample.gets),
            most(|sample| sample.gets),
            samples.iter().map(|it| it.size as f64 / it.bottom as f64).fold(0.0, f64::max),
            with_kept.fold(0.0, f64::max),
        );
    }
}
