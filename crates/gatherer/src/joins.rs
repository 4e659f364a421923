//! Membership: finding the replicas that want a log (rule W1 in `docs/protocol.md`).
//!
//! A replica stores its join request under a random name, which the gatherer finds by listing. The
//! replica also writes that name into one of a few mailboxes, whose keys are known. The gatherer
//! reads those when its term begins, and whenever a listing fails or is slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tidemark_bucket::format::{JoinRequest, TideHeader};
use tidemark_bucket::log::Progress;
use tidemark_bucket::timing::JOIN_POLL_INTERVAL;
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Prefix, Task};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// The wait for a listing or a deletion is limited to this, since neither is hedged.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_LISTED: usize = 2000;

/// The requests that the last listing of `joins/` found.
#[derive(Clone)]
pub(crate) struct Requests {
    /// The join requests by nonce, each with its replica's wall clock.
    pub waiting: BTreeMap<Nonce, (JoinRequest, u64)>,
    /// Whether a compactor has asked this term's gatherer to step down.
    pub handover: bool,
}

pub(crate) struct JoinWatcher {
    pub latest: watch::Receiver<Requests>,
    _task: Task<()>,
}

/// Lists `joins/` until the watcher is dropped, and deletes the join requests that a tide has
/// admitted.
pub(crate) fn watch_joins(
    bucket: &Bucket,
    term: Nonce,
    progress: watch::Receiver<Progress>,
) -> JoinWatcher {
    let none = Requests { waiting: BTreeMap::new(), handover: false };
    let (sender, latest) = watch::channel(none);
    let bucket = bucket.clone();
    let task = bucket.env().clone().spawn(async move {
        let list = || {
            let (env, bucket) = (bucket.env(), bucket.clone());
            env.spawn(async move { bucket.list(Prefix::Joins, MAX_LISTED).await })
        };
        // The first listing counts as slow, so that a takeover never waits for LIST.
        let (mut slow_listing, mut deletion) = (Some(list()), None::<Task<()>>);
        loop {
            // A mailbox or a slow listing may name a deleted request, so each one is read again.
            let (mut listing, wait, known) = match slow_listing.take() {
                Some(listing) => (listing, Duration::ZERO, BTreeMap::new()),
                None => (list(), REQUEST_TIMEOUT, sender.borrow().waiting.clone()),
            };
            let (found, known) = match timeout(wait, &mut listing).await {
                Ok(Ok(listed)) => (listed.iter().map(|it| it.key).collect(), known),
                answer => {
                    // The next round checks the slow listing again, since there may be more
                    // requests than mailboxes.
                    slow_listing = answer.is_err().then_some(listing);
                    (find_without_listing(&bucket, term).await, BTreeMap::new())
                }
            };
            sender.send_replace(read(&bucket, term, &found, &known).await);
            // Left in the bucket, a dead replica's request would be admitted after each retirement.
            let admitted = admitted_among(&found, &progress.borrow().header);
            if deletion.as_mut().is_none_or(|task| task.now_or_never().is_some()) {
                deletion = Some(delete_in_background(&bucket, admitted));
            }
            // A slow listing is out of date when it comes, so the next one follows at once.
            if !wait.is_zero() || slow_listing.is_some() {
                sleep(JOIN_POLL_INTERVAL).await;
            }
        }
    });
    JoinWatcher { latest, _task: task }
}

fn delete_in_background(bucket: &Bucket, joins: Vec<ObjectKey>) -> Task<()> {
    let (env, bucket) = (bucket.env(), bucket.clone());
    env.spawn(async move { drop(timeout(REQUEST_TIMEOUT, bucket.delete(&joins)).await) })
}

/// The join requests that the mailboxes name, and the request for a handover if there is one.
async fn find_without_listing(bucket: &Bucket, term: Nonce) -> Vec<ObjectKey> {
    let read_mailbox = |number| async move {
        let name = bucket.get(ObjectKey::Mailbox(number)).await.ok()??;
        Nonce::parse(str::from_utf8(&name).ok()?).map(ObjectKey::Join)
    };
    let (joins, handover) = futures::join!(
        join_all((0..ObjectKey::MAILBOXES).map(read_mailbox)),
        bucket.head(ObjectKey::Handover(term)),
    );
    let handover = handover.ok().flatten().map(|_| ObjectKey::Handover(term));
    joins.into_iter().flatten().chain(handover).collect()
}

fn admitted_among(found: &[ObjectKey], header: &TideHeader) -> Vec<ObjectKey> {
    let live: BTreeSet<_> =
        header.owners.values().map(|owner| ObjectKey::Join(owner.nonce)).collect();
    found.iter().copied().filter(|key| live.contains(key)).collect()
}

async fn read(
    bucket: &Bucket,
    term: Nonce,
    found: &[ObjectKey],
    known: &BTreeMap<Nonce, (JoinRequest, u64)>,
) -> Requests {
    let handover = found.contains(&ObjectKey::Handover(term));
    let read = async |key: ObjectKey| {
        let ObjectKey::Join(nonce) = key else { return None };
        if let Some(join) = known.get(&nonce) {
            return Some((nonce, join.clone()));
        }
        // Safety does not depend on a request's contents, so a damaged one still admits its
        // replica.
        let bytes = bucket.get(key).await.ok()??;
        Some((nonce, JoinRequest::decode(nonce, &bytes).unwrap_or_default()))
    };
    let reads: Vec<_> = found.iter().map(|&key| read(key)).collect();
    let waiting = join_all(reads).await.into_iter().flatten().collect();
    Requests { waiting, handover }
}
