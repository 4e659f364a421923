//! Preloading with ordinary writes, for a build that has no import.

use std::io::{self, BufRead, BufReader};
use std::time::Instant;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use super::{Preload, Preloaded};
use crate::bench::thread::on_thread;
use crate::cluster::{Cluster, Node};

const OPS_PER_WRITE: usize = 1_000;
const WRITE_CONCURRENCY: usize = 16;

impl Preload {
    /// Writes the rows through the first replica, and waits until every replica shows them.
    pub async fn over_http(&self, cluster: &Cluster, http: &reqwest::Client) -> Result<Preloaded> {
        eprintln!("this build has no import; writing {self} over HTTP");
        let started = Instant::now();
        let (reader, mut writer) = io::pipe()?;
        let rows = self.clone();
        let written = on_thread("preload", async move || rows.write_all(&mut writer));

        let url = cluster.url(Node::Replica(0)) + "/v1/write";
        let send = async |ops: Result<Vec<Value>>| {
            http.post(&url).json(&json!({"ops": ops?})).send().await?.error_for_status()?;
            anyhow::Ok(())
        };
        let writes = stream::iter(batches(BufReader::new(reader))).map(send);
        writes.buffer_unordered(WRITE_CONCURRENCY).try_collect::<()>().await?;
        written.await??;

        let strong_read = async |node| {
            let url = cluster.url(node) + "/v1/tables/lab/rows/probe?pull=strong";
            http.get(url).send().await?.error_for_status().map(drop)
        };
        try_join_all(cluster.replicas().map(strong_read)).await?;
        Ok(Preloaded::since(started, "http"))
    }
}

/// The operations that create these rows, as many at a time as one write takes.
fn batches(rows: impl BufRead) -> impl Iterator<Item = Result<Vec<Value>>> {
    let mut ops = rows.lines().flat_map(|line| match ops_of(line) {
        Ok(ops) => ops.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    });
    std::iter::from_fn(move || {
        let batch: Result<Vec<Value>> = ops.by_ref().take(OPS_PER_WRITE).collect();
        batch.map(|batch| (!batch.is_empty()).then_some(batch)).transpose()
    })
}

/// The operations that create the row on this line.
fn ops_of(line: io::Result<String>) -> Result<Vec<Value>> {
    let line = line?;
    if line.trim().is_empty() {
        return Ok(Vec::new());
    }
    let row: Value = serde_json::from_str(&line)?;
    let (table, key) = (&row["table"], &row["key"]);
    let fields = |kind: &str| row[kind].as_object().into_iter().flatten();

    let mut ops = Vec::new();
    let mut push = |op: &str, field: &str, argument: &str, value: &Value| {
        ops.push(json!({"op": op, "table": table, "key": key, "field": field, argument: value}));
    };
    for (field, value) in fields("registers") {
        push("set", field, "value", value);
    }
    for (field, sum) in fields("counters") {
        push("incr", field, "by", sum);
    }
    for (field, members) in fields("sets") {
        for member in members.as_array().into_iter().flatten() {
            push("add", field, "member", member);
        }
    }
    Ok(ops)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::check::row::{Change, Row};

    #[test]
    fn the_operations_create_the_row() {
        let line = r#"{"table":"t","key":"k","registers":{"r":[1]},"counters":{"c":-2},
            "sets":{"s":["a","b"]}}"#
            .replace('\n', "");
        let text = format!("\n{line}\n");
        let writes: Vec<_> = batches(text.as_bytes()).map(Result::unwrap).collect();
        let [ops] = writes.as_slice() else { panic!("{writes:?}") };

        let (id, row) = Row::parse(&line).unwrap();
        assert_eq!(Change::parse_all(&json!(ops).to_string()).unwrap()[&id], row.into_changes());
    }
}
