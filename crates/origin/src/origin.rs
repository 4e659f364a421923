//! An origin that an operator names.

use std::str::FromStr;

use http::HeaderValue;
use url::Url;

/// A scheme, a host and a port, spelled as a browser sends them in `Origin`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin(HeaderValue);

impl Origin {
    /// The origin as a header's value.
    pub fn as_header(&self) -> &HeaderValue {
        &self.0
    }
}

impl FromStr for Origin {
    type Err = &'static str;

    /// A path would suggest a limit that browsers do not enforce, so it is refused.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let url = Url::parse(text).ok().filter(|it| matches!(it.scheme(), "http" | "https"))?;
            let origin = url.origin().ascii_serialization();
            let is_bare = url.as_str() == format!("{origin}/") && !origin.contains('*');
            origin.parse().ok().filter(|_| is_bare)
        };
        parse().map(Self).ok_or("an origin looks like https://app.example.com, with no path or `*`")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_spelled_as_by_a_browser_or_refused() {
        for (text, sent) in [
            ("HTTPS://App.Example.com:443/", "https://app.example.com"),
            ("http://localhost:3000", "http://localhost:3000"),
            ("https://bücher.test", "https://xn--bcher-kva.test"),
        ] {
            assert_eq!(text.parse::<Origin>().unwrap().as_header(), sent);
        }
        for text in ["*", "null", "", "a.test", "a.test:80", "https://*.a.test", "file:///a"] {
            assert!(text.parse::<Origin>().is_err(), "{text}");
        }
        for text in ["https://a.test/app", "https://a.test?x", "https://me@a.test"] {
            assert!(text.parse::<Origin>().is_err(), "{text}");
        }
    }
}
