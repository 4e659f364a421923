//! A fast path for reads from S3, which are nearly all of a replica's requests.
//!
//! For each request, `object_store` builds the path and the URL several times, copies the request, and
//! parses headers that nobody uses. So a read goes straight to the [pool](super::pool), and a plain answer
//! is read here. Any other outcome is handed to `object_store` as the outcome of a request of its own,
//! so it alone decides what each failure is.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use futures::{FutureExt, StreamExt, TryStreamExt};
use http::header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG, RANGE};
use http::{Method, StatusCode};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use object_store::path::Path;
use object_store::{
    ClientOptions, GetOptions, GetRange, GetResult, GetResultPayload, ObjectMeta, ObjectStore,
};
use parking_lot::Mutex;

/// Room for a request's headers, with those that are added when it is signed and sent.
const USUAL_HEADERS: usize = 6;

/// Where the reads of one database go.
pub(super) struct DirectReads {
    pool: HttpClient,
    /// The URL of an object, without its name.
    folder: String,
}

impl DirectReads {
    /// Learns how `store` would ask for an object, without sending anything. The store must have a
    /// [`DirectConnector`], and leave signing to the pool. There is no fast path if its requests need
    /// further headers, such as a customer's key.
    pub fn of(store: &dyn ObjectStore) -> Option<Self> {
        let (dry_run, mut options) = (DryRun::default(), GetOptions::default());
        options.extensions.insert(dry_run.clone());
        store.get_opts(&"name".into(), options).now_or_never();
        let (pool, url) = dry_run.0.get()?.clone();
        Some(Self { pool, folder: url.strip_suffix("name")?.into() })
    }

    /// As `store.get_opts`, for a `path` that needs no escaping in a URL.
    pub async fn get(
        &self,
        store: &dyn ObjectStore,
        path: &Path,
        mut options: GetOptions,
    ) -> object_store::Result<GetResult> {
        if let Some(request) = self.request(path, &options) {
            let outcome = match self.pool.execute(request).await {
                // The pool has checked that the store says this about the object.
                Ok(answer) if answer.status() == StatusCode::NOT_FOUND => {
                    let source = std::io::Error::from(std::io::ErrorKind::NotFound).into();
                    return Err(object_store::Error::NotFound { path: String::new(), source });
                }
                Ok(answer) if let Some((meta, range)) = describe(path, &options, &answer) => {
                    let failure = |error: HttpError| object_store::Error::Generic {
                        store: "S3",
                        source: error.into(),
                    };
                    let body = answer.into_body().bytes_stream().map_err(failure).boxed();
                    let (attributes, extensions) = Default::default();
                    let payload = GetResultPayload::Stream(body);
                    return Ok(GetResult { payload, meta, range, attributes, extensions });
                }
                outcome => outcome,
            };
            options.extensions.insert(Outcome(Arc::new(Mutex::new(Some(outcome)))));
        }
        store.get_opts(path, options).await
    }

    /// The request for a read that has no condition.
    fn request(&self, path: &Path, options: &GetOptions) -> Option<HttpRequest> {
        let GetOptions {
            if_match: None,
            if_none_match: None,
            if_modified_since: None,
            if_unmodified_since: None,
            version: None,
            range,
            head,
            extensions,
        } = options
        else {
            return None;
        };
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = if *head { Method::HEAD } else { Method::GET };
        *request.uri_mut() = [&self.folder, path.as_ref()].concat().try_into().ok()?;
        *request.extensions_mut() = extensions.clone();
        request.headers_mut().reserve(USUAL_HEADERS);
        if let Some(range) = range {
            range.is_valid().ok()?;
            request.headers_mut().insert(RANGE, range.to_string().try_into().ok()?);
        }
        Some(request)
    }
}

/// The object and the part of it that `answer` has, if that is exactly what `options` have asked for.
fn describe(
    path: &Path,
    options: &GetOptions,
    answer: &HttpResponse,
) -> Option<(ObjectMeta, Range<u64>)> {
    let headers = answer.headers();
    let text = |name| headers.get(name)?.to_str().ok();
    let length: u64 = text(CONTENT_LENGTH)?.parse().ok()?;
    let (size, range) = match (&options.range, answer.status()) {
        (None, StatusCode::OK) => (length, 0..length),
        (Some(GetRange::Bounded(range)), StatusCode::PARTIAL_CONTENT) => {
            let (given, size) = text(CONTENT_RANGE)?.strip_prefix("bytes ")?.split_once('/')?;
            let (first, last) = given.split_once('-')?;
            let is_same = first.parse() == Ok(range.start) && last.parse() == Ok(range.end - 1);
            (size.parse().ok().filter(|&size| is_same && range.end <= size)?, range.clone())
        }
        _ => return None,
    };
    let version = headers.get("x-amz-version-id").map(|it| it.to_str()).transpose().ok()?;
    let (e_tag, version) = (Some(text(ETAG)?.into()), version.map(Into::into));
    let (location, last_modified) = (path.clone(), Default::default());
    Some((ObjectMeta { location, last_modified, size, e_tag, version }, range))
}

/// Marks a request that is not to be sent. It gets the pool and the request's URL.
#[derive(Clone, Default)]
struct DryRun(Arc<OnceLock<(HttpClient, String)>>);

/// Marks a request that has been sent already, and has what came of it.
#[derive(Clone)]
struct Outcome(Arc<Mutex<Option<Result<HttpResponse, HttpError>>>>);

/// Makes the clients of another connector, which then also understand those two marks.
#[derive(Debug)]
pub(super) struct DirectConnector<C>(pub C);

impl<C: HttpConnector> HttpConnector for DirectConnector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Service(self.0.connect(options)?)))
    }
}

#[derive(Debug)]
struct Service(HttpClient);

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(DryRun(found)) = request.extensions().get() {
            if request.headers().is_empty() {
                found.get_or_init(|| (self.0.clone(), request.uri().to_string()));
            }
            return Err(HttpError::new_boxed(HttpErrorKind::Unknown, "it was a dry run".into()));
        }
        match request.extensions().get().and_then(|Outcome(outcome)| outcome.lock().take()) {
            Some(outcome) => outcome,
            None => self.0.execute(request).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::RetryConfig;
    use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
    use object_store::prefix::PrefixStore;

    use super::*;

    type Answer = (u16, &'static [(&'static str, &'static str)]);

    /// Gives every request one answer, or fails if its status is 0. Notes the requests.
    #[derive(Clone, Debug)]
    struct Script(Answer, Arc<Mutex<Vec<String>>>);

    impl HttpConnector for Script {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(self.clone()))
        }
    }

    #[async_trait]
    impl HttpService for Script {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let Self((status, headers), requests) = self;
            requests.lock().push(format!("{:?}", request.into_parts().0));
            let answer = http::Response::builder().status(*status).header(CONTENT_LENGTH, 4);
            let answer = headers.iter().fold(answer, |it, &(name, value)| it.header(name, value));
            let answer = answer.body(String::from("rows").into());
            answer.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))
        }
    }

    fn store(script: &Script, builder: AmazonS3Builder) -> impl ObjectStore + use<> {
        let builder = builder.with_url("s3://bucket").with_skip_signature(true);
        let builder = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let store = builder.with_http_connector(DirectConnector(script.clone())).build().unwrap();
        PrefixStore::new(store, "a b/c+d")
    }

    /// All that a caller uses of `result`.
    async fn summary(result: object_store::Result<GetResult>) -> String {
        match result {
            Ok(got) => {
                let (ObjectMeta { location, size, e_tag, version, .. }, range) =
                    (got.meta.clone(), got.range.clone());
                format!("{:?}", (location, size, e_tag, version, range, got.bytes().await.ok()))
            }
            Err(object_store::Error::NotFound { .. }) => "not found".into(),
            // It has the time that the request took.
            Err(error) => {
                let text = error.to_string();
                let took = text.rfind(" in ").zip(text.find(" - "));
                took.map_or(text.clone(), |(from, to)| [&text[..from], &text[to..]].concat())
            }
        }
    }

    #[tokio::test]
    async fn each_read_sends_what_object_store_would_and_has_the_same_result() {
        const TAG: (&str, &str) = ("etag", "\"1\"");
        let answers: [Answer; 13] = [
            (200, &[TAG]),
            (200, &[TAG, ("x-amz-version-id", "7")]),
            (200, &[]),
            (206, &[TAG, ("content-range", "bytes 2-5/9")]),
            (206, &[TAG, ("content-range", "bytes 2-4/5")]),
            (206, &[TAG, ("content-range", "bytes 2-5/5")]),
            (206, &[TAG, ("content-range", "bytes 0-3/9")]),
            (206, &[TAG]),
            (304, &[]),
            (403, &[]),
            (404, &[]),
            (503, &[]),
            (0, &[]),
        ];
        let reads = [
            GetOptions::new(),
            GetOptions::new().with_head(true),
            GetOptions::new().with_range(Some(2..6)),
            GetOptions::new().with_range(Some(2..)),
            GetOptions::new().with_if_none_match(Some(TAG.1)),
        ];
        for (answer, options) in answers.iter().flat_map(|&it| reads.iter().map(move |to| (it, to)))
        {
            let (script, path) = (Script(answer, Arc::default()), &"tides/1-x/0".into());
            let store = store(&script, AmazonS3Builder::new());
            let direct = DirectReads::of(&store).unwrap();
            let ours = summary(direct.get(&store, path, options.clone()).await).await;
            let theirs = summary(store.get_opts(path, options.clone()).await).await;
            assert_eq!(ours, theirs, "{answer:?} {options:?}");
            let requests = script.1.lock();
            assert!(matches!(&requests[..], [ours, theirs] if ours == theirs), "{requests:?}");
        }
    }

    #[tokio::test]
    async fn a_store_whose_reads_need_a_key_has_no_fast_path() {
        let setting = |name: &str| name.parse::<AmazonS3ConfigKey>().unwrap();
        let builder = AmazonS3Builder::new()
            .with_config(setting("aws_server_side_encryption"), "sse-c")
            .with_config(setting("aws_sse_customer_key_base64"), "a2V5");
        assert!(DirectReads::of(&store(&Script((200, &[]), Arc::default()), builder)).is_none());
    }
}
