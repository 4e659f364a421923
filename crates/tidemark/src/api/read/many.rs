//! Reading many rows at one version.

use serde::{Deserialize, Serialize};
use tidemark_crdt::{RowKey, RowValue, Text, limits};
use tidemark_http::{Problem, Response, json};
use utoipa::ToSchema;

use super::{ReadMetadata, reply};
use crate::api::guarded::Guarded;
use crate::api::input::{Input, Object};
use crate::api::{problem_in_session, schema};

/// Room for the most keys there may be, at their longest, with every byte escaped.
const MAX_READ_REQUEST_SIZE: usize = 8 << 20;

/// The rows to read.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReadRequest {
    #[schema(value_type = Vec<RowName>, max_items = 1000)]
    rows: Vec<Object<RowName>>,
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
    let keys = keys(request)?;
    let replica = replica.for_rows(&keys)?;
    let options = input.admit(replica, replica.read_kind(&keys), &params).await?;
    let answer = replica.read(&keys, &options).await;
    let answer = answer.map_err(|error| problem_in_session(replica, error, &options))?;
    reply(replica, answer, params.vector, |rows, metadata| json(&RowsAnswer { rows, metadata }))
        .await
}

fn keys(ReadRequest { rows }: ReadRequest) -> Result<Vec<RowKey>, Problem> {
    if rows.len() > limits::ROWS {
        let (most, has) = (limits::ROWS, rows.len());
        return Err(Problem::invalid(format!("a read takes up to {most} rows, not {has}")));
    }
    let key = |(index, Object(name)): (usize, &Object<RowName>)| {
        RowKey::new(&name.table, &name.key)
            .map_err(|why| Problem::invalid(format!("rows[{index}]: {why}")))
    };
    rows.iter().enumerate().map(key).collect()
}
