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
//! - `host` carries out those decisions, with the connections that `dial` and `tcp` open.
//! - `exchange` runs one request, to its end even if the caller stops waiting.
//!
//! Whatever this client does not support (proxies, HTTP/2, unusual certificate settings, redirects)
//! goes to the standard client of `object_store`. Either way, the date of each answer is noted.

mod budget;
mod class;
mod connection_state;
mod dial;
mod estimates;
mod exchange;
mod group;
mod host;
mod tcp;
#[cfg(test)]
mod tests;
mod warm_up;

use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use http::StatusCode;
use http::header::{DATE, LOCATION};
use hyper_util::client::proxy::matcher::Matcher;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use tokio::time::Instant;

use self::class::PoolClass;
use self::dial::Dialer;
use self::host::HostPool;
use crate::StoreClock;

/// The pool is used only if each of these options has its default value.
const UNSUPPORTED_OPTIONS: [ClientConfigKey; 6] = [
    ClientConfigKey::AllowInvalidCertificates,
    ClientConfigKey::Http1Only,
    ClientConfigKey::Http2Only,
    ClientConfigKey::NoSystemCertificates,
    ClientConfigKey::ProxyUrl,
    ClientConfigKey::ReadTimeout,
];

/// Makes the HTTP clients that `object_store` asks for.
#[derive(Debug)]
pub(super) enum Connector {
    /// For the store, with Tidemark's pool. Every request must be safe to send twice, and have its
    /// own timeout. The dates of the answers go to the clock. The flag is set if the pool turns out
    /// not to be usable.
    Pooled(StoreClock, Arc<AtomicBool>),
    /// For the source of credentials: the standard client, which is not built until it is used.
    Standard,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let defaults = ClientOptions::default();
        let is_default = |key| options.get_config_value(key) == defaults.get_config_value(key);
        let supported = UNSUPPORTED_OPTIONS.iter().all(is_default);
        let (clock, lacks_pool) = match self {
            Self::Pooled(clock, lacks_pool) => (Some(clock.clone()), lacks_pool.clone()),
            Self::Standard => (None, Arc::default()),
        };
        let client = Client {
            clock,
            lacks_pool,
            options: options.clone(),
            pool: OnceLock::new(),
            standard: Default::default(),
        };
        if !supported {
            // A mistake in these options is reported now, and not by every request.
            client.standard(PoolClass::Other)?;
        }
        if !supported || matches!(self, Self::Standard) {
            client.pool.get_or_init(|| None);
        }
        Ok(HttpClient::new(client))
    }
}

struct Client {
    clock: Option<StoreClock>,
    lacks_pool: Arc<AtomicBool>,
    options: ClientOptions,
    /// The pool for the host of the first request, which is how the store's address becomes known.
    pool: OnceLock<Option<Arc<HostPool>>>,
    /// A standard client for each class. Building one loads the system's certificates, which is
    /// slow.
    standard: [OnceLock<HttpClient>; PoolClass::ALL.len()],
}

impl Client {
    fn pool(&self, uri: &http::Uri) -> Option<&Arc<HostPool>> {
        let start = || {
            if Matcher::from_system().intercept(uri).is_some() {
                return None;
            }
            // The standard client fails for the same reason, and reports it to the caller.
            let dialer = Dialer::new(uri, &self.options).inspect_err(
                |error| tracing::warn!(%error, "cannot keep connections to the store"),
            );
            dialer.ok().map(HostPool::start)
        };
        self.pool.get_or_init(start).as_ref().filter(|pool| pool.dialer.reaches(uri))
    }

    fn standard(&self, class: PoolClass) -> object_store::Result<&HttpClient> {
        let cell = &self.standard[class as usize];
        if let Some(client) = cell.get() {
            return Ok(client);
        }
        let client = ReqwestConnector::default().connect(&self.options)?;
        Ok(cell.get_or_init(|| client))
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let class = PoolClass::of(&request);
        if let Some(pool) = self.pool(request.uri()) {
            let response = exchange::send(pool, class, &request).await?;
            if !(response.status().is_redirection() && response.headers().contains_key(LOCATION)) {
                return Ok(response);
            }
        } else {
            self.lacks_pool.store(true, Ordering::Relaxed);
        }
        let invalid = |error| HttpError::new(HttpErrorKind::InvalidRequest, error);
        self.standard(class).map_err(invalid)?.execute(request).await
    }
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let sent = Instant::now();
        let response = self.send(request).await?;
        if let Some(clock) = &self.clock
            && let Some(seconds) = store_date(&response)
        {
            clock.observe(sent, seconds);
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

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").finish_non_exhaustive()
    }
}
