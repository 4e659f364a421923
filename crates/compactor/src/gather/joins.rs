//! Noticing replicas that want a log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::format::{Header, Join};
use tidemark_bucket::log::Progress;
use tidemark_bucket::{Bucket, Folder, Key, Listed, Nonce, Task};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const LIST_EVERY: Duration = Duration::from_millis(300);
/// Listings are not hedged, so one that is lost is given up early. The next gets twice as long.
const PATIENCE: Duration = Duration::from_secs(1);
const MOST_LISTED: usize = 2000;

/// What the last listing of `joins/` held.
#[derive(Clone)]
pub(super) struct Joins {
    pub listed_at: Instant,
    /// Each with its replica's wall clock.
    pub waiting: BTreeMap<Nonce, (Join, u64)>,
    /// Whether a compactor has asked this term's gatherer to step down.
    pub handover: bool,
}

/// Lists `joins/` for as long as the task is kept, and deletes the joins that a tide has admitted.
pub(super) fn watch_joins(
    bucket: &Bucket,
    term: Nonce,
    progress: watch::Receiver<Progress>,
) -> (watch::Receiver<Joins>, Task<()>) {
    let none = Joins { listed_at: Instant::now(), waiting: BTreeMap::new(), handover: false };
    let (sender, receiver) = watch::channel(none);
    let bucket = bucket.clone();
    let task = bucket.env().clone().spawn(async move {
        let mut patience = PATIENCE;
        loop {
            let listing = timeout(patience, bucket.list(Folder::Joins, MOST_LISTED)).await;
            patience = if listing.is_ok() { PATIENCE } else { 2 * patience };
            let mut admitted = Vec::new();
            if let Ok(Ok(listed)) = listing {
                let known = sender.borrow().waiting.clone();
                sender.send_replace(read(&bucket, term, &listed, &known).await);
                admitted = admitted_among(&listed, &progress.borrow().header);
            }
            // Left in the bucket, a dead replica's join would be admitted again after each retirement.
            let deletion = timeout(patience, bucket.delete(&admitted));
            futures::future::join(sleep(LIST_EVERY), deletion).await.1.ok();
        }
    });
    (receiver, task)
}

fn admitted_among(listed: &[Listed], header: &Header) -> Vec<Key> {
    let live: BTreeSet<_> = header.owners.values().map(|owner| Key::Join(owner.nonce)).collect();
    listed.iter().map(|object| object.key).filter(|key| live.contains(key)).collect()
}

async fn read(
    bucket: &Bucket,
    term: Nonce,
    listed: &[Listed],
    known: &BTreeMap<Nonce, (Join, u64)>,
) -> Joins {
    let handover = listed.iter().any(|object| object.key == Key::Handover(term));
    let read = async |key: Key| {
        let Key::Join(nonce) = key else { return None };
        if let Some(join) = known.get(&nonce) {
            return Some((nonce, join.clone()));
        }
        // Nothing depends on a join's contents for safety, so a damaged one still admits its replica.
        let bytes = bucket.get(key).await.ok()??;
        Some((nonce, Join::decode(nonce, &bytes).unwrap_or_default()))
    };
    let reads: Vec<_> = listed.iter().map(|object| read(object.key)).collect();
    let waiting = join_all(reads).await.into_iter().flatten().collect();
    Joins { listed_at: Instant::now(), waiting, handover }
}
