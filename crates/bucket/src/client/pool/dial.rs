//! Opening a connection: DNS, TCP, TLS and HTTP/1.1.

use std::error::Error;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use futures::FutureExt;
use http::header::{HOST, USER_AGENT};
use http::uri::{PathAndQuery, Scheme};
use http::{HeaderValue, Uri};
use hyper::client::conn::http1;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::rt::TokioIo;
use object_store::client::HttpRequest;
use object_store::{ClientConfigKey, ClientOptions};
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::net::TcpStream;
use tower_service::Service;

use super::descriptors::Descriptor;
use super::request_body::RequestBody;
use super::tcp::TcpConnector;
use crate::client::signer;

pub const DEFAULT_USER_AGENT: &str = concat!("tidemark/", env!("CARGO_PKG_VERSION"));
const DEFAULT_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The most that a connection reads at once. It keeps its buffer while it is idle, and a process
/// may have over a thousand connections.
const MAX_BUFFER: usize = 32 << 10;

pub type DialError = Box<dyn Error + Send + Sync>;

/// Opens connections to one host.
pub struct Dialer {
    origin: Uri,
    host: HeaderValue,
    user_agent: HeaderValue,
    timeout: Duration,
    connector: HttpsConnector<TcpConnector>,
}

impl Dialer {
    /// For the scheme, host and port of `uri`.
    pub fn new(uri: &Uri, options: &ClientOptions) -> Result<Self, DialError> {
        let option = |key| options.get_config_value(&key);
        let tls = ClientConfig::builder_with_provider(Arc::new(
            rustls::crypto::aws_lc_rs::default_provider(),
        ))
        .with_safe_default_protocol_versions()?;
        let tls = if uri.scheme() == Some(&Scheme::HTTPS) {
            tls.with_platform_verifier()?
        } else if option(ClientConfigKey::AllowHttp).is_some_and(|value| is_true(&value)) {
            tls.with_root_certificates(RootCertStore::empty())
        } else {
            return Err("plain HTTP is not allowed".into());
        };
        let timeout = option(ClientConfigKey::ConnectTimeout)
            .map_or(Ok(DEFAULT_CONNECT_TIMEOUT), |text| humantime::parse_duration(&text))?;

        let user_agent = option(ClientConfigKey::UserAgent);
        Ok(Self {
            origin: uri.clone(),
            host: signer::host(uri).parse()?,
            user_agent: user_agent.as_deref().unwrap_or(DEFAULT_USER_AGENT).parse()?,
            timeout,
            connector: (TcpConnector::new(timeout), tls.with_no_client_auth()).into(),
        })
    }

    pub fn reaches(&self, uri: &Uri) -> bool {
        uri.scheme() == self.origin.scheme() && uri.authority() == self.origin.authority()
    }

    /// A copy of `request` in the form that is sent on a connection.
    pub fn prepare(&self, request: &HttpRequest) -> http::Request<RequestBody> {
        let mut request = request.clone();
        let path = request.uri().path_and_query().cloned();
        *request.uri_mut() = path.unwrap_or(PathAndQuery::from_static("/")).into();
        request.headers_mut().entry(HOST).or_insert_with(|| self.host.clone());
        request.headers_mut().entry(USER_AGENT).or_insert_with(|| self.user_agent.clone());
        request.map(RequestBody::new)
    }

    pub fn dial(
        &self,
        descriptor: Descriptor,
    ) -> impl Future<Output = Result<Connection, DialError>> + use<> {
        let (mut connector, origin) = (self.connector.clone(), self.origin.clone());
        let timeout = self.timeout;
        async move {
            let stream = tokio::time::timeout(timeout, connector.call(origin))
                .await
                .map_err(|_| format!("no connection in {timeout:?}"))??;
            let (sender, driver) =
                http1::Builder::new().max_buf_size(MAX_BUFFER).handshake(stream).await?;
            Ok(Connection { sender, driver: Some(Box::new(driver)), _descriptor: descriptor })
        }
    }
}

/// The spellings that `object_store` accepts.
pub fn is_true(value: &str) -> bool {
    ["1", "true", "on", "yes", "y"].iter().any(|word| value.eq_ignore_ascii_case(word))
}

type Driver = http1::Connection<MaybeHttpsStream<TokioIo<TcpStream>>, RequestBody>;

/// An open connection. It has no task of its own: the request that uses it also does its I/O, which
/// saves two switches between tasks for each request.
pub struct Connection {
    pub sender: http1::SendRequest<RequestBody>,
    /// `None` once the connection is closed.
    driver: Option<Box<Driver>>,
    _descriptor: Descriptor,
}

impl Connection {
    /// Reads and writes what the socket allows. A failure is reported to the request in progress.
    pub fn drive(&mut self, context: &mut Context<'_>) {
        if self.driver.as_mut().is_some_and(|driver| driver.poll_unpin(context).is_ready()) {
            self.driver = None;
        }
    }

    /// Whether the connection is open and has no request in progress.
    pub fn is_reusable(&mut self) -> bool {
        self.drive(&mut Context::from_waker(Waker::noop()));
        self.driver.is_some() && self.sender.is_ready()
    }
}
