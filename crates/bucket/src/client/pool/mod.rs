//! The HTTP client for the store, which keeps connections ready before requests need them.
//!
//! Far from the store, connections differ in latency. A new one needs two round trips for TCP and
//! TLS,
//! and several more for a large answer while TCP's congestion window grows. S3 closes each one
//! after 100 requests or 20 s of silence, so new ones are needed all the time. A write is visible
//! only when the last replica has it, so an ordinary pool would delay nearly every write. A window
//! may also shrink again while its connection is idle.
//!
//! - `class` sorts requests into classes, each with its own connections.
//! - `group` decides which connection a request gets, and when to open, warm up or close one.
//! - `connection_state` estimates a connection's state, and `warm_up` raises its congestion window.
//! - `estimates` learns the store's distance, limits and health, and `budget` limits new
//!   connections.
//! - `descriptors` keeps the connections within the limit on open files.
//! - `host` carries out those decisions, with the connections that `dial` and `tcp` open.
//! - `exchange` runs one request, to its end even if the caller stops waiting, and
//!   `request_body` reports the progress of its upload.
//! - `answer` decides whether an answer is the store's, and `failures` closes connections that
//!   keep giving errors.
//! - `redirect` sends a request on to another address.
//! - `user_file` adapts all this to a file that is no part of a database.

mod answer;
mod budget;
mod class;
mod connection_state;
mod descriptors;
mod dial;
mod estimates;
mod exchange;
mod failures;
mod group;
mod host;
mod redirect;
mod request_body;
mod tcp;
#[cfg(test)]
mod tests;
mod user_file;
mod warm_up;

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use http::StatusCode;
use http::header::DATE;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::answer::Verdict;
pub(super) use self::class::PoolClass;
pub(super) use self::descriptors::Descriptors;
use self::dial::{DialOptions, Dialer};
use self::host::HostPool;
use self::user_file::UserFileClient;
use super::counters::Counters;
use super::credentials::CredentialFlags;
use super::signer::Signer;
use crate::{ObjectKey, StoreClock};

/// The most hosts to which connections are kept: the store, and those that it has redirected to.
const MAX_HOSTS: usize = 8;

/// How many connections the process may have for the log that the slot `key` is in.
pub(super) fn connections_for(key: ObjectKey) -> usize {
    let class = if let ObjectKey::Tide(..) = key { PoolClass::Tide } else { PoolClass::Segment };
    descriptors::share(class, descriptors::open_file_limit())
}

/// Marks a PUT that races others with the same body. Nobody waits for it in particular, so it is
/// sent on a connection whose upload window is still too small, which widens that window.
#[derive(Clone, Copy)]
pub(super) struct SpareUpload;

/// Marks a HEAD whose sender concludes nothing from a 404, so that one needs no error code.
#[derive(Clone, Copy)]
pub(super) struct ExpectsObject;

/// What the HTTP client of a store shares with the layers above it.
#[derive(Clone)]
pub(super) struct PoolContext {
    /// Gets the dates of the answers.
    pub clock: StoreClock,
    /// Is told of rejections.
    pub credentials: Arc<CredentialFlags>,
    pub counters: Arc<Counters>,
    pub descriptors: Arc<Descriptors>,
    /// Absent if `object_store` signs the requests.
    pub signer: Option<Arc<Signer>>,
}

/// Makes the HTTP clients that `object_store` asks for.
#[derive(Debug)]
pub(super) enum Connector {
    /// For the store, with Tidemark's pool. Every request must be safe to send twice, and have its
    /// own timeout.
    Pooled(PoolContext),
    /// The same for a user's file, whose requests have no timeouts of their own.
    UserFile { context: PoolContext, accepts_gzip: bool },
    /// For the source of credentials: the client of `object_store`, which is not built until it is
    /// used.
    Standard,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let context = match self {
            Self::Pooled(context) | Self::UserFile { context, .. } => context.clone(),
            Self::Standard => return Ok(HttpClient::new(Lazy(options.clone(), OnceLock::new()))),
        };
        let invalid = |source| object_store::Error::Generic { store: "HTTP client", source };
        let options = DialOptions::parse(options).map_err(invalid)?;
        let client = Client { context, options, pools: Mutex::default() };
        Ok(match *self {
            Self::UserFile { accepts_gzip, .. } => {
                HttpClient::new(UserFileClient { client, accepts_gzip })
            }
            _ => HttpClient::new(client),
        })
    }
}

/// A client that is built when it is first used, since loading the system's certificates is slow.
#[derive(Debug)]
struct Lazy(ClientOptions, OnceLock<HttpClient>);

#[async_trait]
impl HttpService for Lazy {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Self(options, cell) = self;
        if cell.get().is_none() {
            let invalid = |error| HttpError::new(HttpErrorKind::InvalidRequest, error);
            cell.set(ReqwestConnector::default().connect(options).map_err(invalid)?).ok();
        }
        cell.get().expect("it was just set").execute(request).await
    }
}

struct Client {
    context: PoolContext,
    options: DialOptions,
    /// The first is the store's, whose address becomes known with the first request.
    pools: Mutex<Vec<Arc<HostPool>>>,
}

impl Client {
    fn pool(&self, uri: &http::Uri) -> Result<Arc<HostPool>, HttpError> {
        let mut pools = self.pools.lock();
        if let Some(pool) = pools.iter().find(|pool| pool.dialer.reaches(uri)) {
            return Ok(pool.clone());
        }
        let invalid = |error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error);
        let dialer = Dialer::new(uri, &self.options).map_err(invalid)?;
        let PoolContext { descriptors, counters, .. } = self.context.clone();
        if pools.len() == MAX_HOSTS {
            pools.remove(1);
        }
        let pool = HostPool::start(dialer, descriptors, counters);
        pools.push(pool.clone());
        Ok(pool)
    }

    async fn send(&self, mut request: HttpRequest) -> Result<(HttpResponse, Verdict), HttpError> {
        let (class, mut redirects) = (PoolClass::of(&request), 0);
        let signer = self.context.signer.as_ref();
        loop {
            if let Some(signer) = signer {
                signer.sign(&mut request).await?;
            }
            let (response, verdict) =
                exchange::send(&self.pool(request.uri())?, class, &request).await?;
            // S3 answers an expired token with 400, and the other stores with 401 or 403.
            if matches!(response.status().as_u16(), 400 | 401 | 403) {
                self.context.credentials.note_rejection();
            }
            if verdict == Verdict::Redirect
                && redirects < redirect::MAX_REDIRECTS
                && let Some(next) = redirect::follow(&request, response.headers(), signer.is_some())
            {
                (request, redirects) = (next, redirects + 1);
            } else {
                return Ok((response, verdict));
            }
        }
    }
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let sent = Instant::now();
        let (response, verdict) = self.send(request).await?;
        verdict.allow(&response)?;
        if let Some(seconds) = store_date(&response) {
            self.context.clock.observe(sent, seconds);
        }
        Ok(response)
    }
}

/// The Unix second in the `Date` of `response`, unless that is an error which a proxy may have
/// made.
fn store_date(response: &HttpResponse) -> Option<u64> {
    let status = response.status();
    let is_from_store =
        status.is_success() || matches!(status, StatusCode::NOT_MODIFIED | StatusCode::NOT_FOUND);
    let date = response.headers().get(DATE).filter(|_| is_from_store)?.to_str().ok()?;
    Some(httpdate::parse_http_date(date).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs())
}

impl fmt::Debug for PoolContext {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("PoolContext").finish_non_exhaustive()
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").finish_non_exhaustive()
    }
}
