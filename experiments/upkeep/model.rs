//! The real planner on runs that hold no rows, only sizes fitted to the real tree's.
//!
//! A run's size follows from how many folds went into it. The bottom's size never changes.

use std::time::Duration;

use tidemark_bucket::format::{File, Run};
use tidemark_bucket::sst::{KeyRange, SstMeta};
use tidemark_bucket::{FileName, Nonce};
use tidemark_crdt::Span;
use tidemark_lsm::{Ages, CompactionOptions};

use crate::Options;
use crate::costs::Costs;

const BOTTOM_ROW_SIZE: f64 = 39.1;
/// What the tides of one fold take.
const TIDES_SIZE: u64 = 7_800_000;
/// The rows and bytes of a fold's writes that are spread evenly.
const SPREAD: (f64, f64) = (135e3, 3.78e6);
/// The rows and bytes that writes to the working set come to, however many there are.
const WORKING_SET: (f64, f64) = (200e3, 12.5e6);
const DELETES: f64 = 6e3;
const FILTER_ROW_SIZE: f64 = 1.13;

pub fn measure(args: &Options) {
    let (policy, file_size) = (args.policy(), CompactionOptions::COMPACTOR.file_size);
    let mut runs = vec![run(args, Span { after: 0, upto: 1 })];
    let (mut costs, mut written) = (Costs::default(), 0);
    let mut write = |span| {
        let run = run(args, span);
        written += run.files.iter().map(File::size).sum::<u64>();
        (run, written)
    };
    for fold in 1..=args.folds {
        let (newest, mut written) = write(Span { after: fold, upto: fold + 1 });
        runs.push(newest);
        let bottom = Duration::from_secs(10 * (fold + 1 - runs[0].span.upto));
        let ages = Ages { quiet: Duration::ZERO, bottom };
        while let Some(inputs) = policy.plan(&runs.iter().collect::<Vec<_>>(), file_size, ages) {
            let (after, upto) = (runs[inputs.start].span.after, runs[inputs.end - 1].span.upto);
            let merged;
            (merged, written) = write(Span { after, upto });
            runs.splice(inputs, [merged]);
        }
        costs.note(&runs, fold * TIDES_SIZE, written);
    }
    costs.print(args);
}

fn run(args: &Options, span: Span) -> Run {
    let (all, folds) = (args.rows as f64, (span.upto - span.after) as f64);
    let filled = |share: f64| 1.0 - (-share).exp();
    let (rows, size, tombstones) = if span.is_bottom() {
        (all, all * BOTTOM_ROW_SIZE, 0.0)
    } else {
        let spread = all * filled(SPREAD.0 * folds / all);
        // Two writes to one row share its key, but seldom a field.
        let overlap = 0.7 * SPREAD.0 * folds / all;
        let spread_size = SPREAD.1 * folds * filled(overlap) / overlap;
        let rows = spread + WORKING_SET.0 * filled(0.65 * folds);
        (rows, spread_size + WORKING_SET.1 * filled(folds / 4.3), DELETES * folds)
    };
    let files = (size / 1e9).ceil();
    let share = |total: f64| (total / files) as u32;
    let filter_size = if span.is_bottom() { 0 } else { share(rows * FILTER_ROW_SIZE) };
    let meta = SstMeta {
        rows: share(rows),
        tombstones: share(tombstones),
        blocks_size: share(size) - filter_size,
        filter_size,
        ..SstMeta::default()
    };
    let file = File { name: FileName { epoch: 0, id: Nonce(0) }, meta };
    Run { span, tidemark: 0, keys: KeyRange::ALL, files: vec![file; files as usize] }
}
