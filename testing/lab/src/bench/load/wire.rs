//! The API's requests and answers, as bytes.

use anyhow::{Result, ensure};
use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::http::Message;
use crate::bench::check::history::{Answer, Dot, Version};
use crate::bench::check::row::{Name, Row, RowId};
use crate::bench::check::tides::{Vector, sorted_dots};
use crate::bench::workload::Action;

/// The request for an action, with the session's token unless that is empty.
pub fn request(action: &Action, token: &Bytes) -> Message {
    let (target, body) = match action {
        Action::Write(ops) => ("/v1/write".into(), Some([r#"{"ops":"#, ops, "}"].concat().into())),
        Action::Read(row) => (rows_target(row, "/", &["?vector=short"]), None),
        Action::Scan { start, limit } => {
            let query = ["&vector=short&limit=", &limit.to_string()];
            (rows_target(start, "?prefix=", &query), None)
        }
    };
    Message { target, session: (!token.is_empty()).then(|| token.clone()), key: None, body }
}

/// A read with no token, which asks for the full version vector.
pub fn full_read(row: &RowId) -> Message {
    Message { target: rows_target(row, "/", &[]), ..Message::default() }
}

fn rows_target(row: &RowId, before_key: &str, after_key: &[&str]) -> Bytes {
    let mut text = String::with_capacity(128);
    text.extend(["/v1/tables/", &row.table, "/rows", before_key]);
    text.extend(utf8_percent_encode(&row.key, NON_ALPHANUMERIC));
    text.extend(after_key.iter().copied());
    text.into()
}

#[derive(Deserialize)]
pub struct WriteAnswer {
    pub saved: Dot,
    pub session: String,
    pub home: Option<u64>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Problem {
    pub code: String,
    pub detail: String,
    pub outcome: String,
    /// Absent if no replica answered.
    pub status: Option<u16>,
    pub home: Option<u64>,
}

impl Problem {
    /// Whether every other attempt at the request would fail in the same way.
    pub fn is_final(&self) -> bool {
        self.status.is_some_and(|status| status < 429)
    }

    /// Whether the replica will probably come back with another log.
    pub fn shows_failed_replica(&self) -> bool {
        self.status.is_none() || matches!(self.code.as_str(), "not_ready" | "bucket_unreachable")
    }
}

#[derive(Deserialize)]
pub struct FullAnswer {
    pub version: Vector,
}

/// The answer to any read that asked for a short vector. Its rows are parsed only on demand.
#[derive(Deserialize)]
pub struct ReadAnswer<'a> {
    #[serde(borrow)]
    pub row: Option<&'a RawValue>,
    #[serde(default, borrow)]
    pub rows: Vec<Option<&'a RawValue>>,
    pub next: Option<Name>,
    #[serde(with = "ShortVector")]
    pub version: Version,
    pub session: String,
}

/// The data of a `change` event, from a watch that asked for short vectors.
#[derive(Deserialize)]
pub struct ChangeEvent {
    table: Name,
    key: Name,
    #[serde(with = "ShortVector")]
    pub version: Version,
}

impl ChangeEvent {
    pub fn row(&self) -> RowId {
        RowId { table: self.table.clone(), key: self.key.clone() }
    }
}

#[derive(Deserialize)]
#[serde(remote = "Version", deny_unknown_fields)]
struct ShortVector {
    tide: u64,
    #[serde(default, deserialize_with = "sorted_dots")]
    plus: Vec<Dot>,
}

impl ReadAnswer<'_> {
    pub fn parse(body: &[u8]) -> Result<ReadAnswer<'_>> {
        Ok(serde_json::from_slice(body)?)
    }

    /// What this answer says about a row, given the JSON that it returned for that row.
    pub fn about(&self, id: &RowId, json: Option<&RawValue>, replica: usize) -> Result<Answer> {
        let parsed = json.map(|json| Row::parse(json.get())).transpose()?;
        let (shown_id, row) = parsed.unzip();
        ensure!(shown_id.is_none_or(|shown| shown == *id), "another row was returned for {id}");
        Ok(Answer { replica, version: self.version.clone(), row })
    }
}
