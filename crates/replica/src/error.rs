//! Failures, sorted by what the caller does next.

pub use tidemark_api::Outcome;
use tidemark_api::{ApiError, Code};
use tidemark_crdt::{FailedCondition, Invalid, RowKey, TideNo, limits};

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request is wrong, and every replica will reject it.
    #[error("{0}")]
    Invalid(String),
    /// The rows asked for are too much for one answer.
    #[error(
        "these rows come to more than {} MiB, or take too much memory; read fewer at once",
        limits::ANSWER >> 20
    )]
    TooLarge,
    /// The row is too large to be read whole.
    #[error("the row {0:?} is too large to be read whole; read it in pages")]
    RowTooLarge(RowKey),
    /// A sum has more digits than an answer may have.
    #[error("{0}")]
    SumTooLarge(String),
    /// `if_exists` named a row that is not there.
    #[error("the row {0:?} does not exist; leave out `if_exists` to create it")]
    NoSuchRow(RowKey),
    /// By the clocks, the row was deleted while the write was on its way, or during its strong pull.
    #[error(
        "the row {0:?} was deleted while this write waited; send the write again only if it \
         should start a new row"
    )]
    RowDeleted(RowKey),
    /// The write was delayed, and neither the replica's list of deletes nor the tides in the bucket reach
    /// back to its first sending.
    #[error(
        "this replica cannot tell whether the row {0:?} was deleted after the time in the \
         idempotency key; use another replica, or read the row and send the write again with that \
         session token"
    )]
    MayBeDeleted(RowKey),
    /// The same holds for the tide of a `not_deleted_since`.
    #[error(
        "this replica cannot tell what was deleted since the tide {0}, which is older than `keep`; \
         use another replica, or read the row again"
    )]
    TideTooOld(TideNo),
    /// A condition of the write was false.
    #[error(
        "the condition if[{index}] is false, so nothing was changed{}",
        if *found_register { FOUND_REGISTER } else { "" }
    )]
    ConditionFailed {
        /// The first condition that was false.
        index: usize,
        /// The tide in which it was false.
        tide: TideNo,
        /// Whether it tests a counter, and the row had only a register of that name.
        found_register: bool,
    },
    /// The rows of a conditional write changed each time before it was decided.
    #[error("the rows of this conditional write kept changing; send it again")]
    Contended,
    /// The database no longer knows whether a write with this idempotency key took effect.
    #[error(
        "this idempotency key is older than the database remembers, so the write may or may not \
         have taken effect earlier; read its rows to find out"
    )]
    KeyExpired,
    /// A different write has this idempotency key.
    #[error("another write has used this idempotency key; give each write a key of its own")]
    KeyReused,
    /// The key has a receipt that may be this write's, or that of another client.
    #[error(
        "this idempotency key was used with a token that has other limits, or before a partial \
         restore, so this write may have taken effect; read its rows to find out"
    )]
    KeyInDoubt,
    /// Too many writes are waiting, the memory for answers or the CPU is used up, or the store is
    /// throttling and the rows would have to be fetched.
    #[error("this replica has too much work in progress; retry shortly, or use another")]
    Overloaded,
    /// The replica has taken more writes than the tides carry in a few seconds.
    #[error(
        "writes are coming faster than the database can show them everywhere; write fewer or \
         smaller values, and retry shortly"
    )]
    Backlog,
    /// The replica cannot reach the bucket.
    #[error("this replica cannot reach the bucket; use another, or retry later")]
    BucketUnreachable,
    /// The replica is starting, catching up or stopping.
    #[error("this replica is starting, catching up or stopping; use another, or retry shortly")]
    NotReady,
    /// The write has an `expire`, and the replica cannot tell what time it is.
    #[error(
        "`expire` needs the time, but this replica's clock and the store's or another machine's \
         are over 15 s apart; have the wrong clock corrected"
    )]
    ClocksDisagree,
    /// The replica has not seen all that the session has.
    #[error("this replica has not caught up with the session yet; use another, or retry")]
    BehindSession,
    /// A row is not held here and cannot be fetched.
    #[error(
        "the rows are not held here and cannot be fetched ({0}); use another replica, or retry"
    )]
    Unavailable(String),
    /// The replica does not have the index that a query names, or is still building it.
    #[error("{0}; ask a replica whose index is ready")]
    NoIndex(String),
    /// An object that the answer depends on is damaged.
    #[error("{0}; have an operator run `tidemark verify`")]
    Corrupt(String),
    /// The request's deadline has passed.
    #[error("the time allowed ran out; allow more with `timeout_ms`")]
    Timeout,
}

const FOUND_REGISTER: &str = "; it tests a counter, but the row has a register of that name \
                              instead, which is tested with `register`";

impl Error {
    pub(crate) fn condition_failed(failed: FailedCondition, tide: TideNo) -> Self {
        let FailedCondition { index, found_register } = failed;
        Self::ConditionFailed { index, tide, found_register }
    }

    /// Whether this error tells the caller something about the data, as an answer does. The session
    /// then goes on from [`Replica::session_after`](crate::Replica::session_after).
    pub fn shows_data(&self) -> bool {
        matches!(
            self,
            Self::NoSuchRow(_)
                | Self::RowDeleted(_)
                | Self::MayBeDeleted(_)
                | Self::ConditionFailed { .. }
                | Self::KeyReused
                | Self::KeyInDoubt
                | Self::KeyExpired
                | Self::TooLarge
                | Self::RowTooLarge(_)
                | Self::SumTooLarge(_)
        )
    }
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        Self::Invalid(invalid.to_string())
    }
}

/// Why a write was not reported saved, and what became of it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{error}")]
pub struct WriteError {
    /// Whether the write may still appear.
    pub outcome: Outcome,
    /// Why the write was not reported saved.
    pub error: Error,
}

impl WriteError {
    pub(crate) fn refused(error: Error) -> Self {
        Self { outcome: Outcome::Refused, error }
    }

    pub(crate) fn unknown(error: Error) -> Self {
        Self { outcome: Outcome::Unknown, error }
    }
}

impl ApiError for Error {
    fn code(&self) -> Code {
        match self {
            Self::Invalid(_) => Code::Invalid,
            Self::TooLarge | Self::RowTooLarge(_) | Self::SumTooLarge(_) => Code::TooLarge,
            Self::NoSuchRow(_) => Code::NoSuchRow,
            Self::RowDeleted(_) => Code::RowDeleted,
            Self::ConditionFailed { .. } => Code::ConditionFailed,
            Self::Contended => Code::Contended,
            Self::KeyExpired => Code::KeyExpired,
            Self::KeyReused => Code::KeyReused,
            Self::KeyInDoubt => Code::KeyInDoubt,
            Self::Overloaded | Self::Backlog => Code::Overloaded,
            Self::BucketUnreachable => Code::BucketUnreachable,
            Self::NotReady | Self::ClocksDisagree => Code::NotReady,
            Self::BehindSession => Code::BehindSession,
            Self::Unavailable(_)
            | Self::NoIndex(_)
            | Self::MayBeDeleted(_)
            | Self::TideTooOld(_) => Code::Unavailable,
            Self::Corrupt(_) => Code::Corrupt,
            Self::Timeout => Code::Timeout,
        }
    }

    fn detail(self) -> String {
        match self {
            Self::RowTooLarge(key) => tidemark_api::how_to_read_large_row(&key),
            other => other.to_string(),
        }
    }
}
