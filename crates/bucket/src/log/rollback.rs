//! Noticing that the bucket no longer leads from its snapshot to a tide that a process holds.
//!
//! After a rollback, a process can hold tides that the bucket lacks, in memory or on its disk. A
//! process that starts from the bucket finds the end of the log where those tides were, and starts
//! another chain there. A snapshot of the old tides would replace that chain, and the sweeper would
//! then delete the writes that were saved in it. So the chain that the bucket leads to must win.
//!
//! One listing of the copies shows which slots need no further look. The check is left out if the
//! bucket does not answer in time, so that nothing depends on LIST.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::copies::read_seal_copy;
use super::holes::later_slots;
use super::read_slot;
use crate::format::{Header, Seal, Slot, Tide, TideId};
use crate::{Bucket, Error, Folder, Key, Nonce, Result};

const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// A check during which the process was paused is repeated, up to this many checks in all.
const MAX_ATTEMPTS: usize = 3;
/// The listing has room for this many copies of tides that lost their slots.
const MAX_OTHER_COPIES: usize = 64;

/// Fails with [`Error::Diverged`] if a reader who starts after the tide `snapshot` would come to
/// the end of the log, or to another chain, before it comes to the tide `last`.
pub async fn check_reachable(bucket: &Bucket, snapshot: &Header, last: &Header) -> Result<()> {
    if last.tide <= snapshot.tide {
        return Ok(());
    }
    for _ in 0..MAX_ATTEMPTS {
        let began = Instant::now();
        if let Ok(Ok(Some(tide))) =
            timeout(CHECK_TIMEOUT, first_unreachable(bucket, snapshot, last)).await
        {
            let key = tide.key();
            return Err(Error::Diverged(format!("its tides no longer lead to {key}")));
        }
        if began.elapsed() < CHECK_TIMEOUT + CHECK_TIMEOUT / 4 {
            break;
        }
    }
    Ok(())
}

/// What a reader finds when it looks for the next tide of a chain.
enum Next {
    /// That tide.
    Expected,
    /// A slot that is known to be lost or damaged. Nobody seals it or reads past it.
    Blocked,
    /// The end of the log, or another chain.
    Other,
}

async fn first_unreachable(
    bucket: &Bucket,
    snapshot: &Header,
    last: &Header,
) -> Result<Option<TideId>> {
    let before = Key::TideCopy(snapshot.tide, Nonce(u64::MAX));
    let limit = (last.tide - snapshot.tide) as usize + MAX_OTHER_COPIES;
    let listed = bucket.list_after(Folder::Copies, before, limit).await?;
    let copies: BTreeSet<_> = listed.into_iter().map(|copy| copy.key).collect();
    for tide in snapshot.tide + 1..=last.tide {
        let (Some(previous), Some(term)) = (last.term_of(tide - 1), last.term_of(tide)) else {
            continue;
        };
        if previous == term && copies.contains(&Key::TideCopy(tide, term)) {
            continue;
        }
        let expected = TideId { term, tide };
        match find_next(bucket, previous, expected).await? {
            Next::Expected => {}
            Next::Blocked => return Ok(None),
            // The slot may have been swept after a newer snapshot.
            Next::Other if bucket.manifest().await?.value.header.tide >= tide => return Ok(None),
            Next::Other => return Ok(Some(expected)),
        }
    }
    Ok(None)
}

/// Follows the seals from the slot of `term` that has the number of the tide `expected`.
async fn find_next(bucket: &Bucket, mut term: Nonce, expected: TideId) -> Result<Next> {
    let mut passed = BTreeSet::new();
    while term != expected.term {
        if !passed.insert(term) {
            return Ok(Next::Blocked);
        }
        let slot = TideId { term, ..expected };
        term = match read_slot::<Tide>(bucket, slot.key()).await {
            Ok(Some(Slot::Sealed(seal))) => seal.successor,
            // A seal that has a copy is put back, even in place of a late tide.
            Ok(_) => match read_seal_copy(bucket, slot).await? {
                Some((seal, _)) => seal.successor,
                None => return Ok(Next::Other),
            },
            Err(Error::Corrupt { .. }) => return Ok(Next::Blocked),
            Err(error) => return Err(error),
        };
    }
    match bucket.head(expected.key()).await? {
        Some(size) if size > Seal::SIZE => return Ok(Next::Expected),
        // The size alone does not tell a seal from a truncated tide.
        Some(_) => match read_slot::<Tide>(bucket, expected.key()).await {
            Ok(Some(Slot::Filled(_))) => return Ok(Next::Expected),
            Ok(Some(Slot::Sealed(_))) => return Ok(Next::Other),
            Ok(None) => {}
            Err(Error::Corrupt { .. }) => return Ok(Next::Blocked),
            Err(error) => return Err(error),
        },
        None => {}
    }
    if bucket.head(Key::TideCopy(expected.tide, term)).await?.is_some() {
        return Ok(Next::Expected);
    }
    let is_known_lost = later_slots(bucket, expected).await?.show_stored().await?;
    Ok(if is_known_lost { Next::Blocked } else { Next::Other })
}
