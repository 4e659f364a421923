//! Following the newest tide, for a command that needs no rows.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{Manifest, TideHeader};
use tidemark_bucket::{Error as BucketError, ObjectKey};
use tidemark_log::TideReader;
use tidemark_places::Places;
use tokio::time::{Instant, timeout};

use crate::Result;
use crate::status::{NEXT_TIDE_TIMEOUT, is_gathering};
use crate::walk::Walk;

/// A reader of a quorum gets this long to confirm the newest tide, and a walk then gets its turn.
const READER_TIMEOUT: Duration = Duration::from_secs(5);
const WALK_TIMEOUT: Duration = Duration::from_secs(15);

/// The newest tide of a database, as of the last look.
pub(crate) struct NewestTide<'a> {
    places: &'a Places,
    source: Source,
}

enum Source {
    /// A walk also explains damage, but cannot follow a move.
    Walk(Walk),
    /// A reader can, but may never confirm the newest tide while a place takes no writes.
    Reader(Arc<Manifest>, Box<TideReader>),
}

/// The manifest. If no two places of a quorum can vouch for it, this is the newest that any has shown.
pub(crate) async fn recent_manifest(places: &Places) -> Result<Arc<Manifest>> {
    let bucket = places.home();
    match (bucket.manifest().await, places.quorum().and(bucket.known_manifest())) {
        (Err(BucketError::Unreachable(_)), Some((known, _))) => Ok(known),
        (read, _) => Ok(read?.value),
    }
}

impl<'a> NewestTide<'a> {
    pub async fn find(places: &'a Places) -> Result<Self> {
        let mut newest = Self::begin(places).await?;
        newest.confirm().await.map(|()| newest)
    }

    /// Some recent tide. In a quorum, it is the newest only after [`Self::confirm`].
    pub async fn begin(places: &'a Places) -> Result<Self> {
        if places.quorum().is_none() {
            let walk = Walk::to_end(&places.into(), &mut ()).await?;
            return Ok(Self { places, source: Source::Walk(walk) });
        }
        let manifest = recent_manifest(places).await?;
        let reader = TideReader::new(places.clone(), manifest.header.clone()).keeping_fresh();
        Ok(Self { places, source: Source::Reader(manifest, reader.into()) })
    }

    /// Reads on until enough places say that there is no later tide. Fails if they do not in time.
    pub async fn confirm(&mut self) -> Result<()> {
        let Source::Reader(_, reader) = &mut self.source else { return Ok(()) };
        let began = Instant::now();
        let read = async {
            while reader.confirmed_at() < Some(began) {
                reader.next().await;
            }
        };
        if timeout(READER_TIMEOUT, read).await.is_err() {
            let walk = timeout(WALK_TIMEOUT, Walk::to_end(&self.places.into(), &mut ())).await;
            let late = |_| BucketError::Unreachable("no two places show the newest tide".into());
            self.source = Source::Walk(walk.map_err(late)??);
        }
        Ok(())
    }

    pub async fn look_again(&mut self) -> Result<()> {
        match &mut self.source {
            Source::Walk(walk) => walk.resume(&self.places.into(), &mut ()).await,
            Source::Reader(..) => self.confirm().await,
        }
    }

    pub fn header(&self) -> Arc<TideHeader> {
        match &self.source {
            Source::Walk(walk) => walk.decided().clone(),
            Source::Reader(_, reader) => reader.progress().borrow().header.clone(),
        }
    }

    /// A manifest from which the tides lead to [`Self::header`].
    pub fn manifest(&self) -> Arc<Manifest> {
        match &self.source {
            Source::Walk(Walk { manifest, .. }) | Source::Reader(manifest, _) => manifest.clone(),
        }
    }

    /// The next slot, if it is known to be damaged.
    pub fn damaged_slot(&self) -> Option<ObjectKey> {
        let Source::Walk(walk) = &self.source else { return None };
        walk.damage.as_ref().map(|_| walk.end())
    }

    /// Whether another tide of the same term soon comes.
    pub async fn sees_another(mut self) -> Result<bool> {
        let last = self.header().id();
        let reader = match &mut self.source {
            Source::Walk(walk) => return is_gathering(&self.places.into(), walk).await,
            Source::Reader(_, reader) => reader,
        };
        let read = async {
            while reader.progress().borrow().header.id() == last {
                reader.next().await;
            }
        };
        Ok(timeout(NEXT_TIDE_TIMEOUT, read).await.is_ok() && self.header().term == last.term)
    }
}
