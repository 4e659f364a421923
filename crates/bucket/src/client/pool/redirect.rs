//! Following a 307 or 308, which keeps the method and the body.

use http::header::{AUTHORIZATION, HOST, LOCATION};
use http::{HeaderMap, Uri};
use object_store::client::HttpRequest;
use url::Url;

use crate::client::urls::operator_of;

pub const MAX_REDIRECTS: usize = 4;

/// The headers whose values anybody who gets them could use.
const SECRET_HEADERS: [&str; 3] =
    ["x-amz-security-token", "x-amz-s3session-token", "x-amz-server-side-encryption-customer-key"];

/// `request` at the address in the `headers` of its answer, unless that asks for something else, or
/// would show a secret to a stranger. With `will_be_signed`, the caller replaces its signature.
pub fn follow(
    request: &HttpRequest,
    headers: &HeaderMap,
    will_be_signed: bool,
) -> Option<HttpRequest> {
    let from = Url::parse(&request.uri().to_string()).ok()?;
    let to = from.join(headers.get(LOCATION)?.to_str().ok()?).ok()?;
    let drops_tls = from.scheme() == "https" && to.scheme() != "https";
    if !to.path().ends_with(from.path()) || to.query() != from.query() || drops_tls {
        return None;
    }
    let mut next = request.clone();
    *next.uri_mut() = Uri::try_from(to.as_str()).ok()?;
    if will_be_signed {
        next.headers_mut().remove(AUTHORIZATION);
    }
    if to.origin() != from.origin() {
        next.headers_mut().remove(HOST);
    }
    let has = |name| next.headers().contains_key(name);
    // Azure's shared access signature is in the query.
    let has_secret = has(AUTHORIZATION.as_str())
        || SECRET_HEADERS.into_iter().any(has)
        || to.query_pairs().any(|(name, _)| name == "sig");
    (!has_secret || operator_of(to.as_str()) == operator_of(from.as_str())).then_some(next)
}

#[cfg(test)]
mod tests {
    use object_store::client::HttpRequestBody;

    use super::*;

    fn is_followed(from: &str, header: &str, will_be_signed: bool, to: &str) -> bool {
        let request = http::Request::put(from).header(header, "secret");
        let request = request.body(HttpRequestBody::empty()).unwrap();
        let answer = HeaderMap::from_iter([(LOCATION, to.parse().unwrap())]);
        follow(&request, &answer, will_be_signed).is_some()
    }

    #[test]
    fn only_the_same_object_is_asked_for_again() {
        let is_followed = |to| is_followed("https://a/b/k?q", "authorization", true, to);
        assert!(["/moved/b/k?q", "https://z/b/k?q"].into_iter().all(is_followed));
        assert!(!["/b/other?q", "/b/k", "http://a/b/k?q"].into_iter().any(is_followed));
    }

    #[test]
    fn secrets_go_only_to_the_same_store() {
        for header in SECRET_HEADERS.into_iter().chain(["authorization"]) {
            let is_followed = |from, to| is_followed(from, header, header != "authorization", to);
            assert!(is_followed("https://a/k", "/moved/k"));
            assert!(is_followed(
                "https://b.s3.amazonaws.com/k",
                "https://b.s3.eu-west-2.amazonaws.com/k"
            ));
            for other in ["https://z/k", "https://a:444/k", "https://b.s3.amazonaws.com/k"] {
                assert!(!is_followed("https://a/k", other), "{header} to {other}");
            }
        }
        assert!(!is_followed("https://a/k?sig=s", "range", false, "https://z/k?sig=s"));
    }
}
