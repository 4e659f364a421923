//! What can be broken.

use std::fmt;

/// Something that Tidemark promises, or that its promises rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A saved write is durable, and counts exactly once.
    Saved,
    /// A refused write never appears.
    Refused,
    /// A keyed write takes effect once, and every copy gets the same answer.
    Once,
    /// A row is deleted only if it is due, and an extension that came in time holds.
    Expiry,
    /// A session reads its own writes, and never goes backward.
    Session,
    /// What a read returns is a function of the version that it reports.
    Answer,
    /// A strong read sees every write saved before it began.
    Strong,
    /// `if_exists` is judged on exactly the write's causal past.
    IfExists,
    /// A write is stamped on arrival, above all that it has seen.
    Stamp,
    /// Every write still to come has seen every tide up to the tidemark.
    Tidemark,
    /// There is one tide for each number, and it takes each log in order.
    Tides,
    /// The manifest moves forward, and nothing that it needs is deleted.
    Manifest,
    /// A watch tells of every change, or says that it cannot.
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
pub struct Broken {
    /// Which.
    pub promise: Promise,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

/// Returns a [`Broken`] promise from the enclosing function.
macro_rules! bail {
    ($promise:ident, $($detail:tt)+) => {
        return Err($crate::Broken {
            promise: $crate::Promise::$promise,
            detail: format!($($detail)+),
        })
    };
}

/// The same, unless a condition holds.
macro_rules! ensure {
    ($holds:expr, $($broken:tt)+) => {
        if !$holds {
            $crate::oracle::bail!($($broken)+);
        }
    };
}

pub(crate) use {bail, ensure};
