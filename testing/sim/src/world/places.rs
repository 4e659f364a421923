//! The database's places: how a process reaches them, and the operator's `places set`.

use std::sync::Arc;

use tidemark_admin::places::{Changed, set};
use tidemark_bucket::format::PlaceInfo;
use tidemark_bucket::{Address, Bucket, Error, Result};
use tidemark_places::{Found, Places, find_database};

use super::{SimContext, World};
use crate::Region;
use crate::machine::Process;
use crate::store::NodeLink;

impl SimContext {
    /// The places of `process`, whose client of the home is `home`.
    pub(super) fn places(
        self: &Arc<Self>,
        home: Bucket,
        process: &Arc<Process>,
        link: &Arc<NodeLink>,
    ) -> Places {
        let region = link.region;
        let (context, process, link) = (Arc::downgrade(self), process.clone(), link.clone());
        Places::new(home, move |place| {
            let found = context.upgrade().zip(Region::of_bucket_url(&place.url));
            let bucket = found.map(|(context, region)| context.connect_to(region, &process, &link));
            bucket.ok_or_else(|| Error::Misconfigured(format!("there is no bucket {}", place.url)))
        })
        .in_region(region.name())
    }

    /// Finds a quorum as a process does that is given the URLs of all its places.
    pub(super) async fn find_quorum(
        &self,
        process: &Arc<Process>,
        link: &Arc<NodeLink>,
    ) -> Result<Found> {
        let connect = |address: &Address| {
            let region = Region::of_bucket_url(&address.url).expect("it is one of those given");
            Ok(self.connect_to(region, process, link))
        };
        find_database(&Region::ALL.map(|region| Address::from(&region.place())), connect).await
    }
}

impl World {
    /// Runs the real `places set`, with the buckets of `regions`. US-East must be among them.
    pub async fn set_places(&self, regions: &[Region]) -> tidemark_admin::Result<Changed> {
        self.set_named_places(regions.iter().map(|it| it.place()).collect()).await
    }

    /// Runs the real `places set`. Dropping the future interrupts the command.
    pub async fn set_named_places(&self, list: Vec<PlaceInfo>) -> tidemark_admin::Result<Changed> {
        tracing::info!("the places are set to {list:?}");
        let (process, link, home) = self.start_operator();
        let places = self.context.places(home, &process, &link);
        process.env().spawn(async move { set(&places, &list, &()).await }).await
    }
}
