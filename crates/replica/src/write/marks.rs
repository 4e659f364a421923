//! Marking how far a log is saved, so that a loss shows after its owner has died (rule X2 in
//! `docs/protocol.md`).
//!
//! A log is marked at its first saved write, in case it is lost with the tides that name it. It is
//! marked again while saved segments wait for a tide.

use std::pin::pin;

use futures::FutureExt;
use futures::future::FusedFuture;
use tidemark_bucket::Nonce;
use tidemark_crdt::{LogId, Position, Seq};
use tidemark_log::{LogPlaces, mark_saved};
use tokio::time::timeout;

use super::segment_repair::CHECK_SEGMENT_AFTER;
use crate::state::StoredSegment;

/// Keeps the mark of the `owned` log, which has no nonce once it is retired. `first_save` ends once
/// a write is saved. `first_uncovered` gives the oldest stored segment that no tide covers.
pub(super) async fn run_marks(
    slots: &LogPlaces,
    owned: Option<(LogId, Nonce)>,
    first_save: impl Future<Output = ()>,
    first_uncovered: impl Fn() -> Option<StoredSegment>,
    last_saved: impl Fn() -> Seq,
) {
    let Some((log, owner)) = owned else { return };
    let (mut marked, mut first_save) = (0, pin!(first_save.fuse()));
    loop {
        timeout(CHECK_SEGMENT_AFTER / 2, &mut first_save).await.ok();
        let last = Position { log, seq: last_saved() };
        let has_backlog = first_uncovered().is_some_and(|it| {
            it.position.seq <= last.seq && it.sent_at.elapsed() > CHECK_SEGMENT_AFTER
        });
        let is_due = has_backlog || marked == 0 && first_save.is_terminated();
        if !is_due || last.seq <= marked {
            continue;
        }
        if mark_saved(&slots.of(last.seq), last, owner, marked == 0).await.is_ok() {
            marked = last.seq;
        }
    }
}
