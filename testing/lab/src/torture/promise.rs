//! The promises by name, and what is reported when one breaks.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Something that Tidemark promises its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A saved write is in the bucket, and is never lost.
    Saved,
    /// No write counts twice.
    Once,
    /// A session reads its own writes and never goes backward.
    Session,
    /// A refused write never appears.
    Refused,
    /// A replica without the bucket refuses writes within 5 s, and marks its reads stale.
    CutOff,
    /// A replica saves again within 10 s of regaining the bucket.
    Recovery,
    /// What a delete has removed or overruled stays gone.
    Deleted,
    /// All replicas agree within 10 s of the last write.
    Convergence,
    /// The bucket's size follows the live data.
    Bounded,
    /// What a read returns is a function of its version vector.
    Vector,
    /// A write's operations become visible together.
    Atomic,
    /// Registers, counters and sets resolve conflicts by their rules.
    Conflicts,
    /// A write with `if_exists` is saved exactly when its rows exist.
    IfExists,
    /// A strong read sees every write saved before it began.
    Strong,
    /// A replica that comes back catches up before it answers.
    CatchUp,
    /// A watcher receives every change, or is told to resync.
    Watch,
    /// Answers and errors are as documented, and no process crashes.
    Interface,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Saved => "P1 Saved: a saved write is in the bucket and is never lost",
            Self::Once => "P1 Saved: no write counts twice",
            Self::Session => "P2 Session: a session reads its writes and never goes backward",
            Self::Refused => "P3 Cut off: a refused write never appears",
            Self::CutOff => "P3 Cut off: within 5 s writes are refused and reads marked stale",
            Self::Recovery => "P3 Cut off: a replica saves again within 10 s of healing",
            Self::Deleted => "P4 Compaction: deleted rows stay deleted",
            Self::Convergence => "P5 Convergence: all replicas agree within 10 s",
            Self::Bounded => "P6 Bounded: the bucket's size follows the live data",
            Self::Vector => "A read is a function of the version vector that it reports",
            Self::Atomic => "A write's operations become visible together",
            Self::Conflicts => "Registers, counters and sets follow their rules",
            Self::IfExists => "A write with if_exists is refused unless its rows exist",
            Self::Strong => "A strong read sees every write saved before it began",
            Self::CatchUp => "A replica that comes back catches up before it answers",
            Self::Watch => "A watcher misses no change, also when it resumes elsewhere",
            Self::Interface => "Answers and errors are as documented, and nothing crashes",
        })
    }
}

/// A broken promise, with its evidence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    /// What was promised.
    pub promise: Promise,
    /// What happened instead.
    pub detail: String,
    /// The calls that show it, by their place in the history.
    pub calls: Vec<usize>,
}

impl Promise {
    /// Reports this promise as broken.
    pub fn broken(
        self,
        detail: impl Into<String>,
        calls: impl IntoIterator<Item = usize>,
    ) -> Violation {
        Violation { promise: self, detail: detail.into(), calls: calls.into_iter().collect() }
    }
}
