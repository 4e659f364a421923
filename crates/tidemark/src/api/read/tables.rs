//! Listing the tables.

use serde::Serialize;
use tidemark_crdt::Text;
use tidemark_http::{Problem, Response, json};
use tidemark_replica::RequestKind;
use utoipa::ToSchema;

use super::{ReadMetadata, reply};
use crate::api::guarded::Guarded;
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
///
/// A limited token gets only those in which it may read a row.
#[utoipa::path(
    get,
    path = "/v1/tables",
    tag = "rows",
    params(schema::Prefix, schema::SessionHeader, schema::Freshness, schema::Timeout),
    responses((status = 200, description = "The tables", body = TablesAnswer), schema::Failures),
)]
pub async fn tables(replica: Guarded<'_>, input: &Input<'_>) -> Result<Response, Problem> {
    let params = input.params()?;
    let prefix = replica.narrow(&params.prefix);
    let (replica, may_show) = replica.across_tables(prefix)?;
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let mut answer = replica.tables(prefix, &options).await?;
    answer.value.retain(|table| may_show(table));
    reply(replica, answer, params.vector, |tables, metadata| {
        json(&TablesAnswer { tables, metadata })
    })
    .await
}
