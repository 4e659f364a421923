//! `POST /v1/write`

use serde::{Deserialize, Serialize};
use tidemark_api::{Code, JsonOp, Outcome, parse_batch};
use tidemark_crdt::{Position, limits};
use tidemark_replica::{Error, KeyedAnswer, Replica, RequestKind, Session, WriteError};
use tokio::time::timeout_at;
use utoipa::ToSchema;

use super::input::{Input, Object};
use super::{problem_in_session, schema};
use tidemark_http::{KeyedFields, Problem, Response, json};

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
/// effect once, and a repeat gets the first answer. `refused` then concerns that attempt only.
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
        (status = 410, description = "`key_expired`: a dated key is older than the database remembers",
            body = Problem, content_type = "application/problem+json"),
        (status = 422, description = "`key_reused`: a different write has this key. `row_deleted`: \
            a row was deleted during the write's strong pull",
            body = Problem, content_type = "application/problem+json"),
        schema::Failures,
    ),
)]
pub async fn write(replica: &Replica, input: &mut Input<'_>) -> Result<Response, Problem> {
    let (arrival, params) = (replica.arrival(), input.params()?);
    let may_be_old =
        input.peer.may_predate(replica.resumed_at()) || input.peer.has_waited_in_pipeline();
    let (request, _permit) = input.json::<WriteRequest>(limits::WRITE, &params).await?;
    timeout_at(input.arrived + params.timeout, input.peer.flush_cancellations()).await.ok();
    let options = input.admit(replica, RequestKind::Write, &params).await?;
    let batch = parse_batch(request.ops.into_iter().map(|Object(op)| op))?;
    let key = input.write_key()?;

    let (if_exists, disconnected) = (request.if_exists, || input.peer.has_disconnected());
    let (result, keyed) = match &key {
        // Its client may have given up long ago, and deleted the row since.
        _ if may_be_old => {
            let failure = WriteError { outcome: Outcome::Refused, error: Error::NotReady };
            (Err(failure), key.as_ref().map(|_| keyed_fields(replica, false)))
        }
        None => {
            (replica.write_unless(batch, if_exists, &options, arrival, disconnected).await, None)
        }
        Some(key) => {
            // Boxed, so that a write without a key does not carry this state around.
            let KeyedAnswer { result, replayed } = Box::pin(replica.write_keyed_unless(
                key,
                batch,
                if_exists,
                &options,
                arrival,
                disconnected,
            ))
            .await;
            (result, Some(keyed_fields(replica, replayed)))
        }
    };
    let mut problem = match result {
        Ok(saved) => {
            return Ok(json(&WriteAnswer { saved: saved.position, session: saved.session, keyed }));
        }
        // A client that has half-closed the connection can still read the answer.
        Err(WriteError { outcome: Outcome::Refused, error: Error::Timeout }) if disconnected() => {
            let detail = "the client closed the connection; keep it open until the answer comes";
            Problem::new(Code::Timeout, detail)
        }
        Err(WriteError { outcome, error }) => {
            problem_in_session(replica, error, &options).with_outcome(outcome)
        }
    };
    problem.keyed = keyed.map(Box::new);
    Err(problem)
}

pub(super) fn keyed_fields(replica: &Replica, replayed: bool) -> KeyedFields {
    KeyedFields { replayed, clock: replica.clock_ms() as f64 / 1000.0, home: replica.home() }
}
