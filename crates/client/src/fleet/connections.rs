//! The connections to the replicas.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, ClientBuilder};
use tokio::time::Instant;

use super::attempt::root_cause;
use crate::{Error, Options};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Below a replica's idle timeout, so that a replica never closes a connection while a write is
/// being sent.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Chooses the version of HTTP, and whether TLS can be used.
type Version = fn(ClientBuilder) -> ClientBuilder;

#[derive(Debug)]
pub(crate) struct Connections {
    /// HTTP/1.1, for a request that needs a connection to itself. A watch that is not being read
    /// would fill a shared connection's window, and a health check must not depend on an old
    /// connection.
    pub exclusive: reqwest::Client,
    /// For all other calls, unless [`Options::http1`] is set. With the time at which the pool was
    /// created.
    shared: Mutex<Option<(reqwest::Client, Instant)>>,
    version: Version,
}

impl Connections {
    pub fn new(replicas: &[String], options: &Options) -> Result<Self, Error> {
        // With TLS, the handshake chooses the version.
        let has_tls = replicas.iter().any(|url| url.starts_with("https:"));
        let (version, http1): (Version, Version) = match has_tls {
            true => (|it| it, ClientBuilder::http1_only),
            // Loading the system's certificates takes longer than all else in a shell's command.
            false => (
                |it| it.http2_prior_knowledge().tls_certs_only([]),
                |it| it.http1_only().tls_certs_only([]),
            ),
        };
        let shared = (!options.http1).then(|| pool(options, version)).transpose()?;
        let shared = Mutex::new(shared.map(|pool| (pool, Instant::now())));
        Ok(Self { exclusive: pool(options, http1)?, shared, version })
    }

    fn lock(&self) -> MutexGuard<'_, Option<(reqwest::Client, Instant)>> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn shared(&self) -> reqwest::Client {
        self.lock().as_ref().map_or(&self.exclusive, |(pool, _)| pool).clone()
    }

    /// Replaces the shared pool, because a request that was `sent` at that time got no answer. Its
    /// connection may be dead without any error, so later requests get new ones. Requests in flight
    /// keep their connections.
    pub fn renew(&self, sent: Instant, options: &Options) {
        if let Some(shared) = self.lock().as_mut().filter(|(_, created_at)| *created_at <= sent)
            && let Ok(pool) = pool(options, self.version)
        {
            *shared = (pool, Instant::now());
        }
    }
}

fn pool(options: &Options, version: Version) -> Result<reqwest::Client, Error> {
    let mut headers = HeaderMap::new();
    if let Some(token) = &options.token {
        let mut value = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| Error::Usage("a bearer token must be one line of text".into()))?;
        value.set_sensitive(true);
        headers.insert(AUTHORIZATION, value);
    }
    // The HTTP library must not send a request a second time, or to somewhere else.
    let mut builder = reqwest::Client::builder()
        .retry(reqwest::retry::never())
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy()
        .default_headers(headers)
        .pool_idle_timeout(IDLE_TIMEOUT)
        .connect_timeout(CONNECT_TIMEOUT.min(options.timeout));
    builder = version(builder);
    if let Some(pem) = &options.ca_pem {
        let roots = Certificate::from_pem_bundle(pem).ok().filter(|roots| !roots.is_empty());
        let not_pem = || Error::Usage("the certificates to trust are not in PEM form".into());
        builder = builder.tls_certs_only(roots.ok_or_else(not_pem)?);
    }
    let no_tls = |error| Error::Usage(format!("cannot set up TLS: {}", root_cause(&error)));
    builder.build().map_err(no_tls)
}
