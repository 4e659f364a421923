//! The reads, one module for each call, and what all their answers have in common.

pub mod digest;
pub mod fields;
pub mod get;
pub mod many;
pub mod query;
pub mod scan;
pub mod tables;

use http::{HeaderName, HeaderValue};
use serde::{Serialize, Serializer};
use tidemark_http::{Problem, Response};
use tidemark_replica::{Error, ReadResult, Replica, Session, Version};
use utoipa::ToSchema;

use super::params::Vector;
use super::schema;

const CACHE: HeaderName = HeaderName::from_static("tidemark-cache");

/// The fields that every read's answer has.
#[derive(Serialize, ToSchema)]
// The name in the OpenAPI document, which generated clients depend on.
#[schema(as = ReadFacts)]
struct ReadMetadata<'a> {
    #[schema(value_type = schema::Version)]
    version: VersionJson<'a>,
    /// The replica last pulled more than a second ago, so newer writes may be missing.
    stale: bool,
    /// The time since the replica's last successful pull.
    age_ms: u64,
    #[schema(value_type = schema::Session)]
    session: &'a Session,
}

/// A version, in the form that the client asked for.
pub struct VersionJson<'a>(pub &'a Version, pub Vector);

impl Serialize for VersionJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.1 {
            Vector::Full => self.0.full().serialize(serializer),
            Vector::Short => self.0.short().serialize(serializer),
        }
    }
}

/// Answers with the JSON that `encode` makes of the value and the metadata. The response keeps the
/// answer's memory reservation, until the client has read it.
async fn reply<T: Send + 'static>(
    replica: &Replica,
    answer: ReadResult<T>,
    vector: Vector,
    encode: fn(&T, ReadMetadata) -> Response,
) -> Result<Response, Problem> {
    replica.encode_answer(answer.memory.size(), move || encode_reply(answer, vector, encode)).await
}

fn encode_reply<T>(
    mut answer: ReadResult<T>,
    vector: Vector,
    encode: fn(&T, ReadMetadata) -> Response,
) -> Result<Response, Problem> {
    let metadata = ReadMetadata {
        version: VersionJson(&answer.version, vector),
        stale: answer.stale,
        age_ms: answer.age.as_millis() as u64,
        session: &answer.session,
    };
    let mut response = encode(&answer.value, metadata);
    if !answer.memory.resize(response.body().whole_length()) {
        return Err(Error::Overloaded.into());
    }
    if answer.memory.size() > 0 {
        response.body_mut().hold(answer.memory);
    }
    let cache = if answer.cold { "miss" } else { "hit" };
    response.headers_mut().insert(CACHE, HeaderValue::from_static(cache));
    Ok(response)
}
