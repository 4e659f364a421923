//! Reading a page of a table.

use serde::Serialize;
use tidemark_crdt::{RowValue, Text, limits};
use tidemark_http::{Problem, Response, json};
use tidemark_replica::{Page, RangeScan, RequestKind, Scan};
use utoipa::ToSchema;

use super::{ReadMetadata, reply};
use crate::api::guarded::Guarded;
use crate::api::input::Input;
use crate::api::route::Route;
use crate::api::schema;

/// A page of rows.
#[derive(Serialize, ToSchema)]
pub(super) struct PageAnswer<'a> {
    #[schema(value_type = Vec<schema::Row>)]
    rows: &'a [RowValue],
    /// The keys of the page's other rows, which have more than 64 MiB and must be read in pages.
    /// They count towards `limit`. Left out if there are none.
    #[schema(value_type = Vec<schema::Key>, required = false)]
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    too_large: &'a [Text],
    /// The `after` of the next page, or null if this is the last. In reverse, it is the `before`.
    #[schema(value_type = Option<String>, required)]
    next: &'a Option<Text>,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

impl<'a> PageAnswer<'a> {
    pub fn new(Page { rows, too_large, next }: &'a Page, metadata: ReadMetadata<'a>) -> Self {
        Self { rows, too_large, next, metadata }
    }
}

/// Read a page of a table
///
/// Keys sort by their UTF-8 bytes. Each page is at a version of its own.
#[utoipa::path(
    get,
    path = "/v1/tables/{table}/rows",
    tag = "rows",
    params(
        schema::TablePath, schema::Prefix, schema::Paging,
        schema::SessionHeader, schema::Freshness, schema::Timeout,
    ),
    responses((status = 200, description = "A page", body = PageAnswer), schema::Failures),
)]
pub async fn scan(
    replica: Guarded<'_>,
    route: Route<'_>,
    input: &Input<'_>,
) -> Result<Response, Problem> {
    let params = input.params()?;
    let scan = Scan {
        prefix: route.prefix(&params.prefix)?,
        after: params.after.as_deref().map(|key| route.prefix(key)).transpose()?,
        limit: params.limit(limits::ROWS)?,
    };
    let before = params.before.as_deref().map(|key| route.prefix(key)).transpose()?;
    let replica = replica.for_rows(scan.after.iter().chain(&before).chain([&scan.prefix]))?;
    let scan = RangeScan { scan, before, reverse: params.reverse };
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let answer = replica.scan_range(&scan, &options).await?;
    reply(replica, answer, params.vector, |page, metadata| json(&PageAnswer::new(page, metadata)))
        .await
}
