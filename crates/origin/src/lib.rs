//! Protects an HTTP server against cross-site request forgery (CSRF) and DNS rebinding.
//!
//! A server that asks for no token trusts whoever can connect to it. But any web page can make its
//! visitor's browser connect, also to loopback. There are two attacks, and a check for each:
//!
//! - **A cross-origin request.** The page cannot read the answer, but a write takes effect. The
//!   browser names the page in `Origin` on every request other than GET and HEAD. It also sends
//!   `Sec-Fetch-Site`, but only to HTTPS and to `localhost` or a loopback address.
//! - **DNS rebinding.** The page's own name is made to resolve to the server, so the browser takes
//!   the server for the page's origin and lets the page read too. `Host` then has that name.
//!
//! Other programs send neither `Origin` nor `Sec-Fetch-Site`, and `Content-Type` is not looked at.

mod origin;

use std::net::{IpAddr, SocketAddr};

use http::header::{HOST, ORIGIN};
use http::uri::Authority;
use http::{HeaderMap, HeaderName, HeaderValue};

pub use self::origin::Origin;

const SEC_FETCH_SITE: HeaderName = HeaderName::from_static("sec-fetch-site");

/// Why a request is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The request was sent by a page of another origin.
    #[error(
        "a web page of another origin may not call this server; call it from the page's server, \
         or give the replica --allow-origin"
    )]
    CrossOrigin,
    /// The request names a host that an attacker's DNS could control.
    #[error("this server asks for no token, so `Host` must be `localhost` or an IP address")]
    ForeignHost,
}

/// Which requests a server takes from browsers.
#[derive(Clone, Debug)]
pub struct OriginPolicy {
    /// The port, if only local names are accepted in `Host`.
    local_port: Option<u16>,
    /// The other origins whose pages may call the server.
    allowed: Vec<Origin>,
}

impl OriginPolicy {
    /// For a server that asks for tokens, or that is meant to be reached by any name.
    pub fn any_host() -> Self {
        Self { local_port: None, allowed: Vec::new() }
    }

    /// For a server whose only protection is that it listens on `addr`, if that is on loopback.
    pub fn listening_on(addr: SocketAddr) -> Self {
        let local_port = addr.ip().to_canonical().is_loopback().then_some(addr.port());
        Self { local_port, allowed: Vec::new() }
    }

    /// The same policy, which also takes calls from the pages of these origins.
    pub fn allowing(self, allowed: Vec<Origin>) -> Self {
        Self { allowed, ..self }
    }

    /// Whether any other origin is allowed, so that answers depend on the request's.
    pub fn allows_others(&self) -> bool {
        !self.allowed.is_empty()
    }

    /// The request's origin, if it is one of those allowed.
    pub fn allowed_origin(&self, headers: &HeaderMap) -> Option<&Origin> {
        self.allowed.iter().find(|it| Some(it.as_header()) == headers.get(ORIGIN))
    }

    /// Checks a request for data, or one that changes something.
    pub fn check(&self, headers: &HeaderMap) -> Result<(), Refusal> {
        self.check_host(headers)?;
        if !is_same_origin(headers) && self.allowed_origin(headers).is_none() {
            return Err(Refusal::CrossOrigin);
        }
        Ok(())
    }

    /// Checks a request for a page that other sites may link to.
    pub fn check_host(&self, headers: &HeaderMap) -> Result<(), Refusal> {
        match (self.local_port, headers.get(HOST)) {
            (Some(port), Some(host)) if !host.is_empty() && !is_local(host, port) => {
                Err(Refusal::ForeignHost)
            }
            _ => Ok(()),
        }
    }
}

/// `Sec-Fetch-Site` comes first, since it is also right behind a proxy that rewrites `Host`.
fn is_same_origin(headers: &HeaderMap) -> bool {
    if let Some(site) = headers.get(SEC_FETCH_SITE) {
        // `none` is a URL that the user typed.
        return site == "same-origin" || site == "none";
    }
    let Some(origin) = headers.get(ORIGIN) else { return true };
    let authority = origin.to_str().ok().and_then(|origin| Some(origin.split_once("://")?.1));
    let host = headers.get(HOST).and_then(|host| host.to_str().ok());
    authority.zip(host).is_some_and(|(authority, host)| authority.eq_ignore_ascii_case(host))
}

/// Whether no DNS server can have led a browser to send `host` to this `port`.
fn is_local(host: &HeaderValue, port: u16) -> bool {
    // The usual case needs no allocation.
    if host.to_str().is_ok_and(|host| host.parse::<SocketAddr>().is_ok()) {
        return true;
    }
    let Ok(authority) = Authority::try_from(host.as_bytes()) else { return false };
    let name = authority.host().to_ascii_lowercase();
    let name = name.strip_suffix('.').unwrap_or(&name);
    // Hand-written clients send words such as `Host: test`. A browser would have added the port.
    let is_placeholder =
        !name.contains('.') && authority.port().is_none() && !matches!(port, 80 | 443);
    name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || name == "localhost"
        || name.ends_with(".localhost")
        || is_placeholder
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(listen: &str, headers: &[(&'static str, &str)]) -> Result<(), Refusal> {
        let header = |&(name, value): &(&'static str, &str)| {
            (HeaderName::from_static(name), value.parse().unwrap())
        };
        OriginPolicy::listening_on(listen.parse().unwrap())
            .check(&headers.iter().map(header).collect())
    }

    #[test]
    fn on_loopback_only_local_names_are_accepted() {
        let with_host = |listen, host| check(listen, &[("host", host)]);
        for host in ["127.0.0.1:7400", "[::1]:80", "LocalHost.:7400", "db.localhost", "test", ""] {
            assert_eq!(with_host("127.0.0.1:7400", host), Ok(()), "{host}");
        }
        for host in ["evil.test:7400", "evil.test", "evil:7400", "127.0.0.1.evil.test", "a b"] {
            assert_eq!(with_host("127.0.0.1:7400", host), Err(Refusal::ForeignHost), "{host}");
            assert_eq!(with_host("0.0.0.0:7400", host), Ok(()), "{host}");
        }
        assert_eq!(with_host("[::1]:80", "evil"), Err(Refusal::ForeignHost));
    }

    #[test]
    fn only_the_servers_own_pages_may_call_it() {
        let with = |name, value| check("0.0.0.0:7400", &[("host", "db:7400"), (name, value)]);
        assert_eq!(with("origin", "https://db:7400"), Ok(()));
        for origin in ["http://db:3000", "http://db", "http://evil.test:7400", "null", ""] {
            assert_eq!(with("origin", origin), Err(Refusal::CrossOrigin), "{origin}");
        }
        for (site, allowed) in
            [("same-origin", true), ("none", true), ("same-site", false), ("cross-site", false)]
        {
            assert_eq!(with("sec-fetch-site", site).is_ok(), allowed, "{site}");
        }
    }
}
