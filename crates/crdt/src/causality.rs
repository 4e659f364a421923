//! Causal contexts and tombstones: which operations have seen which.
//!
//! A layer covers the tides after `after`. An operation in it with `seen >= after` has seen all
//! lower layers, so no delete there can overrule it. Only the operations with `seen < after` keep a
//! [`CausalContext`]. A context is dropped when a merge extends the layer down to its `seen`.
//! Causal stability is not enough, because the delete that overrules the operation may still be in
//! an older layer (rule D1 in `docs/protocol.md`).

use serde::{Deserialize, Serialize};

use crate::{LogId, TideNo, Timestamp};

/// The tides that a layer covers: those after `after`, up to and including `upto`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The last tide beneath the layer.
    pub after: TideNo,
    /// The last tide in the layer.
    pub upto: TideNo,
}

impl Span {
    /// Whether nothing lies beneath the layer.
    pub fn is_bottom(self) -> bool {
        self.after == 0
    }
}

/// The causal past of an operation: the tides up to `seen`, and the ordinary writes before it in
/// `log`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CausalContext {
    pub log: LogId,
    pub seen: TideNo,
}

/// Whether an operation with `context` has seen an earlier operation that `log` put in `tide`. An
/// operation without a context has seen all lower layers.
pub(crate) fn sees(context: Option<CausalContext>, tide: TideNo, log: LogId) -> bool {
    context.is_none_or(|context| context.seen >= tide || context.log == log)
}

/// The log and tide of an operation. They are kept while a later operation may be concurrent with
/// it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub log: LogId,
    /// Present while the operation needs a causal context, that is, while it has not seen all lower
    /// layers.
    pub seen: Option<TideNo>,
    pub tide: TideNo,
}

impl Origin {
    pub fn context(self) -> Option<CausalContext> {
        self.seen.map(|seen| CausalContext { log: self.log, seen })
    }

    /// Whether no lower layer can overrule the operation, and every later write has seen it.
    pub fn is_stable(self, tidemark: TideNo) -> bool {
        self.seen.is_none() && self.tide <= tidemark
    }
}

/// What the operations of a join's upper layer need to know about the lower layer.
#[derive(Clone, Copy)]
pub(crate) struct LowerLayer {
    pub after: TideNo,
    pub tombstone: Option<Tombstone>,
}

impl LowerLayer {
    /// Whether an operation has seen every delete in this layer, and so still counts.
    pub fn survives_deletes(self, context: Option<CausalContext>) -> bool {
        let (Some(context), Some(tombstone)) = (context, self.tombstone) else { return true };
        sees(Some(context), tombstone.tide, tombstone.log) && context.seen >= tombstone.other_tide
    }

    /// The causal context that an operation still needs in the joined layer.
    pub fn context_still_needed(self, context: Option<CausalContext>) -> Option<CausalContext> {
        context.filter(|context| context.seen < self.after)
    }

    /// An operation's origin in the joined layer, or `None` if a delete overrules the operation.
    pub fn admit(self, origin: Origin) -> Option<Origin> {
        let seen = self.context_still_needed(origin.context()).map(|context| context.seen);
        self.survives_deletes(origin.context()).then_some(Origin { seen, ..origin })
    }
}

/// All the deletes of one row in one layer, in constant space (rule D2 in `docs/protocol.md`).
///
/// An operation that has seen the tide of the newest delete has seen all the deletes. An operation
/// that has seen that delete only through its own log must also have seen `other_tide`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// The tide of the newest delete.
    pub tide: TideNo,
    /// The log of the newest delete. For a proposal this is the gatherer's log.
    pub log: LogId,
    /// The tide of the newest delete from another log, or 0.
    pub other_tide: TideNo,
    /// The lowest `seen` among the deletes. The join ignores it. A replica uses it to distinguish a
    /// write that a concurrent delete overruled from one that a later delete had seen.
    pub min_seen: TideNo,
    /// The highest timestamp among the deletes. The join ignores it. A replica uses it to tell
    /// whether a delete came while a write was waiting (rule W8 in `docs/protocol.md`).
    pub timestamp: Timestamp,
}

impl Tombstone {
    pub(crate) fn on_top_of(self, older: Option<Self>) -> Self {
        let Some(older) = older else { return self };
        let other_tide = if older.log == self.log { older.other_tide } else { older.tide };
        Self {
            other_tide: self.other_tide.max(other_tide),
            min_seen: self.min_seen.min(older.min_seen),
            timestamp: self.timestamp.max(older.timestamp),
            ..self
        }
    }
}
