//! Measures the choices behind the snapshot, for `journal/compaction-policy.md`,
//! `journal/snapshot-format.md` and `journal/tide-format.md`.
//!
//! ```text
//! cargo run --release -p tidemark-experiments --example upkeep -- tree --rows 4000000
//! ```

mod blocks;
mod costs;
mod model;
mod shipments;
mod tides;
mod tree;

use clap::{Args, Parser};
use tidemark_lsm::Policy;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Runs the real tree, in memory, under 30,000 writes a second of simulated time.
    Tree(Options),
    /// Runs the real planner on estimated sizes.
    Model(Options),
    /// Compares block sizes and compression levels.
    Blocks,
    /// Measures the size of tides, and the time to encode and decode them.
    Tides,
}

#[derive(Args)]
struct Options {
    /// The rows to start with.
    #[arg(long)]
    rows: u64,
    /// How many folds to make, of ten seconds each.
    #[arg(long, default_value_t = 120)]
    folds: u64,
    #[arg(long, default_value_t = Policy::DEFAULT.upper_ratio)]
    upper_ratio: f64,
    #[arg(long, default_value_t = Policy::DEFAULT.bottom_ratio)]
    bottom_ratio: f64,
}

impl Options {
    fn policy(&self) -> Policy {
        Policy { upper_ratio: self.upper_ratio, bottom_ratio: self.bottom_ratio, ..Policy::DEFAULT }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> tidemark_bucket::Result<()> {
    match Command::parse() {
        Command::Tree(args) => tree::measure(&args).await?,
        Command::Model(args) => model::measure(&args),
        Command::Blocks => blocks::measure()?,
        Command::Tides => tides::measure()?,
    }
    Ok(())
}
