//! `tidemark places promote`

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use tidemark_admin::places::{Consent, Given, Promoted, Salvage, promote};
use tidemark_bucket::format::PlaceInfo;
use tidemark_bucket::{Address, Bucket, Env};
use tidemark_places::Places;

use crate::flags::{BucketFlag, SilentMirrors};
use crate::output::say;
use crate::{bar, process};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The place: its name, or NAME=URL, which needs no --bucket
    #[arg(value_name = "NAME[=URL]")]
    place: String,

    /// The database, by any of its buckets that answers
    #[arg(long, env = "TIDEMARK_BUCKET", value_name = "URL")]
    bucket: Vec<String>,

    /// If the old home or the quorum cannot be used, make a new database of what is left. That lacks
    /// the last writes, and accepts no session token of the old one
    // This gets a database going without its home. Off because it gives up saved writes. Set it
    // once the home is known to be gone for good. See journal/promotion.md.
    #[arg(long)]
    accept_loss: bool,

    /// With --accept-loss: the database did not begin with `import` or `restore`. Only needed if the
    /// mirror cannot show that
    // This promotes a mirror that has never had a snapshot; the gain has no figure. Off because the
    // imported rows would be missing. See journal/bugs/forced_promotion_drops_the_imported_rows.md.
    #[arg(long)]
    began_empty: bool,

    #[command(flatten)]
    silent: SilentMirrors,
}

impl Args {
    pub fn run(self) -> Result<()> {
        process::run(4, async {
            let env = Env::system(1);
            let connect = |address: &Address| {
                Bucket::connect_to(address, env.clone()).map(Bucket::retrying_while_throttled)
            };
            let addresses = match self.bucket.is_empty() {
                true => Vec::new(),
                false => BucketFlag::new(self.bucket.clone()).addresses()?,
            };
            let given = Given::read(&addresses, connect).await?;
            let place: PlaceInfo = if self.place.contains('=') {
                self.place.parse().map_err(anyhow::Error::msg)?
            } else if addresses.is_empty() {
                bail!("name the database with --bucket, or the mirror as NAME=URL")
            } else {
                given.place(&self.place)?
            };
            let places =
                Places::from(connect(&Address::from(&place))?).allowing(self.silent.allowed());
            let consent = Consent { accepts_loss: self.accept_loss, began_empty: self.began_empty };
            let done = bar::with_progress(async |bar| {
                promote(&places, &place, &given, consent, &*bar).await
            });
            report(&place, done.await.context("the promotion has not finished")?)
        })
    }
}

fn report(place: &PlaceInfo, promoted: Promoted) -> Result<()> {
    let describe = |Salvage { why, tide, time_s }| {
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time_s));
        format!(
            "{why}. The places that are left have the tides up to {tide}, which was cut at {time}. \
             They lack the writes that were saved later, or in the second before"
        )
    };
    match promoted {
        Promoted::AlreadyHome => say!("The home is {place}."),
        Promoted::Moved(old) => {
            say!("The home has moved to {place}, and nothing is lost.");
            say!("Every replica and compactor exits, and finds the new home when it starts again.");
            say!("Put {place} in their --bucket, and run the compactors beside it.");
            say!("Keep {old} as it is, or delete the whole bucket. Never just empty it.");
        }
        Promoted::MovedAgain(old) => {
            say!("The home is {place}, with what {old} had when it stopped.");
            say!("If it was the home before, have the applications drop their session tokens.");
        }
        Promoted::Undone(abandoned) => {
            say!("The home is {place} again, and nothing is lost. Restart every process.");
            say!("{abandoned} is no longer a mirror. Empty it before you add it again.");
        }
        Promoted::UndoneInDoubt(abandoned) => {
            say!("The home is {place} again, with what it had when it stopped.");
            say!("If a mirror was promoted meanwhile, only that has the writes saved since.");
            say!("In that case stop its processes, and export it before you empty it.");
            say!("{abandoned} is no longer a mirror. Restart every process.");
        }
        Promoted::WouldLose(salvage) => {
            bail!(
                "{}. The history and the named snapshots would be dropped too. Nothing has been \
                 given up; add --accept-loss to go on without them",
                describe(salvage)
            )
        }
        Promoted::Forced(salvage) => {
            say!("Note that {}.", describe(salvage));
            say!("There is a new database in {place}, with no mirrors and no history.");
            say!("It has no named snapshots, and its setting `history` is 0.");
            say!("Restart every replica and compactor with --bucket {place}.");
            say!(
                "Let the compactors keep their access to the old home, so that they can close it."
            );
        }
    }
    Ok(())
}
