//! The `tidemark-sim` program: makes many random runs in parallel, or replays one with its trace.

use std::cell::Cell;
use std::num::NonZero;
use std::ops::{ControlFlow, Range};
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use tidemark_sim::{Kind, Level, Report, Tally, for_each_in_parallel};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL: u64 = 5_000;

thread_local! {
    /// The seed that this thread is running.
    static SEED: Cell<u64> = const { Cell::new(0) };
}

/// Runs Tidemark on virtual time under random faults, and checks every promise.
#[derive(Parser)]
#[command(version)]
struct Flags {
    /// The kind of random run.
    #[arg(long, value_enum, default_value = "faults")]
    kind: Kind,
    /// How many regions have a bucket. The kind `mirrors` always has three.
    #[arg(long, default_value = "1", value_parser = ["1", "3"])]
    places: String,
    /// Makes three buckets a quorum.
    #[arg(long, conflicts_with = "places")]
    quorum: bool,
    /// The seeds to run: one, or A..B for those from A up to but not including B.
    #[arg(long, default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Prints what happens: `info` for faults and log messages, `debug` for calls and writes to the
    /// bucket as well, `trace` for every request.
    // This shows why a run failed; its cost was not measured. Off because it prints every step.
    // Turn it on to replay one seed. See journal/simulator.md.
    #[arg(long, num_args = 0..=1, default_missing_value = "debug", value_name = "LEVEL")]
    trace: Option<Level>,
    /// How many seeds run at once. By default, one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stops after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: u64,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failures: u64,
    tally: Tally,
}

impl Totals {
    fn add(&mut self, report: &Report, flags: &Flags) -> ControlFlow<()> {
        self.seeds += 1;
        self.tally += report.tally;
        if flags.trace.is_some() {
            print!("{}", report.trace);
        }
        if report.violation.is_some() {
            self.failures += 1;
            let kind = flags.kind.to_possible_value().expect("it came from the command line");
            let (kind, seed) = (kind.get_name(), report.seed);
            let places =
                if flags.quorum { "--quorum".into() } else { format!("--places {}", flags.places) };
            let replay = format!("--kind {kind} {places} --seeds {seed} --trace");
            println!("{report}\n  to replay it: tidemark-sim {replay}");
        }
        if self.seeds.is_multiple_of(PROGRESS_INTERVAL) {
            eprintln!("{} seeds so far, {} failed", self.seeds, self.failures);
        }
        if self.failures < flags.failures {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    }
}

fn main() -> ExitCode {
    let flags = Flags::parse();
    // In a release build a panic ends the whole program, so it has to name its seed itself.
    std::panic::set_hook(Box::new(|panic| eprintln!("seed {} {panic}", SEED.get())));
    let threads = flags.threads.or(std::thread::available_parallelism().ok());
    let (totals, began) = (Mutex::new(Totals::default()), Instant::now());
    for_each_in_parallel(flags.seeds.clone(), threads.map_or(1, NonZero::get), |seed| {
        SEED.set(seed);
        let level = flags.trace.unwrap_or(Level::ERROR);
        let report = match flags.quorum {
            true => flags.kind.run_on_quorum(seed, level),
            false => flags.kind.run_on(flags.places == "3", seed, level),
        };
        totals.lock().add(&report, &flags)
    });

    let Totals { seeds, failures, tally } = totals.into_inner();
    println!("{tally:?}\n{seeds} seeds in {:.1?}, {failures} failed", began.elapsed());
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
