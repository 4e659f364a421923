//! The write that gives counters their first value, and asking whether a write has been made.

use tidemark_client::{Client, Code, Condition, Op, Pull, Row, RowId, WriteError, WriteOptions};
use tidemark_crdt::{Change, TideNo};

use super::{now_s, too_late, unexplained};
use crate::conditional::{Verdict, unchanged, verdict};
use crate::ops::{Ops, addend, encode};
use crate::{Error, live};

/// One busy row stops the whole load, so it gets many attempts. Each takes about a tide.
const MAX_ATTEMPTS: usize = 64;

/// Makes a write of at most 16 rows, unless some run has, and returns its tide. Fails if one of its
/// counters exists without a receipt.
pub(super) async fn write_first(
    client: &mut Client,
    ops: &Ops,
    key: &str,
) -> Result<TideNo, Error> {
    let rows = ops.ids();
    for _ in 0..MAX_ATTEMPTS {
        let (found, tide) = live::read(client, &rows).await?;
        if let Some((row, field)) = existing_counter(&ops.rows, &found) {
            return ask(client, &rows, Some(key)).await?.ok_or_else(|| unexplained(row, field));
        }
        let conditions = rows.iter().map(|row| unchanged(row, tide)).collect();
        match send(client, conditions, encode(&ops.rows), Some(key)).await? {
            Verdict::Saved(tide) => return Ok(tide),
            Verdict::False { .. } => {}
            Verdict::Contended => break,
        }
    }
    let RowId { table, key } = &rows[0];
    Err(Error::InDoubt(format!(
        "the row {key:?} of {table}, or one of the next in the file, changes too often to be given \
         a counter safely. Finish the load with --add {}",
        now_s()
    )))
}

/// A counter that the changes to these `rows` would add to, and that was `found` in them.
pub(super) fn existing_counter<'a>(
    rows: &'a [(RowId, Vec<Change>)],
    found: &[Option<Row>],
) -> Option<(&'a RowId, &'a str)> {
    rows.iter().zip(found).find_map(|((id, changes), row)| {
        let counters = &row.as_ref()?.counters;
        let mut fields = changes.iter().filter_map(addend);
        fields.find(|(field, _)| counters.contains_key(*field)).map(|(field, _)| (id, field))
    })
}

/// The tide of the write to `rows` that has used `key`, if the client's session has seen one. Fails
/// unless the token may write them.
///
/// The request is a write whose conditions contradict each other. A replica tests the token, and looks
/// for a receipt, before it tests conditions.
pub(super) async fn ask(
    client: &mut Client,
    rows: &[RowId],
    key: Option<&str>,
) -> Result<Option<TideNo>, Error> {
    let never = vec![rows[0].exists(), rows[0].is_missing()];
    match send(client, never, rows.iter().map(|row| row.unset("none")).collect(), key).await? {
        Verdict::Saved(_) if key.is_none() => {
            Err(Error::InDoubt("the replica does not test conditions".into()))
        }
        Verdict::Saved(tide) => Ok(Some(tide)),
        Verdict::False { .. } | Verdict::Contended => Ok(None),
    }
}

async fn send(
    client: &mut Client,
    conditions: Vec<Condition>,
    ops: Vec<Op>,
    key: Option<&str>,
) -> Result<Verdict, Error> {
    let has_key = key.is_some();
    let (key, only_if) = (key.map(String::from), Some(conditions));
    let how = WriteOptions { key, only_if, pull: Pull::None, ..WriteOptions::default() };
    match client.write_with(ops, how).await {
        // The receipt is from a backup that lacks rows, so the write is older than every tide.
        Err(WriteError::Refused(why) | WriteError::Unknown { cause: why, .. })
            if matches!(why.code(), Some(Code::KeyReused | Code::KeyInDoubt)) =>
        {
            Ok(Verdict::Saved(0))
        }
        Err(WriteError::KeyExpired(_)) if has_key => Err(too_late()),
        answer => verdict(answer),
    }
}
