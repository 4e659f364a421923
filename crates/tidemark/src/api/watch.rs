//! `GET /v1/tables/{table}/watch`, as server-sent events.
//!
//! Nothing is queued here. The connection asks the replica's [`Watch`] for an event only when the
//! client has taken those before it, so a slow listener gets backpressure and delays no other
//! client.

use std::io::{self, Write};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use http::header::CACHE_CONTROL;
use http::{HeaderName, HeaderValue};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use tidemark_api::Query;
use tidemark_crdt::{RowKey, RowValue};
use tidemark_replica::{
    Bookmark, Caller, Event, Replica, RequestKind, Reservation, Version, Watch,
};
use utoipa::ToSchema;

use super::guarded::Guarded;
use super::input::Input;
use super::params::{Vector, WatchParams};
use super::read::VersionJson;
use super::read::query::note_missing_index;
use super::route::Route;
use super::schema;
use tidemark_http::{Body, Problem, Response, respond, with_guard};

const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");

/// The `data` of a `change` event.
#[derive(Serialize, ToSchema)]
pub struct Change<'a> {
    table: &'a str,
    key: &'a str,
    /// The row as it is now, or null if it no longer exists or matches. Left out with `rows=false`.
    #[schema(value_type = Option<schema::Row>, required = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    row: Option<&'a Option<RowValue>>,
    #[schema(value_type = schema::Version)]
    version: &'a RawValue,
    #[schema(value_type = schema::Session)]
    session: &'a str,
}

/// The `data` of a `too_large` event: the row has changed, and must be read in pages.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it is encoded as a `Change` without a row")]
pub struct TooLarge<'a> {
    table: &'a str,
    key: &'a str,
    #[schema(value_type = schema::Version)]
    version: &'a RawValue,
    #[schema(value_type = schema::Session)]
    session: &'a str,
}

/// Follow the changes to a table
///
/// Server-sent events, starting now. A `change` event has a `Change` as its data; quick changes to
/// one row may come as one. To resume, on any replica, send the last `id` as `Last-Event-ID`. An
/// `id` may also come with no event, to advance that position. It stays valid for the setting `history` or `keep`,
/// whichever is longer. After that, a `reset` event says that changes were missed: read the rows
/// again. A stream that cannot stay current ends: resume it on another
/// replica. For a row of more than 64 MiB, a `too_large` event with a `TooLarge` as its data comes
/// in place of `change`. A stream also ends when its token is revoked or loses a right.
///
/// With `index` it is a live query, and tells only of the rows that match as in `/v1/query`. A row
/// that has matched since the start and no longer does comes with a null `row`. After a resume, so
/// may one that never has. If the `id` is of another query, of an index with other fields or of a token
/// with another prefix, the first event is a `reset`. A replica that lacks the index answers `unavailable`.
///
/// Each event's data has a `session`, which is also what follows the dot in an `id`. Join the latest
/// to the client's own token with a dot, so that later calls see all that the watch has shown.
#[utoipa::path(
    get,
    path = "/v1/tables/{table}/watch",
    tag = "rows",
    params(
        schema::TablePath, schema::Prefix,
        ("rows" = Option<bool>, Query, nullable = false,
            description = "With `false`, a `change` event has no `row`, and costs no read"),
        ("shard" = Option<String>, Query, nullable = false, example = "0/8",
            description = "`I/N`: only the keys in share I of N disjoint ones, for I from 0"),
        ("since" = Option<u64>, Query, nullable = false,
            description = "Resume after this tide, unless there is a `Last-Event-ID`"),
        ("index" = Option<String>, Query, nullable = false, pattern = "^[A-Za-z0-9_-]{1,64}$",
            description = "Only the rows that match a query of this index"),
        ("equals" = Option<String>, Query, nullable = false, example = r#"["SYD","held"]"#,
            description = "With `index`: the values of its leading fields, as a JSON array"),
        ("from" = Option<String>, Query, nullable = false,
            description = "With `index`: the lowest value of the next field, as JSON"),
        ("to" = Option<String>, Query, nullable = false,
            description = "With `index`: the next field must be below this, as JSON"),
        ("Last-Event-ID" = Option<String>, Header, nullable = false, description = "Where to resume"),
        schema::SessionHeader, schema::Freshness, schema::Timeout,
    ),
    responses(
        (status = 200, description = "Events", body = String, content_type = "text/event-stream"),
        schema::Failures,
    ),
)]
pub async fn watch(
    replica: Guarded<'_>,
    route: Route<'_>,
    input: &Input<'_>,
) -> Result<Response, Problem> {
    let mut params = input.params()?;
    let advice = "`Last-Event-ID` must be the `id` of an earlier event, unchanged";
    let mut resume = input.header(LAST_EVENT_ID, advice)?;
    let own = *params.watch.take().unwrap_or_default();
    let (since, is_live) = (own.since, own.index.is_some());
    let prefix =
        route.prefix(if is_live { replica.narrow(&params.prefix) } else { &params.prefix })?;
    let query = live_query(own, &prefix, params.rows)?;
    let replica = replica.for_rows([&prefix])?;
    let options = input.admit(replica, RequestKind::ColdRead, &params).await?;
    if let (None, Some(tide)) = (&resume, since) {
        resume = Some(replica.bookmark_at(tide, &options).await?);
    }
    let watch = match &query {
        Some(query) => (replica.watch_query(query, resume, &options).await)
            .map_err(|error| note_missing_index(error.into(), replica, query, input.peer))?,
        None if params.rows => replica.watch(prefix, resume, &options).await?,
        None => replica.watch_keys(prefix, resume, &options).await?,
    };

    // Wider limits give a live query more rows, of which its client learns when it resumes.
    let end = match is_live {
        true => input.grant.changed().left_future(),
        false => input.grant.withdrawn().right_future(),
    };
    let events =
        events(replica.clone(), watch.in_shard(params.shard), params.vector, input.caller())
            .take_until(end);
    let mut response = respond("text/event-stream", Body::stream(events));
    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // Asks proxies such as nginx not to buffer the events.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    Ok(response)
}

/// The query that `params` name for the keys with `prefix`, if any.
fn live_query(
    params: WatchParams,
    prefix: &RowKey,
    has_rows: bool,
) -> Result<Option<Query>, Problem> {
    let WatchParams { index, equals, from, to, .. } = params;
    let Some(index) = index else {
        return match equals.is_some() || from.is_some() || to.is_some() {
            true => Err(Problem::invalid("`equals`, `from` and `to` need an `index`")),
            false => Ok(None),
        };
    };
    if !has_rows {
        let why =
            "`index` cannot go with `rows=false`, since only `row` says whether a row matches";
        return Err(Problem::invalid(why));
    }
    let mut query = Query::new(prefix.table(), &index).prefix(prefix.key());
    (query.equals, query.from, query.to) = (equals.unwrap_or_default(), from, to);
    Ok(Some(query))
}

fn events(
    replica: Replica,
    watch: Watch,
    vector: Vector,
    caller: Option<Caller>,
) -> impl Stream<Item = Bytes> {
    stream::unfold((replica, watch), move |(replica, mut watch)| async move {
        let (events, memory) = Caller::run(caller, watch.next_batch()).await?;
        let size = memory.size();
        let text = replica.encode_answer(size, move || encode_all(events, memory, vector)).await;
        Some((text, (replica, watch)))
    })
}

fn encode_all(events: Vec<Event>, mut memory: Reservation, vector: Vector) -> Bytes {
    let mut encoder = Encoder { text: Vec::new(), vector, version: None, id: None };
    for event in events {
        encoder.encode(&event).expect("writing to memory cannot fail");
    }
    // If the text is larger than was reserved for it, and there is no room, it is sent anyway.
    // The connection asks for no more events until then.
    let _ = memory.resize(encoder.text.len());
    with_guard(encoder.text.into(), memory)
}

/// Encodes one batch. Its changes share a version, which lists every log and so is encoded once.
struct Encoder {
    text: Vec<u8>,
    vector: Vector,
    version: Option<Box<RawValue>>,
    /// The latest bookmark, and its text.
    id: Option<(Bookmark, String)>,
}

impl Encoder {
    fn encode(&mut self, event: &Event) -> io::Result<()> {
        match event {
            Event::Change { key, row, version, bookmark } => {
                self.change("change", bookmark, key, Some(row), version)?;
            }
            Event::Key { key, version, bookmark } => {
                self.change("change", bookmark, key, None, version)?;
            }
            Event::TooLarge { key, version, bookmark } => {
                self.change("too_large", bookmark, key, None, version)?;
            }
            Event::Reset { bookmark } => {
                self.begin("reset", bookmark)?;
                write!(self.text, r#"{{"session":"{}"}}"#, bookmark.session())?;
            }
            Event::Progress { bookmark } => write!(self.text, "id: {bookmark}")?,
        }
        self.text.write_all(b"\n\n")
    }

    fn begin(&mut self, name: &str, bookmark: &Bookmark) -> io::Result<()> {
        self.id.take_if(|(latest, _)| latest != bookmark);
        let (_, id) = self.id.get_or_insert_with(|| (bookmark.clone(), bookmark.to_string()));
        write!(self.text, "event: {name}\nid: {id}\ndata: ")
    }

    fn change(
        &mut self,
        name: &str,
        bookmark: &Bookmark,
        key: &RowKey,
        row: Option<&Option<RowValue>>,
        version: &Version,
    ) -> io::Result<()> {
        self.begin(name, bookmark)?;
        let (_, id) = self.id.as_ref().expect("the event has begun");
        let (_, session) = id.split_once('.').expect("an id ends with its session");
        let version = match &self.version {
            Some(encoded) => encoded,
            None => self.version.insert(to_raw_value(&VersionJson(version, self.vector))?),
        };
        let change = Change { table: key.table(), key: key.key(), row, version, session };
        Ok(serde_json::to_writer(&mut self.text, &change)?)
    }
}
