//! Failures, sorted by what the caller does next.

use tidemark_api::Code;

/// Why a write was not reported saved.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    /// No attempt has appeared or ever will. The client has retried for as long as that could help.
    #[error("the write was refused and will never appear: {0}")]
    Refused(Error),
    /// The write may appear, once, and no replica said whether it has. Sending the same write again
    /// with this [key](crate::WriteOptions::key) is safe, and can help if the cause [is
    /// transient](Error::is_transient).
    #[error("the write's outcome is unknown, and it may still appear, once: {cause}")]
    Unknown {
        /// The write's idempotency key.
        key: String,
        /// Why the last attempt failed.
        cause: Error,
    },
    /// Do not send the write again. Its dated key is older than the database remembers, so every
    /// further attempt is rejected. An earlier attempt may have been saved: read the rows to find
    /// out.
    #[error("do not send this write again; read its rows to learn whether it was saved: {0}")]
    KeyExpired(Error),
}

/// Why a call failed. After several attempts, this is why the last one did.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A replica answered with an error.
    #[error("{replica} answered: {detail}")]
    Answered {
        /// The replica's URL.
        replica: String,
        /// What is wrong, for programs.
        code: Code,
        /// What is wrong and what to do, for people.
        detail: String,
    },
    /// A condition of the write was false. The session has moved on, so a read shows why.
    #[error("the condition with the index {index} is false")]
    ConditionFailed {
        /// The first condition that was false, from 0.
        index: usize,
        /// The tide in which it was false.
        tide: u64,
    },
    /// No connection was made, so nothing was sent.
    #[error("cannot connect to {replica}: {why}")]
    Unreachable {
        /// The replica's URL.
        replica: String,
        /// The network error.
        why: String,
    },
    /// The request may have arrived, but no answer of Tidemark's came back.
    #[error("no answer from {replica}: {why}")]
    Unanswered {
        /// The replica's URL.
        replica: String,
        /// What happened instead.
        why: String,
    },
    /// A scan met a row of more than 64 MiB. The scan can go on, and the row can be read with
    /// [`Client::fields`](crate::Client::fields).
    #[error("the row {key:?} is too large to be read whole; read it in pages")]
    RowTooLarge {
        /// The row's key.
        key: String,
    },
    /// An option or an argument is wrong. Nothing was sent.
    #[error("{0}")]
    Usage(String),
}

impl Error {
    /// The error's code, if a replica answered.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Answered { code, .. } => Some(*code),
            Self::ConditionFailed { .. } => Some(Code::ConditionFailed),
            _ => None,
        }
    }

    /// Whether a retry could succeed, later or at another replica.
    pub fn is_transient(&self) -> bool {
        use Code::{Forbidden, Invalid, KeyExpired, KeyInDoubt, TooLarge, Unauthenticated};
        match self {
            Self::Answered { code, .. } => {
                !code.is_from_receipt()
                    && !matches!(
                        code,
                        Invalid | TooLarge | Unauthenticated | Forbidden | KeyExpired | KeyInDoubt
                    )
            }
            Self::Unreachable { .. } | Self::Unanswered { .. } => true,
            Self::ConditionFailed { .. } | Self::RowTooLarge { .. } | Self::Usage(_) => false,
        }
    }
}
