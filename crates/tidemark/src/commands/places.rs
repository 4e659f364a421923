//! `tidemark places`

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tidemark_admin::places::{Changed, MirrorReport, adopt_copies, make_quorum, set};
use tidemark_admin::upgrade::earlier_format;
use tidemark_bucket::format::{PlaceInfo, PlaceList};
use tidemark_bucket::{Bucket, Env};
use tidemark_places::{Objection, Places};

use crate::flags::{BucketFlag, SilentMirrors};
use crate::output::say;
use crate::{bar, process};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Add, replace or remove mirrors, or replace one bucket of a quorum, while the database is in use
    ///
    /// Name every place that the database should have, including its home. Each new bucket is
    /// tested first. The command waits until every place is filled, and can be interrupted and run
    /// again.
    ///
    /// To go on from a copy of a database that has several places, give the copy as --bucket, and
    /// name the places with their new URLs.
    Set(SetArgs),
    /// Make a home and its two mirrors a quorum, while the database is in use
    ///
    /// Any one of the three can then be lost. First give every replica and compactor access to all
    /// of them. A compactor must be running. The command can be interrupted and run again, but it
    /// cannot be undone.
    Quorum(QuorumArgs),
    /// Make a mirror the home, or go on from the last place of a quorum
    ///
    /// While the old home answers, nothing is lost and sessions go on. Every replica and compactor
    /// exits, and finds the new home when it is started again. The command can be interrupted, but
    /// the database may then stay stopped until it is run again, or the old home is promoted.
    Promote(super::promote::Args),
}

#[derive(Debug, clap::Args)]
pub struct SetArgs {
    /// The database [default: the one that the places hold]
    #[arg(long, env = "TIDEMARK_BUCKET", value_name = "URL")]
    bucket: Vec<String>,

    #[command(flatten)]
    silent: SilentMirrors,

    /// A region and its bucket, such as london=s3://acme-london/db
    ///
    /// Replicas whose --region is NAME read that bucket. TIDEMARK_PLACE_NAME_ before one of the
    /// cloud's variables sets it for that place alone, as in TIDEMARK_PLACE_LONDON_AWS_REGION.
    #[arg(value_name = "NAME=URL", required = true)]
    places: Vec<PlaceInfo>,
}

#[derive(Debug, clap::Args)]
pub struct QuorumArgs {
    #[command(flatten)]
    bucket: BucketFlag,

    /// Accept that a quorum is still being tested
    // A quorum loses no write and needs no operator when a region is lost. Off until the checks of
    // a quorum have passed. Set it to try one. See journal/quorum-status.md.
    #[arg(long, env = "TIDEMARK_EXPERIMENTAL")]
    experimental: bool,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Set(args) => process::run(4, args.run()),
            Self::Quorum(args) => process::run(4, args.run()),
            Self::Promote(args) => args.run(),
        }
    }
}

impl SetArgs {
    async fn run(self) -> Result<()> {
        let env = Env::system(1);
        let (all, objections) = match self.bucket.is_empty() {
            true => first_database(&self.places, &self.silent, env).await?,
            false => {
                BucketFlag { urls: self.bucket, silent: self.silent }
                    .places_with_objections(env)
                    .await?
            }
        };
        let wanted = &self.places;
        let is_copy = objections.iter().any(|it| matches!(it, Objection::Unlisted { .. }));
        let (changed, earlier) = match copied_quorum(&objections, wanted) {
            Some(list) => {
                bar::with_progress(async |bar| adopt_copies(&all, list, wanted, &*bar).await)
                    .await?
            }
            None => {
                Objection::refuse(objections.iter().filter(|it| it.holds_for(wanted)))?;
                // `upgrade` refuses a copy until that has its own places, so it may have any format.
                let is_copy_of_home = is_copy && all.quorum().is_none();
                let earlier = if is_copy_of_home { earlier_format(&all).await? } else { None };
                (bar::with_progress(async |bar| set(&all, wanted, &*bar).await).await?, earlier)
            }
        };
        match earlier {
            Some(format) => report_earlier_format(&changed.after, format),
            None => report(&changed, is_copy),
        }
        Ok(())
    }
}

/// The places of the original, if the command was given a copy of a quorum, and `wanted` has none.
fn copied_quorum<'a>(objections: &'a [Objection], wanted: &[PlaceInfo]) -> Option<&'a PlaceList> {
    objections.iter().find_map(|objection| match objection {
        Objection::Unlisted { listed, .. }
            if listed.is_quorum() && !objection.holds_for(wanted) =>
        {
            listed.iter().all(|old| wanted.iter().all(|it| it.url != old.url)).then_some(listed)
        }
        _ => None,
    })
}

impl QuorumArgs {
    async fn run(self) -> Result<()> {
        ensure!(self.experimental, "a quorum is experimental; add --experimental to make one");
        let all = self.bucket.places_for_command(Env::system(1)).await?;
        report(&bar::with_progress(async |bar| make_quorum(&all, &*bar).await).await?, false);
        Ok(())
    }
}

/// The database of the first of `places` that has one. `set` examines the others.
async fn first_database(
    places: &[PlaceInfo],
    silent: &SilentMirrors,
    env: Env,
) -> Result<(Places, Vec<Objection>)> {
    for place in places {
        let flag = BucketFlag { urls: vec![place.to_string()], silent: silent.clone() };
        let found = flag.places_with_objections(env.clone()).await;
        let found = found.with_context(|| format!("cannot use {place}, so nothing was changed"))?;
        if found.0.quorum().is_some()
            || !matches!(found.0.home().manifest().await, Err(tidemark_bucket::Error::NoDatabase))
        {
            return Ok(found);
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

fn report_earlier_format(places: &PlaceList, format: u8) {
    let list = Vec::from_iter(places.iter().map(PlaceInfo::to_string)).join(",");
    say!("The copy has its own places, and still has format {format}. Before you use it, run:");
    say!("  tidemark upgrade --bucket {list}");
    if places.is_quorum() {
        say!("If one place is empty, then fill it with `tidemark repair --accept-loss`.");
    }
}

fn report_quorum(before: &PlaceList, after: &PlaceList) {
    say!("The places are a quorum, and any one of them can be lost.");
    let earlier = before.leaving.iter().flat_map(|it| it.iter()).chain(before.iter());
    let left = earlier.filter(|old| after.iter().all(|it| it.url != old.url));
    for old in BTreeSet::from_iter(left.map(PlaceInfo::to_string)) {
        say!("{old} has left, and you can delete its bucket.");
    }
    let list = Vec::from_iter(after.iter().map(PlaceInfo::to_string)).join(",");
    say!("Give every process all of the places, from its next start on:");
    say!("  --bucket {list}");
}

fn report(Changed { before, after }: &Changed, is_copy: bool) {
    if after.is_quorum() {
        return report_quorum(before, after);
    }
    after.home.iter().for_each(|home| say!("The home is {home}."));
    for mirror in &after.mirrors {
        let state = if before.mirrors.contains(mirror) { "has" } else { "was added, and has" };
        say!("The mirror {mirror} {state} the whole snapshot.");
    }
    let added = || after.mirrors.iter().filter(|new| !before.mirrors.contains(new));
    let is_kept =
        |old: &PlaceInfo| after.mirrors.contains(old) || added().any(|it| it.url == old.url);
    for old in before.mirrors.iter().filter(|old| !is_kept(old)) {
        if is_copy {
            say!("The mirror {old} stays with the original. Leave it as it is.");
        } else {
            say!(
                "The mirror {old} was removed. It keeps its rows; you can delete its whole prefix."
            );
        }
    }
    if !after.mirrors.is_empty() {
        say!("Mirrors make reads local. If the home is lost, they lack its last writes.");
    }
}
