//! Causal contexts: which operations have seen which.
//!
//! A layer covers the tides after `after`. An operation in it with `seen >= after` has seen all
//! lower layers, so no delete there can overrule it. Only the operations with `seen < after` keep
//! their past. It is dropped when a merge extends the layer down to its `seen`.
//! Causal stability is not enough, because the delete that overrules the operation may still be in
//! an older layer (rule D1 in `docs/protocol.md`).

use serde::{Deserialize, Serialize};

use crate::{GATHERER_LOG, LogId, Past, Position, Seq, TideNo, Tombstone};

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

/// The past of an operation, for as long as it has not seen all lower layers.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CausalContext(#[serde(with = "crate::metadata")] pub Option<Past>);

impl CausalContext {
    /// The context of an operation that has seen all lower layers.
    pub const NONE: Self = Self(None);

    pub fn is_none(&self) -> bool {
        self.0.is_none()
    }

    /// Whether a checked delete in a lower layer can overrule the operation, and spare some that it has
    /// seen. It takes those out only once that is ruled out (rule D6).
    pub fn needs_row(&self) -> bool {
        self.0.as_ref().is_some_and(|past| past.plus().first() == Some(&Past::NEEDS_ROW))
    }

    /// Whether the operation has seen one that was joined before it. See [`Past::sees`].
    pub fn sees(&self, tide: TideNo, at: Position) -> bool {
        self.0.as_ref().is_none_or(|past| past.sees(tide, at))
    }
}

/// Where an operation came from. This is kept while a later operation may be concurrent with it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// See [`Write::position`](crate::Write::position).
    pub position: Position,
    pub context: CausalContext,
    pub tide: TideNo,
}

impl Origin {
    /// Whether no lower layer can overrule the operation, and every later write has seen it.
    pub fn is_stable(&self, tidemark: TideNo) -> bool {
        self.context.is_none() && self.tide <= tidemark
    }

    /// The log through which the operation is seen. For a proposal that is the gatherer's.
    pub fn seen_through(&self) -> LogId {
        if self.position.seq == 0 { GATHERER_LOG } else { self.position.log }
    }

    /// Whoever has seen an operation has seen all that are seen through its log and are no newer.
    pub fn age(&self) -> (TideNo, Seq) {
        (self.tide, self.position.seq)
    }
}

/// What the operations of a join's upper layer need to know about the lower layer.
#[derive(Clone, Copy)]
pub(crate) struct LowerLayer<'a> {
    pub after: TideNo,
    pub tombstone: Option<&'a Tombstone>,
    /// Whether either layer deletes the row.
    pub is_deleted: bool,
}

impl LowerLayer<'_> {
    /// Whether an operation still counts, because no delete in this layer overrules it.
    pub fn survives_deletes(self, context: &CausalContext) -> bool {
        let (Some(past), Some(tombstone)) = (&context.0, self.tombstone) else { return true };
        let needs_row = context.needs_row();
        past.seen >= tombstone.tide || !tombstone.unseen_by(past).any(|it| it.overrules(needs_row))
    }

    /// Whether an operation may take out what it has seen of the joined layer.
    pub fn takes_effect(self, context: &CausalContext) -> bool {
        let has_seen_lower_layers = context.0.as_ref().is_none_or(|past| past.seen >= self.after);
        !context.needs_row() || has_seen_lower_layers && self.survives_deletes(context)
    }

    /// The causal context that an operation still needs in the joined layer.
    pub fn context_still_needed(self, context: CausalContext) -> CausalContext {
        CausalContext(context.0.filter(|past| past.seen < self.after))
    }

    /// An operation's origin in the joined layer, or `None` if a delete overrules the operation.
    pub fn admit(self, origin: Origin) -> Option<Origin> {
        self.survives_deletes(&origin.context)
            .then(|| Origin { context: self.context_still_needed(origin.context), ..origin })
    }
}
