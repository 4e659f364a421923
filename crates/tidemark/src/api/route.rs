//! Routing: from a path to an endpoint.

use http::Method;
use tidemark_api::Code;
use tidemark_crdt::RowKey;

use super::params::percent_decode;
use tidemark_http::{Problem, Role};

/// What a request asks for. The names are also labels of metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Endpoint {
    Write,
    Get,
    Fields,
    Read,
    Scan,
    Query,
    Tables,
    Watch,
    Digest,
    Status,
    Overview,
    Healthz,
    Readyz,
    Metrics,
    Openapi,
    Console,
    Unknown,
}

impl Endpoint {
    /// The methods that the endpoint accepts, as in an `Allow` header.
    pub fn methods(self) -> &'static str {
        if self.is_posted() { "POST" } else { "GET, HEAD" }
    }

    /// The query parameters that the endpoint takes, besides those that every call does.
    pub fn parameters(self) -> &'static [&'static str] {
        match self {
            Self::Scan => &["prefix", "after", "before", "reverse", "limit"],
            Self::Tables => &["prefix"],
            Self::Fields => &["key", "after", "limit"],
            Self::Watch => &["prefix", "rows", "shard", "since", "index", "equals", "from", "to"],
            _ => &[],
        }
    }

    fn is_posted(self) -> bool {
        matches!(self, Self::Write | Self::Read | Self::Query)
    }
}

/// A parsed path.
#[derive(Clone, Copy, Debug)]
pub struct Route<'a> {
    pub endpoint: Endpoint,
    /// What a token must allow. Everything under `/v1/` needs one, even if it does not exist.
    pub role: Option<Role>,
    table: &'a str,
    key: &'a str,
}

impl<'a> Route<'a> {
    /// Matches a path as it was sent. It is split before it is decoded and is never normalised, so
    /// a key may hold `/` and may be `..`.
    pub fn of(path: &'a str) -> Self {
        let Some(call) = path.strip_prefix("/v1/") else {
            return Self { endpoint: page(path), role: None, table: "", key: "" };
        };
        let (endpoint, table, key) = match call {
            "write" => (Endpoint::Write, "", ""),
            "read" => (Endpoint::Read, "", ""),
            "query" => (Endpoint::Query, "", ""),
            "tables" => (Endpoint::Tables, "", ""),
            "digest" => (Endpoint::Digest, "", ""),
            "status" => (Endpoint::Status, "", ""),
            "overview" => (Endpoint::Overview, "", ""),
            _ => in_table(call).unwrap_or((Endpoint::Unknown, "", "")),
        };
        let role = match endpoint {
            Endpoint::Write => Role::Write,
            Endpoint::Digest => Role::Admin,
            _ => Role::Read,
        };
        Self { endpoint, role: Some(role), table, key }
    }

    /// Fails unless the endpoint accepts `method`.
    pub fn check_method(&self, method: &Method) -> Result<(), Problem> {
        let allowed = match *method {
            Method::POST => self.endpoint.is_posted(),
            Method::GET | Method::HEAD => !self.endpoint.is_posted(),
            _ => false,
        };
        if allowed || self.endpoint == Endpoint::Unknown {
            return Ok(());
        }
        let detail = format!("this path takes only {}", self.endpoint.methods());
        Err(Problem::new(Code::MethodNotAllowed, detail))
    }

    /// The row that the path names.
    pub fn row(&self) -> Result<RowKey, Problem> {
        self.row_with_key(&percent_decode("key", self.key)?)
    }

    /// The row `key` in the table that the path names.
    pub fn row_with_key(&self, key: &str) -> Result<RowKey, Problem> {
        Ok(RowKey::new(&percent_decode("table", self.table)?, key)?)
    }

    /// The keys that start with `prefix`, in the table that the path names.
    pub fn prefix(&self, prefix: &str) -> Result<RowKey, Problem> {
        Ok(RowKey::prefix(&percent_decode("table", self.table)?, prefix)?)
    }
}

fn page(path: &str) -> Endpoint {
    match path {
        "/healthz" => Endpoint::Healthz,
        "/readyz" => Endpoint::Readyz,
        "/metrics" => Endpoint::Metrics,
        "/openapi.json" => Endpoint::Openapi,
        _ if path == "/" || path.starts_with("/console/") => Endpoint::Console,
        _ => Endpoint::Unknown,
    }
}

/// `tables/{table}/…`, as its endpoint, table and key.
fn in_table(call: &str) -> Option<(Endpoint, &str, &str)> {
    let (table, rest) = call.strip_prefix("tables/")?.split_once('/')?;
    match rest {
        "rows" => Some((Endpoint::Scan, table, "")),
        "watch" => Some((Endpoint::Watch, table, "")),
        "fields" => Some((Endpoint::Fields, table, "")),
        _ => Some((Endpoint::Get, table, rest.strip_prefix("rows/")?)),
    }
}

/// The error for an unknown path.
pub fn not_found() -> Problem {
    Problem::new(Code::NotFound, "there is nothing at this path; /openapi.json lists the calls")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(encoded: &str) -> Option<String> {
        let path = format!("/v1/tables/t/rows/{encoded}");
        Route::of(&path).row().ok().map(|row| row.key().to_owned())
    }

    #[test]
    fn a_key_is_decoded_once_and_otherwise_left_alone() {
        for (encoded, decoded) in [
            ("..", ".."),
            ("%2E%2e", ".."),
            ("a%2Fb/c", "a/b/c"),
            ("%2541", "%41"),
            ("a+b%00", "a+b\0"),
            ("%F0%9F%8C%8A", "🌊"),
        ] {
            assert_eq!(key(encoded).as_deref(), Some(decoded));
        }
    }

    #[test]
    fn a_badly_encoded_key_is_rejected() {
        for encoded in ["", "%", "%4", "%zz", "%FF", "%ED%A0%80"] {
            assert_eq!(key(encoded), None, "{encoded}");
        }
    }
}
