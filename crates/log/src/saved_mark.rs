//! The mark that shows a long hole in a replica's log (rule X2 in `docs/protocol.md`).
//!
//! No listing shows a hole that has nothing behind it. But such a hole can be long only if many
//! segments are in no tide. So the owner of such a log now and then stores how far it is saved, under
//! a fixed key. No write waits for the mark.

use tidemark_bucket::format::SavedMark;
use tidemark_bucket::{Bucket, Nonce, ObjectKey, Result};
use tidemark_crdt::{LogId, Position, Seq};

use super::copies::read_intact;

/// The mark is stored again after this many segments.
pub const SAVED_MARK_INTERVAL: Seq = 24;

/// Records that the log of `owner` is saved up to `last`. A late PUT may lower the mark, which stays
/// true.
pub async fn store_saved_mark(bucket: &Bucket, last: Position, owner: Nonce) -> Result<()> {
    let key = ObjectKey::SavedMark(last.log);
    bucket.put(key, SavedMark { owner, saved: last.seq }.encode(key)).await.map(drop)
}

/// The mark of `log`, if it has an intact one.
pub async fn read_saved_mark(bucket: &Bucket, log: LogId) -> Result<Option<SavedMark>> {
    let key = ObjectKey::SavedMark(log);
    let mark = read_intact(bucket, key, |bytes| SavedMark::decode(key, &bytes)).await?;
    Ok(mark.map(|(mark, _)| mark))
}
