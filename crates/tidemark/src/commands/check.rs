//! `tidemark check`

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::value_parser;
use futures::future::join_all;
use tidemark_bucket::Address;
use tidemark_bucket::format::PlaceInfo;
use tidemark_bucket::prices::Prices;
use tidemark_check::{Plan, Scratch, check};

use crate::output::{note, say};
use crate::{flags, process};

/// Three trials need about two cores at the highest rate.
const MAX_THREADS: usize = 8;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The bucket to test: s3://name/prefix, gs://name/prefix or az://container/prefix. For one in
    /// each region, give several as NAME=URL, with commas between
    ///
    /// Only the folder scratch/ is written, so the URL may be that of a database in use. Credentials
    /// and endpoints come from the same variables as for `init`.
    #[arg(long, env = "TIDEMARK_BUCKET", value_name = "URL", required = true)]
    bucket: Vec<String>,

    /// Another endpoint of the same S3 store, across which conditional writes are tested too
    #[arg(long, env = "TIDEMARK_GATEWAY", value_name = "URL", value_delimiter = ',')]
    gateway: Vec<String>,

    /// Print JSON in place of tables
    // JSON can be parsed; there is no gain to measure. Off because a table is easier to read. Turn
    // it on in scripts. See journal/check.md.
    #[arg(long, env = "TIDEMARK_JSON")]
    json: bool,

    /// How long to time writes
    #[arg(long, env = "TIDEMARK_SECONDS", value_name = "N", default_value_t = 10)]
    #[arg(value_parser = value_parser!(u64).range(1..=600))]
    seconds: u64,

    /// A region with no bucket yet, and its round trip from here, such as sydney=200ms. Repeatable
    #[arg(
        long,
        env = "TIDEMARK_DISTANCE",
        value_name = "REGION=DURATION",
        help_heading = "The fleet"
    )]
    #[arg(value_delimiter = ',', value_parser = |text: &str| of_region(text, distance))]
    distance: Vec<(String, Duration)>,

    /// How many replicas there will be. They are spread evenly over the regions
    #[arg(long, env = "TIDEMARK_REPLICAS", value_name = "N", help_heading = "The fleet")]
    #[arg(default_value_t = 30, value_parser = value_parser!(u32).range(1..=10_000))]
    replicas: u32,

    /// How many of the replicas take the writes [default: all]
    #[arg(long, env = "TIDEMARK_WRITERS", value_name = "N", help_heading = "The fleet")]
    writers: Option<u32>,

    /// Writes a second, in all [default: 100 for each replica]
    #[arg(long, env = "TIDEMARK_RATE", value_name = "N", help_heading = "The fleet")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,

    /// The bytes that a write takes once it is compressed. The default suits a few short fields
    #[arg(long, env = "TIDEMARK_WRITE_SIZE", value_name = "BYTES", help_heading = "The fleet")]
    #[arg(default_value_t = 40, value_parser = value_parser!(u32).range(1..=16_384))]
    write_size: u32,

    /// Whose list prices to use
    #[arg(long, env = "TIDEMARK_PRICES", value_name = "STORE", help_heading = "Prices")]
    #[arg(default_value = "s3")]
    prices: PriceList,

    /// What a GB costs to send from a region to another [default: 0.02, or 0.098 from sydney]
    #[arg(
        long,
        env = "TIDEMARK_TRANSFER_PRICE",
        value_name = "REGION=DOLLARS",
        help_heading = "Prices"
    )]
    #[arg(value_delimiter = ',', value_parser = |text: &str| of_region(text, flags::price))]
    transfer_price: Vec<(String, f64)>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum PriceList {
    /// S3 Standard
    S3,
    /// The same with a KMS key and no Bucket Key
    S3Kms,
    /// S3 Express One Zone
    S3Express,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let plan = self.plan();
        let buckets = plan.scratch_in(Address::parse_list(&self.bucket.join(","))?)?;
        ensure!(self.gateway.is_empty() || buckets.len() == 1, "--gateway needs a single bucket");
        let checked = process::run(process::cores().min(MAX_THREADS), async {
            let interrupted = process::shutdown_signal()?;
            let report = tokio::select! {
                report = check(&buckets, &self.gateway, &plan, |stage| note!("{stage}")) => report?,
                () = interrupted => return Err(anyhow!("the check was interrupted")),
            };
            match self.json {
                true => say!("{}", serde_json::to_string_pretty(&report)?),
                false => say!("\n{}", report.to_string().trim_end()),
            }
            Ok(())
        });
        // Every task of the check has ended with its runtime, so nothing is stored after this.
        process::run(1, async {
            tokio::select! {
                _ = join_all(buckets.iter().map(clean)) => {}
                () = process::shutdown_signal()? => note!("warning: objects are left in scratch/"),
            }
            checked
        })
    }

    fn plan(&self) -> Plan {
        Plan {
            replicas: self.replicas,
            writers: self.writers.unwrap_or(self.replicas),
            rate: self.rate.unwrap_or(100 * self.replicas),
            write_size: self.write_size,
            distances: self.distance.clone(),
            prices: match self.prices {
                PriceList::S3 => Prices::S3,
                PriceList::S3Kms => Prices::S3_KMS,
                PriceList::S3Express => Prices::S3_EXPRESS,
            },
            dollars_per_gb: self.transfer_price.clone(),
            duration: Duration::from_secs(self.seconds),
        }
    }
}

async fn clean(bucket: &Scratch) {
    if let Err(error) = bucket.clean().await {
        note!("warning: cannot delete the objects under {}: {error}", bucket.url());
    }
}

/// Parses `REGION=VALUE`.
fn of_region<T>(text: &str, parse: fn(&str) -> Result<T, String>) -> Result<(String, T), String> {
    let (region, value) = text.split_once('=').ok_or("it must begin with a region and `=`")?;
    PlaceInfo::check_name(region)?;
    Ok((region.into(), parse(value)?))
}

fn distance(text: &str) -> Result<Duration, String> {
    let is_on_earth = |it: &Duration| *it <= Duration::from_secs(1);
    Some(flags::duration(text)?).filter(is_on_earth).ok_or_else(|| "it may be 1s at most".into())
}
