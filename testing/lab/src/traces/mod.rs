//! Writes a trace for `bench --trace`, from a model of a real system's traffic.
//!
//! Each model takes its figures from a published study, and says which figures it had to choose.
//! The rates come from the command line, so that every model can be run at the same load. Requests
//! arrive at random (a Poisson process) and are spread evenly over the replicas.

mod cache;
mod format;
mod jobs;
mod results;
mod sample;
mod social;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use self::format::{Action, Line, Op, Row};

/// A session is idle for about this long, so that a request seldom waits for the one before it.
const SESSION_IDLE_SECONDS: u64 = 5;

/// Which trace to write, and how large.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The model of the traffic.
    workload: Workload,
    /// Where to write rows.jsonl and trace.jsonl.
    dir: PathBuf,
    /// How many replicas share the requests.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    replicas: u64,
    /// About how many rows to preload.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(100..))]
    rows: u64,
    /// Writes a second, in all.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// Reads and scans a second, in all [default: twice the writes].
    #[arg(long)]
    reads: Option<u64>,
    /// How long the trace lasts.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Picks the data and the traffic.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Workload {
    /// Facebook's social graph: short scans, writes to two tables, and few popular rows.
    Social,
    /// A Twitter cache: long keys, of which a few are set and deleted everywhere at once.
    Cache,
    /// A Twitter store of computed results: values of 1 KB, each written once under a new key.
    Results,
    /// Azure Functions: queues whose rows live for seconds, and are scanned from the front.
    Jobs,
}

/// The data and the requests of one workload. Times are in seconds from the start of the trace.
trait Model {
    /// How many items the database starts with.
    fn items(&self) -> u64;

    /// The preloaded rows of one item.
    fn rows(&self, item: u64, random: &mut SmallRng) -> Vec<Row>;

    fn write(&mut self, now: f64, random: &mut SmallRng) -> Vec<Op>;

    fn read(&self, random: &mut SmallRng) -> Action;

    /// What the rate of writes is multiplied by at this time.
    fn burst(&self, _now: f64) -> f64 {
        1.0
    }
}

impl Options {
    /// Writes both files. The same options give the same files.
    pub fn run(&self) -> Result<()> {
        let write_files = || {
            fs::create_dir_all(&self.dir)?;
            let create = |name| File::create(self.dir.join(name)).map(BufWriter::new);
            self.write_rows(create("rows.jsonl")?)?;
            self.write_requests(create("trace.jsonl")?)
        };
        write_files().with_context(|| format!("cannot write a trace to {}", self.dir.display()))
    }

    fn model(&self) -> Box<dyn Model> {
        match self.workload {
            Workload::Social => Box::new(social::Social::new(self.rows)),
            Workload::Cache => Box::new(cache::Cache::new(self.rows)),
            Workload::Results => Box::new(results::Results::new(self.rows, self.rate)),
            Workload::Jobs => Box::new(jobs::Jobs::new(self.rows, self.rate)),
        }
    }

    fn write_rows(&self, mut out: impl Write) -> io::Result<()> {
        let (model, random) = (self.model(), &mut SmallRng::seed_from_u64(self.seed));
        for row in (0..model.items()).flat_map(|item| model.rows(item, random)) {
            format::write_line(&mut out, &row)?;
        }
        out.flush()
    }

    fn write_requests(&self, mut out: impl Write) -> io::Result<()> {
        let (mut model, random) = (self.model(), &mut SmallRng::seed_from_u64(!self.seed));
        let reads = self.reads.unwrap_or(2 * self.rate);
        let sessions = (SESSION_IDLE_SECONDS * (self.rate + reads)).next_multiple_of(self.replicas);
        let mut now = 0.0;
        for session in (0..sessions).cycle() {
            let writes = self.rate as f64 * model.burst(now);
            let requests = writes + reads as f64;
            now += random.sample::<f64, _>(Exp1) / requests;
            if now >= self.seconds as f64 {
                break;
            }
            let action = match random.random_bool(writes / requests) {
                true => Action::Write(model.write(now, random)),
                false => model.read(random),
            };
            let (at_ms, replica) = ((now * 1e3) as u64, session % self.replicas);
            format::write_line(&mut out, &Line { at_ms, session, replica, action })?;
        }
        out.flush()
    }
}
