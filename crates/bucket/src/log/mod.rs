//! The sealed log, which carries both a replica's segments and a gatherer's tides.
//!
//! A log has one owner, who [`fill`]s slots 1, 2, 3… with create-if-absent, several at a time. A
//! slot counts only when all before it do. Anyone who has read up to a slot may put a seal in the
//! next, which ends the log: that is how a frozen owner is fenced off without any lease.
//!
//! Create-if-absent succeeds on a deleted key, which has two consequences:
//!
//! - A seal must outlive its log, or the owner could wake and "save" into a log that nobody reads.
//! - A frozen *sealer* can wake and put a false seal in a slot that was absorbed and swept. A seal
//!   is *shown true* by a manifest, read after it, that does not cover its slot. Likewise only such
//!   a manifest tells whether a 404 means "not yet" or "long gone".
//!
//! Nobody seals a slot before `holes` has ruled out that the bucket has lost what it held.
//!
//! A [`Tail`] reads one log in order. A [`Follower`] reads the tides, from term to term.

mod chain;
mod copies;
mod delay;
mod evidence;
mod fences;
mod follower;
mod holes;
mod rollback;
mod schedule;
mod tail;

use std::time::Duration;

use bytes::Bytes;

pub use self::chain::{slots_from, tides_after};
pub use self::copies::{read_tide_copy, restore_slot, store_from_copies, store_seal_copy};
pub use self::evidence::{Witness, last_stored};
pub use self::fences::check_seal_stands;
pub use self::follower::{CatchUp, Follower, Progress, Step};
pub use self::holes::{FreeSlot, examine_free_slot, is_lost_segment};
pub use self::rollback::check_reachable;
pub use self::tail::{Found, Log, Tail, read_slot};
use crate::format::Seal;
use crate::{Bucket, Key};

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// What holds a slot that we tried to fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// Our bytes.
    Us,
    /// Someone else's seal, which may be false.
    Seal(Seal),
    /// The owner's entry, if we are sealing. If we are the owner, bytes damaged beyond telling.
    Other,
}

/// Tries to put `bytes` in the slot `key`, for as long as it takes to learn what holds it.
///
/// A slot must only ever be tried with the same bytes, which is what makes retrying safe.
pub async fn fill(bucket: &Bucket, key: Key, bytes: Bytes) -> Holder {
    let mut doubted = false;
    loop {
        match bucket.create_or_get(key, &bytes).await {
            Ok(held) if held == bytes => return Holder::Us,
            Ok(held) => match Seal::decode(key, &held) {
                Ok(seal) => return Holder::Seal(seal),
                // They may be our own bytes, damaged on their way back.
                Err(_) if !doubted && bytes.len() as u64 != Seal::SIZE => doubted = true,
                Err(_) => return Holder::Other,
            },
            Err(error) => {
                tracing::debug!(%key, %error, "still filling a slot");
                tokio::time::sleep(bucket.env().jittered(RETRY_AFTER)).await;
            }
        }
    }
}
