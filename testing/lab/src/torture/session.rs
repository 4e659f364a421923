//! A client of the HTTP API that records every call, and never retries one by itself.

mod keyed;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use super::api::{
    Answer, Digest, Failure, Outcome, Pull, Query, Row, RowId, Scan, Slot, Version, Write,
};
use super::history::{Call, Exchange, Micros};
use super::recorder::Recorder;

/// One client session. A session sends its latest token to whichever replica it calls next.
#[derive(Debug)]
pub struct Session {
    /// The deadline that the session asks replicas to keep.
    pub timeout: Duration,
    /// When the session disconnects from a replica that does not answer at all.
    pub client_timeout: Duration,
    /// Whether the session reuses idle connections, which may lead to a process that has just been
    /// killed.
    pub reuses_connections: bool,
    recorder: Arc<Recorder>,
    id: u64,
    token: Option<String>,
    /// The log of each replica, as its last answer to a keyed write gave it.
    homes: BTreeMap<usize, u64>,
}

#[derive(Deserialize)]
struct WriteBody {
    saved: Slot,
    session: String,
    home: Option<u64>,
}

#[derive(Deserialize)]
struct ReadBody {
    version: Version,
    stale: bool,
    session: String,
    #[expect(dead_code, reason = "parsed only to insist that it is there")]
    age_ms: u64,
    row: Option<Row>,
    next: Option<String>,
    digest: Option<String>,
}

/// Parsed apart from the rest, since `rows` is a list in some answers and a count in others.
#[derive(Deserialize)]
struct RowsField<T> {
    rows: T,
}

#[derive(Deserialize)]
struct Problem {
    code: String,
    detail: String,
    outcome: Option<String>,
    #[serde(default)]
    deleted: bool,
}

/// A failure, with the outcome that it implies if the call was a write.
struct CallFailure {
    failure: Failure,
    outcome: Option<String>,
}

impl Session {
    /// A new client, which has no token yet.
    pub fn new(recorder: Arc<Recorder>) -> Self {
        let id = recorder.next_session_id();
        let (timeout, client_timeout) = (Duration::from_secs(5), Duration::from_secs(6));
        let homes = BTreeMap::new();
        Self { timeout, client_timeout, reuses_connections: true, recorder, id, token: None, homes }
    }

    /// Sends one write to a replica.
    pub async fn write(&mut self, replica: usize, write: impl Into<Write>) -> Outcome {
        let write = write.into();
        let request = self.request(Method::POST, replica, &["v1", "write"]).json(&write);
        let sent = self.recorder.now();
        let outcome = match send(request).await {
            Ok(body) => parse(&body).map_or_else(Outcome::Unknown, |body: WriteBody| {
                self.token = Some(body.session);
                Outcome::Saved(body.saved)
            }),
            Err(CallFailure { failure, outcome }) => match outcome.as_deref() {
                Some("refused") => Outcome::Refused(failure),
                Some("unknown") => Outcome::Unknown(failure),
                _ => Outcome::Unknown(Failure {
                    code: format!("{} without an outcome", failure.code),
                    ..failure
                }),
            },
        };
        self.record(replica, sent, Exchange::Write(write, outcome.clone()));
        outcome
    }

    /// Sends one read to a replica.
    pub async fn read(
        &mut self,
        replica: usize,
        query: Query,
        pull: Pull,
    ) -> Result<Answer, Failure> {
        let request = self.read_request(replica, &query).query(&[("pull", pull)]);
        let sent = self.recorder.now();
        let body = send(request).await.map_err(|error| error.failure);
        let result = body.and_then(|body| parse_answer(&query, &body)).map(|(answer, token)| {
            self.token = Some(token);
            answer
        });
        self.record(replica, sent, Exchange::Read(query, pull, result.clone()));
        result
    }

    /// Reads one row in the default way.
    pub async fn get(&mut self, replica: usize, row: &RowId) -> Result<Answer, Failure> {
        self.read(replica, Query::Get(row.clone()), Pull::Recent).await
    }

    /// Reads a whole table, page by page.
    pub async fn scan_table(
        &mut self,
        replica: usize,
        table: &str,
        pull: Pull,
    ) -> Result<Vec<Row>, Failure> {
        let mut scan =
            Scan { table: table.to_owned(), prefix: String::new(), after: None, limit: 1000 };
        let mut rows = Vec::new();
        loop {
            let page = self.read(replica, Query::Scan(scan.clone()), pull).await?;
            rows.extend(page.rows.into_iter().flatten());
            if page.next <= scan.after {
                return Ok(rows);
            }
            scan.after = page.next;
        }
    }

    /// The token that the session would send with its next call.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// Asks whether a replica is caught up and taking writes.
    pub async fn is_ready(&mut self, replica: usize) -> bool {
        let sent = self.recorder.now();
        let ready = send(self.request(Method::GET, replica, &["readyz"])).await.is_ok();
        self.record(replica, sent, Exchange::Ready(ready));
        ready
    }

    fn read_request(&self, replica: usize, query: &Query) -> RequestBuilder {
        let get = |path: &[&str]| self.request(Method::GET, replica, path);
        match query {
            Query::Get(row) => get(&["v1", "tables", &row.table, "rows", &row.key]),
            Query::Batch(rows) => {
                self.request(Method::POST, replica, &["v1", "read"]).json(&json!({ "rows": rows }))
            }
            Query::Scan(scan) => get(&["v1", "tables", &scan.table, "rows"])
                .query(&[("prefix", &scan.prefix), ("limit", &scan.limit.to_string())])
                .query(&[("after", &scan.after)]),
            Query::Digest => get(&["v1", "digest"]),
        }
    }

    fn request(&self, method: Method, replica: usize, path: &[&str]) -> RequestBuilder {
        let mut url = self.recorder.replicas[replica].clone();
        url.path_segments_mut().expect("an HTTP URL has a path").clear().extend(path);
        let Recorder { http, http_without_pool, .. } = &*self.recorder;
        let http = if self.reuses_connections { http } else { http_without_pool };
        let request = (http.request(method, url))
            .query(&[("timeout_ms", self.timeout.as_millis() as u64)])
            .timeout(self.client_timeout);
        match &self.token {
            Some(token) => request.header("Tidemark-Session", token),
            None => request,
        }
    }

    pub(super) fn record(&self, replica: usize, sent: Micros, exchange: Exchange) {
        let call = self.call(replica, sent, exchange);
        self.recorder.history().calls.push(call);
    }

    fn call(&self, replica: usize, sent: Micros, exchange: Exchange) -> Call {
        let (session, answered) = (self.id, self.recorder.now());
        Call { session, replica, sent, answered, exchange, is_keyed: false }
    }
}

async fn send(request: RequestBuilder) -> Result<Vec<u8>, CallFailure> {
    let response = request.send().await.map_err(no_answer)?;
    let status = response.status();
    let is_problem = response
        .headers()
        .get(CONTENT_TYPE)
        .is_some_and(|kind| kind.as_bytes().starts_with(b"application/problem+json"));
    let body = response.bytes().await.map_err(no_answer)?;
    if status == StatusCode::OK {
        return Ok(body.into());
    }
    Err(match serde_json::from_slice(&body) {
        // A dated key's form of `row_deleted` is recorded as that, and so is judged as that.
        Ok(Problem { code, detail, outcome, deleted: true })
            if is_problem && status == StatusCode::CONFLICT && code == "no_such_row" =>
        {
            let failure = Failure { status: Some(422), code: "row_deleted".into(), detail };
            CallFailure { failure, outcome }
        }
        Ok(Problem { code, detail, outcome, .. }) if is_problem => CallFailure {
            failure: Failure { status: Some(status.as_u16()), code, detail },
            outcome,
        },
        _ => CallFailure {
            failure: malformed(status, "not a problem document", &body),
            outcome: None,
        },
    })
}

/// A request that never found a connection was never sent. Any other may have arrived.
fn no_answer(error: reqwest::Error) -> CallFailure {
    let (code, outcome) =
        if error.is_connect() { ("not_connected", "refused") } else { ("no_answer", "unknown") };
    let detail = format!("{:#}", anyhow::Error::new(error.without_url()));
    let failure = Failure { status: None, code: code.to_owned(), detail };
    CallFailure { failure, outcome: Some(outcome.to_owned()) }
}

fn parse_answer(query: &Query, bytes: &[u8]) -> Result<(Answer, String), Failure> {
    let ReadBody { version, stale, session, row, next, digest, .. } = parse(bytes)?;
    let mut answer = Answer { version, stale, rows: Vec::new(), next, digest: None };
    match query {
        Query::Get(_) => answer.rows.push(row),
        Query::Batch(_) | Query::Scan(_) => answer.rows = parse::<RowsField<_>>(bytes)?.rows,
        Query::Digest => {
            let digest = digest.ok_or_else(|| malformed(StatusCode::OK, "no digest", bytes))?;
            answer.digest = Some(Digest { digest, rows: parse::<RowsField<_>>(bytes)?.rows });
        }
    }
    Ok((answer, session))
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body)
        .map_err(|error| malformed(StatusCode::OK, &error.to_string(), body))
}

fn malformed(status: StatusCode, why: &str, body: &[u8]) -> Failure {
    let detail = format!("{why}: {}", String::from_utf8_lossy(body));
    Failure { status: Some(status.as_u16()), code: "malformed".to_owned(), detail }
}
