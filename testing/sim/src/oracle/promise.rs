//! The properties that the oracle checks.

use std::fmt;

/// Something that Tidemark promises, or that its promises rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A saved write is durable, and counts exactly once.
    Saved,
    /// A refused write never appears.
    Refused,
    /// A keyed write takes effect once, and every attempt gets the same answer.
    Once,
    /// A row is deleted only if it is due, and an extension that came in time holds.
    Expiry,
    /// A session reads its own writes, and never goes backward.
    Session,
    /// What a read returns is a function of the version that it reports.
    Answer,
    /// A strong read sees every write saved before it began.
    Strong,
    /// A read is not much further behind the newest tide than it says.
    Age,
    /// A replica shows, and its writes have seen, every write saved before its process started.
    CaughtUp,
    /// `if_exists` is judged on exactly the write's causal past.
    IfExists,
    /// Conditional writes are linearizable.
    Conditions,
    /// A write is stamped on arrival, above all that it has seen.
    Stamp,
    /// Every write still to come has seen every tide up to the tidemark.
    Tidemark,
    /// There is one tide for each number, and it takes each log in order.
    Tides,
    /// The manifest moves forward, and nothing that it needs is deleted.
    Manifest,
    /// A watch reports every change, or says that it cannot.
    Watch,
    /// Once faults and writes stop, every replica is current and writable within 10 s.
    Convergence,
    /// Slow work is finished by someone in the end.
    Progress,
    /// The bucket's size follows the live data.
    Bounded,
    /// A lost object costs no more than it must, and never silently.
    Loss,
    /// A process stops if, and only if, the bucket no longer holds its history.
    History,
    /// Of two register writes that are apart in real time, the later wins.
    Order,
    /// A call fails only for a good reason.
    Available,
    /// No process panics or spins.
    NoCrash,
}

/// A promise, and how it was broken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: Promise,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

/// Returns a [`Violation`] from the enclosing function.
macro_rules! bail {
    ($promise:ident, $($detail:tt)+) => {
        return Err($crate::Violation {
            promise: $crate::Promise::$promise,
            detail: format!($($detail)+),
        })
    };
}

/// As `bail!`, unless a condition holds.
macro_rules! ensure {
    ($holds:expr, $($violation:tt)+) => {
        if !$holds {
            $crate::oracle::bail!($($violation)+);
        }
    };
}

pub(crate) use {bail, ensure};
