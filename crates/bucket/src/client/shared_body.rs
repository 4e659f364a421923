//! Downloading a slow body only once.
//!
//! A reader polls a slot with several GETs in flight, and all of them may hit. On a slow link each
//! would then take that many times as long. So GETs whose bodies take long share one download. Each
//! has had its own answer from the store, which names the same revision.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use object_store::ObjectMeta;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::download::Fetched;
use crate::timing::SLOW_READ;
use crate::{Error, Result, Versioned};

/// An object at one revision, and the part of it that was asked for.
type BodyId = (ObjectMeta, Range<u64>);
type Outcome = watch::Sender<Option<Versioned<Bytes>>>;

/// The slow downloads of one client.
#[derive(Default)]
pub(super) struct SharedBodies(Mutex<Vec<(BodyId, Weak<Outcome>)>>);

impl SharedBodies {
    /// Runs the `download` of the body `id`. If it is slow and another of that body is too, it is
    /// dropped, and this waits for the other. Fails if that one fails or is cancelled.
    pub async fn receive(
        &self,
        id: BodyId,
        download: impl Future<Output = Result<Fetched>>,
    ) -> Result<Fetched> {
        let mut download = Box::pin(download);
        if let Ok(result) = timeout(SLOW_READ, &mut download).await {
            return result;
        }
        match self.lead(id) {
            Ok(outcome) => download.await.inspect(|fetched| {
                if let Fetched::Found(body) = fetched {
                    outcome.send_replace(Some(body.clone()));
                }
            }),
            Err(mut other) => {
                drop(download);
                let body = other.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
                let failure = || Error::Unreachable("a shared download has ended early".into());
                body.map(Fetched::Found).ok_or_else(failure)
            }
        }
    }

    /// Registers a download of `id`, or else returns the outcome of the one that is running.
    fn lead(&self, id: BodyId) -> Result<Arc<Outcome>, watch::Receiver<Option<Versioned<Bytes>>>> {
        let mut running = self.0.lock();
        running.retain(|(_, outcome)| outcome.strong_count() > 0);
        if let Some(other) = running.iter().find(|it| it.0 == id).and_then(|it| it.1.upgrade()) {
            return Err(other.subscribe());
        }
        let outcome = Arc::new(Outcome::new(None));
        running.push((id, Arc::downgrade(&outcome)));
        Ok(outcome)
    }
}
