//! `POST /v1/write`

use serde::{Deserialize, Serialize};
use tidemark_crdt::{Batch, JsonOp, Op, Position, limits};
use tidemark_replica::{Error, KeyedAnswer, Replica, Session, Work, WriteError};
use utoipa::ToSchema;

use super::input::{Input, Object};
use super::schema;
use crate::http::{Code, KeyedFields, Outcome, Problem, Response, json};

/// Operations that apply in order and become visible together.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct WriteRequest {
    /// A write may not both delete a row and change it.
    #[schema(value_type = Vec<schema::Op>, min_items = 1, max_items = 1000)]
    ops: Vec<Object<JsonOp>>,
    /// Refuse the write unless every row it names exists, so that it cannot re-create one.
    #[serde(default)]
    if_exists: bool,
}

/// The write is in the bucket, and will never be lost.
#[derive(Serialize, ToSchema)]
struct WriteAnswer {
    #[schema(value_type = schema::Position)]
    saved: Position,
    #[schema(value_type = schema::Session)]
    session: Session,
    #[serde(flatten)]
    #[schema(inline, value_type = KeyedFields)]
    keyed: Option<KeyedFields>,
}

/// Save a write
///
/// Answers once the write is durably in the bucket. Every failure has an `outcome`: a `refused`
/// write will never appear and may be sent again, and an `unknown` one may appear, once.
///
/// With an `Idempotency-Key`, send the same write again after any failure, to any replica: it takes
/// effect once, and a repeat gets the first answer. `refused` then concerns that copy only.
#[utoipa::path(
    post,
    path = "/v1/write",
    tag = "rows",
    params(schema::SessionHeader, schema::KeyHeader, schema::WriteFreshness, schema::Timeout),
    request_body = WriteRequest,
    responses(
        (status = 200, description = "Saved", body = WriteAnswer),
        (status = 409, description = "`no_such_row`: `if_exists` named a row that does not exist",
            body = Problem, content_type = "application/problem+json"),
        (status = 410, description = "`key_expired`: the key is older than the database remembers",
            body = Problem, content_type = "application/problem+json"),
        (status = 422, description = "`key_reused`: a different write has this key",
            body = Problem, content_type = "application/problem+json"),
        schema::Failures,
    ),
)]
pub async fn write(replica: &Replica, input: &mut Input<'_>) -> Result<Response, Problem> {
    let params = input.params()?;
    let (request, _bytes) = input.json::<WriteRequest>(limits::WRITE, &params).await?;
    let call = input.admit(replica, Work::Write, &params).await?;
    let batch = batch(request.ops)?;
    let key = input.write_key()?;

    let (if_exists, hung_up) = (request.if_exists, || input.peer.has_hung_up());
    let (result, keyed) = match &key {
        None => (replica.write_unless(batch, if_exists, &call, hung_up).await, None),
        Some(key) => {
            // Boxed, so that a write without a key does not carry this state around.
            let KeyedAnswer { result, replayed } =
                Box::pin(replica.write_keyed_unless(key, batch, if_exists, &call, hung_up)).await;
            let clock = replica.clock_ms() as f64 / 1000.0;
            (result, Some(KeyedFields { replayed, clock, home: replica.home() }))
        }
    };
    let mut problem = match result {
        Ok(saved) => {
            return Ok(json(&WriteAnswer { saved: saved.position, session: saved.session, keyed }));
        }
        // A client that has closed only its own half is still listening.
        Err(WriteError { outcome: tidemark_replica::Outcome::Refused, error: Error::Timeout })
            if hung_up() =>
        {
            let detail = "the client closed the connection; keep it open until the answer comes";
            Problem::new(Code::Timeout, detail)
        }
        Err(failure) => failure.into(),
    };
    problem.keyed = keyed.map(Box::new);
    Err(problem)
}

fn batch(ops: Vec<Object<JsonOp>>) -> Result<Batch, Problem> {
    let convert = |(index, Object(op)): (usize, Object<JsonOp>)| {
        Op::try_from(op).map_err(|why| Problem::invalid(format!("ops[{index}]: {why}")))
    };
    Ok(Batch::new(ops.into_iter().enumerate().map(convert).collect::<Result<_, _>>()?)?)
}

impl From<WriteError> for Problem {
    fn from(failure: WriteError) -> Self {
        Self::from(failure.error).with_outcome(match failure.outcome {
            tidemark_replica::Outcome::Refused => Outcome::Refused,
            tidemark_replica::Outcome::Unknown => Outcome::Unknown,
        })
    }
}
