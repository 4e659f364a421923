//! The same check for a user's own file, which `object_store`'s client reads and writes in parts.
//!
//! Any error fails such a transfer, so only the answers that claim a success are judged.

use async_trait::async_trait;
use http::header::{CONTENT_TYPE, ETAG};
use http::response::Parts;
use http::{Method, Uri};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

use super::{Operation, Verdict, document, has_request_id, header};

/// Makes a client of `object_store` that takes no gateway's page for the store's answer.
#[derive(Debug)]
pub struct UserFileConnector;

#[derive(Debug)]
struct CheckedClient(HttpClient);

impl HttpConnector for UserFileConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckedClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let operation = Operation::of(&request);
        let (head, mut body) = self.0.execute(request).await?.into_parts();
        let is_genuine = if !head.status.is_success() {
            true
        } else if operation == Operation::Read {
            is_file(&head)
        } else {
            let bytes = body.bytes().await?;
            body = bytes.clone().into();
            let text = &String::from_utf8_lossy(&bytes);
            is_upload_step(&method, &uri, &head, text)
                .unwrap_or_else(|| operation.has_succeeded(&head, text))
        };
        if is_genuine { Verdict::Served } else { Verdict::Foreign }.allow(head.status)?;
        Ok(HttpResponse::from_parts(head, body))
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
