//! Noticing replicas that want a log.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tidemark_bucket::format::Join;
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
    pub waiting: BTreeMap<Nonce, Join>,
    /// Whether a compactor has asked this term's gatherer to step down.
    pub handover: bool,
}

/// Lists `joins/` for as long as the task is kept.
pub(super) fn watch_joins(bucket: &Bucket, term: Nonce) -> (watch::Receiver<Joins>, Task<()>) {
    let none = Joins { listed_at: Instant::now(), waiting: BTreeMap::new(), handover: false };
    let (sender, receiver) = watch::channel(none);
    let bucket = bucket.clone();
    let task = bucket.env().clone().spawn(async move {
        let mut patience = PATIENCE;
        loop {
            let listing = timeout(patience, bucket.list(Folder::Joins, MOST_LISTED)).await;
            patience = if listing.is_ok() { PATIENCE } else { 2 * patience };
            if let Ok(Ok(listed)) = listing {
                let known = sender.borrow().waiting.clone();
                sender.send_replace(read(&bucket, term, &listed, &known).await);
            }
            sleep(LIST_EVERY).await;
        }
    });
    (receiver, task)
}

async fn read(
    bucket: &Bucket,
    term: Nonce,
    listed: &[Listed],
    known: &BTreeMap<Nonce, Join>,
) -> Joins {
    let handover = listed.iter().any(|object| object.key == Key::Handover(term));
    let read = async |key: Key| {
        let Key::Join(nonce) = key else { return None };
        if let Some(join) = known.get(&nonce) {
            return Some((nonce, join.clone()));
        }
        // A join's contents are only a label, so a damaged one still admits its replica.
        let bytes = bucket.get(key).await.ok()??;
        Some((nonce, Join::decode(nonce, &bytes).unwrap_or_default()))
    };
    let reads: Vec<_> = listed.iter().map(|object| read(object.key)).collect();
    let waiting = join_all(reads).await.into_iter().flatten().collect();
    Joins { listed_at: Instant::now(), waiting, handover }
}
