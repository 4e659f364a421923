//! The mark that shows a long hole in a replica's log while LIST fails (rule X2 in
//! `docs/protocol.md`).
//!
//! Probes cannot cross a hole of any length. But a hole can be long only if many segments are in no
//! tide. So the owner of such a log now and then stores how far it is saved, under a fixed key. A
//! hole then either begins before the mark, or is short. No write waits for the mark.

use tidemark_crdt::{LogId, Position, Seq};

use super::copies::read_intact;
use crate::format::Signal;
use crate::{Bucket, ObjectKey, Result};

/// The mark is stored again after this many segments. The probes reach a little further.
pub const SAVED_MARK_INTERVAL: Seq = 24;

/// Records that a log is saved up to `last`. A late PUT may lower the mark, which stays true.
pub async fn store_saved_mark(bucket: &Bucket, last: Position) -> Result<()> {
    let key = ObjectKey::SavedMark(last.log);
    let mark = Signal(last.seq.try_into().unwrap_or(u32::MAX));
    bucket.put(key, mark.encode(key)).await.map(drop)
}

/// A slot up to which `log` is known to be saved, or 0.
pub(super) async fn read_saved_mark(bucket: &Bucket, log: LogId) -> Result<Seq> {
    let key = ObjectKey::SavedMark(log);
    let mark = read_intact(bucket, key, |bytes| Signal::decode(key, &bytes)).await?;
    Ok(mark.map_or(0, |(Signal(slot), _)| slot.into()))
}
