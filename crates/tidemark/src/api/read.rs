//! The reads: one row or a page of it, many rows, a page of a table, and the digest of everything.

use http::{HeaderName, HeaderValue};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize, Serializer};
use tidemark_api::Code;
use tidemark_crdt::{ElementKey, RowKey, RowValue, Text, limits};
use tidemark_replica::{Error, ReadResult, Replica, RequestKind, Scan, Session, Version};
use utoipa::ToSchema;

use super::input::{Input, Object};
use super::params::Vector;
use super::route::Route;
use super::{problem_in_session, schema};
use crate::http::{Problem, Response, json};

const CACHE: HeaderName = HeaderName::from_static("tidemark-cache");

/// Room for the most keys there may be, at their longest, with every byte escaped.
const MAX_READ_REQUEST_SIZE: usize = 8 << 20;

/// The fields that every read's answer has.
#[derive(Serialize, ToSchema)]
// The name in the OpenAPI document, which generated clients depend on.
#[schema(as = ReadFacts)]
struct ReadMetadata<'a> {
    #[schema(value_type = schema::Version)]
    version: VersionJson<'a>,
    /// The replica last pulled more than a second ago, so newer writes may be missing.
    stale: bool,
    /// The time since the replica's last successful pull.
    age_ms: u64,
    #[schema(value_type = schema::Session)]
    session: &'a Session,
}

/// A version, in the form that the client asked for.
pub struct VersionJson<'a>(pub &'a Version, pub Vector);

impl Serialize for VersionJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.1 {
            Vector::Full => self.0.full().serialize(serializer),
            Vector::Short => self.0.short().serialize(serializer),
        }
    }
}

/// Answers with the JSON that `encode` makes of the value and the metadata. The response keeps the
/// answer's memory reservation, until the client has read it.
async fn reply<T: Send + 'static>(
    replica: &Replica,
    answer: ReadResult<T>,
    vector: Vector,
    encode: fn(&T, ReadMetadata) -> Response,
) -> Result<Response, Problem> {
    replica.encode_answer(answer.memory.size(), move || encode_reply(answer, vector, encode)).await
}

fn encode_reply<T>(
    mut answer: ReadResult<T>,
    vector: Vector,
    encode: fn(&T, ReadMetadata) -> Response,
) -> Result<Response, Problem> {
    let metadata = ReadMetadata {
        version: VersionJson(&answer.version, vector),
        stale: answer.stale,
        age_ms: answer.age.as_millis() as u64,
        session: &answer.session,
    };
    let mut response = encode(&answer.value, metadata);
    if !answer.memory.resize(response.body().whole_length()) {
        return Err(Error::Overloaded.into());
    }
    if answer.memory.size() > 0 {
        response.body_mut().hold(answer.memory);
    }
    let cache = if answer.cold { "miss" } else { "hit" };
    response.headers_mut().insert(CACHE, HeaderValue::from_static(cache));
    Ok(response)
}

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
    replica: &Replica,
    route: Route<'_>,
    input: &Input<'_>,
) -> Result<Response, Problem> {
    let params = input.params()?;
    let keys = [route.row()?];
    let options = input.admit(replica, replica.read_kind(&keys), &params).await?;
    let answer = replica.read(&keys, &options).await;
    let answer = answer.map_err(|error| problem_in_session(replica, error, &options))?;
    reply(replica, answer, params.vector, |rows, metadata| {
        json(&RowAnswer { row: &rows[0], metadata })
    })
    .await
}

/// Says how to read the row `key`, which is too large to be read whole.
pub fn row_too_large(key: &RowKey) -> Problem {
    let (table, limit) = (key.table(), limits::ROW >> 20);
    let encoded = utf8_percent_encode(key.key(), NON_ALPHANUMERIC);
    let detail = format!(
        "the row {key:?} has more than {limit} MiB; read it in pages with \
         GET /v1/tables/{table}/fields?key={encoded}, passing each `next` as `after`"
    );
    Problem::new(Code::TooLarge, detail)
}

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
    replica: &Replica,
    route: Route<'_>,
    input: &Input<'_>,
) -> Result<Response, Problem> {
    let params = input.params()?;
    let after = params.after.as_deref().map(str::parse::<ElementKey>).transpose();
    let after = after.map_err(|why| Problem::invalid(format!("`after`: {why}")))?;
    let (key, limit) = (route.row_with_key(&params.key)?, params.limit(limits::ELEMENTS)?);
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let answer = replica.read_page(&key, after.as_ref(), limit, &options).await?;
    reply(replica, answer, params.vector, |page, metadata| {
        let next = page.next.as_ref().map(ElementKey::to_string);
        json(&FieldsAnswer { row: &page.row, next, metadata })
    })
    .await
}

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
pub async fn read(replica: &Replica, input: &mut Input<'_>) -> Result<Response, Problem> {
    let params = input.params()?;
    let (request, _permit) = input.json::<ReadRequest>(MAX_READ_REQUEST_SIZE, &params).await?;
    let keys = keys(request)?;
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

/// Rows in the order of their keys' UTF-8 bytes.
#[derive(Serialize, ToSchema)]
struct PageAnswer<'a> {
    #[schema(value_type = Vec<schema::Row>)]
    rows: &'a [RowValue],
    /// The keys of the page's other rows, which have more than 64 MiB and must be read in pages.
    /// They count towards `limit`. Left out if there are none.
    #[schema(value_type = Vec<schema::Key>, required = false)]
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    too_large: &'a [Text],
    /// The `after` of the next page, or null if this is the last.
    #[schema(value_type = Option<String>, required)]
    next: &'a Option<Text>,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// Read a page of a table
///
/// Each page is at a version of its own.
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
    replica: &Replica,
    route: Route<'_>,
    input: &Input<'_>,
) -> Result<Response, Problem> {
    let params = input.params()?;
    let scan = Scan {
        prefix: route.prefix(&params.prefix)?,
        after: params.after.as_deref().map(|key| route.prefix(key)).transpose()?,
        limit: params.limit(limits::ROWS)?,
    };
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let answer = replica.scan(&scan, &options).await?;
    reply(replica, answer, params.vector, |page, metadata| {
        json(&PageAnswer {
            rows: &page.rows,
            too_large: &page.too_large,
            next: &page.next,
            metadata,
        })
    })
    .await
}

/// A fingerprint of the database.
#[derive(Serialize, ToSchema)]
struct DigestAnswer<'a> {
    /// A hash of every row as reads return it, and of nothing else.
    digest: &'a str,
    /// How many rows there are.
    rows: u64,
    #[serde(flatten)]
    metadata: ReadMetadata<'a>,
}

/// Hash every row
///
/// Replicas at the same version give the same digest. It reads the whole database, so it needs the
/// role `admin`, and a large database needs a large `timeout_ms`.
#[utoipa::path(
    get,
    path = "/v1/digest",
    tag = "operations",
    params(schema::SessionHeader, schema::Freshness, schema::Timeout),
    responses((status = 200, description = "The digest", body = DigestAnswer), schema::Failures),
)]
pub async fn digest(replica: &Replica, input: &Input<'_>) -> Result<Response, Problem> {
    let params = input.params()?;
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    let answer = replica.digest(&options).await?;
    reply(replica, answer, params.vector, |all, metadata| {
        json(&DigestAnswer { digest: &all.digest, rows: all.rows, metadata })
    })
    .await
}
