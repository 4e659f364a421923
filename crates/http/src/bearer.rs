//! Bearer tokens (RFC 6750): where a request has one, and the roles that one can have.

use http::HeaderMap;
use http::header::AUTHORIZATION;

/// What a token may do. Each role includes the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    /// May read rows.
    Read,
    /// May also write them.
    Write,
    /// May make every call.
    Admin,
}

/// The token of a request.
pub fn in_headers(headers: &HeaderMap) -> Option<&[u8]> {
    in_value(headers.get(AUTHORIZATION)?.as_bytes())
}

/// The token in the first `Authorization` line of `head`, the unparsed start of an HTTP/1.1 request.
pub fn in_unparsed_head(head: &[u8]) -> Option<&[u8]> {
    let mut lines = head.split(|&byte| byte == b'\n');
    let value = lines.find_map(|line| strip_prefix_ignoring_case(line, b"authorization:"))?;
    in_value(value.trim_ascii())
}

fn in_value(authorization: &[u8]) -> Option<&[u8]> {
    strip_prefix_ignoring_case(authorization, b"bearer ").map(<[u8]>::trim_ascii)
}

fn strip_prefix_ignoring_case<'a>(text: &'a [u8], prefix: &[u8]) -> Option<&'a [u8]> {
    let (start, rest) = text.split_at_checked(prefix.len())?;
    start.eq_ignore_ascii_case(prefix).then_some(rest)
}
