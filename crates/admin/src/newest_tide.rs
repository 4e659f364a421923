//! Following the newest tide, for a command that needs no rows.

use std::sync::Arc;
use std::time::Duration;

use tidemark_bucket::format::{Manifest, TideHeader};
use tidemark_bucket::{Error as BucketError, ObjectKey};
use tidemark_log::TideReader;
use tidemark_places::Places;
use tokio::time::{Instant, timeout_at};

use crate::status::{NEXT_TIDE_TIMEOUT, is_gathering};
use crate::walk::Walk;
use crate::{Error, Result};

/// A reader of a quorum gets this long for each tide that it is behind, and then to confirm the last.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);

/// The newest tide of a database, as of the last look.
pub(crate) struct NewestTide<'a> {
    places: &'a Places,
    source: Source,
}

enum Source {
    /// A walk also explains damage, but reads only one bucket.
    Home(Walk),
    Quorum(Arc<Manifest>, Box<TideReader>),
}

impl<'a> NewestTide<'a> {
    pub async fn find(places: &'a Places) -> Result<Self> {
        let (newest, is_confirmed) = Self::find_some(places).await?;
        is_confirmed.then_some(newest).ok_or_else(unconfirmed)
    }

    /// The newest tide that can be read, and whether enough places say that there is no later one.
    pub async fn find_some(places: &'a Places) -> Result<(Self, bool)> {
        if places.quorum().is_none() {
            let walk = Walk::to_end(&places.into(), &mut ()).await?;
            return Ok((Self { places, source: Source::Home(walk) }, true));
        }
        let manifest = places.home().manifest().await?.value;
        let mut reader = TideReader::new(places.clone(), manifest.header.clone()).keeping_fresh();
        let is_confirmed = confirm(&mut reader).await;
        Ok((Self { places, source: Source::Quorum(manifest, reader.into()) }, is_confirmed))
    }

    pub async fn look_again(&mut self) -> Result<()> {
        match &mut self.source {
            Source::Home(walk) => walk.resume(&self.places.into(), &mut ()).await,
            Source::Quorum(_, reader) => {
                confirm(reader).await.then_some(()).ok_or_else(unconfirmed)
            }
        }
    }

    pub fn header(&self) -> Arc<TideHeader> {
        match &self.source {
            Source::Home(walk) => walk.head.clone(),
            Source::Quorum(_, reader) => reader.progress().borrow().header.clone(),
        }
    }

    /// A manifest from which the tides lead to [`Self::header`].
    pub fn manifest(&self) -> Arc<Manifest> {
        match &self.source {
            Source::Home(Walk { manifest, .. }) | Source::Quorum(manifest, _) => manifest.clone(),
        }
    }

    /// The next slot, if it is known to be damaged.
    pub fn damaged_slot(&self) -> Option<ObjectKey> {
        let Source::Home(walk) = &self.source else { return None };
        walk.damage.as_ref().map(|_| walk.end())
    }

    /// Whether another tide of the same term soon comes.
    pub async fn sees_another(mut self) -> Result<bool> {
        let (last, deadline) = (self.header().id(), Instant::now() + NEXT_TIDE_TIMEOUT);
        let reader = match &mut self.source {
            Source::Home(walk) => return is_gathering(&self.places.into(), walk).await,
            Source::Quorum(_, reader) => reader,
        };
        while reader.progress().borrow().header.id() == last && Instant::now() < deadline {
            confirm(reader).await;
        }
        Ok(self.header().id() != last && self.header().term == last.term)
    }
}

/// Reads on until enough places say that `reader` has the newest tide. Returns whether they did in time.
async fn confirm(reader: &mut TideReader) -> bool {
    let (began, progress) = (Instant::now(), reader.progress());
    let mut deadline = began + STEP_TIMEOUT;
    while reader.confirmed_at() < Some(began) {
        let before = progress.borrow().header.tide;
        if timeout_at(deadline, reader.next()).await.is_err() {
            return false;
        }
        // Only a backlog earns more time. Probes and new tides can go on for ever.
        let at = progress.borrow();
        if at.header.tide > before && at.current_at < Some(began) {
            deadline = Instant::now() + STEP_TIMEOUT;
        }
    }
    true
}

fn unconfirmed() -> Error {
    let why = "too few places answer to tell which tide is the newest; see `tidemark status`";
    BucketError::Unreachable(why.into()).into()
}
