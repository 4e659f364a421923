//! Building an S3, Google Cloud Storage or Azure client from a bucket's URL.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredentialProvider};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreScheme, RetryConfig};
use parking_lot::Mutex;
use url::Url;

use super::counters::Counters;
use super::credentials::{Credentials, with_retries};
use super::direct::{DirectConnector, DirectReads};
use super::express::DirectoryBucket;
use super::hedge::Sender;
use super::pool::{Connector, Descriptors, PoolContext};
use super::signer::{Scheme, Signer};
use super::variables::Variables;
use super::{Shared, urls};
use crate::format::PlaceInfo;
use crate::{Address, Bucket, Env, Error, Result, StoreClock};

/// [`Bucket`] gives each request a timeout by its size, so the client's fixed timeout must be
/// longer.
const TIMEOUT: (ClientConfigKey, &str) = (ClientConfigKey::Timeout, "1h");

/// The credentials of a database's buckets, by the name and the URL of their place.
type CredentialsByPlace = Mutex<BTreeMap<(Option<String>, String), Arc<Credentials>>>;

/// What the clients of one bucket share.
#[derive(Clone)]
pub(super) struct Resources {
    counters: Arc<Counters>,
    descriptors: Arc<Descriptors>,
    credentials: Arc<CredentialsByPlace>,
}

impl Resources {
    fn new(
        address: &Address,
        descriptors: Arc<Descriptors>,
        credentials: Arc<CredentialsByPlace>,
    ) -> Self {
        Self {
            counters: Arc::new(Counters::new(address.place.as_deref())),
            descriptors,
            credentials,
        }
    }

    pub fn of_home(address: &Address) -> Self {
        Self::new(address, Descriptors::of_home(), Arc::default())
    }

    fn context(&self, credentials: &Credentials, env: &Env) -> PoolContext {
        PoolContext {
            clock: StoreClock::new(env.clone()),
            credentials: credentials.flags.clone(),
            counters: self.counters.clone(),
            descriptors: self.descriptors.clone(),
            signer: None,
        }
    }
}

impl Bucket {
    /// The database at `url`, with the credentials in its cloud's usual environment variables.
    /// Sends nothing yet.
    pub fn connect(url: &str, env: Env) -> Result<Self> {
        Self::connect_to(&Address { place: None, url: url.into() }, env)
    }

    /// Like [`Bucket::connect`], but the variables of the address's place override the usual ones.
    pub fn connect_to(address: &Address, env: Env) -> Result<Self> {
        Self::connect_with(&address.variables(), address, Resources::of_home(address), env)
    }

    /// Like [`Bucket::connect_to`], but `gateway` replaces the endpoint of an `s3://` URL.
    pub fn connect_through(gateway: &str, address: &Address, env: Env) -> Result<Self> {
        if !address.url.starts_with("s3://") {
            return Err(Error::Misconfigured("only an s3:// bucket has gateways".into()));
        }
        let mut variables = address.variables();
        variables.set("AWS_ENDPOINT_URL_S3", gateway);
        Self::connect_with(&variables, address, Resources::of_home(address), env)
    }

    /// A client of another `place`. It shares no connections, measurements, clock or open files
    /// with this one. Fails unless this client too was made from a URL.
    pub fn connect_to_place(&self, place: &PlaceInfo) -> Result<Self> {
        place.check().map_err(Error::Misconfigured)?;
        let Some((_, own)) = &self.shared.origin else {
            return Err(Error::Misconfigured("this process was given only one store".into()));
        };
        let (address, env) = (Address::from(place), self.env().clone());
        let client = Self::connect_with(
            &address.variables(),
            &address,
            Resources::new(&address, Descriptors::of_mirror(), own.credentials.clone()),
            env,
        )?;
        let is_patient = self.shared.sender.retries_while_throttled();
        Ok(if is_patient { client.retrying_while_throttled() } else { client })
    }

    /// Lets a client from [`Self::connect_to_place`] open as many connections as a quorum's place needs.
    pub fn widen_for_quorum(&self) {
        self.shared.origin.iter().for_each(|(_, resources)| resources.descriptors.join_quorum());
    }

    pub(super) fn connect_with(
        variables: &Variables,
        address: &Address,
        resources: Resources,
        env: Env,
    ) -> Result<Self> {
        let url = &address.url;
        check_endpoint(url, variables)?;
        let place = (address.place.clone(), url.clone());
        let credentials = resources.credentials.lock().entry(place).or_default().clone();
        let mut sender = Sender::new(env.clone(), Some(resources.counters.clone()));
        sender.credentials = credentials.flags.clone();
        let context = resources.context(&credentials, &env);
        let opened = open(url, variables, &env, &context, &credentials, Content::Database);
        let OpenedStore { store, path, has_own_signer } = opened.map_err(|why| {
            Error::Misconfigured(format!(
                "cannot use the bucket `{url}`: {why}. A bucket looks like s3://name/prefix, \
                 gs://name/prefix or az://container/prefix"
            ))
        })?;
        let store = Arc::new(PrefixStore::new(store, path));
        let direct_reads = has_own_signer.then(|| DirectReads::of(&*store)).flatten();
        let shared = Shared {
            store,
            direct_reads,
            env,
            sender,
            clock: Some(context.clock),
            is_http: true,
            lists_only_from_start: directory_bucket(url, variables).is_some().into(),
            are_listings_trusted: false.into(),
            limits_keys: super::busy_key::is_known_to_limit(url, s3_endpoint(variables)).into(),
            origin: Some((address.clone(), resources)),
            address_hash: Some(variables.hash_with(url)),
            sharing_replicas: 1.into(),
            imitated_replicas: 0.into(),
            published: Default::default(),
            unusable: Default::default(),
        };
        Ok(Self::from_shared(shared))
    }

    /// A new client of the same bucket, with its own connections and state, and no gateway. A
    /// store that was not made from a URL has only one client, which is returned.
    pub fn reconnect(&self) -> Result<Self> {
        let Some((address, resources)) = &self.shared.origin else { return Ok(self.clone()) };
        let env = self.env().clone();
        let client = Self::connect_with(&address.variables(), address, resources.clone(), env)?;
        Ok(Self { identity: self.identity.clone(), ..client })
    }

    /// A client of the same database with connections of its own. They run on the threads of its
    /// first request, so they work while this client's threads are busy.
    pub fn with_own_connections(&self) -> Self {
        self.reconnect().map_or_else(|_| self.clone(), |it| it.sharing_database_with(self))
    }
}

impl Address {
    /// The store and the name of the one object that this URL names, which is no part of a database.
    /// Its requests take the same path as a database's, but `object_store` repeats those that fail.
    pub fn open_object(&self) -> Result<(Arc<dyn ObjectStore>, Path)> {
        let (url, variables, env) = (&self.url, &self.variables(), &Env::system(0));
        check_endpoint(url, variables)?;
        let (credentials, resources) = (Credentials::default(), Resources::of_home(self));
        let context = resources.context(&credentials, env);
        let opened = open(url, variables, env, &context, &credentials, Content::UserFile);
        let object = opened.and_then(|OpenedStore { store, path, .. }| {
            match path.is_root() || url.ends_with('/') {
                true => Err("it is a folder".into()),
                false => Ok((store.into(), path)),
            }
        });
        object.map_err(|why| {
            Error::Misconfigured(format!("{why}. An object's URL looks like s3://name/folder/file"))
        })
    }
}

fn s3(variables: &Variables) -> AmazonS3Builder {
    let builder = variables.configure("AWS_", AmazonS3Builder::new(), AmazonS3Builder::with_config);
    // Each bucket's name says whether it is a directory bucket, and no variable does.
    builder.with_s3_express(false)
}

fn directory_bucket(url: &str, variables: &Variables) -> Option<DirectoryBucket> {
    DirectoryBucket::of(url, &s3(variables), variables)
}

pub(super) fn is_on(builder: &AmazonS3Builder, key: AmazonS3ConfigKey) -> bool {
    let is_true = |it: String| ["1", "true", "on", "yes", "y"].contains(&&*it.to_ascii_lowercase());
    builder.get_config_value(&key).is_some_and(is_true)
}

fn google(variables: &Variables) -> GoogleCloudStorageBuilder {
    let builder = GoogleCloudStorageBuilder::new();
    variables.configure("GOOGLE_", builder, GoogleCloudStorageBuilder::with_config)
}

fn azure(variables: &Variables) -> MicrosoftAzureBuilder {
    variables.configure("AZURE_", MicrosoftAzureBuilder::new(), MicrosoftAzureBuilder::with_config)
}

fn s3_endpoint(variables: &Variables) -> Option<String> {
    let get = |key| s3(variables).get_config_value(&key);
    get(AmazonS3ConfigKey::S3Endpoint).or(get(AmazonS3ConfigKey::Endpoint))
}

/// With a malformed endpoint, or plain HTTP that is not allowed, `object_store` fails every request
/// with only "builder error". An endpoint must also get no secret of another store.
fn check_endpoint(url: &str, variables: &Variables) -> Result<()> {
    let cloud = match url.split_once("://") {
        Some(("gs", _)) => "GOOGLE",
        Some(("az", _)) => "AZURE",
        _ => "AWS",
    };
    variables.check_secrets(cloud).map_err(Error::Misconfigured)?;
    let allow_http = ClientConfigKey::AllowHttp;
    let (endpoint, allowed, variable) = if url.starts_with("s3://") {
        let allowed = s3(variables).get_config_value(&AmazonS3ConfigKey::Client(allow_http));
        (s3_endpoint(variables), allowed, "AWS_ALLOW_HTTP")
    } else if url.starts_with("az://") {
        let get = |key| azure(variables).get_config_value(&key);
        (get(AzureConfigKey::Endpoint), get(AzureConfigKey::Client(allow_http)), "AZURE_ALLOW_HTTP")
    } else {
        return Ok(());
    };
    let Some(endpoint) = endpoint else { return Ok(()) };
    let why = match urls::parse_whole(&endpoint) {
        Err(why) => format!("cannot use `{endpoint}` as the store's address: {why}"),
        Ok(parsed) if is_of_another_bucket(&parsed, url, variables) => format!(
            "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, the host of `{endpoint}` must begin with the \
             name of the bucket in `{url}`; give each bucket an endpoint of its own"
        ),
        Ok(_) if endpoint.trim_ascii().ends_with('/') && is_virtual_host(url, variables) => {
            format!(
                "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, `{endpoint}` must not end with a slash, since \
             no listing would show the objects. If a database was made with it, and its objects' \
             names begin with a slash, copy them to the same names without"
            )
        }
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

fn is_virtual_host(url: &str, variables: &Variables) -> bool {
    url.starts_with("s3://") && is_on(&s3(variables), AmazonS3ConfigKey::VirtualHostedStyleRequest)
}

/// With virtual-hosted requests, `object_store` takes the endpoint for the bucket's own address, and
/// ignores the name in `url`.
fn is_of_another_bucket(endpoint: &Url, url: &str, variables: &Variables) -> bool {
    let bucket = url.strip_prefix("s3://").and_then(|rest| rest.split('/').next());
    let host = format!("{}.", endpoint.host_str().unwrap_or_default());
    is_virtual_host(url, variables) && bucket.is_some_and(|it| !host.starts_with(&format!("{it}.")))
}

/// Moves the signing from `object_store` to a [`Signer`], unless a setting changes how it is done.
/// A URL of another form may name the region.
fn with_signer(
    builder: AmazonS3Builder,
    credentials: AwsCredentialProvider,
    url: &str,
    env: &Env,
) -> (AmazonS3Builder, Option<Arc<Signer>>) {
    use AmazonS3ConfigKey::{Region, RequestPayer, SkipSignature, UnsignedPayload};
    let is_default =
        |key| builder.get_config_value(key) == AmazonS3Builder::new().get_config_value(key);
    let settings = [RequestPayer, SkipSignature, UnsignedPayload];
    if !url.starts_with("s3://") || !settings.iter().all(is_default) {
        return (builder, None);
    }
    let region = builder.get_config_value(&Region).unwrap_or("us-east-1".into());
    (
        builder.with_skip_signature(true),
        Some(Signer::new(credentials, Scheme::Ordinary, region, env.clone()).into()),
    )
}

/// What a URL names.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Database,
    UserFile,
}

struct OpenedStore {
    /// The whole bucket.
    store: Box<dyn ObjectStore>,
    /// What the URL names within the bucket.
    path: Path,
    has_own_signer: bool,
}

/// Makes every client of a store, so that all of them sign, redirect and judge answers alike.
fn open(
    url: &str,
    variables: &Variables,
    env: &Env,
    context: &PoolContext,
    credentials: &Credentials,
    content: Content,
) -> Result<OpenedStore, Box<dyn std::error::Error>> {
    let (scheme, path) = ObjectStoreScheme::parse(&urls::parse_bucket(url)?)?;
    let accepts_gzip = scheme == ObjectStoreScheme::GoogleCloudStorage;
    let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let has_own_signer;
    // The three builders have the same methods, but no trait in common.
    macro_rules! build {
        ($builder:expr, $key:ident, $sign:expr) => {
            build!($builder, $key, $sign, |role| role)
        };
        ($builder:expr, $key:ident, $sign:expr, $source:expr) => {{
            let builder = $builder.with_url(url).with_retry(no_retries);
            // Building a store is the only way to get the source of its credentials.
            let standard = builder.clone().with_http_connector(Connector::Standard);
            let source = $source;
            let new_source = move || Ok(source(standard.clone().build()?.credentials().clone()));
            let mut credentials = credentials.provider(Box::new(new_source), env)?;
            if content == Content::UserFile {
                credentials = with_retries(credentials, env);
            }
            let (builder, signer) =
                $sign(builder.with_credentials(credentials.clone()), credentials);
            let context = PoolContext { signer, ..context.clone() };
            has_own_signer = context.signer.is_some();
            let builder = match content {
                Content::Database => {
                    builder.with_http_connector(DirectConnector(Connector::Pooled(context)))
                }
                Content::UserFile => builder
                    .with_http_connector(Connector::UserFile { context, accepts_gzip })
                    .with_retry(RetryConfig { retry_timeout: Duration::MAX, ..<_>::default() }),
            };
            Box::new(builder.with_config($key::Client(TIMEOUT.0), TIMEOUT.1).build()?)
        }};
    }
    let store: Box<dyn ObjectStore> = match scheme {
        ObjectStoreScheme::AmazonS3 if let Some(bucket) = directory_bucket(url, variables) => {
            let sign = |it, sessions| (bucket.configure(it), Some(bucket.signer(sessions, env)));
            let owned = (bucket.clone(), context.clone(), env.clone());
            let sessions = move |role| owned.0.sessions(role, &owned.1, &owned.2);
            build!(s3(variables), AmazonS3ConfigKey, sign, sessions)
        }
        ObjectStoreScheme::AmazonS3 => {
            build!(s3(variables), AmazonS3ConfigKey, |it, keys| with_signer(it, keys, url, env))
        }
        ObjectStoreScheme::GoogleCloudStorage => {
            build!(google(variables), GoogleConfigKey, |builder, _| (builder, None))
        }
        ObjectStoreScheme::MicrosoftAzure => {
            build!(azure(variables), AzureConfigKey, |builder, _| (builder, None))
        }
        _ if content == Content::UserFile => return Err("it is in no bucket".into()),
        _ => return Err("that kind of store has no compare-and-swap".into()),
    };
    Ok(OpenedStore { store, path, has_own_signer })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_virtual_host_is_used_only_for_its_own_bucket() {
        let mut variables = Variables::default();
        variables.set("AWS_ENDPOINT_URL", "https://live.store.test");
        assert!(check_endpoint("s3://spare/db", &variables).is_ok());
        variables.set("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true");
        assert!(check_endpoint("s3://live/db", &variables).is_ok());
        assert!(check_endpoint("s3://spare/db", &variables).is_err());
    }

    #[test]
    fn a_virtual_host_may_not_end_with_a_slash() {
        let mut variables = Variables::default();
        variables.set("AWS_ENDPOINT_URL", "https://live.store.test/");
        assert!(check_endpoint("s3://live/db", &variables).is_ok());
        variables.set("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true");
        assert!(check_endpoint("s3://live/db", &variables).is_err());
    }
}
