//! The flags that shape the standard workload, and each replica's share of it.

use std::num::NonZeroUsize;
use std::time::Duration;

use crate::cluster::Region;

/// The share of a busy replica's traffic that a mostly idle one gets.
const IDLE_WEIGHT: f64 = 0.0002;

/// How much traffic there is, and of what shape.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Traffic")]
pub struct Traffic {
    /// Writes a second, in all. With `--rate 0 --reads 0`, the report prices an idle fleet.
    #[arg(long, default_value_t = 300)]
    pub rate: u64,
    /// Reads a second, in all [default: twice the writes].
    #[arg(long)]
    pub reads: Option<u64>,
    /// Client sessions, in all [default: two for each request a second].
    #[arg(long)]
    pub sessions: Option<u64>,
    /// Send 90% of the load to this region.
    #[arg(long, value_name = "REGION")]
    pub focus: Option<Region>,
    /// Send all writes to the first N replicas, each to one in its own region if there is one. The
    /// writers' own sessions send them. Reads go to every replica as before [default: all write].
    #[arg(long, value_name = "N")]
    pub writers: Option<NonZeroUsize>,
    /// Spread all writes evenly over the rows.
    // This makes nearly every write change another row, the worst case for a watch; there is no
    // gain to measure. Off because the standard workload has hot rows. Turn it on to measure a
    // watch. No journal entry is about it; journal/answer-memory.md has those runs.
    #[arg(long)]
    pub even_writes: bool,
    /// Leave this share of the replicas mostly idle.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", value_parser = share)]
    pub idle_replicas: f64,
    /// Give this share of the writes 1,000 operations.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", value_parser = share)]
    pub big_writes: f64,
    /// Send this share of the writes and reads to one counter.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", value_parser = share)]
    pub hot_counter: f64,
    /// Multiply the rates by this during the last second of every `--burst-every`.
    #[arg(long, default_value_t = 1, value_name = "FACTOR", value_parser = clap::value_parser!(u64).range(1..))]
    pub burst: u64,
    /// How often a burst comes.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub burst_every: Duration,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=1.0).contains(it)).ok_or("a share lies between 0 and 1")
}

impl Traffic {
    pub fn reads(&self) -> u64 {
        self.reads.unwrap_or(2 * self.rate)
    }

    pub fn requests(&self) -> u64 {
        self.rate + self.reads()
    }

    /// Shares the traffic out among replicas that are in these regions.
    pub fn sites(&self, regions: &[Region]) -> Vec<Site> {
        let size_of = |region| regions.iter().filter(|&&other| other == region).count();
        let site = |(replica, &region): (usize, &Region)| {
            let team = regions[..replica].iter().filter(|&&other| other == region).count();
            let mut weight = match self.focus {
                None => 1.0,
                Some(focus) if focus == region => 0.9 / size_of(focus) as f64,
                Some(focus) => 0.1 / (regions.len() - size_of(focus)) as f64,
            };
            if replica as f64 >= (1.0 - self.idle_replicas) * regions.len() as f64 {
                weight *= IDLE_WEIGHT;
            }
            Site { replica, team, weight, writer: self.writer_for(region, team, regions) }
        };
        regions.iter().enumerate().map(site).collect()
    }

    /// The teams of a region take its writers in turn.
    fn writer_for(&self, region: Region, team: usize, regions: &[Region]) -> usize {
        let writers = self.writers.map_or(regions.len(), |it| it.get().min(regions.len()));
        let near = (0..writers).filter(|&writer| regions[writer] == region);
        near.cycle().nth(team).unwrap_or(team % writers)
    }
}

/// A replica as the workload sees it.
#[derive(Debug)]
pub struct Site {
    pub replica: usize,
    /// The n-th replicas of each region form a team, which shares a working set.
    pub team: usize,
    pub weight: f64,
    /// The replica that takes this site's writes.
    pub writer: usize,
}
