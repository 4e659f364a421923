//! Listing the tables.

use serde::Serialize;
use tidemark_crdt::Text;
use tidemark_http::{Problem, Response, json};
use tidemark_replica::{Replica, RequestKind};
use utoipa::ToSchema;

use super::{ReadMetadata, reply};
use crate::api::input::Input;
use crate::api::schema;

/// The names of the tables that have any row, in order.
#[derive(Serialize, ToSchema)]
struct TablesAnswer<'a> {
    #[schema(value_type = Vec<schema::Name>)]
    tables: &'a [Text],
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// List the tables
#[utoipa::path(
    get,
    path = "/v1/tables",
    tag = "rows",
    params(schema::Prefix, schema::SessionHeader, schema::Freshness, schema::Timeout),
    responses((status = 200, description = "The tables", body = TablesAnswer), schema::Failures),
)]
pub async fn tables(replica: &Replica, input: &Input<'_>) -> Result<Response, Problem> {
    let params = input.params()?;
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let answer = replica.tables(&params.prefix, &options).await?;
    reply(replica, answer, params.vector, |tables, metadata| {
        json(&TablesAnswer { tables, metadata })
    })
    .await
}
