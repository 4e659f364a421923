//! Finding or counting rows by a secondary index.

use serde::Serialize;
use tidemark_api::Query;
use tidemark_crdt::RowKey;
use tidemark_http::{Problem, Response, json};
use tidemark_replica::RequestKind;
use utoipa::ToSchema;

use super::scan::{PageAnswer, reply_with_page};
use super::{ReadMetadata, reply};
use crate::api::guarded::Guarded;
use crate::api::input::Input;
use crate::api::schema;

/// Room for the most values there may be, at their longest, and for a cursor that has them too.
const MAX_QUERY_SIZE: usize = 8 << 20;

/// Which rows to find. Values sort as `null`, `false`, `true`, numbers by value, strings, arrays,
/// objects.
#[derive(Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct QueryRequest {
    table: schema::Name,
    /// The NAME in the replica's `--index TABLE.NAME=FIELD[,FIELD…]`.
    index: schema::Name,
    /// The values of the index's leading fields.
    #[schema(required = false)]
    equals: Vec<serde_json::Value>,
    /// The lowest value of the next field. Null means no bound.
    from: Option<serde_json::Value>,
    /// The next field must be below this. Null means no bound.
    to: Option<serde_json::Value>,
    /// Only rows whose keys start with this.
    #[schema(required = false, max_length = 1024)]
    prefix: String,
    /// The `next` of the page before.
    after: Option<String>,
    /// The most rows to return.
    #[schema(default = 100, minimum = 1, maximum = 1000)]
    limit: Option<u32>,
    /// Asks for the number of rows instead of a page.
    #[schema(required = false)]
    count: bool,
}

/// How many rows there are.
#[derive(Serialize, ToSchema)]
struct CountAnswer<'a> {
    count: u64,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// A page, or with `count` the number of rows.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum QueryAnswer<'a> {
    #[expect(dead_code, reason = "`reply_with_page` encodes it")]
    Page(PageAnswer<'a>),
    Count(CountAnswer<'a>),
}

/// Find or count rows by an index
///
/// Rows come in the order of the index's fields, and then of their keys. Each page is at a version
/// of its own. A replica that lacks the index, or is still building it, answers `unavailable`.
/// A limited token finds and counts only its own rows.
#[utoipa::path(
    post,
    path = "/v1/query",
    tag = "rows",
    params(schema::SessionHeader, schema::Freshness, schema::Timeout),
    request_body = QueryRequest,
    responses((status = 200, description = "A page or a count", body = QueryAnswer), schema::Failures),
)]
pub async fn query(replica: Guarded<'_>, input: &mut Input<'_>) -> Result<Response, Problem> {
    let params = input.params()?;
    let (mut query, _permit) = input.json::<Query>(MAX_QUERY_SIZE, &params).await?;
    query.prefix = replica.narrow(&query.prefix).into();
    let replica = replica.for_rows([&RowKey::prefix(&query.table, &query.prefix)?])?;
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    if query.count {
        let answer = replica.count(&query, &options).await?;
        return reply(replica, answer, params.vector, |&count, metadata| {
            json(&QueryAnswer::Count(CountAnswer { count, metadata }))
        })
        .await;
    }
    reply_with_page(replica.query_into(&query, &options).await?, params.vector)
}
