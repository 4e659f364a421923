//! `tidemark places`

use std::sync::Arc;

use anyhow::{Context, Result};
use tidemark_admin::places::{Changed, MirrorReport, set};
use tidemark_bucket::format::PlaceInfo;
use tidemark_bucket::{Bucket, Env};

use crate::flags::BucketFlag;
use crate::output::say;
use crate::{bar, process};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Add, replace or remove mirrors, while the database is in use
    ///
    /// Name every place that the database should have, including its home. Each new bucket is
    /// tested first. The command waits until every mirror is filled, and can be interrupted and run
    /// again.
    Set(SetArgs),
    /// Make a mirror the home
    ///
    /// While the old home answers, nothing is lost and sessions go on. Every replica and compactor
    /// exits, and finds the new home when it is started again. The command can be interrupted, but
    /// the database may then stay stopped until it is run again.
    Promote(super::promote::Args),
}

#[derive(Debug, clap::Args)]
pub struct SetArgs {
    /// The database [default: the one that the places hold]
    #[arg(long, env = "TIDEMARK_BUCKET", value_name = "URL")]
    bucket: Vec<String>,

    /// A region and its bucket, such as london=s3://acme-london/db
    ///
    /// Replicas whose --region is NAME read that bucket. TIDEMARK_PLACE_NAME_ before one of the
    /// cloud's variables sets it for that place alone, as in TIDEMARK_PLACE_LONDON_AWS_REGION.
    #[arg(value_name = "NAME=URL", required = true)]
    places: Vec<PlaceInfo>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let SetArgs { bucket, places } = match self {
            Self::Set(args) => args,
            Self::Promote(args) => return args.run(),
        };
        process::run(4, async {
            let env = Env::system(1);
            let home = match bucket.is_empty() {
                true => first_database(&places, env).await?,
                false => BucketFlag { urls: bucket }.connect_for_command(env).await?,
            };
            let all = home.into();
            report(&bar::with_progress(async |bar| set(&all, &places, &*bar).await).await?);
            Ok(())
        })
    }
}

/// The home of the first of `places` that belongs to a database. `set` examines the others.
async fn first_database(places: &[PlaceInfo], env: Env) -> Result<Bucket> {
    for place in places {
        let flag = BucketFlag { urls: vec![place.to_string()] };
        let home = flag.connect_for_command(env.clone()).await;
        let home = home.with_context(|| format!("cannot use {place}, so nothing was changed"))?;
        if !matches!(home.manifest().await, Err(tidemark_bucket::Error::NoDatabase)) {
            return Ok(home);
        }
    }
    anyhow::bail!("none of these buckets has a database; create one with `tidemark init`")
}

/// Checks the files of each mirror of the database at `home`, and says what was found. If it should
/// `restore` them, bad ones are copied again. No result is a failure, since the home has every file.
pub(super) async fn check_mirrors(home: &Bucket, restore: bool) {
    let places = home.clone().into();
    let check = async |bar: Arc<dyn tidemark_admin::Progress>| {
        tidemark_admin::places::check_mirrors(&places, restore, &*bar).await
    };
    for (name, report) in bar::with_progress(check).await {
        let MirrorReport { intact, pending, problems, restored } = match report {
            Ok(report) => report,
            Err(error) => {
                say!("The mirror {name} could not be checked: {error}");
                continue;
            }
        };
        say!("The mirror {name} has {intact} files intact, and {pending} are still to be copied.");
        problems.iter().for_each(|problem| say!("  {problem}"));
        if restored > 0 {
            say!("  {restored} were copied again from the home.");
        } else if !problems.is_empty() {
            say!(
                "  Nothing is lost: reads of these go to the home. `tidemark repair --accept-loss` \
                 copies them again, and gives nothing up for that."
            );
        }
    }
}

fn report(Changed { before, after }: &Changed) {
    after.home.iter().for_each(|home| say!("The home is {home}."));
    for mirror in &after.mirrors {
        let state = if before.mirrors.contains(mirror) { "has" } else { "was added, and has" };
        say!("The mirror {mirror} {state} the whole snapshot.");
    }
    let added = || after.mirrors.iter().filter(|new| !before.mirrors.contains(new));
    let is_kept =
        |old: &PlaceInfo| after.mirrors.contains(old) || added().any(|it| it.url == old.url);
    for old in before.mirrors.iter().filter(|old| !is_kept(old)) {
        say!("The mirror {old} was removed. You can delete its `manifest` and `snapshots/`.");
    }
    if !after.mirrors.is_empty() {
        say!("Mirrors make reads local. If the home is lost, they lack its last writes.");
    }
}
