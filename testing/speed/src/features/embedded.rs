//! A replica inside the calling program. It runs as a child, which is how it gets the bucket's
//! credentials in its environment.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidemark_api::{parse_batch, parse_conditions};
use tidemark_crdt::{RowKey, RowValue, Text, WriteKey};
use tidemark_lab::cluster::Cluster;
use tidemark_replica::{Config, Event, Hold, Query, RangeScan, Replica, RequestOptions, Scan};
use tokio::process::Command;

use super::call::{Call, Guard, Op, Timed, timed};
use super::data::{INDEX, INDEX_DEFINITION, TABLE};
use super::rust::{PAGE, pull, query_of};

#[derive(clap::Args)]
pub struct Options {
    bucket: String,
    data: PathBuf,
}

pub fn command(cluster: &Cluster) -> Result<Command> {
    let (mut command, tool) = (Command::new(std::env::current_exe()?), cluster.tool("status"));
    command.args(["embedded", cluster.bucket_url()]).arg(cluster.dir().join("embedded"));
    command.envs(tool.get_envs().filter_map(|(name, value)| Some((name, value?))));
    Ok(command)
}

/// Answers the calls on the standard input.
pub async fn run(Options { bucket, data }: Options) -> Result<()> {
    let indexes = vec![INDEX_DEFINITION.parse().map_err(anyhow::Error::msg)?];
    let config = Config { hold: Hold::All, indexes, ..Config::default() };
    let replica = Replica::open(&bucket, &data, config).await?;
    // The index is built after the replica has become ready.
    while call(&replica, &Call::Count { group: 0 }).await.is_err() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    for line in std::io::stdin().lines() {
        let timed = call(&replica, &serde_json::from_str(&line?)?).await?;
        println!("{}", serde_json::to_string(&timed)?);
    }
    replica.shutdown().await;
    Ok(())
}

async fn call(db: &Replica, call: &Call) -> Result<Timed> {
    let options = &RequestOptions::default();
    let read = async |keys: &[String], is_strong| {
        let keys = keys.iter().map(|key| RowKey::new(TABLE, key)).collect::<Result<Vec<_>, _>>()?;
        let options = RequestOptions { pull: pull(is_strong), ..RequestOptions::default() };
        Ok(db.read(&keys, &options).await?.value)
    };
    match call {
        Call::Get { key, is_strong } => {
            timed(async { Ok(read(std::slice::from_ref(key), *is_strong).await?.remove(0)) }).await
        }
        Call::Read { keys, is_strong } => timed(read(keys, *is_strong)).await,
        Call::Fields { key } => timed(tags(db, RowKey::new(TABLE, key)?)).await,
        Call::Scan { prefix, reverse } => timed(scan(db, prefix, *reverse)).await,
        Call::Query { group } => timed(query(db, query_of(*group))).await,
        Call::Count { group } => {
            let query = Query::new(TABLE, INDEX).equals(*group);
            timed(async { Ok(db.count(&query, options).await?.value) }).await
        }
        Call::Tables => timed(async { Ok(db.tables("", options).await?.value) }).await,
        Call::Digest => timed(async { Ok(db.digest(options).await?.value.rows) }).await,
        Call::Write { ops, guard } => timed(write(db, ops, guard)).await,
        Call::Watch { prefix, ops } => timed(watch(db, prefix, ops)).await,
    }
}

async fn tags(db: &Replica, key: RowKey) -> Result<Vec<Text>> {
    let (mut tags, mut after) = (Vec::new(), None);
    loop {
        let page =
            db.read_page(&key, after.as_ref(), PAGE, &RequestOptions::default()).await?.value;
        tags.extend(page.row.and_then(|mut row| row.sets.remove("tags")).unwrap_or_default());
        after = page.next;
        if after.is_none() {
            return Ok(tags);
        }
    }
}

async fn scan(db: &Replica, prefix: &str, reverse: bool) -> Result<Vec<RowValue>> {
    let scan = Scan { prefix: RowKey::prefix(TABLE, prefix)?, after: None, limit: PAGE };
    let (mut scan, mut rows) = (RangeScan { scan, before: None, reverse }, Vec::new());
    loop {
        let page = db.scan_range(&scan, &RequestOptions::default()).await?.value;
        rows.extend(page.rows);
        let Some(next) = page.next else { return Ok(rows) };
        let cursor = if reverse { &mut scan.before } else { &mut scan.scan.after };
        *cursor = Some(RowKey::new(TABLE, &next)?);
    }
}

async fn query(db: &Replica, mut query: Query) -> Result<Vec<RowValue>> {
    let mut rows = Vec::new();
    loop {
        let page = db.query(&query, &RequestOptions::default()).await?.value;
        rows.extend(page.rows);
        query.after = page.next;
        if query.after.is_none() {
            return Ok(rows);
        }
    }
}

async fn write(db: &Replica, ops: &[Op], guard: &Guard) -> Result<()> {
    let parsed = ops.iter().map(|op| serde_json::from_str(&op.json().to_string()));
    let mut batch = parse_batch(parsed.collect::<Result<Vec<_>, _>>()?)?;
    if let Guard::IfMissing = guard {
        let condition = serde_json::from_str(&ops[0].row_is_missing().to_string())?;
        batch = batch.only_if(parse_conditions([condition])?)?;
    }
    let (if_exists, options) = (matches!(guard, Guard::IfExists), &RequestOptions::default());
    match guard {
        Guard::Key { key } => {
            let key = WriteKey::from_bytes(key.as_bytes())?;
            db.write_keyed(&key, batch, if_exists, options).await.result?
        }
        _ => db.write(batch, if_exists, options).await?,
    };
    Ok(())
}

async fn watch(db: &Replica, prefix: &str, ops: &[Op]) -> Result<Vec<String>> {
    let prefix = RowKey::prefix(TABLE, prefix)?;
    let (mut watch, mut keys) = (db.watch(prefix, None, &RequestOptions::default()).await?, vec![]);
    write(db, ops, &Guard::None).await?;
    while keys.len() < ops.len() {
        match watch.next().await.context("the watch has ended")? {
            Event::Change { key, .. } => keys.push(key.key().into()),
            Event::Progress { .. } => {}
            other => bail!("an event is no change: {other:?}"),
        }
    }
    Ok(keys)
}
