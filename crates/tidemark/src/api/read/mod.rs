//! The reads, one module for each call, and what all their answers have in common.

mod cached;
pub mod digest;
pub mod fields;
pub mod get;
pub mod many;
pub mod query;
pub mod scan;
pub mod tables;
mod version;

use http::{HeaderName, HeaderValue};
use serde::Serialize;
use tidemark_http::{Body, Problem, Response, respond};
use tidemark_replica::{Error, JsonRows, ReadResult, Replica, Session};
use utoipa::ToSchema;

pub use self::version::VersionJson;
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
    /// How far behind the answer may be. It can pass a second in an answer that is not stale.
    age_ms: u64,
    #[schema(value_type = schema::Session)]
    session: &'a Session,
}

impl<'a> ReadMetadata<'a> {
    fn of<T>(answer: &'a ReadResult<T>, vector: Vector) -> Self {
        Self {
            version: VersionJson(&answer.version, vector),
            stale: answer.stale,
            age_ms: answer.age.as_millis() as u64,
            session: &answer.session,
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
    let size = answer.memory.size();
    let reply = move || {
        let response = encode(&answer.value, ReadMetadata::of(&answer, vector));
        finish_reply(answer, response)
    };
    replica.encode_answer(size, reply).await
}

/// The object `empty`, whose first member is `"rows":[]`, with `rows` in that list.
fn json_with_rows(empty: &impl Serialize, rows: JsonRows) -> Response {
    const START: &[u8] = br#"{"rows":["#;
    let empty = serde_json::to_vec(empty).expect("answers are made of JSON's own types");
    let end = [empty.strip_prefix(START).expect("the rows come first"), b"\n"].concat();
    let size = START.len() + rows.size();
    let chunks = [START.into()].into_iter().chain(rows.into_chunks());
    respond("application/json", Body::from_chunks(chunks, size, end.into()))
}

fn finish_reply<T>(mut answer: ReadResult<T>, mut response: Response) -> Result<Response, Problem> {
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
