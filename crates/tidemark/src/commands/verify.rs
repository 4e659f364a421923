//! `tidemark verify`

use anyhow::{Result, bail};
use indicatif::{HumanBytes, HumanCount};
use tidemark_admin::verify::verify;
use tidemark_bucket::Env;

use crate::flags::BucketFlag;
use crate::{bar, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(4, async {
            let bucket = self.bucket.connect(Env::system(1))?;
            let report = bar::showing(async |bar| verify(&bucket, bar).await).await?;
            println!(
                "Checked {} files ({} rows, {}), {} tides and {} segments, up to tide {}.",
                report.files,
                HumanCount(report.rows),
                HumanBytes(report.bytes),
                report.tides,
                report.segments,
                report.tide,
            );
            report.problems.iter().for_each(|problem| println!("{problem}"));
            let damaged = match &report.problems[..] {
                [] => {
                    println!("The database is sound.");
                    return Ok(());
                }
                [only] => format!("{} is", only.key),
                [first, more @ ..] => format!("{} and {} more are", first.key, more.len()),
            };
            bail!("{damaged} damaged; `tidemark repair` says what that costs and what to do")
        })
    }
}
