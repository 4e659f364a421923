//! The list of replicas: which one to ask, and whether to ask again.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue, RETRY_AFTER};
use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};

use crate::{Code, Error, Options, WriteError};

/// A replica answers at its deadline, with an outcome. That is worth waiting a little longer for.
const GRACE: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Less than a replica keeps an idle connection, so that it never closes one under a write.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const READY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// Far longer than any session token or bookmark, and far shorter than a replica's limit on headers.
const MAX_TOKEN_LENGTH: usize = 1024;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// What all the sessions of one client share.
#[derive(Debug)]
pub(crate) struct Fleet {
    http: reqwest::Client,
    replicas: Vec<String>,
    current: AtomicUsize,
    options: Options,
}

/// Whether a request may be repeated when nobody knows what became of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Read,
    Write,
}

/// One try at one replica.
#[derive(Clone, Copy)]
pub(crate) struct Attempt<'a> {
    fleet: &'a Fleet,
    pub replica: usize,
}

/// Why an attempt failed.
pub(crate) struct Failure {
    pub error: Error,
    /// Whether it is certain that the request had no effect.
    refused: bool,
    retry_after: Duration,
}

impl Fleet {
    pub fn new(replicas: Vec<String>, options: Options) -> Result<Self, Error> {
        if replicas.is_empty() {
            return Err(Error::Usage("name at least one replica".into()));
        }
        let replicas = replicas.iter().map(|url| base_url(url)).collect::<Result<_, _>>()?;
        Ok(Self { http: connections(&options)?, replicas, current: AtomicUsize::new(0), options })
    }

    /// Goes round the replicas until an attempt succeeds, or until another would be useless or
    /// unsafe.
    pub async fn persist<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        kind: Kind,
        attempt: impl Fn(Attempt<'a>) -> F,
    ) -> Result<T, Failure> {
        self.persist_from(self.current(), kind, attempt).await
    }

    /// The replica at which calls start.
    pub fn current(&self) -> usize {
        self.current.load(Ordering::Relaxed)
    }

    /// As [`Self::persist`], starting at the replica `first`.
    pub async fn persist_from<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        first: usize,
        kind: Kind,
        attempt: impl Fn(Attempt<'a>) -> F,
    ) -> Result<T, Failure> {
        let began = Instant::now();
        let (mut made, mut pause) = (0, FIRST_PAUSE);
        loop {
            let replica = (first + made) % self.replicas.len();
            let this = Attempt { fleet: self, replica };
            let failure = match this.within_time(attempt(this)).await {
                Ok(value) => return Ok(value),
                Err(failure) if failure.error.is_transient() => failure,
                Err(failure) => return Err(failure),
            };
            if replica == self.current() && this.is_unfit(&failure.error).await {
                self.move_on_from(replica);
            }
            if kind == Kind::Write && !failure.refused {
                return Err(failure);
            }

            made += 1;
            let left = self.options.retry_for.saturating_sub(began.elapsed());
            if left.is_zero() && made >= self.replicas.len() {
                return Err(failure);
            }
            if made.is_multiple_of(self.replicas.len()) {
                // At random, so that the clients of a failed replica do not all return together.
                let jittered = pause.mul_f64(rand::random_range(0.5..1.0));
                sleep(jittered.max(failure.retry_after).min(left)).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        }
    }

    /// Starts later calls at the next replica, unless another session has moved on already.
    fn move_on_from(&self, replica: usize) {
        let next = (replica + 1) % self.replicas.len();
        self.current.compare_exchange(replica, next, Ordering::Relaxed, Ordering::Relaxed).ok();
    }
}

impl Attempt<'_> {
    /// A request for `path` on this replica, within a session.
    pub fn request(self, method: Method, path: &str, session: Option<&str>) -> RequestBuilder {
        let request = self.fleet.http.request(method, self.url() + path);
        let request = request.query(&[("timeout_ms", self.fleet.options.timeout.as_millis())]);
        match session {
            Some(token) => request.header("Tidemark-Session", token),
            None => request,
        }
    }

    /// Sends the request, and returns the answer if it is a success.
    pub async fn send(self, request: RequestBuilder) -> Result<Response, Failure> {
        match request.send().await {
            Ok(response) if response.status().is_success() => Ok(response),
            Ok(response) => Err(self.read_problem(response).await),
            Err(error) if error.is_builder() => {
                Err(Failure::unsent(Error::Usage(format!("bad request: {}", root_cause(&error)))))
            }
            Err(error) if error.is_connect() => {
                let (replica, why) = (self.url(), root_cause(&error));
                Err(Failure::unsent(Error::Unreachable { replica, why }))
            }
            Err(error) => Err(self.broken(&error)),
        }
    }

    /// The connection or the answer broke, after the request may have arrived.
    pub fn broken(self, error: &dyn std::error::Error) -> Failure {
        self.unanswered(root_cause(error))
    }

    fn unanswered(self, why: String) -> Failure {
        let error = Error::Unanswered { replica: self.url(), why };
        Failure { error, refused: false, retry_after: Duration::ZERO }
    }

    /// Whether `error` shows that every session should leave this replica.
    ///
    /// One request can cause some errors by itself, for example with a forged session token. Those
    /// count only if the replica also says that it is not ready.
    async fn is_unfit(self, error: &Error) -> bool {
        match error.code() {
            None | Some(Code::NotReady | Code::BucketUnreachable) => true,
            Some(Code::Overloaded) => false,
            Some(_) if self.fleet.replicas.len() == 1 => false,
            Some(_) => {
                let ready =
                    self.fleet.http.get(self.url() + "/readyz").timeout(READY_CHECK_TIMEOUT);
                !ready.send().await.is_ok_and(|answer| answer.status().is_success())
            }
        }
    }

    async fn within_time<T>(
        self,
        exchange: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let limit = self.fleet.options.timeout.saturating_add(GRACE);
        let silence = |_| Err(self.unanswered(format!("nothing came for {limit:?}")));
        timeout(limit, exchange).await.unwrap_or_else(silence)
    }

    async fn read_problem(self, response: Response) -> Failure {
        #[derive(Deserialize)]
        struct Problem {
            code: Code,
            detail: String,
            outcome: Option<String>,
        }
        let (status, retry_after) = (response.status(), retry_after(&response));
        // Only a replica's own word makes a write refused. A proxy's 502 proves nothing.
        let Ok(Problem { code, detail, outcome }) = response.json().await else {
            return self.unanswered(format!("something else answered {status}"));
        };
        let error = Error::Answered { replica: self.url(), code, detail };
        Failure { error, refused: outcome.as_deref() == Some("refused"), retry_after }
    }

    fn url(self) -> String {
        self.fleet.replicas[self.replica].clone()
    }
}

impl Failure {
    pub fn unsent(error: Error) -> Self {
        Self { error, refused: true, retry_after: Duration::ZERO }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        failure.error
    }
}

impl From<Failure> for WriteError {
    fn from(failure: Failure) -> Self {
        if failure.refused { Self::Refused(failure.error) } else { Self::Unknown(failure.error) }
    }
}

/// A header that is too long breaks the connection, which would look like a failed replica.
pub(crate) fn check_token(token: Option<&str>) -> Result<(), Error> {
    if token.is_some_and(|token| token.len() > MAX_TOKEN_LENGTH) {
        return Err(Error::Usage("this is too long to be a session token or a bookmark".into()));
    }
    Ok(())
}

fn base_url(text: &str) -> Result<String, Error> {
    match Url::parse(text) {
        Ok(url) if matches!(url.scheme(), "http" | "https") => {
            Ok(url.as_str().trim_end_matches('/').into())
        }
        _ => Err(Error::Usage(format!("`{text}` is not a URL such as http://127.0.0.1:7400"))),
    }
}

fn connections(options: &Options) -> Result<reqwest::Client, Error> {
    let mut headers = HeaderMap::new();
    if let Some(token) = &options.token {
        let mut value = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| Error::Usage("a bearer token must be one line of text".into()))?;
        value.set_sensitive(true);
        headers.insert(AUTHORIZATION, value);
    }
    // Nothing beneath this crate may send a request a second time, or to somewhere else.
    let mut builder = reqwest::Client::builder()
        .retry(reqwest::retry::never())
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy()
        .default_headers(headers)
        .pool_idle_timeout(IDLE_TIMEOUT)
        .connect_timeout(CONNECT_TIMEOUT.min(options.timeout));
    if let Some(pem) = &options.ca_pem {
        let roots = Certificate::from_pem_bundle(pem).ok().filter(|roots| !roots.is_empty());
        let not_pem = || Error::Usage("the certificates to trust are not in PEM form".into());
        builder = builder.tls_certs_only(roots.ok_or_else(not_pem)?);
    }
    let no_tls = |error| Error::Usage(format!("cannot set up TLS: {}", root_cause(&error)));
    builder.build().map_err(no_tls)
}

fn retry_after(response: &Response) -> Duration {
    let seconds = || response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok();
    Duration::from_secs(seconds().unwrap_or(0))
}

/// The outer errors only say that a request failed. The innermost says why.
fn root_cause(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
