//! Membership: finding the replicas that want a log (rule W1 in `docs/protocol.md`).
//!
//! A replica stores its join request under a random name, which the gatherer finds by listing. The
//! replica also writes that name into one of a few mailboxes, whose keys are known. The gatherer
//! reads those when its term begins, and whenever a listing fails, is slow or is incomplete.
//!
//! Replicas that start together overwrite each other in those few. So a replica that must ask again
//! also writes one of many overflow mailboxes, which the gatherer reads only after it has found
//! several new requests at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, select_all};
use tidemark_bucket::format::{JoinRequest, TideHeader};
use tidemark_bucket::timing::{JOIN_POLL_INTERVAL, JOIN_RESEND_INTERVAL, SLOW_READ};
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Prefix, Result, Task};
use tidemark_log::{Progress, Trouble, TroubleReport, WITHDRAWN_JOIN, withdraw_joins};
use tidemark_places::{Places, majority};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// The wait for a listing is limited to this, since it is not hedged.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_LISTED: usize = 2000;
/// If the mailboxes name this many new requests at once, others have probably been overwritten.
const MIN_CROWD: usize = 4;
/// For this long after that, one new request is enough. The remaining replicas ask again at the same
/// moment, so even two of them may overwrite each other.
const CROWD_TTL: Duration = JOIN_RESEND_INTERVAL.saturating_mul(4);

/// The requests that the last listing of `joins/` found.
#[derive(Clone, Default)]
pub(crate) struct Requests {
    /// The join requests by nonce, each with its replica's wall clock.
    pub waiting: BTreeMap<Nonce, (JoinRequest, u64)>,
    /// Whether a compactor has asked this term's gatherer to step down.
    pub handover: bool,
}

pub(crate) struct JoinWatcher {
    pub latest: watch::Receiver<Requests>,
    /// One for each place.
    troubles: Vec<TroubleReport>,
    _task: Task<()>,
}

impl JoinWatcher {
    /// Whether failed or slow reads keep the watcher from a majority of the places. A failed listing does not.
    pub fn trouble(&self) -> Option<Trouble> {
        let mut troubles = Vec::from_iter(self.troubles.iter().filter_map(TroubleReport::get));
        troubles.sort_by_key(|it| it.since);
        troubles.get(majority(self.troubles.len()) - 1).copied()
    }
}

/// Lists `joins/` until the watcher is dropped, and withdraws the join requests that a tide has
/// admitted. In a quorum it does so in every place, and any one request counts (rule Q15).
pub(crate) fn watch_joins(
    places: &Places,
    term: Nonce,
    progress: watch::Receiver<Progress>,
) -> JoinWatcher {
    if places.quorum().is_none() {
        return watch_place(places.home(), term, progress);
    }
    let start = |bucket| watch_place(bucket, term, progress.clone());
    let watchers = Vec::from_iter(places.deciding_places().map(start));
    let troubles = watchers.iter().flat_map(|it| it.troubles.clone()).collect();
    let (sender, latest) = watch::channel(Requests::default());
    JoinWatcher { latest, troubles, _task: places.env().spawn(merge(watchers, sender)) }
}

/// Sends the requests that any of `watchers` has found lately.
async fn merge(mut watchers: Vec<JoinWatcher>, merged: watch::Sender<Requests>) {
    let mut found_at = vec![Instant::now(); watchers.len()];
    loop {
        let changes = watchers.iter_mut().map(|it| it.latest.changed().boxed());
        let (Ok(()), index, _) = select_all(changes).await else { return };
        found_at[index] = Instant::now();
        let mut all = Requests::default();
        for (watcher, found_at) in watchers.iter().zip(&found_at) {
            // A place that has stopped answering must not bring back a retired log's request.
            if found_at.elapsed() < REQUEST_TIMEOUT {
                let found = watcher.latest.borrow().clone();
                all.waiting.extend(found.waiting);
                all.handover |= found.handover;
            }
        }
        merged.send_replace(all);
    }
}

fn watch_place(bucket: &Bucket, term: Nonce, progress: watch::Receiver<Progress>) -> JoinWatcher {
    let (sender, latest) = watch::channel(Requests::default());
    let (bucket, trouble) = (bucket.clone(), TroubleReport::default());
    let report = trouble.clone();
    let task = bucket.env().clone().spawn(async move {
        let list = || {
            let (env, bucket) = (bucket.env(), bucket.clone());
            env.spawn(async move { bucket.list(Prefix::Joins, MAX_LISTED).await })
        };
        // The first listing counts as slow, so that a takeover never waits for LIST.
        let (mut slow_listing, mut deletion) = (Some(list()), None::<Task<()>>);
        let (mut is_crowded, mut crowded_at) = (false, None::<Instant>);
        loop {
            // A mailbox or a slow listing may name a deleted request, so each one is read again.
            let (mut listing, wait, mut known) = match slow_listing.take() {
                Some(listing) => (listing, Duration::ZERO, BTreeMap::new()),
                None => (list(), REQUEST_TIMEOUT, sender.borrow().waiting.clone()),
            };
            let listed = timeout(wait, &mut listing).await;
            // The next round checks a slow listing again, since there may be more requests than
            // mailboxes.
            slow_listing = listed.is_err().then_some(listing);
            let listed = listed.ok().and_then(Result::ok);
            // While DELETE fails, old requests can fill the listing.
            let is_complete = listed.as_ref().is_some_and(|listed| listed.len() < MAX_LISTED);
            let not_withdrawn =
                listed.iter().flatten().filter(|it| it.size > WITHDRAWN_JOIN.len() as u64);
            let mut found: BTreeSet<_> = not_withdrawn.map(|it| it.key).collect();
            known.retain(|&nonce, _| found.contains(&ObjectKey::Join(nonce)));
            if !is_complete && is_crowded && !bucket.is_throttled() {
                // A replica asks again, so a read that fails only delays it.
                known.extend(read_overflow(&bucket, &progress).await);
                found.extend(known.keys().copied().map(ObjectKey::Join));
            }
            let (began, mut has_failed) = (Instant::now(), false);
            if !is_complete {
                // One of so many reads is often slow, so the speed of a single one is judged.
                let sample = report
                    .watch(&bucket, repeat_if_slow(true, || bucket.head(ObjectKey::Mailbox(0))));
                let (named, _) = futures::join!(find_without_listing(&bucket, term), sample);
                found.extend(successes(named, &mut has_failed));
            }
            let are_few = found.len() as u64 <= ObjectKey::MAILBOXES && !bucket.is_throttled();
            let requests = repeat_if_slow(are_few, || read(&bucket, &found, &known));
            let requests = report.watch(&bucket, requests).await;
            let waiting: BTreeMap<_, _> = successes(requests, &mut has_failed).collect();
            let is_new = |nonce: &&Nonce| {
                !known.contains_key(nonce) && !sender.borrow().waiting.contains_key(nonce)
            };
            let new = if is_complete { 0 } else { waiting.keys().filter(is_new).count() };
            crowded_at = (new >= MIN_CROWD).then(Instant::now).or(crowded_at);
            is_crowded = new > 0 && crowded_at.is_some_and(|at| at.elapsed() < CROWD_TTL);
            let admitted = admitted_among(waiting.keys(), &progress.borrow().header);
            let handover = found.contains(&ObjectKey::Handover(term));
            sender.send_replace(Requests { waiting, handover });
            if has_failed {
                report.note(began);
            } else {
                report.clear();
            }
            if deletion.as_mut().is_none_or(|task| task.now_or_never().is_some()) {
                deletion = Some(withdraw_in_background(&bucket, admitted));
            }
            // A slow listing is out of date when it comes, so the next one follows at once.
            if !wait.is_zero() || slow_listing.is_some() {
                sleep(JOIN_POLL_INTERVAL).await;
            }
        }
    });
    JoinWatcher { latest, troubles: vec![trouble], _task: task }
}

/// Waits for `reads`. Slow ones are sent again if they `are_few`, since one slow answer does not show
/// that this process reads worse than a standby.
async fn repeat_if_slow<F: Future>(are_few: bool, reads: impl Fn() -> F) -> F::Output {
    let again = |after| {
        let reads = reads();
        sleep(after).then(|()| reads)
    };
    tokio::select! {
        biased;
        found = reads() => found,
        found = again(SLOW_READ / 2), if are_few => found,
        found = again(SLOW_READ), if are_few => found,
    }
}

fn withdraw_in_background(bucket: &Bucket, joins: Vec<ObjectKey>) -> Task<()> {
    let (env, bucket) = (bucket.env(), bucket.clone());
    env.spawn(async move { withdraw_joins(&bucket, &joins).await })
}

/// What `reads` have found. Sets `has_failed` if any of them has failed.
fn successes<T>(
    reads: Vec<Result<Option<T>>>,
    has_failed: &mut bool,
) -> impl Iterator<Item = T> + use<T> {
    *has_failed |= reads.iter().any(Result::is_err);
    reads.into_iter().flatten().flatten()
}

/// Whether the mailboxes, and the requests that they name, can all be read.
pub(crate) async fn can_read_requests(bucket: &Bucket, term: Nonce) -> bool {
    let mut has_failed = false;
    let found = successes(find_without_listing(bucket, term).await, &mut has_failed).collect();
    !has_failed && read(bucket, &found, &BTreeMap::new()).await.iter().all(Result::is_ok)
}

/// The join requests that the mailboxes name, and the request for a handover if there is one.
async fn find_without_listing(bucket: &Bucket, term: Nonce) -> Vec<Result<Option<ObjectKey>>> {
    let (mut found, handover) = futures::join!(
        join_all((0..ObjectKey::MAILBOXES).map(|number| read_mailbox(bucket, number))),
        bucket.head(ObjectKey::Handover(term)),
    );
    found.push(handover.map(|size| size.map(|_| ObjectKey::Handover(term))));
    found
}

async fn read_mailbox(bucket: &Bucket, number: u64) -> Result<Option<ObjectKey>> {
    let name = bucket.get(ObjectKey::Mailbox(number)).await?;
    Ok(name.and_then(|name| Nonce::parse(str::from_utf8(&name).ok()?)).map(ObjectKey::Join))
}

/// The join requests that the overflow mailboxes name, without those that have been admitted.
async fn read_overflow(
    bucket: &Bucket,
    progress: &watch::Receiver<Progress>,
) -> Vec<(Nonce, (JoinRequest, u64))> {
    let reads = ObjectKey::OVERFLOW_MAILBOXES.map(|number| read_mailbox(bucket, number));
    let mut named: BTreeSet<_> = join_all(reads).await.into_iter().flatten().flatten().collect();
    for owner in progress.borrow().header.owners.values() {
        named.remove(&ObjectKey::Join(owner.nonce));
    }
    read(bucket, &named, &BTreeMap::new()).await.into_iter().flatten().flatten().collect()
}

fn admitted_among<'a>(
    nonces: impl Iterator<Item = &'a Nonce>,
    header: &TideHeader,
) -> Vec<ObjectKey> {
    let live: BTreeSet<_> =
        header.owners.values().map(|owner| ObjectKey::Join(owner.nonce)).collect();
    nonces.copied().map(ObjectKey::Join).filter(|key| live.contains(key)).collect()
}

/// Reads the join requests among `found` that are not `known`.
async fn read(
    bucket: &Bucket,
    found: &BTreeSet<ObjectKey>,
    known: &BTreeMap<Nonce, (JoinRequest, u64)>,
) -> Vec<Result<Option<(Nonce, (JoinRequest, u64))>>> {
    let read = async |key: ObjectKey| {
        let ObjectKey::Join(nonce) = key else { return Ok(None) };
        if let Some(join) = known.get(&nonce) {
            return Ok(Some((nonce, join.clone())));
        }
        // Safety does not depend on a request's contents, so a damaged one still admits its
        // replica.
        let bytes = bucket.get(key).await?.filter(|bytes| bytes != WITHDRAWN_JOIN);
        Ok(bytes.map(|bytes| (nonce, JoinRequest::decode(nonce, &bytes).unwrap_or_default())))
    };
    let reads: Vec<_> = found.iter().map(|&key| read(key)).collect();
    join_all(reads).await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use tidemark_bucket::Env;
    use tidemark_log::TideReader;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requests_are_found_although_old_ones_fill_the_listing() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Env::system(0));
        tidemark_bucket::init(&bucket, Default::default()).await.unwrap();
        let store = async |nonce| {
            let request = JoinRequest::default().encode(nonce, 0);
            bucket.put(ObjectKey::Join(nonce), request).await.unwrap();
        };
        for old in 0..MAX_LISTED as u64 {
            store(Nonce(old)).await;
        }
        let (term, new) = (Nonce(1), Nonce(u64::MAX));
        let tides = TideReader::new(bucket.clone(), Arc::new(TideHeader::first(term)));
        let watcher = watch_place(&bucket, term, tides.progress());
        sleep(Duration::from_secs(2)).await;

        store(new).await;
        bucket.put(ObjectKey::Mailbox(3), new.to_string().into()).await.unwrap();
        bucket.put(ObjectKey::Handover(term), "step down".into()).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let found = watcher.latest.borrow();
        assert!(found.waiting.contains_key(&new) && found.handover);
    }
}
