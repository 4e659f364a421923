//! Errors, as `application/problem+json` (RFC 9457).

use http::HeaderValue;
use http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use serde::Serialize;
use tidemark_api::{ApiError, Code, FalseCondition, Outcome};
use utoipa::ToSchema;

use super::{Response, respond};

/// Why a request failed.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// The HTTP status, in words.
    title: &'static str,
    /// The HTTP status.
    status: u16,
    /// What is wrong, for programs.
    pub code: Code,
    /// What is wrong and what to do about it, for people.
    pub detail: String,
    /// What became of the write, if the request was one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub outcome: Option<Outcome>,
    /// Present if the replica is refusing even the cheapest reads, or for a write the cheapest writes.
    /// The client should send fewer.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub shedding: bool,
    /// The token for the client's next call, if the problem says something about the data.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub session: Option<String>,
    /// Present if this `no_such_row` means that a row was deleted during the write's strong pull.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub deleted: bool,
    /// Present if this `unavailable` means that the replica was not started with the index. It names
    /// the connection as `Tidemark-Connection` does. If that is the client's own, no proxy has chosen
    /// the replica, and asking again is useless.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false)]
    pub no_index: Option<Box<str>>,
    /// Present if a condition was false.
    #[serde(flatten)]
    #[schema(inline, value_type = FalseCondition)]
    pub false_condition: Option<Box<FalseCondition>>,
    /// Present for a keyed write.
    #[serde(flatten)]
    #[schema(inline, value_type = KeyedFields)]
    pub keyed: Option<Box<KeyedFields>>,
}

/// The extra fields in the answer to a keyed write, whether it is a success or a failure.
#[derive(Debug, Serialize, ToSchema)]
pub struct KeyedFields {
    /// Present if this repeats the answer to another attempt of a keyed write.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub replayed: bool,
    /// For a keyed write: the time in Unix seconds, by which to date the next key.
    #[schema(required = false)]
    pub clock: f64,
    /// For a keyed write: this replica's log, which client libraries name in their next key.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub home: Option<u32>,
}

impl<E: ApiError> From<E> for Problem {
    fn from(error: E) -> Self {
        Self::new(error.code(), error.detail())
    }
}

impl Problem {
    /// A parser's error may quote the input, which may be megabytes long.
    const MAX_DETAIL_LENGTH: usize = 2048;

    /// A problem whose `detail` says what to do.
    pub fn new(code: Code, detail: impl Into<String>) -> Self {
        let mut detail = detail.into();
        if detail.len() > Self::MAX_DETAIL_LENGTH {
            detail.truncate(detail.floor_char_boundary(Self::MAX_DETAIL_LENGTH));
            detail.push('…');
        }
        let status = code.status();
        let title = status.canonical_reason().unwrap_or_default();
        Self {
            title,
            status: status.as_u16(),
            code,
            detail,
            outcome: None,
            shedding: false,
            session: None,
            deleted: false,
            no_index: None,
            false_condition: None,
            keyed: None,
        }
    }

    /// The input breaks a rule.
    pub fn invalid(detail: impl Into<String>) -> Self {
        Self::new(Code::Invalid, detail)
    }

    /// A limit has been reached.
    pub fn too_many(what: &str) -> Self {
        let detail = format!("too many {what}; wait a moment, or try another replica");
        Self::new(Code::Overloaded, detail)
    }

    /// The same problem. If it is an overload, it says whether the replica is `shedding` load.
    pub fn with_shedding(self, shedding: bool) -> Self {
        Self { shedding: shedding && self.code == Code::Overloaded, ..self }
    }

    /// The same problem, as the failure of a write.
    pub fn with_outcome(self, outcome: Outcome) -> Self {
        Self { outcome: Some(outcome), ..self }
    }

    /// The same problem, unless it is `row_deleted`: that becomes `no_such_row`, with `deleted`.
    pub fn with_deleted_as_missing(self) -> Self {
        if self.code != Code::RowDeleted {
            return self;
        }
        Self {
            outcome: self.outcome,
            session: self.session,
            deleted: true,
            ..Self::new(Code::NoSuchRow, self.detail)
        }
    }

    /// The response for this problem.
    pub fn into_response(self) -> Response {
        let mut response = respond("application/problem+json", self.to_json());
        *response.status_mut() = self.code.status();
        let advice = match self.code {
            Code::Overloaded => Some((RETRY_AFTER, "1")),
            Code::Unauthenticated => Some((WWW_AUTHENTICATE, "Bearer")),
            _ => None,
        };
        if let Some((name, value)) = advice {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        }
        response
    }

    /// The whole HTTP message for this problem, for a connection that `hyper` no longer serves.
    pub(super) fn to_raw_response(&self) -> String {
        let body = self.to_json();
        format!(
            "HTTP/1.1 {} {}\r\ncontent-type: application/problem+json\r\n\
             content-length: {}\r\nconnection: close\r\n\r\n{body}",
            self.status,
            self.title,
            body.len(),
        )
    }

    fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a problem is strings and numbers") + "\n"
    }
}
