//! The Rust library.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::TryStreamExt;
use serde_json::Value;
use tidemark_client::{Client, Event, Pull, Query, Row, RowId, Scan, WriteOptions};

use super::call::{Call, Guard, Op, Timed, timed};
use super::data::{INDEX, TABLE};

pub const PAGE: usize = tidemark_crdt::limits::ROWS;

pub fn pull(is_strong: bool) -> Pull {
    if is_strong { Pull::Strong } else { Pull::Recent }
}

pub fn query_of(group: u32) -> Query {
    let mut query = Query::new(TABLE, INDEX).equals(group);
    query.limit = Some(PAGE);
    query
}

pub async fn call(db: &mut Client, call: &Call) -> Result<Timed> {
    let id = |key: &String| RowId::new(TABLE, key);
    match call {
        Call::Get { key, is_strong } => {
            timed(async { Ok(db.get(&id(key), pull(*is_strong)).await?.value) }).await
        }
        Call::Read { keys, is_strong } => {
            let ids = Vec::from_iter(keys.iter().map(id));
            timed(async { Ok(db.read(&ids, pull(*is_strong)).await?.value) }).await
        }
        Call::Fields { key } => timed(tags(db, id(key))).await,
        Call::Scan { prefix, reverse } => {
            let (prefix, reverse, limit) = (prefix.clone(), *reverse, Some(PAGE));
            let rows = db.scan(TABLE, Scan { prefix, reverse, limit, ..Scan::default() });
            timed(async { Ok(rows.try_collect::<Vec<Row>>().await?) }).await
        }
        Call::Query { group } => {
            let rows = db.query(query_of(*group), Pull::Recent);
            timed(async { Ok(rows.try_collect::<Vec<Row>>().await?) }).await
        }
        Call::Count { group } => {
            let query = Query::new(TABLE, INDEX).equals(*group);
            timed(async { Ok(db.count(&query, Pull::Recent).await?.value) }).await
        }
        Call::Tables => timed(async { Ok(db.tables(Pull::Recent).await?.value) }).await,
        Call::Digest => timed(async { Ok(db.digest(Pull::Recent).await?.value.rows) }).await,
        Call::Write { ops, guard } => timed(write(db, ops, guard)).await,
        Call::Watch { prefix, ops } => timed(watch(db, prefix, ops)).await,
    }
}

async fn tags(db: &mut Client, row: RowId) -> Result<Vec<String>> {
    let (mut tags, mut after) = (Vec::new(), None);
    loop {
        let page = db.fields(&row, after.as_deref(), PAGE, Pull::Recent).await?.value;
        tags.extend(page.row.and_then(|mut row| row.sets.remove("tags")).unwrap_or_default());
        after = page.next;
        if after.is_none() {
            return Ok(tags);
        }
    }
}

fn op_of(Op { op, key, args, rank }: &Op) -> Result<tidemark_client::Op> {
    let row = RowId::new(TABLE, key);
    let number = |value: &Value| value.as_u64().unwrap_or_default();
    Ok(match (&**op, &args[..]) {
        ("set", [Value::String(field), value]) => {
            rank.iter().fold(row.set(field, value.clone()), |op, &rank| op.rank(rank))
        }
        ("unset", [Value::String(field)]) => row.unset(field),
        ("incr", [Value::String(field), by]) => row.incr(field, number(by).try_into()?),
        ("add", [Value::String(field), Value::String(member)]) => row.add(field, member),
        ("remove", [Value::String(field), Value::String(member)]) => row.remove(field, member),
        ("expire", [seconds]) => row.expire(Duration::from_secs(number(seconds))),
        ("delete", []) => row.delete(),
        _ => bail!("there is no operation {op} with {args:?}"),
    })
}

async fn write(db: &mut Client, ops: &[Op], guard: &Guard) -> Result<()> {
    let mut options = WriteOptions::default();
    match guard {
        Guard::None => {}
        Guard::IfExists => options.if_exists = true,
        Guard::Key { key } => options.key = Some(key.clone()),
        Guard::IfMissing => {
            options.only_if = Some(vec![RowId::new(TABLE, &ops[0].key).is_missing()]);
        }
    }
    db.write_with(ops.iter().map(op_of).collect::<Result<Vec<_>>>()?, options).await?;
    Ok(())
}

async fn watch(db: &mut Client, prefix: &str, ops: &[Op]) -> Result<Vec<String>> {
    let (mut watch, mut keys) = (db.watch(TABLE, prefix).await?, Vec::new());
    write(db, ops, &Guard::None).await?;
    while keys.len() < ops.len() {
        let Event::Change(change) = watch.next().await? else { bail!("an event is no change") };
        keys.push(change.key);
    }
    Ok(keys)
}
