//! One request to one replica, and why it failed.

use std::time::Duration;

use hyper_util::client::legacy::connect::HttpInfo;
use reqwest::header::RETRY_AFTER;
use reqwest::{Method, Request, RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use tidemark_api::{CONNECTION_HEADER, Outcome, connection_id};
use tidemark_retry::{Condition, Setback};
use tokio::time::{Instant, timeout};

use super::Fleet;
use crate::keys::Hints;
use crate::{Code, Error};

/// Added to the timeout. A replica answers at its deadline with an outcome, which is worth the
/// wait.
const RESPONSE_MARGIN: Duration = Duration::from_secs(1);
/// A replica's limit on the URL and headers. Far beyond it, HTTP/2 closes the connection, which
/// would look like a failed replica.
const MAX_HEAD_SIZE: usize = 64 << 10;

/// One request to one replica.
#[derive(Clone, Copy)]
pub(crate) struct Attempt<'a> {
    pub(super) fleet: &'a Fleet,
    pub replica: usize,
    /// The time that the replica is given.
    pub(super) timeout: Duration,
    /// When the whole call must end.
    pub(super) deadline: Option<Instant>,
}

/// Why an attempt failed.
pub(crate) struct Failure {
    pub error: Error,
    /// Whether the request was refused, or never sent.
    pub refused: bool,
    /// Whether a proxy may have sent it before, with another outcome.
    pub may_be_repeat: bool,
    /// Whether every other attempt would fail in the same way.
    pub is_final: bool,
    /// Whether the call must go on even if the client fails fast.
    pub needs_retry: bool,
    /// Whether the replica at this URL will lack the call's index for as long as it runs.
    pub lacks_index: bool,
    pub hints: Hints,
    /// The session's next token, if the failure says something about the data.
    pub session: Option<Box<str>>,
    retry_after: Duration,
    shedding: bool,
}

impl Attempt<'_> {
    /// A request for `path` on this replica, within a session.
    pub fn request(self, method: Method, path: &str, session: Option<&str>) -> RequestBuilder {
        self.with_timeout_and_session(
            self.fleet.connections.shared().request(method, self.url() + path),
            session,
        )
    }

    /// A GET whose answer is a stream, and so has a connection to itself.
    pub fn stream(self, path: &str, session: Option<&str>) -> RequestBuilder {
        self.with_timeout_and_session(
            self.fleet.connections.exclusive.get(self.url() + path),
            session,
        )
    }

    fn with_timeout_and_session(
        self,
        request: RequestBuilder,
        session: Option<&str>,
    ) -> RequestBuilder {
        let request = request.query(&[("timeout_ms", self.timeout.as_millis())]);
        match session {
            Some(token) => request.header("Tidemark-Session", token),
            None => request,
        }
    }

    /// Sends the request, and returns the answer if it is a success.
    pub async fn send(self, request: RequestBuilder) -> Result<Response, Failure> {
        let bad_request = |why| Failure::unsent(Error::Usage(format!("bad request: {why}")));
        let (connections, request) = request.build_split();
        let request = request.map_err(|error| bad_request(root_cause(&error)))?;
        if self.head_size(&request) > MAX_HEAD_SIZE {
            return Err(bad_request("the URL and headers may have 64 KiB".into()));
        }
        // A short timeout is for failing over from a paused replica, so it does not cover a long
        // body.
        let limit = match self.timeout < self.fleet.options.timeout {
            true => self.timeout + RESPONSE_MARGIN.min(self.timeout / 4),
            false => Duration::MAX,
        };
        match timeout(limit, connections.execute(request))
            .await
            .map_err(|_| self.timed_out(limit))?
        {
            Ok(response) if response.status().is_success() => Ok(response),
            Ok(response) => Err(self.read_problem(response).await),
            Err(error) if error.is_builder() => Err(bad_request(root_cause(&error))),
            Err(error) if error.is_connect() => {
                let (replica, why) = (self.url(), root_cause(&error));
                Err(Failure::unsent(Error::Unreachable { replica, why }))
            }
            Err(error) => Err(self.broken(&error)),
        }
    }

    fn head_size(self, request: &Request) -> usize {
        let headers: usize = request.headers().values().map(|value| value.len()).sum();
        let token = self.fleet.options.token.as_ref().map_or(0, String::len);
        request.url().as_str().len() + headers + token
    }

    /// The connection or the answer broke, after the request may have arrived.
    pub fn broken(self, error: &dyn std::error::Error) -> Failure {
        self.unanswered(root_cause(error))
    }

    fn unanswered(self, why: String) -> Failure {
        Failure {
            refused: false,
            ..Failure::unsent(Error::Unanswered { replica: self.url(), why })
        }
    }

    fn timed_out(self, limit: Duration) -> Failure {
        self.unanswered(format!("nothing came for {limit:?}"))
    }

    /// The replica's condition, if `error` shows that every session should leave it.
    ///
    /// One request can cause some errors by itself, for example with a forged session token. Those
    /// count only if the replica also says that it is not ready.
    pub(super) async fn condition_after(self, error: &Error) -> Option<Condition> {
        let is_degraded = match error.code() {
            None => return Some(Condition::Unresponsive),
            Some(Code::NotReady | Code::BucketUnreachable) => true,
            Some(Code::Overloaded | Code::Contended) => false,
            Some(_) => self.fleet.replicas.len() > 1 && !self.fleet.is_ready(self.replica).await,
        };
        is_degraded.then_some(Condition::Degraded)
    }

    pub(super) async fn with_timeout<T>(
        self,
        exchange: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let limit = self.fleet.options.timeout.saturating_add(RESPONSE_MARGIN);
        let limit = self.deadline.map_or(limit, |at| limit.min(at - Instant::now()));
        timeout(limit, exchange).await.unwrap_or_else(|_| Err(self.timed_out(limit)))
    }

    async fn read_problem(self, response: Response) -> Failure {
        #[derive(Deserialize)]
        struct Problem {
            code: Code,
            detail: String,
            outcome: Option<Outcome>,
            session: Option<Box<str>>,
            index: Option<usize>,
            tide: Option<u64>,
            #[serde(default)]
            shedding: bool,
            #[serde(default)]
            deleted: bool,
            no_index: Option<String>,
            #[serde(flatten)]
            hints: Hints,
        }
        let (status, retry_after) = (response.status(), retry_after(&response));
        let connection = own_connection(&response);
        let named = response.headers().get(CONNECTION_HEADER);
        // An answer that names this very connection shows that the request was sent only once.
        let is_direct = named.zip(connection.as_ref()).is_some_and(|(named, own)| named == own);
        // Only a replica's own answer makes a write refused. A proxy's 502 proves nothing.
        let Ok(Problem {
            code,
            detail,
            outcome,
            session,
            index,
            tide,
            shedding,
            deleted,
            no_index,
            hints,
        }) = response.json().await
        else {
            return self.bare_status(status);
        };
        let code = if deleted { Code::RowDeleted } else { code };
        let error = match (code, index.zip(tide)) {
            (Code::ConditionFailed, Some((index, tide))) => Error::ConditionFailed { index, tide },
            _ => Error::Answered { replica: self.url(), code, detail },
        };
        let refused = outcome == Some(Outcome::Refused);
        // Every replica rejects such a request, before it looks at the key and adds its clock.
        let is_malformed = matches!(code, Code::Invalid | Code::TooLarge) && hints.clock.is_none();
        let (may_be_repeat, unsent) = (!is_direct && !is_malformed, Failure::unsent(error));
        let lacks_index = no_index.is_some() && no_index == connection;
        Failure {
            refused,
            may_be_repeat,
            lacks_index,
            hints,
            session,
            retry_after,
            shedding,
            ..unsent
        }
    }

    /// The failure for an error that a proxy or the HTTP/2 layer has answered with.
    fn bare_status(self, status: StatusCode) -> Failure {
        match status {
            // The fault lies with this request, so it is not repeated, and moves no session.
            StatusCode::PAYLOAD_TOO_LARGE
            | StatusCode::URI_TOO_LONG
            | StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE => {
                let (replica, detail) = (self.url(), status.to_string());
                let error = Error::Answered { replica, code: Code::TooLarge, detail };
                Failure { refused: false, ..Failure::unsent(error) }
            }
            _ => self.unanswered(format!("something else answered {status}")),
        }
    }

    fn url(self) -> String {
        self.fleet.replicas[self.replica].clone()
    }
}

impl Failure {
    pub fn unsent(error: Error) -> Self {
        let (is_final, hints) = (!error.is_transient(), Hints::default());
        Self {
            error,
            refused: true,
            may_be_repeat: false,
            is_final,
            needs_retry: false,
            lacks_index: false,
            hints,
            session: None,
            retry_after: Duration::ZERO,
            shedding: false,
        }
    }

    pub(super) fn setback(&self) -> Setback {
        let is_overloaded = self.error.code() == Some(Code::Overloaded);
        Setback {
            is_overloaded,
            is_shedding: self.shedding,
            retry_after: self.retry_after,
            needs_retry: self.needs_retry,
        }
    }
}

/// The [`connection_id`] of the connection on which `response` came.
fn own_connection(response: &Response) -> Option<String> {
    let ends = response.extensions().get::<HttpInfo>()?;
    Some(connection_id(ends.local_addr(), ends.remote_addr()))
}

fn retry_after(response: &Response) -> Duration {
    let seconds = || response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok();
    Duration::from_secs(seconds().unwrap_or(0))
}

/// The outer errors only say that a request failed. The innermost says why.
pub(super) fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
