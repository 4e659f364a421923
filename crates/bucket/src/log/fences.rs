//! Noticing that a chain of tides has passed a seal.
//!
//! A seal stops a frozen gatherer only while it is in its slot. If the bucket loses it, a late PUT
//! can put a tide there, and the tides fork. The copies of the later terms still show the seal,
//! because each header says where the earlier terms ended. The seal came first, so its chain wins.

use tidemark_crdt::TideNo;

use super::copies::TideCopy;
use super::holes::newest_of_each_term;
use super::read_slot;
use crate::format::{Header, Seal, Slot, Tide, TideId};
use crate::{Bucket, Error, Key, Result};

/// Fails with [`Error::Diverged`] if one of `copies` shows that a slot after the `snapshot`, in
/// which the chain of `last` has a tide, was sealed. The seal is first put back, so that a process
/// which starts again follows it.
pub(super) async fn check_not_fenced(
    bucket: &Bucket,
    last: &Header,
    snapshot: &Header,
    copies: &[TideCopy],
) -> Result<()> {
    let is_own = |term| last.term == term || last.lineage.iter().any(|end| end.term == term);
    for copy in newest_of_each_term(copies).into_iter().filter(|copy| !is_own(copy.id.term)) {
        let Some(other) = copy.header(bucket).await? else { continue };
        let Some((slot, seal)) = passed_seal(last, &other, snapshot.tide) else { continue };
        let (key, first_after) = (slot.key(), TideId { term: seal.successor, ..slot }.key());
        // A term that stored no tide has no history that must be kept.
        if !holds_tide(bucket, first_after).await? {
            continue;
        }
        if holds_tide(bucket, key).await? {
            Error::lost(key).raise_alarm();
            bucket.put(key, seal.encode(key)).await?;
        }
        return Err(Error::Diverged(format!(
            "the tide {key} was stored after its term was sealed"
        )));
    }
    Ok(())
}

/// A slot after tide `covered` that holds a tide in the chain of `own`, and its seal in that of `other`.
fn passed_seal(own: &Header, other: &Header, covered: TideNo) -> Option<(TideId, Seal)> {
    let mut sealed = other.lineage.iter().map(|&end| TideId { tide: end.tide + 1, ..end });
    let slot = sealed.find(|&slot| slot.tide > covered && own.descends_from(slot))?;
    Some((slot, Seal { successor: other.term_of(slot.tide)? }))
}

async fn holds_tide(bucket: &Bucket, key: Key) -> Result<bool> {
    Ok(matches!(read_slot::<Tide>(bucket, key).await?, Some(Slot::Filled(_))))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;
    use crate::format::{Pulse, Settings};
    use crate::log::{FreeSlot, examine_free_slot};
    use crate::{Env, Nonce};

    /// Stores the tide after `last` in `term`, and its copy.
    async fn store_next(bucket: &Bucket, last: &Header, term: Nonce) -> Header {
        let header = match term == last.term {
            true => Header { tide: last.tide + 1, acknowledged: last.tide, ..last.clone() },
            false => last.succeeded_by(term, last.gatherer.clone()),
        };
        let bytes = Tide::encode(&header, Pulse::default(), [].into_iter());
        bucket.put(header.id().key(), bytes.clone()).await.unwrap();
        bucket.put(Key::TideCopy(header.tide, term), bytes).await.unwrap();
        header
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_tide_in_the_slot_of_a_lost_seal_is_not_continued() {
        let store = Arc::new(InMemory::new());
        let [misled, bucket] = [1, 2].map(|seed| Bucket::new(store.clone(), Env::system(seed)));
        crate::init(&bucket, Settings::default()).await.unwrap();
        let first = bucket.manifest().await.unwrap().value.header.clone();
        misled.manifest().await.unwrap();
        let (old_term, new_term) = (Nonce(1), Nonce(2));
        let shared = store_next(&bucket, &first, old_term).await;
        let after_seal = store_next(&bucket, &shared, new_term).await;
        let newest = store_next(&bucket, &after_seal, new_term).await;
        let late = store_next(&bucket, &shared, old_term).await;

        assert!(matches!(examine_free_slot(&bucket, &newest, new_term).await, Ok(FreeSlot::End)));
        let examined = examine_free_slot(&misled, &late, old_term).await;
        assert!(matches!(examined, Err(Error::Diverged(_))), "{examined:?}");
        let slot = read_slot::<Tide>(&bucket, late.id().key()).await.unwrap();
        assert!(matches!(slot, Some(Slot::Sealed(seal)) if seal.successor == new_term));
    }
}
