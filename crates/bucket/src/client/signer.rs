//! AWS Signature Version 4 for requests to S3.
//!
//! `object_store` can sign too. But it derives the signing key and parses the URL again for each
//! request, and it panics if the system clock is set before 1970 at that moment. Here all that
//! depends only on the second and on the credentials is computed once.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use aws_lc_rs::{digest, hmac};
use futures::FutureExt;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, HeaderName, InvalidHeaderValue, USER_AGENT};
use http::{HeaderValue, Uri};
use http_body_util::BodyExt;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpRequestBody};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::Env;

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const DATE: HeaderName = HeaderName::from_static("x-amz-date");
const BODY_HASH: HeaderName = HeaderName::from_static("x-amz-content-sha256");
const TOKEN: HeaderName = HeaderName::from_static("x-amz-security-token");
const SESSION_TOKEN: HeaderName = HeaderName::from_static("x-amz-s3session-token");
const EMPTY_BODY_HASH: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
/// The end of the year 9999, after which a date cannot be written.
const LAST_SECOND: u64 = 253_402_300_799;

/// What a request is, and whose credentials sign it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scheme {
    /// A request to an ordinary bucket, by a role.
    Ordinary,
    /// A role's request for a session of a directory bucket.
    CreateSession,
    /// A request to a directory bucket, by a session.
    Session,
}

/// Signs the requests to one bucket.
pub(super) struct Signer {
    credentials: AwsCredentialProvider,
    scheme: Scheme,
    region: String,
    env: Env,
    latest: Mutex<Option<Arc<Second>>>,
}

impl Signer {
    pub fn new(
        credentials: AwsCredentialProvider,
        scheme: Scheme,
        region: String,
        env: Env,
    ) -> Self {
        Self { credentials, scheme, region, env, latest: Mutex::default() }
    }

    pub async fn sign(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        let credential = self.credentials.get_credential().await;
        let credential = credential.map_err(|it| HttpError::new(HttpErrorKind::Unknown, it))?;
        if self.scheme == Scheme::Session {
            // A directory bucket has no MD5. A bulk delete also has a header with its SHA-256.
            request.headers_mut().remove("content-md5");
        }
        (self.second(credential).and_then(|second| second.sign(request)))
            .map_err(|error| HttpError::new(HttpErrorKind::InvalidRequest, error))
    }

    fn second(&self, credential: Arc<AwsCredential>) -> Result<Arc<Second>, InvalidHeaderValue> {
        let (now_s, mut latest) = (self.env.wall_clock_ms() / 1000, self.latest.lock());
        match latest.as_ref().filter(|it| it.unix_s == now_s && it.credential == credential) {
            Some(second) => Ok(second.clone()),
            None => Ok(latest
                .insert(Second::new(now_s, credential, self.scheme, &self.region)?.into())
                .clone()),
        }
    }
}

/// What the signatures of one second have in common.
struct Second {
    unix_s: u64,
    credential: Arc<AwsCredential>,
    key: hmac::Key,
    date: HeaderValue,
    token: Option<(HeaderName, HeaderValue)>,
    /// The first lines of the string to sign.
    preamble: String,
    /// The `Authorization` header, up to its list of headers.
    authorization: String,
}

impl Second {
    fn new(
        unix_s: u64,
        credential: Arc<AwsCredential>,
        scheme: Scheme,
        region: &str,
    ) -> Result<Self, InvalidHeaderValue> {
        let time = UNIX_EPOCH + Duration::from_secs(unix_s.min(LAST_SECOND));
        let date = humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':'], "");
        let service = if scheme == Scheme::Ordinary { "s3" } else { "s3express" };
        let token_header = if scheme == Scheme::Session { SESSION_TOKEN } else { TOKEN };
        let token = credential.token.as_deref().map(str::parse).transpose()?;
        let scope = [&date[..8], region, service, "aws4_request"];
        let key_of = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        let secret = key_of(format!("AWS4{}", credential.secret_key).as_bytes());
        let key =
            scope.iter().fold(secret, |key, it| key_of(hmac::sign(&key, it.as_bytes()).as_ref()));
        let (scope, id) = (scope.join("/"), &credential.key_id);
        Ok(Self {
            unix_s,
            key,
            date: date.parse()?,
            token: token.map(|token| (token_header, token)),
            preamble: format!("{ALGORITHM}\n{date}\n{scope}\n"),
            authorization: format!("{ALGORITHM} Credential={id}/{scope}, SignedHeaders="),
            credential,
        })
    }

    fn sign(&self, request: &mut HttpRequest) -> Result<(), InvalidHeaderValue> {
        let body_hash = body_hash(request.body())?;
        let headers = request.headers_mut();
        headers.insert(DATE, self.date.clone());
        headers.insert(BODY_HASH, body_hash);
        headers.extend(self.token.clone());

        let (names, canonical) = canonical_request(request);
        let mut text = Vec::with_capacity(self.authorization.len() + names.len() + 128);
        text.extend_from_slice(self.preamble.as_bytes());
        text.extend_from_slice(&hex(digest::digest(&digest::SHA256, &canonical).as_ref()));
        let signature = hex(hmac::sign(&self.key, &text).as_ref());
        text.clear();
        extend(&mut text, &[self.authorization.as_bytes(), &names, b", Signature=", &signature]);
        request.headers_mut().insert(AUTHORIZATION, text.try_into()?);
        Ok(())
    }
}

fn body_hash(body: &HttpRequestBody) -> Result<HeaderValue, InvalidHeaderValue> {
    if body.content_length() == 0 {
        return Ok(HeaderValue::from_static(EMPTY_BODY_HASH));
    }
    // The whole body is in memory, so no frame is ever pending.
    let (mut body, mut hash) = (body.clone(), digest::Context::new(&digest::SHA256));
    while let Some(Some(Ok(frame))) = body.frame().now_or_never() {
        hash.update(frame.data_ref().map_or(&[], |data| data));
    }
    HeaderValue::from_bytes(&hex(hash.finish().as_ref()))
}

/// The names of the signed headers, and the text whose hash is signed. No header is repeated.
fn canonical_request(request: &HttpRequest) -> (Vec<u8>, Vec<u8>) {
    let uri = request.uri();
    let is_signed = |name: &HeaderName| name != CONTENT_LENGTH && name != USER_AGENT;
    let mut headers = Vec::with_capacity(request.headers().len() + 1);
    headers.push(("host", host(uri).as_bytes()));
    let signed = request.headers().iter().filter(|(name, _)| is_signed(name));
    headers.extend(signed.map(|(name, value)| (name.as_str(), value.as_bytes())));
    headers.sort_unstable();

    let (mut names, mut text) = (Vec::with_capacity(128), Vec::with_capacity(512));
    for line in [request.method().as_str(), uri.path(), &canonical_query(uri)] {
        extend(&mut text, &[line.as_bytes(), b"\n"]);
    }
    for (name, value) in headers {
        extend(&mut names, &[name.as_bytes(), b";"]);
        extend(&mut text, &[name.as_bytes(), b":", value.trim_ascii(), b"\n"]);
    }
    names.pop();
    extend(&mut text, &[b"\n", &names, b"\n", request.headers()[BODY_HASH].as_bytes()]);
    (names, text)
}

/// The value of the `Host` header, which leaves out a port that is the scheme's default.
pub(super) fn host(uri: &Uri) -> &str {
    let authority = uri.authority().map_or("", |it| it.as_str());
    let default_port = if uri.scheme_str() == Some("https") { ":443" } else { ":80" };
    authority.strip_suffix(default_port).unwrap_or(authority)
}

fn canonical_query(uri: &Uri) -> String {
    let escape = |text: &str| utf8_percent_encode(text, RESERVED).to_string();
    let pairs = url::form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let mut pairs = Vec::from_iter(pairs.map(|(name, value)| [escape(&name), escape(&value)]));
    pairs.sort_unstable();
    Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&")
}

fn extend(text: &mut Vec<u8>, parts: &[&[u8]]) {
    parts.iter().for_each(|part| text.extend_from_slice(part));
}

fn hex(hash: &[u8]) -> [u8; 64] {
    let nibble =
        |at: usize| if at.is_multiple_of(2) { hash[at / 2] >> 4 } else { hash[at / 2] & 15 };
    std::array::from_fn(|at| b"0123456789abcdef"[usize::from(nibble(at))])
}

#[cfg(test)]
mod tests {
    use object_store::PutPayload;
    use object_store::aws::AwsAuthorizer;

    use super::*;

    fn credential(token: Option<&str>) -> Arc<AwsCredential> {
        let (key_id, secret_key) = ("id".into(), "se/cret".into());
        Arc::new(AwsCredential { key_id, secret_key, token: token.map(Into::into) })
    }

    #[test]
    fn the_signature_is_that_of_object_store() {
        let targets = [
            ("GET", "http://127.0.0.1:9000/b/a%20b/c%2B.d", ""),
            ("GET", "https://s3.example:443/b?prefix=a+b%2Fc*%7E&list-type=2&start-after=", ""),
            ("POST", "https://b.s3.example?delete", "<Delete/>"),
            ("PUT", "http://[::1]:443/b/key", "bytes"),
        ];
        for ((method, uri, body), token) in targets.into_iter().zip([None, Some("t")].repeat(2)) {
            let request = |body: HttpRequestBody| {
                let head = http::Request::builder().method(method).uri(uri);
                let head = head.header("range", "bytes=0-0").header("content-length", 5);
                head.header("if-none-match", "*").body(body).unwrap()
            };
            let (mut theirs, credential) = (request(body.to_owned().into()), credential(token));
            let authorizer = AwsAuthorizer::new(&credential, "s3", "eu-west-2");
            authorizer.try_authorize(&mut theirs, None).unwrap();

            let now_s = Env::system(0).wall_clock_ms() / 1000;
            let second = |unix_s| {
                Second::new(unix_s, credential.clone(), Scheme::Ordinary, "eu-west-2").unwrap()
            };
            let same = (0..now_s + 1).rev().take(600).map(second);
            let mut ours = request(PutPayload::from(body).into());
            let same = same.into_iter().find(|it| it.date == theirs.headers()[DATE]);
            same.unwrap().sign(&mut ours).unwrap();
            assert_eq!(ours.headers(), theirs.headers(), "{uri}");
        }
    }

    #[tokio::test]
    async fn a_session_signs_for_its_own_service_and_sends_no_md5() {
        let session = Arc::into_inner(credential(Some("t"))).unwrap();
        let sessions = Arc::new(object_store::StaticCredentialProvider::new(session));
        let signer = Signer::new(sessions, Scheme::Session, "r".into(), Env::system(0));
        let request = http::Request::post("https://b.test?delete").header("Content-MD5", "x");
        let mut request = request.body(HttpRequestBody::empty()).unwrap();
        signer.sign(&mut request).await.unwrap();
        let headers = request.headers();
        assert!(headers[AUTHORIZATION].to_str().unwrap().contains("/r/s3express/aws4_request"));
        assert_eq!(headers[SESSION_TOKEN], "t");
        assert!(!headers.contains_key(TOKEN) && !headers.contains_key("content-md5"));
    }

    #[test]
    fn any_time_can_be_signed() {
        let date =
            |unix_s| Second::new(unix_s, credential(None), Scheme::Ordinary, "r").unwrap().date;
        assert_eq!([0, u64::MAX / 1000].map(date), ["19700101T000000Z", "99991231T235959Z"]);
    }
}
