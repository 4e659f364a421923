//! The same check for a user's own file, which `object_store`'s client reads and writes in parts.
//!
//! An error fails such a transfer, so only the answers that claim a success are judged. `object_store`
//! repeats no request after a 400 or a 409, so those that ask for a repeat become failed requests.

use http::header::{CONTENT_TYPE, ETAG};
use http::response::Parts;
use http::{Method, Response};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};

use super::{ErrorCode, RACES, Verdict, document, has_request_id, header};

/// The codes with which the stores say that a request's body came too slowly, in part, or damaged.
const BROKEN_TRANSFERS: [&str; 5] =
    ["RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "Md5Mismatch"];

/// Marks a request for a user's file.
#[derive(Clone, Copy)]
pub struct ForUserFile;

impl Verdict {
    /// As [`Self::allow`], for a user's file.
    pub fn allow_for_user_file<B>(self, answer: &Response<B>) -> Result<(), HttpError> {
        let code = answer.extensions().get::<ErrorCode>().map_or("", |it| &it.0);
        if BROKEN_TRANSFERS.contains(&code) || RACES.contains(&code) {
            let why = format!("the store answers {}: {code}", answer.status());
            return Err(HttpError::new_boxed(HttpErrorKind::Request, why.into()));
        }
        match answer.status().is_success() || self == Self::Redirect {
            true => self.allow(answer),
            false => Ok(()),
        }
    }
}

/// Unlike an object of a database, a file of rows may have a type such as `text/csv`.
pub(super) fn is_file(head: &Parts) -> bool {
    let media_type = header(&head.headers, CONTENT_TYPE.as_str()).to_ascii_lowercase();
    head.headers.contains_key(ETAG) && !media_type.contains("html")
}

/// Whether the answer to a request that only an upload in parts has is the store's. `None` for any
/// other request.
pub(super) fn is_upload_step(request: &HttpRequest, head: &Parts, body: &str) -> Option<bool> {
    request.extensions().get::<ForUserFile>()?;
    let has =
        |pair: &str| request.uri().query().unwrap_or_default().split('&').any(|it| it == pair);
    // S3 may report a failure with status 200, which `object_store` understands.
    let roots = ["InitiateMultipartUploadResult", "CompleteMultipartUploadResult", "Error"];
    match *request.method() {
        Method::POST => Some(roots.iter().any(|root| document(body, root).is_some())),
        // Azure gives a block no ETag.
        Method::PUT if has("comp=block") => {
            Some(head.status == 201 && body.is_empty() && has_request_id(head))
        }
        _ => None,
    }
}
