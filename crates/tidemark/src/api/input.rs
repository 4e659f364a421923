//! A request, as its handler sees it.

use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;
use std::time::Duration;

use http::HeaderName;
use http::request::Parts;
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tidemark_access::Grant;
use tidemark_crdt::WriteKey;
use tidemark_replica::{Caller, Replica, RequestKind, RequestOptions, Requester, Session};
use tokio::time::Instant;

use super::params::{Params, Vector};
use super::route::Route;
use tidemark_http::{Budget, Peer, Permit, Problem, RequestBody, read_body};

const SESSION: HeaderName = HeaderName::from_static("tidemark-session");
const KNOWN_VECTOR: HeaderName = HeaderName::from_static("tidemark-known-vector");
const FAILOVER: HeaderName = HeaderName::from_static("tidemark-failover");
const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");

/// The most time that a body may take to arrive, whatever the request's `timeout_ms`.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// The value of `Tidemark-Session`: a token, or several with dots between them.
#[derive(Default)]
struct SessionHeader {
    first: Option<Session>,
    others: Vec<Session>,
}

impl FromStr for SessionHeader {
    type Err = tidemark_replica::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut tokens = text.split('.').map(str::parse);
        Ok(Self { first: tokens.next().transpose()?, others: tokens.collect::<Result<_, _>>()? })
    }
}

/// The value of `Tidemark-Known-Vector`.
struct VectorId(u64);

impl FromStr for VectorId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// A request's body, which may still be on its way.
pub struct Payload {
    body: RequestBody,
    is_read: bool,
}

impl Payload {
    pub fn new(body: RequestBody) -> Self {
        Self { is_read: body.is_end_stream(), body }
    }

    /// Whether all of it has been read. Otherwise HTTP/1.1 cannot carry another request.
    pub fn is_read(&self) -> bool {
        self.is_read
    }
}

/// A request under `/v1/`.
pub struct Input<'a> {
    pub head: &'a Parts,
    pub body: &'a mut Payload,
    pub bytes: &'a Budget,
    pub peer: &'a Peer<'a>,
    pub arrived: Instant,
    pub grant: &'a Grant,
}

impl<'a> Input<'a> {
    /// The query string, and the form of the version.
    pub fn params(&self) -> Result<Params<'a>, Problem> {
        let uri = &self.head.uri;
        let own = Route::of(uri.path()).endpoint.parameters();
        let mut params = Params::parse(uri.query().unwrap_or_default(), own)?;
        let advice = "`Tidemark-Known-Vector` must be the `id` of an earlier version, or 0";
        if let (Some(VectorId(id)), Vector::Full) =
            (self.header(KNOWN_VECTOR, advice)?, params.vector)
        {
            params.vector = Vector::UnlessKnown(id);
        }
        Ok(params)
    }

    /// Admission control: waits until the replica has CPU for a request of this `kind`. Returns the
    /// request's options, with the time that is left.
    pub async fn admit(
        &self,
        replica: &Replica,
        kind: RequestKind,
        params: &Params<'_>,
    ) -> Result<RequestOptions, Problem> {
        let turn = replica.admit(kind, self.requester(), self.arrived + params.timeout).await;
        turn.map_err(|error| Problem::from(error).with_shedding(kind != RequestKind::ColdRead))?;
        self.peer.record_turn();
        let advice = "`Tidemark-Session` must be the `session` of an earlier answer, unchanged";
        let SessionHeader { first, others } = self.header(SESSION, advice)?.unwrap_or_default();
        let timeout = params.timeout.saturating_sub(self.arrived.elapsed());
        let options =
            RequestOptions { session: first, other_sessions: others, timeout, pull: params.pull };
        if self.head.headers.contains_key(FAILOVER) {
            replica.check_can_reach(&options)?;
        }
        Ok(options)
    }

    pub fn requester(&self) -> Requester {
        Requester { token: self.grant.id, connection: self.peer.id() }
    }

    pub fn caller(&self) -> Option<Caller> {
        let caller = Caller { token: self.grant.id, must_share: self.grant.must_share() };
        self.grant.has_token().then_some(caller)
    }

    /// The write's idempotency key, if it has one.
    pub fn write_key(&self) -> Result<Option<WriteKey>, Problem> {
        let mut values = self.head.headers.get_all(IDEMPOTENCY_KEY).into_iter();
        let Some(value) = values.next() else { return Ok(None) };
        if values.next().is_some() {
            return Err(Problem::invalid("a write may have only one `Idempotency-Key`"));
        }
        // HTTP/1.1 drops the spaces around a value, and an attempt that comes by HTTP/2 must match.
        let bytes = value.as_bytes().trim_ascii();
        // The header's IETF draft puts the key in quotes.
        let unquoted = bytes.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\""));
        Ok(Some(WriteKey::from_bytes(unquoted.unwrap_or(bytes))?))
    }

    /// A header's value, unless it is missing or empty. `advice` is for one that does not parse.
    pub fn header<T: FromStr>(&self, name: HeaderName, advice: &str) -> Result<Option<T>, Problem> {
        let mut values = self.head.headers.get_all(&name).into_iter().filter(|it| !it.is_empty());
        let Some(value) = values.next() else { return Ok(None) };
        if values.any(|other| other != value) {
            return Err(Problem::invalid(format!("a request may have only one `{name}`")));
        }
        let parsed = value.to_str().ok().and_then(|text| text.parse().ok());
        parsed.map(Some).ok_or_else(|| Problem::invalid(advice))
    }

    /// The body, a JSON object of up to `limit` bytes, and its permit for the bytes in flight.
    pub async fn json<T: DeserializeOwned>(
        &mut self,
        limit: usize,
        params: &Params<'_>,
    ) -> Result<(T, Permit), Problem> {
        let (bytes, permit) = self.read_body(limit, params).await?;
        Ok((parse_json(&bytes)?, permit))
    }

    /// As [`Self::json`], without parsing the body.
    pub async fn read_body(
        &mut self,
        limit: usize,
        params: &Params<'_>,
    ) -> Result<(Vec<u8>, Permit), Problem> {
        let deadline = self.arrived + params.timeout.min(BODY_TIMEOUT);
        let body = read_body(&mut self.body.body, limit, deadline, self.bytes).await?;
        self.body.is_read = true;
        Ok(body)
    }
}

/// Parses a body that must be a JSON object.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    match serde_json::from_slice(bytes) {
        Ok(Object(value)) => Ok(value),
        Err(error) => Err(Problem::invalid(format!("the body is not valid: {error}"))),
    }
}

/// A struct that must be encoded as a JSON object. By default, `serde` also takes an array of its
/// fields, which would make their order part of the API.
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
