//! The database's places: how a process reaches them, and the operator's `places set`.

use std::sync::Arc;

use tidemark_admin::places::{Changed, make_quorum, set};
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
            let ended = || Error::Misconfigured("the run is over".into());
            context.upgrade().ok_or_else(ended)?.connect_to_url(&place.url, &process, &link)
        })
        .in_region(region.name())
    }

    /// What a process is given as `--bucket`: all places of a quorum, or else the first home while
    /// that exists.
    pub(super) fn addresses(&self) -> Vec<Address> {
        if self.home().in_quorum() {
            return self.oracle.lock().manifest().places.iter().map(Address::from).collect();
        }
        let first = Some(self.buckets.get(Region::UsEast)).filter(|it| !it.is_destroyed());
        vec![Address::from(&first.unwrap_or(self.buckets.home()).place())]
    }

    /// Finds the database as a process does when it starts.
    pub(super) async fn find(&self, process: &Arc<Process>, link: &Arc<NodeLink>) -> Result<Found> {
        let addresses = self.addresses();
        find_database(&addresses, |address| self.connect_to_url(&address.url, process, link)).await
    }

    pub(super) fn connect_to_url(
        &self,
        url: &str,
        process: &Arc<Process>,
        link: &Arc<NodeLink>,
    ) -> Result<Bucket> {
        let bucket = self.buckets.all().find(|it| it.place().url == url);
        let bucket =
            bucket.ok_or_else(|| Error::Misconfigured(format!("there is no bucket {url}")))?;
        Ok(self.connect_to(bucket, process, link))
    }
}

impl World {
    /// Whether the places are a quorum by now.
    pub fn is_quorum(&self) -> bool {
        self.context.home().in_quorum()
    }

    /// Gives `region` a new, empty bucket, which [`Self::bucket`] returns from now on. Returns the
    /// present place of each region.
    pub fn create_bucket(&self, region: Region) -> Vec<PlaceInfo> {
        self.context.buckets.advance(region).network.reserve_for(self.manifest().database);
        Region::ALL.map(|it| self.bucket(it).place()).into()
    }

    /// Runs the real `places quorum`. Dropping the future interrupts the command.
    pub async fn make_quorum(&self) -> tidemark_admin::Result<Changed> {
        tracing::info!("the places are made a quorum");
        self.change_places(async |places| make_quorum(&places, &()).await).await
    }

    async fn change_places<F: Future<Output = tidemark_admin::Result<Changed>> + Send>(
        &self,
        command: impl FnOnce(Places) -> F + Send + 'static,
    ) -> tidemark_admin::Result<Changed> {
        let ((process, link, home), context) = (self.start_operator(), self.context.clone());
        let env = process.env();
        let run = async move {
            let mut places = context.places(home, &process, &link);
            if context.home().in_quorum() {
                places = context.find(&process, &link).await?.places(places)?;
            }
            command(places).await
        };
        env.spawn(run).await
    }

    /// Runs the real `places set`, with the buckets of `regions`. US-East must be among them.
    pub async fn set_places(&self, regions: &[Region]) -> tidemark_admin::Result<Changed> {
        self.set_named_places(regions.iter().map(|it| it.place()).collect()).await
    }

    /// Runs the real `places set`. Dropping the future interrupts the command.
    pub async fn set_named_places(&self, list: Vec<PlaceInfo>) -> tidemark_admin::Result<Changed> {
        tracing::info!("the places are set to {list:?}");
        self.change_places(async move |places| set(&places, &list, &()).await).await
    }
}
