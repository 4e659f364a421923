//! `tidemark revert`

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures::stream;
use indicatif::HumanCount;
use tidemark_admin::export::{self, Rows};
use tidemark_admin::history::{At, changes, last_shared_tide};
use tidemark_admin::{Error, Selection};
use tidemark_bucket::Env;
use tidemark_bulk::revert::{Action, Difference, History, Options, Report, revert};
use tidemark_crdt::{TideNo, VersionVector, check_name};
use tidemark_places::Places;
use tidemark_replica::Session;

use crate::commands::shell::{Target, advise, unfinished};
use crate::flags::BucketFlag;
use crate::output::note;
use crate::{bar, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketFlag,

    /// The version: a snapshot's name, a time such as 2027-03-01T14:05:00Z, or tide:NUMBER
    #[arg(long, env = "TIDEMARK_AT", value_name = "NAME|TIME")]
    at: At,

    /// The table to put back
    #[arg(long, env = "TIDEMARK_TABLE")]
    table: String,

    /// Only the rows whose keys start with this
    #[arg(long, env = "TIDEMARK_PREFIX", allow_hyphen_values = true)]
    prefix: Option<String>,

    /// Only the register, counter or set with this name. It may be repeated
    #[arg(long, env = "TIDEMARK_FIELD")]
    field: Vec<String>,

    /// Create the rows again that have been deleted since
    // It undoes a wrong delete, which has no figure. Off because rows are also erased on purpose.
    // Turn it on with a narrow --prefix. See journal/history.md.
    #[arg(long, env = "TIDEMARK_UNDELETE")]
    undelete: bool,

    /// Delete the rows that did not exist then. With --field, they lose only those fields
    // It undoes a wrong insert, which has no figure. Off because most new rows are wanted. Turn it on
    // for a table that only the bad deploy has added to. See journal/history.md.
    #[arg(long, env = "TIDEMARK_DELETE_NEW")]
    delete_new: bool,

    /// Go on although the tides since that version are gone. A row that was erased, and then written
    /// to again, gets its erased fields back
    // It lets an old snapshot be used without --undelete, which has no figure. Off because it can bring
    // back erased data. Turn it on if no erased row is ever written to again. See journal/bulk-writes.md.
    #[arg(long, env = "TIDEMARK_WITHOUT_HISTORY")]
    without_history: bool,

    /// Make the changes. Without this they are only printed
    // Off so that the operator reads the differences first. See journal/history.md.
    #[arg(long, env = "TIDEMARK_APPLY")]
    apply: bool,

    /// Where to keep a temporary copy of the earlier rows [default: the system's]
    #[arg(long, env = "TIDEMARK_TEMP", value_name = "DIR")]
    temp: Option<PathBuf>,

    #[command(flatten)]
    target: Target,
}

impl Args {
    pub fn run(self) -> Result<()> {
        self.field.iter().try_for_each(|field| check_name("field", field))?;
        let Self { table, undelete, delete_new, without_history, apply, .. } = self;
        let (prefix, fields) = (self.prefix.unwrap_or_default(), self.field.into_iter().collect());
        let rows = Selection::new(Some(&table), &prefix)?;
        let mut version =
            export::Options { at: Some(self.at.clone()), rows, ..export::Options::default() };
        version.temp = self.temp.unwrap_or(version.temp);
        let options =
            Options { table, prefix, fields, undelete, delete_new, without_history, apply };
        process::run(4, async {
            let start = options.start(self.target.bulk_client()?).await.map_err(advise)?;
            let places = self.bucket.places_for_command(Env::system(1)).await?;
            let session: Session = start.client.session_token().unwrap_or_default().parse()?;
            ensure!(
                session.database() == places.home().database().await?,
                "--url and --bucket name different databases"
            );
            let rows =
                bar::with_progress(async |bar| Rows::open(&places, &version, bar).await).await?;
            let tide = match self.at {
                At::Snapshot(_) => rows.tide.min(last_shared_tide(&places, &self.at).await?),
                At::Time(_) | At::Tide(_) => rows.tide,
            };
            let vector = rows.vector.clone();
            let history = InBucket { places: &places, rows: &version.rows, tide, vector };
            let earlier = stream::try_unfold(rows, async |mut rows| {
                Ok(rows.next().await.map_err(unreadable)?.map(|row| (row, rows)))
            });
            let show = |it: &Difference| writeln!(io::stdout(), "{}", serde_json::to_string(it)?);
            let report = revert(&start, earlier, &history, &options, show).await;
            summarize(&report.map_err(|why| unfinished("revert", why))?, &options)
        })
    }
}

struct InBucket<'a> {
    places: &'a Places,
    rows: &'a Selection,
    tide: TideNo,
    vector: VersionVector,
}

impl History for InBucket<'_> {
    fn tide(&self) -> TideNo {
        self.tide
    }

    fn now_ms(&self) -> u64 {
        let bucket = self.places.home();
        bucket.corrected_time_ms(bucket.env().wall_clock_ms(), 0)
    }

    async fn deleted_since(
        &self,
        tide: TideNo,
    ) -> Result<Option<BTreeSet<String>>, tidemark_bulk::Error> {
        match changes::deleted_since(self.places, tide, &self.vector, self.rows).await {
            Ok(found) => Ok(Some(found.iter().map(|row| row.key().into()).collect())),
            Err(Error::NotKept(_)) => Ok(None),
            Err(error) => Err(unreadable(error)),
        }
    }
}

fn unreadable(error: Error) -> tidemark_bulk::Error {
    tidemark_bulk::Error::Input(error.into())
}

fn summarize(report: &Report, options: &Options) -> Result<()> {
    let count = |action| HumanCount(report.actions.get(&action).map_or(0, |(count, _)| *count));
    let [reverted, created, deleted] =
        [Action::Revert, Action::Undelete, Action::Delete].map(count);
    match options.apply {
        true => note!("Reverted {reverted} rows, created {created} again, and deleted {deleted}."),
        false => note!(
            "Nothing was changed. With --apply this would revert {reverted} rows, create {created} \
             again, and delete {deleted}."
        ),
    }
    if report.lacks_history && !options.without_history {
        note!(
            "The tides since that version are no longer kept, so some of these rows may have been \
             erased and then written to again. --apply needs --without-history."
        );
    }
    if let rows @ HumanCount(1..) = count(Action::KeepDeleted) {
        note!("{rows} rows were deleted since, and come back only with --undelete.");
    }
    if let rows @ HumanCount(1..) = count(Action::KeepNew) {
        match options.delete_new {
            true => note!("{rows} newer rows stay: they were written after the command began."),
            false => note!("{rows} rows are newer, and go only with --delete-new."),
        }
    }
    if let rows @ HumanCount(1..) = HumanCount(report.passed_deadlines) {
        note!("{rows} rows do not get their earlier `_expires` back, since it has passed.");
    }
    let failures = report.actions.iter().filter_map(|(action, (count, keys))| {
        let (why, count) = (action.failure()?, HumanCount(*count));
        Some(format!("{count} rows cannot be put back, such as {keys:?}: {why}"))
    });
    let failures = Vec::from_iter(failures);
    ensure!(failures.is_empty(), failures.join(". "));
    Ok(())
}
