//! All that a handler may know of its request.

use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;
use std::time::Duration;

use http::HeaderName;
use http::request::Parts;
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tidemark_crdt::WriteKey;
use tidemark_replica::{Call, Replica, Work};
use tokio::time::Instant;

use super::params::Params;
use crate::http::{Budget, Peer, Problem, RequestBody, Share, read_body};

const SESSION: HeaderName = HeaderName::from_static("tidemark-session");
const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");

/// However long a `timeout_ms` the client asks for, it may not dawdle for longer over its body.
const BODY_PATIENCE: Duration = Duration::from_secs(30);

/// A request.
pub struct Input<'a> {
    pub head: &'a Parts,
    pub body: &'a mut RequestBody,
    /// Set once all of the body is in. Otherwise HTTP/1.1 cannot carry another request.
    pub body_read: &'a mut bool,
    pub bytes: &'a Budget,
    pub peer: &'a Peer<'a>,
    pub arrived: Instant,
}

impl<'a> Input<'a> {
    /// The query string.
    pub fn params(&self) -> Result<Params<'a>, Problem> {
        Params::parse(self.head.uri.query().unwrap_or_default())
    }

    /// The terms of a call to the replica, with the time that is left of the request's.
    fn call(&self, params: &Params) -> Result<Call, Problem> {
        let advice = "`Tidemark-Session` must be the `session` of an earlier answer, unchanged";
        Ok(Call {
            session: self.header(SESSION, advice)?,
            timeout: params.timeout.saturating_sub(self.arrived.elapsed()),
            pull: params.pull,
        })
    }

    /// Waits until the replica has the CPU for `work`. Returns the terms of the call from then on.
    pub async fn admit(
        &self,
        replica: &Replica,
        work: Work,
        params: &Params<'_>,
    ) -> Result<Call, Problem> {
        replica.admit(work, self.arrived + params.timeout).await?;
        self.call(params)
    }

    /// The write's idempotency key, if it has one.
    pub fn write_key(&self) -> Result<Option<WriteKey>, Problem> {
        let mut values = self.head.headers.get_all(IDEMPOTENCY_KEY).into_iter();
        let Some(value) = values.next() else { return Ok(None) };
        if values.next().is_some() {
            return Err(Problem::invalid("a write may have only one `Idempotency-Key`"));
        }
        // The header's IETF draft puts the key in quotes.
        let text = String::from_utf8_lossy(value.as_bytes());
        let unquoted = text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        Ok(Some(unquoted.unwrap_or(&text).parse()?))
    }

    /// A header's value, unless it is missing or empty. `advice` is for one that does not parse.
    pub fn header<T: FromStr>(&self, name: HeaderName, advice: &str) -> Result<Option<T>, Problem> {
        let Some(value) = self.head.headers.get(name).filter(|value| !value.is_empty()) else {
            return Ok(None);
        };
        let parsed = value.to_str().ok().and_then(|text| text.parse().ok());
        parsed.map(Some).ok_or_else(|| Problem::invalid(advice))
    }

    /// The body, a JSON object of up to `limit` bytes, and its share of the bytes in flight.
    pub async fn json<T: DeserializeOwned>(
        &mut self,
        limit: usize,
        params: &Params<'_>,
    ) -> Result<(T, Share), Problem> {
        let deadline = self.arrived + params.timeout.min(BODY_PATIENCE);
        let mut share = self.bytes.empty();
        let bytes = read_body(self.body, limit, deadline, &mut share).await?;
        *self.body_read = true;
        match serde_json::from_slice(&bytes) {
            Ok(Object(value)) => Ok((value, share)),
            Err(error) => Err(Problem::invalid(format!("the body is not valid: {error}"))),
        }
    }
}

/// A struct that must be spelt as a JSON object. Left to itself, `serde` also takes an array of
/// its fields, which would make their order part of the API.
pub struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Fields<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
            type Value = T;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
                T::deserialize(MapAccessDeserializer::new(fields))
            }
        }

        deserializer.deserialize_map(Fields(PhantomData)).map(Self)
    }
}
