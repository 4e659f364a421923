//! Noticing replicas that want a log.
//!
//! A replica stores its join under a random name, which the gatherer finds by listing. It also
//! writes that name into one of a few mailboxes, whose keys are known. The gatherer reads those
//! whenever a listing fails or is slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tidemark_bucket::format::{Header, Join};
use tidemark_bucket::log::Progress;
use tidemark_bucket::{Bucket, Folder, Key, Nonce, Task};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const LIST_EVERY: Duration = Duration::from_millis(300);
/// The wait for a listing or a deletion is limited to this, since neither is hedged.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MOST_LISTED: usize = 2000;

/// What the last listing of `joins/` held.
#[derive(Clone)]
pub(super) struct Joins {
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
    let none = Joins { waiting: BTreeMap::new(), handover: false };
    let (sender, receiver) = watch::channel(none);
    let bucket = bucket.clone();
    let task = bucket.env().clone().spawn(async move {
        let list = || Box::pin(bucket.list(Folder::Joins, MOST_LISTED));
        let (mut slow_listing, mut deletion) = (None, None::<Task<()>>);
        loop {
            // A mailbox or a slow listing may name a join that has been deleted, so each is read again.
            let (mut listing, known) = match slow_listing.take() {
                Some(listing) => (listing, BTreeMap::new()),
                None => (list(), sender.borrow().waiting.clone()),
            };
            let (found, known) = match timeout(REQUEST_TIMEOUT, &mut listing).await {
                Ok(Ok(listed)) => (listed.iter().map(|it| it.key).collect(), known),
                answer => {
                    // The next round waits for it again, since there may be more joins than mailboxes.
                    slow_listing = answer.is_err().then_some(listing);
                    (find_without_listing(&bucket, term).await, BTreeMap::new())
                }
            };
            sender.send_replace(read(&bucket, term, &found, &known).await);
            // Left in the bucket, a dead replica's join would be admitted again after each retirement.
            let admitted = admitted_among(&found, &progress.borrow().header);
            if deletion.as_mut().is_none_or(|task| task.now_or_never().is_some()) {
                deletion = Some(delete_in_background(&bucket, admitted));
            }
            sleep(LIST_EVERY).await;
        }
    });
    (receiver, task)
}

fn delete_in_background(bucket: &Bucket, joins: Vec<Key>) -> Task<()> {
    let (env, bucket) = (bucket.env(), bucket.clone());
    env.spawn(async move { drop(timeout(REQUEST_TIMEOUT, bucket.delete(&joins)).await) })
}

/// The joins that the mailboxes name, and the request for a handover if there is one.
async fn find_without_listing(bucket: &Bucket, term: Nonce) -> Vec<Key> {
    let read_mailbox = |number| async move {
        let name = bucket.get(Key::Mailbox(number)).await.ok()??;
        Nonce::parse(str::from_utf8(&name).ok()?).map(Key::Join)
    };
    let (joins, handover) = futures::join!(
        join_all((0..Key::MAILBOXES).map(read_mailbox)),
        bucket.head(Key::Handover(term)),
    );
    let handover = handover.ok().flatten().map(|_| Key::Handover(term));
    joins.into_iter().flatten().chain(handover).collect()
}

fn admitted_among(found: &[Key], header: &Header) -> Vec<Key> {
    let live: BTreeSet<_> = header.owners.values().map(|owner| Key::Join(owner.nonce)).collect();
    found.iter().copied().filter(|key| live.contains(key)).collect()
}

async fn read(
    bucket: &Bucket,
    term: Nonce,
    found: &[Key],
    known: &BTreeMap<Nonce, (Join, u64)>,
) -> Joins {
    let handover = found.contains(&Key::Handover(term));
    let read = async |key: Key| {
        let Key::Join(nonce) = key else { return None };
        if let Some(join) = known.get(&nonce) {
            return Some((nonce, join.clone()));
        }
        // Nothing depends on a join's contents for safety, so a damaged one still admits its replica.
        let bytes = bucket.get(key).await.ok()??;
        Some((nonce, Join::decode(nonce, &bytes).unwrap_or_default()))
    };
    let reads: Vec<_> = found.iter().map(|&key| read(key)).collect();
    let waiting = join_all(reads).await.into_iter().flatten().collect();
    Joins { waiting, handover }
}
