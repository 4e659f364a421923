//! The database's objects, as anyone with the bucket's credentials sees them.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::cluster::{Cluster, Region};

/// Objects by their name under the database's prefix, each with its size.
pub type Listing = BTreeMap<String, u64>;

/// A way to count a database's objects, and to damage them. Their contents are not parsed.
#[derive(Debug)]
pub struct Bucket(PrefixStore<Box<dyn ObjectStore>>);

impl Bucket {
    /// Reaches the bucket with the variables that the cluster gives to its own commands.
    pub fn of(cluster: &Cluster) -> Result<Self> {
        Self::in_region(cluster, Region::UsEast)
    }

    /// The same for the cluster's bucket in `region`.
    pub fn in_region(cluster: &Cluster, region: Region) -> Result<Self> {
        let (store, prefix) = cluster.open_bucket_in(region)?;
        Ok(Self(PrefixStore::new(store, prefix)))
    }

    /// The objects whose names start with `prefix`, such as `tides/`.
    pub async fn list(&self, prefix: &str) -> Result<Listing> {
        let objects = self.0.list(None).map_ok(|object| (object.location.to_string(), object.size));
        let mut listing: Listing = objects.try_collect().await?;
        listing.retain(|name, _| name.starts_with(prefix));
        Ok(listing)
    }

    /// The total size of the objects whose names start with `prefix`.
    pub async fn bytes(&self, prefix: &str) -> Result<u64> {
        Ok(self.list(prefix).await?.values().sum())
    }

    /// An object's contents.
    pub async fn get(&self, name: &str) -> Result<Vec<u8>> {
        Ok(self.0.get(&Path::parse(name)?).await?.bytes().await?.into())
    }

    /// Deletes every object.
    pub async fn empty(&self) -> Result<()> {
        let names = self.0.list(None).map_ok(|object| object.location).boxed();
        Ok(self.0.delete_stream(names).map_ok(drop).try_collect().await?)
    }

    /// Overwrites an object, unconditionally.
    pub async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.0.put(&Path::parse(name)?, bytes.into()).await?;
        Ok(())
    }
}
