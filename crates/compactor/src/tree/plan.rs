//! Which runs to merge next. No I/O.

use std::ops::Range;
use std::time::Duration;

use tidemark_bucket::format::{File, Run};

use super::large_rows::LargeRows;

/// Each input of a merge has its own read-ahead, so this bounds a merge's memory.
const MOST_INPUTS: usize = 16;
/// While writes keep coming, tidying gets only this fraction of its rate.
const BUSY_SHARE: f64 = 1.0 / 32.0;

/// The trade between rewriting data and keeping many runs.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// An upper run is merged with the newer ones once they are this many times its size.
    pub upper_ratio: f64,
    /// The same for the bottom run. This bounds the space that dead rows take.
    pub bottom_ratio: f64,
    /// A smaller run counts as a file's size divided by this, since every run costs a reader.
    pub least_share: u32,
    /// The bytes that each second without writes earns for a merge that no size calls for.
    pub tidy_rate: u64,
}

/// How long things have been as they are. Time only ever decides when a merge is worth its cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ages {
    /// Since the last tide with any rows was folded.
    pub quiet: Duration,
    /// Since the bottom run was last merged.
    pub bottom: Duration,
}

impl Policy {
    /// See `journal/compaction-policy.md` for the alternatives.
    pub const DEFAULT: Self =
        Self { upper_ratio: 1.5, bottom_ratio: 1.0 / 3.0, least_share: 128, tidy_rate: 4 << 20 };

    /// Which of `runs` to merge now. They are neighbours, oldest first, and none is being merged.
    pub fn plan(&self, runs: &[&Run], file_size: usize, ages: Ages) -> Option<Range<usize>> {
        let is_due = |&oldest: &usize| {
            let (run, newer) = (runs[oldest], &runs[oldest + 1..]);
            let least = file_size as f64 / f64::from(self.least_share);
            let with_rows = newer.iter().filter(|run| !run.files.is_empty());
            let weight: f64 = with_rows.map(|run| size(run).max(least)).sum();
            let deleted = LargeRows::of([run]).size_deleted_by(newer) as f64;
            if run.span.is_bottom() {
                weight + deleted + dead_weight(run, newer) >= self.bottom_ratio * size(run)
                    || self.should_tidy(run, newer, file_size, ages)
            } else {
                weight >= self.upper_ratio * size(run) || deleted > self.bottom_ratio * size(run)
            }
        };
        let oldest = (0..runs.len().saturating_sub(1)).find(is_due)?;
        Some(oldest..runs.len().min(oldest + MOST_INPUTS))
    }

    /// Whether enough time has passed to pay for merging everything.
    ///
    /// Sizes do not show all garbage: a small `unset` can kill a large value. And a database that
    /// has gone quiet should end as one run of bare values.
    fn should_tidy(&self, bottom: &Run, newer: &[&Run], file_size: usize, ages: Ages) -> bool {
        let unsettled = bottom.files.iter().filter(|file| file.meta.unsettled > 0);
        let to_trim = if would_settle(bottom, newer) { unsettled.map(File::size).sum() } else { 0 };
        let new_rows: f64 = newer.iter().map(|run| rows(run)).sum();
        if to_trim == 0 && new_rows == 0.0 {
            return false;
        }
        // Any new row may be a change to a large row, which is then rewritten whole.
        let large = if new_rows > 0.0 { LargeRows::of([bottom]).size() } else { 0 };
        let rewritten = size(bottom).min((to_trim + large) as f64 + new_rows * file_size as f64);
        let cost = rewritten + newer.iter().map(|run| size(run)).sum::<f64>();

        // Merging before the tidemark has passed the last write would mean merging twice.
        let last_written = newer.iter().rfind(|run| !run.files.is_empty()).unwrap_or(&bottom);
        let quiet = if would_settle(last_written, newer) { ages.quiet } else { Duration::ZERO };
        let earned = quiet.max(ages.bottom.mul_f64(BUSY_SHARE));
        earned.as_secs_f64() * self.tidy_rate as f64 >= cost
    }
}

/// The bytes of `bottom` that tombstones would free, if it were merged with `newer`.
fn dead_weight(bottom: &Run, newer: &[&Run]) -> f64 {
    let above: f64 = newer.iter().map(|run| tombstones(run)).sum();
    let within = if would_settle(bottom, newer) { tombstones(bottom) } else { 0.0 };
    (above + within) * size(bottom) / rows(bottom).max(1.0)
}

/// Whether a merge up to the last of `newer` would have a tidemark past all of `run`.
///
/// Nothing is planned for the sake of trimming without this, so a stuck tidemark causes no work.
fn would_settle(run: &Run, newer: &[&Run]) -> bool {
    newer.last().is_some_and(|newest| newest.tidemark >= run.span.upto)
}

fn size(run: &Run) -> f64 {
    run.files.iter().map(|file| file.size() as f64).sum()
}

fn rows(run: &Run) -> f64 {
    run.files.iter().map(|file| f64::from(file.meta.rows)).sum()
}

fn tombstones(run: &Run) -> f64 {
    run.files.iter().map(|file| f64::from(file.meta.tombstones)).sum()
}
