//! `tidemark set`, `unset`, `incr`, `add`, `remove`, `delete` and `expire`

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tidemark_bulk::{Deleted, delete_prefix};
use tidemark_client::{Code, Condition, Error, Json, Op, RowId, WriteError, WriteOptions};

use super::RowArgs;
use super::target::{Target, UNREACHABLE_ADVICE, unfinished};
use crate::flags;
use crate::output::{note, say};

#[derive(Debug, clap::Args)]
pub struct Set {
    #[command(flatten)]
    row: RowArgs,
    /// The register's name
    field: String,
    /// JSON, or else a string
    #[arg(allow_negative_numbers = true)]
    value: String,
    /// A whole number. The value with the highest rank wins, in any order of arrival
    #[arg(long, env = "TIDEMARK_RANK", value_name = "N", allow_negative_numbers = true)]
    rank: Option<i64>,
    #[command(flatten)]
    write: WriteFlags,
}

impl Set {
    pub async fn run(self) -> Result<()> {
        let op = self.row.id().set_json(&self.field, json_or_string(&self.value)?);
        self.write.save(self.row.id(), self.rank.into_iter().fold(op, Op::rank)).await
    }
}

#[derive(Debug, clap::Args)]
pub struct Unset {
    #[command(flatten)]
    row: RowArgs,
    /// The register's name
    field: String,
    #[command(flatten)]
    write: WriteFlags,
}

impl Unset {
    pub async fn run(self) -> Result<()> {
        self.write.save(self.row.id(), self.row.id().unset(&self.field)).await
    }
}

#[derive(Debug, clap::Args)]
pub struct Incr {
    #[command(flatten)]
    row: RowArgs,
    /// The counter's name
    field: String,
    /// A whole number, which may be negative
    #[arg(default_value_t = 1, allow_negative_numbers = true)]
    by: i64,
    #[command(flatten)]
    write: WriteFlags,
}

impl Incr {
    pub async fn run(self) -> Result<()> {
        self.write.save(self.row.id(), self.row.id().incr(&self.field, self.by)).await
    }
}

#[derive(Debug, clap::Args)]
pub struct Member {
    #[command(flatten)]
    row: RowArgs,
    /// The set's name
    field: String,
    /// Any text
    #[arg(allow_negative_numbers = true)]
    member: String,
    #[command(flatten)]
    write: WriteFlags,
}

impl Member {
    pub async fn run(self, op: fn(&RowId, &str, &str) -> Op) -> Result<()> {
        self.write.save(self.row.id(), op(&self.row.id(), &self.field, &self.member)).await
    }
}

#[derive(Debug, clap::Args)]
pub struct Delete {
    /// The row's table
    table: String,
    /// The row's key
    #[arg(allow_negative_numbers = true, required_unless_present = "prefix")]
    key: Option<String>,
    /// In place of one key, count the rows whose keys start with this, and delete them with --yes
    #[arg(long, env = "TIDEMARK_PREFIX", allow_hyphen_values = true)]
    #[arg(conflicts_with_all = ["key", "if_exists", "conditions", "idempotency_key"])]
    prefix: Option<String>,
    /// Delete the rows that --prefix names
    // Off so that the operator sees their number first. See journal/files.md.
    #[arg(long, env = "TIDEMARK_YES")]
    yes: bool,
    #[command(flatten)]
    write: WriteFlags,
}

impl Delete {
    pub async fn run(self) -> Result<()> {
        let Some(prefix) = self.prefix else {
            let row = RowId::new(self.table, self.key.expect("it is required without a prefix"));
            return self.write.save(row.clone(), row.delete()).await;
        };
        let client = self.write.target.bulk_client()?;
        let on_kept = |key: &str| note!("{key:?} stays: it was written after the command began.");
        let done = delete_prefix(client, &self.table, &prefix, self.yes, on_kept).await;
        let Deleted { rows, kept } = done.map_err(|why| unfinished("delete", why))?;
        let kept = if kept > 0 { format!(r#","kept":{kept}"#) } else { String::new() };
        say!(r#"{{"rows":{rows},"deleted":{}{kept}}}"#, self.yes);
        if !self.yes {
            note!("Nothing was deleted. Add --yes to delete these rows.");
        }
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct Expire {
    #[command(flatten)]
    row: RowArgs,
    /// A duration such as 90m, or a number of seconds
    #[arg(value_parser = seconds_or_duration)]
    after: Duration,
    #[command(flatten)]
    write: WriteFlags,
}

impl Expire {
    pub async fn run(self) -> Result<()> {
        self.write.save(self.row.id(), self.row.id().expire(self.after)).await
    }
}

fn seconds_or_duration(text: &str) -> Result<Duration, String> {
    text.parse().map(Duration::from_secs).or_else(|_| flags::duration(text))
}

const COUNTER_HINT: &str =
    " A test of a counter is also false if the row has a register of that name instead.";

/// A condition that may still lack its row.
type ConditionFields = BTreeMap<String, Json>;

fn condition(text: &str) -> Result<ConditionFields> {
    let fields = serde_json::from_str(text)?;
    condition_on(&RowId::new("t", "k"), &fields).map(|_| fields)
}

fn condition_on(row: &RowId, fields: &ConditionFields) -> Result<Condition> {
    let mut all = ConditionFields::new();
    all.insert("table".into(), Json::of(&row.table)?);
    all.insert("key".into(), Json::of(&row.key)?);
    all.extend(fields.clone());
    Ok(serde_json::from_str(&serde_json::to_string(&all)?)?)
}

#[derive(Debug, clap::Args)]
struct WriteFlags {
    /// Refuse the write unless the row exists, so that it cannot bring a deleted row back
    // The gain is that a deleted row stays deleted, which has no figure. Off because such a write
    // cannot create a row, and a miss waits as a strong read does: 559 ms in place of 114 near the
    // bucket. Turn it on to update a row that someone else may delete. See journal/keyed-writes.md.
    #[arg(long, env = "TIDEMARK_IF_EXISTS")]
    if_exists: bool,

    /// Refuse the write unless this holds, such as '{"register": "status", "equals": "open"}'. It
    /// tests the write's row, unless it has a `table` or a `key`. May be repeated
    #[arg(long = "if", env = "TIDEMARK_IF", value_name = "CONDITION", value_parser = condition)]
    #[arg(conflicts_with = "if_exists")]
    conditions: Vec<ConditionFields>,

    /// Take effect only once, however often this is run: any string of up to 255 bytes [default: a
    /// new key]
    #[arg(long, env = "TIDEMARK_IDEMPOTENCY_KEY", value_name = "KEY")]
    idempotency_key: Option<String>,

    #[command(flatten)]
    target: Target,
}

impl WriteFlags {
    async fn save(self, row: RowId, op: Op) -> Result<()> {
        let mut client = self.target.client()?;
        let is_key_new = self.idempotency_key.is_none();
        let conditions = self.conditions.iter().map(|fields| condition_on(&row, fields));
        let options = WriteOptions {
            only_if: Some(conditions.collect::<Result<Vec<_>>>()?).filter(|all| !all.is_empty()),
            if_exists: self.if_exists,
            key: self.idempotency_key,
            ..WriteOptions::default()
        };
        let tests_counter =
            |index: usize| self.conditions.get(index).is_some_and(|it| it.contains_key("counter"));
        let saved = client.write_with([op], options).await.map_err(|error| match &error {
            WriteError::Refused(Error::Unreachable { .. }) => {
                anyhow!("{error}. {UNREACHABLE_ADVICE}")
            }
            WriteError::Refused(cause) if cause.code().is_some_and(Code::is_from_receipt) => {
                let token = client.session_token().unwrap_or_default();
                let hint = match cause {
                    Error::ConditionFailed { index, .. } if tests_counter(*index) => COUNTER_HINT,
                    _ => "",
                };
                anyhow!("{error}.{hint} To go on from what this has shown, add --session {token}")
            }
            WriteError::Unknown { key, .. } if is_key_new => {
                let advice = format!("to try again safely, add --idempotency-key {key}");
                anyhow::Error::from(error).context(advice)
            }
            WriteError::Unknown { cause, .. } if cause.is_transient() => {
                anyhow::Error::from(error).context("it is safe to try again with the same key")
            }
            _ => error.into(),
        })?;
        let mut answer = serde_json::json!({"saved": saved, "session": client.session_token()});
        if saved.replayed {
            answer["replayed"] = true.into();
        }
        // The write is saved, so nothing may fail the command now: a script would repeat it.
        say!("{answer}");
        Ok(())
    }
}

/// Valid JSON stays JSON even when it is too large, so that the replica says so.
pub(super) fn json_or_string(text: &str) -> Result<Json> {
    let text = text.trim_start_matches(crate::negative_numbers::MARK);
    Ok(match serde_json::from_str::<&serde_json::value::RawValue>(text) {
        Ok(json) => Json::of(&json)?,
        // The parser reserves one name for the first key of an object.
        Err(error) if serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok() => {
            return Err(error.into());
        }
        Err(_) => Json::of(&text)?,
    })
}
