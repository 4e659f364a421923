//! Reading one row.

use serde::Serialize;
use tidemark_crdt::RowValue;
use tidemark_http::{Problem, Response, json};
use utoipa::ToSchema;

use super::cached::{CachedRows, ONE_ROW};
use super::{ReadMetadata, reply};
use crate::api::guarded::Guarded;
use crate::api::input::Input;
use crate::api::route::Route;
use crate::api::{problem_in_session, schema};

/// One row.
#[derive(Serialize, ToSchema)]
struct RowAnswer<'a> {
    #[schema(value_type = Option<schema::Row>, required)]
    row: &'a Option<RowValue>,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// Read one row
///
/// A row that does not exist is `null`, with status 200: that too is an answer at a version.
/// A row of more than 64 MiB gets `too_large`: read it in pages.
#[utoipa::path(
    get,
    path = "/v1/tables/{table}/rows/{key}",
    tag = "rows",
    params(schema::TablePath, schema::KeyPath, schema::SessionHeader, schema::Freshness, schema::Timeout),
    responses((status = 200, description = "The row, or null", body = RowAnswer), schema::Failures),
)]
pub async fn get(
    replica: Guarded<'_>,
    route: Route<'_>,
    input: &Input<'_>,
) -> Result<Response, Problem> {
    let params = input.params()?;
    let keys = [route.row()?];
    let replica = replica.for_rows(&keys)?;
    let options = input.admit(replica, replica.read_kind(&keys), &params).await?;
    if let Some(response) = CachedRows::try_reply(replica, &keys, &options, ONE_ROW, params.vector)
    {
        return Ok(response);
    }
    // Boxed, so that a read of a cached row does not carry the state of the waiting.
    Box::pin(async {
        let answer = replica.read(&keys, &options).await;
        let answer = answer.map_err(|error| problem_in_session(replica, error, &options))?;
        reply(replica, answer, params.vector, |rows, metadata| {
            json(&RowAnswer { row: &rows[0], metadata })
        })
        .await
    })
    .await
}
