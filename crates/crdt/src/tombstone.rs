//! Tombstones: what is kept of a row's deletes, to overrule the writes that had not seen them.

use serde::{Deserialize, Serialize};
use thin_vec::{ThinVec, thin_vec};

use crate::{LogId, Past, Position, TideNo, Timestamp};

/// All the deletes of one row in one layer (rule D2 in `docs/protocol.md`).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// The tide of the newest delete.
    pub tide: TideNo,
    deletes: ThinVec<Delete>,
}

/// One log's newest delete of a row. Whoever has seen it has seen that log's older ones too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delete {
    /// The delete's segment. For a proposal this is segment 0 of the gatherer's log. A checked
    /// delete has a position that no log has.
    pub position: Position,
    /// The tide that has the delete.
    pub tide: TideNo,
    /// What the delete had seen. The join ignores this. By it a replica tells a write that was
    /// overruled from one that was deleted on purpose.
    pub past: Past,
    /// The highest timestamp of the log's deletes. The join ignores this too. A strong write is
    /// refused by it (rule W8 in `docs/protocol.md`).
    pub timestamp: Timestamp,
}

impl Delete {
    pub(crate) const CHECKED: Position = Position { log: LogId::MAX, seq: 0 };

    /// Whether this takes out only what it has seen. See [`Tested`](crate::Tested).
    pub fn is_checked(&self) -> bool {
        self.position == Self::CHECKED
    }

    /// Whether this overrules a write that has not seen it.
    pub fn overrules(&self, write_needs_row: bool) -> bool {
        write_needs_row || !self.is_checked()
    }
}

impl From<Delete> for Tombstone {
    fn from(delete: Delete) -> Self {
        Self { tide: delete.tide, deletes: thin_vec![delete] }
    }
}

impl Tombstone {
    /// The deletes that a later write may not have seen, in order of log.
    pub fn deletes(&self) -> &[Delete] {
        &self.deletes
    }

    /// The deletes that a write with `past` has not seen.
    pub fn unseen_by(&self, past: &Past) -> impl Iterator<Item = &Delete> {
        self.deletes.iter().filter(|delete| !past.sees(delete.tide, delete.position))
    }

    /// The deletes of both tombstones.
    #[must_use]
    pub fn join(mut self, other: Self) -> Self {
        self.tide = self.tide.max(other.tide);
        for delete in other.deletes {
            match self.deletes.binary_search_by_key(&delete.position.log, |it| it.position.log) {
                Err(at) => self.deletes.insert(at, delete),
                Ok(at) => {
                    let kept = &mut self.deletes[at];
                    let timestamp = kept.timestamp.max(delete.timestamp);
                    if (delete.tide, delete.position) >= (kept.tide, kept.position) {
                        *kept = delete;
                    }
                    kept.timestamp = timestamp;
                }
            }
        }
        self
    }

    /// Forgets the deletes that every write in a higher layer has seen.
    pub(crate) fn drop_stable_deletes(&mut self, tidemark: TideNo) {
        self.deletes.retain(|delete| delete.tide > tidemark);
    }
}
