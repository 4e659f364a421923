//! Finding, counting or adding up rows by a secondary index.

use std::collections::BTreeMap;

use serde::Serialize;
use tidemark_api::{Code, Groups, Query, Totals};
use tidemark_crdt::{Json, RowKey};
use tidemark_http::{Peer, Problem, Response, json};
use tidemark_replica::{Replica, RequestKind, RequestOptions};
use utoipa::ToSchema;

use super::scan::{PageAnswer, reply_with_page};
use super::{ReadMetadata, reply};
use crate::api::guarded::Guarded;
use crate::api::input::Input;
use crate::api::params::Vector;
use crate::api::{problem_in_session, schema};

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
    /// The most rows or groups to return.
    #[schema(default = 100, minimum = 1, maximum = 1000)]
    limit: Option<u32>,
    /// Asks for the number of rows instead of a page.
    #[schema(required = false)]
    count: bool,
    /// Begin with the last row or group.
    #[schema(required = false)]
    reverse: bool,
    /// Asks for the number of rows and the exact sums of these fields of the index, instead of a page.
    #[schema(min_items = 1, max_items = 16)]
    sum: Option<Vec<schema::FieldName>>,
    /// With `count` or `sum`: asks for those for each value of the first field that `equals` leaves
    /// open.
    #[schema(required = false)]
    group: bool,
}

/// How many rows there are, and with `sum` their totals.
#[derive(Serialize, ToSchema)]
struct CountAnswer<'a> {
    count: u64,
    /// The exact sum of each field, with up to 100 digits.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = BTreeMap<String, f64>, required = false)]
    sums: Option<&'a BTreeMap<String, Json>>,
    /// For each field, the rows in which it is no number.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = BTreeMap<String, u64>, required = false)]
    skipped: Option<&'a BTreeMap<String, u64>>,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// One page of groups.
#[derive(Serialize, ToSchema)]
struct GroupsAnswer<'a> {
    #[schema(value_type = Vec<Group>)]
    groups: &'a [tidemark_api::Group],
    /// The `after` of the next page, or null if this is the last.
    #[schema(required = true)]
    next: Option<&'a str>,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// The rows that have one value in a field. `sums` and `skipped` come with `sum`.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes `tidemark_api::Group`")]
struct Group {
    value: serde_json::Value,
    count: u64,
    #[schema(required = false)]
    sums: BTreeMap<String, f64>,
    #[schema(required = false)]
    skipped: BTreeMap<String, u64>,
}

/// A page of rows, with `count` or `sum` their totals, or with `group` a page of groups.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum QueryAnswer<'a> {
    #[expect(dead_code, reason = "`reply_with_page` encodes it")]
    Page(PageAnswer<'a>),
    Count(CountAnswer<'a>),
    Groups(GroupsAnswer<'a>),
}

/// Find, count or add up rows by an index
///
/// Rows come in the order of the index's fields, and then of their keys. Each page is at a version
/// of its own. A replica that lacks the index, or is still building it, answers `unavailable`.
/// A limited token finds, counts and adds up only its own rows. A sum of more than 100 digits is
/// `too_large`.
#[utoipa::path(
    post,
    path = "/v1/query",
    tag = "rows",
    params(schema::SessionHeader, schema::Freshness, schema::Timeout),
    request_body = QueryRequest,
    responses((status = 200, description = "A page, totals or groups", body = QueryAnswer), schema::Failures),
)]
pub async fn query(replica: Guarded<'_>, input: &mut Input<'_>) -> Result<Response, Problem> {
    let params = input.params()?;
    let (mut query, _permit) = input.json::<Query>(MAX_QUERY_SIZE, &params).await?;
    query.prefix = replica.narrow(&query.prefix).into();
    let replica = replica.for_rows([&RowKey::prefix(&query.table, &query.prefix)?])?;
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let answer = answer(replica, &query, &options, params.vector).await;
    answer.map_err(|problem| note_missing_index(problem, replica, &query, input.peer))
}

/// Tells the client if `problem` will last for as long as the replica runs.
pub fn note_missing_index(
    mut problem: Problem,
    replica: &Replica,
    query: &Query,
    peer: &Peer<'_>,
) -> Problem {
    if problem.code == Code::Unavailable && !replica.has_index(&query.table, &query.index) {
        problem.no_index = peer.connection_id().and_then(|id| Some(id.to_str().ok()?.into()));
    }
    problem
}

async fn answer(
    replica: &Replica,
    query: &Query,
    options: &RequestOptions,
    vector: Vector,
) -> Result<Response, Problem> {
    let problem = |error| problem_in_session(replica, error, options);
    match (query.group, query.sum.is_some(), query.count) {
        (true, false, false) => Err(Problem::invalid("`group` needs `count` or `sum`")),
        (true, ..) => {
            reply(replica, replica.groups(query, options).await.map_err(problem)?, vector, groups)
                .await
        }
        (_, true, _) => {
            reply(replica, replica.sum(query, options).await.map_err(problem)?, vector, totals)
                .await
        }
        (.., true) => {
            reply(replica, replica.count(query, options).await.map_err(problem)?, vector, count)
                .await
        }
        _ => {
            let page = replica.query_into(query, options).await.map_err(problem)?;
            let bookmark = replica.bookmark_of(query, &page);
            reply_with_page(page, bookmark, vector)
        }
    }
}

fn groups(Groups { groups, next }: &Groups, metadata: ReadMetadata) -> Response {
    json(&QueryAnswer::Groups(GroupsAnswer { groups, next: next.as_deref(), metadata }))
}

fn totals(Totals { count, sums, skipped }: &Totals, metadata: ReadMetadata) -> Response {
    let (sums, skipped) = (Some(sums), Some(skipped));
    json(&QueryAnswer::Count(CountAnswer { count: *count, sums, skipped, metadata }))
}

fn count(&count: &u64, metadata: ReadMetadata) -> Response {
    json(&QueryAnswer::Count(CountAnswer { count, sums: None, skipped: None, metadata }))
}
