//! Downloading a large entry of a log only once.
//!
//! A reader polls a slot with several GETs in flight, and all of them may hit. On a slow link each
//! would then take that many times as long. So they share one download. Each still gets its own
//! answer from the store, which must name the same revision.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectMeta;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::download::{DownloadWatch, Downloads, Fetched};
use crate::timing::SLOW_READ;
use crate::{Error, Result, Versioned};

/// A smaller body has mostly been sent before its download could be stopped.
const MIN_SHARED_SIZE: u64 = 32 << 10;
/// A download shows this often that it is being polled. Its owner may have set it aside, and may
/// even be the one who waits for it.
const SIGN_INTERVAL: Duration = Duration::from_millis(250);

type Body = Versioned<Bytes>;

/// This is no `watch` channel, which wakes several waiters in an order that the simulator cannot replay.
#[derive(Default)]
struct Outcome {
    /// Set when the download has ended, with or without a body.
    body: OnceLock<Option<Body>>,
    /// Signals that, and each sign of life.
    changed: Notify,
}

/// Ends a shared download when it is dropped.
struct Running(Arc<Outcome>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.body.get_or_init(|| None);
        self.0.changed.notify_waiters();
    }
}

/// The large entries that one client is downloading.
#[derive(Default)]
pub(super) struct SharedBodies(Mutex<Vec<(ObjectMeta, Weak<Outcome>)>>);

impl Downloads {
    /// Waits for the body at `path`, if that is being downloaded. It may be out of date.
    pub async fn wait_for_shared(&self, path: &Path) -> Option<Body> {
        self.wait(self.find(|it| it.location == *path)?).await
    }

    /// Runs the `download` of a whole `object`. If an earlier one is running and this one is slow, it
    /// waits for the earlier instead, and fails if that fails or stops.
    pub async fn receive_shared(
        &self,
        object: ObjectMeta,
        mut download: impl Future<Output = Result<Fetched>> + Unpin,
    ) -> Result<Fetched> {
        if object.size < MIN_SHARED_SIZE || object.e_tag.is_none() {
            return download.await;
        }
        if let Some(earlier) = self.find(|it| *it == object) {
            if let Ok(result) = timeout(SLOW_READ, download).await {
                return result;
            }
            let failure = || Error::Unreachable("a shared download has ended early".into());
            return self.wait(earlier).await.map(Fetched::Found).ok_or_else(failure);
        }
        let Running(outcome) = &Running(Arc::default());
        self.shared.0.lock().push((object, Arc::downgrade(outcome)));
        loop {
            let Ok(result) = timeout(SIGN_INTERVAL, &mut download).await else {
                outcome.changed.notify_waiters();
                continue;
            };
            if let Ok(Fetched::Found(body)) = &result {
                outcome.body.get_or_init(|| Some(body.clone()));
            }
            return result;
        }
    }

    fn find(&self, matches: impl Fn(&ObjectMeta) -> bool) -> Option<Arc<Outcome>> {
        let mut running = self.shared.0.lock();
        running.retain(|(_, outcome)| outcome.upgrade().is_some_and(|it| it.body.get().is_none()));
        running.iter().find(|(object, _)| matches(object))?.1.upgrade()
    }

    /// Whoever watches the caller's downloads sees the link's progress meanwhile, and no stall.
    async fn wait(&self, outcome: Arc<Outcome>) -> Option<Body> {
        loop {
            let (changed, before) = (outcome.changed.notified(), self.received());
            if let Some(body) = outcome.body.get() {
                return body.clone();
            }
            timeout(3 * SIGN_INTERVAL, changed).await.ok()?;
            DownloadWatch::count(self.received() - before);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;
    use tokio::time::sleep;

    use super::*;
    use crate::client::Revision;

    #[tokio::test(start_paused = true)]
    async fn the_waiters_for_a_download_get_its_body_in_the_order_in_which_they_came() {
        let (downloads, path) = (&Downloads::default(), &Path::from("tide"));
        let object = ObjectMeta {
            location: path.clone(),
            last_modified: Default::default(),
            size: MIN_SHARED_SIZE,
            e_tag: Some("1".into()),
            version: None,
        };
        let download = Box::pin(async {
            sleep(SIGN_INTERVAL * 9 / 2).await;
            Ok(Fetched::Found(Versioned { value: "rows".into(), revision: Revision::NONE }))
        });
        let wait = |number| async move { downloads.wait_for_shared(path).await.map(|_| number) };
        let waiters = FuturesUnordered::from_iter((0..16).map(wait)).collect::<Vec<_>>();
        let (_, order) = futures::join!(downloads.receive_shared(object, download), waiters);
        assert_eq!(order, Vec::from_iter((0..16).map(Some)));
    }
}
