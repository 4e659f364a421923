//! `tidemark snapshot`

use anyhow::Result;
use tidemark_admin::history::snapshots::{self, Snapshot};
use tidemark_bucket::Env;

use crate::flags::BucketFlag;
use crate::output::{note, say};
use crate::process;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Keep the present version under a name. It has every saved write, and copies no old row
    Create {
        #[command(flatten)]
        bucket: BucketFlag,
        /// Up to 64 letters, digits, _, - or . [default: the time]
        name: Option<String>,
    },
    /// Print each snapshot's name, time and last tide
    List {
        #[command(flatten)]
        bucket: BucketFlag,
        /// Print JSON in place of a table
        // JSON can be parsed; there is no gain to measure. Off because a table is easier to read.
        // Turn it on in scripts. It has no journal entry.
        #[arg(long, env = "TIDEMARK_JSON")]
        json: bool,
    },
    /// Give a snapshot up for good. The compactor then frees its space
    Drop {
        #[command(flatten)]
        bucket: BucketFlag,
        /// The snapshot's name
        name: String,
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        let (Self::Create { bucket, .. } | Self::List { bucket, .. } | Self::Drop { bucket, .. }) =
            &self;
        process::run(4, async {
            let places = match self {
                Self::List { .. } => bucket.places_for_reading(Env::system(1)).await?,
                _ => bucket.places_for_command(Env::system(1)).await?,
            };
            match &self {
                Self::Create { name, .. } => {
                    let made = snapshots::create(&places, name.as_deref()).await?;
                    say!("Created the snapshot {}, at tide {}.", made.name, made.tide);
                }
                Self::List { json: true, .. } => {
                    say!(
                        "{}",
                        serde_json::to_string_pretty(&snapshots::list(places.home()).await?)?
                    );
                }
                Self::List { .. } => print_table(&snapshots::list(places.home()).await?),
                Self::Drop { name, .. } => {
                    snapshots::drop(&places, name).await?;
                    say!("Dropped the snapshot {name}.");
                }
            }
            Ok(())
        })
    }
}

fn print_table(snapshots: &[Snapshot]) {
    let Some(width) = snapshots.iter().map(|it| it.name.len()).max() else {
        return note!("There is no snapshot.");
    };
    for Snapshot { name, time, tide } in snapshots {
        say!("{name:width$}  {time}  tide:{tide}");
    }
}
