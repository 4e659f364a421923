//! `tidemark init`

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidemark_admin::places::create_quorum;
use tidemark_bucket::format::{PlaceInfo, Settings};
use tidemark_bucket::{Address, Bucket, Env, init_with_gateways};
use tidemark_places::Places;

use crate::flags::{self, BucketFlag};
use crate::output::say;
use crate::process;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where to create the database: s3://name/prefix, gs://name/prefix or az://container/prefix
    ///
    /// Credentials and the endpoint come from the cloud's usual variables, such as
    /// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL.
    #[arg(long, env = "TIDEMARK_BUCKET", value_name = "URL", required_unless_present = "places")]
    bucket: Vec<String>,

    /// A region and its bucket, such as london=s3://acme-london/db. Give three, in place of
    /// --bucket, for a database that outlives any one of them. This needs --experimental
    ///
    /// TIDEMARK_PLACE_NAME_ before one of the cloud's variables sets it for that place alone, as in
    /// TIDEMARK_PLACE_LONDON_AWS_REGION.
    #[arg(long = "place", env = "TIDEMARK_PLACE", value_name = "NAME=URL")]
    #[arg(value_delimiter = ' ', conflicts_with = "gateway")]
    places: Vec<PlaceInfo>,

    /// Accept that a quorum is still being tested
    // A quorum loses no write and needs no operator when a region is lost. Off because it still
    // misses deadlines after faults. Set it to try one. See journal/quorum-status.md.
    #[arg(long, env = "TIDEMARK_EXPERIMENTAL")]
    experimental: bool,

    /// Another endpoint of the same S3 store. Name every endpoint, so that conditional writes are
    /// tested across them
    // This can find a store whose conditional writes hold only within one endpoint. No gain was
    // measured: the one unsafe cluster that was tried passed 10 of 10 times. Off because only the
    // operator knows the endpoints. Set it if the store has several. See
    // journal/seaweedfs-cluster.md.
    #[arg(long, env = "TIDEMARK_GATEWAY", value_name = "URL", value_delimiter = ',')]
    gateway: Vec<String>,

    /// How long a replica may be silent before it is removed from the fleet. It rejoins by itself
    /// when it is back
    #[arg(long, env = "TIDEMARK_RETIRE_AFTER", default_value = "60s")]
    #[arg(value_name = "DURATION", value_parser = flags::period)]
    retire_after: Duration,

    /// How often new writes are added to the snapshot in the bucket
    #[arg(long, env = "TIDEMARK_SNAPSHOT_EVERY", default_value = "10s")]
    #[arg(value_name = "DURATION", value_parser = flags::period)]
    snapshot_every: Duration,

    /// How long replaced objects stay in the bucket. A replica that is further behind has to reload
    /// the snapshot
    #[arg(long, env = "TIDEMARK_KEEP", default_value = "5m")]
    #[arg(value_name = "DURATION", value_parser = flags::duration)]
    keep: Duration,

    /// How far back one can restore, and resume a watch. `configure` changes it
    // It lets an operator undo a bad deploy. Off because it stores every change for that long, and
    // keeps deleted rows as long. Turn it on in production. See journal/history.md.
    #[arg(long, env = "TIDEMARK_HISTORY", default_value = "0")]
    #[arg(value_name = "DURATION", value_parser = super::history::window)]
    history: Duration,

    /// How long an idempotency key is remembered. `configure` changes it, and so does importing a
    /// backup
    #[arg(long, env = "TIDEMARK_REMEMBER", default_value = "1h")]
    #[arg(value_name = "DURATION", value_parser = flags::period)]
    remember: Duration,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Self { retire_after, snapshot_every, keep, history, remember, .. } = self;
        let settings = Settings { retire_after, snapshot_every, keep, remember };
        if !self.places.is_empty() {
            return self.create_quorum(settings);
        }
        let (bucket, gateway) = (BucketFlag::new(self.bucket), self.gateway);
        let [address] = &bucket.addresses()?[..] else {
            bail!(
                "a database is created in one bucket; add mirrors with `tidemark places set`, or \
                 make a quorum with --place"
            );
        };
        process::run(1, async {
            let env = Env::system(1);
            let connect = |gateway: &String| {
                let connected = Bucket::connect_through(gateway, address, env.clone());
                connected.map(Bucket::retrying_while_throttled)
            };
            let gateways = gateway.iter().map(connect).collect::<Result<Vec<_>, _>>()?;
            let home = Bucket::connect_to(address, env)?.retrying_while_throttled();
            init_with_gateways(&home, &gateways, settings)
                .await
                .with_context(|| format!("cannot create a database in {}", address.url))?;
            say!("The store honours conditional writes, also in a race.");
            say!("Created a database in {}.", address.url);
            keep_history(&home.into(), history).await
        })
    }

    fn create_quorum(&self, settings: Settings) -> Result<()> {
        ensure!(
            self.experimental,
            "a quorum is experimental; add --experimental to create one all the same"
        );
        let is_place = |url: &str| self.places.iter().any(|it| it.url == url.trim_end_matches('/'));
        for Address { url, .. } in Address::parse_list(&self.bucket.join(","))? {
            ensure!(
                url.is_empty() || is_place(&url),
                "--bucket or TIDEMARK_BUCKET names {url}, which is none of the places"
            );
        }
        process::run(1, async {
            let first = Bucket::connect_to(&Address::from(&self.places[0]), Env::system(1))?;
            let places = Places::from(first.retrying_while_throttled());
            let created = create_quorum(&places, &self.places, settings).await;
            let manifest = created.context("cannot create the database")?;
            let list = Vec::from_iter(self.places.iter().map(PlaceInfo::to_string)).join(",");
            say!("Each store honours conditional writes, also in a race.");
            say!("Created a database in a quorum. Give every process all of its places:");
            say!("  --bucket {list}");
            keep_history(&places.in_quorum(&manifest, 0)?, self.history).await
        })
    }
}

async fn keep_history(places: &Places, window: Duration) -> Result<()> {
    if !window.is_zero() {
        let set = tidemark_admin::history::set_window(places, window).await;
        set.context("it keeps no history yet; run `tidemark configure --history`")?;
    }
    Ok(())
}
