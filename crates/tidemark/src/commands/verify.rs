//! `tidemark verify`

use anyhow::{Result, bail};
use indicatif::{HumanBytes, HumanCount};
use tidemark_admin::verify::{Damage, Problem, verify};
use tidemark_bucket::Env;

use crate::flags::BucketFlag;
use crate::output::say;
use crate::{bar, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(4, async {
            let places = self.bucket.places_for_reading(Env::system(process::cores())).await?;
            let report = bar::with_progress(async |bar| verify(&places, bar).await).await?;
            say!(
                "Checked {} files ({} rows, {} receipts, {}), {} tides and {} segments, up to \
                 tide {}.",
                report.files,
                HumanCount(report.rows),
                HumanCount(report.receipts),
                HumanBytes(report.bytes),
                report.tides,
                report.segments,
                report.tide,
            );
            if let (files @ 1.., bytes) = report.history {
                say!("Checked {files} more files of the history ({}).", HumanBytes(bytes));
            }
            super::places::check_mirrors(places.home(), false).await;
            for other in &report.other_databases {
                say!(
                    "An earlier database, {}, has left {} objects ({}) here. This one does not use \
                     them. Unless you want their data, delete these folders: {}",
                    other.id,
                    other.objects,
                    HumanBytes(other.bytes),
                    other.folders.join(" "),
                );
            }
            for place in report.unreached.difference(&report.gone_back) {
                say!("The place {place} did not answer, and was not checked.");
            }
            for place in &report.gone_back {
                say!("The place {place} has been emptied or rolled back, and was not checked.");
            }
            for (place, files) in &report.uncopied {
                say!("The place {place} lacks {files} files. A compactor or `repair` copies them.");
            }
            if let Some(first) = report.in_one_place.first() {
                let count = report.in_one_place.len();
                say!("Objects that only one place was seen to have: {count}, such as {first}.");
            }
            if report.is_moving {
                say!(
                    "The database is moving to other places, so its votes, and the second copies of \
                     its tides and segments, were not checked."
                );
            }
            report.kept_writes.iter().for_each(|kept| say!("{kept}"));
            let is_exposed = !report.uncopied.is_empty() || !report.in_one_place.is_empty();
            let mut problems = report.problems;
            problems.sort_by_key(|problem| !problem.needed);
            problems.iter().for_each(|problem| say!("{problem}"));
            for problem in &report.also_missing {
                say!("{problem} too, so either place may have lost it");
            }
            if let Some(kept) = report.kept_writes.iter().find(|it| it.were_saved()) {
                bail!(
                    "saved writes of log {} are missing; `tidemark repair` restores them",
                    kept.log()
                );
            }
            let damaged = match &problems[..] {
                [] if !report.kept_writes.is_empty() => {
                    say!(
                        "Nothing is damaged. `tidemark repair` restores those writes, or gives them up."
                    );
                    return Ok(());
                }
                [] if report.is_moving => {
                    say!("Nothing is found to be lost. Run this again when the move has ended.");
                    return Ok(());
                }
                [] if !report.unreached.is_empty() || is_exposed => {
                    say!("Nothing is found to be lost, but the database has no place to spare.");
                    return Ok(());
                }
                [] => {
                    say!("The database is intact.");
                    return Ok(());
                }
                _ if report.is_harmless => {
                    say!("The database needs none of these objects, and needs no repair.");
                    return Ok(());
                }
                [Problem { place: Some(place), damage: Damage::Missing, .. }]
                    if report.gone_back.contains(place) =>
                {
                    bail!(
                        "{place} no longer counts, so the database has no place to spare. Nothing is \
                         found to be lost. A compactor replaces {place} once all places answer"
                    )
                }
                [only] => format!("{} is", only.name()),
                [first, more @ ..] => format!("{} and {} more are", first.name(), more.len()),
            };
            bail!("{damaged} damaged; `tidemark repair` says what is lost and what to do")
        })
    }
}
