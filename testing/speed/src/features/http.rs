//! The HTTP API, as a program with no library calls it: HTTP/1.1, and every default.

use anyhow::{Context, Result, ensure};
use reqwest::RequestBuilder;
use serde_json::{Value, json};

use super::call::{Call, Guard, Op, Timed, tags_of, timed};
use super::data::{INDEX, TABLE};

const PAGE: usize = tidemark_crdt::limits::ROWS;

pub struct Http {
    client: reqwest::Client,
    url: String,
}

impl Http {
    pub fn new(url: String) -> Result<Self> {
        Ok(Self { client: reqwest::Client::builder().no_proxy().build()?, url })
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.client.get(format!("{}/v1/{path}", self.url))
    }

    fn in_table(&self, path: &str) -> RequestBuilder {
        self.get(&format!("tables/{TABLE}/{path}"))
    }

    fn post(&self, path: &str, body: &Value) -> RequestBuilder {
        self.client.post(format!("{}/v1/{path}", self.url)).json(body)
    }

    pub async fn call(&self, call: &Call) -> Result<Timed> {
        let pull = |&is_strong: &bool| [("pull", if is_strong { "strong" } else { "recent" })];
        let selection = |group| json!({"table": TABLE, "index": INDEX, "equals": [group]});
        match call {
            Call::Get { key, is_strong } => {
                timed(field("row", self.in_table(&format!("rows/{key}")).query(&pull(is_strong))))
                    .await
            }
            Call::Read { keys, is_strong } => {
                let rows =
                    Value::from_iter(keys.iter().map(|key| json!({"table": TABLE, "key": key})));
                let request = || self.post("read", &json!({"rows": rows})).query(&pull(is_strong));
                timed(async { field("rows", request()).await }).await
            }
            Call::Fields { key } => {
                let page = |next| {
                    self.in_table("fields")
                        .query(&json!({"key": key, "after": next, "limit": PAGE}))
                };
                timed(async { Ok(tags_of(&pages("row", page).await?)) }).await
            }
            Call::Scan { prefix, reverse } => {
                let cursor = if *reverse { "before" } else { "after" };
                let query = |next| json!({"prefix": prefix, "reverse": reverse, cursor: next, "limit": PAGE});
                timed(pages("rows", |next| self.in_table("rows").query(&query(next)))).await
            }
            Call::Query { group } => {
                let page = |next: Value| {
                    let mut query = selection(group);
                    (query["after"], query["limit"]) =
                        (Some(next).filter(|it| it != "").into(), PAGE.into());
                    self.post("query", &query)
                };
                timed(pages("rows", page)).await
            }
            Call::Count { group } => {
                let mut query = selection(group);
                query["count"] = true.into();
                timed(field("count", self.post("query", &query))).await
            }
            Call::Tables => timed(field("tables", self.get("tables"))).await,
            Call::Digest => timed(field("rows", self.get("digest"))).await,
            Call::Write { ops, guard } => timed(self.write(ops, guard)).await,
            Call::Watch { prefix, ops } => timed(self.watch(prefix, ops)).await,
        }
    }

    async fn write(&self, ops: &[Op], guard: &Guard) -> Result<()> {
        let mut body = json!({"ops": Value::from_iter(ops.iter().map(Op::json))});
        match guard {
            Guard::IfExists => body["if_exists"] = true.into(),
            Guard::IfMissing => body["if"] = json!([ops[0].row_is_missing()]),
            Guard::None | Guard::Key { .. } => {}
        }
        let mut request = self.post("write", &body);
        if let Guard::Key { key } = guard {
            request = request.header("Idempotency-Key", key);
        }
        send(request).await.map(drop)
    }

    async fn watch(&self, prefix: &str, ops: &[Op]) -> Result<Vec<Value>> {
        let request = self.in_table("watch").query(&[("prefix", prefix)]);
        let mut events = request.send().await?.error_for_status()?;
        self.write(ops, &Guard::None).await?;
        let (mut keys, mut unread) = (Vec::new(), Vec::new());
        while keys.len() < ops.len() {
            unread.extend(events.chunk().await?.context("the watch has ended")?);
            let end = unread.iter().rposition(|&byte| byte == b'\n').unwrap_or(0);
            for line in unread.drain(..end).as_slice().split(|&byte| byte == b'\n') {
                if let Some(data) = line.strip_prefix(b"data: ") {
                    keys.extend(serde_json::from_slice::<Value>(data)?.get("key").cloned());
                }
            }
        }
        Ok(keys)
    }
}

async fn send(request: RequestBuilder) -> Result<Value> {
    let response = request.send().await?;
    ensure!(response.status().is_success(), "{}", response.text().await?);
    Ok(response.json().await?)
}

async fn field(name: &str, request: RequestBuilder) -> Result<Value> {
    Ok(send(request).await?[name].take())
}

/// The field `name` of every page, with the elements of a list in place of the list. `page` is given
/// the last page's `next`, which is empty at first.
async fn pages(name: &str, page: impl Fn(Value) -> RequestBuilder) -> Result<Vec<Value>> {
    let (mut all, mut next) = (Vec::new(), Value::from(""));
    loop {
        let mut answer = send(page(next)).await?;
        match answer[name].take() {
            Value::Array(list) => all.extend(list),
            one => all.push(one),
        }
        next = answer["next"].take();
        if next.is_null() {
            return Ok(all);
        }
    }
}
