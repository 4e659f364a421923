//! The standard HTTP client, for the requests to the store that the pool does not support.
//!
//! It is built here because the one in `object_store` follows every redirect. After a 303 it sends
//! a PUT again as a GET, and takes the answer for that of the PUT.

use std::error::Error;
use std::time::Duration;

use object_store::client::HttpClient;
use object_store::{ClientConfigKey as Key, ClientOptions};
use parking_lot::Mutex;
use reqwest::redirect::{Action, Attempt, Policy};
use reqwest::{Certificate, NoProxy, Proxy, StatusCode};
use tokio::time::Instant;

use super::answer::Verdict;
use super::dial::{DEFAULT_USER_AGENT, is_true};
use super::failures::Failures;

const MAX_REDIRECTS: usize = 4;
/// A request that is given up after this long counts as a failure of its connection.
const UNANSWERED_AFTER: Duration = Duration::from_secs(1);

pub type BuildError = Box<dyn Error + Send + Sync>;

/// A client that is built when it is needed, since loading the system's certificates is slow.
#[derive(Default)]
pub struct Standard(Mutex<Option<Built>>);

struct Built {
    client: HttpClient,
    failures: Failures,
}

impl Standard {
    pub fn client(&self, options: &ClientOptions) -> Result<HttpClient, BuildError> {
        let mut built = self.0.lock();
        if let Some(built) = &*built {
            return Ok(built.client.clone());
        }
        let (client, failures) = (build(options)?, Failures::default());
        Ok(built.insert(Built { client, failures }).client.clone())
    }

    /// To be called when a request is sent.
    pub fn pending(&self) -> Pending<'_> {
        Pending { standard: self, sent: Instant::now(), verdict: None }
    }
}

/// A request in flight. When it ends, the client is replaced if it keeps failing, which is the only
/// way to close its connections.
pub struct Pending<'a> {
    standard: &'a Standard,
    sent: Instant,
    verdict: Option<Verdict>,
}

impl Pending<'_> {
    pub fn answered(mut self, verdict: Verdict) {
        self.verdict = Some(verdict);
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        // An HTTP/2 connection outlives the requests that time out on it.
        let unanswered = (self.sent.elapsed() >= UNANSWERED_AFTER).then_some(Verdict::Failed);
        if let Some(verdict) = self.verdict.or(unanswered) {
            self.standard.0.lock().take_if(|it| it.failures.answered(verdict, Instant::now()));
        }
    }
}

fn build(options: &ClientOptions) -> Result<HttpClient, BuildError> {
    let text = |key| options.get_config_value(&key);
    let is_set = |key| text(key).is_some_and(|value| is_true(&value));
    let time = |key| text(key).map(|value| humantime::parse_duration(&value)).transpose();
    let number = |key| text(key).map(|value| value.parse::<u32>()).transpose();

    let mut builder = reqwest::Client::builder()
        .redirect(Policy::custom(on_redirect))
        .user_agent(text(Key::UserAgent).as_deref().unwrap_or(DEFAULT_USER_AGENT))
        .https_only(!is_set(Key::AllowHttp))
        .danger_accept_invalid_certs(is_set(Key::AllowInvalidCertificates))
        .http2_keep_alive_interval(time(Key::Http2KeepAliveInterval)?)
        .http2_keep_alive_while_idle(is_set(Key::Http2KeepAliveWhileIdle))
        .http2_max_frame_size(number(Key::Http2MaxFrameSize)?)
        .no_gzip()
        .no_brotli()
        .no_zstd()
        .no_deflate();
    type Setter = fn(reqwest::ClientBuilder, Duration) -> reqwest::ClientBuilder;
    let timeouts: [(Key, Setter); 4] = [
        (Key::ConnectTimeout, reqwest::ClientBuilder::connect_timeout),
        (Key::ReadTimeout, reqwest::ClientBuilder::read_timeout),
        (Key::PoolIdleTimeout, reqwest::ClientBuilder::pool_idle_timeout),
        (Key::Http2KeepAliveTimeout, reqwest::ClientBuilder::http2_keep_alive_timeout),
    ];
    for (key, set) in timeouts {
        if let Some(timeout) = time(key)? {
            builder = set(builder, timeout);
        }
    }
    if let Some(max) = number(Key::PoolMaxIdlePerHost)? {
        builder = builder.pool_max_idle_per_host(max as usize);
    }
    if is_set(Key::Http2Only) {
        builder = builder.http2_prior_knowledge();
    } else if is_set(Key::Http1Only) {
        builder = builder.http1_only();
    }
    if let Some(url) = text(Key::ProxyUrl) {
        let excludes = text(Key::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excludes));
        if let Some(pem) = text(Key::ProxyCaCertificate) {
            builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
        }
    }
    if is_set(Key::NoSystemCertificates) {
        builder = builder.tls_certs_only([]);
    }
    Ok(HttpClient::new(builder.build()?))
}

/// Follows a redirect only if it keeps the method and the body, and asks for the same thing.
fn on_redirect(attempt: Attempt<'_>) -> Action {
    let (from, to) = (&attempt.previous()[0], attempt.url());
    let keeps_method =
        matches!(attempt.status(), StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT);
    let is_same = to.path().ends_with(from.path()) && to.query() == from.query();
    if keeps_method && is_same && attempt.previous().len() <= MAX_REDIRECTS {
        attempt.follow()
    } else {
        attempt.stop()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_whose_requests_all_time_out_is_replaced() {
        let standard = Standard::default();
        standard.client(&ClientOptions::new().with_no_system_certificates(true)).unwrap();
        for (milliseconds, is_kept) in [(500, true), (4_000, false)] {
            for _ in 0..3 {
                let _pending = standard.pending();
                tokio::time::sleep(Duration::from_millis(milliseconds)).await;
            }
            assert_eq!(standard.0.lock().is_some(), is_kept);
        }
    }
}
