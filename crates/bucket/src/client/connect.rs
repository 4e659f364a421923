//! Building an S3, Google Cloud Storage or Azure client from a bucket's URL.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreScheme, RetryConfig};

use super::credentials::{CredentialFlags, refreshed};
use super::hedge::Sender;
use super::patience::Patience;
use super::pool::Connector;
use super::{Shared, address};
use crate::{Bucket, Env, Error, Result, StoreClock};

/// [`Bucket`] gives each request a timeout by its size, so the client's fixed timeout must be
/// longer.
const TIMEOUT: (ClientConfigKey, &str) = (ClientConfigKey::Timeout, "1h");

impl Bucket {
    /// The database at `url`, with the credentials in its cloud's usual environment variables.
    /// Sends nothing yet.
    pub fn connect(url: &str, env: Env) -> Result<Self> {
        Self::connect_through(None, url, env)
    }

    /// Like [`Bucket::connect`], but a `gateway` replaces the endpoint of an `s3://` URL.
    pub fn connect_through(gateway: Option<&str>, url: &str, env: Env) -> Result<Self> {
        let mut s3 = AmazonS3Builder::from_env();
        if let Some(gateway) = gateway {
            if !url.starts_with("s3://") {
                return Err(Error::Misconfigured("only an s3:// bucket has gateways".into()));
            }
            s3 = s3.with_config(AmazonS3ConfigKey::S3Endpoint, gateway);
        }
        Self::connect_with(s3, url, env)
    }

    pub(super) fn connect_with(s3: AmazonS3Builder, url: &str, env: Env) -> Result<Self> {
        check_endpoint(url, &s3)?;
        let (clock, lacks_pool) = (StoreClock::new(env.clone()), Arc::default());
        let sender = Sender::new(env.clone(), false);
        let store =
            open(url, s3, &env, &clock, &lacks_pool, &sender.credentials).map_err(|why| {
                Error::Misconfigured(format!(
                    "cannot use the bucket `{url}`: {why}. A bucket looks like s3://name/prefix, \
                 gs://name/prefix or az://container/prefix"
                ))
            })?;
        let (clock, url) = (Some(clock), Some(url.to_owned()));
        let shared = Shared {
            store,
            env,
            sender,
            clock,
            lacks_pool,
            is_http: true,
            url,
            sharing_replicas: 1.into(),
        };
        Ok(Self { shared: Arc::new(shared), database: Arc::default(), patience: Patience::Usual })
    }

    /// A client of the same database with connections of its own. They run on the threads of its
    /// first request, so they work while this client's threads are busy. It uses no gateway.
    pub fn with_own_connections(&self) -> Self {
        let connect = |url| Self::connect(url, self.env().clone()).ok();
        match self.shared.url.as_deref().and_then(connect) {
            Some(client) => Self { database: self.database.clone(), ..client },
            None => self.clone(),
        }
    }
}

/// With a malformed endpoint, or plain HTTP that is not allowed, `object_store` fails every request
/// with only "builder error".
fn check_endpoint(url: &str, s3: &AmazonS3Builder) -> Result<()> {
    let allow_http = ClientConfigKey::AllowHttp;
    let (endpoint, allowed, variable) = if url.starts_with("s3://") {
        let get = |key| s3.get_config_value(&key);
        let endpoint = get(AmazonS3ConfigKey::S3Endpoint).or(get(AmazonS3ConfigKey::Endpoint));
        (endpoint, get(AmazonS3ConfigKey::Client(allow_http)), "AWS_ALLOW_HTTP")
    } else if url.starts_with("az://") {
        let azure = MicrosoftAzureBuilder::from_env();
        let get = |key| azure.get_config_value(&key);
        (get(AzureConfigKey::Endpoint), get(AzureConfigKey::Client(allow_http)), "AZURE_ALLOW_HTTP")
    } else {
        return Ok(());
    };
    let Some(endpoint) = endpoint else { return Ok(()) };
    let why = match address::parse_whole(&endpoint) {
        Err(why) => format!("cannot use `{endpoint}` as the store's address: {why}"),
        Ok(parsed) => match parsed.scheme() {
            "http" if allowed.as_deref() == Some("false") => {
                format!("the store at {endpoint} has no TLS; use https, or set {variable}=true")
            }
            "http" | "https" => return Ok(()),
            _ => format!("the store's address `{endpoint}` must start with https:// or http://"),
        },
    };
    Err(Error::Misconfigured(why))
}

fn open(
    url: &str,
    s3: AmazonS3Builder,
    env: &Env,
    clock: &StoreClock,
    lacks_pool: &Arc<AtomicBool>,
    flags: &Arc<CredentialFlags>,
) -> Result<Arc<dyn ObjectStore>, Box<dyn std::error::Error>> {
    // The three builders have the same methods, but no trait in common.
    macro_rules! build {
        ($builder:expr, $key:ident) => {{
            let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
            let builder = $builder.with_url(url).with_retry(no_retries);
            // Building a store is the only way to get the source of its credentials.
            let standard = builder.clone().with_http_connector(Connector::Standard);
            let new_source = move || Ok(standard.clone().build()?.credentials().clone());
            let builder = builder
                .with_credentials(refreshed(Box::new(new_source), flags, env)?)
                .with_http_connector(Connector::Pooled(
                    clock.clone(),
                    lacks_pool.clone(),
                    flags.clone(),
                ))
                .with_config($key::Client(TIMEOUT.0), TIMEOUT.1);
            Box::new(builder.build()?)
        }};
    }
    let (scheme, prefix) = ObjectStoreScheme::parse(&address::parse_bucket(url)?)?;
    let store: Box<dyn ObjectStore> = match scheme {
        ObjectStoreScheme::AmazonS3 => build!(s3, AmazonS3ConfigKey),
        ObjectStoreScheme::GoogleCloudStorage => {
            build!(GoogleCloudStorageBuilder::from_env(), GoogleConfigKey)
        }
        ObjectStoreScheme::MicrosoftAzure => {
            build!(MicrosoftAzureBuilder::from_env(), AzureConfigKey)
        }
        _ => return Err("that kind of store has no compare-and-swap".into()),
    };
    Ok(Arc::new(PrefixStore::new(store, prefix)))
}
