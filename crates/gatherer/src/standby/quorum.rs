//! Fencing a gatherer whose tides lie in a quorum (rules Q7 and Q8 in `docs/protocol.md`).
//!
//! ```text
//! term A, slot     6      7      8
//! us-east        tide   tide    ...       silent
//! london         tide   tide   SEAL       tide 7 may have counted, so it is adopted
//! sydney         tide   SEAL   SEAL       term B begins with tide 8
//! ```
//!
//! The standby seals each slot in every place, until no place has a tide in it. It *adopts* the tides
//! that it has met, by storing their copies in two places. Then it adds its term to the manifest.
//!
//! # Why this is safe
//!
//! - **No tide that counted is cut off.** It was in two places, and the standby has heard from every
//!   place but one. The seals keep any later tide from getting into two.
//! - **There is one history.** Standbys that reach different places may find different ends. Only
//!   the swap decides, and it succeeds only while the old term is still the last.
//! - **A paused standby cannot rewrite the past.** Its seals may land in slots that were filled and
//!   swept. But the snapshot then covers them, and the swap fails.
//!
//! # Round trips
//!
//! The votes and the old term's last tides are read while the standby waits. After that, one round
//! trip has the seal, the copies and the promise, and a second one chooses the manifest. The first
//! tide does not wait for its publication.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tidemark_bucket::format::{Manifest, Role, Seal, Term, Tide, TideId, invariants};
use tidemark_bucket::{Backoff, Error, Nonce, Result, Task};
use tidemark_log::Progress;
use tidemark_places::{Kind, Place, Promise, Quorum, Verdict, Votes};

use super::{End, Standby, Takeover};

/// Once a slot has a tide, this many more are sealed at once, since the gatherer may be alive.
const SEALS_AT_ONCE: u64 = 4;
/// The seals have stopped the old gatherer, so a swap that is outbid is repeated.
const MAX_SWAP_ATTEMPTS: usize = 4;
const PUBLISH_BACKOFF: Backoff = Backoff::from_millis(200);

/// What a standby has read before it seals.
#[derive(Default)]
pub(super) struct Prepared {
    /// The tides that some place has, and that this process has no proof of.
    unproven: Vec<(TideId, Bytes)>,
    votes: Option<Votes>,
}

impl Standby {
    /// Finds the last tide that any place has, or `None` if the gatherer is alive.
    pub(super) async fn find_end_in_quorum(&self, quorum: &Quorum, at: Progress) -> Option<End> {
        let find = async {
            let (silent_after, mut end) = (at.header.tide, End::at(at));
            while let Verdict::Entry(_, tide, bytes) =
                quorum.read_slot(end.next(0).key()).await.ok()?
            {
                end.pass(tide, bytes).ok()?;
                // This process's reader is only late.
                if end.after.header.acknowledged > silent_after {
                    return None;
                }
            }
            Some(end)
        };
        let (mut end, votes) = futures::join!(find, self.read_votes_early());
        end.as_mut()?.prepared.votes = votes;
        end
    }

    /// The end of a term whose gatherer is alive is found only by sealing.
    pub(super) async fn moving_end(&self) -> End {
        let votes = self.read_votes_early().await;
        let after = self.progress.borrow().clone();
        End { after, prepared: Prepared { unproven: Vec::new(), votes } }
    }

    async fn read_votes_early(&self) -> Option<Votes> {
        // Many replicas may be preparing. Each must see the promise of one that came first.
        let quorum = self.places.quorum().filter(|_| self.rank() == Role::Compactor)?;
        // Reading the manifests saves the publication a round trip.
        futures::join!(quorum.read_votes(), self.bucket.manifest()).0.ok()
    }

    /// Ends the old term, and adds `term` to the manifest. Returns the task that publishes that.
    pub(super) async fn begin_in_quorum(
        &self,
        quorum: &Quorum,
        takeover: &mut Takeover,
        term: Nonce,
    ) -> Result<Option<Task<()>>> {
        let (end, home) = (&mut takeover.end, quorum.own().index());
        let (old, read_up_to) = (end.after.term, end.after.header.tide);
        let priority = match self.rank() {
            Role::Compactor => 2 + (quorum.places().len() - home) as u8,
            Role::Replica => 1,
        };
        let votes = end.prepared.votes.take();
        // A promise holds only while no other swap is chosen, so it need not wait for the seals.
        let (sealed, promised) =
            futures::join!(seal(quorum, end), promise(quorum, votes, priority));
        sealed?;
        invariants::check_header(&end.after.header)?;
        if end.after.header.tide > read_up_to {
            takeover.readers = None;
        }
        let version = self.places.version();
        let term = Term { id: term, first: end.after.header.tide + 1, version, home };
        let chosen = choose(quorum, promised, priority, |found| found.with_term(old, term)).await?;
        let Some(chosen) = chosen else { return Ok(None) };
        if chosen.terms.last() != Some(&term) {
            return quorum.publish(&chosen).await.map(|()| None);
        }
        Ok(Some(quorum.env().spawn(publish(quorum.clone(), chosen))))
    }
}

impl End {
    /// The slot that lies `ahead` of the one after this end.
    fn next(&self, ahead: u64) -> TideId {
        TideId { term: self.after.term, tide: self.after.header.tide + 1 + ahead }
    }

    /// Moves over `tide`, which some place has in the next slot.
    fn pass(&mut self, tide: Tide, bytes: Bytes) -> Result<()> {
        invariants::check_monotonic(&self.after.header, &tide.header)?;
        self.prepared.unproven.push((self.next(0), bytes));
        self.after = Progress::after(tide.header, tide.announcements.send_timing);
        Ok(())
    }
}

/// Seals the first slot from `end` on in which no place has a tide, and adopts the tides before it.
async fn seal(quorum: &Quorum, end: &mut End) -> Result<()> {
    let (mut slots, mut is_sealed) = (1, false);
    while !is_sealed || !end.prepared.unproven.is_empty() {
        let copies = std::mem::take(&mut end.prepared.unproven).into_iter();
        let copies = try_join_all(copies.map(|(id, bytes)| adopt(quorum, id, bytes)));
        let seal = |ahead| quorum.seal_slot::<Tide>(end.next(ahead).key(), Seal::FINAL);
        let (verdicts, copied) = futures::join!(join_all((0..slots).map(seal)), copies);
        copied?;
        for verdict in verdicts {
            match verdict? {
                Verdict::Entry(_, tide, bytes) => end.pass(tide, bytes)?,
                Verdict::Damaged(error) => return Err(error),
                Verdict::Sealed => {
                    is_sealed = true;
                    break;
                }
                Verdict::Free | Verdict::PartlySealed => unreachable!("a seal fills each slot"),
            }
        }
        slots = if is_sealed { 0 } else { SEALS_AT_ONCE };
    }
    Ok(())
}

/// Seals may have won the tide's slot in the other places. Nothing competes for its copy's key.
async fn adopt(quorum: &Quorum, id: TideId, bytes: Bytes) -> Result<()> {
    let put = |place: Place| {
        let bytes = bytes.clone();
        async move { place.bucket().put(id.copy_key(), bytes).await }
    };
    quorum.store_in_two(Kind::TideWrite, put).await
}

async fn promise(quorum: &Quorum, votes: Option<Votes>, priority: u8) -> Result<Option<Promise>> {
    let votes = match votes {
        Some(votes) => votes,
        None => quorum.read_votes().await?,
    };
    quorum.promise(votes, priority).await
}

/// Returns a manifest that is chosen after `change` was proposed, unless rivals keep winning.
async fn choose(
    quorum: &Quorum,
    mut promised: Result<Option<Promise>>,
    priority: u8,
    change: impl Fn(&Manifest) -> Option<Manifest>,
) -> Result<Option<Arc<Manifest>>> {
    let mut has_proposed = false;
    for _ in 0..MAX_SWAP_ATTEMPTS {
        if let Some(promise) = promised? {
            has_proposed = true;
            if let Some(chosen) = quorum.choose(promise, &change).await? {
                return Ok(Some(chosen));
            }
        }
        // A standby that knows of another term must not delay the winner's swaps.
        let known = quorum.nearby_manifest().await?;
        if change(&known).is_none() {
            return Ok(has_proposed.then_some(known));
        }
        promised = promise(quorum, None, priority).await;
    }
    Ok(None)
}

async fn publish(quorum: Quorum, manifest: Arc<Manifest>) {
    while quorum.publish(&manifest).await.is_err_and(|error| !Error::is_fatal(&error)) {
        PUBLISH_BACKOFF.wait(quorum.env()).await;
    }
}
