//! The same check for a user's own file, which `object_store`'s client reads and writes in parts.
//!
//! An error fails such a transfer, so only the answers that claim a success are judged. `object_store`
//! repeats no request after a 400 or a 409, so those that ask for a repeat become failed requests.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use http::header::{ACCEPT_ENCODING, CONTENT_TYPE, ETAG};
use http::response::Parts;
use http::{HeaderValue, Method, Uri};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use super::{Operation, RACES, Verdict, document, error_code, has_request_id, header};
use crate::client::signer::Signer;

/// The codes with which the stores say that a request's body came too slowly, in part, or damaged.
const BROKEN_TRANSFERS: [&str; 5] =
    ["RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "Md5Mismatch"];

/// Makes a client of `object_store` that takes no gateway's page for the store's answer.
#[derive(Clone, Default)]
pub(in crate::client) struct UserFileConnector {
    /// Google unpacks an object that is stored with gzip, and then ignores ranges, unless a request
    /// accepts gzip. Elsewhere that header could make a gateway compress a part.
    pub accepts_gzip: bool,
    /// Absent if `object_store` signs the requests.
    pub signer: Option<Arc<Signer>>,
}

impl fmt::Debug for UserFileConnector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("UserFileConnector").finish_non_exhaustive()
    }
}

#[derive(Debug)]
struct CheckedClient(HttpClient, UserFileConnector);

impl HttpConnector for UserFileConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckedClient(
            ReqwestConnector::default().connect(options)?,
            self.clone(),
        )))
    }
}

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let operation = Operation::of(&request);
        if operation == Operation::Read && self.1.accepts_gzip {
            request.headers_mut().insert(ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        }
        if let Some(signer) = &self.1.signer {
            signer.sign(&mut request).await?;
        }
        let (head, mut body) = self.0.execute(request).await?.into_parts();
        let is_genuine = if operation == Operation::Read && head.status.is_success() {
            is_file(&head)
        } else {
            let bytes = body.bytes().await?;
            body = bytes.clone().into();
            let text = &String::from_utf8_lossy(&bytes);
            let code = error_code(&head, text);
            if BROKEN_TRANSFERS.contains(&code) || RACES.contains(&code) {
                let why = format!("the store answers {}: {code}", head.status);
                return Err(HttpError::new_boxed(HttpErrorKind::Request, why.into()));
            }
            !head.status.is_success()
                || is_upload_step(&method, &uri, &head, text)
                    .unwrap_or_else(|| operation.has_succeeded(&head, text))
        };
        let answer = HttpResponse::from_parts(head, body);
        if is_genuine { Verdict::Served } else { Verdict::Foreign }.allow(&answer)?;
        Ok(answer)
    }
}

/// Unlike an object of a database, a file of rows may have a type such as `text/csv`.
fn is_file(head: &Parts) -> bool {
    let media_type = header(&head.headers, CONTENT_TYPE.as_str()).to_ascii_lowercase();
    head.headers.contains_key(ETAG) && !media_type.contains("html")
}

/// Whether the answer to a request that only an upload in parts has is the store's. `None` for any
/// other request.
fn is_upload_step(method: &Method, uri: &Uri, head: &Parts, body: &str) -> Option<bool> {
    let has = |pair: &str| uri.query().unwrap_or_default().split('&').any(|it| it == pair);
    // S3 may report a failure with status 200, which `object_store` understands.
    let roots = ["InitiateMultipartUploadResult", "CompleteMultipartUploadResult", "Error"];
    match *method {
        Method::POST => Some(roots.iter().any(|root| document(body, root).is_some())),
        // Azure gives a block no ETag.
        Method::PUT if has("comp=block") => {
            Some(head.status == 201 && body.is_empty() && has_request_id(head))
        }
        _ => None,
    }
}
