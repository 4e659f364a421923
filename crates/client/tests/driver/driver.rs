//! Runs the calls of `clients/tests/remote.py`: one on each line, and its outcome on each line.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::{RawValue, to_raw_value};
use tidemark_api::{JsonCondition, JsonOp, JsonRow, OpKind};
use tidemark_client::{
    Answer, Client, Code, Condition, Error, Event, Json, LiveQuery, Op, Options, Pull, Query, Row,
    RowId, Rows, Scan, Watch, WatchOptions, WriteError, WriteOptions,
};

/// The arguments of every call.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Call {
    call: String,
    on: usize,
    replicas: Vec<String>,
    writers: Vec<String>,
    token: Option<String>,
    tls_ca: Option<String>,
    timeout: Option<f64>,
    retry_for: Option<f64>,
    fail_fast: bool,
    http1: bool,
    ops: Vec<JsonOp>,
    only_if: Option<Vec<JsonCondition>>,
    if_exists: tidemark_api::IfExists<JsonRow>,
    idempotency_key: Option<String>,
    writes: Vec<Call>,
    pull: Pull,
    table: String,
    key: String,
    ids: Vec<JsonRow>,
    sessions: Vec<usize>,
    prefix: String,
    after: Option<String>,
    before: Option<String>,
    reverse: bool,
    #[serde(alias = "page_size")]
    limit: Option<usize>,
    skips_large: bool,
    index: String,
    equals: Vec<Json>,
    from_: Option<Json>,
    to: Option<Json>,
    #[serde(alias = "fields")]
    sum: Vec<String>,
    bookmark: Option<String>,
    shard: Option<(u32, u32)>,
    rows: Option<bool>,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Outcome {
    Ok(Box<RawValue>),
    Error(serde_json::Value),
}

fn ok(value: impl Serialize) -> Outcome {
    Outcome::Ok(to_raw_value(&value).unwrap())
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (mut driver, (sender, mut lines)) = (Driver::default(), tokio::sync::mpsc::channel(1));
    std::thread::spawn(move || {
        std::io::stdin().lines().try_for_each(|it| sender.blocking_send(it))
    });
    while let Some(line) = lines.recv().await {
        let call: Call = serde_json::from_str(&line.unwrap()).unwrap();
        let table = call.table.clone();
        let outcome = driver.run(call).await.unwrap_or_else(|error| match error {
            Error::RowTooLarge { key } => Outcome::Error(
                json!({"kind": "RowTooLarge", "detail": "", "table": table, "key": key}),
            ),
            error => failure("ReadFailed", &error, json!({})),
        });
        println!("{}", serde_json::to_string(&outcome).unwrap());
    }
}

#[derive(Default)]
struct Driver {
    clients: Vec<Client>,
    watches: Vec<Option<Watch>>,
    live_queries: Vec<Option<LiveQuery>>,
}

impl Driver {
    async fn run(&mut self, call: Call) -> Result<Outcome, Error> {
        let client = match &*call.call {
            "connect" => Client::with_options(&call.replicas, call.options())?,
            "session" => {
                let db = &self.clients[call.on];
                call.token.map_or_else(|| db.clone(), |token| db.resume(token))
            }
            "watch" => {
                self.watches.push(Some(call.watch(&self.clients[call.on]).await?));
                return Ok(ok(self.watches.len() - 1));
            }
            "live_query" => {
                let live = self.clients[call.on].live_query(&call.query(), call.pull).await?;
                self.live_queries.push(Some(live));
                return Ok(ok(self.live_queries.len() - 1));
            }
            "live_rows" => {
                let live = self.live_queries[call.on].as_ref().unwrap();
                return Ok(ok((Vec::from_iter(live.rows().values()), live.too_large())));
            }
            "live_next" => {
                return self.live_queries[call.on].as_mut().unwrap().next().await.map(event);
            }
            "close_live" => return Ok(ok(self.live_queries[call.on].take().is_some())),
            "get_at_once" => {
                let named = self.clients.iter_mut().enumerate().filter_map(|(handle, db)| {
                    Some((call.sessions.iter().position(|&it| it == handle)?, db))
                });
                let (named, rows) = (BTreeMap::from_iter(named), ids(&call.ids));
                let get =
                    async |(at, db): (usize, &mut Client)| match db.get(&rows[at], call.pull).await
                    {
                        Ok(read) => answer(read, |row| row),
                        Err(error) => failure("ReadFailed", &error, json!({})),
                    };
                return Ok(ok(join_all(named.into_iter().map(get)).await));
            }
            "close_watch" => return Ok(ok(self.watches[call.on].take().is_some())),
            "bookmark" => return Ok(ok(self.watches[call.on].as_ref().unwrap().bookmark())),
            "next" => return self.watches[call.on].as_mut().unwrap().next().await.map(event),
            _ => return call.send(&mut self.clients[call.on]).await,
        };
        self.clients.push(client);
        Ok(ok(self.clients.len() - 1))
    }
}

impl Call {
    async fn send(&self, db: &mut Client) -> Result<Outcome, Error> {
        let (row, table, pull) = (RowId::new(&self.table, &self.key), &self.table, self.pull);
        Ok(match &*self.call {
            "session_token" => ok(db.session_token()),
            "write" => self.write(db).await,
            "write_at_once" => {
                ok(join_all(self.writes.iter().map(async |it| it.write(&mut db.clone()).await))
                    .await)
            }
            "get" => answer(db.get(&row, pull).await?, |row| row),
            "read" => answer(db.read(&ids(&self.ids), pull).await?, |rows| rows),
            "fields" => {
                let (after, limit) = (self.after.as_deref(), self.limit.unwrap_or(1000));
                answer(db.fields(&row, after, limit, pull).await?, |fields| fields)
            }
            "page" => answer(db.page(table, &self.scan()).await?, |page| page),
            "scan" => self.all_rows(db.scan(table, self.scan())).await?,
            "query_page" => answer(db.query_page(&self.query(), pull).await?, |page| page),
            "query" => self.all_rows(db.query(self.query(), pull)).await?,
            "count" => answer(db.count(&self.query(), pull).await?, |count| count),
            "sum" => answer(db.sum(&self.query(), pull).await?, |totals| totals),
            "groups" => answer(db.groups(&self.query(), pull).await?, |groups| groups),
            "tables" => answer(db.tables(pull).await?, |tables| tables),
            "digest" => {
                answer(db.digest(pull).await?, |it| json!({"digest": it.digest, "rows": it.rows}))
            }
            "status" => ok(db.status().await?),
            other => panic!("there is no call {other}"),
        })
    }

    fn options(&self) -> Options {
        let default = Options::default();
        Options {
            token: self.token.clone(),
            ca_pem: self.tls_ca.clone().map(Into::into),
            timeout: self.timeout.map_or(default.timeout, Duration::from_secs_f64),
            retry_for: self.retry_for.map_or(default.retry_for, Duration::from_secs_f64),
            fail_fast: self.fail_fast,
            http1: self.http1,
            writers: self.writers.clone(),
            ..default
        }
    }

    async fn write(&self, db: &mut Client) -> Outcome {
        let (if_exists, if_rows_exist) = match &self.if_exists {
            tidemark_api::IfExists::All(all) => (*all, None),
            tidemark_api::IfExists::Rows(rows) => (false, Some(ids(rows))),
        };
        let only_if = self.only_if.clone().map(|all| all.into_iter().map(condition).collect());
        let (key, pull) = (self.idempotency_key.clone(), self.pull);
        let options = WriteOptions { if_exists, if_rows_exist, only_if, key, pull };
        match db.write_with(self.ops.iter().cloned().map(op), options).await {
            Ok(it) => ok(json!({"log": it.log, "seq": it.seq, "replayed": it.replayed})),
            Err(WriteError::Refused(cause @ Error::ConditionFailed { index, tide })) => {
                failure("ConditionFailed", &cause, json!({"index": index, "tide": tide}))
            }
            Err(WriteError::Refused(cause)) => match cause.code() {
                Some(Code::NoSuchRow) => failure("NoSuchRow", &cause, json!({})),
                Some(Code::RowDeleted) => failure("RowDeleted", &cause, json!({})),
                _ => failure("WriteRefused", &cause, json!({})),
            },
            Err(WriteError::Unknown { key, cause }) => {
                failure("WriteUnknown", &cause, json!({"idempotency_key": key}))
            }
            Err(WriteError::KeyExpired(cause)) => failure("KeyExpired", &cause, json!({})),
        }
    }

    fn scan(&self) -> Scan {
        let (prefix, after, before) =
            (self.prefix.clone(), self.after.clone(), self.before.clone());
        Scan { prefix, after, before, reverse: self.reverse, limit: self.limit, pull: self.pull }
    }

    fn query(&self) -> Query {
        let mut query = Query::new(&self.table, &self.index);
        (query.equals, query.from, query.to) =
            (self.equals.clone(), self.from_.clone(), self.to.clone());
        (query.prefix, query.limit) = (self.prefix.as_str().into(), self.limit);
        query.after = self.after.as_deref().map(Into::into);
        query.reverse = self.reverse;
        self.sum.iter().fold(query, |query, field| query.sum(field))
    }

    async fn watch(&self, db: &Client) -> Result<Watch, Error> {
        match (self.rows, self.bookmark.as_deref()) {
            (rows, bookmark) if self.shard.is_some() => {
                let (prefix, bookmark) = (self.prefix.clone(), bookmark.map(Into::into));
                let (keys_only, shard) = (rows == Some(false), self.shard);
                db.watch_with(&self.table, WatchOptions { prefix, bookmark, keys_only, shard })
                    .await
            }
            (Some(false), bookmark) => db.watch_keys(&self.table, &self.prefix, bookmark).await,
            (_, Some(bookmark)) => db.watch_from(&self.table, &self.prefix, bookmark).await,
            (_, None) => db.watch(&self.table, &self.prefix).await,
        }
    }

    /// The rows, with its key in place of each that is too large.
    async fn all_rows(&self, mut stream: Rows<'_>) -> Result<Outcome, Error> {
        let encode = |row: Result<Row, Error>| match row {
            Err(Error::RowTooLarge { key }) if self.skips_large => Ok(to_raw_value(&key).unwrap()),
            row => row.map(|row| to_raw_value(&row).unwrap()),
        };
        let rows: Vec<_> = stream.by_ref().map(encode).collect().await;
        let value = rows.into_iter().collect::<Result<Vec<_>, _>>()?;
        let version = stream.version().unwrap().clone();
        let read = Answer { value, version, stale: stream.stale(), age_ms: stream.age_ms() };
        Ok(answer(read, |rows| rows))
    }
}

fn ids(rows: &[JsonRow]) -> Vec<RowId> {
    rows.iter().map(|row| RowId::new(row.table.as_str(), row.key.as_str())).collect()
}

fn op(op: JsonOp) -> Op {
    let (row, field) = (RowId::new(op.table, op.key), &op.field.unwrap_or_default());
    match op.op {
        OpKind::Set => op.rank.into_iter().fold(row.set_json(field, op.value.unwrap()), Op::rank),
        OpKind::Unset => row.unset(field),
        OpKind::Incr => row.incr(field, op.by.unwrap()),
        OpKind::UnsetCounter => row.unset_counter(field),
        OpKind::Add => row.add(field, &op.member.unwrap()),
        OpKind::Remove => row.remove(field, &op.member.unwrap()),
        OpKind::Delete => row.delete(),
        OpKind::Expire => row.expire(Duration::from_secs(op.after_s.unwrap())),
    }
}

fn condition(test: JsonCondition) -> Condition {
    let row = RowId::new(test.table, test.key);
    let (is_register, count) =
        (test.register.is_some(), |bound: Json| bound.as_str().parse().unwrap());
    let field = test.register.or(test.counter).or(test.set);
    match (field, test.member, test.exists, test.equals, test.at_least, test.at_most) {
        (None, _, Some(true), ..) => row.exists(),
        (None, _, Some(false), ..) => row.is_missing(),
        (None, ..) => match test.unchanged_since {
            Some(tide) => row.unchanged_since(tide),
            None => row.not_deleted_since(test.not_deleted_since.unwrap()),
        },
        (Some(field), Some(member), Some(true), ..) => row.contains(&field, &member),
        (Some(field), Some(member), ..) => row.lacks(&field, &member),
        (Some(field), _, Some(true), ..) => row.is_set(&field),
        (Some(field), _, Some(false), ..) => row.is_unset(&field),
        (Some(field), _, _, Some(value), ..) => row.equals_json(&field, value),
        (Some(field), .., Some(it), _) if is_register => row.register_at_least_json(&field, it),
        (Some(field), .., Some(it)) if is_register => row.register_at_most_json(&field, it),
        (Some(field), .., Some(bound), _) => row.at_least(&field, count(bound)),
        (Some(field), .., bound) => row.at_most(&field, count(bound.unwrap())),
    }
}

fn answer<T, U: Serialize>(read: Answer<T>, value: impl FnOnce(T) -> U) -> Outcome {
    #[derive(Serialize)]
    struct Encoded<U> {
        value: U,
        version: tidemark_client::Version,
        stale: bool,
        age_ms: u64,
    }
    let Answer { version, stale, age_ms, .. } = read;
    ok(Encoded { value: value(read.value), version, stale, age_ms })
}

fn event(event: Event) -> Outcome {
    let named = |kind, event| ok(BTreeMap::from([(kind, event)]));
    match event {
        Event::Change(change) => named("Change", to_raw_value(&change).unwrap()),
        Event::Key(change) => named("KeyChange", to_raw_value(&change).unwrap()),
        Event::TooLarge(row) => named("TooLarge", to_raw_value(&row).unwrap()),
        _ => ok(json!({"Reset": {}})),
    }
}

fn failure(kind: &str, error: &Error, mut more: serde_json::Value) -> Outcome {
    (more["kind"], more["code"]) = match error {
        Error::Usage(_) => ("Usage".into(), "".into()),
        Error::Unreachable { .. } => (kind.into(), "unreachable".into()),
        Error::Unanswered { .. } => (kind.into(), "unanswered".into()),
        _ => (kind.into(), json!(error.code())),
    };
    (more["detail"], more["is_transient"]) =
        (error.to_string().into(), error.is_transient().into());
    Outcome::Error(more)
}
