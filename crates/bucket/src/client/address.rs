//! How an operator tells a process where a bucket is.

use std::fmt;
use std::str::FromStr;

use super::urls::location;
use super::variables::Variables;
use crate::format::PlaceInfo;
use crate::{Error, Result};

/// A bucket's URL, written as `URL` or as `NAME=URL`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    /// The place whose own environment variables override the usual ones.
    pub place: Option<String>,
    /// The bucket and the prefix.
    pub url: String,
}

impl Address {
    /// Parses addresses that are separated by commas. A comma that no URL follows is part of a prefix.
    pub fn parse_list(text: &str) -> Result<Vec<Self>> {
        let pieces = Vec::from_iter(text.split(','));
        let addresses = pieces.chunk_by(|_, next| !next.contains("://"));
        addresses.map(|pieces| pieces.join(",").parse().map_err(Error::Misconfigured)).collect()
    }

    /// Whether this process would send the same requests to the same server for `other`.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.url.trim_end_matches('/') == other.url.trim_end_matches('/')
            && self.variables() == other.variables()
    }

    /// Whether this names the bucket and the prefix of `place`, in any spelling.
    pub fn is_at(&self, place: &PlaceInfo) -> bool {
        self.url == place.url
            || location(&self.url).is_some_and(|it| Some(it) == location(&place.url))
    }

    /// Whether this process would ask the store at its usual, self-chosen endpoint for this bucket.
    pub fn inherits_endpoint(&self) -> bool {
        self.variables().shares_endpoint_with(&Variables::of(None), &self.url)
    }

    pub(super) fn variables(&self) -> Variables {
        Variables::of(self.place.as_deref())
    }
}

impl From<&PlaceInfo> for Address {
    fn from(place: &PlaceInfo) -> Self {
        Self { place: Some(place.name.clone()), url: place.url.clone() }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        // A prefix may have an equals sign too.
        let Some((name, url)) = text.split_once('=').filter(|(name, _)| !name.contains('/')) else {
            return Ok(Self { place: None, url: text.into() });
        };
        PlaceInfo::check_name(name)?;
        Ok(Self { place: Some(name.into()), url: url.into() })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.place.iter().try_for_each(|name| write!(f, "{name}="))?;
        f.write_str(&self.url)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spelling_of_a_url_is_at_its_place_and_no_other_url_is() {
        for (place, url, expected) in [
            ("s3://b/my db", "s3://b/my%20db/", true),
            ("s3://b/db", "s3a://b/db", true),
            ("s3://b.c/db", "https://b.c.s3.eu-west-2.amazonaws.com/db", true),
            ("s3://b/db", "https://s3.eu-west-2.amazonaws.com/b/db", true),
            ("s3://b/db", "https://account.r2.cloudflarestorage.com/b/db", true),
            ("az://c/db", "abfss://c@account.dfs.core.windows.net/db", true),
            ("az://c/db", "https://account.blob.core.windows.net/c/db", true),
            ("s3://b/db", "gs://b/db", false),
            ("s3://b/db", "s3://c/db", false),
            ("s3://b/db", "s3://b/db2", false),
            ("s3://b/db", "s3://b/copy/db", false),
        ] {
            let place = format!("a={place}").parse().unwrap();
            assert_eq!(url.parse::<Address>().unwrap().is_at(&place), expected, "{url}");
        }
    }

    #[test]
    fn a_prefix_may_have_commas_and_equals_signs() {
        let parsed = Address::parse_list("s3://a/x,y=z, london=s3://b/x,y,gs://c").unwrap();
        assert_eq!(
            Vec::from_iter(parsed.iter().map(|it| (it.place.as_deref(), &*it.url))),
            [(None, "s3://a/x,y=z"), (Some("london"), "s3://b/x,y"), (None, "gs://c")]
        );
    }
}
