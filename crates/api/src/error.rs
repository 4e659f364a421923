//! The fields of an error response that programs act on.
//!
//! Rule W5 in `docs/protocol.md` says which [`Outcome`] a failed write has.

#[cfg(feature = "program")]
use http::StatusCode;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use tidemark_crdt::{Invalid, RowKey, limits};

/// What went wrong, for programs to act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "program", derive(strum::IntoStaticStr, utoipa::ToSchema))]
#[cfg_attr(feature = "program", strum(serialize_all = "snake_case"))]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Code {
    /// The request or its session token is malformed.
    Invalid,
    /// The bearer token is missing or unknown.
    Unauthenticated,
    /// The bearer token's role does not allow this.
    Forbidden,
    /// There is no such path, or a call for replicas was sent to a compactor.
    NotFound,
    /// The path does not take this HTTP method.
    MethodNotAllowed,
    /// A row that the write requires does not exist.
    NoSuchRow,
    /// A condition of the write was false.
    ConditionFailed,
    /// The rows of a conditional write kept changing until its time was up.
    Contended,
    /// The write's idempotency key is older than the database remembers.
    KeyExpired,
    /// A different write has used this idempotency key.
    KeyReused,
    /// The idempotency key has been used, and no receipt shows whether that was by this write.
    KeyInDoubt,
    /// The request, or a row that it reads, is over a limit.
    TooLarge,
    /// The replica is overloaded.
    Overloaded,
    /// The replica is cut off from the bucket.
    BucketUnreachable,
    /// The replica is starting, catching up or stopping.
    NotReady,
    /// The replica has not yet seen all that the session has.
    BehindSession,
    /// A row was deleted while a write waited. Sent again, it would start a new row.
    RowDeleted,
    /// The replica neither holds the row nor can fetch it.
    Unavailable,
    /// An object that the answer depends on is damaged.
    Corrupt,
    /// The request's deadline passed.
    Timeout,
    /// A code from a newer server, which this client does not know. No server sends this variant.
    #[serde(other, skip_serializing)]
    Other,
}

impl Code {
    /// The HTTP status of a response with this code.
    #[cfg(feature = "program")]
    pub fn status(self) -> StatusCode {
        match self {
            Self::Invalid => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::NoSuchRow | Self::ConditionFailed => StatusCode::CONFLICT,
            Self::KeyExpired => StatusCode::GONE,
            // Not 409, which programs take to mean that the row is missing and the answer final.
            Self::KeyReused | Self::KeyInDoubt | Self::RowDeleted => {
                StatusCode::UNPROCESSABLE_ENTITY
            }
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::BucketUnreachable
            | Self::NotReady
            | Self::BehindSession
            | Self::Unavailable
            | Self::Corrupt
            | Self::Contended
            | Self::Other => StatusCode::SERVICE_UNAVAILABLE,
            Self::Timeout => StatusCode::GATEWAY_TIMEOUT,
        }
    }

    /// Whether a keyed write gets this answer from its receipt, so that it holds for every attempt.
    pub fn is_from_receipt(self) -> bool {
        matches!(self, Self::NoSuchRow | Self::ConditionFailed | Self::RowDeleted | Self::KeyReused)
    }
}

/// What became of a failed write: `refused` will never appear, so it is safe to send again;
/// `unknown` may appear, once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "program", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The write will never appear, so it is safe to send again.
    Refused,
    /// The write may appear, once. A client must also assume this of an outcome it does not know.
    #[serde(other)]
    Unknown,
}

/// The extra fields of [`Code::ConditionFailed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "program", derive(utoipa::ToSchema))]
pub struct FalseCondition {
    /// For `condition_failed`: the index in `if` of the first condition that was false.
    #[cfg_attr(feature = "program", schema(required = false))]
    pub index: usize,
    /// For `condition_failed`: the tide in which it was false.
    #[cfg_attr(feature = "program", schema(required = false))]
    pub tide: u64,
}

/// An error that the API can report to a client.
pub trait ApiError {
    /// What is wrong, for programs.
    fn code(&self) -> Code;

    /// What is wrong and what to do about it, for people.
    fn detail(self) -> String;
}

impl ApiError for Invalid {
    fn code(&self) -> Code {
        match self {
            Self::Malformed(_) => Code::Invalid,
            Self::TooLarge(_) => Code::TooLarge,
        }
    }

    fn detail(self) -> String {
        let (Self::Malformed(why) | Self::TooLarge(why)) = self;
        why
    }
}

/// Says how to read the row `key`, which is too large to be read whole.
pub fn how_to_read_large_row(key: &RowKey) -> String {
    let (table, limit) = (key.table(), limits::ROW >> 20);
    let encoded = utf8_percent_encode(key.key(), NON_ALPHANUMERIC);
    format!(
        "the row {key:?} has more than {limit} MiB; read it in pages with \
         GET /v1/tables/{table}/fields?key={encoded}, passing each `next` as `after`"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_from_a_newer_server_can_be_read() {
        assert_eq!(serde_json::from_str::<Code>(r#""new""#).unwrap(), Code::Other);
        assert_eq!(serde_json::from_str::<Outcome>(r#""new""#).unwrap(), Outcome::Unknown);
    }
}
