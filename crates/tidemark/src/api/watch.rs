//! `GET /v1/tables/{table}/watch`, as server-sent events.
//!
//! Nothing is queued here. The connection asks the replica's [`Watch`] for an event only when the
//! client has taken those before it, so a slow listener holds up nobody but itself.

use std::io::Write;

use bytes::Bytes;
use futures::stream;
use http::header::CACHE_CONTROL;
use http::{HeaderName, HeaderValue};
use serde::Serialize;
use tidemark_crdt::RowValue;
use tidemark_replica::{Bookmark, Event, Replica, Reservation, Watch, Work};
use utoipa::ToSchema;

use super::input::Input;
use super::params::Vector;
use super::read::Spelt;
use super::route::Route;
use super::schema;
use crate::http::{Body, Problem, Response, guarded, respond};

const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");

/// The `data` of a `change` event.
#[derive(Serialize, ToSchema)]
pub struct Change<'a> {
    table: &'a str,
    key: &'a str,
    /// The row as it is now, or null if it no longer exists. Left out with `rows=false`.
    #[schema(value_type = Option<schema::Row>, required = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    row: Option<&'a Option<RowValue>>,
    #[schema(value_type = schema::Version)]
    version: Spelt<'a>,
}

/// The `data` of a `too_large` event: the row has changed, and must be read in pages.
#[derive(Serialize, ToSchema)]
pub struct TooLarge<'a> {
    table: &'a str,
    key: &'a str,
    #[schema(value_type = schema::Version)]
    version: Spelt<'a>,
}

/// Follow the changes to a table
///
/// Server-sent events, starting now. A `change` event has a `Change` as its data; quick changes to
/// one row may come as one. To resume, on any replica, send the last `id` as `Last-Event-ID`. An
/// `id` may also come with no event, to move that place on. A `reset` event means that changes
/// were missed: read the rows again. A stream that cannot stay current ends: resume it on another
/// replica. For a row of more than 64 MiB, a `too_large` event with a `TooLarge` as its data comes
/// in place of `change`.
#[utoipa::path(
    get,
    path = "/v1/tables/{table}/watch",
    tag = "rows",
    params(
        schema::TablePath, schema::Prefix,
        ("rows" = Option<bool>, Query, nullable = false,
            description = "With `false`, a `change` event has no `row`, and costs no read"),
        ("Last-Event-ID" = Option<String>, Header, nullable = false, description = "Where to resume"),
        schema::SessionHeader, schema::Freshness, schema::Timeout,
    ),
    responses(
        (status = 200, description = "Events", body = String, content_type = "text/event-stream"),
        schema::Failures,
    ),
)]
pub async fn watch(
    replica: &Replica,
    route: Route<'_>,
    input: &Input<'_>,
) -> Result<Response, Problem> {
    let params = input.params()?;
    let advice = "`Last-Event-ID` must be the `id` of an earlier event, unchanged";
    let resume = input.header(LAST_EVENT_ID, advice)?;
    let call = input.admit(replica, Work::ColdRead, &params).await?;
    let prefix = route.prefix(&params.prefix)?;
    let watch = match params.rows {
        true => replica.watch(prefix, resume, &call).await?,
        false => replica.watch_keys(prefix, resume, &call).await?,
    };

    let mut response = respond("text/event-stream", events(replica.clone(), watch, params.vector));
    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // Asks nginx and its like to pass events on at once.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    Ok(response)
}

fn events(replica: Replica, watch: Watch, vector: Vector) -> Body {
    Body::stream(stream::unfold((replica, watch), move |(replica, mut watch)| async move {
        let (events, memory) = watch.next_batch().await?;
        let size = memory.size();
        let text = replica.encode_answer(size, move || encode_all(events, memory, vector)).await;
        Some((text, (replica, watch)))
    }))
}

fn encode_all(events: Vec<Event>, mut memory: Reservation, vector: Vector) -> Bytes {
    let mut text = Vec::new();
    for event in events {
        encode(&event, vector, &mut text).expect("writing to memory cannot fail");
    }
    // If the text is larger than was reserved for it, and there is no room, it is sent anyway.
    // The connection asks for no more events until then.
    let _ = memory.resize(text.len());
    guarded(text.into(), memory)
}

fn encode(event: &Event, vector: Vector, out: &mut Vec<u8>) -> std::io::Result<()> {
    match event {
        Event::Change { key, row, version, bookmark } => {
            let (row, version) = (Some(row), Spelt(version, vector));
            let change = Change { table: key.table(), key: key.key(), row, version };
            encode_data("change", bookmark, &change, out)
        }
        Event::Key { key, version, bookmark } => {
            let (row, version) = (None, Spelt(version, vector));
            let change = Change { table: key.table(), key: key.key(), row, version };
            encode_data("change", bookmark, &change, out)
        }
        Event::TooLarge { key, version, bookmark } => {
            let version = Spelt(version, vector);
            let row = TooLarge { table: key.table(), key: key.key(), version };
            encode_data("too_large", bookmark, &row, out)
        }
        // Browsers drop an event that has no data.
        Event::Reset { bookmark } => write!(out, "event: reset\nid: {bookmark}\ndata: {{}}\n\n"),
        Event::Progress { bookmark } => write!(out, "id: {bookmark}\n\n"),
    }
}

fn encode_data(
    name: &str,
    bookmark: &Bookmark,
    data: &impl Serialize,
    out: &mut Vec<u8>,
) -> std::io::Result<()> {
    write!(out, "event: {name}\nid: {bookmark}\ndata: ")?;
    serde_json::to_writer(&mut *out, data)?;
    write!(out, "\n\n")
}
