//! Confirming the manifest by a listing of its copies (rule X5 in `docs/protocol.md`).
//!
//! The pointer to the newest copy may have gone back together with the manifest. So each look at the
//! pointer leaves a listing to be made, which runs in the background until it succeeds. Only the
//! steps that an old manifest would make wrong wait for it, and only briefly.
//!
//! If LIST fails, the manifest's own copy decides. That is swept as soon as a newer manifest has a
//! copy, and the tides after it only later. The copy may have been put back too, so no
//! [generation mark](crate::generation_marks) may show a later manifest. The marks may be lost, so
//! the tides at which the manifest ends must not have been swept either.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use crate::format::{Manifest, Seal, TideId, may_be_seal};
use crate::{Backoff, Bucket, Error, ObjectKey, Result, generation_marks};

/// How long to wait for a listing of the copies.
pub(super) const LIST_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_BACKOFF: Backoff = Backoff::from_millis(5000);
/// How long to wait for a listing if nothing else can confirm the manifest.
const LAST_LIST_TIMEOUT: Duration = Duration::from_secs(5);
/// A publisher can die before it stores its copy, so this many generations are tried.
const MAX_GENERATIONS_WITHOUT_COPY: usize = 8;

/// The listing that is still to be made, if any.
#[derive(Default)]
pub(super) struct PendingListing {
    state: Mutex<Option<Pending>>,
    added: Notify,
    /// Held by the task that lists.
    turn: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy)]
struct Pending {
    /// Nothing waits for the listing after this time.
    deadline: Instant,
    /// A listing counts only if it began at this time or later.
    requested_at: Instant,
    /// Whether its copy and the generation marks have confirmed the manifest in place of a listing.
    is_confirmed: bool,
}

impl Bucket {
    /// Asks for a listing that begins after this call.
    pub(super) fn request_listing(&self) {
        let (listing, now) = (&self.database.pending_listing, Instant::now());
        let mut state = listing.state.lock();
        let deadline = state.map_or(now + LIST_TIMEOUT, |pending| pending.deadline);
        *state = Some(Pending { deadline, requested_at: now, is_confirmed: false });
        listing.added.notify_one();
    }

    /// Notes that a listing which `began` then has found no copy that is newer than the manifest.
    pub(super) fn note_listed(&self, began: Instant) {
        self.database.pending_listing.state.lock().take_if(|it| it.requested_at <= began);
    }

    /// Makes each requested listing, for ever. Replicas and compactors run this. It sends nothing
    /// while the store throttles.
    pub async fn make_requested_listings(self) {
        loop {
            self.database.pending_listing.added.notified().await;
            while self.is_throttled() || self.list_if_pending().await.is_err() {
                RETRY_BACKOFF.wait(self.env()).await;
            }
        }
    }

    pub(super) async fn list_if_pending(&self) -> Result<()> {
        let _turn = self.database.pending_listing.turn.lock().await;
        if self.pending_listing().is_some() { self.list_manifest_copies().await } else { Ok(()) }
    }

    fn pending_listing(&self) -> Option<Pending> {
        *self.database.pending_listing.state.lock()
    }

    /// Fails if the manifest may be an old one whose next tides have been swept. Sends no request
    /// once the listing has been made.
    pub async fn confirm_manifest(&self) -> Result<()> {
        // A manifest that is not opened can only be marked so. The first takeover waits instead.
        let is_opened = self.known_manifest().is_some_and(|(known, _)| known.opened);
        if let Some(pending) = self.pending_listing().filter(|_| is_opened) {
            // A throttled process has not tried yet, and one listing costs less than 30 marks.
            let is_untried = !pending.is_confirmed && self.is_throttled();
            let deadline =
                if is_untried { Instant::now() + LIST_TIMEOUT } else { pending.deadline };
            if deadline > Instant::now() {
                timeout_at(deadline, Box::pin(self.list_if_pending())).await.ok();
            }
        }
        self.check_not_halted()?;
        let Some(pending) = self.pending_listing().filter(|it| !it.is_confirmed) else {
            return Ok(());
        };
        let (known, _) = self.known_manifest().expect("the manifest has been read");
        let patient = &self.persistent();
        let is_superseded = async { Ok(is_opened && patient.may_be_old(&known).await?) };
        if futures::try_join!(patient.has_recent_copy(known.generation), is_superseded)?
            == (true, false)
        {
            if let Some(now) = &mut *self.database.pending_listing.state.lock()
                && now.requested_at == pending.requested_at
            {
                now.is_confirmed |= is_opened;
            }
            return Ok(());
        }
        // A process that has swapped the manifest since has confirmed it.
        if self.read_manifest().await?.value.generation > known.generation {
            return Ok(());
        }
        // Nothing else lists in a command, before the manifest is opened, or while the store throttles.
        if let Ok(Ok(())) = timeout(LAST_LIST_TIMEOUT, Box::pin(self.list_if_pending())).await {
            return Ok(());
        }
        self.check_not_halted()?;
        let why = "the manifest may be an old one, and a listing must show that it is the newest";
        tracing::warn!(why, "waiting for LIST");
        Err(Error::Unreachable(why.into()))
    }

    async fn may_be_old(&self, manifest: &Manifest) -> Result<bool> {
        let has_later_mark = generation_marks::show_later(self, manifest.generation);
        let signs = futures::try_join!(has_later_mark, Box::pin(self.lacks_tides_at(manifest)))?;
        Ok(signs != (false, false))
    }

    /// Whether the last tide of `manifest` is gone, and no tide follows it. The sweeper leaves that
    /// tide for `keep`, and a database that goes on has stored the next one by then.
    async fn lacks_tides_at(&self, manifest: &Manifest) -> Result<bool> {
        let last = manifest.header.id();
        let is_tide = |size| !may_be_seal(size);
        // The tide with which `init` or `restore` begins a database is never stored.
        if manifest.header.lineage.is_empty()
            || manifest.places.is_quorum()
            || self.head(last.key()).await?.is_some_and(is_tide)
        {
            return Ok(false);
        }
        let (mut next, mut terms) = (TideId { tide: last.tide + 1, ..last }, Vec::new());
        while !terms.contains(&next.term) {
            let Some(size) = self.head(next.key()).await? else { break };
            if is_tide(size) {
                return Ok(false);
            }
            let seal = self.get(next.key()).await?.map(|bytes| Seal::decode(next.key(), &bytes));
            let Some(Ok(Seal { successor })) = seal else { break };
            terms.push(std::mem::replace(&mut next.term, successor));
        }
        Ok(true)
    }

    /// Whether the manifest of `generation`, or one just before it, has a copy.
    async fn has_recent_copy(&self, generation: u64) -> Result<bool> {
        for generation in (0..=generation).rev().take(MAX_GENERATIONS_WITHOUT_COPY) {
            if self.head(ObjectKey::ManifestCopy(generation)).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::Env;

    #[tokio::test(start_paused = true)]
    async fn a_throttled_reader_does_not_confirm_an_old_manifest() {
        let store = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let bucket = Bucket::new(store.clone(), Env::system(0));
        crate::init(&bucket, Default::default()).await.unwrap();
        let generation = bucket.open_manifest().await.unwrap().generation;
        store.config_mut(|config| config.wait_list_per_call = Duration::from_secs(3600));
        let pressure = crate::format::SendTiming::THROTTLED;
        bucket.note_tide(crate::format::SendTiming { pressure, ..<_>::default() }, 1);
        bucket.request_listing();
        bucket.confirm_manifest().await.unwrap();

        generation_marks::store(&bucket, generation, generation + 3).await.unwrap();
        bucket.request_listing();
        assert!(bucket.confirm_manifest().await.is_err());
    }
}
