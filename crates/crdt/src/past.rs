//! The causal past of a write, in the form of a session token (rule W2 in `docs/protocol.md`).

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;

use crate::{GATHERER_LOG, LogId, Position, Seq, TideNo};

/// What a write has seen: the tides up to `seen`, and a few logs, each up to a segment.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Past {
    /// In order of log, each log once.
    plus: ThinVec<Position>,
    /// The last tide that the write has seen.
    pub seen: TideNo,
}

impl Past {
    /// In a row, this entry of `plus` marks a write that [needs it](crate::Write::needs_its_rows).
    /// It names no segment.
    pub(crate) const NEEDS_ROW: Position = Position { log: GATHERER_LOG, seq: 0 };

    /// The tides up to `seen`, and nothing else.
    pub fn of_tides(seen: TideNo) -> Self {
        Self { plus: ThinVec::new(), seen }
    }

    /// This past, and the ordinary writes of a log as far as the segment `upto`.
    #[must_use]
    pub fn with(mut self, upto: Position) -> Self {
        match self.plus.binary_search_by_key(&upto.log, |it| it.log) {
            Ok(at) => self.plus[at] = upto.max(self.plus[at]),
            Err(at) => self.plus.insert(at, upto),
        }
        self
    }

    /// The last segment of each log that is seen whatever the tides include.
    pub fn plus(&self) -> &[Position] {
        &self.plus
    }

    /// The segment of `log` in [`Self::plus`], or 0.
    pub fn plus_of(&self, log: LogId) -> Seq {
        self.plus.iter().find(|upto| upto.log == log).map_or(0, |upto| upto.seq)
    }

    /// Whether this includes a write that is in `tide`, and has the [position](crate::Write::position)
    /// `at`.
    pub fn sees(&self, tide: TideNo, at: Position) -> bool {
        self.seen >= tide || (1..=self.plus_of(at.log)).contains(&at.seq)
    }
}
