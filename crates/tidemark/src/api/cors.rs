//! Cross-origin resource sharing (CORS), for the origins of `--allow-origin`.
//!
//! Tokens travel in a header that a page sets itself, so browsers are never asked to send cookies.

use http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_METHOD, VARY,
};
use http::request::Parts;
use http::{HeaderValue, Method, StatusCode};
use tidemark_http::Response;
use tidemark_origin::OriginPolicy;

const REQUEST_HEADERS: &str = "authorization, cache-control, content-type, idempotency-key, last-event-id, \
     tidemark-known-vector, tidemark-session";
const RESPONSE_HEADERS: &str = "retry-after, tidemark-cache";

/// Whether a browser asks what an allowed origin may send. That question carries no token.
pub fn is_preflight(origins: &OriginPolicy, head: &Parts) -> bool {
    head.method == Method::OPTIONS
        && head.headers.contains_key(ACCESS_CONTROL_REQUEST_METHOD)
        && origins.allowed_origin(&head.headers).is_some()
}

/// The answer to that question. A browser may keep it for long, since each call is checked anyway.
pub fn preflight() -> Response {
    let mut response = Response::new("".into());
    *response.status_mut() = StatusCode::NO_CONTENT;
    let headers = [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, POST"),
        (ACCESS_CONTROL_ALLOW_HEADERS, REQUEST_HEADERS),
        (ACCESS_CONTROL_MAX_AGE, "7200"),
    ];
    response.headers_mut().extend(headers.map(|(name, it)| (name, HeaderValue::from_static(it))));
    response
}

/// Lets a page of an allowed origin read `response`, whether that is a success or a problem.
pub fn share(origins: &OriginPolicy, head: &Parts, response: &mut Response) {
    if !origins.allows_others() {
        return;
    }
    let headers = response.headers_mut();
    headers.insert(VARY, HeaderValue::from_static("Origin"));
    if let Some(origin) = origins.allowed_origin(&head.headers) {
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, origin.as_header().clone());
        headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static(RESPONSE_HEADERS));
    }
}
