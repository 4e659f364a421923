//! Failures, sorted by what the caller does next.

use serde::Deserialize;

/// Why a write was not reported saved.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    /// No copy of it has appeared or ever will. The client has sent it again for as long as that could
    /// help.
    #[error("the write was refused and will never appear: {0}")]
    Refused(Error),
    /// It may appear, once, and no replica said whether it has. Sending the same write again with
    /// this [key](crate::WriteOptions::key) is safe, and can help if the cause
    /// [is transient](Error::is_transient).
    #[error("the write's outcome is unknown, and it may still appear, once: {cause}")]
    Unknown {
        /// Its idempotency key.
        key: String,
        /// Why the last attempt failed.
        cause: Error,
    },
}

/// Why a call failed. After several attempts, this is why the last one did.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A replica said no.
    #[error("{replica} answered: {detail}")]
    Answered {
        /// Its URL.
        replica: String,
        /// What is wrong, for programs.
        code: Code,
        /// What is wrong and what to do, for people.
        detail: String,
    },
    /// No connection was made, so nothing was sent.
    #[error("cannot connect to {replica}: {why}")]
    Unreachable {
        /// Its URL.
        replica: String,
        /// What the network said.
        why: String,
    },
    /// The request may have arrived, but no answer of Tidemark's came back.
    #[error("no answer from {replica}: {why}")]
    Unanswered {
        /// Its URL.
        replica: String,
        /// What happened instead.
        why: String,
    },
    /// A scan met a row of more than 64 MiB. The scan can go on, and the row can be read with
    /// [`Client::fields`](crate::Client::fields).
    #[error("the row {key:?} is too large to be read whole; read it in pages")]
    RowTooLarge {
        /// Its key.
        key: String,
    },
    /// An option or an argument is wrong. Nothing was sent.
    #[error("{0}")]
    Usage(String),
}

/// The `code` of a replica's error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Code {
    /// The request or its session token is malformed.
    Invalid,
    /// The request, or a row that it reads, is over a limit.
    TooLarge,
    /// The bearer token is missing or unknown.
    Unauthenticated,
    /// The bearer token's role does not allow this.
    Forbidden,
    /// A row that the write requires does not exist.
    NoSuchRow,
    /// The write's idempotency key is older than the database remembers.
    KeyExpired,
    /// A different write has used this idempotency key.
    KeyReused,
    /// The replica has too much in hand.
    Overloaded,
    /// The replica is cut off from the bucket.
    BucketUnreachable,
    /// The replica is starting, catching up or stopping.
    NotReady,
    /// The replica has not yet seen all that the session has.
    BehindSession,
    /// The replica neither holds the row nor can fetch it.
    Unavailable,
    /// An object that the answer depends on is damaged.
    Corrupt,
    /// The time allowed ran out.
    Timeout,
    /// A code that this client does not know.
    #[serde(other)]
    Other,
}

impl Error {
    /// What the replica called it, if a replica answered.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Answered { code, .. } => Some(*code),
            _ => None,
        }
    }

    /// Whether another replica, or a later moment, could do better.
    pub fn is_transient(&self) -> bool {
        use Code::{
            Forbidden, Invalid, KeyExpired, KeyReused, NoSuchRow, TooLarge, Unauthenticated,
        };
        match self {
            Self::Answered { code, .. } => !matches!(
                code,
                Invalid
                    | TooLarge
                    | Unauthenticated
                    | Forbidden
                    | NoSuchRow
                    | KeyExpired
                    | KeyReused
            ),
            Self::Unreachable { .. } | Self::Unanswered { .. } => true,
            Self::RowTooLarge { .. } | Self::Usage(_) => false,
        }
    }
}
