//! The compaction policy, which chooses the runs to merge. No I/O.
//!
//! It is size-tiered. In addition, a full compaction gets a budget of bytes that grows with time.

use std::ops::Range;
use std::time::Duration;

use tidemark_bucket::format::{Ages, File, Run};

use crate::large_rows::LargeRows;

/// Each input of a merge has its own readahead, so this bounds a merge's memory.
const MAX_INPUTS: usize = 16;
/// In stored bytes. A file can hold 4 GiB, and [`MAX_INPUTS`] files of the usual size have half of this.
const MAX_MERGED_REGISTER_SIZE: u64 = 1 << 30;
/// While writes keep coming, full compaction gets only this fraction of its rate.
const BUSY_SHARE: f64 = 1.0 / 32.0;

/// The trade-off between write amplification, and read and space amplification.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// An upper run is merged with the newer ones once they are this many times its size.
    pub upper_ratio: f64,
    /// The bottom run is merged with the newer ones once they are this many times its size. This
    /// bounds the space that dead rows take.
    pub bottom_ratio: f64,
    /// A smaller run counts as a file's size divided by this, since every run costs a reader.
    pub min_run_divisor: u32,
    /// The bytes that each second without writes adds to the budget for a full compaction.
    pub full_compaction_rate: u64,
}

impl Policy {
    /// See `journal/compaction-policy.md` for the alternatives.
    pub const DEFAULT: Self = Self {
        upper_ratio: 1.5,
        bottom_ratio: 1.0 / 3.0,
        min_run_divisor: 128,
        full_compaction_rate: 4 << 20,
    };

    /// Which of `runs` to merge now. They are neighbours, oldest first, and none is being merged.
    pub fn plan(&self, runs: &[&Run], file_size: usize, ages: Ages) -> Option<Range<usize>> {
        let is_due = |&oldest: &usize| {
            let (run, newer) = (runs[oldest], &runs[oldest + 1..]);
            let min_size = file_size as f64 / f64::from(self.min_run_divisor);
            let with_rows = newer.iter().filter(|run| !run.files.is_empty());
            let weight: f64 = with_rows.map(|run| size(run).max(min_size)).sum();
            let deleted = LargeRows::of([run]).size_deleted_by(newer) as f64;
            if run.span.is_bottom() {
                weight + deleted + reclaimable_size(run, newer) >= self.bottom_ratio * size(run)
                    || self.full_compaction_due(run, newer, file_size, ages)
            } else {
                weight >= self.upper_ratio * size(run) || deleted > self.bottom_ratio * size(run)
            }
        };
        let due = (0..runs.len().saturating_sub(1)).filter(is_due);
        let mut merges = due.map(|oldest| oldest..runs.len().min(oldest + MAX_INPUTS));
        merges.find(|inputs| can_merge(&runs[inputs.clone()]))
    }

    /// Whether enough time has passed for the budget to cover a full compaction.
    ///
    /// Sizes do not show all garbage: a small `unset` can make a large value obsolete. And a
    /// database without writes should end as one run of value-only rows.
    fn full_compaction_due(
        &self,
        bottom: &Run,
        newer: &[&Run],
        file_size: usize,
        ages: Ages,
    ) -> bool {
        let with_metadata = bottom.files.iter().filter(|file| file.meta.rows_with_metadata > 0);
        let with_stable_metadata =
            if would_be_stable(bottom, newer) { with_metadata.map(File::size).sum() } else { 0 };
        let new_rows: f64 = newer.iter().map(|run| rows(run)).sum();
        if with_stable_metadata == 0 && new_rows == 0.0 {
            return false;
        }
        // Any new row may be a change to a large row, which is then rewritten whole.
        let large = if new_rows > 0.0 { LargeRows::of([bottom]).size() } else { 0 };
        let rewritten =
            size(bottom).min((with_stable_metadata + large) as f64 + new_rows * file_size as f64);
        let cost = rewritten + newer.iter().map(|run| size(run)).sum::<f64>();

        // Merging before the tidemark has passed the last write would mean merging twice.
        let last_written = newer.iter().rfind(|run| !run.files.is_empty()).unwrap_or(&bottom);
        let quiet = if would_be_stable(last_written, newer) { ages.quiet } else { Duration::ZERO };
        let budget_time = quiet.max(ages.bottom.mul_f64(BUSY_SHARE));
        budget_time.as_secs_f64() * self.full_compaction_rate as f64 >= cost
    }
}

/// Whether every register would fit in a file if `inputs` were merged.
///
/// No part can split a register, and with falling ranks it needs all its values until the tidemark has
/// passed them. A file with that much is merged only then, which leaves one value.
fn can_merge(inputs: &[&Run]) -> bool {
    let largest_parts = |run: &Run| run.files.iter().map(|it| u64::from(it.meta.parts_size)).max();
    let unstable = inputs.iter().filter(|run| !would_be_stable(run, inputs));
    unstable.filter_map(|run| largest_parts(run)).sum::<u64>() <= MAX_MERGED_REGISTER_SIZE
}

/// The bytes of `bottom` that tombstones would free, if it were merged with `newer`.
fn reclaimable_size(bottom: &Run, newer: &[&Run]) -> f64 {
    let above: f64 = newer.iter().map(|run| tombstones(run)).sum();
    let within = if would_be_stable(bottom, newer) { tombstones(bottom) } else { 0.0 };
    (above + within) * size(bottom) / rows(bottom).max(1.0)
}

/// Whether all of `run` would be causally stable in a merge up to the last of `newer`.
///
/// Only then is a merge planned in order to drop metadata, so a stuck tidemark causes no work.
fn would_be_stable(run: &Run, newer: &[&Run]) -> bool {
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

#[cfg(test)]
mod tests {
    use tidemark_bucket::sst::{KeyRange, SstMeta};
    use tidemark_bucket::{FileName, Nonce};
    use tidemark_crdt::Span;

    use super::*;

    /// Runs of one tide each, with one register of 600 MiB, and then an empty run with `tidemark`.
    fn plan_with(count: u64, tidemark: u64) -> Option<Range<usize>> {
        let meta = SstMeta { rows: 1, parts_size: 600 << 20, ..SstMeta::default() };
        let run = |after| Run {
            span: Span { after, upto: after + 1 },
            tidemark: if after == count { tidemark } else { 0 },
            keys: KeyRange::ALL,
            files: Vec::from_iter((after < count).then(|| File {
                name: FileName { epoch: 1, id: Nonce(after) },
                meta: meta.clone(),
            })),
        };
        let runs = Vec::from_iter((0..=count).map(run));
        Policy::DEFAULT.plan(&Vec::from_iter(&runs), 32 << 20, Ages::default())
    }

    #[test]
    fn registers_that_could_outgrow_a_file_are_merged_once_the_tidemark_has_passed_them() {
        assert_eq!(plan_with(8, 0), None);
        assert_eq!(plan_with(8, 8), Some(0..9));
        assert_eq!(plan_with(20, 20), Some(5..21));
    }
}
