//! The sessions of S3 Express One Zone, which a bucket gives if its name ends in `--x-s3`.
//!
//! This store checks no credentials. So a token is only the time at which its session ends, and a
//! request is refused only if it has such a token after that time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use http::request::Parts;
use http::{HeaderValue, Response, header};
use s3s::Body;

use super::refusal::Refusal;
use super::stats::access_key_id;

const SESSION_TTL: Duration = Duration::from_secs(300);
const TOKEN_PREFIX: &str = "until-";

/// The answer to a request for a session, or to one whose session has ended. A session has the
/// access key of its client, by which this store knows that client's region.
pub fn answer(
    head: &Parts,
    authorization: Option<&HeaderValue>,
    now: SystemTime,
) -> Option<Response<Body>> {
    let now_s = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    if let Some(token) = head.headers.get("x-amz-s3session-token") {
        let end_s: u64 = token.to_str().ok()?.strip_prefix(TOKEN_PREFIX)?.parse().ok()?;
        return (end_s < now_s).then(|| Refusal::ExpiredToken.response());
    }
    if head.uri.query() != Some("session") || !head.uri.path().ends_with("--x-s3") {
        return None;
    }
    let access_key = access_key_id(authorization?)?;
    let end_s = now_s + SESSION_TTL.as_secs();
    let xml = format!(
        "<CreateSessionResult><Credentials><SessionToken>{TOKEN_PREFIX}{end_s}</SessionToken>\
         <SecretAccessKey>unchecked</SecretAccessKey><AccessKeyId>{access_key}</AccessKeyId>\
         </Credentials></CreateSessionResult>"
    );
    Response::builder().header(header::CONTENT_TYPE, "application/xml").body(xml.into()).ok()
}

#[cfg(test)]
mod tests {
    use http::Request;

    use super::*;

    #[test]
    fn a_session_ends_after_five_minutes() {
        let status = |request: http::request::Builder, seconds| {
            let (head, now) =
                (request.body(()).unwrap().into_parts().0, Duration::from_secs(seconds));
            answer(&head, Some(&HeaderValue::from_static("Credential=id/")), UNIX_EPOCH + now)
                .map(|it| it.status().as_u16())
        };
        assert_eq!(status(Request::get("/a--z--x-s3?session"), 0), Some(200));
        assert_eq!(status(Request::get("/a?session"), 0), None);
        let read = || Request::get("/a--z--x-s3/k").header("x-amz-s3session-token", "until-300");
        assert_eq!([status(read(), 300), status(read(), 301)], [None, Some(400)]);
    }
}
