//! Reading a page of a table.

use serde::Serialize;
use tidemark_crdt::{RowValue, Text, limits};
use tidemark_http::{Problem, Response};
use tidemark_replica::{Bookmark, JsonRows, Page, RangeScan, ReadResult, RequestKind, Scan};
use utoipa::ToSchema;

use super::{ReadMetadata, finish_reply, json_with_rows};
use crate::api::guarded::Guarded;
use crate::api::input::Input;
use crate::api::params::Vector;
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
    /// Only on a query's first page: the `Last-Event-ID` with which a live query follows its rows.
    #[schema(required = false, nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    bookmark: Option<String>,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

pub(super) fn reply_with_page(
    mut answer: ReadResult<Page<JsonRows>>,
    bookmark: Option<Bookmark>,
    vector: Vector,
) -> Result<Response, Problem> {
    let Page { rows, too_large, next } = std::mem::take(&mut answer.value);
    let metadata = ReadMetadata::of(&answer, vector);
    let bookmark = bookmark.as_ref().map(Bookmark::to_string);
    let empty = PageAnswer { rows: &[], too_large: &too_large, next: &next, bookmark, metadata };
    let response = json_with_rows(&empty, rows);
    finish_reply(answer, response)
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
    reply_with_page(replica.scan_into(&scan, &options).await?, None, params.vector)
}
