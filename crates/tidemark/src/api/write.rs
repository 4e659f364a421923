//! `POST /v1/write`

use serde::{Deserialize, Deserializer, Serialize};
use tidemark_access::AuditLog;
use tidemark_api::{
    Code, FalseCondition, IfExists, JsonCondition, JsonOp, JsonRow, Outcome, list_of_up_to,
    parse_batch, parse_conditions,
};
use tidemark_crdt::{Batch, Invalid, Position, WriteKey, limits};
use tidemark_replica::{
    Arrival, Error, KeyedAnswer, Replica, RequestKind, RequestOptions, Session, WriteError,
    write_hash,
};
use tokio::time::timeout_at;
use utoipa::ToSchema;

use super::guarded::Guarded;
use super::input::{Input, Object, parse_json};
use super::shutdown::Shutdown;
use super::{problem_in_session, schema, token_changed};
use tidemark_http::{KeyedFields, Problem, Response, json};

/// A larger body waits for a turn before it is parsed, so that to refuse it costs little.
const MAX_SMALL_WRITE: usize = 4 << 10;

/// Operations that apply in order and become visible together.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct WriteRequest {
    /// A write may not both delete a row and change it.
    #[schema(value_type = Vec<schema::Op>, min_items = 1, max_items = 1000)]
    #[serde(deserialize_with = "list_of_up_to::<{ limits::OPS }, _, _>")]
    ops: Vec<Object<JsonOp>>,
    /// Save the write only if all of these hold. Such writes are linearizable across regions, as
    /// long as no write without `if` changes what they test or change. One may test and change 16
    /// rows in all, and cannot also have `if_exists`.
    #[serde(rename = "if", default, deserialize_with = "conditions")]
    #[schema(value_type = Vec<schema::Condition>, required = false, min_items = 1, max_items = 16)]
    conditions: Option<Vec<Object<JsonCondition>>>,
    /// Refuse the write unless every row it names exists, so that it cannot re-create one. A list
    /// requires only the rows in it.
    #[serde(default)]
    #[schema(inline, value_type = schema::IfExists)]
    if_exists: IfExists<Object<JsonRow>>,
}

fn conditions<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<Option<Vec<Object<JsonCondition>>>, D::Error> {
    list_of_up_to::<{ limits::CONDITIONS }, _, _>(from).map(Some)
}

impl WriteRequest {
    fn into_batch(self) -> Result<Batch, Invalid> {
        let batch = parse_batch(self.ops.into_iter().map(|Object(op)| op))?;
        let batch = batch.only_if(self.if_exists.parse(|Object(row)| row)?)?;
        let Some(conditions) = self.conditions else { return Ok(batch) };
        batch.only_if(parse_conditions(conditions.into_iter().map(|Object(it)| it))?)
    }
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
        (status = 409, description = "`no_such_row`: `if_exists` named a row that does not exist. \
            With `deleted`, it is the `row_deleted` of a write with a dated key. \
            `condition_failed`: the condition `index` was false in `tide`",
            body = Problem, content_type = "application/problem+json"),
        (status = 410, description = "`key_expired`: a dated key is older than the database remembers",
            body = Problem, content_type = "application/problem+json"),
        (status = 422, description = "`key_reused`: a different write has this key. `key_in_doubt`: \
            this write or another has it. `row_deleted`: a row was deleted after the write was first sent",
            body = Problem, content_type = "application/problem+json"),
        schema::Failures,
    ),
)]
pub async fn write(
    replica: Guarded<'_>,
    input: &mut Input<'_>,
    audit: Option<&AuditLog>,
    shutdown: &Shutdown,
) -> Result<Response, Problem> {
    let (arrival, params) = (replica.arrival(), input.params()?);
    let deadline = input.arrived + params.timeout;
    let may_be_old =
        input.peer.may_predate(replica.resumed_at()) || input.peer.has_waited_in_pipeline();
    let (body, _permit) = input.read_body(limits::WRITE, &params).await?;
    if body.is_empty() {
        return Err(tell_clock(replica.keyed_fields(shutdown)));
    }
    if body.len() > MAX_SMALL_WRITE {
        Box::pin(replica.admit_large_write(input.requester(), deadline)).await?;
    }
    let (batch, key) = (parse_json::<WriteRequest>(&body)?.into_batch()?, input.write_key()?);
    drop(body);

    let mut record = audit.map(|log| log.record(input.grant, &batch)).transpose()?;
    let answer = async {
        let replica = replica.for_rows(batch.named_rows())?;
        if let Some(record) = &mut record {
            Box::pin(record.log_attempt(deadline)).await?;
        }
        timeout_at(deadline, input.peer.flush_cancellations()).await.ok();
        let options = input.admit(replica, RequestKind::Write, &params).await?;
        let hash = || write_hash(&batch);
        let key =
            key.map(|key| input.grant.stored_key(key, &input.head.headers, batch.ops(), hash));
        let write = Admitted { batch, key, options, arrival, may_be_old };
        save(replica, input, write, shutdown).await
    }
    .await;
    match (record, &answer) {
        (Some(record), Ok(WriteAnswer { saved, keyed, .. })) => {
            record.saved(*saved, keyed.as_ref().is_some_and(|it| it.replayed));
        }
        (Some(record), Err(problem)) => record.failed(problem),
        (None, _) => {}
    }
    Ok(json(&answer?))
}

/// The answer to an empty body, with which a client asks for the time before it makes its first key.
fn tell_clock(keyed: KeyedFields) -> Problem {
    if keyed.home.is_none() {
        return Problem::new(Code::NotReady, "this replica is starting or stopping; use another");
    }
    let mut problem = Problem::invalid("the body is not valid: it is empty");
    problem.keyed = Some(Box::new(keyed));
    problem
}

/// A write that its token allows, and that has had its turn.
struct Admitted {
    batch: Batch,
    key: Option<WriteKey>,
    options: RequestOptions,
    arrival: Arrival,
    /// Whether it may have waited for long before the server saw it.
    may_be_old: bool,
}

async fn save(
    replica: &Replica,
    input: &Input<'_>,
    Admitted { batch, key, options, arrival, may_be_old }: Admitted,
    shutdown: &Shutdown,
) -> Result<WriteAnswer, Problem> {
    let disconnected = || input.peer.has_disconnected();
    let abandoned = || input.grant.is_withdrawn() || disconnected();
    // Each kind of write is boxed, so that none carries the other's state around.
    let (result, keyed) = match &key {
        // Its client may have given up long ago, and deleted the row since.
        _ if may_be_old => {
            let failure = WriteError { outcome: Outcome::Refused, error: Error::NotReady };
            (Err(failure), key.as_ref().map(|_| keyed_fields(replica, false, shutdown)))
        }
        None => (Box::pin(replica.write_unless(batch, &options, arrival, abandoned)).await, None),
        Some(key) => {
            let KeyedAnswer { result, replayed } =
                Box::pin(replica.write_keyed_unless(key, batch, &options, arrival, abandoned))
                    .await;
            (result, Some(keyed_fields(replica, replayed, shutdown)))
        }
    };
    let mut problem = match result {
        Ok(saved) => {
            return Ok(WriteAnswer { saved: saved.position, session: saved.session, keyed });
        }
        Err(WriteError { outcome, .. }) if input.grant.is_withdrawn() => {
            token_changed().with_outcome(outcome)
        }
        // A client that has half-closed the connection can still read the answer.
        Err(WriteError { outcome: Outcome::Refused, error: Error::Timeout }) if disconnected() => {
            let detail = "the client closed the connection; keep it open until the answer comes";
            Problem::new(Code::Timeout, detail)
        }
        Err(WriteError { outcome, error }) => {
            let false_condition = match error {
                Error::ConditionFailed { index, tide, .. } => Some(FalseCondition { index, tide }),
                _ => None,
            };
            let mut problem = problem_in_session(replica, error, &options).with_outcome(outcome);
            problem.false_condition = false_condition.map(Box::new);
            problem
        }
    };
    // Programs that make dated keys make a new one after a refusal whose code they do not know. That
    // would start a new row. They all know that `no_such_row` is final.
    if key.is_some_and(|key| key.born().is_some()) {
        problem = problem.with_deleted_as_missing();
    }
    problem.keyed = keyed.map(Box::new);
    Err(problem)
}

/// A replica that is stopping names no home. A balancer is about to send its clients elsewhere, where
/// a key with this home would wait for seconds.
pub(super) fn keyed_fields(replica: &Replica, replayed: bool, shutdown: &Shutdown) -> KeyedFields {
    let (home, clock_ms) = replica.key_hints();
    let home = home.filter(|_| !shutdown.has_begun());
    KeyedFields { replayed, clock: clock_ms as f64 / 1000.0, home }
}
