//! What a tide repeats of the earlier ones, so that `repair` need not guess if those are lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_crdt::{Dot, LogId, Position, Seq, TideNo};

/// Which proposals the recent tides have dropped, and which tides had deletes or adds (rule K9 in
/// `docs/protocol.md`).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// This is about the tides after this one, up to the one that holds it.
    pub after: TideNo,
    /// The proposals that were dropped. All others that this [covers](Self::covers) were accepted.
    pub dropped: Vec<Dot>,
    /// For some logs, the last segment whose dropped proposals were left out for lack of room.
    pub omitted: BTreeMap<LogId, Seq>,
    /// The latest segments in which a delete or an add has counted, each with its tide.
    pub tides: BTreeMap<Position, TideNo>,
}

impl Verdicts {
    /// Whether this has the verdicts on `segment`, which one of its tides has included.
    pub fn covers(&self, segment: Position) -> bool {
        self.omitted.get(&segment.log).is_none_or(|&last| last < segment.seq)
    }
}
