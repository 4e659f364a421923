//! The cluster's buckets: their URLs, their stores, and the variables that give access to them.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::{Context, Result};
use object_store::ObjectStore;
use object_store::path::Path;

use super::{Cluster, ExternalBucket, Node, Places, Region, StoreControl};

impl Cluster {
    /// The database's URL, as `--bucket` takes it.
    pub fn bucket_url(&self) -> &str {
        self.bucket_url_in(Region::UsEast)
    }

    /// The URL of the database's place in `region`.
    pub fn bucket_url_in(&self, region: Region) -> &str {
        // The name of a directory bucket makes its clients use sessions.
        let local = match (region, self.config.latency == "express") {
            (Region::UsEast, false) => "s3://lab/db",
            (Region::London, false) => "s3://lab-london/db",
            (Region::Sydney, false) => "s3://lab-sydney/db",
            (Region::UsEast, true) => "s3://lab--use1-az4--x-s3/db",
            (Region::London, true) => "s3://lab--euw2-az1--x-s3/db",
            (Region::Sydney, true) => "s3://lab--apse2-az1--x-s3/db",
        };
        self.external_in(region).map_or(local, |bucket| &bucket.url)
    }

    /// The store of each bucket. An external bucket's is never started.
    pub fn stores(&self) -> impl Iterator<Item = Node> + use<> {
        self.config.places.regions().iter().copied().map(Node::store_in)
    }

    /// The statistics and faults of the home bucket's store.
    pub fn store(&self) -> Result<&StoreControl> {
        self.store_in(Region::UsEast)
    }

    /// The statistics and faults of the store in `region`.
    pub fn store_in(&self, region: Region) -> Result<&StoreControl> {
        let store = self.store_controls.get(&region);
        store.with_context(|| format!("{region} has no `tidemark store` for statistics or faults"))
    }

    /// The statistics and faults of every store that has them.
    pub fn store_controls(&self) -> &BTreeMap<Region, StoreControl> {
        &self.store_controls
    }

    /// Lifts the limits that the stores were given with `--partition`.
    pub async fn lift_partitions(&self) -> Result<()> {
        for store in self.store_controls.values() {
            store.set_partition(None).await?;
        }
        Ok(())
    }

    /// Adds the mirrors to the database, if the cluster has any, and waits until they are filled.
    pub async fn add_mirrors(&self) -> Result<()> {
        if self.config.places != Places::Three {
            return Ok(());
        }
        self.set_places(self.config.places.regions()).await
    }

    /// Runs `tidemark places set` for the buckets in `regions`.
    pub async fn set_places(&self, regions: &[Region]) -> Result<()> {
        let mut command = self.command("places");
        self.point_at_buckets(command.arg("set"), "local.places");
        command.args(regions.iter().map(|&it| self.place_in(it)));
        super::process::succeed(command).await.map(drop)
    }

    /// The name and the URL of the place in `region`, as commands take them.
    pub(super) fn place_in(&self, region: Region) -> String {
        format!("{region}={}", self.bucket_url_in(region))
    }

    /// The home bucket and the database's prefix in it, reached as a tool reaches it.
    pub fn open_bucket(&self) -> Result<(Box<dyn ObjectStore>, Path)> {
        self.open_bucket_in(Region::UsEast)
    }

    /// The same for the bucket in `region`.
    pub fn open_bucket_in(&self, region: Region) -> Result<(Box<dyn ObjectStore>, Path)> {
        let (url, env) =
            (self.bucket_url_in(region).into(), self.access_to(region, "local.status"));
        ExternalBucket { url, env }.open()
    }

    /// Names the home bucket or a quorum's places, and gives access to every bucket.
    pub(super) fn point_at_buckets(&self, command: &mut Command, access_key: &str) {
        command.arg("--bucket").arg(match self.config.places {
            Places::Quorum => Region::ALL.map(|region| self.place_in(region)).join(","),
            Places::One | Places::Three => self.bucket_url().into(),
        });
        command.envs(self.access_to(Region::UsEast, access_key));
        if self.store().is_ok() {
            command.env("NO_PROXY", "*");
        }
        for &region in self.config.places.mirrors() {
            for (name, value) in self.access_to(region, access_key) {
                command
                    .env(format!("TIDEMARK_PLACE_{}_{name}", region.name().to_uppercase()), value);
            }
        }
    }

    /// The usual variables for the bucket in `region`. A local store tells its clients and their
    /// regions apart by `access_key`.
    fn access_to(&self, region: Region, access_key: &str) -> Vec<(String, String)> {
        if let Some(bucket) = self.external_in(region).filter(|_| self.store_in(region).is_err()) {
            return bucket.env.clone();
        }
        access_to_store(&self.url(Node::store_in(region)), access_key)
    }

    fn external_in(&self, region: Region) -> Option<&ExternalBucket> {
        match region {
            Region::UsEast => self.config.external.as_ref(),
            _ => self.config.external_mirrors.get(&region),
        }
    }
}

impl ExternalBucket {
    /// The bucket, and the URL's prefix in it.
    pub fn open(&self) -> Result<(Box<dyn ObjectStore>, Path)> {
        let inherited = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        let variables = inherited.chain(self.env.clone());
        let options = variables.map(|(name, value)| (name.to_lowercase(), value));
        let options = options.filter(|(name, _)| {
            ["aws_", "azure_", "google_"].iter().any(|it| name.starts_with(it))
        });
        // The default of 30 s is too short for what the shares of a long run exchange.
        let options = options.chain([("timeout".into(), "5m".into())]);
        Ok(object_store::parse_url_opts(&self.url.parse()?, options)?)
    }
}

/// The usual variables for the `tidemark store` at `endpoint`.
pub fn access_to_store(endpoint: &str, access_key: &str) -> Vec<(String, String)> {
    let variables = [
        ("AWS_ENDPOINT_URL", endpoint.trim_end_matches('/')),
        ("AWS_ACCESS_KEY_ID", access_key),
        ("AWS_SECRET_ACCESS_KEY", "unchecked"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ALLOW_HTTP", "true"),
    ];
    variables.map(|(name, value)| (name.into(), value.into())).into()
}
