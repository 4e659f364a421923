//! Deciding whether an answer comes from the store, and says what its status seems to say.
//!
//! `object_store` goes by the status alone. But a gateway's 404 does not mean that an object is
//! missing, and its 200 does not mean that one was stored. So an answer counts only if it has the
//! form that S3, Azure or Google gives to that request. Any other is a failed request, whose
//! outcome is unknown.

mod stray_names;
#[cfg(test)]
mod tests;
mod user_file;

use std::borrow::Cow;

use bytes::{Bytes, BytesMut};
use futures::{Stream, TryStreamExt};
use http::header::{CONTENT_TYPE, ETAG, IF_NONE_MATCH, LAST_MODIFIED};
use http::response::Parts;
use http::{HeaderMap, Method, Response, StatusCode};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};

pub(super) use self::user_file::ForUserFile;
use self::user_file::{is_file, is_upload_step};
use super::ExpectsObject;
use crate::error::{CONFLICT, NO_BUCKET};

/// The headers in which the stores name each request. Some stores send none.
const REQUEST_IDS: [&str; 3] = ["x-amz-request-id", "x-ms-request-id", "x-guploader-uploadid"];
/// The codes with which the stores say that another write to the key was in progress.
const RACES: [&str; 4] =
    ["ConditionalRequestConflict", "OperationAborted", "ConcurrentModification", "Conflict"];
/// No more of a body is read for the check. Azure's page of 5,000 objects is far smaller.
const MAX_LISTING: usize = 64 << 20;
const MAX_ERROR: usize = 64 << 10;

/// What an answer is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The store has served the request, if only with "no such object" or "the condition failed".
    Served,
    /// The store has refused the request, or asks for fewer. The status describes that correctly.
    Refused,
    /// The store asks for the request again, because another write to the key was in progress.
    Conflict,
    /// Any other 409: the state of the object or the bucket forbids the request.
    Blocked,
    /// The store does not know the bucket, which says nothing about the objects in it.
    NoBucket,
    /// The server failed. The status describes that correctly.
    Failed,
    /// A 429 or 503 that does not say whether the server is limiting requests, or is out of use.
    Unavailable,
    /// The same request should be sent to another address.
    Redirect,
    /// No store answers this request in this way.
    Foreign,
}

/// The verdict on an answer, and its body if that had to be read.
pub struct Checked {
    pub verdict: Verdict,
    pub body: Option<Bytes>,
}

/// The store's code for an error, as an extension of its answer.
#[derive(Clone)]
struct ErrorCode(String);

/// Judges the answer to `request`. The body of an object is left unread.
pub async fn check(
    request: &HttpRequest,
    head: &mut Parts,
    mut chunks: impl Stream<Item = Result<Bytes, HttpError>> + Unpin,
) -> Result<Checked, HttpError> {
    let operation = Operation::of(request);
    if operation == Operation::Read && head.status.is_success() {
        let is_users = request.extensions().get::<ForUserFile>().is_some();
        let is_genuine = if is_users { is_file(head) } else { is_object(head) };
        let verdict = if is_genuine { Verdict::Served } else { Verdict::Foreign };
        return Ok(Checked { verdict, body: None });
    }
    let limit = if head.status.is_success() { MAX_LISTING } else { MAX_ERROR };
    let mut body = BytesMut::new();
    while body.len() <= limit
        && let Some(chunk) = chunks.try_next().await?
    {
        body.extend_from_slice(&chunk);
    }
    let text = String::from_utf8_lossy(&body);
    let verdict = if !head.status.is_success() {
        let code = error_code(head, &text).to_owned();
        let verdict = judge_error(request, head, &code);
        head.extensions.insert(ErrorCode(code));
        verdict
    } else if is_upload_step(request, head, &text).unwrap_or_else(|| {
        operation.has_succeeded(head, &text) && !is_for_another_prefix(request, &text)
    }) {
        Verdict::Served
    } else {
        Verdict::Foreign
    };
    if (operation, verdict) == (Operation::List, Verdict::Served)
        && let Cow::Owned(page) = stray_names::remove(&text)
    {
        return Ok(Checked { verdict, body: Some(page.into()) });
    }
    Ok(Checked { verdict, body: Some(body.freeze()) })
}

impl Verdict {
    /// Fails if `object_store` would draw a wrong conclusion from the status of `answer`.
    pub fn allow<B>(self, answer: &Response<B>) -> Result<(), HttpError> {
        let (status, code) = (answer.status(), answer.extensions().get::<ErrorCode>());
        let why = match self {
            Self::Served | Self::Refused | Self::Failed | Self::Unavailable => return Ok(()),
            Self::Conflict => CONFLICT.to_owned(),
            Self::Blocked => {
                format!("the store refuses the request ({status}): {}", code.map_or("", |it| &it.0))
            }
            Self::NoBucket => NO_BUCKET.to_owned(),
            Self::Redirect => format!(
                "the store or a gateway redirects ({status}) to another object, or to an address \
                 that may not get these credentials; if that is the store, make it the endpoint"
            ),
            Self::Foreign => format!(
                "the answer ({status}) is not in the store's form, and may come from a gateway"
            ),
        };
        Err(HttpError::new_boxed(HttpErrorKind::Decode, why.into()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Read,
    List,
    Put,
    Delete,
    BulkDelete,
    /// The creation of a session for an S3 directory bucket.
    Session,
}

impl Operation {
    fn of(request: &HttpRequest) -> Self {
        let query = request.uri().query().unwrap_or_default();
        let has = |pair: &str| query.split('&').any(|it| it == pair);
        match *request.method() {
            Method::PUT => Self::Put,
            Method::DELETE => Self::Delete,
            Method::POST => Self::BulkDelete,
            _ if has("list-type=2") || has("comp=list") => Self::List,
            _ if has("session") => Self::Session,
            _ => Self::Read,
        }
    }

    fn has_succeeded(self, head: &Parts, body: &str) -> bool {
        let status = head.status.as_u16();
        match self {
            Self::Read => is_object(head),
            Self::List => status == 200 && is_listing(body),
            Self::Put => {
                // Google calls its empty answer HTML, but also gives a request id.
                let is_page = header(&head.headers, CONTENT_TYPE.as_str()).contains("html")
                    && !has_request_id(head);
                let is_empty = body.is_empty() && !is_page;
                matches!(status, 200 | 201) && is_empty && head.headers.contains_key(ETAG)
            }
            Self::Delete => body.is_empty(),
            Self::BulkDelete => {
                document(body, "DeleteResult").is_some()
                    || header(&head.headers, CONTENT_TYPE.as_str()).starts_with("multipart/mixed")
            }
            Self::Session => document(body, "CreateSessionResult").is_some(),
        }
    }
}

/// Whether the headers are those of a stored object. A web server gives its pages an ETag and a
/// date too, but also a type. SeaweedFS guesses an object's type, so text alone proves nothing.
fn is_object(head: &Parts) -> bool {
    let media_type = header(&head.headers, CONTENT_TYPE.as_str()).to_ascii_lowercase();
    let is_text = ["text/", "xml", "json"].iter().any(|word| media_type.contains(word));
    matches!(head.status, StatusCode::OK | StatusCode::PARTIAL_CONTENT)
        && head.headers.contains_key(ETAG)
        && head.headers.contains_key(LAST_MODIFIED)
        && !media_type.contains("html")
        && (!is_text || has_request_id(head))
}

/// Whether `body` is a whole page of a listing, which is either the last or leads to the next.
fn is_listing(body: &str) -> bool {
    let is_whole = match document(body, "ListBucketResult") {
        Some(page) => {
            element(page, "IsTruncated") == Some("false")
                || element(page, "NextContinuationToken").is_some_and(|token| !token.is_empty())
        }
        None => document(body, "EnumerationResults").is_some(),
    };
    is_whole && !body.contains("<Error>")
}

/// Whether `body` lists another prefix than was asked for, as from a cache that ignores the query.
/// Stores escape a prefix in different ways, so only its last folder is compared, which is ours.
fn is_for_another_prefix(request: &HttpRequest, body: &str) -> bool {
    let query = request.uri().query().unwrap_or_default();
    let asked = query.split('&').find_map(|pair| pair.strip_prefix("prefix="));
    let last_folder = |prefix: &str| {
        prefix.replace("%2F", "/").trim_end_matches('/').rsplit('/').next().map(str::to_owned)
    };
    let is_plain = |name: &String| name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
    let given = element(body, "Prefix").filter(|it| !it.is_empty()).and_then(last_folder);
    asked.and_then(last_folder).filter(is_plain).zip(given).is_some_and(|(a, b)| a != b)
}

/// The store's code for the error in an answer, which is empty if there is none.
fn error_code<'a>(head: &'a Parts, body: &'a str) -> &'a str {
    let in_body = document(body, "Error").and_then(|error| element(error, "Code"));
    in_body.unwrap_or_else(|| header(&head.headers, "x-ms-error-code"))
}

fn judge_error(request: &HttpRequest, head: &Parts, code: &str) -> Verdict {
    match (head.status.as_u16(), code) {
        (304, _) if is_unchanged(request, head) => Verdict::Served,
        (307 | 308, _) => Verdict::Redirect,
        (404, "NoSuchKey" | "BlobNotFound")
        | (409, "BlobAlreadyExists")
        | (412, "PreconditionFailed" | "ConditionNotMet") => Verdict::Served,
        (404, "NoSuchBucket" | "ContainerNotFound") => Verdict::NoBucket,
        (409, code) if RACES.contains(&code) => Verdict::Conflict,
        (409, code) if !code.is_empty() => Verdict::Blocked,
        (429 | 503, "SlowDown" | "ServerBusy" | "TooManyRequests")
        | (503, "SlowDownRead" | "SlowDownWrite") => Verdict::Refused,
        (429 | 503, _) => Verdict::Unavailable,
        (500.., _) => Verdict::Failed,
        (404, _) if request.extensions().get::<ExpectsObject>().is_some() => Verdict::Served,
        // An answer to a HEAD has no body, and so no code.
        (304 | 404 | 409 | 412, _) => Verdict::Foreign,
        (_, code) if !code.is_empty() || has_request_id(head) => Verdict::Refused,
        _ => Verdict::Foreign,
    }
}

/// Whether a 304 is about the revision that `request` named. Not every store repeats the ETag.
fn is_unchanged(request: &HttpRequest, head: &Parts) -> bool {
    let asked = header(request.headers(), IF_NONE_MATCH.as_str()).trim_matches('"');
    match header(&head.headers, ETAG.as_str()).trim_matches('"') {
        _ if asked.is_empty() => false,
        "" => has_request_id(head),
        given => given.trim_start_matches("W/\"") == asked.trim_start_matches("W/\""),
    }
}

fn has_request_id(head: &Parts) -> bool {
    REQUEST_IDS.iter().any(|name| head.headers.contains_key(*name))
}

/// The value of a header, which is empty if there is none.
fn header<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// The content of a complete XML document, if its root element is `root`.
fn document<'a>(body: &'a str, root: &str) -> Option<&'a str> {
    let mut rest = body.trim_start_matches('\u{feff}').trim();
    if rest.starts_with("<?") {
        rest = rest.split_once("?>")?.1.trim_start();
    }
    let (tag, content) = rest.strip_prefix('<')?.split_once('>')?;
    if tag.trim_end_matches('/').split_whitespace().next()? != root {
        None
    } else if tag.ends_with('/') {
        Some("")
    } else {
        content.strip_suffix(&format!("</{root}>"))
    }
}

/// The text of the first element `name`. XML escapes `<` in text, so a key cannot imitate one.
fn element<'a>(content: &'a str, name: &str) -> Option<&'a str> {
    Some(content.split_once(&format!("<{name}>"))?.1.split_once('<')?.0.trim())
}
