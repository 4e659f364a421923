//! The directory buckets of S3 Express One Zone, and their sessions.
//!
//! A request to such a bucket is signed with a *session*: credentials that the bucket gives to a
//! role, and that last five minutes. `object_store` can ask for them too, but it does so in the path
//! of a request, ignores the endpoint, and keeps a session that the store rejects. Here sessions are
//! one more source for `credentials`, which renews them in the background and after a rejection.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpConnector, HttpRequestBody};
use object_store::{ClientOptions, CredentialProvider};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::{Instant, timeout};

use super::pool::{Connector, PoolContext};
use super::signer::{Scheme, Signer};
use super::variables::Variables;
use crate::Env;

/// A source of credentials may give only those that have four minutes left.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const CREATE_TIMEOUT: Duration = Duration::from_secs(30);

/// A bucket whose name ends as `--use1-az4--x-s3` does, or an access point of one.
#[derive(Clone)]
pub(super) struct DirectoryBucket {
    /// The address under which its keys lie.
    address: String,
    region: String,
    options: ClientOptions,
}

impl DirectoryBucket {
    /// The bucket of `url`, if that is a directory bucket. `builder` has the `variables`.
    pub fn of(url: &str, builder: &AmazonS3Builder, variables: &Variables) -> Option<Self> {
        use AmazonS3ConfigKey::{Client, Endpoint, Region, S3Endpoint, UseDualstackEndpoint};
        let name = url.strip_prefix("s3://")?.split('/').next()?;
        let base = name.strip_suffix("--x-s3").or(name.strip_suffix("--xa-s3"))?;
        let (_, zone) = base.rsplit_once("--")?;
        let get = |key| builder.get_config_value(&key);
        let is_on = |key| super::connect::is_on(builder, key);
        let region = get(Region).unwrap_or("us-east-1".into());
        let address = match get(S3Endpoint).or(get(Endpoint)) {
            Some(endpoint) if is_on(AmazonS3ConfigKey::VirtualHostedStyleRequest) => endpoint,
            Some(endpoint) => format!("{}/{name}", endpoint.trim_end_matches('/')),
            None => {
                let stack = if is_on(UseDualstackEndpoint) { ".dualstack" } else { "" };
                format!("https://{name}.s3express-{zone}{stack}.{region}.amazonaws.com")
            }
        };
        let options = variables.configure("AWS_", ClientOptions::new(), |options, key, value| {
            if let Client(key) = key { options.with_config(key, value) } else { options }
        });
        Some(Self { address, region, options })
    }

    /// Makes `builder` send its requests here, and leave their signing to [`Self::signer`].
    pub fn configure(&self, builder: AmazonS3Builder) -> AmazonS3Builder {
        let builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, &self.address);
        builder.with_virtual_hosted_style_request(true).with_skip_signature(true)
    }

    /// The sessions that this bucket gives to `role`.
    pub fn sessions(
        &self,
        role: AwsCredentialProvider,
        context: &PoolContext,
        env: &Env,
    ) -> AwsCredentialProvider {
        let signer = Signer::new(role, Scheme::CreateSession, self.region.clone(), env.clone());
        Arc::new(Sessions {
            url: format!("{}?session", self.address),
            connector: Connector::Pooled(PoolContext {
                signer: Some(signer.into()),
                ..context.clone()
            }),
            options: self.options.clone(),
            latest: Mutex::default(),
        })
    }

    /// Signs requests with `sessions`.
    pub fn signer(&self, sessions: AwsCredentialProvider, env: &Env) -> Arc<Signer> {
        Arc::new(Signer::new(sessions, Scheme::Session, self.region.clone(), env.clone()))
    }
}

struct Sessions {
    url: String,
    connector: Connector,
    options: ClientOptions,
    /// The last session, and when it was asked for.
    latest: Mutex<Option<(Arc<AwsCredential>, Instant)>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CreateSessionResult {
    credentials: Session,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Session {
    access_key_id: String,
    secret_access_key: String,
    session_token: String,
}

impl Sessions {
    async fn create(&self) -> Result<AwsCredential, Box<dyn std::error::Error + Send + Sync>> {
        let request = http::Request::get(&self.url).body(HttpRequestBody::empty())?;
        // A pool that lasted would keep connections ready, for one request a minute.
        let client = self.connector.connect(&self.options)?;
        let (head, body) = client.execute(request).await?.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if !head.status.is_success() {
            return Err(format!("the store answers {}: {text:.300}", head.status).into());
        }
        let CreateSessionResult { credentials: session } = quick_xml::de::from_str(&text)?;
        Ok(AwsCredential {
            key_id: session.access_key_id,
            secret_key: session.secret_access_key,
            token: Some(session.session_token),
        })
    }
}

#[async_trait]
impl CredentialProvider for Sessions {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let latest = self.latest.lock().clone();
        if let Some((session, _)) = latest.filter(|(_, asked)| asked.elapsed() < RENEWAL_INTERVAL) {
            return Ok(session);
        }
        let asked = Instant::now();
        let created = timeout(CREATE_TIMEOUT, self.create()).await;
        let session = created.unwrap_or_else(|late| Err(late.into())).map_err(|why| {
            object_store::Error::Generic {
                store: "S3 Express",
                source: format!("cannot create a session (s3express:CreateSession): {why}").into(),
            }
        })?;
        Ok(self.latest.lock().insert((session.into(), asked)).0.clone())
    }
}

impl fmt::Debug for Sessions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Sessions").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(url: &str, settings: &[(&str, &str)]) -> Option<String> {
        let mut variables = Variables::default();
        settings.iter().for_each(|(name, value)| variables.set(name, value));
        let builder = variables.configure("AWS_", <_>::default(), AmazonS3Builder::with_config);
        DirectoryBucket::of(url, &builder, &variables).map(|it| it.address)
    }

    #[test]
    fn the_name_alone_makes_a_directory_bucket() {
        assert_eq!(address("s3://backups/a--use1-az4--x-s3", &[("AWS_S3_EXPRESS", "true")]), None);
        assert_eq!(
            address("s3://a--euw2-az1--x-s3/db", &[("AWS_REGION", "eu-west-2")]).unwrap(),
            "https://a--euw2-az1--x-s3.s3express-euw2-az1.eu-west-2.amazonaws.com"
        );
        assert_eq!(
            address("s3://a--z--x-s3/db", &[("AWS_ENDPOINT_URL", "https://store.test/")]).unwrap(),
            "https://store.test/a--z--x-s3"
        );
    }
}
