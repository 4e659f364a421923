//! Who has seen what.
//!
//! A layer covers the tides after `after`. An operation in it with `seen >= after` has seen
//! everything beneath the layer, so nothing there can overrule it and it needs no context. Only
//! the layer's *fringe*, the operations with `seen < after`, keep a [`Guard`]. A guard goes when a
//! merge reaches down past it, and never because the tidemark has passed: the delete that overrules
//! it may still be lying in an older layer.

use serde::{Deserialize, Serialize};

use crate::{LogId, TideNo};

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
pub(crate) struct Guard {
    pub log: LogId,
    pub seen: TideNo,
}

/// Whether an operation has seen an earlier one that `log` put in `tide`. Without a guard it has.
pub(crate) fn sees(guard: Option<Guard>, tide: TideNo, log: LogId) -> bool {
    guard.is_none_or(|guard| guard.seen >= tide || guard.log == log)
}

/// Where an operation came from, kept for as long as a later one may not have seen it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub log: LogId,
    /// Present while the operation is in its layer's fringe.
    pub seen: Option<TideNo>,
    pub tide: TideNo,
}

impl Origin {
    pub fn guard(self) -> Option<Guard> {
        self.seen.map(|seen| Guard { log: self.log, seen })
    }

    /// Whether nothing beneath can overrule it, and everything above has seen it.
    pub fn is_settled(self, tidemark: TideNo) -> bool {
        self.seen.is_none() && self.tide <= tidemark
    }
}

/// The lower layer of a join, as the operations of the upper layer meet it.
#[derive(Clone, Copy)]
pub(crate) struct Beneath {
    pub after: TideNo,
    pub tombstone: Option<Tombstone>,
}

impl Beneath {
    /// Whether an operation has seen every delete in this layer, and so still counts.
    pub fn spares(self, guard: Option<Guard>) -> bool {
        let (Some(guard), Some(tombstone)) = (guard, self.tombstone) else { return true };
        sees(Some(guard), tombstone.tide, tombstone.log) && guard.seen >= tombstone.other_tide
    }

    /// The guard that an operation still needs in the joined layer.
    pub fn fringe(self, guard: Option<Guard>) -> Option<Guard> {
        guard.filter(|guard| guard.seen < self.after)
    }

    /// An operation's origin in the joined layer, unless it is overruled.
    pub fn admit(self, origin: Origin) -> Option<Origin> {
        let seen = self.fringe(origin.guard()).map(|guard| guard.seen);
        self.spares(origin.guard()).then_some(Origin { seen, ..origin })
    }
}

/// All the deletes of one row in one layer, in constant space.
///
/// Whoever has seen the newest delete by tide has seen them all. Whoever has seen it only because
/// it is in their own log must also have seen the newest delete from any other log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// The tide of the newest delete.
    pub tide: TideNo,
    /// Its log, which is the gatherer's if it was a proposal.
    pub log: LogId,
    /// The tide of the newest delete from another log, or 0.
    pub other_tide: TideNo,
    /// The lowest `seen` among the deletes. It decides nothing, but lets a replica tell a write
    /// that was overruled from one that was knowingly deleted.
    pub least_seen: TideNo,
}

impl Tombstone {
    pub(crate) fn on_top_of(self, older: Option<Self>) -> Self {
        let Some(older) = older else { return self };
        let other_tide = if older.log == self.log { older.other_tide } else { older.tide };
        Self {
            other_tide: self.other_tide.max(other_tide),
            least_seen: self.least_seen.min(older.least_seen),
            ..self
        }
    }
}
