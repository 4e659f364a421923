//! Ending a term in a quorum's manifest, as a takeover does (rules Q7 and Q8 in `docs/protocol.md`).
//! Nobody gathers in the new term, so a standby soon ends that too.

use tidemark_bucket::format::{Manifest, Seal, Term, Tide, TideId};
use tidemark_bucket::{Error as BucketError, Nonce};
use tidemark_places::{Quorum, Verdict};

use crate::change::{MAX_ATTEMPTS, TOO_SLOW};
use crate::walk::Walk;
use crate::{Result, Store};

/// Tries to end the term where `walk` has ended, and gives up no tide.
pub(super) async fn take_over(store: &Store, quorum: &Quorum, walk: &Walk) -> Result<()> {
    if !matches!(quorum.seal_slot::<Tide>(walk.end(), Seal::FINAL).await?, Verdict::Sealed) {
        return Ok(());
    }
    for tide in walk.last_stored_tide() + 1..=walk.head.tide {
        let id = TideId { tide, ..walk.head.id() };
        let Verdict::Entry(_, _, bytes) = quorum.seal_slot::<Tide>(id.key(), Seal::FINAL).await?
        else {
            return Err(BucketError::Gone(id.key()).into());
        };
        store.put(id.copy_key(), bytes).await?;
    }
    let first = TideId { term: Nonce(store.env().random()), tide: walk.head.tide + 1 };
    begin_term(quorum, first, |found| with_term(found, walk.term(), first)).await.map(drop)
}

/// Makes `first` the tide after the last of `walk`, and gives up all later terms. Returns `false` if the
/// snapshot has passed that tide.
pub(super) async fn cut_off(quorum: &Quorum, walk: &Walk, first: TideId) -> Result<bool> {
    let change = |found: &Manifest| {
        let mut earlier = found.clone();
        let kept = found.terms.list.iter().position(|it| it.id == walk.term())?;
        earlier.terms.list.truncate(kept + 1);
        let mut new = with_term(&earlier, walk.term(), first)?;
        if kept + 1 < found.terms.list.len() {
            follow_any_history(&mut new);
        }
        Some(new)
    };
    begin_term(quorum, first, change).await
}

/// Lets `manifest` follow one whose last term it has given up. Terms are compared only within as many
/// takeovers as are listed.
pub(super) fn follow_any_history(manifest: &mut Manifest) {
    manifest.terms.takeovers += manifest.terms.list.len() as u64;
}

fn with_term(manifest: &Manifest, old: Nonce, first: TideId) -> Option<Manifest> {
    manifest.with_term(old, Term { id: first.term, first: first.tide, ..*manifest.terms.last()? })
}

/// Swaps the manifest by `change`, and returns whether it then has the term of `first`.
async fn begin_term(
    quorum: &Quorum,
    first: TideId,
    change: impl Fn(&Manifest) -> Option<Manifest>,
) -> Result<bool> {
    let has_term = |manifest: &Manifest| manifest.terms.list.iter().any(|it| it.id == first.term);
    for _ in 0..MAX_ATTEMPTS {
        // A swap that was outbid may have been chosen all the same.
        let once = |found: &Manifest| change(found).filter(|_| !has_term(found));
        if let Some(promise) = quorum.promise(quorum.read_votes().await?, u8::MAX, |_| true).await?
            && let Some(chosen) = quorum.choose(promise, once).await?
        {
            quorum.publish(&chosen).await?;
            return Ok(has_term(&chosen));
        }
    }
    Err(TOO_SLOW)
}
