//! Reading a page of one row.

use serde::Serialize;
use tidemark_crdt::{ElementKey, RowValue, limits};
use tidemark_http::{Problem, Response, json};
use tidemark_replica::RequestKind;
use utoipa::ToSchema;

use super::{ReadMetadata, reply};
use crate::api::guarded::Guarded;
use crate::api::input::Input;
use crate::api::route::Route;
use crate::api::schema;

/// Some of the registers, counters and set members of one row.
#[derive(Serialize, ToSchema)]
struct FieldsAnswer<'a> {
    /// A row that has only this page's elements, or null if there are none. A set may go on in the
    /// next page.
    #[schema(value_type = Option<schema::Row>, required)]
    row: &'a Option<RowValue>,
    /// The `after` of the next page, or null if this is the last.
    #[schema(required)]
    next: Option<String>,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// Read a page of one row
///
/// This reads a row of any size: its registers, then its counters, then the members of its sets,
/// each in order. A page ends after `limit` of them, or after 4 MiB. Each page is at a version of
/// its own.
#[utoipa::path(
    get,
    path = "/v1/tables/{table}/fields",
    tag = "rows",
    params(
        schema::TablePath, schema::FieldPaging,
        schema::SessionHeader, schema::Freshness, schema::Timeout,
    ),
    responses((status = 200, description = "A page", body = FieldsAnswer), schema::Failures),
)]
pub async fn fields(
    replica: Guarded<'_>,
    route: Route<'_>,
    input: &Input<'_>,
) -> Result<Response, Problem> {
    let params = input.params()?;
    let after = params.after.as_deref().map(str::parse::<ElementKey>).transpose();
    let after = after.map_err(|why| Problem::invalid(format!("`after`: {why}")))?;
    let (key, limit) = (route.row_with_key(&params.key)?, params.limit(limits::ELEMENTS)?);
    let replica = replica.for_rows([&key])?;
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let answer = replica.read_page(&key, after.as_ref(), limit, &options).await?;
    reply(replica, answer, params.vector, |page, metadata| {
        let next = page.next.as_ref().map(ElementKey::to_string);
        json(&FieldsAnswer { row: &page.row, next, metadata })
    })
    .await
}
