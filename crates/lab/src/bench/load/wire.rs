//! The API's requests and answers, as bytes.

use anyhow::{Result, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::bench::check::history::{Answer, Dot, Version};
use crate::bench::check::row::{Name, Row, RowId};
use crate::bench::check::tides::{Vector, sorted_dots};
use crate::bench::workload::Action;

/// The request for an action, with the session's token unless that is empty.
pub fn request(action: &Action, token: &str, key: Option<&str>) -> Vec<u8> {
    let mut text = String::with_capacity(256);
    match action {
        Action::Write(_) => text.push_str("POST /v1/write"),
        Action::Read(row) => {
            push_rows(&mut text, row, "/");
            text.push_str("?vector=short");
        }
        Action::Scan { start, limit } => {
            push_rows(&mut text, start, "?prefix=");
            text.extend(["&vector=short&limit=", itoa::Buffer::new().format(*limit)]);
        }
    }
    text.push_str(" HTTP/1.1\r\nhost: 127.0.0.1\r\n");
    if !token.is_empty() {
        text.extend(["tidemark-session: ", token, "\r\n"]);
    }
    if let Some(key) = key {
        text.extend(["idempotency-key: ", key, "\r\n"]);
    }
    if let Action::Write(ops) = action {
        let body = [r#"{"ops":"#, ops, "}"];
        text.push_str("content-type: application/json\r\ncontent-length: ");
        text.push_str(itoa::Buffer::new().format(body.map(str::len).iter().sum::<usize>()));
        text.push_str("\r\n\r\n");
        text.extend(body);
    } else {
        text.push_str("\r\n");
    }
    text.into_bytes()
}

/// A read with no token, which asks for the full version vector.
pub fn full_read(row: &RowId) -> Vec<u8> {
    let mut text = String::new();
    push_rows(&mut text, row, "/");
    (text + " HTTP/1.1\r\nhost: 127.0.0.1\r\n\r\n").into_bytes()
}

fn push_rows(text: &mut String, row: &RowId, before_key: &str) {
    text.extend(["GET /v1/tables/", &row.table, "/rows", before_key]);
    text.extend(utf8_percent_encode(&row.key, NON_ALPHANUMERIC));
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
    pub outcome: String,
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
