//! Reading many rows at one version.

use serde::{Deserialize, Serialize};
use tidemark_api::list_of_up_to;
use tidemark_crdt::{RowKey, RowValue, Text, limits};
use tidemark_http::{Problem, Response};
use tidemark_replica::{Pull, Replica, RequestKind, RequestOptions};
use utoipa::ToSchema;

use super::cached::{CachedRows, MANY_ROWS};
use super::{ReadMetadata, finish_reply, json_with_rows};
use crate::api::guarded::Guarded;
use crate::api::input::{Input, Object};
use crate::api::params::Vector;
use crate::api::{problem_in_session, schema};

/// Room for the most keys there may be, at their longest, with every byte escaped.
const MAX_READ_REQUEST_SIZE: usize = 8 << 20;

/// The rows to read.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReadRequest {
    #[schema(value_type = Vec<RowName>, max_items = 1000)]
    #[serde(deserialize_with = "list_of_up_to::<{ limits::ROWS }, _, _>")]
    rows: Vec<Object<RowName>>,
    /// Wait for nothing: neither for rows, nor for a pull, nor for the session.
    #[serde(default)]
    cached_only: bool,
}

/// Names a row.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct RowName {
    #[schema(value_type = schema::Name)]
    table: Text,
    #[schema(value_type = schema::Key)]
    key: Text,
}

/// Rows at one version, in the order asked for.
#[derive(Serialize, ToSchema)]
struct RowsAnswer<'a> {
    #[schema(value_type = Vec<Option<schema::Row>>)]
    rows: &'a [Option<RowValue>],
    /// With `cached_only`, the indexes of the rows that were not read. They are null in `rows`. Left
    /// out if there are none.
    #[schema(value_type = Vec<usize>, required = false)]
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    missed: &'a [usize],
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// Read many rows at one version
#[utoipa::path(
    post,
    path = "/v1/read",
    tag = "rows",
    params(schema::SessionHeader, schema::Freshness, schema::Timeout),
    request_body = ReadRequest,
    responses((status = 200, description = "Each row, or null", body = RowsAnswer), schema::Failures),
)]
pub async fn read(replica: Guarded<'_>, input: &mut Input<'_>) -> Result<Response, Problem> {
    let params = input.params()?;
    let (request, _permit) = input.json::<ReadRequest>(MAX_READ_REQUEST_SIZE, &params).await?;
    let keys = keys(&request.rows)?;
    let replica = replica.for_rows(&keys)?;
    if request.cached_only {
        if params.pull == Pull::Strong {
            return Err(Problem::invalid("a strong read must wait, so it cannot be `cached_only`"));
        }
        let options = input.admit(replica, RequestKind::Read, &params).await?;
        return CachedRows::read(replica, &keys, &options, MANY_ROWS)?.reply(params.vector);
    }
    let kind = replica.read_kind(&keys);
    let options = input.admit(replica, kind, &params).await?;
    if kind == RequestKind::Read
        && let Some(response) =
            CachedRows::try_reply(replica, &keys, &options, MANY_ROWS, params.vector)
    {
        return Ok(response);
    }
    Box::pin(read_uncached(replica, &keys, options, params.vector)).await
}

async fn read_uncached(
    replica: &Replica,
    keys: &[RowKey],
    options: RequestOptions,
    vector: Vector,
) -> Result<Response, Problem> {
    let answer = replica.read_as_json(keys, &options).await;
    let mut answer = answer.map_err(|error| problem_in_session(replica, error, &options))?;
    let rows = std::mem::take(&mut answer.value);
    let metadata = ReadMetadata::of(&answer, vector);
    let response = json_with_rows(&RowsAnswer { rows: &[], missed: &[], metadata }, rows);
    finish_reply(answer, response)
}

fn keys(rows: &[Object<RowName>]) -> Result<Vec<RowKey>, Problem> {
    let key = |(index, Object(name)): (usize, &Object<RowName>)| {
        RowKey::new(&name.table, &name.key)
            .map_err(|why| Problem::invalid(format!("rows[{index}]: {why}")))
    };
    rows.iter().enumerate().map(key).collect()
}
