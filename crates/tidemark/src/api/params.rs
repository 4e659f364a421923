//! A request's query string.
//!
//! The usual decoders are lenient: they pass a stray `%` through and replace bytes that are not
//! UTF-8. Here that would answer about another key than the one asked for, so this decoder is
//! strict.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidemark_api::Pull;
use tidemark_crdt::Json;
use tidemark_http::Problem;
use tidemark_replica::Shard;

/// An hour, which is enough for the digest of a very large database.
const MAX_TIMEOUT_MS: u64 = 3_600_000;

/// How much of the version vector an answer includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vector {
    Full,
    Short,
    /// The short form with an id, and with the tide's vector unless that has this id.
    UnlessKnown(u64),
}

/// The parameters that every call accepts, so that a client can send the same ones everywhere.
const COMMON: [&str; 3] = ["timeout_ms", "pull", "vector"];
/// The most parameters of one call.
const MAX_PARAMETERS: usize = 11;

/// Every parameter that the API has. No part of a query is ignored, since it may be a mistyped
/// `pull=strong`, or may be meant to select other rows.
#[derive(Debug)]
pub struct Params<'a> {
    pub timeout: Duration,
    pub pull: Pull,
    pub vector: Vector,
    pub rows: bool,
    pub shard: Shard,
    pub key: Cow<'a, str>,
    pub prefix: Cow<'a, str>,
    pub after: Option<Cow<'a, str>>,
    pub before: Option<Cow<'a, str>>,
    pub reverse: bool,
    limit: Option<Cow<'a, str>>,
    /// Boxed, since only a watch has these.
    pub watch: Option<Box<WatchParams>>,
}

/// Where a watch begins, and the query whose rows it follows.
#[derive(Debug, Default)]
pub struct WatchParams {
    pub since: Option<u64>,
    pub index: Option<String>,
    pub equals: Option<Vec<Json>>,
    pub from: Option<Json>,
    pub to: Option<Json>,
}

impl WatchParams {
    fn set(&mut self, name: &str, text: &str) -> Result<(), Problem> {
        let not_json = |form: &str, error: serde_json::Error| {
            Problem::invalid(format!("`{name}` must be {form}, as JSON: {error}"))
        };
        let bound =
            || serde_json::from_str(text).map_err(|it| not_json("a value such as 5 or \"a\"", it));
        match name {
            "since" => self.since = Some(number(name, text, 0..=u64::MAX)?),
            "index" => self.index = Some(text.into()),
            "equals" => {
                let values = serde_json::from_str(text);
                self.equals = values.map_err(|it| not_json("a list such as [\"a\",5]", it))?;
            }
            "from" => self.from = bound()?,
            _ => self.to = bound()?,
        }
        Ok(())
    }
}

impl<'a> Params<'a> {
    /// Parses what follows the `?`. The call takes its `own` parameters besides the common ones.
    pub fn parse(query: &'a str, own: &[&str]) -> Result<Self, Problem> {
        let mut params = Self {
            timeout: Duration::from_secs(5),
            pull: Pull::Recent,
            vector: Vector::Full,
            rows: true,
            shard: Shard::ALL,
            key: Cow::Borrowed(""),
            prefix: Cow::Borrowed(""),
            after: None,
            before: None,
            reverse: false,
            limit: None,
            watch: None,
        };
        let (known, mut given) = (|| COMMON.iter().chain(own).copied(), [None; MAX_PARAMETERS]);
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let name = pair.split_once('=').map_or(pair, |(name, _)| name);
            let Some(index) = known().position(|it| it == name) else {
                let known = Vec::from_iter(known()).join(", ");
                return Err(Problem::invalid(format!(
                    "there is no parameter `{name}` in this call; there are {known}"
                )));
            };
            let Some(value) = pair.get(name.len() + 1..) else {
                return Err(Problem::invalid(format!("`{name}` needs a value, after a `=`")));
            };
            if given[index].replace(value).is_some_and(|earlier| earlier != value) {
                return Err(Problem::invalid(format!("`{name}` is given two different values")));
            }
            params.set(name, form_decode(value)?)?;
        }
        Ok(params)
    }

    /// The `limit`, which must be from 1 to `max`. The default is a tenth of that.
    pub fn limit(&self, max: usize) -> Result<usize, Problem> {
        let Some(text) = &self.limit else { return Ok(max / 10) };
        Ok(number("limit", text, 1..=max as u64)? as usize)
    }

    fn set(&mut self, name: &str, value: Cow<'a, str>) -> Result<(), Problem> {
        match (name, &*value) {
            // A loop over pages may send these empty for its first page.
            ("after" | "before" | "limit", "") => {}
            ("timeout_ms", text) => {
                self.timeout = Duration::from_millis(number(name, text, 1..=MAX_TIMEOUT_MS)?);
            }
            ("limit", _) => self.limit = Some(value),
            ("pull", "recent") => self.pull = Pull::Recent,
            ("pull", "strong") => self.pull = Pull::Strong,
            ("pull", "none") => self.pull = Pull::None,
            ("pull", _) => return Err(Problem::invalid("`pull` must be recent, strong or none")),
            ("vector", "full") => self.vector = Vector::Full,
            ("vector", "short") => self.vector = Vector::Short,
            ("vector", _) => return Err(Problem::invalid("`vector` must be full or short")),
            ("rows", "true") => self.rows = true,
            ("rows", "false") => self.rows = false,
            ("rows", _) => return Err(Problem::invalid("`rows` must be true or false")),
            ("shard", text) => self.shard = text.parse()?,
            ("reverse", "true" | "false") => self.reverse = value == "true",
            ("reverse", _) => return Err(Problem::invalid("`reverse` must be true or false")),
            ("since" | "index" | "equals" | "from" | "to", text) => {
                self.watch.get_or_insert_default().set(name, text)?;
            }
            ("before", _) => self.before = Some(value),
            ("key", _) => self.key = value,
            ("prefix", _) => self.prefix = value,
            ("after", _) => self.after = Some(value),
            _ => unreachable!("a call takes `{name}`, which is not parsed"),
        }
        Ok(())
    }
}

fn number(name: &str, text: &str, range: RangeInclusive<u64>) -> Result<u64, Problem> {
    text.parse().ok().filter(|number| range.contains(number)).ok_or_else(|| {
        let (least, most) = range.into_inner();
        Problem::invalid(format!("`{name}` must be a whole number from {least} to {most}"))
    })
}

/// In a query, though not in a path, `+` stands for a space.
fn form_decode(text: &str) -> Result<Cow<'_, str>, Problem> {
    if !text.contains('+') {
        return percent_decode("query", text);
    }
    Ok(percent_decode("query", &text.replace('+', " "))?.into_owned().into())
}

/// Decodes percent-encoded UTF-8; `what` names it in the error.
pub fn percent_decode<'a>(what: &str, text: &'a str) -> Result<Cow<'a, str>, Problem> {
    let starts_with_byte = |rest: &str| {
        rest.as_bytes().get(..2).is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit))
    };
    let well_formed = text.split('%').skip(1).all(starts_with_byte);
    let decoded = percent_encoding::percent_decode_str(text).decode_utf8().ok();
    decoded.filter(|_| well_formed).ok_or_else(|| {
        Problem::invalid(format!("the {what} must be percent-encoded UTF-8, with `%25` for `%`"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(query: &str) -> Result<Params<'_>, Problem> {
        Params::parse(query, &["prefix", "after", "limit", "rows"])
    }

    #[test]
    fn empty_values_keep_their_defaults() {
        let params = parse("prefix=&after=&limit=&").unwrap();
        assert_eq!((&*params.prefix, params.limit(1000).unwrap(), params.after), ("", 100, None));
    }

    #[test]
    fn plus_is_a_space_unless_it_is_encoded() {
        assert_eq!(parse("prefix=a+b%2Bc").unwrap().prefix, "a b+c");
    }

    #[test]
    fn invalid_parameters_are_rejected() {
        for query in [
            "pul=strong",
            "strong",
            "strong=",
            "=strong",
            "pull",
            "pull=",
            "prefix",
            "pull=strong&pull=none",
            "key=of-another-call",
            "pull=STRONG",
            "rows=0",
            "limit=0",
            "limit=1001",
            "timeout_ms=-1",
            "timeout_ms=18446744073709551615",
            "after=%FF",
            "prefix=100%",
        ] {
            assert!(parse(query).and_then(|params| params.limit(1000)).is_err(), "{query}");
        }
    }
}
